"""The final status of a job that succeeded or was cancelled, stored in each of its tables.

With it, no coordinator runs the job again: neither one with an outdated `--state`, nor one that was
superseded, nor one to which a client submits the job again.
"""

from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from headrace.errors import TableError
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.protocol.messages.status import JobStatus
from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.job_owner import Writer, compute_owner, get_last_writer
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.commit.records import EPOCH_TRANSACTION, Outcome
from headrace.table.delta.delta_log import DeltaLog, load_snapshot
from headrace.table.delta.layout import PROGRESS_DIRECTORY, build_ticket_path
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.table.repair.missing_files import find_missing_files


class _Result(msgspec.Struct):
    status: JobStatus
    # The version of the table's log after the job's end.
    log_version: int
    # `LogState.nonce` at that version. A restored log can reach it again with other entries.
    log_nonce: int | None = None


class JobEndedError(TableError):
    """The table holds the job's final `status`."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(f"job {status.job_id} has already ended in the state {status.state}")
        self.status = status


def write_result(store: TableStore, status: JobStatus, epoch: int) -> bool:
    """Store `status`, and return whether no other coordinator can be running the job.

    `epoch` is the one with which this coordinator has opened the table, or 0. A coordinator commits
    its epoch and then looks for a result. This function does the reverse, so one sees the other.
    """
    log = DeltaLog(store)
    log.refresh()
    if log.state.version >= 0:
        log.get_metadata()  # It refuses another program's table.
    # An error entry names an input, and must not outlive that input's deletion.
    tables = {uri: replace(item, recent_errors=[]) for uri, item in status.table_statuses.items()}
    status = replace(status, stages=[], recent_errors=[], table_statuses=tables)
    data = msgspec.json.encode(_Result(status, log.state.version, log.state.nonce))
    path = _build_path(status.job_id)
    if not store.put_if_absent(path, data) and store.read(path) != data:
        return False
    if status.state == "succeeded":
        return True
    log.refresh()
    writer = get_last_writer(log)
    return writer.owner != compute_owner(status.job_id) or writer.epoch <= epoch


def write_end(store: TableStore, job_id: str, epoch: int = 0) -> None:
    """Record the end of a job that stores no result: a failed one, or a deletion without a cluster.

    Unlike a result, this stops no coordinator. It holds until the job opens the table after
    `epoch`, which is by default the table's current one.
    """
    if not epoch:
        log = DeltaLog(store)
        log.refresh()
        epoch = get_last_writer(log).epoch
    store.put(f"{_build_path(job_id)}.end", str(epoch).encode())


def has_job_ended(store: TableStore, job_id: str, last_writer: Writer) -> bool:
    if store.read_json(_build_path(job_id), _Result):
        return True
    epoch = store.read_json(f"{_build_path(job_id)}.end", int)
    is_owner = last_writer.owner == compute_owner(job_id)
    return epoch is not None and not (is_owner and last_writer.epoch > epoch)


def is_job_cancelled(store: TableStore, job_id: str) -> bool:
    result = store.read_json(_build_path(job_id), _Result)
    return result is not None and result.status.state == "cancelled"


def has_tickets(store: TableStore) -> bool:
    return store.read_json(build_ticket_path(1), object) is not None


def restore_result(store: TableStore, status: JobStatus) -> None:
    """Store `status` if the table lacks it, as after an outage at the job's end.

    A directory without tickets was deleted, or no client can submit one of its jobs again.
    """
    if has_tickets(store) and not store.read_json(_build_path(status.job_id), _Result):
        write_result(store, status, 0)


def check_no_result(
    store: TableStore, job_id: str, other_stores: Sequence[TableStore] = ()
) -> None:
    """Raise `JobEndedError` if one table holds the job's cancellation, or all hold its success.

    Otherwise delete its results, so that it can open each table again.
    """
    path, stores = _build_path(job_id), (store, *other_stores)
    stored = run_concurrently(partial(item.read_json, path, _Result) for item in stores)
    results = [(item, result) for item, result in zip(stores, stored, strict=True) if result]
    for _, result in results:
        if result.status.state != "succeeded":
            raise JobEndedError(result.status)
    complete_stores = [item for item, result in results if _is_table_complete(item, result)]
    if len(complete_stores) == len(stores):
        raise JobEndedError(results[0][1].status)
    for item in complete_stores:  # No later job must wait for this one unless it resumes.
        write_end(item, job_id)
    for item, _ in results:
        item.delete([path])


def read_job_totals(store: TableStore, job_id: str) -> tuple[int, int, int] | None:
    """Return the job's outputs, error entries and rows, unless another job has committed since."""
    summary = chain.summary if (chain := _load_latest_chain(store)) else None
    if summary is None or summary.job_id != job_id:
        return None
    totals = summary.job_totals
    return totals.committed_count, totals.error_count, totals.row_count


def list_deleted_ids(store: TableStore, job_id: str) -> list[str]:
    """Return the inputs that a deletion had deleted when its coordinator stopped."""
    changes = chain.changes.values() if (chain := _load_latest_chain(store)) else ()
    return [
        input_id
        for change in changes
        for entry in change.entries
        if change.job_id == job_id and entry.outcome == Outcome.NONE
        for input_id in unpack_input_ids(entry.packed_input_ids)
    ]


def _is_table_complete(store: TableStore, result: _Result) -> bool:
    """A backup that was copied during a job can have its result, and lack its commits or files."""
    log, error_table = DeltaLog(store), ErrorTable(store)
    log.set_state(snapshot := load_snapshot(store))
    if snapshot.version < result.log_version or _has_diverged(log, result):
        return False
    error_table.log.refresh()
    if (chain := load_chain(store, log, error_table.record_id)).lost_record_id:
        return False
    epoch = chain.summary.collected_epoch
    states = {"": snapshot, error_table.log.prefix: error_table.log.state}
    return not any(find_missing_files(store, *item, epoch) for item in states.items())


def _has_diverged(log: DeltaLog, result: _Result) -> bool:
    """Return whether the last entry of an owner up to `result.log_version` has another nonce."""
    if result.log_nonce in (None, log.state.nonce):
        return False
    for actions in log.iterate_entries_backwards(result.log_version):
        transactions = {action.txn.app_id: action.txn.version for action in actions if action.txn}
        if result.log_nonce in transactions.values():
            return False
        if EPOCH_TRANSACTION in transactions:
            return True
    return False


def _load_latest_chain(store: TableStore) -> RecordChain | None:
    log = DeltaLog(store)
    log.refresh()
    return load_chain(store, log) if log.state.version >= 0 else None


def _build_path(job_id: str) -> str:
    return f"{PROGRESS_DIRECTORY}/results/{job_id}"
