"""Read which inputs a data file holds, and copy it without some of them or with other types."""

from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from headrace.errors import TableError
from headrace.protocol.outcome import DataFile, pack_input_ids
from headrace.table.records import IndexEntry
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


class FileRewriter:
    """Copies files to `epoch`, without `removed_ids` and with the types of the Delta `schema`."""

    def __init__(
        self,
        store: TableStore,
        epoch: int,
        schema: str,
        removed_ids: Collection[str],
        scratch_directory: Path,
    ) -> None:
        self._store = store
        self._epoch = epoch
        self._schema = schema
        self._removed_ids = pa.array(list(removed_ids), pa.string())
        self._scratch_directory = scratch_directory

    def rewrite_file(self, path: str) -> Rewrite | None:
        """Make a durable copy of the file at `path`, unless it would be the same."""
        with _open_file(self._store, path) as file:
            removed_counts: Counter[str] = Counter()
            for input_ids in _iterate_ids(file) if len(self._removed_ids) else ():
                found_ids = input_ids.filter(pc.is_in(input_ids, self._removed_ids))
                removed_counts.update(dict(zip(*_count_ids(found_ids), strict=True)))
            is_converted = needs_conversion(file.schema_arrow, self._schema)
            if not (removed_counts or is_converted):
                return None
            new_file = None
            if removed_counts.total() < file.metadata.num_rows:
                tables = _iterate_other_rows(file, pa.array(list(removed_counts), pa.string()))
                if is_converted:
                    tables = (convert_rows(rows, self._schema) for rows in tables)
                new_file = self._write_file(tables)
        return Rewrite(path, new_file, removed_counts)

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


def _iterate_ids(file: pq.ParquetFile) -> Iterator[pa.Array]:
    return map(_get_input_ids, file.iter_batches(columns=["input_id"], use_threads=False))


def _count_ids(input_ids: pa.Array) -> tuple[list[str], list[int]]:
    unique_ids, counts = input_ids.value_counts().flatten()
    return unique_ids.to_pylist(), counts.to_pylist()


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
