"""Executes one `RewriteTask` in bounded memory, on a worker or in a command without a cluster."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from itertools import groupby
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from headrace.errors import TableError
from headrace.partitions import group_batches
from headrace.protocol.messages.outcome import DataFile, unpack_input_ids
from headrace.protocol.messages.rewrite import (
    RewriteFailure,
    RewriteOutcome,
    RewriteResult,
    RewriteTask,
)
from headrace.storage.failures import ObjectNotFoundError, retry_while_unavailable
from headrace.storage.uri import redact_input_id
from headrace.table.delta.layout import build_copy_path, parse_data_epoch
from headrace.table.delta.table_store import TableStore
from headrace.table.reading import data_files
from headrace.table.schema.column_types import VOID, ColumnTypeError
from headrace.table.schema.table_schema import decode_schema
from headrace.table.writing.data_file import (
    DataFileWriter,
    RowGroup,
    find_huge_columns,
    write_data_file,
)
from headrace.table.writing.declaration import (
    DeclaredType,
    check_stored_values,
    decode_declared_fields,
)
from headrace.table.writing.retyping import (
    convert_array,
    convert_rows,
    needs_conversion,
    restore_void_types,
)


def execute_rewrite(
    store: TableStore,
    scratch_directory: Path,
    task: RewriteTask,
    scratch_limit_bytes: float = math.inf,
) -> RewriteOutcome:
    """Write the durable file of `task`.

    Raises:
        StoreAccessError: This machine cannot use the store or its scratch directory.
    """
    rewriter = _Rewriter(store, scratch_directory, task, scratch_limit_bytes / 2)
    try:
        if task.checks_declaration:
            rewriter.check_declaration()
        write_file = rewriter.copy_file if len(task.paths) == 1 else rewriter.merge_files
        return retry_while_unavailable(write_file, stop=store.stop)
    except (TableError, ObjectNotFoundError) as error:
        return RewriteFailure(str(error), isinstance(error, ObjectNotFoundError))


def _read_kept_rows(
    file: data_files.DataFileReader,
    path: str,
    is_kept: NDArray[np.bool_],
    convert: Callable[[pa.Table], pa.Table],
) -> Iterator[pa.RecordBatch | RowGroup]:
    """Yield the rows in batches, but a row group of huge rows as it is stored, if all are kept."""
    schema = file.schema_arrow
    new_schema = convert(schema.empty_table()).schema
    is_own_file = parse_data_epoch(path) is not None
    for index in range(file.num_row_groups):
        group = file.metadata.row_group(index)
        mask, is_kept = np.split(is_kept, [group.num_rows])
        if not mask.any():
            continue
        is_copyable = is_own_file and mask.all()
        huge_columns = find_huge_columns(file.source, file, index, new_schema)
        if is_copyable and (columns := list(huge_columns)):
            leaf_indexes = sorted(set(range(group.num_columns)) - {item[0] for item in columns})
            rows = file.reader.read_row_group(index, leaf_indexes, use_threads=False)
            stored_columns = {new_index: column for _, new_index, column in columns}
            yield RowGroup(_add_null_fields(convert(rows), new_schema), stored_columns)
        else:
            for batch in data_files.select_rows(data_files.iterate_rows(file, [index]), mask):
                yield from convert(pa.Table.from_batches([batch])).to_batches()


def _add_null_fields(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Return `rows` with each column and nested field of `schema`."""
    array = convert_array(rows.to_struct_array().combine_chunks(), pa.struct(schema))
    return pa.Table.from_struct_array(array)


def _build_row_groups(parts: Iterator[pa.RecordBatch | RowGroup]) -> Iterator[RowGroup]:
    for part_type, items in groupby(parts, type):
        if part_type is RowGroup:
            yield from items
        else:
            for rows in group_batches(items, data_files.BATCH_BYTES):
                yield RowGroup(rows)


def _check_rows(rows: pa.StructArray, declared: DeclaredType) -> None:
    """Raise `TableError` for the first of `rows` that does not fit `declared`."""
    try:
        check_stored_values(rows, declared, "")
    except ColumnTypeError as error:
        if middle_index := len(rows) // 2:
            _check_rows(rows[:middle_index], declared)
            _check_rows(rows[middle_index:], declared)
        input_id = redact_input_id(str(rows.field("input_id")[0]))
        raise TableError(
            f"the stored rows of input {input_id!r} do not fit schema=: {error}. Correct the "
            "schema, delete such inputs, or write to a new table."
        ) from None


