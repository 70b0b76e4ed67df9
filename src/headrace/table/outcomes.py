"""The current outcome of each input, and its comparison with a manifest."""

from array import array
from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.protocol.outcome import pack_input_ids, unpack_input_ids
from headrace.table.id_join import IdJoin, Partition
from headrace.table.record_chain import RecordChain
from headrace.table.records import IndexEntry, Outcome, Progress, Summary

# The position of the first row, and the id and version of each row.
ManifestBatch = tuple[int, pa.Array, NDArray[np.uint64]]

OUTCOME_COLUMNS: dict[str, Any] = {
    "outcome": np.int8,
    "version": np.uint64,
    "revision": np.int32,
    "error_entry_count": np.int8,
}


class Outcomes(NamedTuple):
    """Arrays with one element for each id of a partition."""

    has_output: NDArray[np.bool_]
    is_damaged: NDArray[np.bool_]
    error_entry_counts: NDArray[np.int64]
    versions: NDArray[np.uint64]
    revisions: NDArray[np.int32]


def add_outcomes(join: IdJoin, chain: RecordChain, error_ids: Iterable[list[str]]) -> None:
    """Add the index and the ids of the error table to a join with OUTCOME_COLUMNS."""
    for entry in chain.iterate_entries():
        if entry.outcome is not None:
            join.add_rows(
                unpack_input_ids(entry.packed_input_ids),
                outcome=entry.outcome.value,
                version=np.frombuffer(entry.packed_versions, "<u8") if entry.packed_versions else 0,
                revision=entry.revision,
            )
    for input_ids in error_ids:
        join.add_rows(input_ids, error_entry_count=1)


def resolve_outcomes(partition: Partition) -> Outcomes:
    """Return the last outcome of each id. The error table decides which ids have an error entry."""
    is_indexed = partition.columns["outcome"] != 0
    outcomes = partition.select_last("outcome", is_indexed)
    return Outcomes(
        has_output=outcomes == Outcome.OUTPUT,
        is_damaged=outcomes == Outcome.DAMAGED,
        error_entry_counts=partition.sum_by_id("error_entry_count"),
        versions=partition.select_last("version", is_indexed),
        revisions=partition.select_last("revision", is_indexed),
    )


def compare_manifest(
    chain: RecordChain,
    error_ids: Iterable[list[str]],
    manifest: Iterable[ManifestBatch],
    input_count: int,
    duplicates: BitMap,
    scratch_directory: Path | None,
) -> Progress:
    """Return the positions of `manifest` that have an outcome, and those whose outcome is stale.

    An outcome without a version counts as current, and the manifest's version is staged for it.
    """
    totals = chain.summary.table_totals
    row_count = input_count + totals.committed_count + totals.error_count
    columns = OUTCOME_COLUMNS | {"is_listed": np.int8, "position": np.uint32}
    comparison = _Comparison(duplicates, chain.summary)
    with closing(IdJoin(columns, row_count, scratch_directory)) as join:
        add_outcomes(join, chain, error_ids)
        for start, input_ids, versions in manifest:
            is_listed = np.ones(len(input_ids), bool)
            repeated = duplicates & BitMap(range(start, start + len(input_ids)))
            is_listed[np.array(repeated.to_array(), np.int64) - start] = False
            join.add_rows(
                input_ids.filter(is_listed) if repeated else input_ids,
                is_listed=1,
                position=start + np.flatnonzero(is_listed),
                version=versions[is_listed],
            )
        chain.stage_entries(
            entry
            for partition in join.iterate_partitions()
            for entry in comparison.add_partition(partition)
        )
    output_count_change = comparison.output_count - totals.committed_count
    chain.update_summary(table_totals=totals.add_counts(output_count_change, 0, 0))
    return comparison.progress


class _Comparison:
    def __init__(self, duplicates: BitMap, summary: Summary) -> None:
        self.progress = Progress(duplicates=duplicates)
        # The number of inputs with an output, in the manifest or not.
        self.output_count = 0
        self._revision = summary.revision
        self._current_revisions = summary.list_current_revisions()

    def add_partition(self, partition: Partition) -> Iterator[IndexEntry]:
        """Extend `progress`, and yield the entries that give outcomes their first version."""
        outcomes = resolve_outcomes(partition)
        is_manifest_row = partition.columns["is_listed"] != 0
        is_listed = partition.sum_by_id("is_listed") > 0
        positions = partition.select_last("position", is_manifest_row)
        versions = partition.select_last("version", is_manifest_row)

        has_output = is_listed & (outcomes.has_output | outcomes.is_damaged)
        has_error = is_listed & (outcomes.error_entry_counts > 0)
        has_version = outcomes.versions != 0
        is_stale = (has_output | has_error) & (
            outcomes.is_damaged
            | (outcomes.has_output + outcomes.error_entry_counts > 1)
            | ~np.isin(outcomes.revisions, self._current_revisions)
            | (has_version & (outcomes.versions != versions))
        )
        self.output_count += int(np.count_nonzero(has_output | outcomes.has_output))
        for bitmap, is_member in (
            (self.progress.outputs, has_output),
            (self.progress.errors, has_error),
            (self.progress.stale, is_stale),
        ):
            bitmap |= BitMap(array("I", np.sort(positions[is_member]).tobytes()))
        for outcome, has_outcome in ((Outcome.OUTPUT, has_output), (Outcome.ERROR, has_error)):
            if (is_adopted := has_outcome & ~is_stale & ~has_version).any():
                input_ids = partition.input_ids.filter(is_adopted).to_pylist()
                yield IndexEntry(
                    packed_input_ids=pack_input_ids(input_ids),
                    outcome=outcome,
                    packed_versions=versions[is_adopted].astype("<u8").tobytes(),
                    revision=self._revision,
                )
