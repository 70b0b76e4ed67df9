"""The memory counters of one process, and its grants that they do not show yet."""

import contextlib
import dataclasses
import io
import mmap
import os
import time

from headrace.memory.demand import DemandKind
from headrace.memory.mappings import Extent, FileReservations, MappedFiles
from headrace.memory.procfs import (
    TaskStat,
    find_live_thread,
    parse_stat,
    read_children,
    read_file,
    read_memory_status,
    read_thread_stat,
)
from headrace.memory.sparse import SparseReservations
from headrace.units import MIB


@dataclasses.dataclass
class Grant:
    """A system call that was resumed and may not have returned."""

    thread_id: int
    kind: DemandKind
    size_bytes: int
    previous_children: set[int]
    extent: Extent | None
    user_ticks: int | None = None

    def find_new_children(self) -> set[int]:
        return read_children(self.thread_id) - self.previous_children

    def has_completed(self) -> bool:
        """Return True only on evidence: a thread can wait for a core for any length of time."""
        if self.kind is DemandKind.FORK and self.find_new_children():
            return True
        try:
            stat = read_thread_stat(self.thread_id)
        except OSError:
            return True
        if self.user_ticks is None:
            self.user_ticks = stat.user_ticks
        # Inside the call, a thread is runnable or waits for a lock. One tick can be rounding.
        return stat.state not in "RD" or stat.user_ticks > self.user_ticks + 1


def compute_upper_bound(observed_bytes: int, pending_bytes: int, expected_bytes: int) -> int:
    """Return the most that a counter can reach when grants of `pending_bytes` have taken effect.

    `expected_bytes` is the bound at the time of the latest grant. It prevents counting a grant
    twice when `observed_bytes` includes it already.
    """
    return max(observed_bytes, min(observed_bytes + pending_bytes, expected_bytes))


