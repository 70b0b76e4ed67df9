"""A background thread that polls the memory that the allocation gate cannot see.

Its reads can block on disk, so the event loop only looks at the results that it publishes.
"""

import contextlib
import dataclasses
import os
import threading
import time

from headrace.memory.mappings import FileReservations, get_extent
from headrace.memory.pages import FileId, PageScan, count_file_bytes, scan_pages
from headrace.memory.procfs import (
    MemoryStatus,
    list_process_tree,
    read_mappings,
    read_memory_status,
    read_tmpfs_devices,
)
from headrace.memory.reclaim import has_reclaimer, is_reclaimable
from headrace.memory.tmpfs import list_tmpfs_links

_IDLE_INTERVAL_S = 1.0
_ACTIVE_INTERVAL_S = 0.05
# While mappings change continuously, the thread uses at most this share of a core, unless an
# allocation waits for its result.
_MAX_CPU_SHARE = 0.05


@dataclasses.dataclass(frozen=True)
class TreeSnapshot:
    """One executor and its descendants, observed no earlier than monotonic time `started_s`."""

    started_s: float = 0.0
    pids: tuple[int, ...] = ()
    protected_bytes: int = 0
    # The mapped size of each shared memory object.
    shared_sizes: dict[FileId, int] = dataclasses.field(default_factory=dict)
    tmpfs_links: list[str] = dataclasses.field(default_factory=list)


