"""Bring the index up to date with files that other programs added or removed.

OPTIMIZE moves rows between files, so each input has as many rows in the new files as it had in the
old ones. An input for which that does not hold is damaged, whatever the cause: DELETE, INSERT,
RESTORE or an overwritten commit. This reads the whole index and the files that differ.
"""

from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Set
from contextlib import closing
from itertools import chain as chain_iterables
from itertools import compress, islice, starmap
from pathlib import Path
from typing import NamedTuple

import numpy as np

from headrace.protocol.messages.outcome import pack_input_ids, unpack_input_ids
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import (
    EPOCH_TRANSACTION,
    RECORD_ID_TRANSACTION,
    REPLACEMENT_COUNT_PROPERTY,
    IndexEntry,
    Outcome,
    compute_file_digest,
    iterate_file_contents,
)
from headrace.table.delta.actions import AddFile
from headrace.table.delta.delta_log import DeltaLog, LogState
from headrace.table.delta.layout import COMPACTION_EPOCH, parse_data_epoch
from headrace.table.delta.live_files import LiveFiles
from headrace.table.delta.table_store import TableStore
from headrace.table.index.id_join import IdJoin
from headrace.table.index.lineage import FileLineage
from headrace.table.index.search import SortedIndex, search_index
from headrace.table.reading.data_files import index_files
from headrace.table.repair.overwrites import (
    Overwrite,
    is_overwrite,
    iterate_file_ids,
    iterate_overwritten_ids,
)

_COLUMNS = {"row_count": np.int64} | dict.fromkeys(
    ["is_lost", "is_undone", "is_found", "is_unlocated"], np.int8
)


class IndexReplay(NamedTuple):
    """The index compared with a snapshot of the log."""

    # As in `iterate_file_contents`, after all entries and `merge_entries`.
    file_numbers: dict[str, list[int]]
    removed_paths: Set[str]
    # The merges of `headrace compact` that the index lacks.
    merge_entries: list[IndexEntry]
    first_undone_index: int | None


class Insertions(NamedTuple):
    """The files that other programs have appended, and their commits that overwrote rows."""

    paths: list[str]
    overwrites: list[Overwrite]


def index_merges(
    store: TableStore, chain: RecordChain, files: LiveFiles, digest: int, scratch_directory: Path
) -> bool:
    """Stage the merges of `headrace compact` if they alone lead to `files`, which have `digest`.

    Unlike `reconcile_index`, this reads no ids.
    """
    if chain.summary.file_digest is None:
        return False
    file_rows = search_index(store, chain, SortedIndex.read_file_rows, scratch_directory)
    merges = FileLineage(file_rows, files).merges
    if (
        chain.summary.file_digest ^ compute_file_digest(chain_iterables(merges, *merges.values()))
        != digest
    ):
        return False
    chain.stage_entries(starmap(_build_merge_entry, merges.items()))
    chain.update_summary(file_digest=digest)
    return True


def reconcile_index(
    store: TableStore,
    chain: RecordChain,
    snapshot: LogState,
    confirmed_epoch: int,
    scratch_directory: Path,
) -> int:
    """Stage the entries with which `chain` describes the live files of `snapshot`.

    This also migrates an index of format version 1, which describes no file.

    Args:
        confirmed_epoch: The last epoch whose commits are known not to have been overwritten.

    Returns:
        The number of damaged inputs.
    """
    totals, is_migration = chain.summary.table_totals, chain.summary.file_digest is None
    damage_entries, row_count = compare_files(
        store, chain, snapshot, confirmed_epoch, scratch_directory, chain.stage_entries
    )
    damaged_count = stage_damage(store, chain, damage_entries, scratch_directory)
    chain.update_summary(
        file_digest=compute_file_digest(snapshot.get_active_files()),
        table_totals=chain.summary.table_totals.add_counts(0, 0, row_count - totals.row_count),
        is_progress_outdated=chain.summary.is_progress_outdated or is_migration,
    )
    return damaged_count


