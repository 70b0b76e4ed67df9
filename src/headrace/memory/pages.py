"""A scan of the memory that VmData omits: file-backed, shared and write-protected pages.

It reads /proc/PID/pagemap for those mappings only. Unlike PSS, the cost does not grow with the
heap, and the result does not depend on processes outside the worker that map the same files.
"""

import contextlib
import dataclasses
import mmap
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator

from headrace.libc import call_libc
from headrace.memory.procfs import (
    HAS_PAGEMAP,
    Mapping,
    MemoryStatus,
    find_live_thread,
    read_mappings,
    read_resident_sizes,
)
from headrace.units import GIB, MIB

FileId = tuple[int, int]  # Device and inode.

_ENTRY_BYTES = 8
_PAGES_PER_READ = 32768
# Tables from the top byte of an entry (present, swapped, file-backed, ...) to a binary digit.
_FILE_DIGITS = bytes(b"01"[flags & 0xA0 == 0xA0] for flags in range(256))
_ANONYMOUS_DIGITS = bytes(b"01"[flags & 0xA0 == 0x80] for flags in range(256))
_MODIFIED_DIGITS = bytes(b"01"[flags & 0xC0 > 0 and not flags & 0x20] for flags in range(256))
# An inaccessible mapping of this size is assumed to be an empty reservation of addresses.
_RESERVATION_BYTES = GIB
_RESCAN_THRESHOLD_BYTES = MIB
# Shared anonymous mappings and System V segments.
_ANONYMOUS_PATHS = (b"/dev/zero", b"/SYSV")


@dataclasses.dataclass
class PageScan:
    """The pages of one process."""

    status: MemoryStatus
    # For each file, a bitmap of the page offsets that are resident in the process.
    file_pages: dict[FileId, int] = dataclasses.field(default_factory=lambda: defaultdict(int))
    # The mapped size of each writable or anonymous shared memory object.
    shared_bytes: dict[FileId, int] = dataclasses.field(default_factory=lambda: defaultdict(int))
    # Anonymous pages that were written and then made read-only, such as relocation tables.
    protected_bytes: int = 0
    has_tmpfs_pages: bool = False

    def compute_drift(self, status: MemoryStatus) -> int:
        """Return how many bytes the counters in `status` have moved since the scan."""
        drift_bytes = abs(status.file_bytes - self.status.file_bytes)
        drift_bytes += abs(status.non_data_bytes - self.status.non_data_bytes)
        if self.has_tmpfs_pages:
            drift_bytes += abs(status.shmem_bytes - self.status.shmem_bytes)
        return drift_bytes

    def is_stale(self, status: MemoryStatus) -> bool:
        return not HAS_PAGEMAP or self.compute_drift(status) >= _RESCAN_THRESHOLD_BYTES


def scan_pages(pid: int, status: MemoryStatus, tmpfs_devices: set[int]) -> PageScan:
    """Scan process `pid`. This waits for its memory map lock, so it can block on disk."""
    scan = PageScan(status)
    polled_mappings = []
    for mapping in read_mappings(pid):
        is_reservation = mapping.permissions == b"---p" and mapping.size_bytes >= _RESERVATION_BYTES
        is_tmpfs = mapping.device in tmpfs_devices
        if mapping.is_data or is_reservation:
            continue
        if is_tmpfs and (b"w" in mapping.permissions or mapping.path.startswith(_ANONYMOUS_PATHS)):
            scan.shared_bytes[mapping.device, mapping.inode] += mapping.size_bytes
        else:
            scan.has_tmpfs_pages |= is_tmpfs
            polled_mappings.append(mapping)
    read_pages = _read_pages if HAS_PAGEMAP else _estimate_pages
    for mapping, bitmap, protected_count in read_pages(pid, polled_mappings):
        if bitmap:  # The offset of a device mapping, which has no pages, can be any number.
            first_index = mapping.offset // mmap.PAGESIZE
            scan.file_pages[mapping.device, mapping.inode] |= bitmap << first_index
        scan.protected_bytes += protected_count * mmap.PAGESIZE
    return scan


def count_file_bytes(scans: Iterable[PageScan]) -> int:
    """Return the size of the union of the file-backed pages in `scans`."""
    bitmaps: dict[FileId, int] = defaultdict(int)
    for scan in scans:
        for file_id, bitmap in scan.file_pages.items():
            bitmaps[file_id] |= bitmap
    return sum(bitmap.bit_count() for bitmap in bitmaps.values()) * mmap.PAGESIZE


def release_library_pages() -> None:
    """Unmap the unmodified pages of this process's libraries. An access maps them again.

    A kernel with large folios maps up to 2 MiB per fault, so loading a library makes most of it
    resident. No other thread may unload a library meanwhile, because its addresses could be reused.
    """
    if not HAS_PAGEMAP:  # Modified pages cannot be told apart.
        return
    mappings = read_mappings(os.getpid())
    library_paths = {m.path for m in mappings if m.inode and b"x" in m.permissions}
    with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
        for mapping in mappings:
            if mapping.path in library_paths and b"w" not in mapping.permissions:
                flags = _read_page_flags(pagemap.fileno(), mapping)
                if b"1" not in flags.translate(_MODIFIED_DIGITS):
                    with contextlib.suppress(OSError):  # The pages are locked.
                        call_libc("madvise", mapping.start, mapping.size_bytes, mmap.MADV_DONTNEED)


def _read_pages(pid: int, mappings: list[Mapping]) -> Iterator[tuple[Mapping, int, int]]:
    """Yield each mapping with a bitmap of its file-backed pages and a count of the others."""
    with open(f"/proc/{find_live_thread(pid)}/pagemap", "rb", buffering=0) as pagemap:
        for mapping in mappings:
            flags = _read_page_flags(pagemap.fileno(), mapping)
            bitmap = int(b"0" + flags.translate(_FILE_DIGITS)[::-1], 2)
            yield mapping, bitmap, flags.translate(_ANONYMOUS_DIGITS).count(b"1")


def _estimate_pages(pid: int, mappings: list[Mapping]) -> Iterator[tuple[Mapping, int, int]]:
    """Replace `_read_pages`, assuming that all processes use the first pages of a mapping."""
    resident_sizes = read_resident_sizes(pid)
    for mapping in mappings:
        if mapping.inode and b"r" in mapping.permissions:
            page_count = resident_sizes.get(mapping.start, mapping.size_bytes) // mmap.PAGESIZE
            yield mapping, (1 << page_count) - 1, 0


def _read_page_flags(pagemap_fd: int, mapping: Mapping) -> bytes:
    """Return the top byte of the pagemap entry of each page in `mapping`."""
    end_index = mapping.end // mmap.PAGESIZE
    chunks = []
    for index in range(mapping.start // mmap.PAGESIZE, end_index, _PAGES_PER_READ):
        page_count = min(_PAGES_PER_READ, end_index - index)
        entries = os.pread(pagemap_fd, page_count * _ENTRY_BYTES, index * _ENTRY_BYTES)
        chunks.append(entries[_ENTRY_BYTES - 1 :: _ENTRY_BYTES])
    return b"".join(chunks)
