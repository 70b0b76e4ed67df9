"""What a coordinator reads from and writes to a job's tables without opening them."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import AsyncExitStack, suppress
from functools import partial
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
    uris = [table.uri for table in spec.tables]

    def read_manifest() -> list[PinnedFile]:
        if spec.watch_s or not isinstance(spec.source, ManifestSource):
            return []
        import_storage_class()
        from headrace.sources.manifest_files import pin_manifest

        return pin_manifest(spec.source, may_copy=command.may_copy)

    def wait_for_tables(admission: Admission) -> bool:
        # A compaction changes no row, so it cannot undo a later job.
        if not admission.ticket or isinstance(spec.maintenance, Compaction):
            return False
        stores = [TableStore(uri, stop=stop) for uri in uris]
        pairs, is_following = list(zip(stores, admission.tickets, strict=True)), False
        for index, (store, ticket) in enumerate(pairs):
            is_following |= wait_for_table(
                store, job_id, ticket, pairs[:index] + pairs[index + 1 :]
            )
        return is_following

    def take_tickets() -> tuple[list[int], bool]:
        results: dict[str, tuple[int, bool]] = {}
        try:
            for uri in sorted(uris):  # Equal orders make opposite tickets rare.
                store = TableStore(uri, stop=stop)
                results[uri] = take_ticket(store, job_id, must_exist=bool(spec.maintenance))
        finally:
            for uri in results if stop.is_set() or len(results) < len(uris) else ():
                _write_end(job_id, uri)
        return [results[uri][0] for uri in uris], any(item[1] for item in results.values())

    try:
        if admission:
            wait = partial(wait_for_tables, admission)
            is_following = await run_on_new_thread("headrace-ticket", wait)
        else:
            files = await run_on_new_thread("headrace-manifest", read_manifest)
            async with AsyncExitStack() as locks:
                for uri in sorted(uris):
                    await locks.enter_async_context(_ticket_locks.setdefault(uri, asyncio.Lock()))
                if stop.is_set():
                    return
                tickets, is_following = await run_on_new_thread("headrace-ticket", take_tickets)
            admission = Admission(
                ticket=tickets[0], other_tickets=tickets[1:], manifest_files=files
            )
        event: events.JobEvent
        event = events.JobAdmitted(time.monotonic(), job_id, admission, is_following)
    except Exception as error:
        event = build_failure_event(job_id, error)
    if not stop.is_set():
        handle_event(event)


async def fence_coordinators(command: AbortRun, event: events.RunAborted) -> events.RunAborted:
    """Return `event` with the effects of the job's earlier coordinators."""

    job_id = command.job_id
    event = replace(event, totals=dict(event.totals), epochs={})

    def access_table(index: int) -> tuple[int, tuple[int, int, int] | None, bool]:
        store = TableStore(command.table_uris[index], timeout_s=_RETRY_TIMEOUT_S)
        epoch = 0 if command.epochs is None else fence_job(store, job_id, command.epochs[index])
        return epoch, read_job_totals(store, job_id), bool(list_deleted_ids(store, job_id))

    async def fence_table(index: int) -> None:
        try:
            async with asyncio.timeout(_FENCE_TIMEOUT_S):
                access = partial(access_table, index)
                epoch, totals, has_deleted = await run_on_new_thread("headrace-fence", access)
        except Exception as error:
            text = "timeout" if isinstance(error, TimeoutError) else describe_error(error)
            logger.warning("cannot read the commits of job %s: %s", job_id, text)
            event.message = event.message or ("" if index in event.totals else _UNFENCED)
            return
        event.message = event.message or (COMMITTED_DELETION if has_deleted else "")
        if totals:
            event.totals[index] = totals
        if epoch:
            event.epochs[index] = epoch

    await asyncio.gather(*map(fence_table, range(len(command.table_uris))))
    return event


async def store_cancellation(
    table_uris: Iterable[str], status: JobStatus, stop: threading.Event
) -> None:
    """Repeat the write of `save_result` until each store accepts it, or `stop` is set."""

    def write_table(table_uri: str) -> None:
        while not stop.is_set():
            try:
                return restore_result(TableStore(table_uri, stop=stop), status)
            except (StorageError, OSError):
                stop.wait(_RETRY_INTERVAL_S)

    # After another error no job can run on that table, and `save_result` has logged why.
    writes = (run_on_new_thread("headrace-result", partial(write_table, uri)) for uri in table_uris)
    await asyncio.gather(*writes, return_exceptions=True)


async def save_end(job_id: str, epochs: dict[str, int]) -> None:
    """`epochs` is as in `SaveJob`."""
    writes = (partial(_write_end, job_id, *item) for item in epochs.items())
    await asyncio.gather(*(run_on_new_thread("headrace-result", write) for write in writes))


async def save_result(command: SaveJob) -> bool:
    """Store the final status in the job's tables, and return whether that makes it durable."""
    status = command.record.final_status
    assert status is not None

    def write_table(table_uri: str, epoch: int) -> bool:
        try:
            return write_result(_open_result_store(table_uri), status, epoch)
        except Exception as error:
            text = describe_error(error)
            logger.warning(
                "cannot store the result of job %s in its table: %s", status.job_id, text
            )
            return False

    writes = (partial(write_table, *item) for item in command.epochs.items())
    return all(await asyncio.gather(*(run_on_new_thread("headrace-result", w) for w in writes)))


def _open_result_store(table_uri: str) -> TableStore:
    """A job that has been cancelled or has failed must end during an outage too."""
    return TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S, waits_for_outage=False)


def _write_end(job_id: str, table_uri: str, epoch: int = 0) -> None:
    with suppress(Exception):  # The job then counts as unfinished until a later one commits.
        write_end(_open_result_store(table_uri), job_id, epoch)
