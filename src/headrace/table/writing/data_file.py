"""One Parquet data file: its encoding, its size limit and its upload."""

import hashlib
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from contextlib import ExitStack, contextmanager, suppress
from itertools import accumulate
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from headrace.protocol.messages.outcome import DataFile
from headrace.storage.failures import build_access_error, retry_while_unavailable
from headrace.storage.store import Store
from headrace.table.writing.dense_pages import DenseColumn
from headrace.table.writing.half_precision import MAX_DICTIONARY_LENGTH, find_half_precision_columns
from headrace.table.writing.parquet_metadata import ColumnChunk, replace_column_chunks
from headrace.table.writing.statistics import encode_statistics
from headrace.table.writing.stored_pages import (
    AddedColumn,
    MaxLevels,
    StoredColumn,
    can_convert_pages,
)
from headrace.units import KIB

# Arrow keeps about 1 KiB of footer metadata per column chunk on the heap until the file closes.
_MAX_COLUMN_CHUNK_COUNT = 4096
_MIN_ROW_GROUP_COUNT = 4
# Arrow needs 20 bytes for each number of a row, which the allocator then retains, and cannot write
# a part of a row. A row with this many numbers, for which it would need 5 MB, gets dense pages.
# So does a column with this many floats in a row group, for speed: see journal/worker-ceilings.md.
_MAX_ARROW_VALUE_COUNT = 1 << 18


@contextmanager
def translate_disk_errors(path: Path | str) -> Iterator[None]:
    """Raise an OSError as StoreAccessError, so that no input is blamed for a full disk."""
    try:
        yield
    except OSError as error:
        raise build_access_error(error, f"cannot write output to {path}: {error}") from error


def open_parquet_writer(
    sink: pa.NativeFile,
    schema: pa.Schema,
    footers: list[pq.FileMetaData] | None = None,
    half_precision_paths: Set[str] = frozenset(),
) -> pq.ParquetWriter:
    """Return a writer with the settings measured in journal/parquet-writer.md."""
    leaves = dict(leaf for field in schema for leaf in _iterate_leaves(field.name, field.type))
    return pq.ParquetWriter(
        sink,
        schema,
        compression={
            path: "none" if pa.types.is_floating(leaf) else "snappy"
            for path, leaf in leaves.items()
        }
        | dict.fromkeys(half_precision_paths, "zstd"),
        use_dictionary=[
            path
            for path, leaf in leaves.items()
            if leaf in (pa.int8(), pa.int16()) or path in half_precision_paths
        ],
        # Arrow writes plain values from there on, as when later rows have full precision.
        dictionary_pagesize_limit=4 * (MAX_DICTIONARY_LENGTH + 1),
        write_statistics=[
            field.name for field in schema if field.name in leaves and field.type != pa.binary()
        ],
        write_page_checksum=True,
        write_batch_size=16384,
        data_page_size=256 * KIB,
        # Without the Arrow schema, Polars takes a column of the null type for integers.
        store_schema=pa.null() in leaves.values(),
        metadata_collector=footers,
    )


def _iterate_leaves(path: str, arrow_type: pa.DataType) -> Iterator[tuple[str, pa.DataType]]:
    """Yield the path and type of each Parquet column that stores `arrow_type`."""
    if pa.types.is_list(arrow_type):
        yield from _iterate_leaves(f"{path}.list.element", arrow_type.value_type)
    elif pa.types.is_struct(arrow_type):
        for field in arrow_type:
            yield from _iterate_leaves(f"{path}.{field.name}", field.type)
    else:
        yield path, arrow_type


def _prefers_dense_pages(lists: pa.ChunkedArray) -> bool:
    """Return whether `lists` has a huge row, or many floats."""
    float_count = 0
    for array in filter(len, lists.chunks):
        starts = np.arange(len(array) + 1)
        while pa.types.is_list(array.type):
            starts, array = array.offsets.to_numpy()[starts], array.values
        if np.diff(starts).max() >= _MAX_ARROW_VALUE_COUNT:
            return True
        if pa.types.is_floating(array.type):
            float_count += int(starts[-1] - starts[0])
    return float_count >= _MAX_ARROW_VALUE_COUNT


