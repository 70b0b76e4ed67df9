"""The exclusive right to commit to a table. docs/reference/table-format.md describes the protocol.

Modules that import pyarrow are imported on first use, which a job that only appends never reaches.
"""

import logging
import secrets
import tempfile
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from msgspec.structs import replace

from headrace.errors import FencedError, TableError
from headrace.protocol.messages.outcome import DataFile, pack_input_ids
from headrace.protocol.messages.rewrite import RewriteResult, RewriteTask
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.commit.job_marker import Marker, read_marker, write_marker
from headrace.table.commit.job_order import (
    TableBusyError,
    check_order,
    describe_takeover,
    take_ticket,
)
from headrace.table.commit.job_owner import Writer, compute_owner, get_last_epoch, get_last_writer
from headrace.table.commit.job_result import check_no_result
from headrace.table.commit.preparation import PreparedTable
from headrace.table.commit.record_chain import (
    RecordChain,
    find_last_epoch,
    load_chain,
    prune_unlogged_objects,
)
from headrace.table.commit.records import (
    DELETION_TRANSACTION,
    OUTPUT_COUNT_TRANSACTION,
    RECORD_ID_TRANSACTION,
    REPLACEMENT_COUNT_PROPERTY,
    Change,
    IndexEntry,
    compute_file_digest,
    count_added_outputs,
    count_replacements,
    get_record_epoch,
)
from headrace.table.delta.actions import (
    FORMAT_VERSION,
    FORMAT_VERSION_PROPERTY,
    HAS_SCHEMA_PROPERTY,
    Action,
    build_add_action,
    build_create_actions,
    build_properties_action,
    build_remove_action,
    build_transaction_action,
    get_timestamp_ms,
)
from headrace.table.delta.constraints import check_constraints, check_removal_allowed
from headrace.table.delta.delta_log import DeltaLog, LogState, load_snapshot
from headrace.table.delta.layout import LOG_DIRECTORY, PROGRESS_DIRECTORY
from headrace.table.delta.table_store import delete_garbage, run_concurrently
from headrace.table.maintenance.rewrite_pools import RewriteCache, RewritePool, run_in_threads
from headrace.table.maintenance.upkeep import Upkeep
from headrace.table.repair.missing_files import (
    MISSING_FILE_REMEDY,
    list_deleted_error_ids,
    list_unapplied_deletions,
    try_remove_missing_files,
)
from headrace.table.schema.table_schema import ENGINE_COLUMNS, get_declaration

if TYPE_CHECKING:
    from headrace.table.delta.live_files import LiveFiles
    from headrace.table.index.manifest_batches import ManifestBatch
    from headrace.table.index.search import SortedIndex

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Beyond this many actions, the live files are loaded again from a checkpoint, to save memory.
_MAX_FILE_ACTION_COUNT = 100_000


class SameJobFencedError(FencedError):
    """Another coordinator has opened the table for the same job."""


@dataclass
class Draft:
    """A commit that is valid on the current version of the log."""

    change: Change
    # The new files of `change.entries`, and the copies that replace live files, by old path.
    files: list[DataFile] = field(default_factory=list)
    rewrites: dict[str, RewriteResult] = field(default_factory=dict)
    # The Delta schema of the table after the commit. None leaves it unchanged.
    schema: str | None = None


