"""The file that a suspended system call is about to open, execute or rename."""

import ctypes
import os
from typing import NamedTuple

from headrace.memory.gate import CREATION_FLAGS, Notification, Syscall

_AT_FDCWD = -100
_MAX_PATH_BYTES = 4096
# The indexes of the arguments with the directory, the path and the flags.
_ARGUMENT_INDEXES = {
    Syscall.EXECVE: (None, 0, None),
    Syscall.OPEN: (None, 0, 1),
    Syscall.OPENAT: (0, 1, 2),
    Syscall.RENAME: (None, 1, None),
    Syscall.RENAMEAT: (2, 3, None),
    Syscall.RENAMEAT2: (2, 3, None),
}
PATH_SYSCALLS = frozenset(_ARGUMENT_INDEXES)


class OpenCall(NamedTuple):
    # Empty if `name` is absolute.
    directory: bytes
    name: bytes
    # A rename counts as the creation of its target.
    flags: int
    is_program: bool = False

    @property
    def path(self) -> bytes:
        return os.path.join(self.directory, self.name)


def may_create_file(notification: Notification) -> bool:
    """Return whether a call of `PATH_SYSCALLS` is an open that creates a missing file."""
    flags_index = _ARGUMENT_INDEXES[notification.syscall][2]
    return flags_index is not None and bool(notification.arguments[flags_index] & CREATION_FLAGS)


def read_open_call(notification: Notification) -> OpenCall:
    """Describe a call of `PATH_SYSCALLS`. Raise `OSError` or `OverflowError` if it is invalid."""
    thread_id, arguments = notification.thread_id, notification.arguments
    directory_index, name_index, flags_index = _ARGUMENT_INDEXES[notification.syscall]
    memory_fd = os.open(f"/proc/{thread_id}/mem", os.O_RDONLY)
    try:
        name = os.pread(memory_fd, _MAX_PATH_BYTES, arguments[name_index]).partition(b"\0")[0]
    finally:
        os.close(memory_fd)
    is_program = notification.syscall is Syscall.EXECVE
    implied_flags = os.O_RDONLY if is_program else os.O_WRONLY | os.O_CREAT
    flags = implied_flags if flags_index is None else arguments[flags_index]
    if name.startswith(b"/"):
        return OpenCall(b"", name, flags, is_program)
    fd = _AT_FDCWD if directory_index is None else ctypes.c_int(arguments[directory_index]).value
    link = "cwd" if fd == _AT_FDCWD else f"fd/{fd}"
    return OpenCall(os.readlink(f"/proc/{thread_id}/{link}".encode()), name, flags, is_program)
