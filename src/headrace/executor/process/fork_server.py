"""The process that imports the executor's code once, forks executors and reaps them.

The supervisor sends one packet per executor on the control socket: as JSON, its environment
variables, whether its gate observes files, and any program that it runs instead of the entry point,
with its channel and a status socket attached. Two packets come back on the status socket: the pid
with the gate listener attached, from the executor, and the exit code, from this process. When the
control socket closes, this process kills all its descendants and exits.
"""

import contextlib
import gc
import importlib
import json
import mmap
import os
import resource
import select
import signal
import socket
import struct
import sys
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from headrace.executor.process.forks import exit_process
from headrace.libc import (
    PR_SET_CHILD_SUBREAPER,
    PR_SET_PDEATHSIG,
    PR_SET_PTRACER,
    set_default_stack_size,
    set_process_option,
)
from headrace.memory.alarms import install_alarm_hook
from headrace.memory.blas import release_blas_buffers
from headrace.memory.gate import install_gate
from headrace.memory.procfs import HAS_PAGEMAP, read_children
from headrace.memory.reclaim import PageReclaimer
from headrace.units import KIB, MIB

EntryPoint = Callable[[socket.socket, mmap.mmap], object]

# The sizes differ, because an executor that dies early sends no start packet.
START_PACKET = struct.Struct("q")
EXIT_PACKET = struct.Struct("i")
# A terminal or a service manager sends these to every process. Only the supervisor acts on them.
SHUTDOWN_SIGNALS = (signal.SIGINT, signal.SIGTERM)

_MAX_REQUEST_BYTES = 256 * KIB
# Stacks are charged in full. This is glibc's default on x86-64 when RLIMIT_STACK is unlimited.
_THREAD_STACK_BYTES = 2 * MIB
_FRAME_RESERVE_BYTES = 256 * KIB


