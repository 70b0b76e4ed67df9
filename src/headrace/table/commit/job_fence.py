"""Stops the commits of a job's earlier coordinators without opening its table."""

from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.job_order import (
    build_owner_actions,
    compute_owner,
    get_last_epoch,
    get_last_writer,
)
from headrace.table.commit.record_chain import load_chain
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore, run_concurrently


def fence_job(store: TableStore, job_id: str, epoch: int) -> int:
    """Commit a new epoch if the job owns the table with one above `epoch`, and return the higher.

    A log entry that another coordinator still has in flight then loses its put-if-absent.
    """
    log, error_table, owner = DeltaLog(store), ErrorTable(store), compute_owner(job_id)
    run_concurrently([log.refresh, error_table.log.refresh])
    while (writer := get_last_writer(log, None)).owner == owner and writer.epoch > epoch:
        next_epoch = get_last_epoch(log, load_chain(store, log, error_table.record_id)) + 1
        if log.try_append("CANCEL JOB", build_owner_actions(next_epoch, owner)):
            return next_epoch
    return epoch
