"""Memfds and tmpfs files, which are memory that grows by `write` and appears in no counter."""

import contextlib
import os
import stat
from collections.abc import Mapping

from headrace.memory.gate import Notification, Syscall
from headrace.memory.opens import read_open_call
from headrace.memory.pages import FileId
from headrace.memory.procfs import find_live_thread, read_tmpfs_devices, read_tmpfs_paths

_MEMFD_PREFIX = b"/memfd:"


def is_tmpfs_creation(notification: Notification) -> bool:
    """Return whether a suspended call of `CREATION_SYSCALLS` opens a file that is in memory."""
    if notification.syscall is Syscall.MEMFD_CREATE:
        return True
    path = read_open_call(notification).path
    return (os.path.normpath(path) + b"/").startswith(read_tmpfs_paths())


class TmpfsFiles:
    """The files in memory that a process tree has open for writing, other than the arena."""

    def __init__(self, arena_id: FileId) -> None:
        self._arena_id = arena_id
        self._links: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._links)

    def add_links(self, links: list[str]) -> None:
        self._links.update(links)

    def measure_unmapped(self, mapped_sizes: Mapping[FileId, int]) -> int:
        """Return the allocated bytes beyond `mapped_sizes`, and forget closed files."""
        sizes = {}
        for link in list(self._links):
            if file := _measure_file(link, self._arena_id):
                sizes[file[0]] = file[1]
            else:
                self._links.remove(link)
        return sum(max(0, size - mapped_sizes.get(file_id, 0)) for file_id, size in sizes.items())


def list_tmpfs_links(pid: int, arena_id: FileId) -> list[str]:
    """Return the /proc links of the files of process `pid` that `TmpfsFiles` measures."""
    try:
        directory = f"/proc/{find_live_thread(pid)}/fd"
        links = [f"{directory}/{name}" for name in os.listdir(directory)]
    except OSError:
        return []
    return [link for link in links if _measure_file(link, arena_id)]


def _measure_file(link: str, arena_id: FileId) -> tuple[FileId, int] | None:
    with contextlib.suppress(OSError):
        # The path is checked first, because `stat` can wait for another file system.
        if not os.readlink(link.encode()).startswith((_MEMFD_PREFIX, *read_tmpfs_paths())):
            return None
        target = os.stat(link)
        file_id = target.st_dev, target.st_ino
        # Memfds are files on one internal tmpfs mount, like the arena.
        is_in_memory = target.st_dev == arena_id[0] or target.st_dev in read_tmpfs_devices()
        # The permissions of the link are the access mode of the descriptor.
        is_writable = stat.S_ISREG(target.st_mode) and os.lstat(link).st_mode & stat.S_IWUSR
        if is_in_memory and is_writable and file_id != arena_id:
            return file_id, target.st_blocks * 512
    return None
