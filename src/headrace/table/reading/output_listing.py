"""The inputs that one version of a table has an output for, and the files that hold their rows.

It reads the index, and no data file except those that another program has written since the last
job. The sorted index cannot serve here: it has no ids, and only the latest state of an input.
"""

from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import chain, islice

import numpy as np
import pyarrow as pa

from headrace.digests import hash_strings
from headrace.errors import TableError
from headrace.partitions import Partitioner
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.protocol.messages.source import ResultSnapshot
from headrace.table.commit.record_chain import RecordChain, load_chain
from headrace.table.commit.records import (
    IndexEntry,
    Outcome,
    compute_file_digest,
    iterate_file_contents,
)
from headrace.table.delta.actions import HAS_SCHEMA_PROPERTY
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog
from headrace.table.delta.table_store import TableStore
from headrace.table.index.id_join import IdJoin, Partition
from headrace.table.reading.data_files import index_files
from headrace.table.repair.reconciliation import (
    iterate_merge_entries,
    iterate_undone_ids,
    list_insertions,
    replay_index,
)

_OUTPUT_SCHEMA = pa.schema(
    {
        "input_id": pa.string(),
        # It changes when the output is replaced, but not when its file is copied or merged.
        "version": pa.uint64(),
        "file_indexes": pa.list_(pa.int32()),
        # 0 with `file_indexes` if another program has added or removed some of the rows.
        "row_count": pa.int64(),
        "order": pa.uint64(),
    }
)
# A row of the join states either an outcome, or that a file gains or loses rows.
_OUTCOME_COLUMNS = {
    "outcome": np.int8,
    "origin": np.uint64,
    "committed_count": np.uint32,
    "has_count": np.int8,
    "is_undone": np.int8,
}
_FILE_COLUMNS = {
    "file_number": np.int32,
    "row_count": np.int64,
    "order": np.uint64,
    "is_unindexed": np.int8,
}


def pin_outputs(store: TableStore) -> ResultSnapshot:
    """Return the table's latest version, or raise `TableError`."""
    log, records = _load_latest_version(store)
    metadata, archive_count = log.get_metadata(), len(records.summary.archive_ids)
    return ResultSnapshot(
        table_id=metadata.id,
        version=log.state.version,
        archive_count=archive_count,
        entry_count=sum(1 for _ in records.iterate_entries(archive_count)),
        schema=metadata.schema_string if HAS_SCHEMA_PROPERTY in metadata.configuration else None,
    )


