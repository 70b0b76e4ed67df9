"""The order of a table's writers, which is the order of their submission.

A job's `JobPosition` describes the table at its submission. The job may open the table only if
every writer since then was submitted earlier. It suffices to check the last writer: an earlier job
has passed the same check from an earlier position.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from headrace.protocol.job import JobPosition
from headrace.storage.store import ObjectInfo
from headrace.table.delta_log import DeltaLog
from headrace.table.error_table import ErrorTable
from headrace.table.job_marker import MARKER_DIRECTORY, Marker
from headrace.table.record_chain import RecordChain, load_chain
from headrace.table.records import (
    EPOCH_TRANSACTION,
    OWNER_TRANSACTION,
    compute_file_digest,
    get_record_epoch,
)
from headrace.table.table_store import TableStore, run_concurrently


class Writer(NamedTuple):
    epoch: int
    # The digest of its job id, or None if that is unknown.
    owner: int | None


def compute_owner(job_id: str) -> int:
    return compute_file_digest([job_id]) >> 1


def get_last_writer(log: DeltaLog, chain: RecordChain | None) -> Writer:
    """Prefer the log, but use the records if it has lost its transactions or has no owner."""
    transactions = log.state.transactions
    epoch, owner = transactions.get(EPOCH_TRANSACTION, 0), transactions.get(OWNER_TRANSACTION)
    if chain and chain.summary.job_id:
        record_epoch = get_record_epoch(chain.head_id)
        if owner is None or epoch < record_epoch:
            return Writer(record_epoch, compute_owner(chain.summary.job_id))
    return Writer(epoch, owner)


def get_last_epoch(log: DeltaLog, chain: RecordChain | None) -> int:
    record_epoch = get_record_epoch(chain.last_object_id) if chain else 0
    return max(log.state.transactions.get(EPOCH_TRANSACTION, 0), record_epoch)


def read_position(store: TableStore, position: JobPosition) -> JobPosition:
    """Return `position` with the table's current state. This writes nothing."""
    log, error_table = DeltaLog(store), ErrorTable(store)
    run_concurrently([log.refresh, error_table.log.refresh])
    if log.state.version < 0:
        return replace(position, epoch=0)
    table_id = log.get_metadata().id
    writer = get_last_writer(log, load_chain(store, log, error_table.record_id))
    return replace(position, epoch=writer.epoch, table_id=table_id, last_owner=writer.owner)


def backdate_position(store: TableStore, job_id: str, position: JobPosition) -> JobPosition:
    """Exclude the last writer from `position` if it has opened the table since the submission.

    This is for a position that was read after the submission had been confirmed. Only the times of
    the markers can then order the two.
    """
    if position.last_owner in (None, *map(compute_owner, [job_id, *position.predecessor_ids])):
        return position
    markers: dict[int | None, ObjectInfo] = {
        compute_owner(info.path.rpartition("/")[2]): info
        for info in store.list_objects(MARKER_DIRECTORY)
    }
    submit_time_s = position.submit_time_s
    if submit_time_s is None:
        own_marker = markers.get(compute_owner(job_id))
        submit_time_s = own_marker.modified_s if own_marker else math.inf
    if (marker := markers.get(position.last_owner)) and marker.modified_s > submit_time_s:
        return replace(position, epoch=0, last_owner=None)
    return position


def build_marker(log: DeltaLog, position: JobPosition) -> Marker:
    """Return the marker that enforces `position` on the table of `log`."""
    assert position.epoch is not None
    predecessors = list(map(compute_owner, position.predecessor_ids))
    if position.last_owner is not None:
        predecessors.append(position.last_owner)  # Its coordinator may restart and open it again.
    is_same_table = log.state.metadata and log.state.metadata.id == position.table_id
    return Marker(position.epoch if is_same_table else 0, predecessors)
