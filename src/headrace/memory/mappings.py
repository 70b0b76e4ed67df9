"""The accounting of memory-mapped data files, which are reserved in full and once per worker.

A page fault passes no gate, and a process can fault in a cached gigabyte within milliseconds, so
only a reservation at the `mmap` call bounds these pages. See journal/mapped-files.md.
"""

import re
import time
from collections import Counter
from typing import NamedTuple

from headrace.memory.ledger import compute_slack
from headrace.memory.procfs import Mapping, read_file_mappings
from headrace.units import MIB

# Libraries and the locale archive are large and mostly never read. Devices are not host memory.
_SYSTEM_PATH_PATTERN = re.compile(rb"\.so[.\d]*$|/(ld\.so\.cache|locale-archive)$|^/dev/(?!shm/)")
# Reading /proc/PID/maps costs about a millisecond, so a smaller release waits for the interval.
_LARGE_RELEASE_BYTES = 64 * MIB
_READ_INTERVAL_S = 0.02
_TOLERANCE_BYTES = MIB
# The supervisor, the fork server, libraries, the writer, and one executor without a model but with
# its output block. They take 152 to 192 MiB, depending on the folio size of cached libraries.
_ENGINE_BYTES = 192 * MIB


class Extent(NamedTuple):
    """A mapped range of a file. Equal extents share their pages."""

    path: bytes
    inode: int
    offset: int
    size_bytes: int


def get_extent(mapping: Mapping) -> Extent:
    return Extent(mapping.path, mapping.inode, mapping.offset, mapping.size_bytes)


def compute_reservation_limit(budget_bytes: int) -> int:
    """Return the size of the largest mapping that a worker could ever reserve."""
    return budget_bytes - compute_slack(budget_bytes) - _ENGINE_BYTES


class FileReservations:
    """The extents that the processes of one worker have mapped.

    Attributes:
        size_bytes: The total size of the distinct extents.
        limit_bytes: The size above which a mapping is not reserved.
    """

    def __init__(self, budget_bytes: int) -> None:
        self.size_bytes = 0
        self.limit_bytes = compute_reservation_limit(budget_bytes)
        self._reference_counts: Counter[Extent] = Counter()

    def __contains__(self, extent: Extent) -> bool:
        return extent in self._reference_counts

    def exceeds_limit(self, mapping: Mapping) -> bool:
        """Return whether `mapping` can never be reserved. `reclaim` drops its pages instead."""
        return mapping.size_bytes > self.limit_bytes

    def needs_reservation(self, mapping: Mapping) -> bool:
        return (
            mapping.path.startswith(b"/")
            and not (mapping.is_data or mapping.is_shared_memory or self.exceeds_limit(mapping))
            and not _SYSTEM_PATH_PATTERN.search(mapping.path)
        )

    def select_extents(self, mappings: list[Mapping]) -> set[Extent]:
        """Return the extents to reserve for a process that has `mappings`."""
        program_paths = {mapping.path for mapping in mappings if b"x" in mapping.permissions}
        private_extents = {get_extent(mapping) for mapping in mappings if mapping.is_data}
        return {
            get_extent(mapping)
            for mapping in mappings
            if mapping.path not in program_paths and self.needs_reservation(mapping)
        } - private_extents

    def select_reserved_extents(self, mappings: list[Mapping]) -> set[Extent]:
        """Return those of `select_extents` whose file has a reservation. Any thread may call this.

        The others passed no gate: `madvise` or `munmap` can split a mapping above the limit.
        """
        reserved = list(self._reference_counts)
        inodes, paths = {e.inode for e in reserved}, {e.path for e in reserved}
        return {e for e in self.select_extents(mappings) if e.inode in inodes or e.path in paths}

    def add_reference(self, extent: Extent) -> None:
        if extent not in self:
            self.size_bytes += extent.size_bytes
        self._reference_counts[extent] += 1

    def remove_reference(self, extent: Extent) -> None:
        self._reference_counts[extent] -= 1
        if not self._reference_counts[extent]:
            del self._reference_counts[extent]
            self.size_bytes -= extent.size_bytes


class MappedFiles:
    """The extents that one process holds in `reservations`.

    `munmap` passes no gate. It shows in `non_data_bytes`, the virtual size of all mappings that are
    not private and writable, and only an unexpected value causes a read of /proc/PID/maps.
    """

    def __init__(self, pid: int, reservations: FileReservations) -> None:
        self.extents: set[Extent] = set()
        self.size_bytes = 0
        self._pid = pid
        self._reservations = reservations
        self._expected_non_data_bytes = 0
        self._next_read_s = 0.0

    def add_extent(self, extent: Extent) -> None:
        """Reserve an extent that the process is about to map, or has inherited."""
        self._expected_non_data_bytes += extent.size_bytes
        if extent not in self.extents:
            self.extents.add(extent)
            self.size_bytes += extent.size_bytes
            self._reservations.add_reference(extent)

    def discard_extents(self, extents: set[Extent]) -> None:
        for extent in extents & self.extents:
            self.extents.remove(extent)
            self.size_bytes -= extent.size_bytes
            self._reservations.remove_reference(extent)

    def refresh_extents(self, non_data_bytes: int, pending_extents: set[Extent]) -> None:
        """Follow unmapped and resized extents. `pending_extents` may not be mapped yet."""
        if not self.extents:
            self._expected_non_data_bytes = non_data_bytes
            return
        now_s = time.monotonic()
        min_release_bytes = _TOLERANCE_BYTES if now_s >= self._next_read_s else _LARGE_RELEASE_BYTES
        if -min_release_bytes < non_data_bytes - self._expected_non_data_bytes < _TOLERANCE_BYTES:
            return
        self._next_read_s = now_s + _READ_INTERVAL_S
        inodes, paths = {e.inode for e in self.extents}, {e.path for e in self.extents}
        try:
            mappings = read_file_mappings(self._pid, inodes, paths)
        except OSError:  # The process has exited.
            return
        mapped_extents = self._reservations.select_extents(mappings)
        self.discard_extents(self.extents - mapped_extents - pending_extents)
        for extent in mapped_extents - self.extents:
            self.add_extent(extent)
        pending_bytes = sum(extent.size_bytes for extent in pending_extents - mapped_extents)
        self._expected_non_data_bytes = non_data_bytes + pending_bytes
