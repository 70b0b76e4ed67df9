"""The stage that reads an input's rows from the table of an earlier job. It runs in executors.

Consecutive inputs have consecutive rows, so it keeps its position in the last files that it read.
"""

from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from headrace.batch.columns import Columns, Row
from headrace.batch.foreign import build_object_column
from headrace.errors import StorageError, TableError
from headrace.protocol.source import ResultSource
from headrace.storage.failures import StoreAccessError
from headrace.storage.uri import redact_text
from headrace.table.data_files import build_file_schema, conform_rows, iterate_rows, open_file
from headrace.table.table_store import TableStore

_MAX_OPEN_FILE_COUNT = 2
_MAX_LOCATED_INPUT_COUNT = 50_000


class DamagedOutputError(TableError):
    """Another program has added or removed rows of the input."""

    is_input_fault = True


class _Run(NamedTuple):
    """Rows `start` to `stop` of a row group, which are an input's rows from `row_index` on."""

    row_index: int
    path: str
    group_index: int
    start: int
    stop: int


@dataclass
class ResultReader:
    """A `flat_map` stage that replaces a row of `load_results` with the rows that it refers to."""

    columns: tuple[str, ...] | None = None
    # As for other sources, the location and the version of the table are not in the fingerprint.
    source: ResultSource = field(init=False, repr=False)
    _files: "dict[str, _OpenFile]" = field(init=False, repr=False, default_factory=dict)

    def __call__(self, reference: Row) -> Iterator[Columns]:
        try:
            for run in self._locate_rows(**reference):
                yield from self._open_file(run.path).read_run(run, reference["input_id"])
        except (DamagedOutputError, MemoryError):
            raise
        except (StorageError, TableError, OSError, pa.ArrowException) as error:
            raise StoreAccessError(
                f"a file of {redact_text(self.source.uri)} is unmounted or unreadable, or a vacuum "
                f"has deleted it since the job was submitted: {error}"
            ) from error

    def _locate_rows(self, input_id: str, paths: list[str], row_count: int) -> list[_Run]:
        runs = sorted(
            run for p in paths for run in self._open_file(p).find_runs(input_id, row_count)
        )
        next_index = 0
        for run in runs:
            next_index = next_index + run.stop - run.start if run.row_index == next_index else -1
        if next_index != row_count or (paths and not row_count):
            raise DamagedOutputError(
                f"another program has added or removed rows of the input in "
                f"{redact_text(self.source.uri)}. Run the job that writes that table again."
            )
        return runs

    def _open_file(self, path: str) -> "_OpenFile":
        file = self._files.pop(path) if path in self._files else _OpenFile(self.source, path)
        self._files[path] = file
        if len(self._files) > _MAX_OPEN_FILE_COUNT:
            self._files.pop(next(iter(self._files))).close()
        return file


class _OpenFile(ExitStack):
    def __init__(self, source: ResultSource, path: str) -> None:
        super().__init__()
        assert source.snapshot and source.snapshot.schema
        self._path = path
        self._file = self.enter_context(open_file(TableStore(source.uri), path))
        self._table_schema = source.snapshot.schema
        schema = build_file_schema(self._table_schema)
        names = schema.names if source.columns is None else source.columns
        self._schema = pa.schema(schema.field(name) for name in names if name != "input_id")
        # The runs of each input in the row groups that were searched last.
        self._runs: dict[int, dict[str, list[_Run]]] = {}
        # The row group of the last read, its remaining batches, and the rows of its current one.
        self._group_index = 0
        self._batches: Iterator[pa.RecordBatch] | None = None
        self._columns = Columns()
        self._start = self._stop = 0

    def find_runs(self, input_id: str, max_row_count: int) -> Iterator[_Run]:
        """Search the row groups, from that of the last read on, until they have all rows."""
        group_count = self._file.num_row_groups
        for index in range(self._group_index, self._group_index + group_count):
            if max_row_count <= 0:
                return
            for run in self._index_group(index % group_count).get(input_id, ()):
                max_row_count -= run.stop - run.start
                yield run

    def read_run(self, run: _Run, input_id: str) -> Iterator[Columns]:
        start = run.start
        while start < run.stop:
            if run.group_index != self._group_index or not self._start <= start < self._stop:
                self._seek_row(run.group_index, start)
            stop = min(run.stop, self._stop)
            input_ids = np.array([input_id], object).repeat(stop - start)
            rows = slice(start - self._start, stop - self._start)
            yield Columns(input_id=input_ids, **{n: v[rows] for n, v in self._columns.items()})
            start = stop

    def _index_group(self, group_index: int) -> dict[str, list[_Run]]:
        if group_index in self._runs:
            return self._runs[group_index]
        while sum(map(len, self._runs.values())) > _MAX_LOCATED_INPUT_COUNT:
            del self._runs[next(iter(self._runs))]
        runs: dict[str, list[_Run]] = {}
        offset = 0
        for keys in iterate_rows(self._file, [group_index], ["input_id", "row_index"]):
            input_ids, indexes = keys["input_id"].cast(pa.string()), keys["row_index"].fill_null(-1)
            is_same_input = pc.equal(input_ids[1:], input_ids[:-1]).fill_null(False)
            is_next = np.asarray(is_same_input) & (np.diff(indexes) == 1)
            starts = np.append(0, np.flatnonzero(~is_next) + 1)
            bounds = (offset + np.append(starts, len(keys))).tolist()
            firsts = (column.take(starts).to_pylist() for column in (input_ids, indexes))
            for input_id, row_index, start, stop in zip(*firsts, bounds, bounds[1:], strict=False):
                run = _Run(row_index, self._path, group_index, start, stop)
                runs.setdefault(input_id, []).append(run)
            offset += len(keys)
        self._runs[group_index] = runs
        return runs

    def _seek_row(self, group_index: int, row_offset: int) -> None:
        """Decode the batch that has the row. A row group can only be decoded from its start."""
        batches, start, is_same_group = self._batches, self._stop, group_index == self._group_index
        # An exception below leaves the object without a position.
        self._batches, self._columns, self._start, self._stop = None, Columns(), 0, 0
        if batches is None or not is_same_group or row_offset < start:
            batches, start = iterate_rows(self._file, [group_index], self._schema.names), 0
        while start + len(batch := next(batches)) <= row_offset:
            start += len(batch)
        rows = conform_rows(pa.Table.from_batches([batch]), self._table_schema, self._schema)
        self._columns = Columns({n: _convert_column(rows[n].chunk(0)) for n in self._schema.names})
        self._group_index, self._batches = group_index, batches
        self._start, self._stop = start, start + len(batch)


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
