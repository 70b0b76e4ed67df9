"""Executes the commands of one run on its own threads, and turns their results into events."""

import asyncio
import gc
import logging
import math
import os
import threading
import time
import traceback
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, wait
from contextlib import closing
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar, cast

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.coordinator.commands import (
    LEASE_MESSAGE_BYTES,
    ApplyVerdict,
    Commit,
    CompareOutputs,
    ExtendManifest,
    PollSource,
    SendLease,
)
from headrace.coordinator.logs import name_table
from headrace.coordinator.runtime.call_queue import CallQueue
from headrace.coordinator.runtime.comparison_cache import ComparisonCache
from headrace.coordinator.runtime.input_store import InputStore
from headrace.coordinator.runtime.threads import SerialThread, ThreadPool, run_on_new_thread
from headrace.coordinator.runtime.worker_pool import WorkerPool
from headrace.errors import FencedError, HeadraceError, ManifestError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import GrantLease, ReturnInputs
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.source import ManifestSource
from headrace.protocol.truncation import omit_long_uri
from headrace.storage.failures import StoreUnavailableError, retry_while_unavailable
from headrace.storage.uri import redact_text
from headrace.table.commit.job_order import TableBusyError
from headrace.table.commit.job_result import JobEndedError, check_no_result
from headrace.table.commit.ownership import SameJobFencedError
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.conflicts import ColumnRetypedError

if TYPE_CHECKING:
    from headrace.coordinator.runtime.run_storage import RunStorage
    from headrace.coordinator.runtime.table_storage import TableStorage
    from headrace.table.commit.records import Progress

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Each waits for the store, and a third of a fleet may join at once.
_MAX_COMPARISON_COUNT = 32

UNRESOLVED_COMMIT = "the store failed during the last commit, which may still take effect"


def import_storage_class() -> "type[RunStorage]":
    """Import `RunStorage` and its libraries, which takes too long for the event loop."""
    # Otherwise importing numpy starts a thread per core, each of which spins for 0.1 s.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from headrace.coordinator.runtime.run_storage import RunStorage

    return RunStorage


def preload_libraries() -> None:
    """Import what the first job would otherwise wait for."""
    import_storage_class()
    import pyarrow as pa

    # pyarrow imports further modules on its first conversions from Python and from numpy.
    pa.array(pa.array([0]).to_numpy())
    gc.freeze()


def describe_error(error: Exception) -> str:
    """Return the message of a job that `error` stopped. Log the traceback if it is a bug."""
    if isinstance(error, HeadraceError):
        return str(error)
    logger.error("%s", redact_text("".join(traceback.format_exception(error))))
    return f"the coordinator raised {type(error).__name__}: {error}"


