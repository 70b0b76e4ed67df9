"""The order of a table's writers, which is the order of their submission.

A job's `JobPosition` describes the table at its submission. The job may open the table only if
every writer since then was submitted earlier. It suffices to check the last writer: an earlier job
has passed the same check from an earlier position.
"""

import math
import time
from typing import NamedTuple

from msgspec.structs import replace

from headrace.protocol.messages.job import JobPosition
from headrace.storage.store import ObjectInfo
from headrace.table.commit.error_table import ErrorTable
from headrace.table.commit.job_marker import MARKER_DIRECTORY, Marker, read_marker
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.commit.records import (
    EPOCH_TRANSACTION,
    OWNER_TRANSACTION,
    compute_file_digest,
    get_record_epoch,
)
from headrace.table.delta.actions import Action, build_transaction_action
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore, run_concurrently

# The error of a time that is derived from an object's modification time.
_STORE_TIME_TOLERANCE_S = 2.0


class Writer(NamedTuple):
    epoch: int
    # The digest of its job id, or None if that is unknown.
    owner: int | None


def compute_owner(job_id: str) -> int:
    return compute_file_digest([job_id]) >> 1


def build_owner_actions(epoch: int, owner: int) -> list[Action]:
    return [
        build_transaction_action(EPOCH_TRANSACTION, epoch),
        build_transaction_action(OWNER_TRANSACTION, owner),
    ]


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
    markers, submit_time_s = _list_markers(store), position.submit_time_s
    marker = markers.get(position.last_owner)
    if submit_time_s is None and not (marker and marker.size_bytes == 0):
        # Only format version 1 recorded no time. Its writers all left an empty marker.
        submit_time_s = -math.inf
    elif submit_time_s is None:
        own_marker = markers.get(compute_owner(job_id))
        submit_time_s = own_marker.modified_s if own_marker else math.inf
    if (marker.modified_s if marker else _read_last_record_time(store)) > submit_time_s:
        return replace(position, epoch=0, last_owner=None)
    return position


def build_marker(log: DeltaLog, position: JobPosition) -> Marker:
    """Return the marker that enforces `position` on the table of `log`."""
    assert position.epoch is not None
    is_same_table = log.state.metadata and log.state.metadata.id == position.table_id
    return Marker(
        epoch=position.epoch if is_same_table else 0,
        predecessors=list(map(compute_owner, position.predecessor_ids)),
        last_owner=position.last_owner,
        submit_time_s=position.submit_time_s,
        write_time_s=time.time(),
    )


def is_later_writer(store: TableStore, writer: Writer, owner: int, marker: Marker) -> bool:
    """Return whether `writer` may be a later submission than the job of `owner` and `marker`."""
    if writer.owner in (None, owner, marker.last_owner, *marker.predecessors):
        return False
    if writer.epoch <= marker.epoch:
        # With another owner, the table was restored from a backup, and has reused its epochs.
        return marker.last_owner is not None
    return not _was_queued_earlier(store, writer, owner, marker)


def _was_queued_earlier(store: TableStore, writer: Writer, owner: int, marker: Marker) -> bool:
    """Return whether `writer` was waiting in another cluster when the job was submitted.

    The coordinators' clocks must say so, and the store's clock must not contradict them.
    """
    markers = _list_markers(store)
    if marker.submit_time_s is None or not {owner, writer.owner} <= markers.keys():
        return False
    own_info, other_info = markers[owner], markers[writer.owner]
    other = read_marker(store, other_info.path)
    if other is None or other.submit_time_s is None:
        return False
    if other.epoch > marker.epoch or owner in (other.last_owner, *other.predecessors):
        return False
    skew_s = marker.write_time_s - own_info.modified_s - other.write_time_s + other_info.modified_s
    return marker.submit_time_s - other.submit_time_s > max(skew_s - _STORE_TIME_TOLERANCE_S, 0)


def _list_markers(store: TableStore) -> dict[int | None, ObjectInfo]:
    """Return the markers by the owner digest of their job."""
    objects = store.list_objects(MARKER_DIRECTORY)
    return {compute_owner(info.path.rpartition("/")[2]): info for info in objects}


def _read_last_record_time(store: TableStore) -> float:
    """A deletion by an earlier release has left no marker, but a record."""
    objects = store.list_objects(PROGRESS_DIRECTORY)
    return max((info.modified_s for info in objects if info.path.endswith(".record")), default=0.0)
