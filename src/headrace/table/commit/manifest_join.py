"""Join a manifest with the sorted index, in time and memory that follow the manifest's size."""

from array import array
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.digests import Digests
from headrace.key_runs import match_keys
from headrace.partitions import Partitioner
from headrace.protocol.messages.outcome import pack_input_ids
from headrace.protocol.messages.rewrite import ReplacementGroup
from headrace.storage.threads import prefetch_items
from headrace.table.commit.ownership import OwnedTable
from headrace.table.commit.records import IndexEntry, Outcome, Progress
from headrace.table.delta.layout import parse_origin
from headrace.table.index.lineage import FileLineage
from headrace.table.index.manifest_batches import ManifestBatch, ManifestReader
from headrace.table.index.rows import hash_ids
from headrace.table.index.search import InputStates, SortedIndex

Positions = NDArray[np.uint32]

# The coordinator visits every group before each commit.
MAX_GROUP_COUNT = 1024

_KEY_SCHEMA = pa.schema(
    {"key": pa.uint64(), "check": pa.uint64(), "version": pa.uint64(), "position": pa.uint32()}
)


class _ManifestRows(NamedTuple):
    keys: Digests
    checks: Digests
    versions: Digests
    positions: Positions


def compare_manifest(
    table: OwnedTable, read_manifest: ManifestReader, positions: BitMap
) -> tuple[Progress, set[str]]:
    """Return the progress of `positions`, and the paths of the SSTables that have none of them.

    An outcome without a version counts as current, and the manifest's version is staged for it.
    """
    chain = table.chain
    compare = partial(
        compare_inputs,
        read_manifest=read_manifest,
        positions=positions,
        error_entries=ErrorEntries(table.error_table.iterate_ids(chain.changes)),
        revisions=chain.summary.list_current_revisions(),
        scratch_directory=table.scratch_directory,
    )
    progress, unversioned, unmatched_sstables = table.search_index(compare)
    if unversioned:
        chain.stage_entries(
            IndexEntry(
                packed_input_ids=pack_input_ids(input_ids.to_pylist()),
                outcome=outcome,
                packed_versions=versions.astype("<u8").tobytes(),
                revision=chain.summary.revision,
            )
            for outcome, bitmap in (
                (Outcome.OUTPUT, progress.outputs),
                (Outcome.ERROR, progress.errors),
            )
            for input_ids, versions, _ in select_rows(read_manifest(), unversioned & bitmap)
        )
    # Earlier releases did not count a damaged output that their manifest lacked.
    totals = chain.summary.table_totals
    if (missing_count := len(progress.outputs) - totals.committed_count) > 0:
        chain.update_summary(table_totals=totals.add_counts(missing_count, 0, 0))
    return progress, unmatched_sstables


def visit_keys(table: OwnedTable, visit: Callable[[Digests], object]) -> None:
    """Call `visit` with the key of at least every id that has an outcome."""
    table.search_index(lambda index: index.visit_keys(visit))
    for input_ids in table.error_table.iterate_ids(table.chain.changes):
        visit(hash_ids(pa.array(input_ids, pa.string()))[0])


def compare_inputs(
    index: SortedIndex,
    *,
    read_manifest: ManifestReader,
    positions: BitMap,
    error_entries: "ErrorEntries",
    revisions: list[int],
    scratch_directory: Path,
) -> tuple[Progress, BitMap, set[str]]:
    """Compare the inputs at `positions` with their outcomes, of which `revisions` are current.

    Return their progress, those whose outcome has no version, and `index.unmatched_paths`.
    """
    progress, unversioned = Progress(), BitMap()
    for rows, states in _join_rows(index, read_manifest(), positions, scratch_directory):
        has_output, error_counts = states.has_output, error_entries.count_entries(rows)
        has_outcome, has_version = has_output | (error_counts > 0), states.versions != 0
        is_stale = has_outcome & (
            (states.outcomes == Outcome.DAMAGED)
            | (has_output + error_counts > 1)
            | ~np.isin(states.revisions, revisions)
            | (has_version & (states.versions != rows.versions))
        )
        for bitmap, is_member in (
            (progress.outputs, has_output),
            (progress.errors, error_counts > 0),
            (progress.stale, is_stale),
            (unversioned, has_outcome & ~is_stale & ~has_version),
        ):
            bitmap |= _build_bitmap(rows.positions[is_member])
    return progress, unversioned, index.unmatched_paths


