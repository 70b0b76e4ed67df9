"""The allocation gate: a seccomp filter that suspends memory system calls until they are resumed.

The filter is inherited by threads and subprocesses and needs no privileges. It is a resource
control for cooperative code, not a sandbox. It can also suspend each open of a file, so that the
supervisor sees what a stage reads. See seccomp_unotify(2) and journal/allocation-gate.md.
"""

import contextlib
import ctypes
import enum
import errno
import fcntl
import mmap
import os
import select
import signal
import struct
import threading
from typing import NamedTuple

from headrace.errors import ConfigurationError
from headrace.libc import PR_SET_NO_NEW_PRIVS, call_libc, set_process_option


class Syscall(enum.Enum):
    """The system calls that the gate uses or filters, as (x86-64 number, aarch64 number)."""

    BRK = (12, 214)
    CLONE = (56, 220)
    CLONE3 = (435, 435)
    CONNECT = (42, 203)
    CREAT = (85, None)
    EXECVE = (59, 221)
    FORK = (57, None)
    LINK = (86, None)
    LINKAT = (265, 37)
    MEMFD_CREATE = (319, 279)
    MMAP = (9, 222)
    MPROTECT = (10, 226)
    MREMAP = (25, 216)
    OPEN = (2, None)
    OPENAT = (257, 56)
    OPENAT2 = (437, 437)
    PKEY_MPROTECT = (329, 288)
    RENAME = (82, None)
    RENAMEAT = (264, 38)
    RENAMEAT2 = (316, 276)
    SECCOMP = (317, 277)
    SHMAT = (30, 196)
    SIGACTION = (13, 134)


CREATION_SYSCALLS = (Syscall.MEMFD_CREATE, Syscall.OPEN, Syscall.OPENAT)
CREATION_FLAGS = os.O_CREAT | os.O_TMPFILE & ~os.O_DIRECTORY
# An open for reading with both flags is not observed. Neither has an effect on such an open.
UNOBSERVED_FLAGS = os.O_NOCTTY | os.O_DSYNC
# An open with this flag, which has no effect on it, only reports a file that was found missing.
PROBE_FLAG = os.O_ASYNC
# The only signal whose handler gets no SA_RESTART.
INTERRUPT_SIGNAL = signal.SIGRTMAX - 7


class Architecture(NamedTuple):
    audit_id: int
    numbers: dict[Syscall, int]


class Notification(NamedTuple):
    """A suspended system call."""

    request_id: int
    thread_id: int
    syscall: Syscall
    arguments: list[int]


ARCHITECTURES = {
    machine: Architecture(
        audit_id, {syscall: number for syscall in Syscall if (number := syscall.value[index])}
    )
    for index, (machine, audit_id) in enumerate([("x86_64", 0xC000003E), ("aarch64", 0xC00000B7)])
}

_CLONE_VM = 0x100
# linux/seccomp.h
_SET_MODE_FILTER = 1
_FLAG_NEW_LISTENER, _FLAG_WAIT_KILLABLE_RECV = 8, 32
_RET_ALLOW, _RET_USER_NOTIF, _RET_ERRNO = 0x7FFF0000, 0x7FC00000, 0x00050000
_IOCTL_NOTIF_RECV, _IOCTL_NOTIF_SEND = 0xC0502100, 0xC0182101
_USER_NOTIF_FLAG_CONTINUE = 1
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
_NOTIFICATION = struct.Struct("QI4xi12x6Q")
_RESPONSE = struct.Struct("Q12xI")
# linux/filter.h: opcode, jump offset if true, jump offset if false, operand
_INSTRUCTION = struct.Struct("HBBI")
_LOAD, _AND, _JUMP_IF_EQUAL, _JUMP_IF_SET, _RETURN = 0x20, 0x54, 0x15, 0x45, 0x06
_ALLOW = (_RETURN, 0, 0, _RET_ALLOW)
_NOTIFY = (_RETURN, 0, 0, _RET_USER_NOTIF)
_UNSUPPORTED = (_RETURN, 0, 0, _RET_ERRNO | errno.ENOSYS)


