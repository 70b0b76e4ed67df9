"""The coordinator process: it stands by, takes over `--state` and serves, until a signal."""

import asyncio
import gc
import logging
import resource
import selectors
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import TypeVar

import uvloop
from msgspec.structs import replace

from headrace.coordinator.runtime.dashboard_registry import DashboardRegistry
from headrace.coordinator.runtime.fenced_state import LEASE_TIMEOUT_S, FencedState, SupersededError
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.run_driver import preload_libraries
from headrace.coordinator.runtime.server import CoordinatorServer, IncomingMessage
from headrace.coordinator.runtime.state_driver import load_records
from headrace.coordinator.runtime.threads import SerialThread
from headrace.errors import ConfigurationError
from headrace.pandas_blocker import PandasBlocker
from headrace.protocol.messages.status import ClusterStatus, JobHistory
from headrace.protocol.transport.endpoints import Listener, bind_socket
from headrace.protocol.transport.handshake import is_worker_hello
from headrace.protocol.transport.security import Security
from headrace.units import KIB

logger = logging.getLogger(__name__)

STANDBY_POLL_INTERVAL_S = 0.5
# Workers dial every standby each second. One that they reach takes the lease this much earlier.
CONNECTION_TIMEOUT_S = 3.0
# Above the number of objects in one heartbeat of every worker, which the next ones free.
GC_THRESHOLD = 100_000
# The event loop releases the GIL for each system call, and then waits this long for a busy thread.
# At Python's 5 ms, one pass over 2,000 sockets outlasts the lease and the workers' timeout.
GIL_SWITCH_INTERVAL_S = 0.0002
# After a takeover all workers connect at once. More threads would wait for the event loop.
TLS_THREAD_COUNT = 4

T = TypeVar("T")


def run_coordinator(
    *,
    listen_address: str,
    state_uri: str | None,
    security: Security,
    is_standby: bool = False,
    is_local: bool = False,
    on_listening: Callable[[str], None] | None = None,
    start_dashboard: Callable[["CoordinatorProcess"], str] | None = None,
) -> None:
    """Serve workers and clients on `listen_address` until SIGTERM or SIGINT.

    Args:
        state_uri: Where jobs are kept, so that a restart or a standby resumes them.
        is_standby: Listen only while no other coordinator holds the lease in `state_uri`.
            Otherwise this process takes the lease at once.
        is_local: The coordinator has no successor, so its unfinished jobs end with it.
        on_listening: Called with the bound address, each time that this process takes over.
        start_dashboard: Called once, with an object whose status any thread may read. It returns
            the dashboard's address.

    Raises:
        ConfigurationError: `listen_address` cannot be bound, or a job record is unreadable.
        SupersededError: Another coordinator has taken over, and `is_standby` is false.
    """
    if is_standby and not state_uri:
        raise ConfigurationError("--standby needs --state, which holds the lease and the jobs")

    async def serve_until_signal() -> None:
        process = CoordinatorProcess(listen_address, state_uri, security, on_listening, is_local)
        serving = asyncio.create_task(process.serve_terms(is_standby=is_standby))
        loop, terminated = asyncio.get_running_loop(), asyncio.Event()
        termination = asyncio.create_task(process.drain_on_request(terminated))
        termination.add_done_callback(lambda _: serving.cancel())
        loop.add_signal_handler(signal.SIGTERM, terminated.set)
        loop.add_signal_handler(signal.SIGINT, serving.cancel)
        if start_dashboard:
            process.register_dashboard(start_dashboard(process))
        threading.Thread(target=preload_libraries, name="headrace-import").start()
        await asyncio.wait([serving])
        if not serving.cancelled():
            serving.result()

    # Each worker takes a descriptor, and the usual soft limit is 1,024.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.set_threshold(GC_THRESHOLD)
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    sys.meta_path.insert(0, PandasBlocker())
    uvloop.run(serve_until_signal())


