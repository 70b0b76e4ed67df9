"""The types of a filter's columns where a file, or a batch of JSON rows, has no value of them."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice, product

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from headrace.sources.filters import evaluate_filter

FieldPaths = Sequence[tuple[str, ...]]

# For a column that has no value in any file.
_DEFAULT_TYPES = (
    *(pa.string(), pa.int64(), pa.float64(), pa.bool_()),
    *(pa.timestamp("us"), pa.timestamp("us", "UTC"), pa.list_(pa.string())),
)
_MAX_COMBINATION_COUNT = 1000


def widen_type(own_type: pa.DataType, other_types: Iterable[pa.DataType]) -> pa.DataType:
    """Return the common type of `own_type` and those of `other_types` that have one with it."""
    schema = pa.schema({"": own_type})
    for other_type in other_types:
        with suppress(pa.ArrowException):
            schemas = [schema, pa.schema({"": other_type})]
            schema = pa.unify_schemas(schemas, promote_options="permissive")
    return schema.types[0]


def promote_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    return pa.concat_tables([schema.empty_table(), table], promote_options="permissive")


def evaluate_with_nulls(
    expression: pc.Expression,
    rows: pa.Table,
    paths: FieldPaths,
    source_types: Mapping[str, Sequence[pa.DataType]],
) -> NDArray[np.bool_]:
    """Give what has no value a type that `expression` accepts. Any such type has one result.

    Args:
        paths: The fields that `expression` names.
        source_types: The types of each column in all files, which are tried first.
    """
    try:
        return evaluate_filter(expression, rows)
    except pa.ArrowException:
        # pandas stores a column without values as float64.
        columns = [pa.nulls(len(rows)) if c.null_count == len(rows) else c for c in rows.columns]
        untyped_rows = pa.table(columns, rows.column_names)
        for table in [rows] if untyped_rows.schema == rows.schema else [rows, untyped_rows]:
            for schema in _iterate_schemas(table.schema, paths, source_types):
                with suppress(pa.ArrowException):
                    return evaluate_filter(expression, promote_table(table, schema))
        raise


def _iterate_schemas(
    schema: pa.Schema, paths: FieldPaths, source_types: Mapping[str, Sequence[pa.DataType]]
) -> Iterator[pa.Schema]:
    def list_types(field: pa.Field) -> list[pa.DataType]:
        if not (field.type == pa.null() or pa.types.is_nested(field.type)):
            return [field.type]
        others, own_paths = source_types[field.name], _select_paths(paths, field.name)
        widened_types = (widen_type(field.type, [first, *others]) for first in others)
        types = (_fill_null_types(item, own_paths) for item in (*widened_types, field.type))
        return list(dict.fromkeys(chain.from_iterable(types)))

    for types in islice(product(*map(list_types, schema)), _MAX_COMBINATION_COUNT):
        yield pa.schema(zip(schema.names, types, strict=True))


def _fill_null_types(data_type: pa.DataType, paths: FieldPaths) -> Sequence[pa.DataType]:
    """Return variants of `data_type` in which none of `paths` has the type null."""
    if not paths:
        return [data_type]
    if data_type == pa.null():
        if not any(paths):
            return _DEFAULT_TYPES
        data_type = pa.struct({path[0]: pa.null() for path in paths if path})
    if pa.types.is_list(data_type):
        return [pa.list_(item) for item in _fill_null_types(data_type.value_type, paths)]
    if not pa.types.is_struct(data_type):
        return [data_type]
    options = (_fill_null_types(item.type, _select_paths(paths, item.name)) for item in data_type)
    combinations = islice(product(*options), _MAX_COMBINATION_COUNT)
    return [pa.struct(zip(data_type.names, types, strict=True)) for types in combinations]


def _select_paths(paths: FieldPaths, name: str) -> FieldPaths:
    """Return the remainder of each of `paths` that starts with `name`."""
    return [path[1:] for path in paths if path[:1] == (name,)]
