"""The order of a table's jobs and deletions, which is that of their tickets.

A ticket is the next free number in `_headrace/tickets/`, taken with put-if-absent. No number is
skipped, so a search finds the last one without a listing. See journal/job-tickets.md.
"""

import time
from collections.abc import Sequence

import msgspec

from headrace.errors import FencedError
from headrace.protocol.messages.admission import Admission
from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.job_marker import Marker, read_marker
from headrace.table.commit.job_owner import Writer, compute_owner, get_last_writer
from headrace.table.commit.job_result import (
    check_no_result,
    has_job_ended,
    has_tickets,
    is_job_cancelled,
)
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.commit.records import RECORD_ID_TRANSACTION, get_record_epoch
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import build_ticket_path
from headrace.table.delta.table_store import TableStore, run_concurrently

# How long a job waits for a later one to commit or end. The later one's coordinator may be gone.
BUSY_TIMEOUT_S = 600.0
_POLL_INTERVAL_S = 1.0


class TableBusyError(FencedError):
    """A later job has opened the table, but has neither committed an outcome nor ended."""


class _Ticket(msgspec.Struct):
    job_id: str
    # Every lower ticket had ended or lost the table when this one was taken.
    first_unfinished: int


def take_ticket(store: TableStore, job_id: str, *, must_exist: bool = False) -> tuple[int, bool]:
    """Return the job's new ticket, and whether a lower one is unfinished.

    `must_exist` refuses a directory that has neither a table nor a job that may create one.
    """
    writer = _load_writer(store, must_exist=must_exist)
    number = writer.ticket
    while True:
        number = _find_last_ticket(store, number) + 1
        ticket = _Ticket(job_id, _find_first_unfinished(store, writer, number - 1))
        is_new = store.put_if_absent(build_ticket_path(number), msgspec.json.encode(ticket))
        if is_new or _read_job_id(store, number) == job_id:  # The reply may have been lost.
            return number, ticket.first_unfinished < number


def check_tickets(store: TableStore) -> None:
    """Raise `TableError` if `take_ticket` would. This writes nothing."""
    writer = _load_writer(store)
    _find_first_unfinished(store, writer, _find_last_ticket(store, writer.ticket))


def find_cancelled_owner(store: TableStore) -> str | None:
    """Return the job that has opened the table last, if it was cancelled."""
    job_id = _read_job_id(store, _load_writer(store).ticket)
    return job_id if job_id and is_job_cancelled(store, job_id) else None


def wait_for_table(
    store: TableStore,
    job_id: str,
    ticket: int,
    other_tickets: Sequence[tuple[TableStore, int]] = (),
) -> bool:
    """Wait until `check_order` passes, and return whether a lower ticket is unfinished.

    `other_tickets` are those of the job in its other tables, where the later job may wait for it.

    Raises:
        JobEndedError: The table holds the job's result.
        FencedError: The job can no longer open the table.
    """
    deadline_s = time.monotonic() + BUSY_TIMEOUT_S
    while True:
        writer = _load_writer(store)
        check_no_result(store, job_id, [item[0] for item in other_tickets])
        try:
            _check_ticket(store, writer, job_id, ticket)
            return _find_first_unfinished(store, writer, ticket - 1) < ticket
        except TableBusyError as error:
            later_id = _read_job_id(store, writer.ticket) or ""
            if any(later_id in _list_predecessors(*item) for item in other_tickets):
                raise FencedError(describe_opposite_tickets(later_id)) from None
            if time.monotonic() >= deadline_s or store.stop.wait(_POLL_INTERVAL_S):
                raise FencedError(str(error)) from None


def check_order(
    store: TableStore, log: DeltaLog, chain: RecordChain | None, job_id: str, marker: Marker
) -> Writer:
    """Return the table's last writer, or raise `FencedError` if the job would undo its commits."""
    writer = _recover_writer(store, log, chain)
    if marker.ticket:
        _check_ticket(store, writer, job_id, marker.ticket)
    elif writer.ticket or marker.precedes_writer(get_last_writer(log), compute_owner(job_id)):
        raise FencedError(describe_takeover(store, writer))
    return writer


