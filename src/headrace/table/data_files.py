"""Read which inputs a data file holds, and copy it without some of them or with other types."""

from collections import Counter
from collections.abc import Iterator, Set
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from headrace.errors import TableError
from headrace.protocol.outcome import DataFile
from headrace.table.table_store import TableStore
from headrace.table.writing.data_file import DataFileWriter
from headrace.table.writing.retyping import convert_rows, needs_conversion
from headrace.units import MIB

# Other programs write row groups of any size, so they are read in parts.
_BATCH_BYTES = 16 * MIB


class Rewrite(NamedTuple):
    """The replacement of the file at `path`. `new_file` is None if no row remains."""

    path: str
    new_file: DataFile | None
    # The number of rows of each input in `new_file`.
    row_counts: dict[str, int]
    removed_row_count: int


def count_rows_by_input(store: TableStore, path: str) -> dict[str, int]:
    with _open_file(store, path) as file:
        return _count_rows(file)


class FileRewriter:
    """Writes copies of files under `epoch`, with the column types of the Delta `schema`."""

    def __init__(self, store: TableStore, epoch: int, schema: str, scratch_directory: Path) -> None:
        self._store = store
        self._epoch = epoch
        self._schema = schema
        self._scratch_directory = scratch_directory

    def rewrite_file(self, path: str, excluded_ids: Set[str] = frozenset()) -> Rewrite | None:
        """Make a durable copy without the rows of `excluded_ids`, unless it would be the same."""
        with _open_file(self._store, path) as file:
            row_counts = _count_rows(file)
            removed_counts = {
                name: row_counts.pop(name) for name in list(row_counts) if name in excluded_ids
            }
            is_converted = needs_conversion(file.schema_arrow, self._schema)
            if not (removed_counts or is_converted):
                return None
            new_file = None
            if row_counts:
                removed_ids = pa.array(list(removed_counts), pa.string())
                tables = _iterate_other_rows(file, removed_ids)
                if is_converted:
                    tables = (convert_rows(rows, self._schema) for rows in tables)
                new_file = self._write_file(tables)
        return Rewrite(path, new_file, row_counts, sum(removed_counts.values()))

    def _write_file(self, tables: Iterator[pa.Table]) -> DataFile:
        first_rows = next(tables)
        writer = DataFileWriter(
            self._store.backend, self._epoch, self._scratch_directory, first_rows.schema
        )
        try:
            writer.write_row_group(first_rows)
            del first_rows
            for rows in tables:
                writer.write_row_group(rows)
            new_file = writer.close()
            writer.upload(self._store.stop)
        except BaseException:
            writer.abort()
            raise
        return new_file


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


def _count_rows(file: pq.ParquetFile) -> dict[str, int]:
    row_counts: Counter[str] = Counter()
    for batch in file.iter_batches(columns=["input_id"], use_threads=False):
        input_ids, counts = _get_input_ids(batch).value_counts().flatten()
        row_counts.update(dict(zip(input_ids.to_pylist(), counts.to_pylist(), strict=True)))
    return row_counts


def _get_input_ids(rows: pa.RecordBatch) -> pa.Array:
    return rows["input_id"].cast(pa.string()).fill_null("")


def _iterate_other_rows(file: pq.ParquetFile, input_ids: pa.Array) -> Iterator[pa.Table]:
    for index in range(file.num_row_groups):
        group = file.metadata.row_group(index)
        row_count = max(
            group.num_rows * _BATCH_BYTES // max(group.total_byte_size, _BATCH_BYTES), 1
        )
        for batch in file.iter_batches(row_count, [index], use_threads=False):
            is_removed = pc.is_in(_get_input_ids(batch), input_ids).to_numpy(zero_copy_only=False)
            # Slices, because `filter` has no kernel for the string views that `deltalake` writes.
            bounds = np.flatnonzero(np.diff(is_removed, prepend=True, append=True))
            if parts := [batch[start:stop] for start, stop in bounds.reshape(-1, 2)]:
                yield pa.Table.from_batches(parts)