class _Server:
    def __init__(
        self, control: socket.socket, entry_point: EntryPoint, arena: mmap.mmap, is_gated: bool
    ) -> None:
        self._control = control
        self._entry_point = entry_point
        self._arena = arena
        self._is_gated = is_gated
        self._pid = os.getpid()
        self._status_sockets: dict[int, socket.socket] = {}
        self._exit_codes: dict[int, int] = {}
        self._signal_reader, self._signal_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve_requests(self) -> None:
        signal.signal(signal.SIGCHLD, _ignore_signal)
        signal.set_wakeup_fd(self._signal_writer, warn_on_full_buffer=False)
        poller = select.poll()
        poller.register(self._control, select.POLLIN)
        poller.register(self._signal_reader, select.POLLIN)
        self._control.send(START_PACKET.pack(self._pid))
        while True:
            for fd, _ in poller.poll():
                if fd == self._signal_reader:
                    os.read(fd, 4 * KIB)
                    self._reap_children()
                    continue
                request, fds, _, _ = socket.recv_fds(self._control, _MAX_REQUEST_BYTES, 2)
                if not request:
                    return
                channel, status = (socket.socket(fileno=fd) for fd in fds)
                self._fork_executor(channel, status, *json.loads(request))

    def _fork_executor(
        self,
        channel: socket.socket,
        status: socket.socket,
        environment: dict[str, str],
        observes_files: bool,
        command: list[str],
    ) -> None:
        if pid := os.fork():
            self._status_sockets[pid] = status
            channel.close()
            return

        def run_executor() -> None:
            self._leave_server()
            os.environ.update(environment)
            channel.set_inheritable(False)
            _report_start(status, self._is_gated, observes_files)
            if command:
                for output_fd in (1, 2):
                    os.dup2(channel.fileno(), output_fd)
                os.execv(command[0], command)
            _call_with_frame_reserve(lambda: self._entry_point(channel, self._arena))

        _run_and_exit(run_executor)

    def _leave_server(self) -> None:
        """Replace the state that a new executor has inherited from the server."""
        set_process_option(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != self._pid:
            signal.raise_signal(signal.SIGKILL)
        # With Yama, this lets py-spy, another child of the server, read the executor's stacks.
        with contextlib.suppress(OSError):
            set_process_option(PR_SET_PTRACER, self._pid)
        # Daemonized descendants stay in this executor's tree, and are charged to it.
        _adopt_orphans()
        if not HAS_PAGEMAP:
            # gVisor hangs up a session leader's group if one member exits while another is stopped.
            os.setpgid(0, 0)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        _restore_sigterm_in_children()
        os.close(self._signal_reader)
        os.close(self._signal_writer)
        for inherited_socket in (self._control, *self._status_sockets.values()):
            inherited_socket.close()
        # The random module reseeds itself after a fork.
        if numpy_random := sys.modules.get("numpy.random"):
            numpy_random.seed()

    def _reap_children(self) -> None:
        """Kill the descendants of exited executors, and report the exits once none is left."""
        with contextlib.suppress(ChildProcessError):
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                pid, wait_status = result
                if pid in self._status_sockets:
                    self._exit_codes[pid] = os.waitstatus_to_exitcode(wait_status)
        orphan_pids = read_children(self._pid) - self._status_sockets.keys()
        for pid in orphan_pids:
            os.kill(pid, signal.SIGKILL)
        while self._exit_codes and not orphan_pids:
            pid, exit_code = self._exit_codes.popitem()
            with self._status_sockets.pop(pid) as status, contextlib.suppress(ConnectionError):
                status.send(EXIT_PACKET.pack(exit_code))


def _adopt_orphans() -> None:
    with contextlib.suppress(OSError):  # Older versions of gVisor give them to init.
        set_process_option(PR_SET_CHILD_SUBREAPER, 1)


def _restore_sigterm_in_children() -> None:
    """Keep `multiprocessing.Process.terminate` working, even immediately after the fork."""
    block_signal = partial(signal.pthread_sigmask, signal.SIG_BLOCK, [signal.SIGTERM])
    unblock_signal = partial(signal.pthread_sigmask, signal.SIG_UNBLOCK, [signal.SIGTERM])
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    os.register_at_fork(
        before=block_signal, after_in_parent=unblock_signal, after_in_child=unblock_signal
    )


def _report_start(status: socket.socket, is_gated: bool, observes_files: bool) -> None:
    packet = START_PACKET.pack(os.getpid())
    with status:
        if not is_gated:
            status.send(packet)
            return
        # A memory system call would deadlock until the listener is sent. Allocating and freeing
        # these objects leaves free space in both malloc and Python's small-object allocator.
        headroom = [bytes(size_bytes) for size_bytes in (64 * KIB, *[400] * 512)]
        del headroom
        listener_fd = install_gate(observes_files=observes_files)
        try:
            socket.send_fds(status, [packet], [listener_fd])
        except ConnectionError:  # The supervisor cancelled the start.
            os._exit(1)
        os.close(listener_fd)
        install_alarm_hook()


def _call_with_frame_reserve(function: Callable[[], object]) -> None:
    """Call `function` with room for about 2,000 Python frames mapped in advance.

    CPython maps and unmaps a 16 KiB chunk whenever the call depth crosses a chunk boundary, which
    would be a gate request each time. It rounds the chunk of a larger frame up to a power of two
    and puts later frames in the remainder.
    """
    function.__code__ = function.__code__.replace(co_stacksize=_FRAME_RESERVE_BYTES // 8)
    function()


def _run_and_exit(function: Callable[[], object]) -> NoReturn:
    try:
        function()
    except BaseException as error:
        exit_process(error)
    exit_process(None)


def _disable_core_dumps() -> None:
    # If core_pattern is a pipe, the kernel ignores every limit except 1.
    limit = 1 if resource.getrlimit(resource.RLIMIT_CORE)[1] else 0
    resource.setrlimit(resource.RLIMIT_CORE, (limit, limit))


def _kill_descendants() -> None:
    """Kill one generation at a time: this process adopts the children of each."""
    while pids := read_children(os.getpid()):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        os.wait()


def _ignore_signal(*_: object) -> None:
    """Do nothing. Unlike SIG_IGN, a handler is not inherited by other programs."""


def main() -> None:
    entry_point_name, control_fd, arena_fd, reservation_limit_bytes, enforcement = sys.argv[1:]
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, _ignore_signal)
    signal.siginterrupt(signal.SIGTERM, False)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, SHUTDOWN_SIGNALS)
    _adopt_orphans()
    set_default_stack_size(_THREAD_STACK_BYTES)
    _disable_core_dumps()
    PageReclaimer(int(reservation_limit_bytes)).install_handler()
    control = socket.socket(fileno=int(control_fd))
    arena = mmap.mmap(int(arena_fd), 0)
    os.close(int(arena_fd))
    module_name, _, function_name = entry_point_name.partition(":")
    entry_point = getattr(importlib.import_module(module_name), function_name)
    release_blas_buffers()
    gc.freeze()
    try:
        with contextlib.suppress(ConnectionError):
            _Server(control, entry_point, arena, is_gated=enforcement == "gate").serve_requests()
    finally:
        _kill_descendants()


if __name__ == "__main__":
    _run_and_exit(main)
