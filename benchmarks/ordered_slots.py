"""How busy the slots of an ordered model are, on the decoding worker and on others.

Usage: python -m benchmarks.ordered_slots CASE

The model sleeps. Its calls are timed for 40 s after a warmup of 10 s, and the job is cancelled.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

import headrace as hr

_MEMORY, _CPU_COUNT = "800MiB", 8
_FRAME_BYTES = 150_000
_ROW_S = 0.02
_WARMUP_S, _MEASURED_S = 10, 40


class Case(NamedTuple):
    # Those of the worker that decodes, and then of each worker that does not.
    slot_counts: tuple[int, ...]
    frame_count: int
    is_decoded_whole: bool = False


CASES = {
    "remote": Case((0, 1, 1, 1), 100),
    "remote-long": Case((0, 1, 1, 1), 6000),
    "mixed": Case((1, 2), 200),
    "local-long": Case((4,), 6000),
    "whole-clips": Case((4,), 600, is_decoded_whole=True),
}


def decode_clip(row: dict, frame_count: int, is_decoded_whole: bool) -> Iterator[dict]:
    frames = (np.ones(_FRAME_BYTES, np.uint8) for _ in range(frame_count))
    for frame in list(frames) if is_decoded_whole else frames:
        yield {"frame": frame}


class Tracker:
    def __init__(self, directory: str) -> None:
        self._fd = os.open(f"{directory}/{os.getpid()}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def __call__(self, row: dict) -> Iterator[dict]:
        start_s = time.time()
        time.sleep(_ROW_S)
        os.write(self._fd, f"{start_s} {time.time()}\n".encode())
        yield {"size_bytes": row["frame"].nbytes}


def start_model_worker(cluster: hr.LocalCluster, slot_count: int) -> subprocess.Popen:
    command = [sys.executable, "-m", "headrace", "worker", f"--coordinator={cluster.address}"]
    command += [f"--memory={_MEMORY}", "--stages=Tracker,write", f"--resource=model={slot_count}"]
    environment = os.environ | {"HEADRACE_TOKEN": cluster.token}
    return subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL)


def measure_busy_share(case: Case) -> float:
    own_count, *other_counts = case.slot_counts
    resources = {"model": own_count} if own_count else {}
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        (call_directory := directory / "calls").mkdir()
        cluster = hr.LocalCluster(memory=_MEMORY, cpus=_CPU_COUNT, resources=resources)
        cleanup.enter_context(cluster)
        for slot_count in other_counts:
            cleanup.callback(cleanup.enter_context(start_model_worker(cluster, slot_count)).kill)
        cluster.client.wait_for_workers(len(case.slot_counts))
        rows = hr.from_items(range(3000)).flat_map(decode_clip, fn_args=case[1:])
        rows = rows.flat_map(
            Tracker, fn_constructor_args=(str(call_directory),), resources={"model": 1}
        )
        job = cluster.client.submit(rows.write_delta(directory / "table"))
        start_s = time.time() + _WARMUP_S
        time.sleep(_WARMUP_S + _MEASURED_S + 1)
        assert job.get_status().error_count == 0
        job.cancel()
        lines = [line for p in call_directory.iterdir() for line in p.read_text().splitlines()]
    calls = np.array([line.split() for line in lines], float).clip(start_s, start_s + _MEASURED_S)
    return np.diff(calls).sum() / _MEASURED_S / sum(case.slot_counts)


if __name__ == "__main__":
    print(f"{sys.argv[1]} busy {measure_busy_share(CASES[sys.argv[1]]):.3f}")