def build_marker(log: DeltaLog, admission: Admission, *, is_tentative: bool) -> Marker:
    is_same_table = log.state.metadata and log.state.metadata.id == admission.table_id
    return Marker(
        ticket=admission.ticket,
        is_tentative=is_tentative,
        epoch=admission.epoch and (admission.epoch if is_same_table else 0),
        predecessors=list(map(compute_owner, admission.predecessor_ids)),
        last_owner=admission.last_owner,
    )


def describe_takeover(store: TableStore, writer: Writer) -> str:
    return (
        f"a newer job has taken over {store.display_uri}, or inputs were deleted from it "
        f"(its epoch is {writer.epoch}). Submit this job again if its manifest is still current."
    )


def describe_opposite_tickets(other_job_id: str) -> str:
    return (
        f"job {other_job_id} was submitted at the same time, and precedes this job in one of its "
        "tables but follows it in another, so each would wait for the other. Submit this job again "
        "if its manifest is still current."
    )


def _list_predecessors(store: TableStore, number: int) -> list[str | None]:
    """Return the jobs that may have been unfinished when the ticket `number` was taken."""
    first_number = ticket.first_unfinished if (ticket := _read_ticket(store, number)) else number
    return [_read_job_id(store, earlier) for earlier in range(first_number, number)]


def _check_ticket(store: TableStore, writer: Writer, job_id: str, number: int) -> None:
    if number < writer.min_ticket:
        raise FencedError(describe_takeover(store, writer))
    if _read_job_id(store, number) != job_id:
        raise FencedError(
            f"{store.display_uri} was deleted or replaced after this job was submitted: it lacks "
            f"the job's ticket, {build_ticket_path(number)}. Submit this job again if its manifest "
            "is still current."
        )
    if number < writer.ticket and _is_unfinished(store, writer, writer.ticket):
        raise TableBusyError(describe_takeover(store, writer))


def _load_writer(store: TableStore, *, must_exist: bool = False) -> Writer:
    log, error_table = DeltaLog(store), ErrorTable(store)
    run_concurrently([log.refresh, error_table.log.refresh])
    chain = None
    if log.state.version >= 0 or (must_exist and not has_tickets(store)):
        log.get_metadata()  # It refuses another program's table.
        if log.state.transactions.get(RECORD_ID_TRANSACTION, 0) < max(error_table.record_id, 1):
            chain = load_chain(store, log, error_table.record_id)
    return _recover_writer(store, log, chain)


def _recover_writer(store: TableStore, log: DeltaLog, chain: RecordChain | None) -> Writer:
    """Prefer the log, but use the records if it has lost its transactions or is older."""
    writer = get_last_writer(log)
    if chain and (job_id := chain.summary.job_id):
        epoch = get_record_epoch(chain.head_id)
        if writer.epoch < epoch and (marker := read_marker(store, job_id)):
            ticket = max(marker.ticket, writer.min_ticket)
            return Writer(epoch, compute_owner(job_id), ticket, ticket)
    return writer


def _find_last_ticket(store: TableStore, number: int) -> int:
    """Return the last ticket, which is at least `number`, in a logarithmic number of reads."""
    step = 1
    while _read_ticket(store, number + step):
        number, step = number + step, 2 * step
    while step := step // 2:
        if _read_ticket(store, number + step):
            number += step
    return number


def _find_first_unfinished(store: TableStore, writer: Writer, last_number: int) -> int:
    """Return the lowest unfinished ticket up to `last_number`, or else `last_number + 1`."""
    last_ticket = _read_ticket(store, last_number)
    number = max(writer.min_ticket, last_ticket.first_unfinished if last_ticket else 1)
    while number <= last_number and not _is_unfinished(store, writer, number):
        number += 1
    return number


def _is_unfinished(store: TableStore, writer: Writer, number: int) -> bool:
    job_id = _read_job_id(store, number)
    return job_id is not None and not has_job_ended(store, job_id, writer)


def _read_job_id(store: TableStore, number: int) -> str | None:
    return ticket.job_id if (ticket := _read_ticket(store, number)) else None


def _read_ticket(store: TableStore, number: int) -> _Ticket | None:
    return store.read_json(build_ticket_path(number), _Ticket) if number else None