def compare_files(
    store: TableStore,
    chain: RecordChain,
    snapshot: LogState,
    confirmed_epoch: int,
    scratch_directory: Path | None,
    consume_entries: Callable[[Iterable[IndexEntry]], object],
) -> tuple[list[IndexEntry], int]:
    """Return entries for the inputs that are damaged in `snapshot`, and its number of rows.

    `consume_entries` must exhaust its argument: the entries for the files that differ from `chain`.
    """
    totals, files = chain.summary.table_totals, snapshot.get_active_files()
    replay = replay_index(chain.iterate_entries(), snapshot)
    file_numbers = replay.file_numbers
    missing_paths = sorted(file_numbers.keys() - files.keys())
    missing_numbers = {number: path for path in missing_paths for number in file_numbers[path]}
    insertions = list_insertions(store, snapshot, replay, confirmed_epoch)
    # The index names these too, so that no later comparison takes them for new insertions.
    removal = IndexEntry(removed_paths=missing_paths + sorted(set(insertions.paths) - files.keys()))
    with closing(IdJoin(_COLUMNS, 2 * totals.committed_count, scratch_directory)) as join:
        comparison = _Comparison(join, totals.row_count, chain.summary.file_digest is None)
        comparison.subtract_files(chain, missing_numbers, snapshot, confirmed_epoch)
        for input_ids in iterate_undone_ids(store, chain.iterate_entries(), replay, insertions):
            join.add_rows(input_ids, is_undone=1)
        consume_entries(
            chain_iterables(
                [*replay.merge_entries, removal],
                comparison.add_files(store, sorted(files.keys() - file_numbers.keys())),
            )
        )
        has_lost_replacement = bool(chain.lost_record_id) and (
            _read_replacement_count(snapshot) > chain.summary.replacement_count
        )
        return list(comparison.find_damaged_inputs(has_lost_replacement)), comparison.row_count


def stage_damage(
    store: TableStore, chain: RecordChain, entries: list[IndexEntry], scratch_directory: Path
) -> int:
    """Stage `entries`, whose outcome is DAMAGED, and return the number of their inputs."""
    if not entries:
        return 0

    def count_inputs(index: SortedIndex) -> tuple[int, int]:
        batches = (unpack_input_ids(entry.packed_input_ids) for entry in entries)
        has_output = np.concatenate([index.find_ids(batch).has_output for batch in batches])
        return len(has_output), int((~has_output).sum())

    # A damaged input counts as one with an output, even if it had none.
    damaged_count, added_count = search_index(store, chain, count_inputs, scratch_directory)
    chain.stage_entries(entries)
    chain.update_summary(
        table_totals=chain.summary.table_totals.add_counts(added_count, 0, 0),
        is_progress_outdated=True,
    )
    return damaged_count


def list_insertions(
    store: TableStore, snapshot: LogState, replay: IndexReplay, confirmed_epoch: int
) -> Insertions:
    """Return the appended files and the overwrites whose rows may be in a live, unindexed file.

    Only the log tells DELETE and INSERT of equally many rows from UPDATE. Its entries before
    `confirmed_epoch` have been reconciled.
    """
    log, paths, overwrites = DeltaLog(store), set[str](), []
    # The unindexed live files, and those of which they may be rewrites.
    ancestor_paths = snapshot.get_active_files().keys() - replay.file_numbers.keys()
    for actions in log.iterate_entries_backwards(snapshot.version):
        transactions = {action.txn.app_id: action.txn.version for action in actions if action.txn}
        if transactions.get(EPOCH_TRANSACTION, confirmed_epoch) < confirmed_epoch:
            break
        commit_info = next((action.commit_info for action in actions if action.commit_info), {})
        if RECORD_ID_TRANSACTION in transactions or commit_info.get("operation") == "RESTORE":
            continue
        added_files = {log.resolve_path(item.add.path): item.add for item in actions if item.add}
        removed_paths = [log.resolve_path(item.remove.path) for item in actions if item.remove]
        added_paths = [
            path
            for path in added_files
            if path in ancestor_paths
            and not (path in replay.file_numbers or path in replay.removed_paths)
        ]
        if not removed_paths:
            paths.update(path for path in added_paths if added_files[path].data_change)
        elif added_paths:
            ancestor_paths.update(removed_paths)
            if is_overwrite(commit_info):
                overwrites.append(Overwrite(removed_paths, list(added_files)))
    return Insertions(sorted(paths), overwrites)


def iterate_undone_ids(
    store: TableStore, entries: Iterable[IndexEntry], replay: IndexReplay, insertions: Insertions
) -> Iterator[list[str]]:
    """Yield the inputs that are damaged if an unknown file has rows of them, however many."""
    if replay.first_undone_index is not None:
        for entry in islice(entries, replay.first_undone_index, None):
            if entry.outcome == Outcome.OUTPUT and entry.row_counts:
                yield unpack_input_ids(entry.packed_input_ids)
    yield from iterate_overwritten_ids(store, insertions.overwrites)
    yield from iterate_file_ids(store, insertions.paths)


def iterate_merge_entries(
    files: dict[str, AddFile], indexed_paths: Container[str]
) -> Iterator[IndexEntry]:
    """Yield an entry for each of the live `files` that is a merge of files in the index."""
    for path, file in files.items():
        if parse_data_epoch(path) == COMPACTION_EPOCH and path not in indexed_paths:
            sources = file.source_paths
            if sources and all(name in indexed_paths and name not in files for name in sources):
                yield _build_merge_entry(path, sources)


def _build_merge_entry(path: str, source_paths: list[str]) -> IndexEntry:
    return IndexEntry(row_counts={path: []}, removed_paths=source_paths, is_copy=True)


