"""The exclusive right to commit to a table. docs/table-format.md describes the protocol.

Modules that import pyarrow are imported on first use, which a job that only appends never reaches.
"""

import logging
import tempfile
from collections.abc import Callable, Iterator, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from msgspec.structs import replace

from headrace.errors import FencedError, TableError
from headrace.protocol.outcome import DataFile, pack_input_ids
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.uri import join_uri
from headrace.table.actions import (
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
from headrace.table.checkpoint import Checkpointer
from headrace.table.constraints import check_constraints, check_removal_allowed
from headrace.table.delta_log import LogState, load_snapshot
from headrace.table.job_marker import write_marker
from headrace.table.layout import ERROR_TABLE_DIRECTORY, PROGRESS_DIRECTORY
from headrace.table.preparation import PreparedTable
from headrace.table.record_chain import RecordChain, load_chain
from headrace.table.records import (
    EPOCH_TRANSACTION,
    OUTPUT_COUNT_TRANSACTION,
    OWNER_TRANSACTION,
    RECORD_ID_TRANSACTION,
    REPLACEMENT_COUNT_PROPERTY,
    Change,
    IndexEntry,
    compute_file_digest,
    count_added_outputs,
    count_replacements,
    get_record_epoch,
)
from headrace.table.schema import ENGINE_COLUMNS
from headrace.table.table_store import delete_garbage, run_concurrently

if TYPE_CHECKING:
    from headrace.table.data_files import FileRewriter, Rewrite
    from headrace.table.file_index import FileIndex

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MAX_CONCURRENT_REWRITES = 8


class SameJobFencedError(FencedError):
    """Another coordinator has opened the table for the same job."""


@dataclass
class Draft:
    """A commit that is valid on the current version of the log."""

    change: Change
    # The new files of `change.entries`, and the rewrites that the commit adds to it.
    files: list[DataFile] = field(default_factory=list)
    rewrites: "list[Rewrite]" = field(default_factory=list)
    # The Delta schema of the table after the commit. None leaves it unchanged.
    schema: str | None = None


class _Writer(NamedTuple):
    epoch: int
    # The digest of its job id, or None if that is unknown.
    owner: int | None


class OwnedTable:
    """A table whose previous owner is fenced.

    The constructor creates the table if there is none. `check_chain` may raise to refuse the table
    without disturbing a running job. After an exception, close the object and open the table again.
    """

    def __init__(
        self,
        table: PreparedTable,
        operation: str,
        job_id: str,
        check_chain: Callable[[RecordChain], object] = lambda chain: None,
        scratch_directory: Path | None = None,
    ) -> None:
        self.store, self.log, self.error_table = table.store, table.log, table.error_table
        self.scratch_directory = scratch_directory or Path(tempfile.gettempdir())
        # What opening and reconciliation have changed in the table, as sentences for its user.
        self.notices: list[str] = []
        self._owner = _compute_owner(job_id)
        self._file_index: FileIndex | None = None
        # The rewrites of the commit in progress, which a retry after a conflict uses again.
        self._rewrites: dict[tuple[str, str, frozenset[str]], Rewrite | None] = {}
        self._is_commit_unresolved = False
        self._checkpointers = [
            Checkpointer(self.store.uri, self.log),
            Checkpointer(join_uri(self.store.uri, ERROR_TABLE_DIRECTORY), self.error_table.log),
        ]
        chain = None
        if self.log.state.version >= 0:
            chain = load_chain(self.store, self.log, self.error_table.record_id)
        version = self.log.state.version

        def take_ownership() -> None:
            first_epoch = write_marker(self.store, job_id, self._get_last_epoch(chain))
            self._check_no_later_writer(chain, first_epoch)
            if chain:
                check_chain(chain)
            while not self._try_claim_epoch(operation, self._get_last_epoch(chain) + 1):
                self._check_no_later_writer(chain, first_epoch)

        run_concurrently([self.error_table.create_if_absent, take_ownership, table.delete_probe])
        self.epoch = self.log.state.transactions[EPOCH_TRANSACTION]
        # The nonce of this owner's last log entry.
        self._nonce = self.log.state.nonce
        if self.log.state.version > version + 1:
            chain = load_chain(self.store, self.log, self.error_table.record_id)
            self._check_ownership()
        self.chain = chain or RecordChain(self.store, self.log, 0)
        self.chain.begin_epoch(self.epoch)
        self._confirmed_epoch = self.chain.summary.final_epoch
        # The last version of the log whose live files are known to be those of the index.
        self._reconciled_version = 0
        if self.log.state.version > 0:
            self.error_table.log.refresh()  # The previous owner wrote it until it was fenced.
            self._publish_errors()
            if not self._is_resuming(job_id):
                self.retry_on_missing_object(self._reconcile_files)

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
            is_committed = self._try_commit(operation, self.retry_on_missing_object(build_draft))
        self._rewrites.clear()

    def rewrite_files(
        self, removed_ids: Set[str], new_schema: str | None = None
    ) -> "list[Rewrite]":
        """Copy the files that have rows of `removed_ids`, or other types than `new_schema`."""
        if not (removed_ids or new_schema):
            return []
        from headrace.table.file_index import FileIndex

        ids_by_path: dict[str, list[str]] = {}
        if new_schema or self._reconciled_version != self.log.state.version:
            snapshot = self._reconcile_files()
            ids_by_path = {path: [] for path in snapshot.get_active_files() if new_schema}
        if removed_ids:
            if self._file_index is None:
                self._file_index = FileIndex(self.chain.iterate_entries(), self.scratch_directory)
            ids_by_path |= self._file_index.find_files(removed_ids)
        if ids_by_path:
            check_removal_allowed(self.log)
        schema = new_schema or self.log.get_metadata().schema_string
        rewriter = self.create_rewriter(schema)

        def rewrite_once(path: str) -> "Rewrite | None":
            key = (path, schema, frozenset(ids_by_path[path]))
            if key not in self._rewrites:
                self._rewrites[key] = rewriter.rewrite_file(path, ids_by_path[path])
            return self._rewrites[key]

        with ThreadPoolExecutor(_MAX_CONCURRENT_REWRITES) as pool:
            return list(filter(None, pool.map(rewrite_once, ids_by_path)))

    def create_rewriter(self, schema: str) -> "FileRewriter":
        from headrace.table.data_files import FileRewriter

        return FileRewriter(self.store, self.epoch, schema, self.scratch_directory)

    def reconcile_snapshot(self, snapshot: LogState) -> None:
        """Stage what the index lacks to describe `snapshot`, a replay of the whole log."""
        self.log.set_state(snapshot)
        self._check_ownership()
        live_paths = snapshot.get_active_files()
        if live_paths and not self.chain.head_id:
            raise TableError(
                f"{self.log.display_uri} has rows, but no records of their inputs in "
                f"{PROGRESS_DIRECTORY}. Restore that directory, or use another table URI."
            )
        if compute_file_digest(live_paths) != self.chain.summary.file_digest:
            from headrace.table.reconciliation import reconcile_index

            self._file_index = None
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
        self._reconciled_version = snapshot.version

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
                    raise TableError(f"{self.log.display_uri} is incomplete: {error}") from error

    def wait_for_checkpoints(self) -> None:
        for checkpointer in self._checkpointers:
            checkpointer.wait_if_overdue()

    def close(self) -> None:
        """Stop the checkpoint processes. This does not access the store."""
        self._file_index = None
        for checkpointer in self._checkpointers:
            checkpointer.close()

    def _get_last_writer(self, chain: RecordChain | None) -> _Writer:
        """Prefer the log, but use the records if it has lost its transactions or has no owner."""
        transactions = self.log.state.transactions
        epoch, owner = transactions.get(EPOCH_TRANSACTION, 0), transactions.get(OWNER_TRANSACTION)
        if chain and chain.summary.job_id:
            record_epoch = get_record_epoch(chain.head_id)
            if owner is None or epoch < record_epoch:
                return _Writer(record_epoch, _compute_owner(chain.summary.job_id))
        return _Writer(epoch, owner)

    def _get_last_epoch(self, chain: RecordChain | None) -> int:
        record_epoch = get_record_epoch(chain.last_object_id) if chain else 0
        return max(self.log.state.transactions.get(EPOCH_TRANSACTION, 0), record_epoch)

    def _check_no_later_writer(self, chain: RecordChain | None, first_epoch: int) -> None:
        """Refuse to take the table back, which would undo what the later writer has committed."""
        epoch, owner = self._get_last_writer(chain)
        if epoch > first_epoch and owner not in (None, self._owner):
            raise FencedError(self._describe_takeover(epoch))

    def _describe_takeover(self, epoch: int) -> str:
        return (
            f"a newer job has taken over {self.log.display_uri}, or inputs were deleted from it "
            f"(its epoch is {epoch}). Submit this job again if its manifest is still current."
        )

    def _try_claim_epoch(self, operation: str, epoch: int) -> bool:
        """Commit `epoch`, and the format version that stops earlier releases."""
        metadata, actions = self.log.state.metadata, []
        properties = {FORMAT_VERSION_PROPERTY: str(FORMAT_VERSION)}
        if metadata is None:
            # The first commit with files adds the other columns.
            actions = build_create_actions(ENGINE_COLUMNS)
        elif not properties.items() <= self.log.get_metadata().configuration.items():
            actions = [build_properties_action(metadata, properties)]
        return self.log.try_append(operation, [*actions, *self._build_owner_actions(epoch)])

    def _build_owner_actions(self, epoch: int) -> list[Action]:
        return [
            build_transaction_action(EPOCH_TRANSACTION, epoch),
            build_transaction_action(OWNER_TRANSACTION, self._owner),
        ]

    def _build_metadata_actions(self, schema: str | None, change: Change) -> list[Action]:
        """Return the action that sets a new `schema` and counts a replacement, if one is needed."""
        metadata = new_metadata = self.log.get_metadata()
        properties = {}
        if count := count_replacements(self.chain.summary, change):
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
            and summary.file_digest is not None
            and summary.final_epoch < get_record_epoch(head_id)
            and self.log.state.transactions.get(RECORD_ID_TRANSACTION) == head_id
        )

    def _add_notice(self, text: str) -> None:
        logger.warning("%s: %s", self.log.display_uri, text)
        self.notices.append(text)

    def _reconcile_files(self) -> LogState:
        snapshot = load_snapshot(self.store)
        self.reconcile_snapshot(snapshot)
        return snapshot

    def _try_commit(self, operation: str, draft: Draft) -> bool:
        change, actions = _complete_draft(draft, self.chain.summary.replacement_count + 1)
        self.log.get_metadata()
        if draft.files:
            check_constraints(self.log)
        if change.errors:
            check_constraints(self.error_table.log)
        if change.replaced_ids:
            check_removal_allowed(self.error_table.log)
        self._is_commit_unresolved = True
        checks: list[Callable[[], None]] = [self.log.check_not_rolled_back]
        checks += [partial(self._check_file_exists, file.path) for file in draft.files]
        with ThreadPoolExecutor(1) as pool, self._detect_fencing():
            store_check = pool.submit(run_concurrently, checks)
            record_id, record = self.chain.write_record(change)
            store_check.result()
        summary, version = self.chain.summary, self.log.state.version
        output_count = summary.table_totals.committed_count + count_added_outputs(summary, change)
        actions += [
            *self._build_metadata_actions(draft.schema, change),
            *self._build_owner_actions(self.epoch),
            build_transaction_action(RECORD_ID_TRANSACTION, record_id),
            build_transaction_action(OUTPUT_COUNT_TRANSACTION, output_count),
        ]
        if not self.log.try_append(operation, actions):
            self._check_ownership()
            self._is_commit_unresolved = False
            return False
        self._nonce, self._is_commit_unresolved = self.log.state.nonce, False
        if self._reconciled_version == version:
            self._reconciled_version += 1

        replaces_chain = self.chain.head_id and not isinstance(record.base, list)
        self.chain.apply_record(record_id, record)
        if self._file_index:
            for path, new_file, _ in draft.rewrites:
                self._file_index.replace_file(path, new_file.path if new_file else None)
        self._publish_errors()
        if replaces_chain:
            delete_garbage([self.chain.prune_objects])
        for checkpointer in self._checkpointers:
            checkpointer.start_if_due()
        return True

    def _publish_errors(self) -> None:
        publish = partial(self.error_table.publish_changes, self.chain.changes, self.epoch)
        self.retry_on_missing_object(publish)

    def _check_file_exists(self, path: str) -> None:
        try:
            self.store.stat(path)
        except ObjectNotFoundError as error:
            raise TableError(
                f"{path} has disappeared from {self.log.display_uri} before its commit: it was "
                "deleted, or the store lost an acknowledged write. Run the job again to resume."
            ) from error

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
        epoch = self.log.state.transactions.get(EPOCH_TRANSACTION, 0)
        if epoch > self.epoch:
            is_same_job = self.log.state.transactions.get(OWNER_TRANSACTION) == self._owner
            error_type = SameJobFencedError if is_same_job else FencedError
            raise error_type(self._describe_takeover(epoch))
        raise TableError(
            f"the log of {self.log.display_uri} has lost this job's last commit: another program "
            "overwrote it, or a checkpoint omitted its transactions. Run the job again to resume."
        )


def _compute_owner(job_id: str) -> int:
    return compute_file_digest([job_id]) >> 1


def _complete_draft(draft: Draft, replacement_number: int) -> tuple[Change, list[Action]]:
    """Return the change and the actions of `draft`, including its rewrites."""
    files, entries = list(draft.files), list(draft.change.entries)
    for path, new_file, removed_counts in draft.rewrites:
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
        removed_row_count=sum(sum(rewrite.removed_counts.values()) for rewrite in draft.rewrites),
        removal_time_ms=get_timestamp_ms(),
    )
    removals = [
        build_remove_action(rewrite.path, change.removal_time_ms) for rewrite in draft.rewrites
    ]
    return change, [*removals, *map(build_add_action, files)]
