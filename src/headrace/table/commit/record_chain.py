"""The committed records of a table: a snapshot, the changes since, and archives of the index."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, Literal, TypeVar

from msgspec.structs import replace

from headrace.errors import TableError
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.commit.records import (
    RECORD_ID_TRANSACTION,
    Change,
    IndexEntry,
    Outcome,
    Record,
    Summary,
    apply_change,
    decode_object,
    encode_object,
    get_record_epoch,
)
from headrace.table.delta.actions import RemoveFile
from headrace.table.delta.delta_log import DeltaLog, LogState, load_snapshot
from headrace.table.delta.layout import INDEX_DIRECTORY, PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore, run_concurrently
from headrace.units import MIB

T = TypeVar("T")
ObjectKind = Literal["record", "ids", "files", "committed", "replay"]

# A chain that reaches either limit is replaced by a snapshot. They bound recovery time and memory.
MAX_CHAIN_LENGTH = 300
MAX_CHAIN_BYTES = 16 * MIB
# Format version 3 overwrote this object, and no record named it.
_MUTABLE_INPUTS_PATH = f"{PROGRESS_DIRECTORY}/replay.json"


class RecordChain:
    """The state after the record `head_id`, which is 0 for a table without records.

    `update_summary` and `stage_entries` take effect in memory at once, and become durable together
    with the next record. Reads raise `ObjectNotFoundError` if the object has been pruned since.
    """

    def __init__(self, store: TableStore, log: DeltaLog, head_id: int) -> None:
        self.summary = Summary(file_digest=0, has_checked_deletions=True)
        self.head_id = head_id
        self.parent_id = 0
        # The changes that are not in an archive, by record id, in commit order.
        self.changes: dict[int, Change] = {}
        # `Summary.error_record_id` of the last snapshot, whose earlier records may be pruned.
        self.base_error_record_id = 0
        self.has_staged_state = False
        # A later record that one of the logs names and the store lacks, until the next commit.
        self.lost_record_id = 0
        # The objects that have been written since the head was committed.
        self.uncommitted_paths: list[str] = []
        self.table_id = log.get_metadata().id
        self._store = store
        self._path_prefix = _build_path_prefix(log)
        self._size_bytes = 0
        self.last_object_id = head_id
        if head_id:
            head = self.read_record(head_id)
            base_ids = head.base if isinstance(head.base, list) else []
            records = run_concurrently(partial(self.read_record, base_id) for base_id in base_ids)
            for record_id, record in zip([*base_ids, head_id], [*records, head], strict=True):
                self.apply_record(record_id, record)

    @property
    def has_entries(self) -> bool:
        return bool(self.summary.archive_ids or self._list_recent_entries())

    @property
    def stored_inputs_path(self) -> str:
        object_id = self.summary.stored_inputs_id
        return self._build_path(object_id, "replay") if object_id else _MUTABLE_INPUTS_PATH

    def read_record(self, record_id: int) -> Record:
        return self._read_object(record_id, "record", Record)

    def check_not_behind(self) -> None:
        """Raise `TableError` if the logs have commits that the chain does not describe."""
        if self.lost_record_id:
            raise TableError(
                f"{self._store.display_uri} is incomplete: record {self.lost_record_id:x} is not "
                f"in {PROGRESS_DIRECTORY}. If it is a copy, copy that directory again. Otherwise "
                "run a job, which processes the inputs of the commits without a record again."
            )

    def begin_epoch(self, epoch: int) -> None:
        """Give new objects the ids of `epoch`."""
        self.last_object_id = max(epoch << 32, self.last_object_id)

    def update_summary(self, **fields: Any) -> None:
        self.summary = replace(self.summary, **fields)
        self.has_staged_state = True

    def stage_entries(self, entries: Iterable[IndexEntry]) -> None:
        """Append any number of `entries` to the index, or none if the iteration raises."""
        archive_ids, pending, size_bytes = [], [], 0
        self._archive_changes()
        for entry in entries:
            pending.append(entry)
            size_bytes += _estimate_size(entry)
            if size_bytes >= MAX_CHAIN_BYTES:
                archive_ids.append(self._write_archive(pending, []))
                pending, size_bytes = [], 0
        if pending:
            archive_ids.append(self._write_archive(pending, []))
        self.update_summary(archive_ids=self.summary.archive_ids + archive_ids)

    def stage_stored_inputs(self, data: bytes) -> None:
        """Write `data` as a new object, which replaces the stored inputs with the next record."""
        self.last_object_id += 1
        self._put_once(self._build_path(self.last_object_id, "replay"), data)
        self.update_summary(stored_inputs_id=self.last_object_id)

    def is_head_listed(self, paths: Collection[str]) -> bool:
        """Return False if `paths` lists a restored backup, or a later chain has pruned this one."""
        return self._build_path(self.head_id, "record") in paths

    def list_unused_inputs(self, paths: Iterable[str]) -> list[str]:
        """Return those of `paths` with stored inputs that no later record can name.

        The head must be committed. A fenced job's object precedes it, whenever it is written.
        """
        head_path, current_path = self._build_path(self.head_id, "record"), self.stored_inputs_path
        return [
            path
            for path in paths
            if path != current_path
            and (
                path == _MUTABLE_INPUTS_PATH
                or (path.endswith(".replay") and self._path_prefix < path < head_path)
            )
        ]

    def write_record(self, change: Change) -> tuple[int, Record]:
        """Make a record of `change` durable. It has no effect until a log entry points to it."""
        is_full = len(self.changes) >= MAX_CHAIN_LENGTH or self._size_bytes >= MAX_CHAIN_BYTES
        if is_full or self.has_staged_state:
            self._archive_changes()
        record = Record(change, base=list(self.changes) or self.summary, parent_id=self.head_id)
        return self._write_objects({"record": record}), record

    def discard_record(self, record_id: int) -> None:
        """Delete a record of `write_record` for which no log entry has been attempted."""
        self._store.delete([self._build_path(record_id, "record")])

    def apply_record(self, record_id: int, record: Record) -> None:
        """Advance the chain by a committed `record`."""
        if isinstance(record.base, Summary):
            self.summary, self.changes, self._size_bytes = record.base, {}, 0
            self.base_error_record_id = record.base.error_record_id
        self.head_id, self.has_staged_state = record_id, False
        self.parent_id = record.parent_id or 0
        self.lost_record_id, self.uncommitted_paths = 0, []
        change = self.changes[record_id] = record.change
        apply_change(self.summary, record_id, change)
        self._size_bytes += sum(map(_estimate_size, change.entries))
        self._size_bytes += sum(
            len(error.message) + len(error.traceback) for error in change.errors
        )

    def mark_committed(self) -> None:
        """Store that the head is committed, for a copy of the table whose log is older."""
        self._store.put(self._build_path(self.head_id, "committed"), b"")

    def iterate_entries(self, archive_index: int = 0) -> Iterator[IndexEntry]:
        """Yield the index in commit order, from the archive at `archive_index` to its end."""
        recent_entries = self._list_recent_entries()
        yield from self.iterate_archived_entries(archive_index)
        yield from recent_entries

    def iterate_archived_entries(self, start: int, stop: int | None = None) -> Iterator[IndexEntry]:
        for archive_id in self.summary.archive_ids[start:stop]:
            items = self._read_object(archive_id, "ids", list[IndexEntry | bytes])
            yield from map(_upgrade_entry, items)

    def iterate_file_paths(self) -> Iterator[str]:
        """Yield at least every file ever committed with an epoch above `collected_epoch`."""
        for archive_id in self._get_file_archive_ids():
            yield from self._read_object(archive_id, "files", list[str])
        yield from self._get_file_paths()

    def prune_objects(
        self, oldest: "RecordChain | None" = None, before_attempt: Callable[[], None] = lambda: None
    ) -> None:
        """Delete the objects that precede the head and that it does not refer to.

        What the chains from the ancestor `oldest` onward refer to stays as well. This is safe even
        after fencing: every later chain descends from this one, and the objects that it adds have
        higher ids. `before_attempt` is that of `TableStore.delete`.
        """
        if self.has_staged_state:
            return  # The committed head still refers to the records that were archived.
        oldest = oldest or self
        head_path = self._build_path(oldest.head_id, "record")
        if not oldest.is_head_listed(paths := _list_paths(self._store)):
            return
        paths -= self._list_used_paths() | oldest._list_used_paths()
        unused_paths = {path for path in paths if self._path_prefix < path < head_path}
        unused_paths.update(oldest.list_unused_inputs(paths))
        self._store.delete(sorted(unused_paths), before_attempt)

    def list_missing_objects(self) -> list[str]:
        """Return the missing records of the chain, and the missing archives that no SSTable has."""
        paths = self._list_used_paths() - _list_paths(self._store)
        if paths := {path for path in paths if path.endswith((".record", ".ids"))}:
            last_id = _find_last_id(self.table_id, self._store.list_names(INDEX_DIRECTORY))
            sorted_ids = (item for item in self.summary.archive_ids if item <= last_id)
            paths -= {self._build_path(archive_id, "ids") for archive_id in sorted_ids}
        return sorted(paths)

    def _list_used_paths(self) -> set[str]:
        return {
            self.stored_inputs_path,
            *(self._build_path(record_id, "record") for record_id in self.changes),
            *(self._build_path(archive_id, "ids") for archive_id in self.summary.archive_ids),
            *(self._build_path(archive_id, "files") for archive_id in self._get_file_archive_ids()),
        }

    def _archive_changes(self) -> None:
        archive_ids = self.summary.archive_ids
        if entries := self._list_recent_entries():
            archive_ids = [*archive_ids, self._write_archive(entries, self._get_file_paths())]
        self.changes, self._size_bytes = {}, 0
        self.update_summary(archive_ids=archive_ids)

    def _write_archive(self, entries: list[IndexEntry], file_paths: list[str]) -> int:
        return self._write_objects({"ids": entries, "files": file_paths})

    def _write_objects(self, objects: dict[ObjectKind, object]) -> int:
        self.last_object_id += 1
        run_concurrently(
            partial(
                self._put_once, self._build_path(self.last_object_id, kind), encode_object(value)
            )
            for kind, value in objects.items()
        )
        return self.last_object_id

    def _put_once(self, path: str, data: bytes) -> None:
        """Never overwrite, because two jobs can share an epoch if the log has lost the first."""
        self.uncommitted_paths.append(path)
        if not self._store.put_if_absent(path, data):
            with suppress(ObjectNotFoundError):
                if self._store.read(path) == data:
                    return
            raise TableError(
                f"another job has written {self._store.display_uri}/{path}. Run the job again."
            )

    def _list_recent_entries(self) -> list[IndexEntry]:
        entries: list[IndexEntry] = []
        for change in self.changes.values():
            entries += [*map(_upgrade_entry, change.packed_input_ids), *change.entries]
        return entries

    def _get_file_paths(self) -> list[str]:
        return [path for change in self.changes.values() for path in change.file_paths]

    def _get_file_archive_ids(self) -> list[int]:
        return [
            archive_id
            for archive_id in self.summary.archive_ids
            if get_record_epoch(archive_id) > self.summary.collected_epoch
        ]

    def _read_object(self, record_id: int, kind: ObjectKind, object_type: type[T]) -> T:
        path = self._build_path(record_id, kind)
        uri = f"{self._store.display_uri}/{path}"
        return decode_object(self._store.read(path), object_type, uri)

    def _build_path(self, record_id: int, kind: ObjectKind) -> str:
        return f"{self._path_prefix}{record_id:016x}.{kind}"


def load_chain(
    store: TableStore, log: DeltaLog, min_head_id: int = 0, *, checks_archives: bool = False
) -> RecordChain:
    """Return the chain that `log` points to, advancing `log` if it has been pruned since.

    If the log has lost its pointer, or that is below `min_head_id` or names a missing record, the
    chain is recovered. With `checks_archives`, it also is if an archive of the index is missing.
    A caller that trusts the index must call `check_not_behind`.

    Raises:
        TableError: The store has no complete chain.
    """
    while True:
        head_id = log.state.transactions.get(RECORD_ID_TRANSACTION, 0)
        if head_id >= max(min_head_id, 1):
            with suppress(ObjectNotFoundError):
                chain = RecordChain(store, log, head_id)
                if not (checks_archives and chain.list_missing_objects()):
                    return chain
        try:
            result: RecordChain | Exception = _recover_chain(store, log, max(head_id, min_head_id))
        except ObjectNotFoundError as error:
            result = error
        log.refresh()
        if log.state.transactions.get(RECORD_ID_TRANSACTION, 0) == head_id:
            if isinstance(result, Exception):
                raise TableError(
                    f"{log.display_uri} is incomplete: {result}. If it is a copy, copy "
                    f"{PROGRESS_DIRECTORY} again."
                ) from result
            return result


def prune_unlogged_objects(store: TableStore, log: DeltaLog, chain: RecordChain) -> None:
    """Delete the objects that no version in `log` refers to, after log cleanup.

    A copy of the table that is in progress needs the chains that were current when it began.
    """
    if not chain.has_staged_state:  # No record names this object.
        store.delete(chain.list_unused_inputs([_MUTABLE_INPUTS_PATH]))
    versions = log.list_files(0).entry_versions
    if 0 in versions:
        return
    with suppress(ObjectNotFoundError):  # A vacuum has pruned more, or cleanup has advanced.
        if record_id := log.find_first_transaction(versions, RECORD_ID_TRANSACTION):
            # The versions before that entry refer to the parent.
            record_id = chain.read_record(record_id).parent_id or record_id
            base = chain.read_record(record_id).base
            snapshot_id = base[0] if isinstance(base, list) else record_id
            chain.prune_objects(RecordChain(store, log, snapshot_id))


def _recover_chain(store: TableStore, log: DeltaLog, min_head_id: int) -> RecordChain:
    """Return the newest complete chain in the store, or its parent if its head is uncommitted.

    Once the remove actions that decide this have expired, a wrong choice is possible. It looks like
    a change by another program, which reconciliation repairs.
    """
    ids = _list_object_ids(store, log)
    chain = next(_iterate_complete_chains(store, log, ids, 0), None)
    if chain is None:
        if missing_id := max([min_head_id, *ids["record"]]):
            raise ObjectNotFoundError(
                f"record {missing_id:x}, or an object that it names, is not in {PROGRESS_DIRECTORY}"
            )
        chain = RecordChain(store, log, 0)
    elif chain.head_id != min_head_id and chain.head_id not in ids["committed"]:
        change = chain.changes[chain.head_id]
        if chain.parent_id in ids["record"] and not _has_left_trace(change, load_snapshot(store)):
            chain = RecordChain(store, log, chain.parent_id)
    chain.last_object_id = max(set.union({min_head_id}, *ids.values()))
    chain.lost_record_id = min_head_id if chain.head_id < min_head_id else 0
    return chain


def load_later_chain(store: TableStore, log: DeltaLog, head_id: int) -> RecordChain | None:
    """Return the newest chain after `head_id` that the records alone prove to be committed.

    There is one in a copy whose records are newer than its log. A record is committed if it is
    marked so, if it is another's parent, or if its parent has been pruned.
    """
    ids = _list_object_ids(store, log)
    for chain in _iterate_complete_chains(store, log, ids, head_id):
        parent_id = chain.parent_id
        if chain.head_id in ids["committed"] or (
            parent_id > head_id and parent_id not in ids["record"]
        ):
            return chain
        ids["committed"].add(parent_id)
    return None


def _iterate_complete_chains(
    store: TableStore, log: DeltaLog, ids: dict[str, set[int]], after_id: int
) -> Iterator[RecordChain]:
    """Yield the chains after `after_id` whose records and archives exist, the newest first.

    A copy has incomplete ones, and so has a store that lost its last writes during a job.
    """
    read_record = RecordChain(store, log, 0).read_record
    for record_id in sorted((item for item in ids["record"] if item > after_id), reverse=True):
        with suppress(ObjectNotFoundError):  # It has been pruned since the listing.
            base = read_record(record_id).base
            if isinstance(base, Summary) or ids["record"].issuperset(base):
                chain = RecordChain(store, log, record_id)
                if ids["ids"].issuperset(chain.summary.archive_ids):
                    yield chain


def find_last_epoch(store: TableStore, log: DeltaLog) -> int:
    """Return the last epoch that a record, an archive or an SSTable is named after.

    In a copy, `log` may lack that epoch.
    """
    names = [*_list_paths(store), *store.list_names(INDEX_DIRECTORY)]
    return get_record_epoch(_find_last_id(log.get_metadata().id, names))


def _find_last_id(table_id: str, names: Iterable[str]) -> int:
    pattern = re.compile(re.escape(table_id) + r"\.(?:\w{16}-)?([0-9a-f]{16})\.")
    return max((int(match[1], 16) for match in map(pattern.search, names) if match), default=0)


def _list_paths(store: TableStore) -> set[str]:
    """Omit the subdirectories, which have objects for every job that the table has had."""
    return {f"{PROGRESS_DIRECTORY}/{name}" for name in store.list_names(PROGRESS_DIRECTORY)}


def _list_object_ids(store: TableStore, log: DeltaLog) -> dict[str, set[int]]:
    """Return the ids of the objects in the store, by `ObjectKind`."""
    pattern = re.compile(re.escape(_build_path_prefix(log)) + r"([0-9a-f]{16})\.(\w+)")
    ids = defaultdict(set)
    for match in filter(None, map(pattern.fullmatch, _list_paths(store))):
        ids[match[2]].add(int(match[1], 16))
    return ids


def _has_left_trace(change: Change, snapshot: LogState) -> bool:
    """Return whether `snapshot` has a file action of `change`, or `change` has none."""
    actions = snapshot.file_actions
    removals = [actions.get(path) for entry in change.entries for path in entry.removed_paths]
    if change.file_paths:
        return any(path in actions for path in change.file_paths)
    return not removals or any(
        isinstance(action, RemoveFile) and action.deletion_timestamp == change.removal_time_ms
        for action in removals
    )


def _build_path_prefix(log: DeltaLog) -> str:
    return f"{PROGRESS_DIRECTORY}/{log.get_metadata().id}."


def _upgrade_entry(item: IndexEntry | bytes) -> IndexEntry:
    """Format version 1 stored only the packed ids of outputs."""
    if isinstance(item, bytes):
        return IndexEntry(packed_input_ids=item, outcome=Outcome.OUTPUT)
    return item


def _estimate_size(entry: IndexEntry) -> int:
    row_count_bytes = sum(8 * len(counts) for counts in entry.row_counts.values())
    packed_fields = (entry.packed_input_ids, entry.packed_versions, entry.packed_ranks)
    return sum(map(len, packed_fields)) + row_count_bytes