def replay_index(entries: Iterable[IndexEntry], snapshot: LogState) -> IndexReplay:
    """Compare `entries`, which are the whole index, with `snapshot`.

    RESTORE or an overwritten commit has undone an entry if a file that the entry removed has
    returned, or if the table's count of replacements does not include it.
    """
    files, replacement_count = snapshot.get_active_files(), _read_replacement_count(snapshot)
    file_numbers: dict[str, list[int]] = {}
    merge_entries: list[IndexEntry] = []
    # For each removed file, an index at or before the entries of the commit that removed it.
    removal_indexes: dict[str, int] = {}
    undone_indexes: list[int] = []

    def iterate_entries() -> Iterator[IndexEntry]:
        commit_index = 0
        for index, entry in enumerate(entries):
            if not entry.is_replacement:
                commit_index = index + 1
            removal_indexes.update(dict.fromkeys(entry.removed_paths, commit_index))
            if entry.replacement_number > replacement_count:
                undone_indexes.append(index)
            yield entry
        for entry in iterate_merge_entries(files, file_numbers):
            if removal_indexes.keys().isdisjoint(entry.row_counts):
                merge_entries.append(entry)
                yield entry

    deque(iterate_file_contents(iterate_entries(), file_numbers), maxlen=0)
    for path in files.keys() - file_numbers.keys():
        returned_paths = removal_indexes.keys() & {path, *files[path].source_paths}
        undone_indexes += [removal_indexes[name] for name in returned_paths]
    first_undone_index = min(undone_indexes, default=None)
    return IndexReplay(file_numbers, removal_indexes.keys(), merge_entries, first_undone_index)


def _read_replacement_count(snapshot: LogState) -> int:
    assert snapshot.metadata is not None
    return int(snapshot.metadata.configuration.get(REPLACEMENT_COUNT_PROPERTY, 0))


class _Comparison:
    """Sums each input's rows in the unknown files, minus those in the missing files.

    Equal counts do not tell a replaced output from its replacement. So an input is also damaged if
    it has rows in an unknown file and is among `iterate_undone_ids`, or if the file of its
    replacement has vanished without a remove action.
    """

    def __init__(self, join: IdJoin, committed_row_count: int, is_migration: bool) -> None:
        self.is_migration = is_migration
        self.row_count = 0 if is_migration else committed_row_count
        self._join = join
        self._committed_row_count = committed_row_count

    def subtract_files(
        self, chain: RecordChain, paths: dict[int, str], snapshot: LogState, confirmed_epoch: int
    ) -> None:
        """Subtract the rows of `paths`, whose keys are their file numbers."""
        for entry in chain.iterate_entries() if self.is_migration else ():
            self._join.add_rows(unpack_input_ids(entry.packed_input_ids), is_unlocated=1)
        entries = chain.iterate_entries() if paths else ()
        for number, entry, counts in iterate_file_contents(entries, {}):
            if path := paths.get(number):
                is_lost = (
                    entry.is_replacement
                    and not entry.is_copy
                    and path not in snapshot.file_actions
                    and (parse_data_epoch(path) or 0) > confirmed_epoch
                )
                self._add_rows(entry, [-count for count in counts], is_lost=is_lost)

    def add_files(self, store: TableStore, paths: list[str]) -> Iterator[IndexEntry]:
        """Read the ids in each of `paths`, and yield its index entries."""
        for entry in index_files(store, paths):
            [row_counts] = entry.row_counts.values()
            self._add_rows(entry, row_counts, is_found=True)
            yield entry

    def find_damaged_inputs(self, has_lost_replacement: bool) -> Iterator[IndexEntry]:
        """A replacement whose record is lost may have written any row of the unknown files."""
        if self.is_migration and self.row_count == self._committed_row_count:
            return
        for partition in self._join.iterate_partitions():
            has_difference = partition.sum_by_id("row_count") != 0
            if self.is_migration:
                # Without counts, an input that lost its rows looks like one that yielded none.
                is_damaged = has_difference != (partition.sum_by_id("is_unlocated") > 0)
            else:
                is_lost, is_undone, is_found = (
                    partition.sum_by_id(name) > 0 for name in ("is_lost", "is_undone", "is_found")
                )
                is_damaged = (
                    has_difference | is_lost | ((is_undone | has_lost_replacement) & is_found)
                )
            if input_ids := partition.input_ids.filter(is_damaged).to_pylist():
                yield IndexEntry(
                    packed_input_ids=pack_input_ids(input_ids), outcome=Outcome.DAMAGED
                )

    def _add_rows(self, entry: IndexEntry, counts: list[int], **flags: bool) -> None:
        self.row_count += sum(counts)
        self._join.add_rows(
            list(compress(unpack_input_ids(entry.packed_input_ids), counts)),
            row_count=list(filter(None, counts)),
            **flags,
        )
