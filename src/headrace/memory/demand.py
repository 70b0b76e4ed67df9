"""How much memory a suspended system call would add to its process."""

import enum
import mmap

from headrace.memory.gate import CREATION_SYSCALLS, Notification, Syscall
from headrace.memory.procfs import (
    Mapping,
    count_data_bytes,
    read_descriptor,
    read_mappings_from,
    read_segment_size,
    read_thread_stat,
)
from headrace.memory.tmpfs import is_tmpfs_creation
from headrace.units import MIB

_MAP_FIXED = 0x10
_MREMAP_DONTUNMAP = 4
# Reading /proc/PID/maps costs milliseconds. A smaller range, such as a thread's stack of 8 MiB, is
# requested in full even if part of it is writable already; the excess lasts until the call returns.
_EXACT_RANGE_BYTES = 9 * MIB


class DemandKind(enum.Enum):
    PRIVATE = enum.auto()  # Appears in VmData.
    SHARED = enum.auto()  # Appears in the next snapshot of the memory monitor.
    FORK = enum.auto()  # Appears as a child process.
    FILE = enum.auto()  # Appears in the worker's file reservations.
    TMPFS = enum.auto()  # Appears as an open file, whose size is sampled.


def compute_demand(
    notification: Notification, *, data_bytes: int, program_break: int | None
) -> tuple[DemandKind, int]:
    """Return the kind and size in bytes of the allocation. The size is not positive if none.

    A call that maps a file is described by `describe_file_mapping` as well.

    Args:
        notification: The suspended call.
        data_bytes: The private writable memory of the calling process.
        program_break: The current end of its heap, if known.
    """
    thread_id, arguments = notification.thread_id, notification.arguments
    address, length = arguments[0], _round_to_pages(arguments[1])
    match notification.syscall:
        case syscall if syscall in CREATION_SYSCALLS:
            return DemandKind.TMPFS, mmap.PAGESIZE * is_tmpfs_creation(notification)
        case Syscall.FORK | Syscall.CLONE:
            return DemandKind.FORK, data_bytes
        case Syscall.BRK:
            return DemandKind.PRIVATE, _compute_heap_growth(thread_id, address, program_break)
        case Syscall.MREMAP:
            released_bytes = 0 if arguments[3] & _MREMAP_DONTUNMAP else length
            growth_bytes = _round_to_pages(arguments[2]) - released_bytes
            return _classify_remap(thread_id, address, growth_bytes), growth_bytes
        case Syscall.SHMAT:  # Even a read allocates these pages.
            return DemandKind.SHARED, _round_to_pages(read_segment_size(arguments[0]))
        case Syscall.MPROTECT | Syscall.PKEY_MPROTECT:
            return DemandKind.PRIVATE, _compute_range_growth(thread_id, address, length)
        case _:
            return _compute_mmap_demand(thread_id, address, length, *arguments[2:4])


def describe_file_mapping(notification: Notification) -> Mapping | None:
    """Return the mapping that the call would create, unless it is anonymous or holds code."""
    _, length, protection, flags, fd, offset = notification.arguments
    # The dynamic loader of glibc sets MAP_DENYWRITE.
    is_program = flags & mmap.MAP_DENYWRITE or protection & mmap.PROT_EXEC
    if notification.syscall is not Syscall.MMAP or flags & mmap.MAP_ANONYMOUS:
        return None
    if is_program and not flags & mmap.MAP_SHARED:
        return None
    permissions = b"rw-" if protection & mmap.PROT_WRITE else b"r--"
    permissions += b"s" if flags & mmap.MAP_SHARED else b"p"
    device, inode, path = read_descriptor(notification.thread_id, fd)
    return Mapping(0, _round_to_pages(length), permissions, offset, device, inode, path)


def is_large_file_mapping(notification: Notification) -> bool:
    """Return whether the call maps a library or data file whose pages will need accounting."""
    _, length, _, flags, _, _ = notification.arguments
    return notification.syscall is Syscall.MMAP and length >= MIB and not flags & mmap.MAP_ANONYMOUS


def _compute_mmap_demand(
    thread_id: int, address: int, length: int, protection: int, flags: int
) -> tuple[DemandKind, int]:
    if flags & mmap.MAP_SHARED and flags & mmap.MAP_ANONYMOUS:
        return DemandKind.SHARED, length  # Even a read allocates these pages.
    if flags & mmap.MAP_SHARED or not protection & mmap.PROT_WRITE:
        return DemandKind.PRIVATE, 0
    if flags & _MAP_FIXED:
        return DemandKind.PRIVATE, _compute_range_growth(thread_id, address, length)
    return DemandKind.PRIVATE, length


def _classify_remap(thread_id: int, address: int, growth_bytes: int) -> DemandKind:
    if growth_bytes < _EXACT_RANGE_BYTES:
        return DemandKind.PRIVATE
    mapping = next(read_mappings_from(thread_id, address), None)
    return DemandKind.SHARED if mapping and mapping.is_shared_memory else DemandKind.PRIVATE


def _compute_heap_growth(thread_id: int, new_break: int, program_break: int | None) -> int:
    if not new_break:  # brk(0) is a query.
        return 0
    end = _round_to_pages(new_break)
    if program_break is not None:
        return end - _round_to_pages(program_break)
    start = _round_to_pages(read_thread_stat(thread_id).heap_start)
    return end - start - count_data_bytes(thread_id, start, end)


def _compute_range_growth(thread_id: int, address: int, length: int) -> int:
    if length < _EXACT_RANGE_BYTES:
        return length
    return length - count_data_bytes(thread_id, address, address + length)


def _round_to_pages(size_bytes: int) -> int:
    return size_bytes + -size_bytes % mmap.PAGESIZE