class TrackedProcess:
    """An executor or one of its descendants.

    Attributes:
        data_bytes: Private writable mappings and the main stack, as of `refresh_counters`.
        anonymous_bytes: Resident anonymous pages, as of `refresh_counters`.
        program_break: The end of the heap, if known.
        mapped_files: Its reserved file mappings, as of `refresh_mapped_files`.
        sparse: Its thread stacks and inherited mappings, as of `refresh_counters`.
    """

    def __init__(self, pid: int, reservations: FileReservations) -> None:
        self.pid = pid
        self.tracked_since_s = time.monotonic()
        self.data_bytes = 0
        self.anonymous_bytes = 0
        self.program_break: int | None = None
        self.mapped_files = MappedFiles(pid, reservations)
        self.sparse = SparseReservations()
        self._non_data_bytes = 0
        # RssFile plus RssShmem: now, and when `_file_bytes` (RssFile) was read.
        self._non_anonymous_bytes = self._checked_non_anonymous_bytes = 0
        self._file_bytes = 0
        self._checked_poll_s = 0.0
        self._grants: dict[int, Grant] = {}
        self._expected_bytes = 0
        # An open file is faster to read, and never refers to a later process with the same pid.
        self._statm_file = io.FileIO(f"/proc/{pid}/statm")
        self._stat_file = io.FileIO(f"/proc/{pid}/stat")

    @property
    def untouched_bytes(self) -> int:
        """The granted address space that is not resident."""
        return max(0, self.get_data_bound() - self.anonymous_bytes)

    def refresh_counters(self) -> bool:
        """Read the counters and return whether the process still has an address space."""
        try:
            fields = os.pread(self._statm_file.fileno(), 256, 0).split()
            if fields[0] == b"0":  # The main thread has exited, but others may go on.
                thread_id = find_live_thread(self.pid)
                fields = read_file(f"/proc/{self.pid}/task/{thread_id}/statm").split()
        except (ProcessLookupError, FileNotFoundError):
            return False
        if fields[0] == b"0":
            return False
        self.anonymous_bytes = (int(fields[1]) - int(fields[2])) * mmap.PAGESIZE
        if fields[5] == b"0":  # gVisor reports only the first two fields.
            with contextlib.suppress(OSError):
                self.anonymous_bytes = read_memory_status(self.pid).anonymous_bytes
        self._non_anonymous_bytes = int(fields[2]) * mmap.PAGESIZE
        previous_bytes, self.data_bytes = self.data_bytes, int(fields[5]) * mmap.PAGESIZE
        self._non_data_bytes = int(fields[0]) * mmap.PAGESIZE - self.data_bytes
        if self.data_bytes < previous_bytes and self.sparse.has_stacks:
            with contextlib.suppress(ProcessLookupError):
                thread_count = self.read_stat().thread_count
                self.sparse.remove_stacks(previous_bytes - self.data_bytes, thread_count)
        self.sparse.update_size(self.untouched_bytes)
        return True

    def refresh_mapped_files(self) -> None:
        """Release the extents that were unmapped before the last `refresh_counters`."""
        pending_extents = {grant.extent for grant in self._grants.values() if grant.extent}
        self.mapped_files.refresh_extents(self._non_data_bytes, pending_extents)

    def measure_file_growth(self, polled_bytes: int, polled_s: float) -> int:
        """Return the signed change of RssFile since the poll at `polled_s`, less reserved mappings.

        statm does not separate these pages from the arena's, and /proc/PID/status is slower to
        read, so changes below 1 MiB are ignored.
        """
        has_changed = abs(self._non_anonymous_bytes - self._checked_non_anonymous_bytes) >= MIB
        if has_changed or polled_s != self._checked_poll_s:
            self._checked_non_anonymous_bytes = self._non_anonymous_bytes
            self._checked_poll_s = polled_s
            with contextlib.suppress(OSError):
                self._file_bytes = read_memory_status(self.pid).file_bytes
        growth_bytes = self._file_bytes - polled_bytes
        growth_bytes -= min(max(0, growth_bytes), self.mapped_files.size_bytes)
        return growth_bytes if abs(growth_bytes) >= MIB else 0

    def read_stat(self) -> TaskStat:
        return parse_stat(os.pread(self._stat_file.fileno(), 2048, 0))

    def get_data_bound(self) -> int:
        """Return the most that `data_bytes` can reach without another grant."""
        if not self._grants:
            return self.data_bytes
        pending_bytes = self.get_pending_bytes(DemandKind.PRIVATE)
        return compute_upper_bound(self.data_bytes, pending_bytes, self._expected_bytes)

    def get_pending_bytes(self, kind: DemandKind) -> int:
        if not self._grants:
            return 0
        return sum(grant.size_bytes for grant in self._grants.values() if grant.kind is kind)

    def add_grant(
        self, thread_id: int, kind: DemandKind, size_bytes: int, extent: Extent | None
    ) -> None:
        """Record a grant. Call this before the thread is resumed."""
        if kind is DemandKind.PRIVATE:
            self.refresh_counters()
            self._expected_bytes = self.get_data_bound() + size_bytes
        if extent:
            self.mapped_files.add_extent(extent)
        children = read_children(thread_id) if kind is DemandKind.FORK else set()
        self._grants[thread_id] = Grant(thread_id, kind, size_bytes, children, extent)

    def pop_grant(self, thread_id: int) -> Grant | None:
        """Remove the grant of a thread that is known to have left its system call."""
        return self._grants.pop(thread_id, None)

    def pop_completed_grants(self) -> list[Grant]:
        """Remove the grants whose effect the next `refresh_counters` will include."""
        if not self._grants:
            return []
        is_visible = self.refresh_counters() and self.data_bytes >= self._expected_bytes
        return [
            self._grants.pop(grant.thread_id)
            for grant in list(self._grants.values())
            if (is_visible and grant.kind is DemandKind.PRIVATE) or grant.has_completed()
        ]

    def pop_all_grants(self) -> list[Grant]:
        return [self._grants.pop(thread_id) for thread_id in list(self._grants)]

    def close(self) -> None:
        self.mapped_files.discard_extents(self.mapped_files.extents)
        self._statm_file.close()
        self._stat_file.close()
