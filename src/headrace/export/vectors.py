"""Finds the columns whose lists all have one length, which a Delta schema does not record."""

from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from headrace.export.records import VARIABLE_LENGTH
from headrace.table.delta.table_store import TableStore
from headrace.table.reading.data_files import iterate_rows, open_file

# The element types that a vector index accepts.
_ELEMENT_TYPES = (pa.float32(), pa.float64(), pa.int8())


def list_vector_columns(schema: pa.Schema) -> list[str]:
    return [
        field.name
        for field in schema
        if pa.types.is_list(field.type) and field.type.value_type in _ELEMENT_TYPES
    ]


def measure_lengths(rows: pa.Table | pa.RecordBatch, names: Iterable[str]) -> dict[str, int]:
    """Return the length of the lists in each of the columns `names` that has any."""
    lengths = {}
    for name in names:
        if rows[name].null_count < len(rows):
            bounds = pc.min_max(pc.list_value_length(rows[name])).as_py()
            lengths[name] = bounds["min"] if bounds["min"] == bounds["max"] else VARIABLE_LENGTH
    return lengths


def merge_lengths(measurements: Iterable[dict[str, int]]) -> dict[str, int]:
    merged: dict[str, int] = {}
    for lengths in measurements:
        for name, length in lengths.items():
            merged[name] = length if merged.get(name, length) == length else VARIABLE_LENGTH
    return merged


def sample_lengths(table: TableStore, path: str, names: set[str]) -> dict[str, int]:
    """Return the lengths of the first lists in the columns `names` of the data file at `path`."""
    lengths: dict[str, int] = {}
    with open_file(table, path) as file:
        if stored_names := [name for name in file.schema_arrow.names if name in names]:
            for batch in iterate_rows(file, columns=stored_names):
                lengths = merge_lengths([lengths, measure_lengths(batch, stored_names)])
                if len(lengths) == len(stored_names):
                    break
    return lengths


def fix_lengths(schema: pa.Schema, lengths: dict[str, int]) -> pa.Schema:
    """Return `schema` with lists of a fixed size in the columns of `lengths`."""
    return pa.schema(
        field.with_type(pa.list_(field.type.value_type, lengths[field.name]))
        if field.name in lengths
        else field
        for field in schema
    )
