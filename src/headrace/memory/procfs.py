"""Parsers for the files of proc(5). Each raises `OSError` if the process no longer exists."""

import bisect
import contextlib
import functools
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from headrace.units import KIB

# gVisor lacks these files, as do kernels without CONFIG_PROC_PAGE_MONITOR or CONFIG_PROC_CHILDREN.
HAS_PAGEMAP = os.path.exists("/proc/self/pagemap")
_HAS_CHILD_LISTS = os.path.exists("/proc/thread-self/children")

_STATUS_PATTERN = re.compile(
    rb"\n(VmSize|VmRSS|RssAnon|RssFile|RssShmem|VmData|VmStk|VmPTE):\s+(\d+)"
)
_PROPORTIONAL_PATTERN = re.compile(rb"\nPss_Anon:\s+(\d+)")
_RESIDENT_PATTERN = re.compile(rb"^([0-9a-f]+)-.*?^Rss:\s+(\d+)", re.MULTILINE | re.DOTALL)
_DESCRIPTOR_PATTERN = re.compile(rb"\n(?:mnt_id|ino):\s+(\d+)")
# Memfds and shared anonymous mappings are files on a tmpfs that no mount table lists.
_INTERNAL_TMPFS_PATHS = (b"/memfd:", b"/dev/zero", b"/SYSV")


class TaskStat(NamedTuple):
    state: str
    user_ticks: int
    cpu_ticks: int  # User and system time, including that of reaped children.
    heap_start: int
    fault_count: int
    parent_pid: int
    thread_count: int


class MemoryStatus(NamedTuple):
    anonymous_bytes: int
    file_bytes: int
    shmem_bytes: int
    page_table_bytes: int
    non_data_bytes: int  # The virtual size of all mappings that are not private and writable.
    data_bytes: int = 0  # That of all others.


class Mapping(NamedTuple):
    start: int
    end: int
    permissions: bytes
    offset: int
    device: int
    inode: int
    path: bytes

    @property
    def size_bytes(self) -> int:
        return self.end - self.start

    @property
    def is_data(self) -> bool:
        """Whether the mapping is private and writable, which is what VmData counts."""
        return self.permissions[1::2] == b"wp"

    @property
    def is_shared_memory(self) -> bool:
        """Whether writing to the mapping allocates tmpfs pages."""
        return self.permissions[1::2] == b"ws" and (
            self.path.startswith(_INTERNAL_TMPFS_PATHS) or self.device in read_tmpfs_devices()
        )


def read_file(path: str) -> bytes:
    """Return the content of `path`, with half the system calls of `Path.read_bytes`."""
    fd = os.open(path, os.O_RDONLY)
    try:
        return b"".join(iter(lambda: os.read(fd, 4 * KIB), b""))
    finally:
        os.close(fd)


def read_working_directory() -> str:
    """Replace `os.getcwd`, which raises once the directory is deleted, as by a deployment."""
    try:
        return os.getcwd()
    except FileNotFoundError:
        return os.readlink("/proc/self/cwd")


def make_absolute(path: str) -> str:
    """Replace `os.path.abspath`, for the same reason."""
    return os.path.normpath(os.path.join(read_working_directory(), path))


def parse_stat(text: bytes) -> TaskStat:
    fields = text.rpartition(b")")[2].split()
    ticks = [int(field) for field in fields[11:15]]
    return TaskStat(
        state=fields[0].decode(),
        user_ticks=ticks[0],
        cpu_ticks=sum(ticks),
        heap_start=int(fields[44]),
        fault_count=int(fields[7]) + int(fields[9]),
        parent_pid=int(fields[1]),
        thread_count=int(fields[17]),
    )


def read_thread_stat(thread_id: int) -> TaskStat:
    return parse_stat(read_file(f"/proc/{thread_id}/task/{thread_id}/stat"))


def read_process_id(thread_id: int) -> int:
    text = read_file(f"/proc/{thread_id}/status")
    return int(text.partition(b"\nTgid:")[2].split(maxsplit=1)[0])


