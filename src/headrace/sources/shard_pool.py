"""Indexing of local shards in subprocesses, because parsing tar headers holds the GIL.

`multiprocessing` is not used: it either forks a process that has threads, or imports the user's
main module again.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import cycle

import msgspec

from headrace.errors import ManifestError
from headrace.sources.failures import translate_errors
from headrace.sources.shards import ShardIndex, index_shard

MAX_PROCESS_COUNT = 8
# A process takes about as long to start as to index one shard.
MIN_SHARDS_PER_PROCESS = 2


def choose_process_count(shard_count: int) -> int:
    cpu_count = len(os.sched_getaffinity(0))
    return min(MAX_PROCESS_COUNT, cpu_count, shard_count // MIN_SHARDS_PER_PROCESS)


def index_in_subprocesses(paths: list[str], process_count: int) -> Iterator[ShardIndex]:
    """Yield the index of each of `paths` in order. A full pipe suspends a process that is ahead."""
    with ExitStack() as cleanup:
        outputs = []
        for index in range(process_count):
            command = [sys.executable, "-P", "-m", __name__]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            assert process.stdin and process.stdout
            process.stdin.write(msgspec.json.encode(paths[index::process_count]))
            process.stdin.close()
            outputs.append(process.stdout)
        for path, output in zip(paths, cycle(outputs)):
            line = output.readline()
            if not line.endswith(b"\n"):
                raise ManifestError(f"the process that was indexing {path} exited")
            result = msgspec.json.decode(line, type=ShardIndex | str)
            if isinstance(result, str):
                raise ManifestError(result)
            yield result


def _write_indexes() -> None:
    """For each path on standard input, write one JSON line: its index or an error message."""
    for signal_number in (signal.SIGINT, signal.SIGPIPE):
        signal.signal(signal_number, signal.SIG_DFL)
    for path in msgspec.json.decode(sys.stdin.buffer.read()):
        try:
            with translate_errors(path):
                line = msgspec.json.encode(index_shard(path))
        except ManifestError as error:
            line = msgspec.json.encode(str(error))
        sys.stdout.buffer.write(line + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    _write_indexes()
