"""Read which inputs a data file holds, and copy its rows to a new file."""

from collections import Counter
from collections.abc import Container, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from headrace.errors import TableError
from headrace.partitions import group_batches
from headrace.protocol.outcome import DataFile, pack_input_ids
from headrace.table.column_types import VOID, get_stored_type
from headrace.table.records import IndexEntry
from headrace.table.schema import ENGINE_COLUMNS, decode_schema
from headrace.table.table_store import TableStore
from headrace.table.writing.conversion import build_arrow_type
from headrace.table.writing.data_file import DataFileWriter
from headrace.table.writing.retyping import convert_rows, needs_conversion
from headrace.units import MIB

# Other programs write row groups of any size, so they are read in parts.
_BATCH_BYTES = 16 * MIB


class Rewrite(NamedTuple):
    """The replacement of the file at `path`. `new_file` is None if no row remains."""

    path: str
    new_file: DataFile | None
    # The number of rows of each input that `new_file` lacks.
    removed_counts: Counter[str]


def index_file(store: TableStore, path: str) -> list[IndexEntry]:
    """Return the entries that say which inputs the file at `path` holds."""
    with _open_file(store, path) as file:
        entries = [
            IndexEntry(packed_input_ids=pack_input_ids(input_ids), row_counts={path: row_counts})
            for input_ids, row_counts in map(_count_ids, _iterate_ids(file))
        ]
    return entries or [IndexEntry(row_counts={path: []})]


def build_file_schema(schema: str, void_names: Container[str] | None = None) -> pa.Schema:
    """Return the columns of the Delta `schema`. `void_names` selects among those of type void."""
    columns = {
        name: get_stored_type(column)
        for name, column in decode_schema(schema).columns.items()
        if column != VOID or void_names is None or name in void_names
    }
    return pa.schema(build_arrow_type(ENGINE_COLUMNS | columns))


def read_input_rows(
    store: TableStore, path: str, input_ids: pa.Array, schema: str
) -> Iterator[pa.Table]:
    """Yield the rows of `input_ids` in the file at `path`, with `build_file_schema(schema)`."""
    file_schema = build_file_schema(schema)
    with _open_file(store, path) as file:
        for index in range(file.num_row_groups):
            if any(pc.is_in(ids, input_ids).true_count for ids in _iterate_ids(file, [index])):
                for rows in _select_rows(_iterate_rows(file, [index]), input_ids, is_kept=True):
                    yield _conform_rows(rows, schema, file_schema)


