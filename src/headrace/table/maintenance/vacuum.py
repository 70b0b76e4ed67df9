"""Deletion of unused files, which is safe while a job writes the table."""

import math
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import compress

import msgspec
import numpy as np

from headrace.errors import ConfigurationError, TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.store import ObjectInfo
from headrace.table.commit.error_table import BASE_COLUMN_TYPES
from headrace.table.commit.job_owner import compute_owner, get_last_writer
from headrace.table.commit.job_result import has_job_ended
from headrace.table.commit.records import Outcome, get_record_epoch
from headrace.table.delta.actions import RemoveFile, build_transaction_action, get_timestamp_ms
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.layout import COMPACTION_EPOCH, LAST_USE_PATH, parse_data_epoch
from headrace.table.delta.log_truncation import truncate_log
from headrace.table.delta.retention import (
    FILE_RETENTION_PROPERTY,
    LOG_RETENTION_PROPERTY,
    read_retention_ms,
)
from headrace.table.delta.table_store import COMMAND_TIMEOUT_S, TableStore
from headrace.table.index.rows import hash_paths
from headrace.table.index.search import SortedIndex, search_index
from headrace.table.maintenance.compaction import VACUUM_CUTOFF_TRANSACTION
from headrace.table.maintenance.stored_objects import erase_stored_objects
from headrace.table.reading.data_files import open_file
from headrace.table.reading.inspection import TableSnapshot
from headrace.table.repair.missing_files import MISSING_FILE_REMEDY, check_exists
from headrace.table.schema.table_schema import ENGINE_COLUMNS
from headrace.table.writing.part_names import parse_part_paths

# The name that `deltalake` and Spark give a data file.
_FOREIGN_FILE_PATTERN = re.compile(r"part-[^/]*\.parquet")
# Other Delta writers rely on VACUUM to keep their uncommitted files for this long.
_MIN_FOREIGN_FILE_AGE_MS = 7 * 86_400 * 1000
_NONCE_TRANSACTION = "headrace.vacuumNonce"


def vacuum_table(
    table_uri: str, *, retention_hours: int | None = None, dry_run: bool = False
) -> list[str]:
    """Delete the files that neither table has used for `retention_hours`, and return their paths.

    The objects that `store_files` stored for deleted inputs follow, as URIs.

    A file that a job can still commit is never deleted, whatever the retention. The retention
    protects readers of earlier versions, and the uncommitted work of a compaction. It
    defaults to that of each table's properties.
    """
    if retention_hours is not None and retention_hours < 0:
        raise ConfigurationError(f"retention_hours={retention_hours} must not be negative")
    if not dry_run:
        _publish_deletions(TableSnapshot(table_uri))
    start_ms = get_timestamp_ms()
    store = TableStore(table_uri, timeout_s=COMMAND_TIMEOUT_S)
    # The listing comes first, so that the snapshot is as fresh as possible at the deletion.
    objects = store.list_objects("")
    missing_paths: set[str] = set()
    while True:
        snapshot = TableSnapshot(table_uri, tracks_files=True)
        try:
            plan = _VacuumPlan(snapshot, objects, retention_hours, start_ms)
            deleted_ids = snapshot.list_unapplied_deletions()
        except ObjectNotFoundError:
            if snapshot.log.refresh_if_behind():  # The records have been pruned meanwhile.
                continue
            raise
        if paths := _list_missing_files(snapshot, objects):
            if missing_paths.isdisjoint(paths):
                # A commit may have replaced them since, and another vacuum deleted them.
                missing_paths.update(paths)
                continue
            raise TableError(
                f"{store.display_uri} is incomplete: it lacks {len(paths):,} files, "
                f"such as {paths[0]}. Nothing was deleted, because the repair may "
                f"need files of earlier versions. {MISSING_FILE_REMEDY}"
            )
        if deleted_ids:
            raise TableError(
                f"{store.display_uri} still has {len(deleted_ids):,} deleted inputs, because its "
                "log was copied before their deletion. Run a job or a deletion, and vacuum again."
            )
        compute_cutoff = partial(_compute_cutoff, retention_hours, start_ms)
        if not dry_run:
            log_cutoffs_s = {
                log: compute_cutoff(log, [FILE_RETENTION_PROPERTY, LOG_RETENTION_PROPERTY])
                for log in (snapshot.log, snapshot.error_table.log)
                if log.state.metadata
            }
            if not plan.try_execute():
                continue
            for log, cutoff_s in log_cutoffs_s.items():
                truncate_log(store, log, cutoff_s)
        cutoff_s = compute_cutoff(snapshot.log, [FILE_RETENTION_PROPERTY])
        return sorted(plan.expired_paths) + erase_stored_objects(store, cutoff_s, dry_run=dry_run)