class RunDriver:
    """Each table has a thread that audits and commits, and so waits for no other table's store.

    Another thread reads leases, which therefore wait for none of those. A failure becomes
    `OperationFailed`, and no event follows `close`.
    """

    def __init__(
        self,
        job_id: str,
        spec: JobSpec,
        handle_event: Callable[[events.Event], None],
        input_store: InputStore | None = None,
        inbox: CallQueue | None = None,
    ) -> None:
        self._inbox = inbox
        self._input_store = input_store
        self._job_id = job_id
        self._spec = spec
        self._handle_event = handle_event
        self._table_indexes = indexes = range(len(spec.tables))
        self.worker_pools = [WorkerPool(job_id, index, handle_event) for index in indexes]
        self._table_threads = [SerialThread("headrace-table") for _ in indexes]
        self._part_threads = [SerialThread("headrace-parts") for _ in indexes]
        self._manifest_thread = SerialThread("headrace-manifest")
        self._poll_thread = SerialThread("headrace-poll")
        self.comparisons = ComparisonCache(self._compare_files)
        self._comparison_pool: ThreadPool | None = None
        self._comparison_slots = asyncio.Semaphore(_MAX_COMPARISON_COUNT)
        self._stop = threading.Event()
        self._storage: RunStorage | None = None
        self._stores: list[TableStore] = []
        # The tables whose sample is selected after the first appended inputs that they may have.
        self._deferred_indexes: list[int] = []
        self._operations: set[asyncio.Future[Any]] = set()

    async def open_run(self, admission: Admission, *, is_recovered: bool = False) -> None:
        spec = self._spec
        if isinstance(spec.source, ManifestSource):
            spec = replace(spec, source=replace(spec.source, pinned_files=admission.manifest_files))

        def open_storage() -> "RunStorage":
            self._check_unfinished()
            try:
                self._storage = import_storage_class()(
                    self._job_id,
                    spec,
                    self._stop,
                    admission,
                    is_recovered=is_recovered,
                    input_store=self._input_store,
                )
            except ManifestError as error:
                # The job's workers would wait as long for a lost mount or for valid credentials.
                if is_recovered and error.may_be_outage:
                    raise StoreUnavailableError(str(error)) from None
                raise
            return self._storage

        open_with_retries = partial(
            retry_while_unavailable,
            open_storage,
            timeout_s=OUTAGE_TIMEOUT_S if is_recovered else 0.0,
            stop=self._stop,
        )
        if not (storage := await self._run_operation(self._table_threads[0], open_with_retries)):
            return
        # No table gets a commit for this manifest unless all have accepted the job.
        await self._run_on_tables(lambda i: storage.open_table(i, self.worker_pools[i].run_tasks))
        if not (
            snapshots := await self._run_on_tables(lambda i: storage.tables[i].load_snapshot())
        ):
            return
        identities = [snapshot.run_id for snapshot in snapshots]
        if not await self._run_on_tables(
            lambda i: storage.identify_run(identities, snapshots[i], i)
        ):
            return
        if poller := storage.poller:
            await self._run_operation(self._poll_thread, partial(poller.save_inputs, snapshots))
            if self._stop.is_set():
                return
        self._deferred_indexes = [i for i, item in enumerate(snapshots) if item.defers_sample]
        # The inputs run meanwhile. Their commits follow these, which get their threads first.
        futures = [
            asyncio.ensure_future(self._run_on_table(index, storage.tables[index].commit_progress))
            for index in self._table_indexes
        ]
        self._handle_event(events.RunOpened(time.monotonic(), self._job_id, snapshots))
        await asyncio.gather(*map(self._start_table, self._table_indexes, snapshots, futures))

    async def extend_manifest(self, command: ExtendManifest) -> None:
        extensions = await self._run_on_tables(
            lambda index: self._get_table(index).extend_manifest(command.results)
        )
        if not extensions:
            return
        self._handle_event(events.ManifestExtended(time.monotonic(), self._job_id, extensions))
        if extensions[0].stop > extensions[0].start or command.is_last:
            indexes = [
                index
                for index in self._deferred_indexes
                if command.is_last or not self._get_table(index).awaits_sample_object
            ]
            self._deferred_indexes = [i for i in self._deferred_indexes if i not in indexes]
            await asyncio.gather(*map(self._select_sample, indexes))

    async def poll_source(self, command: PollSource) -> None:
        """The listing has a thread of its own, so a slow source delays no lease and no commit."""
        assert self._storage is not None and self._storage.poller is not None
        poller, tables = self._storage.poller, self._storage.tables
        thread = self._poll_thread
        if not (poll := await self._run_operation(thread, partial(poller.list_source, command))):
            return
        with closing(poll.listing):
            await self._run_on_tables(partial(poller.compare_table, poll, tables))
            await self._run_operation(thread, partial(poller.append_inputs, poll))
        if duplicates := poll.appended_duplicates:
            poll.result.extensions = await self._run_on_tables(
                lambda index: tables[index].add_polled_inputs(poll.start, duplicates[index])
            )
        result = poll.result
        if not (
            command.live_positions or result.has_unstable_inputs or result.notice or duplicates
        ):
            await self._run_on_tables(lambda index: tables[index].parts.delete_earlier_parts())
        if not self._stop.is_set():
            self._handle_event(events.SourcePolled(time.monotonic(), self._job_id, poll.result))

    async def compare_outputs(self, command: CompareOutputs) -> None:
        differences = await self.comparisons.get_differences(command)
        if not self._stop.is_set():
            arguments = (self._job_id, command.request_id, differences, command.table_index)
            self._handle_event(events.OutputsCompared(time.monotonic(), *arguments))

    async def apply_verdict(self, command: ApplyVerdict) -> None:
        index = command.table_index
        await self._run_on_table(index, partial(self._get_table(index).apply_verdict, command))
        if not self._stop.is_set():
            self._handle_event(events.VerdictApplied(time.monotonic(), self._job_id, index))

    async def commit_outcomes(self, commit: Commit) -> None:
        index = commit.table_index
        operation = partial(self._get_table(index).commit_outcomes, commit)
        if (errors := await self._run_on_table(index, operation)) is not None:
            self._handle_event(events.CommitFinished(time.monotonic(), self._job_id, errors, index))

    async def delete_parts(self, parts: list[PartId], table_index: int) -> None:
        delete = partial(self._get_table(table_index).parts.delete_parts, parts)
        await self._run_operation(self._part_threads[table_index], delete, table_index)

    async def check_ownership(self, table_index: int) -> None:
        await self._run_on_table(
            table_index, self._get_table(table_index).committer.check_not_fenced
        )

    async def finish_run(self) -> None:
        messages = await asyncio.gather(*map(self._finish_table, self._table_indexes))
        if not self._stop.is_set():
            message = "; ".join(filter(None, messages))
            self._handle_event(events.RunFinished(time.monotonic(), self._job_id, message))

    async def read_lease(self, lease: SendLease) -> list[GrantLease]:
        """Return the messages that carry `lease`, or none if the run has stopped."""
        assert self._storage is not None
        storage, claimed_parts = self._storage, []

        def read() -> list[InputRecord]:
            records = storage.read_inputs(lease)
            claimed_parts.extend(storage.prepare_parts(lease, records))
            return records

        result = await self._run_operation(
            self._manifest_thread,
            lambda: split_records(
                retry_while_unavailable(read, stop=self._stop), lease.max_row_bytes
            ),
        )
        if result is None:
            return []
        parts, total_bytes = result
        read_positions = BitMap(record.position for records in parts for record in records)
        record_bytes = total_bytes // len(read_positions)
        if claimed_parts:
            self._handle_event(events.PartsClaimed(time.monotonic(), self._job_id, claimed_parts))
        self._handle_event(events.LeaseMeasured(time.monotonic(), self._job_id, record_bytes))
        if unread_positions := lease.positions - read_positions:
            # The worker does the same with the inputs beyond its own limit.
            message = ReturnInputs(lease.run_id, unread_positions)
            self._handle_event(
                events.MessageReceived(time.monotonic(), lease.connection_id, message)
            )
        return [GrantLease(lease.run_id, records) for records in parts]

    def abort_run(self) -> Awaitable[events.RunAborted | events.RunFinished]:
        self._stop_operations()
        return run_on_new_thread("headrace-abort", self._wait_for_last_commit)

    def close(self) -> "asyncio.Future[None]":
        """Abandon all operations. The future is done when the manifest and tables are closed."""
        self._stop_operations()
        for operation in self._operations:
            operation.cancel()
        idle_futures = [thread.submit_call(lambda: None) for thread in self._table_threads[1:]]
        closed = self._table_threads[0].submit_call(partial(self._close_storage, idle_futures))
        for thread in (self._table_threads[0], self._poll_thread, *self._part_threads):
            thread.close()
        if self._comparison_pool:
            self._comparison_pool.close()
        return asyncio.wrap_future(closed)

    def _stop_operations(self) -> None:
        self._stop.set()
        for pool in self.worker_pools:
            pool.close()

    async def _compare_files(
        self, command: CompareOutputs, is_awaited: Callable[[], bool]
    ) -> events.Differences | None:
        """Each follows a backlog of messages, whose handling its thread would slow down."""
        if self._stop.is_set():
            return None
        pool = self._comparison_pool or ThreadPool("headrace-replay", _MAX_COMPARISON_COUNT)
        self._comparison_pool, index = pool, command.table_index
        inputs = self._get_table(index).replay_inputs
        compare = partial(inputs.compare_outputs, command)
        async with self._comparison_slots:
            if not is_awaited():
                return None
            if self._inbox and self._inbox.is_behind:
                await self._inbox.wait_for_calls()
            if (differences := await self._run_operation(pool, compare, index)) is not None:
                return differences
            await self._run_on_table(index, partial(inputs.relocate_outputs, command))
            return await self._run_operation(pool, compare, index)

    async def _start_table(
        self,
        index: int,
        snapshot: events.RunSnapshot,
        progress_future: "Awaitable[Progress | None]",
    ) -> None:
        progress = await progress_future
        if progress and not snapshot.is_audited:
            duplicates = progress.duplicates - snapshot.duplicates
            self._handle_event(
                events.AuditFinished(time.monotonic(), self._job_id, duplicates, index)
            )
        if (snapshot.needs_replay or snapshot.needs_sample) and not snapshot.defers_sample:
            await self._select_sample(index)

    async def _finish_table(self, index: int) -> str:
        table = self._get_table(index)
        await self._run_operation(
            self._part_threads[index], table.parts.delete_remaining_parts, index
        )
        return name_table(
            self._spec, index, await self._run_on_table(index, table.finish_run) or ""
        )

    async def _select_sample(self, index: int) -> None:
        if sample := await self._run_on_table(index, self._get_table(index).select_sample):
            self._handle_event(
                events.SampleSelected(time.monotonic(), self._job_id, *sample, index)
            )

    def _check_unfinished(self) -> None:
        if not self._stores:
            self._stores = [TableStore(table.uri, stop=self._stop) for table in self._spec.tables]
        check_no_result(self._stores[0], self._job_id, self._stores[1:])

    def _wait_for_last_commit(self) -> events.RunAborted | events.RunFinished:
        tables = dict(self._storage.tables) if self._storage else {}
        event = events.RunAborted(0.0, self._job_id)
        for index, table in tables.items():
            if not table.store.commit_guard.wait_for_commit():
                event.message = UNRESOLVED_COMMIT
            totals = table.committer.job_totals
            event.totals[index] = (totals.committed_count, totals.error_count, totals.row_count)
        return event

    def _call_function(self, function: Callable[[], T]) -> T:
        try:
            return function()
        except FencedError:
            # Another coordinator may have finished the job and started the next.
            self._check_unfinished()
            raise

    def _get_table(self, table_index: int) -> "TableStorage":
        assert self._storage is not None
        return self._storage.tables[table_index]

    def _close_storage(self, idle_futures: "list[Future[None]]") -> None:
        try:
            wait(idle_futures)
            if self._storage:
                self._manifest_thread.submit_call(self._storage.close).result()
        except Exception as error:
            logger.warning("cannot close job %s: %s", self._job_id, describe_error(error))
        finally:
            for thread in (self._manifest_thread, *self._table_threads[1:]):
                thread.close()

    async def _run_on_tables(self, function: Callable[[int], T]) -> list[T]:
        """Call `function` with each table's index. Return the results, or none after a failure."""
        results = await asyncio.gather(
            *(self._run_on_table(index, partial(function, index)) for index in self._table_indexes)
        )
        return [] if self._stop.is_set() else cast(list[T], results)

    async def _run_on_table(self, table_index: int, function: Callable[[], T]) -> T | None:
        return await self._run_operation(self._table_threads[table_index], function, table_index)

    async def _run_operation(
        self, thread: ThreadPool, function: Callable[[], T], table_index: int | None = None
    ) -> T | None:
        """Return the result of `function`, or None if it failed or the run was closed."""
        if self._stop.is_set():
            return None
        operation = asyncio.wrap_future(thread.submit_call(partial(self._call_function, function)))
        self._operations.add(operation)
        try:
            result = await operation
            return None if self._stop.is_set() else result
        except asyncio.CancelledError:
            if not self._stop.is_set():
                raise
        except Exception as error:
            if not self._stop.is_set():
                self._stop.set()
                event = build_failure_event(self._job_id, error)
                if isinstance(event, events.OperationFailed) and table_index is not None:
                    event.message = name_table(self._spec, table_index, event.message)
                    event.table_index = table_index
                self._handle_event(event)
        finally:
            self._operations.remove(operation)
        return None