def build_filter(architecture: Architecture, *, observes_files: bool = False) -> bytes:
    """Return the BPF program of the gate."""

    def notify_if_set(argument_index: int, mask: int) -> list[tuple[int, int, int, int]]:
        load = (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * argument_index)
        return [load, (_JUMP_IF_SET, 0, 1, mask), _NOTIFY, _ALLOW]

    def filter_open(flags_index: int) -> list[tuple[int, int, int, int]]:
        if not observes_files:
            return notify_if_set(flags_index, CREATION_FLAGS)
        return [
            (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * flags_index),
            (_JUMP_IF_SET, 3, 0, CREATION_FLAGS),
            (_JUMP_IF_SET, 3, 0, os.O_DIRECTORY | os.O_PATH),
            (_AND, 0, 0, UNOBSERVED_FLAGS),
            (_JUMP_IF_EQUAL, 1, 0, UNOBSERVED_FLAGS),
            _NOTIFY,
            _ALLOW,
        ]

    notify_if_memory_is_copied = [
        (_LOAD, 0, 0, _ARGUMENTS_OFFSET),
        (_JUMP_IF_SET, 1, 0, _CLONE_VM),
        _NOTIFY,
        _ALLOW,
    ]
    notify_if_action_is_set = [
        (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8),
        (_JUMP_IF_EQUAL, 0, 2, 0),
        (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 12),  # The upper half of the pointer.
        (_JUMP_IF_EQUAL, 1, 0, 0),
        _NOTIFY,
        _ALLOW,
    ]
    rules = {
        Syscall.BRK: [_NOTIFY],
        Syscall.MMAP: [_NOTIFY],
        Syscall.MREMAP: [_NOTIFY],
        Syscall.SHMAT: [_NOTIFY],
        Syscall.MPROTECT: notify_if_set(2, mmap.PROT_WRITE),
        Syscall.PKEY_MPROTECT: notify_if_set(2, mmap.PROT_WRITE),
        Syscall.MEMFD_CREATE: [_NOTIFY],
        Syscall.OPEN: filter_open(1),
        Syscall.OPENAT: filter_open(2),
        Syscall.FORK: [_NOTIFY],
        Syscall.CLONE: notify_if_memory_is_copied,
        # A filter cannot read the flags of clone3. On ENOSYS, libc calls clone instead.
        Syscall.CLONE3: [_UNSUPPORTED],
        Syscall.SIGACTION: notify_if_action_is_set,
    }
    if observes_files:
        writes = [Syscall.CREAT, Syscall.LINK, Syscall.LINKAT]
        writes += [Syscall.RENAME, Syscall.RENAMEAT, Syscall.RENAMEAT2]
        rules |= {syscall: [_NOTIFY] for syscall in (Syscall.CONNECT, Syscall.EXECVE, *writes)}
        rules[Syscall.OPENAT2] = [_UNSUPPORTED]  # A filter cannot read its flags either.
    program = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, architecture.audit_id),
        _ALLOW,
        (_LOAD, 0, 0, _NUMBER_OFFSET),
    ]
    for syscall, rule in rules.items():
        if syscall in architecture.numbers:
            program += [(_JUMP_IF_EQUAL, 0, len(rule), architecture.numbers[syscall]), *rule]
    return b"".join(_INSTRUCTION.pack(*instruction) for instruction in [*program, _ALLOW])


def install_gate(*, observes_files: bool = False) -> int:
    """Gate the calling thread and everything that it starts, and return the listener descriptor.

    The caller's next memory system call blocks until another process resumes it.
    """
    return _install_filter(build_filter(_get_architecture(), observes_files=observes_files))


def check_gate_support() -> None:
    """Raise `ConfigurationError` if `install_gate` would fail in this process or its children."""
    errors: list[OSError] = []

    def install_empty_filter() -> None:
        try:
            os.close(_install_filter(_INSTRUCTION.pack(*_ALLOW)))
        except OSError as error:
            errors.append(error)

    # A filter cannot be removed, but it applies only to the thread that installs it.
    thread = threading.Thread(target=install_empty_filter)
    thread.start()
    thread.join()
    if errors:
        raise ConfigurationError(
            f"cannot install the allocation gate ({errors[0].strerror}). It needs Linux 5.19 or "
            "later on x86-64 or aarch64, and a container runtime that permits seccomp user "
            "notification. Start the worker with --memory-enforcement poll to run without it; "
            "a stage can then exceed the memory budget between two polls."
        )


