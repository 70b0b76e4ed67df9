"""One term of a coordinator: connects the state machine to sockets, timers and threads."""

import asyncio
import logging
import threading
import time
from collections.abc import Awaitable
from functools import partial
from typing import Any, TypeVar, assert_never

from msgspec.structs import replace

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.runtime.call_queue import CallQueue
from headrace.coordinator.runtime.connections import ConnectionTable
from headrace.coordinator.runtime.fenced_state import SupersededError
from headrace.coordinator.runtime.input_store import InputStore
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.maintenance import MaintenanceDriver
from headrace.coordinator.runtime.run_driver import RunDriver
from headrace.coordinator.runtime.state_driver import StateDriver
from headrace.coordinator.runtime.table_access import (
    admit_job,
    fence_coordinators,
    save_end,
    save_result,
    store_cancellation,
)
from headrace.coordinator.worker_registry import MOVE_GRACE_S, SILENCE_THRESHOLD_S
from headrace.protocol.messages.code import GetOriginalModules
from headrace.protocol.messages.control import RunMessage, WorkerMessage
from headrace.protocol.messages.requests import (
    AwaitUpgrade,
    GetCluster,
    GetJob,
    LeaseNotice,
    Request,
    Term,
)
from headrace.protocol.messages.status import ROUTINE_EVENT_KINDS, LogRecord
from headrace.protocol.release import has_other_release_installed
from headrace.protocol.transport.endpoints import Connection
from headrace.storage.failures import OUTAGE_NOTICE

logger = logging.getLogger(__name__)

# How long a stopping coordinator waits for job records to be saved and tables to be closed.
SHUTDOWN_TIMEOUT_S = 2.0
# A worker's grace period, and the time for its last commit.
DRAIN_TIMEOUT_S = 2 * MOVE_GRACE_S
# How long a job's result that is stored in its table or in `--state` waits for the other.
SECOND_COPY_TIMEOUT_S = 3.0
LEASE_NOTICE_INTERVAL_S = 1.0
MIN_BATCHED_CONNECTION_COUNT = 64
WAKEUP_PERIOD_PER_CONNECTION_S = 0.0001
MAX_WAKEUP_PERIOD_S = 0.05
# Enough for a message to be read, handled and answered.
ITERATIONS_PER_WAKEUP = 6

_UNSAVED_CANCELLATION = (
    "the cancellation is not saved yet, because the table cannot be written and the coordinator "
    "has no --state"
)

IncomingMessage = WorkerMessage | Request | Term | GetOriginalModules | AwaitUpgrade

T = TypeVar("T")