class _Rewriter:
    def __init__(
        self, store: TableStore, scratch_directory: Path, task: RewriteTask, max_local_bytes: float
    ) -> None:
        self._store = store
        self._scratch_directory = scratch_directory
        self._task = task
        # A repeated upload keeps its path, because the store extends timeouts by path.
        self._copy_path = build_copy_path(task.epoch, task.paths[0])
        self._max_local_bytes = max_local_bytes
        self._open_source = partial(
            data_files.open_file,
            store,
            download_directory=scratch_directory,
            max_download_bytes=max_local_bytes,
        )

    def check_declaration(self) -> None:
        schema, [path] = self._task.schema, self._task.paths
        file_schema, fields = data_files.build_file_schema(schema), decode_declared_fields(schema)
        declared = DeclaredType("struct", fields=fields or {})
        with self._open_source(path) as file:
            for batch in data_files.iterate_rows(file):
                rows = data_files.conform_rows(pa.Table.from_batches([batch]), schema, file_schema)
                _check_rows(rows.to_struct_array().combine_chunks(), declared)

    def copy_file(self) -> RewriteResult:
        task, [path] = self._task, self._task.paths
        input_ids = unpack_input_ids(task.packed_input_ids) if task.packed_input_ids else []
        id_array = pa.array(input_ids, pa.string())
        if not task.keeps_inputs and (result := self._try_without_rows(path, input_ids)):
            return result
        with self._open_source(path) as file:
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

            def convert(rows: pa.Table) -> pa.Table:
                # An added field would need levels, which are slow to derive for a huge row.
                return convert_rows(rows, task.schema, adds_fields=False) if is_converted else rows

            parts = _read_kept_rows(file, path, is_kept, convert)
            return RewriteResult(self._write_file(parts), dict(row_counts))

    def merge_files(self) -> RewriteResult:
        schema = self._task.schema
        # Another program's UPDATE puts values into a column without changing its type from void.
        stored_names: set[str] = set()
        if VOID in decode_schema(schema).columns.values():
            for path, opener in data_files.open_ahead(self._store, self._task.paths):
                with data_files.open_file(self._store, path, opener=opener) as file:
                    stored_names.update(file.schema_arrow.names)
        file_schema = data_files.build_file_schema(schema, stored_names)
        convert = partial(data_files.conform_rows, schema=schema, file_schema=file_schema)

        def iterate_parts() -> Iterator[pa.RecordBatch | RowGroup]:
            for path, opener in data_files.open_ahead(self._store, self._task.paths):
                with self._open_source(path, opener=opener) as file:
                    is_kept = np.ones(file.metadata.num_rows, bool)
                    yield from _read_kept_rows(file, path, is_kept, convert)

        return RewriteResult(self._write_file(iterate_parts()))

    def _try_without_rows(self, path: str, removed_ids: list[str]) -> RewriteResult | None:
        """Return the result if the footer shows that the file loses all rows, or is unchanged."""
        with data_files.open_file(self._store, path) as file:
            row_count, removed_counts = file.metadata.num_rows, self._task.min_row_counts
            if not (removed_ids or needs_conversion(file.schema_arrow, self._task.schema)):
                return RewriteResult(DataFile(path, 0, row_count))
        if sum(removed_counts) == row_count:
            return RewriteResult(None, dict(zip(removed_ids, removed_counts, strict=True)))
        return None

    def _write_file(self, parts: Iterator[pa.RecordBatch | RowGroup]) -> DataFile | None:
        task, store = self._task, self._store
        open_file = partial(DataFileWriter, store.backend, self._copy_path, self._scratch_directory)
        groups = (
            group._replace(rows=restore_void_types(group.rows, task.schema))
            for group in _build_row_groups(parts)
        )
        file = write_data_file(open_file, groups, store.stop, self._max_local_bytes)
        return file and replace(file, first_epoch=task.first_epoch)