class GateListener:
    """The supervisor's end of one gate. It owns `listener_fd`, and no method blocks."""

    def __init__(self, listener_fd: int) -> None:
        self._listener_fd = listener_fd
        self._syscalls = {number: call for call, number in _get_architecture().numbers.items()}
        # After the last gated process exits, the listener reports EPOLLHUP forever. An event loop
        # therefore watches this epoll instance, from which the listener can be removed.
        self._epoll = select.epoll()
        self._epoll.register(listener_fd, select.EPOLLIN)

    def fileno(self) -> int:
        return self._epoll.fileno()

    def receive_notification(self) -> Notification | None:
        """Return the next suspended system call, or None if the event needs no answer."""
        events = self._epoll.poll(0, 1)
        if not events:
            return None
        if events[0][1] & select.EPOLLHUP:
            self._epoll.unregister(self._listener_fd)
        if not events[0][1] & select.EPOLLIN:
            return None
        buffer = bytearray(_NOTIFICATION.size)
        try:
            fcntl.ioctl(self._listener_fd, _IOCTL_NOTIF_RECV, buffer)
        except (FileNotFoundError, InterruptedError):  # A signal reached the caller or this thread.
            return None
        request_id, thread_id, number, *arguments = _NOTIFICATION.unpack(buffer)
        if self._syscalls[number] is Syscall.SIGACTION:
            if arguments[0] != INTERRUPT_SIGNAL:
                _set_restart_flag(thread_id, action_address=arguments[1])
            self.resume_call(request_id)
            return None
        return Notification(request_id, thread_id, self._syscalls[number], arguments)

    def resume_call(self, request_id: int) -> None:
        """Let the kernel execute a suspended call. Do nothing if its thread was killed."""
        response = _RESPONSE.pack(request_id, _USER_NOTIF_FLAG_CONTINUE)
        try:
            fcntl.ioctl(self._listener_fd, _IOCTL_NOTIF_SEND, response)
        except InterruptedError:
            self.resume_call(request_id)
        except FileNotFoundError:
            pass

    def close(self) -> None:
        self._epoll.close()
        os.close(self._listener_fd)


def _set_restart_flag(thread_id: int, action_address: int) -> None:
    """Add SA_RESTART to the `struct sigaction` that a suspended thread is about to install.

    Without the flag, a signal makes a queued allocation fail with EINTR. Editing the argument
    covers native libraries and subprocesses too. libc passes a temporary copy of the structure.
    """
    layout, sig_ign, sa_restart = struct.Struct("QQ"), 1, 0x10000000
    with (
        contextlib.suppress(OSError, OverflowError, struct.error),
        open(f"/proc/{thread_id}/mem", "r+b", buffering=0) as memory,
    ):
        handler, flags = layout.unpack(os.pread(memory.fileno(), layout.size, action_address))
        if handler > sig_ign and not flags & sa_restart:
            os.pwrite(memory.fileno(), layout.pack(handler, flags | sa_restart), action_address)


def _get_architecture() -> Architecture:
    machine = os.uname().machine
    if machine not in ARCHITECTURES:
        raise OSError(errno.ENOSYS, f"unsupported architecture {machine}")
    return ARCHITECTURES[machine]


def _install_filter(program: bytes) -> int:
    buffer = ctypes.create_string_buffer(program)
    header = struct.pack("HP", len(program) // _INSTRUCTION.size, ctypes.addressof(buffer))
    number = _get_architecture().numbers[Syscall.SECCOMP]
    set_process_option(PR_SET_NO_NEW_PRIVS, 1)
    flags = _FLAG_NEW_LISTENER | _FLAG_WAIT_KILLABLE_RECV
    return call_libc("syscall", number, _SET_MODE_FILTER, flags, header)
