"""The coordinator process: connects the state machine to sockets, timers and threads."""

import asyncio
import gc
import itertools
import logging
import resource
import signal
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar, assert_never

import uvloop

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.run_driver import RunDriver, describe_error, preload_libraries
from headrace.coordinator.runtime.threads import SerialThread
from headrace.errors import ConfigurationError
from headrace.protocol.control import StartRun, WorkerMessage
from headrace.protocol.requests import Request
from headrace.protocol.security import Security
from headrace.protocol.start_encoder import StartRunEncoder
from headrace.protocol.status import ClusterStatus
from headrace.protocol.transport import Connection, listen

logger = logging.getLogger(__name__)

# How long a stopping coordinator waits for job records to be saved and the table to be closed.
SHUTDOWN_TIMEOUT_S = 2.0
# Above the number of objects in one heartbeat of every worker, which the next ones free.
GC_THRESHOLD = 100_000

T = TypeVar("T")
StatusGetter = Callable[[], ClusterStatus]


def run_coordinator(
    *,
    listen_address: str,
    state_uri: str | None,
    security: Security,
    on_listening: Callable[[str], None] | None = None,
    on_started: Callable[[StatusGetter], None] | None = None,
) -> None:
    """Serve workers and clients on `listen_address` until SIGTERM or SIGINT.

    Args:
        state_uri: Where job definitions are kept, so that a restart resumes them.
        on_listening: Called with the bound address.
        on_started: Called with a function that returns the cluster's status from any thread.

    Raises:
        ConfigurationError: `listen_address` cannot be bound, or a job record is unreadable.
    """

    async def serve_until_signal() -> None:
        server = CoordinatorServer(JobStore(state_uri) if state_uri else None)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, server.request_stop)
        try:
            listener = await listen(listen_address, security, WorkerMessage | Request, server)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {listen_address}: {error}") from error
        try:
            if on_listening:
                on_listening(listener.address)
            if on_started:
                on_started(server.get_status)
            threading.Thread(target=preload_libraries, name="headrace-import").start()
            await server.serve_connections()
        finally:
            listener.close()

    # Each worker takes a descriptor, and the usual soft limit is 1,024.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.set_threshold(GC_THRESHOLD)
    uvloop.run(serve_until_signal())


