"""Executes one `RewriteTask` in bounded memory, on a worker or in a command without a cluster."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa

from headrace.errors import TableError
from headrace.partitions import group_batches
from headrace.protocol.outcome import DataFile, unpack_input_ids
from headrace.protocol.rewrite import RewriteFailure, RewriteOutcome, RewriteResult, RewriteTask
from headrace.storage.failures import ObjectNotFoundError
from headrace.table import data_files
from headrace.table.column_types import VOID
from headrace.table.layout import build_copy_path
from headrace.table.schema import decode_schema
from headrace.table.table_store import TableStore
from headrace.table.writing.data_file import DataFileWriter
from headrace.table.writing.retyping import convert_rows, needs_conversion


def execute_rewrite(
    store: TableStore, scratch_directory: Path, task: RewriteTask
) -> RewriteOutcome:
    """Write the durable file of `task`.

    Raises:
        StoreAccessError: This machine cannot use the store or its scratch directory.
    """
    rewriter = _Rewriter(store, scratch_directory, task)
    try:
        return rewriter.copy_file() if len(task.paths) == 1 else rewriter.merge_files()
    except (TableError, ObjectNotFoundError) as error:
        return RewriteFailure(str(error), isinstance(error, ObjectNotFoundError))


class _Rewriter:
    def __init__(self, store: TableStore, scratch_directory: Path, task: RewriteTask) -> None:
        self._store = store
        self._scratch_directory = scratch_directory
        self._task = task

    def copy_file(self) -> RewriteResult:
        task, [path] = self._task, self._task.paths
        input_ids = unpack_input_ids(task.packed_input_ids) if task.packed_input_ids else []
        id_array = pa.array(input_ids, pa.string())
        if not task.keeps_inputs and (result := self._try_without_rows(path, id_array)):
            return result
        with data_files.open_file(self._store, path, self._scratch_directory) as file:
            row_counts: Counter[str] = Counter()
            if task.keeps_inputs:
                is_kept = data_files.match_rows(file, id_array)
            elif input_ids:
                is_kept = ~data_files.match_rows(file, id_array, row_counts=row_counts)
            else:
                is_kept = np.ones(file.metadata.num_rows, bool)
            is_converted = needs_conversion(file.schema_arrow, task.schema)
            if is_kept.all() and not is_converted:
                return RewriteResult(DataFile(path, 0, len(is_kept)))
            batches = data_files.select_rows(data_files.iterate_rows(file), is_kept)
            tables = group_batches(batches, data_files.BATCH_BYTES)
            if is_converted:
                tables = (convert_rows(rows, task.schema) for rows in tables)
            return RewriteResult(self._write_file(tables), dict(row_counts))

    def merge_files(self) -> RewriteResult:
        schema = self._task.schema
        # Another program's UPDATE puts values into a column without changing its type from void.
        stored_names: set[str] = set()
        if VOID in decode_schema(schema).columns.values():
            for path in self._task.paths:
                with data_files.open_file(self._store, path) as file:
                    stored_names.update(file.schema_arrow.names)
        file_schema = data_files.build_file_schema(schema, stored_names)

        def iterate_batches() -> Iterator[pa.RecordBatch]:
            for path in self._task.paths:
                with data_files.open_file(self._store, path, self._scratch_directory) as file:
                    for batch in data_files.iterate_rows(file):
                        rows = pa.Table.from_batches([batch])
                        yield from data_files.conform_rows(rows, schema, file_schema).to_batches()

        tables = group_batches(iterate_batches(), data_files.BATCH_BYTES)
        return RewriteResult(self._write_file(tables))

    def _try_without_rows(self, path: str, removed_ids: pa.Array) -> RewriteResult | None:
        """Return the result for a file that loses all its rows, or whose footer shows no change."""
        row_counts: Counter[str] = Counter()
        with data_files.open_file(self._store, path) as file:
            if not (len(removed_ids) or needs_conversion(file.schema_arrow, self._task.schema)):
                return RewriteResult(DataFile(path, 0, file.metadata.num_rows))
            for index in range(file.num_row_groups):
                if not data_files.match_rows(file, removed_ids, [index], row_counts).all():
                    return None
        return RewriteResult(None, dict(row_counts))

    def _write_file(self, tables: Iterator[pa.Table]) -> DataFile | None:
        writer = None
        try:
            for rows in filter(len, tables):
                if writer is None:
                    path = build_copy_path(self._task.epoch, self._task.paths[0])
                    writer = DataFileWriter(
                        self._store.backend, path, self._scratch_directory, rows.schema
                    )
                writer.write_row_group(rows)
            if writer is None:
                return None
            file = writer.close()
            writer.upload(self._store.stop)
        except BaseException:
            if writer is not None:
                writer.abort()
            raise
        return file