def _publish_deletions(snapshot: TableSnapshot) -> None:
    """Remove the error entries of a deletion that was killed after its commit."""
    chain, error_table = snapshot.chain, snapshot.error_table
    has_deletion = any(
        entry.outcome == Outcome.NONE
        for record_id, change in chain.changes.items()
        for entry in change.entries
        if record_id > error_table.record_id
    )
    if has_deletion and snapshot.has_committed_head:
        with suppress(ObjectNotFoundError):  # The plan finds out why a file is missing.
            error_table.publish_changes(chain, get_record_epoch(chain.head_id))


def _compute_cutoff(
    retention_hours: int | None, start_ms: int, log: DeltaLog, property_names: Iterable[str]
) -> float:
    """Return the Unix time at which the retention begins, by default the longest of those named."""
    if retention_hours is not None:
        return start_ms / 1000 - retention_hours * 3600 if retention_hours else math.inf
    return (start_ms - max(_read_retention_ms(log, name) for name in property_names)) / 1000


def _list_missing_files(snapshot: TableSnapshot, objects: list[ObjectInfo]) -> list[str]:
    """Return the live files within the table that do not exist. `objects` precedes `snapshot`."""
    paths = {
        log.prefix + path
        for log in (snapshot.log, snapshot.error_table.log)
        for path in log.state.iterate_active_paths()
        if parse_data_epoch(path) is not None or "/" not in path
    }
    paths.difference_update(info.path for info in objects)
    return sorted(path for path in paths if not check_exists(snapshot.store, path))


def _list_unused_parts(snapshot: TableSnapshot, objects: list[ObjectInfo]) -> list[str]:
    """Return the stored parts of the jobs that have ended or were fenced. No reader needs one."""
    parts = parse_part_paths(info.path for info in objects)
    writer = get_last_writer(snapshot.log)
    running_ids = {
        job_id
        for job_id in {item.job_id for item in parts}
        if compute_owner(job_id) == writer.owner
        and not has_job_ended(snapshot.store, job_id, writer)
    }
    return [item.path for item in parts if item.job_id not in running_ids]


