"""What a coordinator reads from and writes to a job's table without opening it."""

import asyncio
import logging
import math
import threading
import time
from contextlib import suppress

from msgspec.structs import replace

from headrace.coordinator import events
from headrace.coordinator.commands import AbortRun, PinManifest, ReadPosition, SaveJob
from headrace.coordinator.runtime.run_driver import describe_error, import_storage_class
from headrace.coordinator.runtime.threads import run_on_new_thread
from headrace.coordinator.scheduling.jobs import POSITION_TIMEOUT_S
from headrace.errors import HeadraceError, StorageError
from headrace.protocol.messages.job import JobPosition
from headrace.protocol.messages.source import PinnedFile
from headrace.protocol.messages.status import JobStatus
from headrace.table.commit.job_fence import fence_job
from headrace.table.commit.job_order import backdate_position, read_position
from headrace.table.commit.job_result import (
    list_deleted_ids,
    read_job_totals,
    restore_result,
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


async def load_position(command: ReadPosition, stop: threading.Event) -> events.JobEvent:
    """Return the result of `command`. This waits through an outage, until `stop` is set."""

    def read_table() -> JobPosition:
        store = TableStore(command.spec.table_uri, stop=stop)
        position = read_position(store, command.position)
        if time.time() < (position.submit_time_s or 0) + POSITION_TIMEOUT_S / 2:
            return position  # The submission has not been confirmed yet.
        return backdate_position(store, command.job_id, position)

    try:
        position = await run_on_new_thread("headrace-position", read_table)
    except Exception as error:
        return events.OperationFailed(time.monotonic(), command.job_id, describe_error(error))
    return events.PositionRead(time.monotonic(), command.job_id, position)


async def load_pinned_files(command: PinManifest) -> events.JobEvent:
    def read_manifest() -> tuple[list[PinnedFile], str]:
        import_storage_class()
        from headrace.sources.manifest_files import pin_manifest
        from headrace.sources.pinning import check_unmodified

        # No submission is confirmed without its manifest before `POSITION_TIMEOUT_S`. Half of
        # that tolerates a skew of the store's clock in both directions.
        max_modified_s = (command.submit_time_s or math.inf) + POSITION_TIMEOUT_S / 2
        files: list[PinnedFile] = []
        try:
            files = pin_manifest(command.source, may_copy=command.may_copy)
            if time.time() > max_modified_s:
                check_unmodified(files, max_modified_s)
        except HeadraceError as error:
            return files, str(error)  # Without `files`, the manifest is read when the job starts.
        return files, ""

    try:
        files, message = await run_on_new_thread("headrace-manifest", read_manifest)
    except Exception as error:
        return events.OperationFailed(time.monotonic(), command.job_id, describe_error(error))
    return events.ManifestPinned(time.monotonic(), command.job_id, files, message)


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


async def restore_cancellation(status: JobStatus, stop: threading.Event) -> None:
    """Store `status` in its table once that is available, unless `stop` is set before."""
    with suppress(Exception):  # `--state` has the result, and `save_result` has logged the cause.
        await run_on_new_thread(
            "headrace-result",
            lambda: restore_result(TableStore(status.table_uri, stop=stop), status),
        )


async def store_cancellation(command: SaveJob, stop: threading.Event) -> None:
    """Repeat the write of `save_result` until the store accepts it, or `stop` is set."""

    def write_table() -> None:
        status, table_uri = command.record.final_status, command.table_uri
        assert status is not None and table_uri is not None
        while not stop.is_set():
            try:
                write_result(TableStore(table_uri, stop=stop), status, command.epoch)
                return
            except (StorageError, OSError):
                stop.wait(_RETRY_INTERVAL_S)

    with suppress(Exception):  # No job can run on that table, and `save_result` has logged why.
        await run_on_new_thread("headrace-result", write_table)


async def save_result(command: SaveJob) -> bool:
    """Store the final status in the job's table, and return whether that makes it durable."""
    status, table_uri = command.record.final_status, command.table_uri
    if status is None or table_uri is None:
        return False

    def write_table() -> bool:
        store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
        return write_result(store, status, command.epoch)

    try:
        return await run_on_new_thread("headrace-result", write_table)
    except Exception as error:
        text = describe_error(error)
        logger.warning("cannot store the result of job %s in its table: %s", status.job_id, text)
        return False
