"""Converting stored rows after a column's type has widened, without changing any value."""

import json
from collections.abc import Collection
from typing import Any

import pyarrow as pa

from headrace.errors import TableError
from headrace.table.schema.column_types import VOID
from headrace.table.schema.table_schema import decode_schema
from headrace.table.writing.conversion import build_arrow_type

_STRING_TYPES = (pa.string(), pa.large_string(), pa.string_view())


def needs_conversion(file_schema: pa.Schema, table_schema: str) -> bool:
    """Return whether a file stores a column in another type than `table_schema` declares."""
    return _is_retyped(pa.struct(file_schema), _build_table_type(table_schema))


def convert_rows(rows: pa.Table, table_schema: str, *, adds_fields: bool = True) -> pa.Table:
    """Return `rows` with the types of `table_schema`, and without columns of type void.

    Without `adds_fields`, a struct gets none of the fields that it lacks.

    Raises:
        TableError: A value would change.
    """
    types = {field.name: field.type for field in _build_table_type(table_schema)}
    columns = {}
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        if name in types or not (pa.types.is_null(column.type) or _is_respelled(name, types)):
            target = types.get(name, column.type)
            if not adds_fields:
                target = _select_stored_fields(target, column.type)
            try:
                columns[name] = convert_array(column.combine_chunks(), target)
            except pa.ArrowException as error:
                raise TableError(
                    f"column {name!r} needs type {types[name]} for new rows, which does not hold "
                    f"its stored values exactly ({error}); convert the values to one type in the "
                    "last stage, or write to a new table"
                ) from None
    return pa.table(columns)


def _select_stored_fields(target: pa.DataType, stored: pa.DataType) -> pa.DataType:
    """Return `target` with only the nested fields of `stored`, in their stored order."""
    if pa.types.is_list(target) and pa.types.is_list(stored):
        value_type = _select_stored_fields(target.value_type, stored.value_type)
        return pa.list_(target.value_field.with_type(value_type))
    if not (pa.types.is_struct(target) and pa.types.is_struct(stored)):
        return target
    targets = {field.name: field for field in target}
    fields = [
        new.with_type(_select_stored_fields(new.type, old.type))
        for old in stored
        if (new := targets.get(old.name)) is not None
    ]
    return pa.struct(fields) if fields else target


def restore_void_types(rows: pa.Table, table_schema: str) -> pa.Table:
    """Return `rows` with Arrow's null type wherever `table_schema` has the Delta type void.

    Only format version 1 declared that type, and readers accept no other one for it.
    """
    if f'"{VOID}"' not in table_schema:
        return rows
    fields = _replace_void_types(pa.struct(rows.schema), json.loads(table_schema))
    return pa.table(
        {
            field.name: rows[field.name]
            if rows[field.name].type == field.type
            else convert_array(rows[field.name].combine_chunks(), field.type)
            for field in fields
        }
    )


def _replace_void_types(arrow_type: pa.DataType, delta_type: Any) -> pa.DataType:
    match delta_type:
        case {"elementType": element} if pa.types.is_list(arrow_type):
            value_type = _replace_void_types(arrow_type.value_type, element)
            return pa.list_(arrow_type.value_field.with_type(value_type))
        case {"fields": fields} if pa.types.is_struct(arrow_type):
            types = {field["name"]: field["type"] for field in fields}
            return pa.struct(
                field.with_type(_replace_void_types(field.type, types.get(field.name)))
                for field in arrow_type
            )
    return pa.null() if delta_type == VOID else arrow_type


def _build_table_type(table_schema: str) -> pa.DataType:
    return build_arrow_type(decode_schema(table_schema).list_stored_columns())


def _is_retyped(stored: pa.DataType, declared: pa.DataType) -> bool:
    if pa.types.is_list(stored) and pa.types.is_list(declared):
        return _is_retyped(stored.value_type, declared.value_type)
    if pa.types.is_struct(stored) and pa.types.is_struct(declared):
        types = {field.name: field.type for field in declared}
        return any(
            _is_retyped(field.type, types.get(field.name, field.type))
            or _is_respelled(field.name, types)
            for field in stored
        )
    return bool(stored != declared)


def _is_respelled(name: str, names: Collection[str]) -> bool:
    """A name changes its letter case only once the field has no values, so it can be dropped."""
    return name not in names and name.lower() in map(str.lower, names)


def convert_array(array: pa.Array, target: pa.DataType) -> pa.Array:
    if array.type == target:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), target)
    if pa.types.is_list(target) and pa.types.is_list(array.type):
        values = convert_array(array.values, target.value_type)
        return pa.Array.from_buffers(
            target, len(array), array.buffers()[:2], offset=array.offset, children=[values]
        )
    if pa.types.is_struct(target) and pa.types.is_struct(array.type):
        fields = dict(zip(array.type.names, array.flatten(), strict=True))
        absent = pa.nulls(len(array))
        children = [convert_array(fields.get(field.name, absent), field.type) for field in target]
        return pa.StructArray.from_arrays(children, fields=list(target), mask=array.is_null())
    if array.type in _STRING_TYPES and target not in _STRING_TYPES:
        # Another program has put text into a void column. Arrow would parse it.
        raise pa.ArrowTypeError("they are strings")
    if pa.types.is_decimal(array.type) and pa.types.is_floating(target):
        array = array.cast(pa.int64())  # Arrow checks no cast from decimal to float.
    return array.cast(target, safe=True)
