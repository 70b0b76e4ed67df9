"""What a coordinator reads from and writes to a job's table without opening it."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from headrace.coordinator import events
from headrace.coordinator.commands import AbortRun, AdmitJob, SaveJob
from headrace.coordinator.runtime.run_driver import (
    build_failure_event,
    describe_error,
    import_storage_class,
)
from headrace.coordinator.runtime.threads import run_on_new_thread
from headrace.errors import StorageError
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import Compaction
from headrace.protocol.messages.source import ManifestSource, PinnedFile
from headrace.protocol.messages.status import JobStatus
from headrace.table.commit.job_order import take_ticket, wait_for_table
from headrace.table.commit.job_owner import fence_job
from headrace.table.commit.job_result import (
    list_deleted_ids,
    read_job_totals,
    restore_result,
    write_end,
    write_result,
)
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore

logger = logging.getLogger(__name__)

COMMITTED_DELETION = (
    "inputs had already been deleted, but the error table may still list them; run it again"
)
_UNFENCED = "the table is unavailable, so commits of an earlier coordinator may be uncounted"
# An ending job retries a failed request for this long, and waits this long for a slow store.
_RETRY_TIMEOUT_S, _FENCE_TIMEOUT_S = 3.0, 20.0
_RETRY_INTERVAL_S = 2.0

# By table URI. Tickets are reported in their order, so that no higher one opens first.
_ticket_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()


async def admit_job(
    command: AdmitJob, stop: threading.Event, handle_event: Callable[[events.Event], None]
) -> None:
    """Report the result of `command`. This waits through an outage, unless `stop` is set."""
    job_id, spec, admission = command.job_id, command.spec, command.admission

    def read_manifest() -> list[PinnedFile]:
        if not isinstance(spec.source, ManifestSource):
            return []
        import_storage_class()
        from headrace.sources.manifest_files import pin_manifest

        return pin_manifest(spec.source, may_copy=command.may_copy)

    def access_table() -> tuple[int, bool]:
        store = TableStore(spec.table_uri, stop=stop)
        if admission:
            # A compaction changes no row, so it cannot undo a later job.
            is_ordered = admission.ticket and not isinstance(spec.maintenance, Compaction)
            return 0, bool(is_ordered and wait_for_table(store, job_id, admission.ticket))
        result = take_ticket(store, job_id, must_exist=bool(spec.maintenance))
        if stop.is_set():
            write_end(store, job_id)
        return result

    try:
        if admission:
            _, is_following = await run_on_new_thread("headrace-ticket", access_table)
        else:
            files = await run_on_new_thread("headrace-manifest", read_manifest)
            async with _ticket_locks.setdefault(spec.table_uri, asyncio.Lock()):
                if stop.is_set():
                    return
                ticket, is_following = await run_on_new_thread("headrace-ticket", access_table)
            admission = Admission(ticket=ticket, manifest_files=files)
        event: events.JobEvent
        event = events.JobAdmitted(time.monotonic(), job_id, admission, is_following)
    except Exception as error:
        event = build_failure_event(job_id, error)
    if not stop.is_set():
        handle_event(event)


async def fence_coordinators(command: AbortRun, event: events.RunAborted) -> events.RunAborted:
    """Return `event` with the effects of the job's earlier coordinators."""

    def access_table() -> events.RunAborted:
        assert command.table_uri is not None
        store, job_id = TableStore(command.table_uri, timeout_s=_RETRY_TIMEOUT_S), command.job_id
        epoch = 0 if command.epoch is None else fence_job(store, job_id, command.epoch)
        totals = read_job_totals(store, job_id) or event.totals
        message = event.message or (COMMITTED_DELETION if list_deleted_ids(store, job_id) else "")
        return replace(event, totals=totals, message=message, epoch=epoch)

    try:
        async with asyncio.timeout(_FENCE_TIMEOUT_S):
            return await run_on_new_thread("headrace-fence", access_table)
    except Exception as error:
        text = "timeout" if isinstance(error, TimeoutError) else describe_error(error)
        logger.warning("cannot read the commits of job %s: %s", command.job_id, text)
        return event if event.totals else replace(event, message=event.message or _UNFENCED)


async def store_cancellation(table_uri: str, status: JobStatus, stop: threading.Event) -> None:
    """Repeat the write of `save_result` until the store accepts it, or `stop` is set."""

    def write_table() -> None:
        while not stop.is_set():
            try:
                return restore_result(TableStore(table_uri, stop=stop), status)
            except (StorageError, OSError):
                stop.wait(_RETRY_INTERVAL_S)

    with suppress(Exception):  # No job can run on that table, and `save_result` has logged why.
        await run_on_new_thread("headrace-result", write_table)


async def save_end(job_id: str, table_uri: str, epoch: int = 0) -> None:
    with suppress(Exception):  # The job then counts as unfinished until a later one commits.
        await run_on_new_thread(
            "headrace-result",
            lambda: write_end(TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S), job_id, epoch),
        )


async def save_result(command: SaveJob) -> bool:
    """Store the final status in the job's table, and return whether that makes it durable."""
    status, table_uri = command.record.final_status, command.table_uri
    assert status is not None and table_uri is not None

    def write_table() -> bool:
        store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
        return write_result(store, status, command.epoch)

    try:
        return await run_on_new_thread("headrace-result", write_table)
    except Exception as error:
        text = describe_error(error)
        logger.warning("cannot store the result of job %s in its table: %s", status.job_id, text)
        return False
