"""A Parquet file of input rows that are sorted by key."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from headrace.digests import Digests
from headrace.partitions import Partitioner
from headrace.table.index.rows import FILE_SCHEMA, INPUT_SCHEMA, IndexRows

Indexes = NDArray[np.int64]

# The keys of a row group are one request of 1 MiB to the store.
ROW_GROUP_ROW_COUNT = 1 << 17


def write_sorted_file(
    batches: Iterable[IndexRows], row_count: int, sink: Path | IO[bytes], scratch_directory: Path
) -> pa.Table:
    """Write about `row_count` input rows to `sink` in bounded memory, and return the file rows."""
    file_rows = [FILE_SCHEMA.empty_table()]
    with (
        closing(Partitioner(INPUT_SCHEMA, row_count // 8, scratch_directory)) as partitioner,
        pq.ParquetWriter(
            sink,
            INPUT_SCHEMA,
            compression=dict.fromkeys(INPUT_SCHEMA.names, "none") | {"version": "snappy"},
            use_dictionary=["outcome", "revision", "file_key", "row_count"],
            write_statistics=["key"],
            write_page_checksum=True,
        ) as writer,
    ):
        for inputs, files in batches:
            file_rows.append(files)
            for batch in inputs.to_batches():
                partitioner.add_rows(batch["key"].to_numpy(), batch.columns)
        # Partitions are ranges of keys in ascending order.
        for index in partitioner.finish_partitions():
            rows = pa.concat_tables([IndexRows().inputs, *partitioner.read_partition(index)])
            if len(rows):
                order = rows["key"].to_numpy().argsort(kind="stable")
                writer.write_table(rows.combine_chunks().take(order), ROW_GROUP_ROW_COUNT)
    return pa.concat_tables(file_rows)


class SortedFile:
    """Reads only the row groups that can have a given key, and only their keys unless one does."""

    def __init__(self, source: IO[bytes]) -> None:
        self._file = pq.ParquetFile(source, pre_buffer=False, page_checksum_verification=True)
        metadata = self._file.metadata
        ranges = [
            metadata.row_group(i).column(0).statistics for i in range(metadata.num_row_groups)
        ]
        self._min_keys = np.array([item.min for item in ranges], np.uint64)
        self._max_keys = np.array([item.max for item in ranges], np.uint64)

    def iterate_rows(self) -> Iterator[pa.Table]:
        for index in range(self._file.num_row_groups):
            yield self._file.read_row_group(index, use_threads=False)

    def find_rows(self, keys: Digests, checks: Digests) -> list[tuple[Indexes, pa.Table]]:
        """Return the rows of the inputs, each with the index of its input. `keys` are sorted."""
        starts, stops = (
            keys.searchsorted(self._min_keys),
            keys.searchsorted(self._max_keys, "right"),
        )
        matches = []
        for index in np.flatnonzero(starts < stops).tolist():
            stored_keys = self._file.read_row_group(index, ["key"], use_threads=False)["key"]
            input_indexes, row_indexes = match_keys(
                keys[starts[index] : stops[index]], stored_keys.to_numpy()
            )
            if len(input_indexes):
                input_indexes += starts[index]
                rows = self._file.read_row_group(index, use_threads=False).take(row_indexes)
                is_equal = rows["check"].to_numpy() == checks[input_indexes]
                matches.append((input_indexes[is_equal], rows.filter(is_equal)))
        return matches


def match_keys(keys: Digests, sorted_keys: Digests) -> tuple[Indexes, Indexes]:
    """Return the indexes in `keys` and in `sorted_keys` of each pair of equal elements."""
    if not len(sorted_keys):
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    starts = sorted_keys.searchsorted(keys)
    indexes = np.flatnonzero(sorted_keys.take(starts, mode="clip") == keys)
    stops = sorted_keys.searchsorted(keys[indexes], "right")
    counts = stops - starts[indexes]
    return indexes.repeat(counts), np.arange(counts.sum()) + (stops - counts.cumsum()).repeat(
        counts
    )