def build_failure_event(job_id: str, error: Exception) -> events.JobEvent:
    if isinstance(error, JobEndedError):
        return events.ResultFound(time.monotonic(), job_id, error.status)
    is_same_job = isinstance(error, SameJobFencedError)
    return events.OperationFailed(
        time.monotonic(),
        job_id,
        describe_error(error),
        is_same_job,
        has_retyped_column=isinstance(error, ColumnRetypedError),
        is_table_busy=isinstance(error, TableBusyError),
    )


def split_records(
    records: list[InputRecord], max_row_bytes: float = math.inf
) -> tuple[list[list[InputRecord]], int]:
    """Return `records` in parts of at most `LEASE_MESSAGE_BYTES`, and their total size.

    That size includes omitted rows, because it also limits how many rows the next lease reads.
    """
    parts: list[list[InputRecord]] = []
    part_bytes = total_bytes = 0
    for record in records:
        record.uri = omit_long_uri(record.uri)  # A worker only reports it. The row has it too.
        if len(record.row) > max_row_bytes:
            record.row, record.size_bytes = b"", len(record.row)
            total_bytes += record.size_bytes
        size_bytes = len(record.input_id) + len(record.uri) + len(record.row)
        if not parts or part_bytes + size_bytes > LEASE_MESSAGE_BYTES:
            parts.append([])
            part_bytes = 0
        parts[-1].append(record)
        part_bytes += size_bytes
        total_bytes += size_bytes
    return parts, total_bytes
