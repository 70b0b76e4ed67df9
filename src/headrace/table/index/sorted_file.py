"""A Parquet file of input rows that are sorted by key."""

import zlib
from collections.abc import Iterable, Iterator
from contextlib import closing
from pathlib import Path
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from headrace.digests import Digests
from headrace.key_runs import match_keys
from headrace.partitions import Partitioner
from headrace.table.index.rows import FILE_SCHEMA, INPUT_SCHEMA, IndexRows

Indexes = NDArray[np.int64]

# The keys of a row group are one request of 1 MiB to the store.
ROW_GROUP_ROW_COUNT = 1 << 17
# The smallest and largest key of each row group, after their CRC-32. Parquet's statistics have no
# checksum, and Arrow aborts the process on reading those of some corrupt footers.
_BOUNDS_ENTRY = b"headrace.keyBounds"


def write_sorted_file(
    batches: Iterable[IndexRows], row_count: int, sink: Path | IO[bytes], scratch_directory: Path
) -> pa.Table:
    """Write about `row_count` input rows to `sink` in bounded memory, and return the file rows."""
    file_rows = [FILE_SCHEMA.empty_table()]
    bounds = []
    with (
        closing(Partitioner(INPUT_SCHEMA, row_count // 8, scratch_directory)) as partitioner,
        pq.ParquetWriter(
            sink,
            INPUT_SCHEMA,
            compression=dict.fromkeys(INPUT_SCHEMA.names, "none") | {"version": "snappy"},
            use_dictionary=["outcome", "revision", "file_key", "row_count"],
            write_statistics=False,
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
                for batch in rows.combine_chunks().take(order).to_batches(ROW_GROUP_ROW_COUNT):
                    writer.write_batch(batch)
                    bounds.append((batch["key"][0].as_py(), batch["key"][-1].as_py()))
        entry = _prepend_checksum(np.array(bounds, "<u8").tobytes())
        writer.add_key_value_metadata({_BOUNDS_ENTRY: entry.hex()})
    return pa.concat_tables(file_rows)


def _prepend_checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little") + data


def open_index_file(source: IO[bytes], schema: pa.Schema) -> pq.ParquetFile:
    """Raise ValueError or an error of Arrow if the footer is corrupt."""
    file = pq.ParquetFile(source, pre_buffer=False, page_checksum_verification=True)
    row_count = sum(file.metadata.row_group(i).num_rows for i in range(file.num_row_groups))
    if file.schema_arrow != schema or row_count != file.metadata.num_rows:
        raise ValueError("the footer has a wrong schema or row count")
    return file


def read_row_group(file: pq.ParquetFile, index: int, columns: list[str] | None = None) -> pa.Table:
    """Arrow returns fewer rows, without an error, for some corruptions of a page header."""
    rows = file.read_row_group(index, columns, use_threads=False)
    if len(rows) != (expected_count := file.metadata.row_group(index).num_rows):
        raise ValueError(f"row group {index} has {len(rows)} rows; expected {expected_count}")
    return rows


class SortedFile:
    """Reads only the row groups that can have a given key, and only their keys unless one does."""

    def __init__(self, source: IO[bytes]) -> None:
        self._file = open_index_file(source, INPUT_SCHEMA)
        entry = bytes.fromhex((self._file.metadata.metadata or {}).get(_BOUNDS_ENTRY, b"").decode())
        if entry != _prepend_checksum(entry[4:]):
            raise ValueError("the key bounds in the footer have a wrong checksum")
        bounds = np.frombuffer(entry[4:], "<u8").reshape(self._file.num_row_groups, 2)
        self._min_keys, self._max_keys = bounds[:, 0], bounds[:, 1]

    def iterate_rows(self) -> Iterator[pa.Table]:
        for index in range(self._file.num_row_groups):
            yield read_row_group(self._file, index)

    def iterate_keys(self) -> Iterator[Digests]:
        for index in range(self._file.num_row_groups):
            yield read_row_group(self._file, index, ["key"])["key"].to_numpy()

    def find_rows(self, keys: Digests, checks: Digests) -> list[tuple[Indexes, pa.Table]]:
        """Return the rows of the inputs, each with the index of its input. `keys` are sorted."""
        starts, stops = (
            keys.searchsorted(self._min_keys),
            keys.searchsorted(self._max_keys, "right"),
        )
        matches = []
        for index in np.flatnonzero(starts < stops).tolist():
            stored_keys = read_row_group(self._file, index, ["key"])["key"]
            input_indexes, row_indexes = match_keys(
                keys[starts[index] : stops[index]], stored_keys.to_numpy()
            )
            if len(input_indexes):
                input_indexes += starts[index]
                rows = read_row_group(self._file, index).take(row_indexes)
                is_equal = rows["check"].to_numpy() == checks[input_indexes]
                matches.append((input_indexes[is_equal], rows.filter(is_equal)))
        return matches
