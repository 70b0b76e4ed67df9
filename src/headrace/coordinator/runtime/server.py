"""One term of a coordinator: connects the state machine to sockets, timers and threads."""

import asyncio
import itertools
import logging
import time
from collections import deque
from collections.abc import Awaitable
from typing import Any, TypeVar, assert_never

from msgspec.structs import replace

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime.fenced_state import SupersededError
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.run_driver import RunDriver
from headrace.coordinator.runtime.state_driver import StateDriver
from headrace.errors import ProtocolError
from headrace.protocol.control import StartRun, WorkerMessage
from headrace.protocol.requests import Request, Term
from headrace.protocol.start_encoder import StartRunEncoder
from headrace.protocol.status import ROUTINE_EVENT_KINDS, LogRecord
from headrace.protocol.transport import Connection
from headrace.storage.failures import OUTAGE_NOTICE

logger = logging.getLogger(__name__)

# How long a stopping coordinator waits for job records to be saved and tables to be closed.
SHUTDOWN_TIMEOUT_S = 2.0

T = TypeVar("T")


class CoordinatorServer:
    """The transport's handler. An exception in the state machine is a bug and ends the process."""

    def __init__(
        self, job_store: JobStore | None, records: list[commands.JobRecord], name: str
    ) -> None:
        time_s = time.monotonic()
        self.machine = Coordinator(time_s, records, unix_offset_s=time.time() - time_s, name=name)
        self._loop = asyncio.get_running_loop()
        self._state = StateDriver(job_store)
        # By job id.
        self._drivers: dict[str, RunDriver] = {}
        self._start_encoders: dict[str, StartRunEncoder] = {}
        # By run id.
        self._job_ids: dict[str, str] = {}
        self._next_connection_ids = itertools.count()
        self._connection_ids: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}
        # Messages that wait, per connection, behind a lease whose records are being read.
        self._send_queues: dict[int, deque[object]] = {}
        self._tasks: set[asyncio.Future[Any]] = set()
        self._stopped: asyncio.Future[None] = self._loop.create_future()

    async def serve_connections(self) -> None:
        """Drive the clock until cancelled.

        Raises:
            SupersededError: Another coordinator has taken over.
        """
        renewal = self._start_task(self._state.renew_lease(lambda: self.machine.is_isolated))
        storage_logger, outage_filter = logging.getLogger("headrace.storage"), self._divert_outage
        storage_logger.addFilter(outage_filter)
        try:
            while not self._stopped.done():
                self._handle_event(events.Tick(time.monotonic()))
                await asyncio.wait([self._stopped], timeout=events.TICK_INTERVAL_S)
            await self._stopped
        finally:
            storage_logger.removeFilter(outage_filter)
            renewal.cancel()

    async def close(self) -> None:
        """Close all connections and runs, and let a standby take over."""
        self._stopped.cancel()
        for connection in list(self._connection_ids):
            connection.close()
        for driver in self._drivers.values():
            self._start_task(driver.close())
        self._start_task(self._state.release_lease())
        await asyncio.wait(self._tasks, timeout=SHUTDOWN_TIMEOUT_S)
        self._state.close()

    def handle_message(
        self, connection: Connection, message: WorkerMessage | Request | Term
    ) -> None:
        if self._stopped.done():
            connection.close()
        elif isinstance(message, Term):
            self._exchange_terms(connection, message)
        else:
            if (connection_id := self._connection_ids.get(connection)) is None:
                connection_id = self._connection_ids[connection] = next(self._next_connection_ids)
                self._connections[connection_id] = connection
            self._handle_event(events.MessageReceived(time.monotonic(), connection_id, message))

    def handle_close(self, connection: Connection) -> None:
        if (connection_id := self._connection_ids.pop(connection, None)) is not None:
            del self._connections[connection_id]
            self._handle_event(events.ConnectionClosed(time.monotonic(), connection_id))

    def _stop_serving(self, error: BaseException) -> None:
        if not self._stopped.done():
            self._stopped.set_exception(error)

    def _exchange_terms(self, connection: Connection, term: Term) -> None:
        connection.send(self._state.term)
        if term.supersedes(self._state.term):
            self._stop_serving(SupersededError("a worker has reached a newer coordinator"))

    def _divert_outage(self, record: logging.LogRecord) -> bool:
        """Turn the outage notices of any thread into events, which are logged once per outage."""
        if OUTAGE_NOTICE not in (text := record.getMessage()) or not self._drivers:
            return True
        self._loop.call_soon_threadsafe(
            lambda: self._handle_event(events.StoreUnavailable(time.monotonic(), text))
        )
        return False

    def _handle_run_event(self, event: events.Event) -> None:
        if isinstance(event, events.RunOpened):
            self._job_ids[event.snapshot.run_id] = event.job_id
        if isinstance(event, events.OperationFailed) and event.is_fenced_by_same_job:
            self._start_task(self._resolve_fence(event))
        else:
            self._handle_event(event)

    async def _resolve_fence(self, failure: events.OperationFailed) -> None:
        """Only the holder of `--state` takes the table back. Any other coordinator steps down."""
        is_holder = await self._state.confirm_term()
        self._handle_event(
            replace(failure, time_s=time.monotonic(), is_fenced_by_same_job=is_holder)
        )

    def _handle_event(self, event: events.Event) -> None:
        if self._stopped.done():
            return
        try:
            for command in self.machine.handle_event(event):
                self._execute_command(command)
        except Exception as error:
            self._stop_serving(error)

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
            case commands.SaveHistory(number, history):
                self._start_task(self._state.save_history(number, history))
            case commands.DeleteJob(number):
                self._start_task(self._state.delete_record(number))
            case commands.LogEvent(job_id, record):
                _log_event(job_id, record)
            case commands.OpenRun(job_id, spec):
                driver = self._drivers[job_id] = RunDriver(job_id, self._handle_run_event)
                self._start_encoders[job_id] = StartRunEncoder()
                self._start_task(driver.open_run(spec))
            case commands.Commit(job_id):
                self._start_task(self._drivers[job_id].commit_outcomes(command))
            case commands.FinishRun(job_id):
                self._start_task(self._drivers[job_id].finish_run())
            case commands.CloseRun(job_id):
                self._start_task(self._drivers.pop(job_id).close())
                del self._start_encoders[job_id]
                self._job_ids = {key: item for key, item in self._job_ids.items() if item != job_id}
            case _:
                assert_never(command)

    def _start_task(self, operation: Awaitable[T]) -> asyncio.Future[T]:
        task = asyncio.ensure_future(operation)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Future[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._stop_serving(error)

    def _send_message(self, connection_id: int, message: object) -> None:
        if (connection := self._connections.get(connection_id)) is None:
            return
        if not isinstance(message, StartRun):
            connection.send(message)
            return
        # A message that waited behind a lease can outlive its job.
        encoder = self._start_encoders.get(message.job_id) or StartRunEncoder()
        try:
            connection.send_encoded(encoder.encode_frame(message))
        except ProtocolError as error:
            failure = events.OperationFailed(time.monotonic(), message.job_id, str(error))
            self._loop.call_soon(self._handle_event, failure)

    def _queue_lease(self, lease: commands.SendLease) -> None:
        if lease.connection_id not in self._send_queues:
            self._send_queues[lease.connection_id] = deque()
            self._start_task(self._drain_send_queue(lease.connection_id))
        grants = self._start_task(self._drivers[self._job_ids[lease.run_id]].read_lease(lease))
        self._send_queues[lease.connection_id].append(grants)

    async def _drain_send_queue(self, connection_id: int) -> None:
        queue = self._send_queues[connection_id]
        while queue:
            item = queue.popleft()
            for message in await item if isinstance(item, asyncio.Future) else [item]:
                self._send_message(connection_id, message)
        del self._send_queues[connection_id]

    async def _save_job(self, record: commands.JobRecord) -> None:
        if message := await self._state.save_record(record):
            self._handle_event(events.OperationFailed(time.monotonic(), record.job_id, message))
        self._handle_event(events.JobSaved(time.monotonic(), record.job_id))


def _log_event(job_id: str, record: LogRecord) -> None:
    is_routine = record.event_kind in ROUTINE_EVENT_KINDS
    origin = " ".join(filter(None, (job_id, record.worker_id, record.stage)))
    # A message can quote an input's id, which must not reach a terminal as a control sequence.
    text = record.text if record.text.isprintable() else repr(record.text)
    logger.log(logging.INFO if is_routine else logging.WARNING, "[job %s] %s", origin, text)
