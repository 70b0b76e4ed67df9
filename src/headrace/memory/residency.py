"""The resident memory of a process tree that is overcommitted or has no gate.

See journal/resident-accounting.md.
"""

import contextlib
import mmap
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor

from headrace.memory.process import TrackedProcess
from headrace.memory.procfs import (
    list_process_tree,
    read_memory_status,
    read_proportional_bytes,
    read_thread_stat,
)
from headrace.units import MIB

# A scan walks the page tables of every process, at about 15 µs per MiB.
_SCANNER = ThreadPoolExecutor(1, "page-scanner")
_MAX_SCAN_TIME_SHARE = 0.2
# A running tree is scanned again once its estimate may be too high by this much.
_MAX_ERROR_BYTES = 32 * MIB


class ResidentMeter:
    """An upper bound on a tree's resident memory, in which pages shared by `fork` count once.

    The counters of forked processes count such a page in each, and do not change when it is copied.
    The copy is a page fault, though. So the bound is the last scan plus one page per fault since,
    unless the sum of the counters is lower.
    """

    def __init__(self, root_pid: int, anonymous_bytes: int) -> None:
        self._root_pid = root_pid
        self._anonymous_bytes = anonymous_bytes
        self._shared_bytes = 0
        # The fault count and the anonymous bytes of each process at the last measurement.
        self._counters: dict[int, tuple[int, int]] = {}
        # The growth since the last scan began, and how much of the estimate no scan has confirmed.
        self._growth_bytes = 0
        self._error_bytes = anonymous_bytes
        self._scan: Future[tuple[int | None, float]] | None = None
        self._next_scan_s = 0.0

    def measure_resident(self, processes: Collection[TrackedProcess], mapped_bytes: int) -> int:
        """Return the bound for `processes`, which have `mapped_bytes` of shared memory."""
        previous_counters, self._counters = self._counters, {}
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                self._counters[process.pid] = (
                    process.read_stat().fault_count,
                    process.anonymous_bytes,
                )
        total_bytes = sum(process.anonymous_bytes for process in processes)
        if not self._counters.get(self._root_pid, (0, 0))[0]:  # gVisor counts no faults.
            self._anonymous_bytes, self._error_bytes = total_bytes, 0
            return total_bytes + mapped_bytes
        growth_bytes = _compute_growth(previous_counters, self._counters)
        self._growth_bytes += growth_bytes
        self._error_bytes += growth_bytes
        self._shared_bytes = min(mapped_bytes, self._shared_bytes + growth_bytes)
        self._anonymous_bytes = min(total_bytes, self._anonymous_bytes + growth_bytes)
        if len(processes) == 1:
            self._anonymous_bytes, self._error_bytes = total_bytes, 0
        self._finish_scan()
        if self._error_bytes >= _MAX_ERROR_BYTES:
            self._start_scan()
        return self._anonymous_bytes + self._shared_bytes

    def scan_if_stale(self) -> bool:
        """Return whether a scan may lower the bound, and start it if so."""
        if is_stale := self._error_bytes >= MIB:
            self._start_scan()
        return is_stale

    def _start_scan(self) -> None:
        if self._scan is None and time.monotonic() >= self._next_scan_s:
            self._growth_bytes = 0
            self._scan = _SCANNER.submit(_scan_tree, self._root_pid)

    def _finish_scan(self) -> None:
        if self._scan is not None and self._scan.done():
            (scanned_bytes, duration_s), self._scan = self._scan.result(), None
            self._next_scan_s = time.monotonic() + duration_s / _MAX_SCAN_TIME_SHARE
            if scanned_bytes is not None:
                self._error_bytes = self._growth_bytes
                bound_bytes = scanned_bytes + self._growth_bytes
                self._anonymous_bytes = min(self._anonymous_bytes, bound_bytes)


def _compute_growth(
    previous_counters: dict[int, tuple[int, int]], counters: dict[int, tuple[int, int]]
) -> int:
    """Return a page per fault, or the growth of the anonymous bytes where huge pages exceed it."""
    if not previous_counters:
        return 0
    # A new process starts without faults, and with no more pages than its parent.
    inherited_counters = 0, max(size_bytes for _, size_bytes in previous_counters.values())
    growth_bytes = 0
    for pid, (fault_count, size_bytes) in counters.items():
        previous_count, previous_bytes = previous_counters.get(pid, inherited_counters)
        fault_bytes = (fault_count - previous_count) * mmap.PAGESIZE
        growth_bytes += max(0, fault_bytes, size_bytes - previous_bytes)
    return growth_bytes


def _scan_tree(root_pid: int) -> tuple[int | None, float]:
    """Return the tree's anonymous bytes, or None if it changed meanwhile, and the CPU time."""
    started_s = time.thread_time()
    scanned_bytes = None
    with contextlib.suppress(OSError):
        pids = list_process_tree(root_pid)
        sizes = {
            pid: read_memory_status(pid).anonymous_bytes
            for pid in pids
            if read_thread_stat(pid).state != "Z"
        }
        proportional_bytes = sum(map(read_proportional_bytes, sizes))
        # The share of a page that one process has released moves to others that were read before.
        released_bytes = sum(
            max(0, size_bytes - read_memory_status(pid).anonymous_bytes)
            for pid, size_bytes in sizes.items()
        )
        if list_process_tree(root_pid) == pids:
            scanned_bytes = proportional_bytes + released_bytes
    return scanned_bytes, time.thread_time() - started_s