def find_live_thread(pid: int) -> int:
    """Return a thread that has the address space of `pid`, whose main thread may have exited."""
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(OSError):
            if not read_file(f"/proc/{pid}/task/{thread_id}/statm").startswith(b"0 "):
                return thread_id
    raise ProcessLookupError(f"process {pid} has exited")


def read_memory_status(pid: int) -> MemoryStatus:
    matches = _STATUS_PATTERN.findall(read_file(f"/proc/{pid}/status"))
    matches = matches or _STATUS_PATTERN.findall(read_file(f"/proc/{find_live_thread(pid)}/status"))
    if not matches:
        raise ProcessLookupError(f"process {pid} has exited")
    sizes = {name: int(value) * KIB for name, value in matches}
    # gVisor reports only the total, which includes the arena and libraries.
    sizes.setdefault(b"RssAnon", min(sizes.get(b"VmRSS", 0), sizes.get(b"VmData", 0)))
    anonymous, file, shmem, page_tables, virtual, data, stack = (
        sizes.get(name, 0)
        for name in (b"RssAnon", b"RssFile", b"RssShmem", b"VmPTE", b"VmSize", b"VmData", b"VmStk")
    )
    return MemoryStatus(anonymous, file, shmem, page_tables, virtual - data - stack, data + stack)


def read_proportional_bytes(pid: int) -> int:
    """Return the anonymous pages of `pid`, each divided by the number of its processes."""
    with contextlib.suppress(FileNotFoundError, PermissionError):
        if match := _PROPORTIONAL_PATTERN.search(read_file(f"/proc/{pid}/smaps_rollup")):
            return int(match[1]) * KIB
    return read_memory_status(pid).anonymous_bytes


def read_mappings(pid: int) -> list[Mapping]:
    return [_parse_mapping(line) for line in _read_mapping_lines(pid)]


def read_resident_sizes(pid: int) -> dict[int, int]:
    """Return the resident bytes of each mapping by its address, if the kernel reports them."""
    if not os.path.exists("/proc/self/smaps"):
        return {}
    matches = _RESIDENT_PATTERN.findall(read_file(f"/proc/{pid}/smaps"))
    return {int(address, 16): int(size_kib) * KIB for address, size_kib in matches}


def read_file_mappings(pid: int, inodes: set[int], paths: set[bytes]) -> list[Mapping]:
    """Return the mappings that have one of `inodes` or `paths`, without parsing the others.

    A rename changes the path, and overlayfs can report another inode than that of the descriptor.
    """
    return [
        _parse_mapping(line)
        for line in _read_mapping_lines(pid)
        if (fields := line.split(None, 5))[-1] in paths or int(fields[4]) in inodes
    ]


def read_mappings_from(pid: int, address: int) -> Iterator[Mapping]:
    """Return the mappings that end after `address`. They are parsed on demand."""
    lines = _read_mapping_lines(pid)
    first_index = bisect.bisect_right(lines, address, key=lambda line: _parse_mapping(line).end)
    return map(_parse_mapping, lines[first_index:])


def count_data_bytes(pid: int, start: int, end: int) -> int:
    """Return how many bytes between addresses `start` and `end` are private and writable."""
    data_bytes = 0
    for mapping in read_mappings_from(pid, start):
        if mapping.start >= end:
            break
        if mapping.is_data:
            data_bytes += min(end, mapping.end) - max(start, mapping.start)
    return data_bytes


def read_thread_names(pid: int) -> set[bytes]:
    names = set()
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            names.add(read_file(f"/proc/{pid}/task/{thread_id}/comm").rstrip())
    return names


def read_children(thread_id: int) -> set[int]:
    """Return the child processes of one thread, or an empty set if it has exited."""
    if not _HAS_CHILD_LISTS:
        return _find_children(thread_id)
    try:
        return set(map(int, read_file(f"/proc/{thread_id}/task/{thread_id}/children").split()))
    except OSError:
        return set()


