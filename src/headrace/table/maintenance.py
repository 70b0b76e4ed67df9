"""Deletion of unused files, which is safe while a job writes the table."""

import math
import re
from collections.abc import Iterator
from contextlib import contextmanager

from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from headrace.errors import ConfigurationError, TableError
from headrace.storage.store import ObjectInfo, get_delta_location
from headrace.storage.uri import join_uri, redact_text
from headrace.table.actions import RemoveFile, get_timestamp_ms
from headrace.table.compaction import MAX_UNCOMMITTED_AGE_S
from headrace.table.delta_log import DeltaLog
from headrace.table.inspection import TableSnapshot
from headrace.table.layout import (
    COMPACTION_EPOCH,
    DATA_DIRECTORY,
    ERROR_TABLE_DIRECTORY,
    parse_data_epoch,
)
from headrace.table.records import RECORD_ID_TRANSACTION
from headrace.table.table_store import COMMAND_TIMEOUT_S, TableStore

_RETENTION_PROPERTY = "delta.deletedFileRetentionDuration"
_DEFAULT_RETENTION = "interval 1 week"
_UNIT_DURATIONS_S = {
    "nanosecond": 1e-9,
    "microsecond": 1e-6,
    "millisecond": 1e-3,
    "second": 1,
    "minute": 60,
    "hour": 3600,
    "day": 86_400,
    "week": 604_800,
}
_INTERVAL_TERM = rf"\s*(\d+)\s+({'|'.join(_UNIT_DURATIONS_S)})s?"
# Even with a shorter retention, `compact_table` can commit every merged file that it has written.
_MIN_MERGED_FILE_AGE_MS = 3 * MAX_UNCOMMITTED_AGE_S * 1000


def vacuum_table(
    table_uri: str, *, retention_hours: int | None = None, dry_run: bool = False
) -> list[str]:
    """Delete the files that neither table has used for `retention_hours`, and return their paths.

    A file that a job can still commit is never deleted, whatever the retention. The retention
    only protects readers of earlier versions. It defaults to that of each table's properties.
    """
    if retention_hours is not None and retention_hours < 0:
        raise ConfigurationError(f"retention_hours={retention_hours} must not be negative")
    start_ms = get_timestamp_ms()
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    # The listing comes first, so that the snapshot is as fresh as possible at the deletion.
    objects = {
        prefix: store.list_objects(prefix + DATA_DIRECTORY)
        for prefix in ("", f"{ERROR_TABLE_DIRECTORY}/")
    }
    snapshot = TableSnapshot(table_uri, tracks_files=True)
    logs = [log for log in (snapshot.log, snapshot.error_table.log) if log.state.metadata]
    hours_by_log = {
        log: _read_retention_hours(log) if retention_hours is None else retention_hours
        for log in logs
    }
    unused_paths = [
        path
        for log, hours in hours_by_log.items()
        for path in _find_unused_files(
            snapshot, log, objects[log.prefix], start_ms - hours * 3_600_000
        )
    ]
    if not dry_run:
        store.delete(unused_paths)
    for log, hours in hours_by_log.items():
        # VACUUM handles the files that OPTIMIZE wrote, which are outside the data directory.
        with _open_delta_table(join_uri(store.uri, log.prefix)) as table:
            paths = table.vacuum(hours, dry_run, enforce_retention_duration=False)
        unused_paths += [log.prefix + path for path in paths]
    return sorted(set(unused_paths))


def _read_retention_hours(log: DeltaLog) -> int:
    text = log.get_metadata().configuration.get(_RETENTION_PROPERTY, _DEFAULT_RETENTION)
    interval = text.lower().strip().removeprefix("interval")
    if not re.fullmatch(f"(?:{_INTERVAL_TERM})+", interval):
        raise TableError(
            f"{log.display_uri} has {_RETENTION_PROPERTY}={text!r}; expected a value such as "
            "'interval 30 days'. Correct it, or pass --retention-hours."
        )
    terms = re.findall(_INTERVAL_TERM, interval)
    return math.ceil(sum(int(count) * _UNIT_DURATIONS_S[unit] for count, unit in terms) / 3600)


def _find_unused_files(
    snapshot: TableSnapshot, log: DeltaLog, objects: list[ObjectInfo], cutoff_ms: int
) -> Iterator[str]:
    """Yield the `objects` in the data directory of `log` that are unused since `cutoff_ms`."""
    log.get_metadata()  # Under another protocol, the actions could mean something else.
    committed_paths, closed_epoch = set(), 0
    # A head that the log does not point to may still await its commit.
    if snapshot.log.state.transactions.get(RECORD_ID_TRANSACTION) == snapshot.chain.head_id:
        committed_paths = set(snapshot.chain.iterate_file_paths())
        # The error table is written once more after the final commit.
        closed_epoch = snapshot.chain.summary.final_epoch - (log is not snapshot.log)
    for info in objects:
        path = info.path.removeprefix(log.prefix)
        action, epoch = log.state.file_actions.get(path), parse_data_epoch(path)
        if isinstance(action, RemoveFile):
            if (action.deletion_timestamp or 0) <= cutoff_ms:
                yield info.path
        elif action is None and epoch is not None:
            # The log omits both a file whose remove action has expired and an uncommitted one.
            is_pending = epoch > closed_epoch and path not in committed_paths
            if epoch == COMPACTION_EPOCH:
                is_pending = info.modified_s * 1000 > get_timestamp_ms() - _MIN_MERGED_FILE_AGE_MS
            if not is_pending and info.modified_s * 1000 <= cutoff_ms:
                yield info.path


@contextmanager
def _open_delta_table(table_uri: str) -> Iterator[DeltaTable]:
    url, options = get_delta_location(table_uri)
    try:
        yield DeltaTable(url, storage_options=options)
    except (DeltaError, OSError) as error:
        raise TableError(redact_text(f"maintenance of {table_uri} failed: {error}")) from None
