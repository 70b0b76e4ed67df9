"""Read a Delta log and append to it with compare-and-swap semantics.

`deltalake` cannot do the append: it rebases a conflicting commit, and it reports success for a
version that log cleanup has made unreachable (journal/commit-protocol.md).
"""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import filterfalse
from typing import TYPE_CHECKING
from urllib.parse import unquote

import msgspec

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.actions import (
    FORMAT_VERSION_PROPERTY,
    READABLE_FORMAT_VERSIONS,
    SUPPORTED_PROTOCOL,
    Action,
    AddFile,
    Metadata,
    Protocol,
    RemoveFile,
    build_transaction_action,
    get_timestamp_ms,
)
from headrace.table.delta.layout import ERROR_TABLE_DIRECTORY, LOG_DIRECTORY
from headrace.table.delta.table_store import TableStore

if TYPE_CHECKING:
    import pyarrow as pa

_ADD_COLUMNS = ("add.path", "add.size", "add.tags")
FILE_COLUMNS = (*_ADD_COLUMNS, "remove.path", "remove.deletionTimestamp")

# A random value in every entry of the table's owner. It identifies the last such entry.
_NONCE_TRANSACTION = "headrace.nonce"
_MAX_READ_ATTEMPTS = 5
_ENTRIES_PER_READ = 16
_LOG_FILE_PATTERN = re.compile(
    r"(?P<version>\d{20})\.(?:json|checkpoint(?:\.\d{10}\.(?P<part_count>\d{10}))?\.parquet)"
)
_ACTION_DECODER = msgspec.json.Decoder(Action)
_ACTION_ENCODER = msgspec.json.Encoder()


@dataclass
class LogState:
    """The result of replaying the log up to `version`, which is -1 if there is no table."""

    version: int = -1
    protocol: Protocol = SUPPORTED_PROTOCOL
    metadata: Metadata | None = None
    transactions: dict[str, int] = field(default_factory=dict)
    file_actions: dict[str, AddFile | RemoveFile] = field(default_factory=dict)
    # Only in a columnar log: the add actions of the checkpoint, which `file_actions` overrides.
    checkpoint_files: "list[pa.StructArray]" = field(default_factory=list)

    @property
    def nonce(self) -> int | None:
        return self.transactions.get(_NONCE_TRANSACTION)

    def get_active_files(self) -> dict[str, AddFile]:
        return {path: add for path, add in self.file_actions.items() if isinstance(add, AddFile)}

    def get_file_uri(self, path: str) -> str:
        """Return the `AddFile.path` of a live file. That of `checkpoint_files` is `path` itself."""
        action = self.file_actions.get(path)
        return action.path if isinstance(action, AddFile) else path

    def iterate_active_paths(self) -> Iterator[str]:
        yield from self.get_active_files()
        for adds in self.checkpoint_files:
            yield from filterfalse(self.file_actions.__contains__, adds.field("path").to_pylist())


@dataclass
class LogListing:
    """The versions of the listed log entries, and the newest complete checkpoint."""

    entry_versions: list[int] = field(default_factory=list)
    checkpoint_version: int = -1
    checkpoint_paths: list[str] = field(default_factory=list)
    # Of all listed entries and checkpoints, by version.
    paths: list[str] = field(default_factory=list, compare=False)


class _CheckpointHint(msgspec.Struct):
    version: int