class OwnedTable:
    """A table whose previous owner is fenced.

    The constructor creates the table if there is none, and takes a ticket unless the job has a
    marker. `check_chain` may raise to refuse the table without disturbing a running job. After an
    exception, close the object and open the table again.

    `read_manifest` yields the inputs that the owner processes if they have no valid outcome.
    Without it, the table is not checked for missing files.
    """

    def __init__(
        self,
        table: PreparedTable,
        operation: str,
        job_id: str,
        check_chain: Callable[[RecordChain], object] = lambda chain: None,
        scratch_directory: Path | None = None,
        rewrite_pool: RewritePool | None = None,
        read_manifest: "Callable[[], Iterable[ManifestBatch]] | None" = None,
    ) -> None:
        self.store, self.log, self.error_table = table.store, table.log, table.error_table
        self.scratch_directory = scratch_directory or Path(tempfile.gettempdir())
        # What opening and reconciliation have changed in the table, as sentences for its user.
        self.notices: list[str] = []
        pool = rewrite_pool or partial(run_in_threads, self.store, self.scratch_directory)
        self.rewrites = RewriteCache(pool)
        # A log whose live files are those of the index. The first rewrite loads it.
        self._file_log: DeltaLog | None = None
        self._is_commit_unresolved = False
        self._needs_file_check = False
        # The last version that `check_not_fenced` has examined.
        self._checked_version = 0
        self._read_manifest = read_manifest or tuple
        self.upkeep = Upkeep(self.store, [self.log, self.error_table.log], self.scratch_directory)
        chain = None
        if self.log.state.version >= 0:
            chain = load_chain(
                self.store, self.log, self.error_table.record_id, checks_archives=True
            )
        version = self.log.state.version

        def take_ownership() -> None:
            while (marker := read_marker(self.store, job_id)) is None:
                write_marker(self.store, job_id, Marker(ticket=take_ticket(self.store, job_id)[0]))
            previous = check_order(self.store, self.log, chain, job_id, marker)
            epoch = 0
            if chain:
                check_chain(chain)
                epoch = find_last_epoch(self.store, self.log)
            while True:
                epoch = max(epoch, get_last_epoch(self.log, chain))
                min_ticket = previous.min_ticket if marker.is_tentative else marker.ticket
                self._writer = Writer(epoch + 1, compute_owner(job_id), marker.ticket, min_ticket)
                if self._try_claim_epoch(operation):
                    break
                previous = check_order(self.store, self.log, chain, job_id, marker)
            check_no_result(self.store, job_id)

        repairs = [log.delete_dangling_hint for log in (self.log, self.error_table.log)]
        run_concurrently(
            [self.error_table.create_if_absent, take_ownership, table.delete_probe, *repairs]
        )
        self.epoch = self._writer.epoch
        # The nonce and the version of this owner's last log entry.
        self._nonce, self._entry_version = self.log.state.nonce, self.log.state.version
        if self.log.state.version > version + 1:
            chain = load_chain(
                self.store, self.log, self.error_table.record_id, checks_archives=True
            )
            self._check_ownership()
        self.chain = chain or RecordChain(self.store, self.log, 0)
        self.chain.begin_epoch(self.epoch)
        self._confirmed_epoch = self.chain.summary.final_epoch
        # The deleted inputs whose outcomes the logs may still have. The first commit deletes them.
        self.unapplied_deletion_ids: list[str] = []
        if self.log.state.version > 0:
            self.error_table.log.refresh()  # The previous owner wrote it until it was fenced.
            self.unapplied_deletion_ids = self.retry_on_missing_object(
                partial(list_unapplied_deletions, self.store, self.log, self.chain)
            )
            self._needs_file_check = read_manifest is not None
            if is_resuming := self._is_resuming(job_id):
                self._read_manifest = tuple  # The check comes too late to process any input again.
            elif self._needs_file_check:
                error_log = self.error_table.log
                while self._remove_missing_files(error_log.prefix, error_log.state):
                    error_log.refresh()
            self._publish_errors()
            self.upkeep.update_lagging_index(self.chain)
            error_ids = self.retry_on_missing_object(
                partial(list_deleted_error_ids, self.store, self.chain, self.error_table)
            )
            self.unapplied_deletion_ids = sorted({*self.unapplied_deletion_ids, *error_ids})
            if not is_resuming:
                self.retry_on_missing_object(self._reconcile_files)
            if self.chain.lost_record_id:
                self.retry_on_missing_object(self._stage_unrecorded_errors)
            if (
                self.error_table.find_missed_record(self.chain)
                > self.chain.summary.missed_record_id
            ):
                self.retry_on_missing_object(self._stage_outdated_errors)

    def commit_draft(self, operation: str, build_draft: Callable[[], Draft]) -> None:
        """Commit atomically. `build_draft` runs again whenever another program commits first.

        Raises:
            FencedError: A newer job owns the table. It sees this commit entirely or not at all.
        """
        self._check_ownership()
        if self._is_commit_unresolved:
            raise TableError(f"an earlier commit to {self.log.display_uri} has an unknown outcome")
        is_committed = False
        while not is_committed:
            if self._read_replacement_property() < self.chain.summary.replacement_count:
                # This commit sets the property again, after which nothing shows the RESTORE.
                self.retry_on_missing_object(self._reconcile_files)
            is_committed = self._try_commit(operation, self.retry_on_missing_object(build_draft))
        self.rewrites.discard_collected_results()

    def plan_rewrites(
        self,
        removed_ids: list[str],
        new_schema: str | None = None,
        skipped_sstables: Set[str] = frozenset(),
    ) -> list[RewriteTask]:
        """Return a task for each file with rows of `removed_ids`, or all for a `new_schema`.

        `skipped_sstables` are paths of SSTables of the sorted index that have none of
        `removed_ids`.
        """
        if not (removed_ids or new_schema):
            return []
        from headrace.table.index.lineage import FileLineage

        def group_ids(index: "SortedIndex") -> dict[str, dict[str, int]]:
            index.skip_sstables(skipped_sstables)
            lineage = FileLineage(index.read_file_rows(), files)
            return lineage.group_ids(removed_ids, index.find_ids(removed_ids))

        files = self.load_live_files()
        counts_by_path = self.search_index(group_ids) if removed_ids else {}
        if paths := files.paths.to_pylist() if new_schema else list(counts_by_path):
            check_removal_allowed(self.log)
        first_epochs = files.select_first_epochs(paths)
        checks_declaration = bool(get_declaration(new_schema))
        return [
            RewriteTask(
                paths=(path,),
                epoch=self.epoch,
                first_epoch=first_epoch,
                schema=new_schema or self.log.get_metadata().schema_string,
                packed_input_ids=pack_input_ids(list(counts_by_path.get(path, {}))),
                min_row_counts=tuple(counts_by_path.get(path, {}).values()),
                checks_declaration=checks_declaration,
            )
            for path, first_epoch in zip(paths, first_epochs, strict=True)
        ]

    def load_live_files(self) -> "LiveFiles":
        """Return the live files, after reconciling the index with any other program's commits."""
        from headrace.table.delta.live_files import LiveFiles

        if self._file_log is None or self._file_log.state.version != self.log.state.version:
            self._file_log, log = None, DeltaLog(self.store, is_columnar=True)
            log.refresh()
            self.reconcile_snapshot(log.state)
            self._file_log = log
        return LiveFiles(self._file_log.state)

    def load_checked_snapshot(self) -> LogState:
        """Return a columnar snapshot. The first call removes or reports missing files."""
        while True:
            snapshot = load_snapshot(self.store, is_columnar=True)
            is_check_due = self._needs_file_check and snapshot.nonce == self._nonce
            if not (is_check_due and self._remove_missing_files("", snapshot)):
                self._needs_file_check = False
                return snapshot

    def search_index(self, search: "Callable[[SortedIndex], T]") -> T:
        from headrace.table.index.search import search_index

        return search_index(self.store, self.chain, search, self.scratch_directory)

    def reconcile_snapshot(self, snapshot: LogState) -> None:
        """Stage what the index lacks to describe `snapshot`, a replay of the whole log."""
        self.log.set_state(snapshot)
        self._check_ownership()
        digest = compute_file_digest(snapshot.iterate_active_paths())
        if digest and not self.chain.head_id:
            raise TableError(
                f"{self.log.display_uri} has rows, but no records of their inputs in "
                f"{PROGRESS_DIRECTORY}. Restore that directory, or use another table URI."
            )
        if digest != self.chain.summary.file_digest:
            from headrace.table.delta.live_files import LiveFiles
            from headrace.table.repair.reconciliation import index_merges

            files = LiveFiles(snapshot)
            if not index_merges(self.store, self.chain, files, digest, self.scratch_directory):
                self._index_foreign_changes()

    def retry_on_missing_object(self, operation: Callable[[], T]) -> T:
        """Repeat `operation` if later commits and a VACUUM explain why an object is missing."""
        while True:
            logs = (self.log, self.error_table.log)
            versions = [log.state.version for log in logs]
            try:
                return operation()
            except ObjectNotFoundError as error:
                run_concurrently(log.refresh for log in logs)
                self._check_ownership()
                if versions == [log.state.version for log in logs]:
                    message = (
                        f"{self.log.display_uri} is incomplete: {error}. {MISSING_FILE_REMEDY}"
                    )
                    raise TableError(message) from error

    def prune_records(self) -> None:
        prune_unlogged_objects(self.store, self.log, self.chain)

    def check_last_commit(self) -> None:
        """Raise `TableError` if the store has lost this owner's last commit, or a record."""
        paths = self.chain.list_missing_objects()
        self.log.check_has_entry(self._entry_version, self._nonce)
        if paths:
            (log := DeltaLog(self.store)).refresh()
            # After a later commit, a vacuum may have pruned them.
            if log.state.transactions.get(RECORD_ID_TRANSACTION) == self.chain.head_id:
                raise self.build_loss_error(paths[0])
        self.error_table.log.check_not_rolled_back()
        self._publish_errors()  # A reload of its log may have forgotten a lost entry.

    def build_loss_error(self, path: str) -> TableError:
        return TableError(
            f"{path} has disappeared from {self.log.display_uri}: it was deleted, or the store "
            "lost an acknowledged write. Run the job again to resume."
        )

    def close(self) -> None:
        """Stop the background processes. This does not access the store."""
        self.upkeep.close()

    def _try_claim_epoch(self, operation: str) -> bool:
        """Commit the new epoch, and the format version that stops earlier releases."""
        if self.store.stop.is_set():
            raise TableError(f"the job was stopped before it opened {self.log.display_uri}")
        metadata, actions = self.log.state.metadata, []
        properties = {FORMAT_VERSION_PROPERTY: str(FORMAT_VERSION)}
        if metadata is None:
            # The first commit with files adds the other columns.
            actions = build_create_actions(ENGINE_COLUMNS)
        elif int(self.log.get_metadata().configuration[FORMAT_VERSION_PROPERTY]) < FORMAT_VERSION:
            actions = [build_properties_action(metadata, properties)]
        return self.log.try_append(operation, [*actions, *self._writer.build_actions()])

    def _read_replacement_property(self) -> int:
        return int(self.log.get_metadata().configuration.get(REPLACEMENT_COUNT_PROPERTY, 0))

    def _get_replacement_count(self) -> int:
        """RESTORE reverts the property, and an older release drops the count from the summary."""
        return max(self._read_replacement_property(), self.chain.summary.replacement_count)

    def _build_metadata_actions(self, schema: str | None, change: Change) -> list[Action]:
        """Return the action that sets a new `schema` and counts a replacement, if one is needed."""
        metadata = new_metadata = self.log.get_metadata()
        properties = {}
        if count := max(
            self._get_replacement_count(), count_replacements(self.chain.summary, change)
        ):
            properties[REPLACEMENT_COUNT_PROPERTY] = str(count)
        if schema is not None:
            properties[HAS_SCHEMA_PROPERTY] = "true"
            new_metadata = replace(metadata, schema_string=schema)
        action = build_properties_action(new_metadata, properties)
        return [] if action.meta_data == metadata else [action]

    def _is_resuming(self, job_id: str) -> bool:
        """Return whether the job continues after a restart. Its final commit checks the files."""
        summary, head_id = self.chain.summary, self.chain.head_id
        return (
            summary.job_id == job_id
            and not self.chain.lost_record_id
            and summary.file_digest is not None
            and summary.final_epoch < get_record_epoch(head_id)
            and self.log.state.transactions.get(RECORD_ID_TRANSACTION) == head_id
        )

    def _stage_unrecorded_errors(self) -> None:
        from headrace.table.repair.lost_records import stage_unrecorded_errors

        stage_unrecorded_errors(self.store, self.chain, self.error_table, self.scratch_directory)
        self._add_notice(
            f"{PROGRESS_DIRECTORY} lacked the records of the last commits, whose inputs therefore "
            "have no valid outcome"
        )

    def _stage_outdated_errors(self) -> None:
        from headrace.table.repair.lost_records import stage_outdated_errors

        stage_outdated_errors(self.store, self.chain, self.error_table, self.scratch_directory)
        self._add_notice("the error table has missed commits, so its inputs are processed again")

    def _add_notice(self, text: str) -> None:
        logger.warning("%s: %s", self.log.display_uri, text)
        self.notices.append(text)

    def _reconcile_files(self) -> None:
        self.reconcile_snapshot(self.load_checked_snapshot())

    def _remove_missing_files(self, prefix: str, state: LogState) -> bool:
        """Return whether the log at `prefix` must be loaded and checked again."""
        file_count = try_remove_missing_files(
            self.store, prefix, state, self.chain, self._read_manifest, self.unapplied_deletion_ids
        )
        if file_count:
            self._add_notice(f"removed {file_count} missing files from {prefix}{LOG_DIRECTORY}")
        return file_count != 0

    def _index_foreign_changes(self) -> None:
        from headrace.table.repair.reconciliation import reconcile_index

        snapshot = load_snapshot(self.store)
        self.log.set_state(snapshot)
        self._check_ownership()
        is_migration = self.chain.summary.file_digest is None
        damaged_count = reconcile_index(
            self.store, self.chain, snapshot, self._confirmed_epoch, self.scratch_directory
        )
        if is_migration:
            self._add_notice(f"migrated the table to format version {FORMAT_VERSION}")
        if damaged_count:
            self._add_notice(
                f"another program added or removed rows of {damaged_count} inputs, which "
                "therefore have no valid output"
            )

    def _try_commit(self, operation: str, draft: Draft) -> bool:
        change, actions = _complete_draft(draft, self._get_replacement_count() + 1, self._file_log)
        if draft.files:
            check_constraints(self.log)
        if change.errors:
            check_constraints(self.error_table.log)
        if change.replaced_ids:
            check_removal_allowed(self.error_table.log)
        self._is_commit_unresolved = True
        with self._detect_fencing():
            record_id, record = self.chain.write_record(change)
            self._check_no_lost_writes(record_id, change)
        summary, version = self.chain.summary, self.log.state.version
        output_count = summary.table_totals.committed_count + count_added_outputs(summary, change)
        if change.entries or change.errors or change.is_final:
            self._writer = self._writer._replace(min_ticket=self._writer.ticket)
        actions += [
            *self._build_metadata_actions(draft.schema, change),
            *self._writer.build_actions(),
            build_transaction_action(RECORD_ID_TRANSACTION, record_id),
            build_transaction_action(OUTPUT_COUNT_TRANSACTION, output_count),
        ]
        if operation == "DELETE" and change.entries:
            actions.append(build_transaction_action(DELETION_TRANSACTION, secrets.randbits(53)))
        replaces_chain = self.chain.head_id and not isinstance(record.base, list)
        with self.store.commit_guard.guard_commit():
            if is_committed := self.log.try_append(operation, actions):
                self.chain.apply_record(record_id, record)
        if not is_committed:
            self._check_ownership()
            self._is_commit_unresolved = False
            return False
        self._nonce, self._is_commit_unresolved = self.log.state.nonce, False
        self._entry_version = version + 1
        if (
            (file_log := self._file_log)
            and file_log.state.version == version
            and len(file_log.state.file_actions) < _MAX_FILE_ACTION_COUNT
        ):
            file_log.apply_entry(actions)
        self._publish_errors()
        if replaces_chain:
            delete_garbage([self.prune_records])
        self.upkeep.start_due_tasks(self.chain)
        return True

    def _publish_errors(self) -> None:
        publish = partial(self.error_table.publish_changes, self.chain, self.epoch)
        self.retry_on_missing_object(publish)

    def _check_no_lost_writes(self, record_id: int, change: Change) -> None:
        """This follows the record's write, which may have waited for the store to restart."""
        paths = [*change.file_paths, *self.chain.uncommitted_paths]
        checks: list[Callable[[], None]] = [self.log.check_not_rolled_back]
        checks += [partial(self._check_file_exists, path) for path in paths]
        try:
            run_concurrently(checks, thread_count=64)
        except TableError:
            delete_garbage([partial(self.chain.discard_record, record_id)])
            raise

    def _check_file_exists(self, path: str) -> None:
        try:
            self.store.stat(path)
        except ObjectNotFoundError as error:
            raise self.build_loss_error(path) from error

    def check_not_fenced(self) -> None:
        """Raise what the next commit would raise if a newer job owns the table, or it lost writes.

        This also reconciles the index if another program has added or removed rows.
        """
        log = DeltaLog(self.store)  # Only a commit may pass the entries of other programs.
        log.set_state(self.log.state)
        log.refresh()
        if get_last_writer(log).epoch > self.epoch:
            self.log.refresh()
            self._check_ownership()
        self.log.check_has_entry(self._entry_version, self._nonce)
        first_version = max(self._checked_version, self.log.state.version) + 1
        if log.has_data_change(range(first_version, log.state.version + 1)):
            self.retry_on_missing_object(self._reconcile_files)
        self._checked_version = log.state.version

    @contextmanager
    def _detect_fencing(self) -> Iterator[None]:
        """Prefer `FencedError`, because a newer job deletes this job's uncommitted objects."""
        try:
            yield
        except TableError:
            self.log.refresh()
            self._check_ownership()
            raise

    def _check_ownership(self) -> None:
        if self.log.state.nonce == self._nonce:
            return
        writer, own = get_last_writer(self.log), self._writer
        if writer.epoch > self.epoch:
            message = describe_takeover(self.store, writer)
            if writer.owner == own.owner:
                raise SameJobFencedError(message)
            is_undecided = writer.ticket != own.ticket and writer.min_ticket <= own.ticket
            raise (TableBusyError if own.ticket and is_undecided else FencedError)(message)
        raise TableError(
            f"the log of {self.log.display_uri} has lost this job's last commit: another program "
            "overwrote it, or a checkpoint omitted its transactions. Run the job again to resume."
        )


