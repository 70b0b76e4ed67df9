"""The system calls that the gate suspends to observe a stage, and their arguments."""

import ctypes
import os
import socket
import sys
from typing import NamedTuple

from headrace.memory.gate import CREATION_FLAGS, Notification, Syscall

_AT_FDCWD = -100
_MAX_PATH_BYTES = 4096
# The indexes of the arguments with the directory, the path and the flags.
_ARGUMENT_INDEXES = {
    Syscall.CREAT: (None, 0, None),
    Syscall.EXECVE: (None, 0, None),
    Syscall.LINK: (None, 1, None),
    Syscall.LINKAT: (2, 3, None),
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
    # A rename or link counts as the creation of its target.
    flags: int
    is_program: bool = False

    @property
    def path(self) -> bytes:
        return os.path.join(self.directory, self.name)


def is_only_observed(notification: Notification) -> bool:
    """Return whether the call can allocate no memory, not even as a new file in tmpfs."""
    if notification.syscall not in PATH_SYSCALLS:
        return notification.syscall is Syscall.CONNECT
    flags_index = _ARGUMENT_INDEXES[notification.syscall][2]
    return flags_index is None or not notification.arguments[flags_index] & CREATION_FLAGS


def is_network_connection(notification: Notification) -> bool:
    """Return whether a `connect` has an IP address. It raises as `read_open_call` does."""
    family = _read_memory(notification.thread_id, notification.arguments[1], 2)
    return int.from_bytes(family, sys.byteorder) in (socket.AF_INET, socket.AF_INET6)


def read_open_call(notification: Notification) -> OpenCall:
    """Describe a call of `PATH_SYSCALLS`. Raise `OSError` or `OverflowError` if it is invalid."""
    thread_id, arguments = notification.thread_id, notification.arguments
    directory_index, name_index, flags_index = _ARGUMENT_INDEXES[notification.syscall]
    name = _read_memory(thread_id, arguments[name_index], _MAX_PATH_BYTES).partition(b"\0")[0]
    is_program = notification.syscall is Syscall.EXECVE
    implied_flags = os.O_RDONLY if is_program else os.O_WRONLY | os.O_CREAT
    flags = implied_flags if flags_index is None else arguments[flags_index]
    if name.startswith(b"/"):
        return OpenCall(b"", name, flags, is_program)
    fd = _AT_FDCWD if directory_index is None else ctypes.c_int(arguments[directory_index]).value
    link = "cwd" if fd == _AT_FDCWD else f"fd/{fd}"
    return OpenCall(os.readlink(f"/proc/{thread_id}/{link}".encode()), name, flags, is_program)


def _read_memory(thread_id: int, address: int, size_bytes: int) -> bytes:
    memory_fd = os.open(f"/proc/{thread_id}/mem", os.O_RDONLY)
    try:
        return os.pread(memory_fd, size_bytes, address)
    finally:
        os.close(memory_fd)