def group_replacements(
    table: OwnedTable, read_manifest: ManifestReader, positions: BitMap, skipped_sstables: set[str]
) -> tuple[list[ReplacementGroup], dict[int, BitMap]]:
    """Divide those of `positions` that have rows by file, and by the epoch that first wrote them.

    The groups are in the order of those epochs, and then in that of the manifest.
    """
    files = table.load_live_files()

    def locate_inputs(index: SortedIndex) -> list[NDArray[np.uint32]]:
        index.skip_sstables(skipped_sstables)
        lineage, pairs = FileLineage(index.read_file_rows(), files), []
        for rows, states in _join_rows(index, read_manifest(), positions, table.scratch_directory):
            indexes, file_indexes = lineage.find_live_files(states.file_keys)
            # An input that spans files belongs to one of them.
            input_indexes, first_indexes = np.unique(
                states.input_indexes[indexes], return_index=True
            )
            pair = [rows.positions[input_indexes], file_indexes[first_indexes]]
            pairs.append(np.array(pair, np.uint32))
        return pairs

    located_positions, file_indexes = np.concatenate(table.search_index(locate_inputs), axis=1)
    affected_indexes, file_indexes = np.unique(file_indexes, return_inverse=True)
    paths, sizes = files.paths.take(affected_indexes).to_pylist(), files.sizes[affected_indexes]
    tagged_epochs = zip(paths, files.select_first_epochs(paths), strict=True)
    first_epochs = np.array([tag or parse_origin(path) for path, tag in tagged_epochs], np.uint32)
    first_positions = np.full(len(paths), 1 << 32)
    np.minimum.at(first_positions, file_indexes, located_positions)
    file_groups = np.array_split(np.lexsort([first_positions, first_epochs]), MAX_GROUP_COUNT)
    groups_by_file = np.zeros(len(paths), np.uint32)
    for group_index, members in enumerate(file_groups):
        groups_by_file[members] = group_index
    groups = [
        ReplacementGroup(group, int(sizes[file_groups[index]].sum()))
        for index, group in _group_by_key(located_positions, groups_by_file[file_indexes]).items()
    ]
    return groups, _group_by_key(located_positions, first_epochs[file_indexes])


def _group_by_key(positions: Positions, keys: NDArray[np.uint32]) -> dict[int, BitMap]:
    unique_keys, counts = np.unique(keys, return_counts=True)
    groups = np.split(positions[keys.argsort()], counts.cumsum())[:-1]
    return dict(zip(unique_keys.tolist(), map(_build_bitmap, groups), strict=True))


class ErrorEntries:
    """The error table, and not the index, decides which inputs have an error entry."""

    def __init__(self, batches: Iterable[list[str]]) -> None:
        hashes = [hash_ids(pa.array(input_ids, pa.string())) for input_ids in batches]
        keys, checks = np.concatenate([np.zeros((2, 0), np.uint64), *hashes], axis=1)
        order = keys.argsort()
        self._keys, self._checks = keys[order], checks[order]

    def count_entries(self, rows: _ManifestRows) -> NDArray[np.int64]:
        row_indexes, entry_indexes = match_keys(rows.keys, self._keys)
        is_equal = rows.checks[row_indexes] == self._checks[entry_indexes]
        return np.bincount(row_indexes[is_equal], minlength=len(rows.keys))


def _join_rows(
    index: SortedIndex,
    manifest: Iterable[ManifestBatch],
    positions: BitMap,
    scratch_directory: Path,
) -> Iterator[tuple[_ManifestRows, InputStates]]:
    """Yield the inputs at `positions` by ranges of keys, so that the index is read once."""
    with closing(Partitioner(_KEY_SCHEMA, len(positions) // 8, scratch_directory)) as partitioner:

        def read_partition(partition_index: int) -> _ManifestRows:
            tables = [_KEY_SCHEMA.empty_table(), *partitioner.read_partition(partition_index)]
            columns = [column.to_numpy() for column in pa.concat_tables(tables).columns]
            order = columns[0].argsort()
            return _ManifestRows(*(column[order] for column in columns))

        for input_ids, *columns in prefetch_items(select_rows(manifest, positions)):
            keys, checks = hash_ids(input_ids)
            partitioner.add_rows(keys, [keys, checks, *columns])
        for rows in prefetch_items(map(read_partition, partitioner.finish_partitions())):
            yield rows, index.find_keys(rows.keys, rows.checks)


def select_rows(
    manifest: Iterable[ManifestBatch], positions: BitMap
) -> Iterator[tuple[pa.Array, Digests, Positions]]:
    for start, input_ids, versions in manifest:
        selected = np.array((positions & BitMap(range(start, start + len(input_ids)))).to_array())
        if len(selected) == len(input_ids):
            yield input_ids, versions, selected
        elif len(selected):
            yield input_ids.take(selected - start), versions[selected - start], selected


def _build_bitmap(positions: Positions) -> BitMap:
    return BitMap(array("I", np.sort(positions).tobytes()))