class FileRewriter:
    """Writes durable copies of files under `epoch`, with the column types of the Delta `schema`."""

    def __init__(self, store: TableStore, epoch: int, schema: str, scratch_directory: Path) -> None:
        self._store = store
        self._epoch = epoch
        self._schema = schema
        self._scratch_directory = scratch_directory

    def rewrite_file(self, path: str, removed_ids: Sequence[str] = ()) -> Rewrite | None:
        """Copy the file at `path` without the rows of `removed_ids`, unless it would not change."""
        id_array = pa.array(removed_ids, pa.string())
        with _open_file(self._store, path) as file:
            removed_counts: Counter[str] = Counter()
            for input_ids in _iterate_ids(file) if removed_ids else ():
                found_ids = input_ids.filter(pc.is_in(input_ids, id_array))
                removed_counts.update(dict(zip(*_count_ids(found_ids), strict=True)))
            is_converted = needs_conversion(file.schema_arrow, self._schema)
            if not (removed_counts or is_converted):
                return None
            new_file = None
            if removed_counts.total() < file.metadata.num_rows:
                tables = _select_rows(_iterate_rows(file), id_array, is_kept=False)
                if is_converted:
                    tables = (convert_rows(rows, self._schema) for rows in tables)
                new_file = self._write_file(tables)
        return Rewrite(path, new_file, removed_counts)

    def merge_files(self, paths: list[str]) -> DataFile:
        """Return one file with the rows of all `paths`."""
        # Another program's UPDATE puts values into a column without changing its type from void.
        stored_names: set[str] = set()
        if VOID in decode_schema(self._schema).columns.values():
            for path in paths:
                with _open_file(self._store, path) as file:
                    stored_names.update(file.schema_arrow.names)
        file_schema = build_file_schema(self._schema, stored_names)

        def iterate_batches() -> Iterator[pa.RecordBatch]:
            for path in paths:
                with _open_file(self._store, path) as file:
                    for batch in _iterate_rows(file):
                        rows = pa.Table.from_batches([batch])
                        yield from _conform_rows(rows, self._schema, file_schema).to_batches()

        tables = group_batches(iterate_batches(), _BATCH_BYTES // 2)
        return self._write_file(chain(tables, [file_schema.empty_table()]))

    def _write_file(self, tables: Iterator[pa.Table]) -> DataFile:
        rows = next(tables)
        tables = chain([rows], tables)
        writer = DataFileWriter(
            self._store.backend, self._epoch, self._scratch_directory, rows.schema
        )
        bounds: list[str | None] = []
        try:
            for rows in filter(len, tables):
                writer.write_row_group(rows)
                extrema = pc.min_max(rows["input_id"].cast(pa.string()), skip_nulls=False)
                bounds += extrema.as_py().values()
            new_file = writer.close()
            writer.upload(self._store.stop)
        except BaseException:
            writer.abort()
            raise
        ids = sorted(filter(None, bounds))
        return replace(new_file, id_range=(ids[0], ids[-1])) if ids and all(bounds) else new_file


@contextmanager
def _open_file(store: TableStore, path: str) -> Iterator[pq.ParquetFile]:
    if store.stop.is_set():
        raise TableError(f"the job was stopped before it read {store.display_uri}/{path}")
    try:
        with store.open_reader(path) as source:
            yield pq.ParquetFile(
                source, pre_buffer=False, buffer_size=MIB, coerce_int96_timestamp_unit="us"
            )
    except (pa.ArrowException, OSError, KeyError) as error:
        raise TableError(f"cannot read {store.display_uri}/{path}: {error}") from error


def _iterate_ids(file: pq.ParquetFile, row_groups: list[int] | None = None) -> Iterator[pa.Array]:
    batches = file.iter_batches(row_groups=row_groups, columns=["input_id"], use_threads=False)
    return map(_get_input_ids, batches)


def _count_ids(input_ids: pa.Array) -> tuple[list[str], list[int]]:
    unique_ids, counts = input_ids.value_counts().flatten()
    return unique_ids.to_pylist(), counts.to_pylist()


def _get_input_ids(rows: pa.RecordBatch) -> pa.Array:
    return rows["input_id"].cast(pa.string()).fill_null("")


def _iterate_rows(
    file: pq.ParquetFile, row_groups: list[int] | None = None
) -> Iterator[pa.RecordBatch]:
    for index in row_groups or range(file.num_row_groups):
        group = file.metadata.row_group(index)
        row_count = group.num_rows * _BATCH_BYTES // max(group.total_byte_size, _BATCH_BYTES)
        yield from file.iter_batches(max(row_count, 1), [index], use_threads=False)


def _select_rows(
    batches: Iterator[pa.RecordBatch], input_ids: pa.Array, *, is_kept: bool
) -> Iterator[pa.Table]:
    """Yield the rows of `input_ids` if `is_kept`, and otherwise all other rows."""
    for batch in batches:
        is_member = pc.is_in(_get_input_ids(batch), input_ids).to_numpy(zero_copy_only=False)
        # Slices, because `filter` has no kernel for the string views that `deltalake` writes.
        bounds = np.flatnonzero(np.diff(is_member == is_kept, prepend=False, append=False))
        if parts := [batch[start:stop] for start, stop in bounds.reshape(-1, 2)]:
            yield pa.Table.from_batches(parts)


def _conform_rows(rows: pa.Table, schema: str, file_schema: pa.Schema) -> pa.Table:
    """Return `rows` with `file_schema`, which is that of the Delta `schema`."""
    if rows.schema == file_schema:
        return rows
    names = rows.schema.names
    columns = {
        field.name: rows[field.name] if field.name in names else pa.nulls(len(rows), field.type)
        for field in file_schema
    }
    return convert_rows(pa.table(columns), schema).cast(file_schema)