class MemoryMonitor:
    """Polls this process, the fork server and the process tree of each executor.

    Attributes:
        fork_server_pid: Set by the owner.
        executor_pids: Updated by the owner.
        overhead_bytes: The anonymous memory of this process and the fork server, plus the
            unreserved file-backed pages (counted once) and page tables of all processes.
        unpolled_bytes: For each executor whose tree's file-backed pages have changed since the
            last poll, their growth. Updated by the process trees.
        ungated_pids: The executors that can grow without a request. Updated by their trees.
        reservations: Updated by the process trees.
        has_file_mappings: Set by the first tree that maps a data file.
    """

    def __init__(self, arena_fd: int, budget_bytes: int) -> None:
        self.fork_server_pid: int | None = None
        self.executor_pids: set[int] = set()
        self.overhead_bytes = 0
        self.unpolled_bytes: dict[int, int] = {}
        self.ungated_pids: set[int] = set()
        self.reservations = FileReservations(budget_bytes)
        self.has_file_mappings = False
        arena_stat = os.fstat(arena_fd)
        self.arena_id = (arena_stat.st_dev, arena_stat.st_ino)
        # Memfds and shared anonymous mappings are files on one internal tmpfs mount.
        self._tmpfs_devices = read_tmpfs_devices() | {arena_stat.st_dev}
        self._snapshots: dict[int, TreeSnapshot] = {}
        self._initial_snapshot = TreeSnapshot()  # What a new executor inherits.
        self._scans: dict[int, PageScan] = {}
        self._statuses: dict[int, MemoryStatus] = {}
        self._file_bytes = 0
        self._poll_lock = threading.Lock()
        self._poll_requested = threading.Event()
        self._pause_ended = threading.Event()
        self._closed = threading.Event()
        threading.Thread(target=self._poll_until_closed, name="memory-monitor", daemon=True).start()

    def get_snapshot(self, executor_pid: int) -> TreeSnapshot:
        return self._snapshots.get(executor_pid, self._initial_snapshot)

    def get_polled_file_bytes(self, pid: int) -> int:
        """Return the RssFile of `pid` at the last poll, or the fork server's if `pid` is newer."""
        status = self._statuses.get(pid) or self._statuses.get(self.fork_server_pid or 0)
        return status.file_bytes if status else 0

    def get_inherited_bytes(self) -> int:
        """Return the heap that a new executor has from the fork server, as of the last poll."""
        status = self._statuses.get(self.fork_server_pid or 0)
        return (status.data_bytes if status else 0) + self._initial_snapshot.protected_bytes

    def includes_closed_trees(self) -> bool:
        return not self._snapshots.keys() <= self.executor_pids

    def request_poll(self, *, is_urgent: bool = False) -> None:
        """Make the thread poll as soon as its CPU limit allows, or regardless if `is_urgent`."""
        if is_urgent:
            self._pause_ended.set()
        self._poll_requested.set()

    def poll_processes(self) -> bool:
        """Publish new results and return whether any mappings changed. This call can block."""
        with self._poll_lock:
            started_s = time.monotonic()
            trees = {pid: list_process_tree(pid) for pid in self.executor_pids.copy()}
            engine_pids = {pid for pid in (os.getpid(), self.fork_server_pid) if pid is not None}
            statuses = {}
            for pid in engine_pids.union(*trees.values()):
                with contextlib.suppress(OSError):
                    statuses[pid] = read_memory_status(pid)
            has_changed = self._update_scans(statuses)
            self._snapshots = {
                pid: self._build_snapshot(pids, started_s) for pid, pids in trees.items()
            }
            if server_scan := self._scans.get(self.fork_server_pid or 0):
                self._initial_snapshot = TreeSnapshot(protected_bytes=server_scan.protected_bytes)
            overhead_bytes = self._file_bytes
            for pid, status in statuses.items():
                scan = self._scans.get(pid)
                overhead_bytes += scan.compute_drift(status) if scan else status.file_bytes
                overhead_bytes += status.page_table_bytes
                if pid in engine_pids:
                    overhead_bytes += status.anonymous_bytes
            # In this order, the event loop can count new pages twice but cannot miss them.
            self.overhead_bytes = overhead_bytes
            self._statuses = statuses
            return has_changed

    def close(self) -> None:
        self._closed.set()
        self.request_poll(is_urgent=True)

    def _poll_until_closed(self) -> None:
        while not self._closed.is_set():
            was_requested = self._poll_requested.is_set()
            self._poll_requested.clear()
            started_cpu_s = time.thread_time()
            has_changed = self.poll_processes()
            pause_s = (time.thread_time() - started_cpu_s) / _MAX_CPU_SHARE
            self._pause_ended.clear()
            self._closed.wait(_ACTIVE_INTERVAL_S)
            self._pause_ended.wait(pause_s - _ACTIVE_INTERVAL_S)
            if not has_changed and not was_requested:
                self._poll_requested.wait(_IDLE_INTERVAL_S - _ACTIVE_INTERVAL_S)

    def _update_scans(self, statuses: dict[int, MemoryStatus]) -> bool:
        has_changed = not self._scans.keys() <= statuses.keys()
        scans = {}
        for pid, status in statuses.items():
            if pid in self._scans and not self._scans[pid].is_stale(status):
                scans[pid] = self._scans[pid]
                continue
            try:
                scans[pid] = self._scan_polled_pages(pid, status)
            except (ProcessLookupError, FileNotFoundError):
                # It is exiting. Its RssFile would count the libraries that it shares a second time.
                previous = self._scans.get(pid) or PageScan(status)
                scans[pid] = dataclasses.replace(previous, status=status)
            except OSError:
                continue
            has_changed = True
        self._scans = scans
        if has_changed:
            self._file_bytes = count_file_bytes(scans.values())
        return has_changed

    def _scan_polled_pages(self, pid: int, status: MemoryStatus) -> PageScan:
        """Omit reserved pages, and those that the process drops as soon as it can run."""
        scan = scan_pages(pid, status, self._tmpfs_devices)
        if self.has_file_mappings:
            mappings = read_mappings(pid)
            extents = self.reservations.select_reserved_extents(mappings)
            reclaimable = [m for m in mappings if is_reclaimable(m, self.reservations.limit_bytes)]
            if reclaimable and has_reclaimer(pid):
                extents.update(map(get_extent, reclaimable))
            polled_ids = {(m.device, m.inode) for m in mappings if get_extent(m) not in extents}
            for file_id in scan.file_pages.keys() - polled_ids:
                del scan.file_pages[file_id]
        return scan

    def _build_snapshot(self, pids: list[int], started_s: float) -> TreeSnapshot:
        scans = [self._scans[pid] for pid in pids if pid in self._scans]
        objects = [entry for scan in scans for entry in scan.shared_bytes.items()]
        sizes = dict(sorted(objects))  # Keeps the largest size of each object.
        sizes.pop(self.arena_id, None)
        protected_bytes = sum(scan.protected_bytes for scan in scans)
        links = [link for pid in pids for link in list_tmpfs_links(pid, self.arena_id)]
        return TreeSnapshot(started_s, tuple(pids), protected_bytes, sizes, links)
