"""Whether a table can take the schema that `write_delta(schema=)` declares."""

import math

import pyarrow as pa

from headrace.errors import TableError
from headrace.protocol.job import OnChange
from headrace.table.column_types import ColumnTypeError
from headrace.table.data_files import build_file_schema, conform_rows, iterate_rows, open_file
from headrace.table.delta_log import load_snapshot
from headrace.table.schema import apply_declaration, list_redeclared_columns
from headrace.table.table_store import TableStore
from headrace.table.writing.declaration import conform_value, decode_declared_fields

# Reading every stored row would delay the job by hours. A wrong declaration fits almost none.
_SAMPLED_FILE_COUNT = 16
_SAMPLED_VALUE_COUNT = 64


def check_declaration(store: TableStore, declared_schema: str, on_change: OnChange) -> None:
    """Raise `TableError` unless the stored rows fit `declared_schema`, or will be replaced."""
    snapshot = load_snapshot(store, is_columnar=True)
    if not (snapshot.metadata and (paths := sorted(snapshot.iterate_active_paths()))):
        return
    old_schema = snapshot.metadata.schema_string
    schema = apply_declaration(old_schema, declared_schema)
    if on_change == "reprocess":
        return
    try:
        for name in list_redeclared_columns(old_schema, schema):
            raise ColumnTypeError(name, "has another declaration in the table")
        for path in paths[:: math.ceil(len(paths) / _SAMPLED_FILE_COUNT)]:
            _check_first_rows(store, path, schema)
    except ColumnTypeError as error:
        raise TableError(
            f"the stored rows do not fit schema=: {error}. Correct the schema, pass "
            'on_change="reprocess" to replace the rows, or write to a new table.'
        ) from None


def _check_first_rows(store: TableStore, path: str, schema: str) -> None:
    with open_file(store, path) as file:
        if (batch := next(iterate_rows(file), None)) is None:
            return
    rows = conform_rows(pa.Table.from_batches([batch]), schema, build_file_schema(schema))
    for name, declared in (decode_declared_fields(schema) or {}).items():
        column = rows[name].drop_null().combine_chunks()
        values = column[:_SAMPLED_VALUE_COUNT].to_pylist()
        if declared.length and values:
            lengths = column.value_lengths().to_numpy()
            values += column.take([lengths.argmin(), lengths.argmax()]).to_pylist()
        for value in [*values, None] if rows[name].null_count else values:
            conform_value(value, declared, name)