class OutputListing:
    """The outputs of `snapshot`.

    Attributes:
        withdrawn_ids: The inputs that were deleted or have an error entry, after `iterate_outputs`.
    """

    def __init__(self, store: TableStore, snapshot: ResultSnapshot) -> None:
        self.withdrawn_ids: list[str] = []
        self._store = store
        self._snapshot = snapshot
        _, self._records = _load_latest_version(store)
        log = DeltaLog(store, file_columns=FILE_COLUMNS, max_version=snapshot.version)
        with suppress(TableError):  # Log cleanup has deleted some of its entries.
            log.refresh()
        if (self._records.table_id, log.state.version) != (snapshot.table_id, snapshot.version):
            raise TableError(
                f"version {snapshot.version}, which the job reads, no longer exists; submit the "
                "job again"
            )
        self._log_state = log.state
        self._files = log.state.get_active_files()
        self._unindexed_paths: list[str] = []
        self._file_numbers: dict[str, list[int]] = {}
        self._next_order = 0

    def iterate_outputs(self) -> Iterator[pa.Table]:
        """Yield "input_id", "version", "row_count" and "paths", in the order of the stored rows."""
        count = self._records.summary.table_totals.committed_count
        with (
            closing(IdJoin(_OUTCOME_COLUMNS | _FILE_COLUMNS, 2 * count, None)) as join,
            closing(Partitioner(_OUTPUT_SCHEMA, count, None)) as sorter,
        ):
            entries = (_add_outcomes(join, entry) for entry in self._iterate_entries())
            for number, entry, row_counts in iterate_file_contents(entries, self._file_numbers):
                self._add_rows(join, number, entry, row_counts)
            if self._unindexed_paths:
                self._add_undone_outputs(join)
            paths = pa.array(sorted(self._files), pa.string())
            file_indexes = self._index_live_files()
            for partition in join.iterate_partitions():
                outputs = self._select_outputs(partition, file_indexes)
                # Partitions are ranges of keys in ascending order.
                sorter.add_rows(outputs["order"].to_numpy(), outputs.columns)
            for index in sorter.finish_partitions():
                if tables := list(filter(len, sorter.read_partition(index))):
                    yield _sort_outputs(pa.concat_tables(tables), paths)

    def _iterate_index(self) -> Iterator[IndexEntry]:
        snapshot, records = self._snapshot, self._records
        yield from records.iterate_archived_entries(0, snapshot.archive_count)
        yield from islice(records.iterate_entries(snapshot.archive_count), snapshot.entry_count)

    def _iterate_entries(self) -> Iterator[IndexEntry]:
        """Yield the index of the snapshot, and then entries for the live files that it lacks."""
        yield from self._iterate_index()
        yield from iterate_merge_entries(dict(sorted(self._files.items())), self._file_numbers)
        self._unindexed_paths = sorted(self._files.keys() - self._file_numbers.keys())
        yield from index_files(self._store, self._unindexed_paths)

    def _add_undone_outputs(self, join: IdJoin) -> None:
        """Mark the outputs for which RESTORE or INSERT may have substituted as many other rows."""
        store, replay = self._store, replay_index(self._iterate_index(), self._log_state)
        insertions = list_insertions(store, self._log_state, replay, confirmed_epoch=0)
        for input_ids in iterate_undone_ids(store, self._iterate_index(), replay, insertions):
            join.add_rows(input_ids, is_undone=1)

    def _add_rows(self, join: IdJoin, number: int, entry: IndexEntry, counts: list[int]) -> None:
        ranks = (
            np.frombuffer(entry.packed_ranks, "<u4") if entry.packed_ranks else range(len(counts))
        )
        order = self._next_order + np.array(ranks, np.uint64)
        input_ids = unpack_input_ids(entry.packed_input_ids)
        join.add_rows(
            input_ids,
            file_number=number,
            row_count=counts,
            order=order,
            is_unindexed=bool(self._unindexed_paths),
        )
        self._next_order += len(counts)

    def _index_live_files(self) -> np.ndarray:
        """Return each file number's index among the sorted live paths, or -1, and a last -1."""
        numbers = chain.from_iterable(self._file_numbers.values())
        file_indexes = np.full(max(numbers, default=0) + 2, -1, np.int32)
        for index, path in enumerate(sorted(self._files)):
            file_indexes[self._file_numbers[path]] = index
        return file_indexes

    def _select_outputs(self, partition: Partition, file_indexes: np.ndarray) -> pa.RecordBatch:
        columns, input_count = partition.columns, len(partition.input_ids)
        row_files = file_indexes.take(columns["file_number"], mode="clip")
        rows = pa.table({"code": partition.codes, "file": row_files, "count": columns["row_count"]})
        groups = rows.filter(row_files >= 0).group_by(["code", "file"], use_threads=False)
        sums = groups.aggregate([("count", "sum")])
        sums = sums.filter(sums["count_sum"].to_numpy() > 0)
        sums = sums.sort_by([("code", "ascending"), ("file", "ascending")])
        codes, files, counts = (sums[name].to_numpy() for name in ("code", "file", "count_sum"))
        row_counts = np.bincount(codes, counts, input_count).astype(np.int64)
        offsets = codes.searchsorted(np.arange(input_count + 1)).astype(np.int32)

        outcomes = partition.select_last("outcome", columns["outcome"] > 0)
        committed_counts = partition.select_last("committed_count", columns["outcome"] > 0)
        has_count = partition.select_last("has_count", columns["outcome"] > 0) > 0
        is_damaged = (outcomes == Outcome.DAMAGED) | (has_count & (committed_counts != row_counts))
        is_damaged |= (partition.sum_by_id("is_undone") > 0) & (
            partition.sum_by_id("is_unindexed") > 0
        )
        has_output = np.where(is_damaged, row_counts > 0, outcomes == Outcome.OUTPUT)
        self.withdrawn_ids += partition.input_ids.filter(~has_output).to_pylist()
        row_counts[is_damaged] = 0
        # The sort needs keys that are spread over all 64 bits, also for inputs without rows.
        orders = partition.select_last("order", columns["row_count"] > 0)
        orders *= np.uint64(2**64 // (self._next_order + 2))
        outputs = [
            partition.input_ids,
            partition.select_last("origin", columns["origin"] > 0) + row_counts.astype(np.uint64),
            pa.ListArray.from_arrays(offsets, files),
            row_counts,
            np.where(row_counts > 0, orders, hash_strings(partition.input_ids)),
        ]
        return pa.record_batch(outputs, schema=_OUTPUT_SCHEMA).filter(has_output)


def _load_latest_version(store: TableStore) -> tuple[DeltaLog, RecordChain]:
    log = DeltaLog(store)
    log.refresh()
    (chain := load_chain(store, log)).check_not_behind()
    return log, chain


def _add_outcomes(join: IdJoin, entry: IndexEntry) -> IndexEntry:
    """An output is identified by the files that it was committed with, whose names are random."""
    if entry.outcome:
        join.add_rows(
            unpack_input_ids(entry.packed_input_ids),
            outcome=entry.outcome,
            origin=compute_file_digest(entry.row_counts),
            committed_count=np.sum(list(entry.row_counts.values()), axis=0),
            # An entry of format version 1 has none of these, nor has one that only sets versions.
            has_count=bool(entry.row_counts or entry.packed_ranks or entry.is_replacement),
        )
    return entry


def _sort_outputs(outputs: pa.Table, paths: pa.Array) -> pa.Table:
    outputs = outputs.sort_by([("order", "ascending"), ("input_id", "ascending")])
    indexes = outputs["file_indexes"].combine_chunks()
    output_paths = pa.ListArray.from_arrays(indexes.offsets, paths.take(indexes.values))
    return outputs.drop_columns(["order", "file_indexes"]).append_column("paths", output_paths)