def find_huge_columns(
    source: IO[bytes], file: pq.ParquetFile, group_index: int, new_schema: pa.Schema
) -> Iterator[tuple[int | None, int, StoredColumn | AddedColumn]]:
    """Yield the Parquet columns of huge rows that can be copied from a `DataFileWriter`'s file.

    Each is preceded by its index in `file`, which is None for a field that a struct has gained, and
    its index in a file with `new_schema`.
    """
    row_group = file.metadata.row_group(group_index)
    leaves = list(_iterate_leaf_keys(pa.struct(file.schema_arrow)))
    if len(leaves) != row_group.num_columns:
        return  # It is a copy of another program's file, with other nested types.
    min_value_count = _MAX_ARROW_VALUE_COUNT * row_group.num_rows
    chunks = list(map(row_group.column, range(len(leaves))))
    huge_fields = {
        key[0]
        for (key, _), chunk in zip(leaves, chunks, strict=True)
        if chunk.num_values >= min_value_count
    }
    if not huge_fields:
        return
    old_leaves = {key: (index, leaf_type) for index, (key, leaf_type) in enumerate(leaves)}
    new_leaves = list(_iterate_leaf_keys(pa.struct(new_schema)))
    old_chunks = dict(zip(old_leaves, chunks, strict=True))
    added_columns = {
        key: _build_added_column(source, old_chunks, key)
        for key, _ in new_leaves
        if key[0] in huge_fields
        and not any(key[: depth + 1] in old_leaves for depth in range(len(key)))
    }
    huge_fields -= {key[0] for key, added_column in added_columns.items() if not added_column}
    for new_index, (key, new_type) in enumerate(new_leaves):
        if not (key[0] in huge_fields and key[0].is_nullable):
            continue
        if added_column := added_columns.get(key):
            yield None, new_index, added_column
        elif key in old_leaves:
            index, old_type = old_leaves[key]
            if StoredColumn.can_copy(chunks[index]) and can_convert_pages(old_type, new_type):
                is_repeated = file.schema.column(index).max_repetition_level > 0
                column = StoredColumn(source, chunks[index], is_repeated, old_type, new_type)
                yield index, new_index, column


class _FieldKey(NamedTuple):
    # None for the element of a list.
    name: str | None
    is_nullable: bool


def _build_added_column(
    source: IO[bytes],
    chunks: dict[tuple[_FieldKey, ...], pq.ColumnChunkMetaData],
    key: tuple[_FieldKey, ...],
) -> AddedColumn | None:
    """Return the column `key`, or None unless it is in a new field of a struct of `chunks`."""
    depth = max(
        depth for depth in range(len(key)) for other in chunks if other[:depth] == key[:depth]
    )
    sibling_keys = [other for other in chunks if other[:depth] == key[:depth]]
    sibling_key = min(sibling_keys, key=lambda other: chunks[other].num_values)
    names = {field.name for other in sibling_keys for field in other[depth : depth + 1]}
    is_new_field = key[depth].is_nullable and names.isdisjoint([None, key[depth].name])
    if not (is_new_field and StoredColumn.can_copy(chunks[sibling_key])):
        return None
    levels = map(_compute_max_levels, (sibling_key, key[:depth], key))
    return AddedColumn(source, chunks[sibling_key], *levels)


def _compute_max_levels(key: tuple[_FieldKey, ...]) -> MaxLevels:
    list_count = sum(field.name is None for field in key)
    return MaxLevels(list_count, list_count + sum(field.is_nullable for field in key))


def _iterate_leaf_keys(
    arrow_type: pa.DataType, *key: _FieldKey
) -> Iterator[tuple[tuple[_FieldKey, ...], pa.DataType]]:
    """Yield the key and type of each Parquet column. Columns with equal keys have equal levels."""
    if pa.types.is_list(arrow_type):
        field = arrow_type.value_field
        yield from _iterate_leaf_keys(field.type, *key, _FieldKey(None, field.nullable))
    elif pa.types.is_struct(arrow_type):
        for field in arrow_type:
            yield from _iterate_leaf_keys(field.type, *key, _FieldKey(field.name, field.nullable))
    else:
        yield key, arrow_type


def _list_leaf_indexes(schema: pa.Schema) -> list[int]:
    """Return the index of each field's first Parquet column, and then the number of columns."""
    leaf_counts = (len(list(_iterate_leaves("", field.type))) for field in schema)
    return list(accumulate(leaf_counts, initial=0))


def count_leaves(schema: pa.Schema) -> int:
    """Return the number of Parquet columns."""
    return _list_leaf_indexes(schema)[-1]


