"""Samples the memory of process trees from outside the engine under test."""

import contextlib
import math
import os
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Self

import psutil

from benchmarks.harness.cores import move_to_spare_cores

SAMPLE_INTERVAL_S = 0.2


class MemorySampler:
    """While entered, samples the tree of each process in `root_pids`, which may change."""

    def __init__(self) -> None:
        self.root_pids: dict[str, int] = {}
        self._samples: dict[str, list[tuple[float, int]]] = defaultdict(list)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_trees, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    def get_peak_bytes(self, name: str) -> int:
        return max(size_bytes for _, size_bytes in self._samples[name])

    def build_timeline(self, start_time: float, duration_s: float) -> dict[str, list[int]]:
        """Return each tree's peak in MiB for each second after the monotonic `start_time`."""
        timeline = {name: [0] * math.ceil(duration_s) for name in self._samples}
        for name, peaks in timeline.items():
            for sample_time, size_bytes in self._samples[name]:
                if 0 <= (index := math.floor(sample_time - start_time)) < len(peaks):
                    peaks[index] = max(peaks[index], size_bytes >> 20)
        return timeline

    def _sample_trees(self) -> None:
        move_to_spare_cores()
        while not self._stopped.wait(SAMPLE_INTERVAL_S):
            for name, pid in list(self.root_pids.items()):
                self._samples[name].append((time.monotonic(), read_tree_bytes(pid)))


def list_process_tree(root_pid: int) -> list[psutil.Process]:
    """Return `root_pid` and its descendants, or nothing if it has exited."""
    # `Process.children` reads every process of the machine, which takes 13 ms per call.
    processes = []
    with contextlib.suppress(psutil.NoSuchProcess, OSError):
        processes.append(psutil.Process(root_pid))
        for thread_id in os.listdir(f"/proc/{root_pid}/task"):
            with contextlib.suppress(OSError):
                for pid in Path(f"/proc/{root_pid}/task/{thread_id}/children").read_bytes().split():
                    processes += list_process_tree(int(pid))
    return processes


def read_tree_bytes(root_pid: int) -> int:
    """Return a lower bound on the peak memory of `root_pid` and its descendants.

    This is their proportional set size, with memfds counted whether mapped or not, or one
    process's resident high-water mark if that is larger, which reveals a missed spike.
    """
    pss = shared_pss = high_water_mark = 0
    memfd_sizes: dict[int, int] = {}
    for process in list_process_tree(root_pid):
        directory = Path(f"/proc/{process.pid}")
        with contextlib.suppress(OSError, IndexError):
            rollup = (directory / "smaps_rollup").read_text()
            pss += _parse_size_field(rollup, "Pss")
            shared_pss += _parse_size_field(rollup, "Pss_Shmem")
            status = (directory / "status").read_text()
            high_water_mark = max(high_water_mark, _parse_size_field(status, "VmHWM"))
            for descriptor in (directory / "fd").iterdir():
                if str(descriptor.readlink()).startswith("/memfd:"):
                    stat = descriptor.stat()
                    memfd_sizes[stat.st_ino] = stat.st_blocks * 512
    return max(pss + max(0, sum(memfd_sizes.values()) - shared_pss), high_water_mark)


def _parse_size_field(text: str, name: str) -> int:
    return int(text.split(f"\n{name}:")[1].split()[0]) * 1024
