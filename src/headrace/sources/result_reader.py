"""The stage that reads an input's rows from the table of an earlier job. It runs in executors.

Consecutive inputs have consecutive rows, so it keeps a cursor for each part of the manifest
that it works on. See journal/derived-outputs.md.
"""

from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from operator import attrgetter

import numpy as np
import pyarrow as pa

from headrace.batch.columns import Columns, Record, Row
from headrace.batch.foreign import build_object_column
from headrace.errors import StorageError, TableError
from headrace.protocol.source import ResultSource
from headrace.sources.row_locator import RowLocator, RowRun
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import open_object
from headrace.storage.uri import is_object_store, redact_text
from headrace.table.data_files import DataFileReader, build_file_schema, conform_rows, iterate_rows

# A worker alternates between up to four stripes of the manifest.
_MAX_CURSOR_COUNT = 5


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
    # Both are in order of last use.
    _files: "dict[str, _OpenFile]" = field(init=False, repr=False, default_factory=dict)
    _cursors: "list[_Cursor]" = field(init=False, repr=False, default_factory=list)

    def __call__(self, reference: Row) -> Iterator[Record]:
        input_id = reference["input_id"]
        try:
            for run, path in self._locate_rows(**reference):
                cursor = self._take_cursor(self._open_file(path), run)
                for row_count, columns in cursor.read_rows(run.start, run.stop):
                    if reference["row_count"] == 1:  # A single row is copied and stacked faster.
                        yield {"input_id": input_id} | {name: columns[name][0] for name in columns}
                    else:
                        yield Columns(
                            input_id=build_object_column([input_id] * row_count), **columns
                        )
                if run.stop < cursor.row_count:
                    self._cursors = [*self._cursors, cursor][-_MAX_CURSOR_COUNT:]
        except (DamagedOutputError, MemoryError):
            raise
        except (StorageError, TableError, OSError, pa.ArrowException) as error:
            raise StoreAccessError(
                f"a file of {redact_text(self.source.uri)} is unmounted or unreadable, or a vacuum "
                f"has deleted it since the job was submitted: {error}"
            ) from error

    def _locate_rows(
        self, input_id: str, paths: list[str], row_count: int
    ) -> list[tuple[RowRun, str]]:
        """Return the runs of the input in order, each with the path of its file."""
        runs = sorted(
            (run, path)
            for path in paths
            for run in self._open_file(path).locator.find_runs(input_id, row_count)
        )
        next_index = 0
        for run, _ in runs:
            next_index = next_index + run.stop - run.start if run.row_index == next_index else -1
        if next_index != row_count or (paths and not row_count):
            raise DamagedOutputError(
                f"another program has added or removed rows of the input in "
                f"{redact_text(self.source.uri)}. Run the job that writes that table again."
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
        file = self._files.pop(path) if path in self._files else _OpenFile(self.source, path)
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
        self.locator = RowLocator(self.parquet)
        self._table_schema = source.snapshot.schema
        schema = build_file_schema(self._table_schema)
        names = schema.names if source.columns is None else source.columns
        self._schema = pa.schema(schema.field(name) for name in names if name != "input_id")

    def iterate_batches(self, group_index: int) -> Iterator[pa.RecordBatch]:
        return iterate_rows(self.parquet, [group_index], self._schema.names)

    def convert_batch(self, batch: pa.RecordBatch) -> dict[str, np.ndarray]:
        rows = conform_rows(pa.Table.from_batches([batch]), self._table_schema, self._schema)
        return {name: _convert_column(rows[name].chunk(0)) for name in self._schema.names}


class _Cursor:
    """A position in a row group, which can only be decoded forward from its start."""

    def __init__(self, file: _OpenFile, group_index: int) -> None:
        self.file = file
        self.group_index = group_index
        self.row_count: int = file.parquet.metadata.row_group(group_index).num_rows
        # The rows of the current batch.
        self.start = self._stop = 0
        self._columns: dict[str, np.ndarray] = {}
        self._batches = file.iterate_batches(group_index)

    def read_rows(self, start: int, stop: int) -> Iterator[tuple[int, dict[str, np.ndarray]]]:
        """Yield the rows from `start` to `stop` in parts, each with its number of rows."""
        while start < stop:
            while self._stop <= start:
                self._columns, batch = {}, next(self._batches)
                self.start, self._stop = self._stop, self._stop + len(batch)
                self._columns = self.file.convert_batch(batch) if start < self._stop else {}
            rows = slice(start - self.start, min(stop, self._stop) - self.start)
            yield (
                rows.stop - rows.start,
                {name: column[rows] for name, column in self._columns.items()},
            )
            start = self.start + rows.stop


def _convert_column(array: pa.Array) -> np.ndarray:
    """Return a column in which the type of each value depends on that value alone."""
    if (dense := _convert_dense_array(array)) is not None:
        return dense
    leaf_type = array.type
    while pa.types.is_list(leaf_type):
        leaf_type = leaf_type.value_type
    if not _is_numeric(leaf_type):
        return build_object_column(array.to_pylist())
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