class DataFileWriter:
    """Writes a data file to local disk, from where `upload` makes it durable in the store."""

    def __init__(self, store: Store, path: str, scratch_directory: Path, schema: pa.Schema) -> None:
        self.schema = schema
        self.size_bytes = 0
        self._has_uploaded_prefix = False
        self._row_count = 0
        self._row_group_count = 0
        *self._leaf_indexes, self._leaf_count = _list_leaf_indexes(schema)
        self._dense_chunks: dict[tuple[int, int], ColumnChunk] = {}
        self._path = path
        self._footers: list[pq.FileMetaData] = []
        self._object = retry_while_unavailable(
            lambda: store.open_writer(self._path, scratch_directory)
        )
        with translate_disk_errors(self._object.local_path):
            self._sink = pa.OSFile(str(self._object.local_path), "wb")
        # The first row group decides the encodings.
        self._writer: pq.ParquetWriter | None = None

    @property
    def is_footer_full(self) -> bool:
        limit = max(_MIN_ROW_GROUP_COUNT, _MAX_COLUMN_CHUNK_COUNT / self._leaf_count)
        return self._row_group_count >= limit

    def write_row_group(
        self, rows: pa.Table, stored_columns: Mapping[int, StoredColumn | AddedColumn] | None = None
    ) -> None:
        """Arrow writes nulls in place of a large dense column. Its pages follow.

        `rows` must have nulls in the Parquet columns that `stored_columns` supplies, by index.
        """
        dense_columns: dict[tuple[int, int], DenseColumn | StoredColumn | AddedColumn] = {
            (self._row_group_count, index): leaf for index, leaf in (stored_columns or {}).items()
        }
        with translate_disk_errors(self._object.local_path):
            writer = self._get_writer(rows)
        for index, field in enumerate(rows.schema):
            key = self._row_group_count, self._leaf_indexes[index]
            is_nullable_list = pa.types.is_list(field.type) and field.nullable
            if is_nullable_list and _prefers_dense_pages(rows[index]):
                chunks = rows[index].chunks
                array = chunks[0] if len(chunks) == 1 else pa.concat_arrays(chunks)
                if column := DenseColumn.from_array(field, array):
                    dense_columns[key] = column
                    rows = rows.set_column(index, field, pa.nulls(rows.num_rows, field.type))
        with translate_disk_errors(self._object.local_path):
            writer.write_table(rows, row_group_size=rows.num_rows or None)
            for key, dense_column in dense_columns.items():
                self._dense_chunks[key] = dense_column.write_pages(self._sink)
            self.size_bytes = self._sink.tell()
        self._row_count += rows.num_rows
        self._row_group_count += 1

    def close(self) -> DataFile:
        """Write the footer and release the encoder's memory."""
        path = self._object.local_path
        with translate_disk_errors(path):
            with self._sink:
                self._get_writer().close()
                self._writer = None
                self.size_bytes = self._sink.tell()
            if self._dense_chunks:
                self.size_bytes = replace_column_chunks(path, self._dense_chunks)
        statistics = encode_statistics(self._footers.pop(), self.schema)
        return DataFile(self._path, self.size_bytes, self._row_count, statistics)

    def compute_digest(self) -> bytes:
        """Return the SHA-256 of the closed file, before its upload."""
        with translate_disk_errors(path := self._object.local_path), open(path, "rb") as file:
            return hashlib.file_digest(file, "sha256").digest()

    def upload_prefix(self) -> None:
        """Upload the row groups so far. `upload` then raises `StoreUnavailableError` too."""
        self._has_uploaded_prefix = True
        self._object.upload_prefix()

    def upload(self, stop: threading.Event) -> None:
        """Make the closed file durable. Retries through store outages until `stop` is set."""
        timeout_s = 0 if self._has_uploaded_prefix else None
        retry_while_unavailable(self._object.commit, timeout_s=timeout_s, stop=stop)

    def abort(self) -> None:
        """Delete the local file."""
        # After a failed write, closing raises RuntimeError, which would hide the disk's error.
        with suppress(OSError, RuntimeError), self._sink:
            if self._writer is not None:
                self._writer.close()
        self._object.abort()

    def _get_writer(self, rows: pa.Table | None = None) -> pq.ParquetWriter:
        if self._writer is None:
            paths = set() if rows is None else find_half_precision_columns(rows)
            self._writer = open_parquet_writer(self._sink, self.schema, self._footers, paths)
        return self._writer


class RowGroup(NamedTuple):
    """The arguments of `DataFileWriter.write_row_group`."""

    rows: pa.Table
    stored_columns: dict[int, StoredColumn | AddedColumn] | None = None


def write_data_file(
    open_file: Callable[[pa.Schema], DataFileWriter],
    groups: Iterable[RowGroup],
    stop: threading.Event,
    max_local_bytes: float = math.inf,
) -> DataFile | None:
    """Return a durable file with `groups`, or None if there are none.

    Raises:
        StoreUnavailableError: The file exceeds `max_local_bytes`, and must be written again.
    """
    with ExitStack() as cleanup:
        writer = None
        for group in groups:
            if writer is None:
                writer = open_file(group.rows.schema)
                cleanup.callback(writer.abort)
            writer.write_row_group(*group)
            if writer.size_bytes > max_local_bytes:
                writer.upload_prefix()
        if writer is None:
            return None
        file = writer.close()
        writer.upload(stop)
        cleanup.pop_all()
    return file