class CoordinatorProcess:
    """Has one `CoordinatorServer` for each term that it holds."""

    def __init__(
        self,
        listen_address: str,
        state_uri: str | None,
        security: Security,
        on_listening: Callable[[str], None] | None,
        is_local: bool = False,
    ) -> None:
        self._is_local = is_local
        self._loop = asyncio.get_running_loop()
        self._listen_address = listen_address
        self._state_uri = state_uri
        self._security = security
        self._on_listening = on_listening
        self._tls_pool = ThreadPoolExecutor(TLS_THREAD_COUNT, "headrace-tls")
        self._server: CoordinatorServer | None = None
        self._registry: DashboardRegistry | None = None

    def register_dashboard(self, address: str) -> None:
        """Exchange dashboard addresses with the other coordinators of `--state`."""
        if self._state_uri:
            registry = self._registry = DashboardRegistry(self._state_uri, address)
            threading.Thread(target=registry.poll_forever, name="dashboard", daemon=True).start()

    def get_status(self) -> ClusterStatus:
        """Return the cluster's status. Call it from a thread other than the event loop's."""
        status = self._read_server(
            lambda server: server.machine.get_status(), ClusterStatus([], [], is_standby=True)
        )
        links = self._registry.other_dashboards if self._registry else []
        return replace(status, other_dashboards=links)

    def get_history(self, job_id: str) -> JobHistory | None:
        """Return the job's history. Call it from a thread other than the event loop's."""
        return self._read_server(lambda server: server.machine.get_history(job_id), None)

    async def drain_on_request(self, requested: asyncio.Event) -> None:
        await requested.wait()
        if self._server and not self._is_local:
            await self._server.drain_before_upgrade()

    async def serve_terms(self, *, is_standby: bool) -> None:
        while True:
            state = FencedState(self._state_uri) if self._state_uri else None
            try:
                with closing(SerialThread("headrace-takeover")) as thread:
                    if state and is_standby:
                        await self._wait_for_vacancy(state, thread)
                    await self._serve_term(state, thread, is_standby)
            except SupersededError as error:
                if not is_standby:
                    raise
                logger.warning("%s", error)

    async def _wait_for_vacancy(self, state: FencedState, thread: SerialThread) -> None:
        (await self._bind_socket()).close()  # An invalid address must not wait for a failover.
        if not await thread.run_call(state.poll_vacancy):
            logger.info("standing by while another coordinator holds %s", state.display_uri)
            while not await thread.run_call(state.poll_vacancy):
                await asyncio.sleep(STANDBY_POLL_INTERVAL_S)

    async def _serve_term(
        self, state: FencedState | None, thread: SerialThread, has_standby: bool
    ) -> None:
        # Binding comes first, so that a second process on one port fences nobody.
        with await self._bind_socket() as sock:
            job_store, records = None, []
            if state:
                if state.observed_path and not await _wait_for_worker(sock, state, thread):
                    return
                await thread.run_call(state.take_over)
                if self._registry:
                    self._registry.term_number = state.term.number
                job_store = JobStore(state)
                records = await load_records(job_store, thread)
            name = f"the coordinator on {socket.gethostname()}"
            server = self._server = CoordinatorServer(job_store, records, name, has_standby)
            try:
                listener = Listener(sock, self._security, IncomingMessage, server, self._tls_pool)
                with closing(listener):
                    if self._on_listening:
                        self._on_listening(listener.address)
                    await server.serve_connections()
            finally:
                self._server = None
                await server.close(ends_jobs=self._is_local)

    async def _bind_socket(self) -> socket.socket:
        try:
            return await bind_socket(self._listen_address)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {self._listen_address}: {error}") from error

    def _read_server(self, read: Callable[[CoordinatorServer], T], default: T) -> T:
        async def read_in_loop() -> T:
            return read(self._server) if self._server else default

        return asyncio.run_coroutine_threadsafe(read_in_loop(), self._loop).result()


async def _wait_for_worker(sock: socket.socket, state: FencedState, thread: SerialThread) -> bool:
    """Return whether to take the vacant lease.

    A standby that no worker reaches leaves the lease to any other, and to a holder with workers.
    """
    deadline_s = time.monotonic() + CONNECTION_TIMEOUT_S
    sock.setblocking(False)
    while time.monotonic() < deadline_s:
        if await thread.run_call(partial(_poll_worker_hello, sock)):
            break
        previous_path = state.observed_path
        if not await thread.run_call(state.poll_vacancy):
            return False
        is_renewed = state.observed_path != previous_path
        if is_renewed and await thread.run_call(state.has_connected_workers):
            deadline_s = time.monotonic() + LEASE_TIMEOUT_S
    return True


def _poll_worker_hello(sock: socket.socket) -> bool:
    """Return whether a worker dials within one poll interval. Every peer has to dial again."""
    deadline_s = time.monotonic() + STANDBY_POLL_INTERVAL_S
    with selectors.PollSelector() as selector, ExitStack() as connections:
        selector.register(sock, selectors.EVENT_READ)
        while (timeout_s := deadline_s - time.monotonic()) > 0:
            for key, _ in selector.select(timeout_s):
                with suppress(OSError):
                    if key.fileobj is sock:
                        connection = connections.enter_context(sock.accept()[0])
                        selector.register(connection, selectors.EVENT_READ, connection)
                        continue
                    with selector.unregister(key.fileobj).data as connection:
                        if is_worker_hello(connection.recv(KIB, socket.MSG_DONTWAIT)):
                            return True
    return False
