"""The supervisor's side of starting, measuring and stopping executor processes."""

import asyncio
import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import uuid
from collections.abc import Callable, Sequence
from functools import cache, partial

from headrace.errors import HeadraceError
from headrace.executor.process.fork_server import EXIT_PACKET, SHUTDOWN_SIGNALS, START_PACKET
from headrace.libc import MALLOC_THRESHOLD_VARIABLES
from headrace.memory.gate import GateListener, check_gate_support
from headrace.memory.ledger import compute_headroom
from headrace.memory.monitor import MemoryMonitor
from headrace.memory.procfs import find_processes_with_variable
from headrace.memory.tree import ProcessTree
from headrace.units import MIB

# Its value marks the descendants of one fork server, even those that have lost their parent.
_SERVER_ID_VARIABLE = "HEADRACE_FORK_SERVER_ID"

# Writable mappings are charged whether or not they are touched, so these settings keep libraries
# from mapping much more than they use. A variable that the user has set takes precedence.
DEFAULT_ENVIRONMENT = {
    # OpenBLAS, MKL, torch and Arrow all use this unless their own variable is set.
    "OMP_NUM_THREADS": "1",
    # Replay would take another order of `list(set_of_strings)` for another pipeline.
    "PYTHONHASHSEED": "0",
    "TOKIO_WORKER_THREADS": "2",
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    # Arrow initializes jemalloc, which then maps 8 MiB more, although it uses the system pool.
    "JE_ARROW_MALLOC_CONF": "background_thread:false,retain:false,narenas:1,tcache:false",
    "MIMALLOC_ARENA_EAGER_COMMIT": "0",
    "MALLOC_ARENA_MAX": "1",
    **MALLOC_THRESHOLD_VARIABLES,
    "MALLOC_TOP_PAD_": str(MIB),
    # In virtual machines, huge pages were up to four times slower to fault in.
    "NUMPY_MADVISE_HUGEPAGE": "0",
}

_START_ATTEMPT_COUNT = 3


class LaunchError(HeadraceError):
    """The fork server or an executor exited before it was ready."""


class ExecutorProcess(ProcessTree):
    """A running executor. The caller owns `channel`, and closes it or passes it to a transport."""

    def __init__(
        self,
        pid: int,
        listener: GateListener | None,
        monitor: MemoryMonitor,
        channel: socket.socket,
        status: socket.socket,
        kill_orphans: Callable[[], None],
    ) -> None:
        super().__init__(pid, listener, monitor)
        self.channel = channel
        self._kill_orphans = kill_orphans
        self._exit_task = asyncio.create_task(self._receive_exit_code(status))
        self._exit_task.add_done_callback(lambda _: status.close())
        if listener is None:
            self.overcommit()

    def measure_heap(self) -> int:
        return 0 if self._exit_task.done() else super().measure_heap()

    async def wait(self) -> int:
        """Return the exit code, or the negated signal, once the whole tree's memory is free."""
        return await asyncio.shield(self._exit_task)

    async def _receive_exit_code(self, status: socket.socket) -> int:
        packet, _ = await _receive_packet(status)
        if packet:
            return int(EXIT_PACKET.unpack(packet)[0])
        # The fork server died, so the kernel has killed the executor but not its descendants.
        self._kill_orphans()
        while self.has_live_processes():
            self.kill()
            await asyncio.sleep(0.01)
        return -signal.SIGKILL