def list_process_tree(root_pid: int) -> list[int]:
    """Return `root_pid` and those of its descendants that have their own address space."""
    pids = [root_pid]
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread_id in map(
                int, os.listdir(f"/proc/{pid}/task") if _HAS_CHILD_LISTS else [pid]
            ):
                children = read_children(thread_id)
                pids += [child for child in children if not _is_vfork_child(child, thread_id)]
    return pids


def find_processes_with_variable(name: str, value: str) -> list[int]:
    """Return the processes that were started with `name=value`, or forked from one that was."""
    entry, pids = f"{name}={value}".encode(), []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):  # It has exited, or belongs to another user.
            if entry in read_file(f"/proc/{pid}/environ").split(b"\0"):
                pids.append(int(pid))
    return pids


def read_descriptor(pid: int, fd: int) -> tuple[int, int, bytes]:
    """Return the device (0 unless it is a tmpfs), inode and path of an open file.

    Unlike stat, this never waits for the file system that holds the file.
    """
    fields = _DESCRIPTOR_PATTERN.findall(read_file(f"/proc/{pid}/fdinfo/{fd}"))
    path = os.readlink(f"/proc/{pid}/fd/{fd}".encode())
    return _read_tmpfs_mounts().get(int(fields[0]), 0), int(fields[1]), path


def read_segment_size(segment_id: int) -> int:
    """Return the bytes of a System V shared memory segment, or 0 if it does not exist."""
    rows = map(bytes.split, read_file("/proc/sysvipc/shm").splitlines()[1:])
    return next((int(row[3]) for row in rows if int(row[1]) == segment_id), 0)


def read_tmpfs_devices() -> set[int]:
    return set(_read_tmpfs_mounts().values())


@functools.cache
def read_tmpfs_paths() -> tuple[bytes, ...]:
    """Return the mount point of each tmpfs, with a trailing slash."""
    return tuple(os.path.join(fields[4], b"") for fields in _list_tmpfs_mounts())


@functools.cache
def _read_tmpfs_mounts() -> dict[int, int]:
    """Return the device of each tmpfs by mount id."""
    return {int(fields[0]): _parse_device(fields[2], base=10) for fields in _list_tmpfs_mounts()}


def _list_tmpfs_mounts() -> list[list[bytes]]:
    lines = read_file("/proc/self/mountinfo").splitlines()
    return [line.split() for line in lines if b" - tmpfs " in line]


def _find_children(parent_pid: int) -> set[int]:
    children = set()
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if read_thread_stat(pid).parent_pid == parent_pid:
                children.add(pid)
    return children


def _is_vfork_child(pid: int, parent_thread_id: int) -> bool:
    """Return whether the parent is suspended and has the same size and file-backed page count."""
    try:
        if read_thread_stat(parent_thread_id).state != "D":
            return False
        child, parent = (
            read_file(f"/proc/{task_id}/statm").split() for task_id in (pid, parent_thread_id)
        )
    except OSError:
        return False
    return (child[0], child[2]) == (parent[0], parent[2])


def _read_mapping_lines(pid: int) -> list[bytes]:
    if not (text := read_file(f"/proc/{pid}/maps")):
        with contextlib.suppress(OSError):
            text = read_file(f"/proc/{find_live_thread(pid)}/maps")
    return text.split(b"\n")[:-1]


def _parse_mapping(line: bytes) -> Mapping:
    addresses, permissions, offset, device, inode, *path = line.split(maxsplit=5)
    start, end = addresses.split(b"-")
    return Mapping(
        int(start, 16),
        int(end, 16),
        permissions,
        int(offset, 16),
        _parse_device(device, base=16),
        int(inode),
        b"".join(path),
    )


def _parse_device(text: bytes, base: int) -> int:
    major, minor = text.split(b":")
    return os.makedev(int(major, base), int(minor, base))