class DeltaLog:
    """The log of the table at `prefix`.

    `state.file_actions` is empty without `file_columns`, the checkpoint columns to fill it from.
    If `is_columnar`, it gets only the actions after the checkpoint, whose files stay Arrow arrays.
    Versions after `max_version` are ignored.
    """

    def __init__(
        self,
        store: TableStore,
        prefix: str = "",
        file_columns: Sequence[str] = (),
        nonce_transaction: str = _NONCE_TRANSACTION,
        *,
        is_columnar: bool = False,
        max_version: int = sys.maxsize,
    ) -> None:
        self.state = LogState()
        self.prefix = prefix
        # The version of the newest checkpoint that `refresh` has loaded.
        self.checkpoint_version = 0
        self._store = store
        self._directory = f"{prefix}{LOG_DIRECTORY}"
        self.display_uri = f"{store.display_uri}/{prefix}".rstrip("/")
        self._nonce_transaction = nonce_transaction
        self._root = f"{store.uri.rstrip('/')}/{prefix}"
        self._file_columns = _ADD_COLUMNS if is_columnar else file_columns
        self._is_columnar = is_columnar
        self._max_version = max_version

    def get_metadata(self) -> Metadata:
        """Return the metadata, or raise `TableError` unless this release can write the table."""
        metadata, protocol = self.state.metadata, self.state.protocol
        if metadata is None:
            raise TableError(f"there is no table at {self.display_uri}")
        format_version = metadata.configuration.get(FORMAT_VERSION_PROPERTY)
        if format_version is None:
            raise TableError(
                f"{self.display_uri} is a Delta table that Headrace did not create, so it has no "
                "record of committed inputs. Use another table URI."
            )
        is_in_error_directory = self._store.uri.rstrip("/").endswith(f"/{ERROR_TABLE_DIRECTORY}")
        if is_in_error_directory and not (self.prefix or '"row_index"' in metadata.schema_string):
            raise TableError(
                f"{self.display_uri} is an error table. Pass the URI of its output table, without "
                f"/{ERROR_TABLE_DIRECTORY}."
            )
        if format_version not in READABLE_FORMAT_VERSIONS:
            raise TableError(
                f"{self.display_uri} has format version {format_version}, but this release "
                f"supports versions up to {READABLE_FORMAT_VERSIONS[-1]}. Upgrade Headrace."
            )
        if protocol != SUPPORTED_PROTOCOL or metadata.partition_columns:
            raise TableError(
                f"another program changed {self.display_uri} to {protocol} with partition columns "
                f"{metadata.partition_columns}; Headrace needs {SUPPORTED_PROTOCOL} and none"
            )
        return metadata

    def refresh(self) -> None:
        """Advance `state` to the latest version."""
        self._load_state(self.state)

    def reload(self) -> None:
        """Replay the log from the store. Unlike `refresh`, this reveals an overwritten entry."""
        self._load_state(LogState())

    def set_state(self, state: LogState) -> None:
        """Continue from the `state` of another instance, without its files."""
        self.state = replace(state, transactions=dict(state.transactions), file_actions={})

    def refresh_if_behind(self) -> bool:
        """Advance `state`, and return whether there was a later version."""
        version = self.state.version
        self.refresh()
        return self.state.version > version

    def try_append(self, operation: str, actions: list[Action]) -> bool:
        """Commit `actions` as the successor of `state`, and advance `state`.

        Returns:
            True if the entry is committed. False if another writer got there first, or if another
            Headrace process has committed since, which leaves the outcome unknown. In both cases
            the caller must decide again from the new `state`.
        """
        version = self.state.version + 1
        nonce = int.from_bytes(os.urandom(8)) >> 1
        commit_info = {
            "timestamp": get_timestamp_ms(),
            "operation": operation,
            "engineInfo": "headrace",
            "isBlindAppend": not any(action.remove for action in actions),
        }
        actions = [
            Action(commit_info=commit_info),
            *actions,
            build_transaction_action(self._nonce_transaction, nonce),
        ]
        entry = _ACTION_ENCODER.encode_lines(actions)
        if not self._store.put_if_absent(
            self._build_path(version), entry, self.check_not_rolled_back
        ):
            self.refresh()
        elif self._is_head(listing := self.list_files(max(version - 1, 0)), version):
            self.apply_entry(actions)
        else:
            if version and listing == LogListing([version]):
                # The store has lost the predecessor, and no reader could pass the gap.
                self._store.delete(listing.paths)
                self.check_not_rolled_back()
            self.reload()
        return self.state.transactions.get(self._nonce_transaction) == nonce

    def apply_entry(self, actions: list[Action]) -> None:
        """Advance `state` by an entry that is committed as its successor."""
        self._apply_actions(self.state, actions)
        self.state.version += 1

    def check_not_rolled_back(self) -> None:
        """Raise `TableError` if the store has lost the end of the log.

        A lost entry only undoes its commit. An entry appended after the gap would make the whole
        table unreadable.
        """
        version = self.state.version
        if version >= 0 and self.list_files(version) == LogListing():
            raise self._build_rollback_error(version)

    def check_has_entry(self, version: int, nonce: int | None) -> None:
        """Raise `TableError` unless the entry `version` has `nonce`, or a checkpoint covers it."""
        with suppress(ObjectNotFoundError):
            if self.find_first_transaction([version], self._nonce_transaction) == nonce:
                return
        if self.list_files(version).checkpoint_version < version:
            raise self._build_rollback_error(version)

    def check_not_restored(self) -> None:
        """Raise `TableError` unless the store has the last entry of `state`, or its checkpoint.

        A nonce tells that entry from one that was committed with the same version after a restore.
        """
        version, transactions = self.state.version, self.state.transactions
        if version < 0:
            return
        with suppress(ObjectNotFoundError):
            actions = _ACTION_DECODER.decode_lines(self._store.read(self._build_path(version)))
            values = {action.txn.app_id: action.txn.version for action in actions if action.txn}
            # A checkpoint omits expired transactions.
            if all(transactions.get(name, value) == value for name, value in values.items()):
                return
        if self.list_files(version).checkpoint_version < version:
            raise TableError(
                f"version {version} of the log of {self.display_uri} has disappeared: the table "
                "was restored or replaced, or the store lost an acknowledged write. Check it with "
                "`headrace verify`, then run the command again."
            )

    def _build_rollback_error(self, version: int) -> TableError:
        return TableError(
            f"version {version} of the log of {self.display_uri} has disappeared: "
            "entries were deleted, or the store lost an acknowledged write. Run the job "
            "again to resume from what remains, then check it with `headrace verify`."
        )

    def delete_dangling_hint(self) -> None:
        """Delete a `_last_checkpoint` whose checkpoint a copy lacks, because readers fail on it."""
        if self.state.version < 0:
            return
        path = f"{self._directory}/_last_checkpoint"
        with suppress(ObjectNotFoundError, msgspec.DecodeError):
            version = msgspec.json.decode(self._store.read(path), type=_CheckpointHint).version
            if version > self.checkpoint_version and not self.list_files(version).checkpoint_paths:
                self._store.delete([path])

    def iterate_entries_backwards(self, last_version: int) -> Iterator[list[Action]]:
        """Yield the entries up to `last_version` that log cleanup has left, the newest first."""
        return (actions for _, actions in self.enumerate_entries_backwards(last_version))

    def enumerate_entries_backwards(self, last_version: int) -> Iterator[tuple[int, list[Action]]]:
        """Like `iterate_entries_backwards`, but with the version of each entry."""
        versions = [item for item in self.list_files(0).entry_versions if item <= last_version]
        with suppress(ObjectNotFoundError):
            while batch := versions[-_ENTRIES_PER_READ:][::-1]:
                del versions[-_ENTRIES_PER_READ:]
                entries = self._store.read_all(map(self._build_path, batch))
                yield from zip(batch, map(_ACTION_DECODER.decode_lines, entries), strict=True)

    def find_first_transaction(self, versions: list[int], name: str) -> int | None:
        """Return the value of the transaction `name` in the first of `versions` that sets it."""
        for version in versions:
            for action in _ACTION_DECODER.decode_lines(self._store.read(self._build_path(version))):
                if action.txn and action.txn.app_id == name:
                    return action.txn.version
        return None

    def has_data_change(self, versions: range) -> bool:
        """Return whether one of `versions` adds or removes rows, or log cleanup has deleted one."""
        try:
            entries = self._store.read_all(map(self._build_path, versions))
        except ObjectNotFoundError:
            return True
        actions = (action for entry in entries for action in _ACTION_DECODER.decode_lines(entry))
        return any((file := action.add or action.remove) and file.data_change for action in actions)

    @staticmethod
    def _is_head(listing: LogListing, version: int) -> bool:
        """Return whether `listing`, which starts at the predecessor of `version`, has only the two.

        A put also succeeds if log cleanup has deleted an earlier entry with that version. Readers
        never see such a write. Cleanup leaves a newer checkpoint, which this listing finds.
        """
        expected_versions = list(range(max(version - 1, 0), version + 1))
        return listing.entry_versions == expected_versions and listing.checkpoint_version < version

    def _load_state(self, base: LogState) -> None:
        """Set `state` to the latest version, reading only what is newer than `base`."""
        attempt_counts: Counter[int] = Counter()
        while True:
            listing = self.list_files(base.version + 1)
            # A new checkpoint explains a failed attempt, so it starts a new count.
            attempt_counts[listing.checkpoint_version] += 1
            if attempt_counts[listing.checkpoint_version] > _MAX_READ_ATTEMPTS:
                break
            try:
                if self._try_load_state(base, listing):
                    return
            except ObjectNotFoundError:
                continue  # Log cleanup can delete a file after it was listed.
            except (msgspec.DecodeError, ValueError) as error:
                raise TableError(f"the log of {self.display_uri} is corrupt: {error}") from error
        raise TableError(f"the log of {self.display_uri} is incomplete: entries were deleted")

    def _try_load_state(self, base: LogState, listing: LogListing) -> bool:
        if listing.checkpoint_paths:
            state = LogState(version=listing.checkpoint_version)
            for path in listing.checkpoint_paths:
                self._load_checkpoint(state, path)
        else:
            state = replace(
                base, transactions=dict(base.transactions), file_actions=dict(base.file_actions)
            )
        versions = range(state.version + 1, max(listing.entry_versions, default=-1) + 1)
        if versions:
            entries = self._store.read_all(map(self._build_path, versions))
            # Below a newer checkpoint, a stale writer may have replaced an entry after cleanup.
            if self.list_files(versions[0]).checkpoint_paths:
                return False
            for entry in entries:
                self._apply_actions(state, _ACTION_DECODER.decode_lines(entry))
            state.version = versions[-1]
        self.state = state
        self.checkpoint_version = max(self.checkpoint_version, listing.checkpoint_version)
        return True

    def _apply_actions(
        self, state: LogState, actions: list[Action], *, is_checkpoint: bool = False
    ) -> None:
        for action in actions:
            if action.txn:
                state.transactions[action.txn.app_id] = action.txn.version
            elif action.meta_data:
                state.metadata = action.meta_data
            elif action.protocol:
                state.protocol = action.protocol
            elif action.remove and self._file_columns:
                path = self.resolve_path(action.remove.path)
                may_be_live = self._is_columnar or isinstance(state.file_actions.get(path), AddFile)
                # Readers keep a file whose remove action spells its path in another way.
                is_ignored = may_be_live and state.get_file_uri(path) != action.remove.path
                if not (is_ignored or (is_checkpoint and path in state.file_actions)):
                    state.file_actions[path] = action.remove
        # One version adds and removes the same path if it changes the file's deletion vector.
        for action in actions if self._file_columns else ():
            if action.add:
                state.file_actions[self.resolve_path(action.add.path)] = action.add

    def resolve_path(self, uri: str) -> str:
        """Return the path within the table, which an action may also give as an absolute URI."""
        path = unquote(uri)
        if path.startswith("file:"):
            path = "/" + path.removeprefix("file:").lstrip("/")
        return path.removeprefix(self._root)

    def list_files(self, first_version: int) -> LogListing:
        listing = LogListing()
        checkpoint_parts: dict[tuple[int, int], list[str]] = {}
        start_after = f"{self._directory}/{first_version:020d}"
        for info in self._store.list_objects(self._directory, start_after=start_after):
            match = _LOG_FILE_PATTERN.fullmatch(info.path, len(self._directory) + 1)
            if match is None or int(match["version"]) > self._max_version:
                continue
            version, part_count = int(match["version"]), int(match["part_count"] or 1)
            listing.paths.append(info.path)
            if info.path.endswith(".json"):
                listing.entry_versions.append(version)
                continue
            paths = checkpoint_parts.setdefault((version, part_count), [])
            paths.append(info.path)
            if len(paths) == part_count:
                listing.checkpoint_version, listing.checkpoint_paths = version, paths
        return listing

    def _load_checkpoint(self, state: LogState, path: str) -> None:
        import pyarrow as pa
        import pyarrow.parquet as pq

        checkpoint = pq.ParquetFile(pa.BufferReader(self._store.read(path)))
        columns = ["protocol", "metaData", "txn", *self._file_columns]
        for batch in checkpoint.iter_batches(columns=columns, use_threads=False):
            if self._is_columnar:
                batch = _extract_plain_files(batch, state)
            rows = [
                {name: value}
                for name in batch.schema.names
                for value in batch[name].drop_null().to_pylist(maps_as_pydicts="strict")
            ]
            self._apply_actions(state, msgspec.convert(rows, list[Action]), is_checkpoint=True)

    def _build_path(self, version: int) -> str:
        return f"{self._directory}/{version:020d}.json"


def _extract_plain_files(batch: "pa.RecordBatch", state: LogState) -> "pa.RecordBatch":
    """Move the add actions whose paths need no resolution to `state`. Return the other rows."""
    import pyarrow.compute as pc

    paths = pc.struct_field(batch["add"], "path")
    is_plain = pc.invert(pc.match_substring_regex(paths, "^/|[%:]")).fill_null(False)
    state.checkpoint_files.append(batch["add"].filter(is_plain))
    return batch.filter(pc.invert(is_plain))


def load_snapshot(store: TableStore, *, is_columnar: bool = False) -> LogState:
    """Return the latest version of the output table with its files, from the store alone."""
    log = DeltaLog(store, file_columns=FILE_COLUMNS, is_columnar=is_columnar)
    log.refresh()
    return log.state
