"""Runs a `headrace` command, restarts it when it exits, and samples its process tree's memory."""

import contextlib
import ctypes
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.promise_check.events import append_event
from benchmarks.promise_check.stages import RECORD_VARIABLE

_PR_SET_CHILD_SUBREAPER = 36
_SAMPLE_INTERVAL_S = 0.02
_SAMPLES_PER_EVENT = 10
_RESTART_DELAY_S = 2
_MEMORY_FIELDS = re.compile(r"^(?:Pss_Anon|Pss_File|SwapPss|VmPTE):\s+(\d+) kB", re.MULTILINE)


def monitor_command(record_directory: Path, arguments: list[str]) -> None:
    """Run `headrace ARGUMENTS` indefinitely. The file `pid` holds its current process id."""
    record_path = record_directory / f"{arguments[0]}.jsonl"
    environment = {**os.environ, RECORD_VARIABLE: str(record_directory.resolve())}
    # Executors that outlive their worker remain descendants, so their memory still counts.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    while True:
        process = subprocess.Popen([sys.executable, "-m", "headrace", *arguments], env=environment)
        (record_directory / "pid").write_text(str(process.pid))
        append_event(record_path, "started", arguments=arguments)
        while process.poll() is None:
            peak_bytes = 0
            for _ in range(_SAMPLES_PER_EVENT):
                if arguments[0] == "worker":
                    peak_bytes = max(peak_bytes, measure_descendants())
                time.sleep(_SAMPLE_INTERVAL_S)
            append_event(record_path, "memory", peak_bytes=peak_bytes)
        append_event(record_path, "exited", exit_code=process.returncode)
        time.sleep(_RESTART_DELAY_S)


def measure_descendants() -> int:
    """Return the bytes of proportional set size, page tables and shared memory, mapped or not."""
    process_bytes = 0
    shared_bytes = {}
    for process in psutil.Process().children(recursive=True):
        directory = Path(f"/proc/{process.pid}")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            text = (directory / "smaps_rollup").read_text() + (directory / "status").read_text()
            process_bytes += 1024 * sum(map(int, _MEMORY_FIELDS.findall(text)))
            for descriptor in (directory / "fd").iterdir():
                if os.readlink(descriptor).startswith(("/memfd:", "/dev/shm/")):
                    status = descriptor.stat()
                    shared_bytes[status.st_dev, status.st_ino] = status.st_blocks * 512
    return process_bytes + sum(shared_bytes.values())
