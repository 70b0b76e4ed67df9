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
from contextlib import closing
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec.structs import replace

from headrace.coordinator import events
from headrace.coordinator.commands import (
    LEASE_MESSAGE_BYTES,
    ApplyVerdict,
    Commit,
    CompareOutputs,
    ExtendManifest,
    SendLease,
)
from headrace.coordinator.runtime.threads import SerialThread, run_on_new_thread
from headrace.coordinator.runtime.worker_pool import WorkerPool
from headrace.errors import FencedError, HeadraceError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.source import ManifestSource
from headrace.protocol.truncation import omit_long_uri
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.uri import redact_text
from headrace.table.commit.job_order import TableBusyError
from headrace.table.commit.job_result import JobEndedError, check_no_result
from headrace.table.commit.ownership import SameJobFencedError
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.conflicts import ColumnRetypedError

if TYPE_CHECKING:
    from headrace.coordinator.runtime.run_storage import RunStorage

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Each waits for the store, and a third of a fleet may join at once.
_MAX_COMPARISON_COUNT = 16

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
    """One thread audits and commits. Another reads leases, which therefore wait for neither.

    A failure becomes `OperationFailed`, and no event follows `close`.
    """

    def __init__(self, job_id: str, handle_event: Callable[[events.Event], None]) -> None:
        self._job_id = job_id
        self._handle_event = handle_event
        self.worker_pool = WorkerPool(job_id, handle_event)
        self._table_thread = SerialThread("headrace-table")
        self._manifest_thread = SerialThread("headrace-manifest")
        self._part_thread = SerialThread("headrace-parts")
        self._comparison_slots = asyncio.Semaphore(_MAX_COMPARISON_COUNT)
        self._stop = threading.Event()
        self._storage: RunStorage | None = None
        self._store: TableStore | None = None
        self._awaits_first_inputs = False
        self._operations: set[asyncio.Future[Any]] = set()

    async def open_run(self, spec: JobSpec, admission: Admission) -> None:
        if isinstance(spec.source, ManifestSource):
            spec = replace(spec, source=replace(spec.source, pinned_files=admission.manifest_files))

        def open_storage() -> events.RunSnapshot:
            self._check_unfinished(spec)
            self._storage = import_storage_class()(
                self._job_id, spec, self._stop, self.worker_pool.run_tasks, admission
            )
            return self._storage.load_snapshot()

        thread = self._table_thread
        if not (snapshot := await self._run_operation(thread, open_storage)):
            return
        self._awaits_first_inputs = snapshot.defers_sample
        self._handle_event(events.RunOpened(time.monotonic(), self._job_id, snapshot))
        # The inputs run meanwhile. Their commits follow this one, because they use the same thread.
        progress = await self._run_operation(thread, self._get_storage().commit_progress)
        if progress and not snapshot.is_audited:
            duplicates = progress.duplicates - snapshot.duplicates
            self._handle_event(events.AuditFinished(time.monotonic(), self._job_id, duplicates))
        if (snapshot.needs_replay or snapshot.needs_sample) and not snapshot.defers_sample:
            await self._select_sample()

    async def extend_manifest(self, command: ExtendManifest) -> None:
        extend = partial(self._get_storage().extend_manifest, command.results)
        if not (extension := await self._run_operation(self._table_thread, extend)):
            return
        self._handle_event(events.ManifestExtended(time.monotonic(), self._job_id, extension))
        if self._awaits_first_inputs and (extension.stop > extension.start or command.is_last):
            self._awaits_first_inputs = False
            await self._select_sample()

    async def compare_outputs(self, command: CompareOutputs) -> None:
        compare = partial(self._get_storage().replay_inputs.compare_outputs, command)
        async with self._comparison_slots:
            with closing(SerialThread("headrace-replay")) as thread:
                results = await self._run_operation(thread, lambda: [compare()])
        for differences in results or ():
            arguments = (self._job_id, command.request_id, differences)
            self._handle_event(events.OutputsCompared(time.monotonic(), *arguments))

    async def apply_verdict(self, command: ApplyVerdict) -> None:
        apply = partial(self._get_storage().apply_verdict, command)
        await self._run_operation(self._table_thread, apply)
        if not self._stop.is_set():
            self._handle_event(events.VerdictApplied(time.monotonic(), self._job_id))

    async def commit_outcomes(self, commit: Commit) -> None:
        operation = partial(self._get_storage().commit_outcomes, commit)
        if (errors := await self._run_operation(self._table_thread, operation)) is not None:
            self._handle_event(events.CommitFinished(time.monotonic(), self._job_id, errors))

    async def delete_parts(self, parts: list[PartId]) -> None:
        delete = partial(self._get_storage().parts.delete_parts, parts)
        await self._run_operation(self._part_thread, delete)

    async def check_ownership(self) -> None:
        check = self._get_storage().committer.check_not_fenced
        await self._run_operation(self._table_thread, check)

    async def finish_run(self) -> None:
        delete = self._get_storage().parts.delete_remaining_parts
        await self._run_operation(self._part_thread, delete)
        operation = self._get_storage().finish_run
        if (message := await self._run_operation(self._table_thread, operation)) is not None:
            self._handle_event(events.RunFinished(time.monotonic(), self._job_id, message))

    async def read_lease(self, lease: SendLease) -> list[GrantLease]:
        """Return the messages that carry `lease`, or none if the run has stopped."""
        read = partial(
            self._get_storage().read_inputs, lease.positions, is_repetition=lease.is_repetition
        )
        result = await self._run_operation(
            self._manifest_thread,
            lambda: split_records(
                retry_while_unavailable(read, stop=self._stop), lease.max_row_bytes
            ),
        )
        if result is None:
            return []
        parts, total_bytes = result
        for record in chain.from_iterable(parts) if lease.stored_parts else ():
            record.stored_parts = lease.stored_parts.get(record.position, ())
        record_bytes = total_bytes // len(lease.positions)
        self._handle_event(events.LeaseMeasured(time.monotonic(), self._job_id, record_bytes))
        return [GrantLease(lease.run_id, records) for records in parts]

    def abort_run(self) -> Awaitable[events.RunAborted | events.RunFinished]:
        self._stop.set()
        self.worker_pool.close()
        return run_on_new_thread("headrace-abort", self._wait_for_last_commit)

    def close(self) -> "asyncio.Future[None]":
        """Abandon all operations. The future is done when the manifest and table are closed."""
        self._stop.set()
        self.worker_pool.close()
        for operation in self._operations:
            operation.cancel()
        closed = self._table_thread.submit_call(self._close_storage)
        self._table_thread.close()
        self._part_thread.close()
        return asyncio.wrap_future(closed)

    async def _select_sample(self) -> None:
        select_sample = self._get_storage().select_sample
        if sample := await self._run_operation(self._table_thread, select_sample):
            self._handle_event(events.SampleSelected(time.monotonic(), self._job_id, *sample))

    def _check_unfinished(self, spec: JobSpec) -> None:
        self._store = TableStore(spec.table_uri, stop=self._stop)
        check_no_result(self._store, self._job_id)

    def _wait_for_last_commit(self) -> events.RunAborted | events.RunFinished:
        if (storage := self._storage) is None:
            return events.RunAborted(0.0, self._job_id)
        is_resolved = storage.store.commit_guard.wait_for_commit()
        totals = storage.committer.job_totals
        counts = (totals.committed_count, totals.error_count, totals.row_count)
        return events.RunAborted(
            0.0, self._job_id, counts, "" if is_resolved else UNRESOLVED_COMMIT
        )

    def _call_function(self, function: Callable[[], T]) -> T:
        try:
            return function()
        except FencedError:
            if self._store:  # Another coordinator may have finished the job and started the next.
                check_no_result(self._store, self._job_id)
            raise

    def _get_storage(self) -> "RunStorage":
        assert self._storage is not None
        return self._storage

    def _close_storage(self) -> None:
        try:
            if self._storage:
                self._manifest_thread.submit_call(self._storage.close).result()
        except Exception as error:
            logger.warning("cannot close job %s: %s", self._job_id, describe_error(error))
        finally:
            self._manifest_thread.close()

    async def _run_operation(self, thread: SerialThread, function: Callable[[], T]) -> T | None:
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
                self._handle_event(build_failure_event(self._job_id, error))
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
