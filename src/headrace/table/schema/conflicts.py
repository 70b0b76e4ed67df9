"""Locate the paths at which no type holds the values of two schemas. Needs no numpy or Arrow."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from headrace.errors import TableError
from headrace.table.schema.column_types import (
    VOID,
    ArrayType,
    ColumnType,
    ColumnTypeError,
    merge_types,
)
from headrace.table.schema.table_schema import (
    Schema,
    decode_schema,
    encode_schema,
    merge_schemas,
    set_columns,
)

# The names of a column and of its nested fields, with None for the elements of a list.
ColumnPath = tuple[str | None, ...]


class ColumnRetypedError(TableError):
    """A column has a new type, and inputs with the previous one are stale. Reopen the table."""


class Conflict(NamedTuple):
    """`path` is in the table's schema. `new_type` is a struct with only the conflicting type."""

    path: ColumnPath
    new_type: ColumnType
    description: str


def list_conflicts(table_schema: str, new_schema: str) -> list[Conflict]:
    columns, new_columns = (decode_schema(text).columns for text in (table_schema, new_schema))
    return [
        Conflict(path, new_type, _describe_conflict(columns, new_type) or "")
        for path, new_type in _iterate_conflicts(columns, new_columns)
    ]


def count_conflicts(
    table_schema: str, input_counts: Mapping[str, int]
) -> Iterator[tuple[Conflict, int, int]]:
    """Yield the most frequent conflict at each path, and its sum of `input_counts` (by schema).

    New types that one column can hold count together. The last number is the sum for the schemas
    that have the table's type at that path, and conflict only at others.
    """
    conflicts: dict[ColumnPath, list[Conflict]] = defaultdict(list)
    counts: dict[ColumnPath, Counter[int]] = defaultdict(Counter)
    conflicting: set[tuple[str, ColumnPath]] = set()
    for schema, input_count in Counter(input_counts).most_common():
        for conflict in list_conflicts(table_schema, schema):
            conflicting.add((schema, conflict.path))
            candidates = conflicts[conflict.path]
            index = next(
                index
                for index, candidate in enumerate([*candidates, conflict])
                if not _describe_conflict(candidate.new_type, conflict.new_type)
            )
            if index == len(candidates):
                candidates.append(conflict)
            counts[conflict.path][index] += input_count
    for path, candidates in conflicts.items():
        [(index, input_count)] = counts[path].most_common(1)
        agreeing_count = sum(
            count
            for schema, count in input_counts.items()
            if (schema, path) not in conflicting and _has_type(decode_schema(schema).columns, path)
        )
        yield candidates[index], input_count, agreeing_count


def replace_type(table_schema: str, conflict: Conflict) -> str:
    """Return `table_schema` with the new type of `conflict` in place of its own."""
    columns = _remove_type(decode_schema(table_schema).columns, conflict.path)
    assert isinstance(columns, dict) and isinstance(conflict.new_type, dict)
    return merge_schemas(
        set_columns(table_schema, columns), encode_schema(Schema(conflict.new_type))
    )


def is_new_type_preferred(table_schema: str, conflict: Conflict) -> bool:
    """Break a tie by an order of the types, which does not depend on which was committed first."""
    stored_key = _build_sort_key(decode_schema(table_schema).columns, conflict.path)
    return _build_sort_key(conflict.new_type, conflict.path) < stored_key


def _build_sort_key(column_type: ColumnType, path: ColumnPath) -> tuple[bool, str, list[str]]:
    """Return a key for the type at `path`. Text sorts last, because placeholders have that type."""
    names = []
    for name in path:
        if isinstance(column_type, ArrayType):
            column_type = column_type.element
        elif isinstance(column_type, dict) and name is not None:
            names.append(next(key for key in column_type if key.lower() == name.lower()))
            column_type = column_type[names[-1]]
    type_name = column_type if isinstance(column_type, str) else type(column_type).__name__
    return column_type == "string", type_name, names


def _describe_conflict(old: ColumnType, new: ColumnType) -> str | None:
    try:
        merge_types(old, new, "")
    except ColumnTypeError as error:
        return str(error).partition(";")[0]  # The remedy that follows is for rows of one input.
    return None


def _iterate_conflicts(old: ColumnType, new: ColumnType) -> Iterator[tuple[ColumnPath, ColumnType]]:
    if isinstance(old, ArrayType) and isinstance(new, ArrayType):
        for path, element in _iterate_conflicts(old.element, new.element):
            yield (None, *path), ArrayType(element)
    elif isinstance(old, dict) and isinstance(new, dict):
        old_names = {name.lower(): name for name in old}
        for name, field in new.items():
            if (old_name := old_names.get(name.lower(), name)) != name:
                yield (old_name,), {name: field}
            else:
                for path, new_field in _iterate_conflicts(old.get(name, VOID), field):
                    yield (name, *path), {name: new_field}
    elif _describe_conflict(old, new):
        yield (), new


def _has_type(column_type: ColumnType, path: ColumnPath) -> bool:
    if not path:
        return column_type != VOID
    if path[0] is None:
        return isinstance(column_type, ArrayType) and _has_type(column_type.element, path[1:])
    return isinstance(column_type, dict) and _has_type(column_type.get(path[0], VOID), path[1:])


def _remove_type(column_type: ColumnType, path: ColumnPath) -> ColumnType:
    if not path:
        return VOID
    if isinstance(column_type, ArrayType):
        return ArrayType(_remove_type(column_type.element, path[1:]))
    assert isinstance(column_type, dict)
    return {
        name: _remove_type(field, path[1:]) if name == path[0] else field
        for name, field in column_type.items()
        if (name,) != path
    }