class CoordinatorServer:
    """The transport's handler. An exception in the state machine is a bug and ends the process."""

    def __init__(
        self,
        job_store: JobStore | None,
        records: list[commands.JobRecord],
        name: str,
        has_standby: bool,
    ) -> None:
        time_s = time.monotonic()
        self.machine = Coordinator(time_s, records, unix_offset_s=time.time() - time_s, name=name)
        self._loop = asyncio.get_running_loop()
        self._state = StateDriver(job_store)
        self._job_store = job_store
        self._has_state = job_store is not None
        self._has_standby = has_standby
        # A `LeaseNotice` has yet to be withdrawn.
        self._has_sent_notice = False
        # By job id.
        self._drivers: dict[str, RunDriver] = {}
        # By job id, for the unfinished jobs with `watch_s`.
        self._input_stores: dict[str, InputStore] = {}
        # By sequence number. Setting one ends that job's admission, or the attempts to store its
        # cancellation.
        self._stops: dict[int, threading.Event] = {}
        self._admission_count = 0
        # By run id.
        self._job_ids: dict[str, str] = {}
        self._connections = ConnectionTable(self._start_task, self._handle_event)
        self._inbox = CallQueue()
        self._tasks: set[asyncio.Future[Any]] = set()
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        for record in records:
            self._restore_cancellation(record)
            self._update_input_store(record)
        self._last_event_s = time.monotonic()

    async def serve_connections(self) -> None:
        """Drive the clock until cancelled.

        Raises:
            SupersededError: Another coordinator has taken over.
        """
        renewal = self._start_task(self._state.renew_lease(self.machine))
        batching = self._start_task(self._batch_wakeups())
        notices = self._start_task(self._announce_overdue_lease())
        watching = self._start_task(self._state.watch_term())
        storage_logger, outage_filter = logging.getLogger("headrace.storage"), self._divert_outage
        storage_logger.addFilter(outage_filter)
        try:
            while not self._stopped.done():
                await self._inbox.wait_for_calls()  # A tick acts on all messages that have arrived.
                self._handle_event(events.Tick(time.monotonic()))
                await asyncio.wait([self._stopped], timeout=events.TICK_INTERVAL_S)
            await self._stopped
        finally:
            storage_logger.removeFilter(outage_filter)
            renewal.cancel()
            batching.cancel()
            notices.cancel()
            watching.cancel()

    async def drain_before_upgrade(self) -> None:
        """If another release is being rolled out, commit what the workers are about to finish."""
        time_s = time.monotonic()
        self._handle_event(events.TerminationRequested(time_s, has_other_release_installed()))
        if self.machine.is_draining:
            logger.info("draining the workers, because another Headrace release may take over")
        while self.machine.is_draining and time.monotonic() < time_s + DRAIN_TIMEOUT_S:
            await asyncio.sleep(events.TICK_INTERVAL_S)

    async def close(self, *, ends_jobs: bool = False) -> None:
        """Close all connections and runs, and let a standby take over."""
        self._stopped.cancel()
        self._connections.close_all()
        for stop in self._stops.values():
            stop.set()
        for driver in self._drivers.values():
            self._start_task(driver.close())
        for job_id, table_uri in self.machine.list_ticket_holders() if ends_jobs else ():
            self._start_task(save_end(job_id, {table_uri: 0}))
        self._start_task(self._state.release_lease())
        await asyncio.wait(self._tasks, timeout=SHUTDOWN_TIMEOUT_S)
        self._state.close()

    def handle_message(self, connection: Connection, message: IncomingMessage) -> None:
        if isinstance(message, GetJob | GetCluster) and self._inbox.is_behind:
            # After a mass loss, the messages of the workers can wait for many seconds.
            self._apply_message(connection, message)
        else:
            self._inbox.add_call(partial(self._apply_message, connection, message))

    def handle_close(self, connection: Connection) -> None:
        self._inbox.add_call(partial(self._remove_connection, connection))

    def _apply_message(self, connection: Connection, message: IncomingMessage) -> None:
        if self._stopped.done():
            connection.close()
        elif isinstance(message, Term):
            self._exchange_terms(connection, message)
        elif isinstance(message, GetOriginalModules):
            self._connections.send_modules(connection, message.job_id)
        elif isinstance(message, AwaitUpgrade):
            self._handle_event(self._connections.register_waiting_worker(connection, message))
        else:
            if not isinstance(message, RunMessage) and (notice := self._build_lease_notice()):
                connection.send(notice)
            connection_id = self._connections.identify_connection(connection, message)
            self._handle_event(events.MessageReceived(time.monotonic(), connection_id, message))

    def _remove_connection(self, connection: Connection) -> None:
        if (connection_id := self._connections.remove_connection(connection)) is not None:
            self._handle_event(events.ConnectionClosed(time.monotonic(), connection_id))

    def _build_lease_notice(self) -> LeaseNotice | None:
        if not (self._has_standby and (overdue_s := self._state.get_lease_overdue_time())):
            return None
        if not self._has_sent_notice:
            logger.warning("--state does not answer; stages with a max_concurrency will pause")
        self._has_sent_notice = True
        return LeaseNotice(self._state.term, overdue_s)

    async def _announce_overdue_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_NOTICE_INTERVAL_S)
            if notice := self._build_lease_notice():
                self._connections.broadcast_message(notice)
            elif self._has_sent_notice:
                self._has_sent_notice = False
                self._connections.broadcast_message(LeaseNotice(self._state.term, 0.0))

    async def _batch_wakeups(self) -> None:
        """With many workers, let messages accumulate, so that one wakeup handles many.

        A message that wakes the process costs several times as much as one in a batch, mostly in
        cache misses. An event loop that is busy anyway does not pause. See journal/scaling.md.
        """
        while True:
            connection_count, start_s = len(self._connections), time.monotonic()
            if connection_count < MIN_BATCHED_CONNECTION_COUNT:
                await asyncio.sleep(1)
                continue
            for _ in range(ITERATIONS_PER_WAKEUP):
                await asyncio.sleep(0)
            period_s = min(WAKEUP_PERIOD_PER_CONNECTION_S * connection_count, MAX_WAKEUP_PERIOD_S)
            time.sleep(max(start_s + period_s - time.monotonic(), 0))

    def _stop_serving(self, error: BaseException) -> None:
        if not self._stopped.done():
            self._stopped.set_exception(error)

    def _exchange_terms(self, connection: Connection, term: Term) -> None:
        connection.send(self._state.term)
        if term.supersedes(self._state.term):
            self._stop_serving(SupersededError("a worker has reached a newer coordinator"))

    def _divert_outage(self, record: logging.LogRecord) -> bool:
        """Turn the outage notices of any thread into events, which are logged once per outage."""
        if OUTAGE_NOTICE not in (text := record.getMessage()) or not (
            self._drivers or self._admission_count
        ):
            return True
        self._loop.call_soon_threadsafe(
            lambda: self._handle_event(events.StoreUnavailable(time.monotonic(), text))
        )
        return False

    def _handle_run_event(self, event: events.Event) -> None:
        if isinstance(event, events.RunOpened):
            self._job_ids[event.snapshots[0].run_id] = event.job_id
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
        previous_s, self._last_event_s = self._last_event_s, time.monotonic()
        if (pause_s := self._last_event_s - previous_s) >= SILENCE_THRESHOLD_S:
            self._handle_event(events.Resumed(event.time_s, pause_s))
        try:
            for command in self.machine.handle_event(event):
                self._execute_command(command)
        except Exception as error:
            self._stop_serving(error)

    def _execute_command(self, command: commands.Command) -> None:
        match command:
            case commands.SendMessage(connection_id, message):
                self._connections.send_message(connection_id, message)
            case commands.SendLease(connection_id, run_id):
                grants = self._drivers[self._job_ids[run_id]].read_lease(command)
                self._connections.send_later(connection_id, self._start_task(grants))
            case commands.CloseConnection(connection_id):
                self._connections.close_connection(connection_id)
            case commands.AdmitJob(number):
                self._start_task(self._admit_job(command, self._replace_stop(number)))
            case commands.SaveJob(record) if record.final_status:
                self._replace_stop(record.sequence_number)
                self._update_input_store(record)
                self._start_task(
                    self._save_result(command, self._start_task(self._state.save_result(record)))
                )
            case commands.SaveJob(record):
                self._update_input_store(record)
                self._start_task(self._save_job(record))
            case commands.SaveHistory(number, history):
                self._start_task(self._state.save_history(number, history))
            case commands.DeleteJob(number):
                self._stops.pop(number, threading.Event()).set()
                self._start_task(self._state.delete_record(number))
            case commands.LogEvent(job_id, record):
                _log_event(job_id, record)
            case commands.OpenRun(job_id, spec, admission, is_recovered):
                driver_class = MaintenanceDriver if spec.maintenance else RunDriver
                store = self._input_stores.get(job_id)
                driver = driver_class(job_id, spec, self._handle_run_event, store, self._inbox)
                self._drivers[job_id] = driver
                self._connections.add_job(job_id, spec)
                self._start_task(driver.open_run(admission, is_recovered=is_recovered))
            case commands.Commit(job_id):
                self._start_task(self._drivers[job_id].commit_outcomes(command))
            case commands.ExtendManifest(job_id):
                self._start_task(self._drivers[job_id].extend_manifest(command))
            case commands.PollSource(job_id):
                self._start_task(self._drivers[job_id].poll_source(command))
            case commands.DeleteParts(job_id, parts, table_index):
                self._start_task(self._drivers[job_id].delete_parts(parts, table_index))
            case commands.CheckOwnership(job_id, table_index):
                self._start_task(self._drivers[job_id].check_ownership(table_index))
            case commands.FinishRewrite(job_id, task_id, outcome, table_index):
                self._drivers[job_id].worker_pools[table_index].finish_task(task_id, outcome)
            case commands.CompareOutputs(job_id):
                self._start_task(self._drivers[job_id].compare_outputs(command))
            case commands.CancelComparison(job_id, request_id):
                if job_id in self._drivers:  # A run's workers leave it after `CloseRun`.
                    self._drivers[job_id].comparisons.cancel_request(request_id)
            case commands.ApplyVerdict(job_id):
                self._start_task(self._drivers[job_id].apply_verdict(command))
            case commands.FinishRun(job_id):
                self._start_task(self._drivers[job_id].finish_run())
            case commands.AbortRun():
                self._start_task(self._abort_run(command))
            case commands.CloseRun(job_id):
                self._start_task(self._drivers.pop(job_id).close())
                self._connections.remove_job(job_id)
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

    def _update_input_store(self, record: commands.JobRecord) -> None:
        if record.spec and record.spec.watch_s:
            jobs = self._job_store
            store = jobs.open_input_store(record.sequence_number) if jobs else InputStore()
            self._input_stores[record.job_id] = store
        else:
            self._input_stores.pop(record.job_id, None)

    def _replace_stop(self, sequence_number: int) -> threading.Event:
        """Stop the job's previous operation, and return the event that stops its next one."""
        self._stops.pop(sequence_number, threading.Event()).set()
        return self._stops.setdefault(sequence_number, threading.Event())

    async def _admit_job(self, command: commands.AdmitJob, stop: threading.Event) -> None:
        self._admission_count += 1
        await admit_job(command, stop, self._handle_event)
        self._admission_count -= 1

    async def _abort_run(self, command: commands.AbortRun) -> None:
        driver = self._drivers.get(command.job_id)
        event = await driver.abort_run() if driver else events.RunAborted(0.0, command.job_id)
        if command.table_uris and isinstance(event, events.RunAborted):
            event = await fence_coordinators(command, event)
        self._handle_event(replace(event, time_s=time.monotonic()))

    def _restore_cancellation(self, record: commands.JobRecord) -> None:
        """Once `record` is deleted, only the table keeps a waiting client from running the job."""
        if (status := record.final_status) and status.state == "cancelled":
            stop = self._replace_stop(record.sequence_number)
            self._start_task(store_cancellation(status.tables, status, stop))

    async def _save_job(self, record: commands.JobRecord) -> None:
        error = await self._state.save_record(record)
        self._handle_event(events.JobSaved(time.monotonic(), record.job_id, error))

    async def _save_result(
        self, command: commands.SaveJob, state_write: asyncio.Future[None]
    ) -> None:
        record, status = command.record, command.record.final_status
        assert status is not None
        if not command.epochs or status.state == "failed":
            # Only the holder of `--state` records a failure: the job goes on under a successor.
            await state_write
            if command.epochs:
                end_write = self._start_task(save_end(record.job_id, command.epochs))
                await asyncio.wait([end_write], timeout=SECOND_COPY_TIMEOUT_S)
            self._handle_event(events.JobSaved(time.monotonic(), record.job_id))
            return
        table_write = self._start_task(save_result(command))
        writes: list[asyncio.Future[Any]] = [state_write, table_write]
        await asyncio.wait(writes, timeout=SECOND_COPY_TIMEOUT_S)
        await asyncio.wait(writes, return_when=asyncio.FIRST_COMPLETED)
        if state_write.done() or not table_write.result():
            await state_write
        if not (table_write.done() and table_write.result()):
            if not self._has_state and status.state == "cancelled":
                # The job ends at once, but `cancel` waits until the table has the only copy.
                stop, job_id = self._replace_stop(record.sequence_number), record.job_id
                self._handle_event(events.JobSaved(time.monotonic(), job_id, _UNSAVED_CANCELLATION))
                await store_cancellation(command.epochs, status, stop)
                self._handle_event(events.CancellationSaved(time.monotonic(), job_id))
                return
            self._restore_cancellation(record)
        self._handle_event(events.JobSaved(time.monotonic(), record.job_id))


def _log_event(job_id: str, record: LogRecord) -> None:
    is_routine = record.event_kind in ROUTINE_EVENT_KINDS
    origin = " ".join(filter(None, (job_id, record.worker_id, record.stage)))
    # A message can quote an input's id, which must not reach a terminal as a control sequence.
    text = record.text if record.text.isprintable() else repr(record.text)
    logger.log(logging.INFO if is_routine else logging.WARNING, "[job %s] %s", origin, text)