class _VacuumPlan:
    """Selects those of `objects` that `snapshot` has not used for the retention."""

    def __init__(
        self,
        snapshot: TableSnapshot,
        objects: list[ObjectInfo],
        retention_hours: int | None,
        start_ms: int,
    ) -> None:
        self.expired_paths: list[str] = []
        self._snapshot = snapshot
        self._start_ms = start_ms
        # The value for VACUUM_CUTOFF_TRANSACTION, or 0 if no merged file needs one.
        self._merge_cutoff_s = 0
        self._uncommitted_merges: set[str] = set()
        # The content of LAST_USE_PATH: the unused files that outlive their remove actions.
        self._last_use_times_ms: dict[str, int] | None = None
        for log in (snapshot.log, snapshot.error_table.log):
            if log.state.metadata:
                self._select_files(log, objects, retention_hours)
        self.expired_paths += _list_unused_parts(snapshot, objects)

    def try_execute(self) -> bool:
        """Delete `expired_paths`, or return False if the plan must be made again."""
        store, state = self._snapshot.store, self._snapshot.log.state
        self._snapshot.check_not_restored()
        if self._merge_cutoff_s > state.transactions.get(VACUUM_CUTOFF_TRANSACTION, 0):
            log = DeltaLog(store, nonce_transaction=_NONCE_TRANSACTION)
            log.set_state(state)
            action = build_transaction_action(VACUUM_CUTOFF_TRANSACTION, self._merge_cutoff_s)
            if not log.try_append("VACUUM", [action]):
                return False
        if self._last_use_times_ms is not None:
            store.put(LAST_USE_PATH, msgspec.json.encode(self._last_use_times_ms))
        store.delete(self.expired_paths, self._snapshot.check_not_restored)
        if self._snapshot.has_committed_head:  # Earlier records have deleted error entries.
            self._snapshot.chain.prune_objects(before_attempt=self._snapshot.check_not_restored)
        return True

    def _select_files(
        self, log: DeltaLog, objects: list[ObjectInfo], retention_hours: int | None
    ) -> None:
        log.get_metadata()  # Under another protocol, the actions could mean something else.
        if retention_hours is None:
            retention_ms = table_retention_ms = _read_retention_ms(log)
        else:
            retention_ms, table_retention_ms = retention_hours * 3_600_000, 0
            with suppress(TableError):
                table_retention_ms = _read_retention_ms(log)
        # A file without a remove action is only known to be unused for the table's retention.
        is_extended = retention_ms > table_retention_ms
        recorded_times_ms = _read_last_use_times(self._snapshot.store) if is_extended else {}
        kept_times_ms = {}
        for info, removal_time_ms in self._iterate_unused_files(log, objects):
            last_use_ms = removal_time_ms
            if last_use_ms is None and is_extended:
                last_use_ms = recorded_times_ms.get(info.path, self._start_ms)
            elif last_use_ms is None:
                last_use_ms = int(info.modified_s * 1000)
            if last_use_ms <= self._start_ms - retention_ms:
                self.expired_paths.append(info.path)
                if info.path in self._uncommitted_merges:
                    # A listing and `stat` may round the time differently.
                    cutoff_s = math.ceil(info.modified_s) + 1
                    self._merge_cutoff_s = max(self._merge_cutoff_s, cutoff_s)
            else:
                kept_times_ms[info.path] = last_use_ms
        if is_extended:
            self._last_use_times_ms = (self._last_use_times_ms or {}) | kept_times_ms

    def _iterate_unused_files(
        self, log: DeltaLog, objects: list[ObjectInfo]
    ) -> Iterator[tuple[ObjectInfo, int | None]]:
        """Yield the files of `log` that no commit can add, and the times of their removal."""
        # The log omits both a file whose remove action has expired and an uncommitted one.
        unnamed_objects: dict[str, ObjectInfo] = {}
        for info in (info for info in objects if info.path.startswith(log.prefix)):
            path = info.path.removeprefix(log.prefix)
            if isinstance(action := log.state.file_actions.get(path), RemoveFile):
                yield info, action.deletion_timestamp or 0
            elif action is None and (parse_data_epoch(path) is not None or path[0] != "_"):
                unnamed_objects[path] = info
        committed_paths, closed_epoch = self._find_committed_files(log, list(unnamed_objects))
        for path, info in unnamed_objects.items():
            epoch, age_ms = parse_data_epoch(path), self._start_ms - info.modified_s * 1000
            if path in committed_paths:
                yield info, None
            elif epoch is None:
                if age_ms >= _MIN_FOREIGN_FILE_AGE_MS and self._is_foreign_file(log, path, info):
                    yield info, None
            elif epoch == COMPACTION_EPOCH:
                self._uncommitted_merges.add(info.path)
                yield info, None
            elif epoch <= closed_epoch:
                yield info, None

    def _is_foreign_file(self, log: DeltaLog, path: str, info: ObjectInfo) -> bool:
        """Return whether another Delta writer made the file for `log`. A user's own must stay."""
        creation_time_ms = log.get_metadata().created_time or math.inf
        if not _FOREIGN_FILE_PATTERN.fullmatch(path) or info.modified_s * 1000 <= creation_time_ms:
            return False
        with suppress(TableError, ObjectNotFoundError):
            with open_file(self._snapshot.store, info.path) as file:
                names = set(file.schema_arrow.names)
            return names.issuperset(BASE_COLUMN_TYPES if log.prefix else ENGINE_COLUMNS)
        return False

    def _find_committed_files(self, log: DeltaLog, paths: list[str]) -> tuple[set[str], int]:
        """Return those of `paths` that were live, and the last epoch that can add no file."""
        snapshot, chain = self._snapshot, self._snapshot.chain
        if not (paths and snapshot.has_committed_head):
            return set(), 0
        if log is not snapshot.log:
            # The error table is written once more after the final commit.
            open_epoch = chain.summary.final_epoch
            if snapshot.error_table.is_behind(chain):  # Entries that `log` lacks may add files.
                open_epoch = min(open_epoch, get_record_epoch(snapshot.error_table.record_id))
            return set(), open_epoch - 1
        file_rows = search_index(snapshot.store, chain, SortedIndex.read_file_rows, None, set())
        is_indexed = np.isin(hash_paths(paths), file_rows["key"].to_numpy())
        # The index of format version 1 names no file.
        committed_paths = {*compress(paths, is_indexed), *chain.iterate_file_paths()}
        return committed_paths, chain.summary.final_epoch


def _read_last_use_times(store: TableStore) -> dict[str, int]:
    """Without the object, unused files are only kept for longer."""
    try:
        return msgspec.json.decode(store.read(LAST_USE_PATH), type=dict[str, int])
    except (ObjectNotFoundError, msgspec.DecodeError):
        return {}


def _read_retention_ms(log: DeltaLog, name: str = FILE_RETENTION_PROPERTY) -> int:
    return read_retention_ms(log.get_metadata().configuration, name, log.display_uri)
