"""Find the rows that an earlier release has left in a derived table when it deleted their inputs.

It recorded the deletion without rewriting the files, so the index still counts their rows.
"""

from collections.abc import Iterator
from contextlib import closing
from itertools import chain as chain_iterables

import numpy as np

from headrace.protocol.messages.outcome import pack_input_ids, unpack_input_ids
from headrace.table.commit.ownership import OwnedTable
from headrace.table.commit.record_chain import RecordChain
from headrace.table.commit.records import IndexEntry, Outcome, iterate_file_contents
from headrace.table.index.id_join import IdJoin
from headrace.table.reading.data_files import index_files
from headrace.table.repair.reconciliation import stage_damage

# A row of the join states either an outcome, or that a file gains or loses rows.
_COLUMNS = {
    "outcome": np.int8,
    "is_deleted": np.int8,
    "committed_count": np.int64,
    "file_number": np.int32,
    "row_count": np.int64,
}


def mark_leftover_rows(table: OwnedTable) -> None:
    """Stage the inputs with such rows as damaged, unless the table has been checked."""
    chain = table.chain
    if chain.summary.has_checked_deletions:
        return
    if any(entry.outcome == Outcome.NONE for entry in chain.iterate_entries()):
        table.load_live_files()  # The index must describe the live files.
        with closing(
            IdJoin(_COLUMNS, 2 * chain.summary.table_totals.committed_count, None)
        ) as join:
            entries, paths = _find_leftover_rows(join, chain)
        if entries:
            # A later output of an input hides its earlier files from searches, so index them again.
            removal = IndexEntry(removed_paths=paths)
            chain.stage_entries(chain_iterables([removal], index_files(table.store, paths)))
            input_count = stage_damage(table.store, chain, entries, table.scratch_directory)
            table.notices.append(f"an earlier release left rows of {input_count} deleted inputs")
    chain.update_summary(has_checked_deletions=True)


def _find_leftover_rows(join: IdJoin, chain: RecordChain) -> tuple[list[IndexEntry], list[str]]:
    """Return the deleted inputs that have more rows than their last outcome, and their files."""

    def add_outcomes() -> Iterator[IndexEntry]:
        for entry in chain.iterate_entries():
            if entry.outcome:
                join.add_rows(
                    unpack_input_ids(entry.packed_input_ids),
                    outcome=entry.outcome,
                    is_deleted=entry.outcome == Outcome.NONE,
                    committed_count=np.sum(list(entry.row_counts.values()), axis=0),
                )
            yield entry

    file_numbers: dict[str, list[int]] = {}
    for number, entry, counts in iterate_file_contents(add_outcomes(), file_numbers):
        join.add_rows(
            unpack_input_ids(entry.packed_input_ids), file_number=number, row_count=counts
        )
    live_paths = {number: path for path, numbers in file_numbers.items() for number in numbers}
    entries, paths = [], set[str]()
    for partition in join.iterate_partitions():
        columns = partition.columns
        columns["row_count"] = columns["row_count"] * np.isin(columns["file_number"], [*live_paths])
        committed_counts = partition.select_last("committed_count", columns["outcome"] > 0)
        has_surplus = partition.sum_by_id("row_count") > committed_counts
        has_surplus &= partition.sum_by_id("is_deleted") > 0
        if input_ids := partition.input_ids.filter(has_surplus).to_pylist():
            packed_ids = pack_input_ids(input_ids)
            entries.append(IndexEntry(packed_input_ids=packed_ids, outcome=Outcome.DAMAGED))
            numbers = columns["file_number"][
                has_surplus[partition.codes] & (columns["row_count"] > 0)
            ]
            paths.update(live_paths[number] for number in np.unique(numbers).tolist())
    return entries, sorted(paths)