class CoordinatorServer:
    """The transport's handler. An exception in the state machine is a bug and ends the process."""

    def __init__(self, job_store: JobStore | None) -> None:
        self._loop = asyncio.get_running_loop()
        self._loop_thread = threading.current_thread()
        self._job_store = job_store
        self._state_thread = SerialThread("headrace-state")
        records = job_store.load_records() if job_store else []
        self._machine = Coordinator(time.monotonic(), records)
        self._driver: RunDriver | None = None
        self._next_connection_ids = itertools.count()
        self._connection_ids: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}
        # Messages that wait, per connection, behind a lease whose records are being read.
        self._send_queues: dict[int, deque[object]] = {}
        self._start_encoder = StartRunEncoder()
        self._tasks: set[asyncio.Future[Any]] = set()
        self._stopped: asyncio.Future[None] = self._loop.create_future()

    async def serve_connections(self) -> None:
        """Drive the clock until `request_stop`, then release every resource."""
        try:
            while not self._stopped.done():
                self._handle_event(events.Tick(time.monotonic()))
                await asyncio.wait([self._stopped], timeout=events.TICK_INTERVAL_S)
            await self._stopped
        finally:
            for connection in list(self._connection_ids):
                connection.close()
            self._close_run()
            if self._tasks:
                await asyncio.wait(self._tasks, timeout=SHUTDOWN_TIMEOUT_S)
            self._state_thread.close()

    def request_stop(self, error: BaseException | None = None) -> None:
        if self._stopped.done():
            return
        if error:
            self._stopped.set_exception(error)
        else:
            self._stopped.set_result(None)

    def get_status(self) -> ClusterStatus:
        """Return the cluster's status. It may be called from any thread."""
        if threading.current_thread() is self._loop_thread or not self._loop.is_running():
            return self._machine.get_status()

        async def read_status() -> ClusterStatus:
            return self._machine.get_status()

        return asyncio.run_coroutine_threadsafe(read_status(), self._loop).result()

    def handle_message(self, connection: Connection, message: WorkerMessage | Request) -> None:
        if (connection_id := self._connection_ids.get(connection)) is None:
            connection_id = self._connection_ids[connection] = next(self._next_connection_ids)
            self._connections[connection_id] = connection
        self._handle_event(events.MessageReceived(time.monotonic(), connection_id, message))

    def handle_close(self, connection: Connection) -> None:
        if (connection_id := self._connection_ids.pop(connection, None)) is not None:
            del self._connections[connection_id]
            self._handle_event(events.ConnectionClosed(time.monotonic(), connection_id))

    def _handle_event(self, event: events.Event) -> None:
        if self._stopped.done():
            return
        try:
            for command in self._machine.handle_event(event):
                self._execute_command(command)
        except Exception as error:
            self.request_stop(error)

    def _execute_command(self, command: commands.Command) -> None:
        match command:
            case commands.SendMessage(connection_id, message):
                if connection_id in self._send_queues:
                    self._send_queues[connection_id].append(message)
                else:
                    self._send_message(connection_id, message)
            case commands.SendLease():
                self._queue_lease(command)
            case commands.CloseConnection(connection_id):
                self._connections[connection_id].close()
            case commands.SaveJob(record):
                self._start_task(self._save_job(record))
            case commands.DeleteJob(number):
                self._start_task(self._update_state(lambda store: store.delete_record(number)))
            case commands.OpenRun(job_id, spec):
                self._driver = RunDriver(job_id, self._handle_event)
                self._start_task(self._driver.open_run(spec))
            case commands.Commit():
                self._start_task(self._get_driver().commit_outcomes(command))
            case commands.FinishRun():
                self._start_task(self._get_driver().finish_run())
            case commands.CloseRun():
                self._close_run()
            case _:
                assert_never(command)

    def _get_driver(self) -> RunDriver:
        assert self._driver is not None
        return self._driver

    def _close_run(self) -> None:
        if self._driver:
            self._start_task(self._driver.close())
            self._driver = None

    def _start_task(self, operation: Awaitable[T]) -> asyncio.Future[T]:
        task = asyncio.ensure_future(operation)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Future[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self.request_stop(error)

    def _send_message(self, connection_id: int, message: object) -> None:
        if (connection := self._connections.get(connection_id)) is None:
            return
        if isinstance(message, StartRun):
            connection.send_encoded(self._start_encoder.encode_frame(message))
        else:
            connection.send(message)

    def _queue_lease(self, lease: commands.SendLease) -> None:
        if lease.connection_id not in self._send_queues:
            self._send_queues[lease.connection_id] = deque()
            self._start_task(self._drain_send_queue(lease.connection_id))
        grants = self._start_task(self._get_driver().read_lease(lease))
        self._send_queues[lease.connection_id].append(grants)

    async def _drain_send_queue(self, connection_id: int) -> None:
        queue = self._send_queues[connection_id]
        while queue:
            item = queue.popleft()
            for message in await item if isinstance(item, asyncio.Future) else [item]:
                self._send_message(connection_id, message)
        del self._send_queues[connection_id]

    async def _save_job(self, record: commands.JobRecord) -> None:
        if status := record.final_status:
            logger.info("job %s %s. %s", record.job_id, status.state, status.message)
        if message := await self._update_state(lambda store: store.save_record(record)):
            self._handle_event(events.OperationFailed(time.monotonic(), record.job_id, message))
        else:
            self._handle_event(events.JobSaved(time.monotonic(), record.job_id))

    async def _update_state(self, update: Callable[[JobStore], None]) -> str | None:
        """Apply `update` to `--state`, if there is one. Return the error message if it fails."""
        if self._job_store is None:
            return None
        try:
            await asyncio.wrap_future(
                self._state_thread.submit_call(partial(update, self._job_store))
            )
        except Exception as error:
            message = f"cannot write to --state: {describe_error(error)}"
            logger.warning("%s", message)
            return message
        return None