def _complete_draft(
    draft: Draft, replacement_number: int, file_log: DeltaLog | None
) -> tuple[Change, list[Action]]:
    """Return the change and the actions of `draft`, whose rewrites replace files of `file_log`."""
    files, entries = list(draft.files), list(draft.change.entries)
    for path, rewrite in draft.rewrites.items():
        new_file, removed_counts = rewrite.file, rewrite.removed_counts
        entry = IndexEntry(removed_paths=[path], is_replacement=True)
        if new_file:
            files.append(new_file)
            entry = replace(
                entry,
                packed_input_ids=pack_input_ids(list(removed_counts)),
                row_counts={new_file.path: [-count for count in removed_counts.values()]},
                is_copy=True,
            )
        entries.append(entry)
    if draft.rewrites:
        entries[0] = replace(entries[0], replacement_number=replacement_number)
    change = replace(
        draft.change,
        entries=entries,
        file_paths=[file.path for file in files],
        removed_row_count=sum(
            sum(rewrite.removed_counts.values()) for rewrite in draft.rewrites.values()
        ),
        removal_time_ms=get_timestamp_ms(),
    )
    removals = []
    for path in draft.rewrites:
        assert file_log is not None  # `plan_rewrites` has loaded it.
        uri = file_log.state.get_file_uri(path)
        removals.append(build_remove_action(uri, change.removal_time_ms))
    return change, [*removals, *map(build_add_action, files)]
