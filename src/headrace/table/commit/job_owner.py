"""The writer that has opened a table last, as its log records it."""

from typing import NamedTuple

from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.commit.records import (
    EPOCH_TRANSACTION,
    OWNER_TRANSACTION,
    compute_file_digest,
    get_record_epoch,
)
from headrace.table.delta.actions import Action, build_transaction_action
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore, run_concurrently

_TRANSACTIONS = (EPOCH_TRANSACTION, OWNER_TRANSACTION, "headrace.ticket", "headrace.minTicket")


class Writer(NamedTuple):
    """Each field is 0 if the log lacks it."""

    epoch: int
    # The digest of its job id.
    owner: int
    ticket: int
    # No lower ticket may open the table. It is below `ticket` until a job has committed an outcome.
    min_ticket: int

    def build_actions(self) -> list[Action]:
        return list(map(build_transaction_action, _TRANSACTIONS, self))


def compute_owner(job_id: str) -> int:
    return compute_file_digest([job_id]) >> 1


def get_last_writer(log: DeltaLog) -> Writer:
    return Writer(*(log.state.transactions.get(name, 0) for name in _TRANSACTIONS))


def get_last_epoch(log: DeltaLog, chain: RecordChain | None) -> int:
    return max(get_last_writer(log).epoch, get_record_epoch(chain.last_object_id) if chain else 0)


def fence_job(store: TableStore, job_id: str, epoch: int) -> int:
    """Commit a new epoch if the job owns the table with one above `epoch`, and return the higher.

    A log entry that another coordinator still has in flight then loses its put-if-absent.
    """
    log, error_table, owner = DeltaLog(store), ErrorTable(store), compute_owner(job_id)
    run_concurrently([log.refresh, error_table.log.refresh])
    while (writer := get_last_writer(log)).owner == owner and writer.epoch > epoch:
        next_epoch = get_last_epoch(log, load_chain(store, log, error_table.record_id)) + 1
        if log.try_append("CANCEL JOB", writer._replace(epoch=next_epoch).build_actions()):
            return next_epoch
    return epoch
