"""The stage that reads an input's rows from the table of an earlier job. It runs in executors.

Consecutive inputs have consecutive rows, so it keeps a cursor for each part of the manifest
that it works on. A file for which that fails, as after a Z-order, is copied to a `RowCache`. See
journal/derived-outputs.md.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import cached_property, partial
from operator import attrgetter

import numpy as np
import pyarrow as pa

from headrace.batch.columns import Columns, Record, Row
from headrace.batch.foreign import build_object_column
from headrace.errors import StorageError, TableError
from headrace.protocol.messages.source import ResultSource
from headrace.sources.arrow_values import convert_values
from headrace.sources.cached_shards import CachedVersion
from headrace.sources.row_cache import RowCache, ScatteredRowsError
from headrace.sources.row_locator import RowLocator, RowRun
from headrace.sources.webdataset import get_cached_reader
from headrace.storage.failures import StoreAccessError
from headrace.storage.reader import get_pinned_etag, wrap_version
from headrace.storage.store import open_object
from headrace.storage.uri import is_object_store, redact_text
from headrace.table.reading.data_files import (
    DataFileReader,
    build_file_schema,
    conform_rows,
    iterate_rows,
    pin_engine_columns,
)
from headrace.table.schema.table_schema import ENGINE_COLUMNS

# A worker alternates between up to four stripes of the manifest.
_MAX_CURSOR_COUNT = 5
# Copying a file to the cache costs about as much as decoding it this many times.
_MAX_PASS_COUNT = 10


class DamagedOutputError(TableError):
    """Another program has added or removed rows of the input."""

    is_input_fault = True


@dataclass
class ResultReader:
    """A `flat_map` stage that replaces a row of `load_results` with the rows that it refers to."""

    columns: tuple[str, ...] | None = None
    # A table that was created again does not know which inputs the previous one had. So its id is
    # in the fingerprint, unlike its location and its version.
    source_table_id: str = ""
    source: ResultSource = field(init=False, repr=False)

    def __call__(self, reference: Row) -> Iterator[Record]:
        return self._reader.read_input(**reference)

    @cached_property
    def _reader(self) -> "_TableReader":
        return _TableReader(self.source)


class _TableReader:
    def __init__(self, source: ResultSource) -> None:
        self._source = source
        # Both are in order of last use.
        self._files: dict[str, _OpenFile] = {}
        self._cursors: list[_Cursor] = []
        self._cache = RowCache()
        # How many times each file has been opened or decoded, by path.
        self._pass_counts: defaultdict[str, float] = defaultdict(float)

    def read_input(
        self, input_id: str, paths: list[str], row_count: int, schema: str | None = None
    ) -> Iterator[Record]:
        """A replay passes the Delta `schema` that the table had when the input first ran."""
        # Locating a single row costs several times as much as decoding it.
        for cursor in reversed(self._cursors) if row_count == 1 and not schema else ():
            if (index := cursor.batch.indexes_by_id.get(input_id)) is not None:
                yield cursor.batch.get_row(input_id, index)
                return
        try:
            for run, path in self._locate_rows(input_id, paths, row_count):
                if schema:
                    yield from self._open_file(path).read_narrowed_run(input_id, run, schema)
                else:
                    yield from self._read_run(input_id, path, run)
        except (DamagedOutputError, MemoryError, ScatteredRowsError):
            raise
        except sqlite3.Error as error:
            raise StoreAccessError(f"cannot cache rows in TMPDIR or /var/tmp: {error}") from error
        except (StorageError, TableError, OSError, pa.ArrowException) as error:
            raise StoreAccessError(
                f"a file of {redact_text(self._source.uri)} is unmounted or unreadable, or a "
                f"vacuum has deleted it since the job was submitted: {error}"
            ) from error

    def _read_run(self, input_id: str, path: str, run: RowRun) -> Iterator[Record]:
        if self._pass_counts[path] > _MAX_PASS_COUNT and path not in self._cache:
            self._cache.add_file(path, self._open_file(path).iterate_keyed_rows())
        if path in self._cache:
            yield from self._cache.read_rows(path, input_id, run)
            return
        cursor = self._take_cursor(file := self._open_file(path), run)
        previous_stop = cursor.stop
        yield from cursor.read_rows(input_id, run.start, run.stop)
        self._pass_counts[path] += (cursor.stop - previous_stop) / file.row_count
        if run.stop < cursor.row_count:
            self._cursors = [*self._cursors, cursor][-_MAX_CURSOR_COUNT:]

    def _locate_rows(
        self, input_id: str, paths: list[str], row_count: int
    ) -> list[tuple[RowRun, str]]:
        """Return the runs of the input in order, each with the path of its file."""

        def find_runs(path: str) -> Iterable[RowRun]:
            if path in self._cache:
                return self._cache.find_runs(path, input_id)
            return self._open_file(path).locator.find_runs(input_id, row_count)

        runs = sorted((run, path) for path in paths for run in find_runs(path))
        next_index = 0
        for run, _ in runs:
            next_index = next_index + run.stop - run.start if run.row_index == next_index else -1
        if next_index != row_count or (paths and not row_count):
            raise DamagedOutputError(
                f"another program has added or removed rows of the input in "
                f"{redact_text(self._source.uri)}. Run the job that writes that table again."
            )
        return runs

    def _take_cursor(self, file: "_OpenFile", run: RowRun) -> "_Cursor":
        """Remove and return the nearest cursor before `run`, or else return a new one."""
        cursors = [
            cursor
            for cursor in self._cursors
            if cursor.file is file
            and cursor.group_index == run.group_index
            and cursor.start <= run.start
        ]
        if not cursors:
            return _Cursor(file, run.group_index)
        self._cursors.remove(nearest := max(cursors, key=attrgetter("start")))
        return nearest

    def _open_file(self, path: str) -> "_OpenFile":
        file = self._files.pop(path) if path in self._files else _OpenFile(self._source, path)
        self._files[path] = file
        if len(self._files) > _MAX_CURSOR_COUNT:
            self._files.pop(next(iter(self._files))).close()
        return file


class _OpenFile(ExitStack):
    def __init__(self, source: ResultSource, path: str) -> None:
        super().__init__()
        assert source.snapshot and source.snapshot.schema
        uri = f"{source.uri}/{path}"
        # A file object of Python would copy every byte twice more.
        file = open_object(uri) if is_object_store(uri) else pa.OSFile(uri)
        self.parquet = DataFileReader(self.enter_context(file))
        if is_object_store(uri):
            pin_engine_columns(self.parquet)
            if (reader := get_cached_reader()) and (etag := get_pinned_etag(file)):
                wrap_version(file, partial(CachedVersion, reader, etag))
        self.row_count: int = self.parquet.metadata.num_rows
        self.locator = RowLocator(self.parquet)
        self._table_schema = source.snapshot.schema
        schema = build_file_schema(self._table_schema)
        names = schema.names if source.columns is None else source.columns
        self._schema = pa.schema(schema.field(name) for name in names if name != "input_id")

    def iterate_batches(self, group_index: int) -> Iterator[pa.RecordBatch]:
        return iterate_rows(self.parquet, [group_index], ["input_id", *self._schema.names])

    def iterate_keyed_rows(self) -> Iterator[tuple[str, int, Row]]:
        for rows in iterate_rows(self.parquet, None, list({*ENGINE_COLUMNS, *self._schema.names})):
            batch = self.convert_batch(rows)
            keys = zip(rows["input_id"].to_pylist(), rows["row_index"].to_pylist(), strict=True)
            for index, (input_id, row_index) in enumerate(keys):
                yield input_id, row_index, batch.get_row(input_id, index)

    def read_narrowed_run(self, input_id: str, run: RowRun, schema: str) -> Iterator[Row]:
        """Yield the rows of `run` with the columns and types of the earlier Delta `schema`."""
        fields = [item for item in build_file_schema(schema) if item.name in self._schema.names]
        fields.sort(key=lambda item: self._schema.get_field_index(item.name))
        start = 0
        for batch in self.iterate_batches(run.group_index):
            if start + len(batch) > run.start:
                selected = batch[max(0, run.start - start) : run.stop - start]
                rows = self._conform_batch(selected)
                columns = {
                    item.name: _convert_column(_narrow_array(rows[item.name].chunk(0), item.type))
                    for item in fields
                }
                narrowed = _Batch(selected["input_id"], columns)
                yield from (narrowed.get_row(input_id, index) for index in range(len(selected)))
            if (start := start + len(batch)) >= run.stop:
                return

    def convert_batch(self, batch: pa.RecordBatch) -> "_Batch":
        rows = self._conform_batch(batch)
        columns = {name: _convert_column(rows[name].chunk(0)) for name in self._schema.names}
        return _Batch(batch["input_id"], columns)

    def _conform_batch(self, batch: pa.RecordBatch) -> pa.Table:
        rows = pa.Table.from_batches([batch]).drop_columns("input_id")
        return conform_rows(rows, self._table_schema, self._schema)


@dataclass
class _Batch:
    input_ids: pa.Array
    columns: dict[str, np.ndarray]

    @cached_property
    def indexes_by_id(self) -> dict[str, int]:
        input_ids = self.input_ids.cast(pa.string()).to_numpy(zero_copy_only=False)
        return dict(zip(input_ids.tolist(), range(len(input_ids)), strict=True))

    def get_row(self, input_id: str, index: int) -> Row:
        row = {"input_id": input_id}
        for name, column in self.columns.items():
            row[name] = column[index]
        return row

    def get_rows(self, input_id: str, start: int, stop: int) -> Record:
        if stop == start + 1:  # A single row is copied and stacked faster.
            return self.get_row(input_id, start)
        columns = {name: column[start:stop] for name, column in self.columns.items()}
        return Columns(input_id=build_object_column([input_id] * (stop - start)), **columns)


class _Cursor:
    """A position in a row group, which can only be decoded forward from its start."""

    batch: _Batch

    def __init__(self, file: _OpenFile, group_index: int) -> None:
        self.file = file
        self.group_index = group_index
        self.row_count: int = file.parquet.metadata.row_group(group_index).num_rows
        # The rows of `batch`.
        self.start = self.stop = 0
        self._batches = file.iterate_batches(group_index)

    def read_rows(self, input_id: str, start: int, stop: int) -> Iterator[Record]:
        while start < stop:
            while self.stop <= start:
                self.batch = _Batch(pa.nulls(0), {})  # Free the previous one first.
                rows = next(self._batches)
                self.start, self.stop = self.stop, self.stop + len(rows)
                if start < self.stop:
                    self.batch = self.file.convert_batch(rows)
            end = min(stop, self.stop)
            yield self.batch.get_rows(input_id, start - self.start, end - self.start)
            start = end


def _narrow_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    """Undo the widening of values that had `data_type`."""
    if array.type == data_type:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), data_type)
    if pa.types.is_struct(data_type):
        children = dict(zip(array.type.names, array.flatten(), strict=True))
        arrays = [_narrow_array(children[item.name], item.type) for item in data_type]
        return pa.StructArray.from_arrays(arrays, data_type.names, mask=array.is_null())
    if pa.types.is_list(data_type):
        offsets = np.cumsum([0, *array.value_lengths().fill_null(0).to_pylist()], dtype=np.int32)
        values = _narrow_array(array.flatten(), data_type.value_type)
        return pa.ListArray.from_arrays(offsets, values, mask=array.is_null())
    try:
        return array.cast(data_type)
    except pa.ArrowInvalid:  # The input of a merged file first ran with a later schema.
        return array


def _convert_column(array: pa.Array) -> np.ndarray:
    """Return a column in which the type of each value depends on that value alone."""
    if (dense := _convert_dense_array(array)) is not None:
        return dense
    leaf_type = array.type
    while pa.types.is_list(leaf_type):
        leaf_type = leaf_type.value_type
    if not _is_numeric(leaf_type):
        return build_object_column(convert_values(array))
    rows = (_convert_dense_array(array.slice(index, 1)) for index in range(len(array)))
    return build_object_column(
        [array[i].as_py() if r is None else r[0] for i, r in enumerate(rows)]
    )


def _convert_dense_array(array: pa.Array) -> np.ndarray | None:
    """Return None unless `array` has only numbers, in lists of equal length at each level."""
    shape = [len(array)]
    while pa.types.is_list(array.type) and not array.null_count:
        lengths = np.diff(array.offsets)
        shape.append(int(lengths.max(initial=0)))
        if len(array := array.flatten()) != len(lengths) * shape[-1]:
            return None
    if array.null_count or not _is_numeric(array.type):
        return None
    values: np.ndarray = array.to_numpy(zero_copy_only=False)
    return values.reshape(shape)


def _is_numeric(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean)
    return any(check(data_type) for check in checks)