class ForkServer:
    """Starts executors by forking an interpreter that has already imported their code.

    Executors and their descendants are killed when this object is closed or this process dies.

    Args:
        entry_point: "module:function". Each executor runs
            `function(channel: socket.socket, arena: mmap.mmap)` and exits when it returns.
        arena_fd: A memfd at its final size. The caller keeps it open and accounts for its pages.
        budget_bytes: The worker's memory budget.
        is_gated: Whether executors run under the allocation gate.

    Raises:
        ConfigurationError: The kernel cannot run the gate.
    """

    def __init__(
        self, entry_point: str, arena_fd: int, budget_bytes: int, *, is_gated: bool
    ) -> None:
        if is_gated:
            check_gate_support()
        self._entry_point = entry_point
        self._arena_fd = arena_fd
        self.is_gated = is_gated
        self._is_closed = False
        self._lock = asyncio.Lock()
        self._monitor = MemoryMonitor(arena_fd, budget_bytes)
        self.file_reservations = self._monitor.reservations
        self._headroom_bytes = compute_headroom(budget_bytes)
        self._interpreter = sys.executable
        self._spawn_server()

    async def wait_until_ready(self) -> None:
        """Wait until the entry point is imported. Raise `LaunchError` if the import fails."""
        async with self._lock:
            await self._receive_ready()

    async def set_interpreter(self, path: str, *, is_outdated: bool = False) -> None:
        """Fork later executors from the Python at `path`. No executor may be running.

        With `is_outdated`, the server is replaced even if it runs that Python already.

        Raises:
            LaunchError: It cannot import the entry point. The worker's own Python is used again.
        """
        async with self._lock:
            if path == self._interpreter and not is_outdated:
                return
            self._replace_server(path)
            try:
                await self._receive_ready()
            except LaunchError:
                self._replace_server(sys.executable)
                raise

    async def start_process(
        self,
        environment: dict[str, str],
        *,
        observes_files: bool = False,
        command: Sequence[str] = (),
    ) -> ExecutorProcess:
        """Fork an executor with `environment` added to its variables, restarting a dead server.

        With `observes_files`, its gate also suspends each open that may read a file. With
        `command`, the process runs that program instead, whose output goes to its channel.

        Raises:
            LaunchError: Repeated attempts failed, or this object is closed.
        """
        request = json.dumps([environment, observes_files, command]).encode()
        async with self._lock:
            for _ in range(_START_ATTEMPT_COUNT - 1):
                with contextlib.suppress(LaunchError):
                    return await self._fork_executor(request)
            return await self._fork_executor(request)

    def measure_overhead(self) -> int:
        """Return the worker's bytes outside executor heaps and the arena, as of the last poll."""
        return self._monitor.overhead_bytes + self.file_reservations.size_bytes

    def get_inherited_bytes(self) -> int:
        """Return the first charge of a new executor. Without the gate, only its pages count."""
        return self._monitor.get_inherited_bytes() if self.is_gated else 0

    def get_headroom(self) -> int:
        """Return the bytes that must stay free, because an executor can grow without a grant."""
        return self._headroom_bytes if self._monitor.ungated_pids else 0

    def expedite_poll(self) -> None:
        """Poll without the usual CPU limit, because a request for memory waits for the result."""
        self._monitor.request_poll(is_urgent=True)

    def get_unpolled_bytes(self) -> int:
        """Return the file-backed pages that `measure_heap` has found since the last poll."""
        return sum(self._monitor.unpolled_bytes.values())

    def close(self) -> None:
        """Make the server kill all its descendants and exit. This does not wait for them."""
        if not self._is_closed:
            self._is_closed = True
            self._monitor.close()
            if not self._is_ready:
                self._server.kill()
            self._control.close()

    def kill_server(self) -> None:
        """Kill a server that does not respond. The kernel then kills its executors."""
        self._server.kill()

    def _replace_server(self, interpreter: str) -> None:
        """The budget has room for one server, so the previous one exits first."""
        self._interpreter = interpreter
        self._control.close()
        self._server.kill()
        self._server.wait()
        self._spawn_server()

    def _spawn_server(self) -> None:
        self._is_ready = False
        server_id = uuid.uuid4().hex
        # It reads the environment of every process on the machine, so all executors share one call.
        self._kill_orphans = cache(partial(_kill_server_descendants, server_id))
        self._control, remote_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        fds = (remote_control.fileno(), self._arena_fd)
        enforcement = "gate" if self.is_gated else "poll"
        limit_bytes = self.file_reservations.limit_bytes
        arguments = map(str, (self._entry_point, *fds, limit_bytes, enforcement))
        variables = DEFAULT_ENVIRONMENT | os.environ | {_SERVER_ID_VARIABLE: server_id}
        if self._interpreter != sys.executable:  # Its packages may have programs.
            directories = [os.path.dirname(self._interpreter), *os.get_exec_path()]
            variables["PATH"] = os.pathsep.join(directories)
        # The server inherits the mask, and unblocks the signals once it has set their actions.
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, SHUTDOWN_SIGNALS)
        try:
            self._server = subprocess.Popen(
                [
                    self._interpreter,
                    "-P",
                    "-m",
                    "headrace.executor.process.fork_server",
                    *arguments,
                ],
                stdin=subprocess.DEVNULL,
                env=variables,
                pass_fds=fds,
            )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
            remote_control.close()
        watch_server = partial(_resume_until_exit, self._server)
        threading.Thread(target=watch_server, name="fork-server-reaper", daemon=True).start()
        self._monitor.fork_server_pid = self._server.pid

    async def _receive_ready(self) -> None:
        if self._is_closed:
            raise LaunchError("the fork server is closed")
        if self._is_ready:
            return
        with self._control.dup() as control:  # Stays valid if `close` is called meanwhile.
            packet, _ = await _receive_packet(control)
        if not packet:
            exit_code = await asyncio.to_thread(self._server.wait)
            raise LaunchError(
                f"the fork server exited with code {exit_code} while importing {self._entry_point}"
            )
        self._is_ready = True
        await asyncio.to_thread(self._monitor.poll_processes)

    async def _fork_executor(self, request: bytes) -> ExecutorProcess:
        if not self._is_closed and _is_disconnected(self._control):
            self._control.close()
            self._spawn_server()
        await self._receive_ready()
        with contextlib.ExitStack() as cleanup:
            channel, remote_channel = map(cleanup.enter_context, socket.socketpair())
            status, remote_status = map(
                cleanup.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET)
            )
            # If sending fails, `status` reports the end of the stream.
            with remote_channel, remote_status, contextlib.suppress(OSError):
                fds = [remote_channel.fileno(), remote_status.fileno()]
                socket.send_fds(self._control, [request], fds)
            packet, fds = await _receive_packet(status)
            if len(packet) != START_PACKET.size:
                raise LaunchError("the fork server or the new executor exited during the fork")
            cleanup.pop_all()
        (pid,) = START_PACKET.unpack(packet)
        listener = GateListener(fds[0]) if self.is_gated else None
        return ExecutorProcess(pid, listener, self._monitor, channel, status, self._kill_orphans)


def _resume_until_exit(server: subprocess.Popen[bytes]) -> None:
    """Reap `server`. While a signal has stopped it, no executor can start or report its exit."""
    flags = os.WEXITED | os.WSTOPPED | os.WNOWAIT
    with contextlib.suppress(ChildProcessError):  # Another thread has reaped it.
        while (event := os.waitid(os.P_PID, server.pid, flags)) and event.si_code == os.CLD_STOPPED:
            server.send_signal(signal.SIGCONT)
    server.wait()


def _kill_server_descendants(server_id: str) -> None:
    for pid in find_processes_with_variable(_SERVER_ID_VARIABLE, server_id):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def _is_disconnected(sock: socket.socket) -> bool:
    poller = select.poll()
    poller.register(sock, select.POLLHUP)
    return bool(poller.poll(0))


async def _receive_packet(sock: socket.socket) -> tuple[bytes, list[int]]:
    """Return the next packet and its descriptors. The packet is empty if the peer has closed."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(sock.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(sock.fileno())
    try:
        packet, fds, _, _ = socket.recv_fds(sock, START_PACKET.size, 1)
    except ConnectionError:
        return b"", []
    for fd in fds:
        os.set_inheritable(fd, False)
    return packet, fds
