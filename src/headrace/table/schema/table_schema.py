"""The output table's schema: its Delta JSON form and how it grows. Needs no numpy or Arrow."""

import json
from dataclasses import dataclass
from typing import Any

from headrace.errors import TableError
from headrace.table.schema.column_types import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    OTHER_TYPES,
    VOID,
    ArrayType,
    ColumnType,
    ColumnTypeError,
    IntegerType,
    get_stored_type,
    merge_fields,
)

ENGINE_COLUMNS: dict[str, ColumnType] = {"input_id": "string", "row_index": "long"}

# A key of Delta field metadata. It describes the innermost type of a field where its declared type
# says less: VOID, or the `float_type` of integers.
_VALUES_KEY = "headrace.values"
_NO_FLOAT_TYPE = "integer"
# In the metadata of `input_id`: what `write_delta(schema=)` has declared, for all later writers.
_DECLARATION_KEY = "headrace.declaration"


@dataclass(frozen=True, slots=True)
class Schema:
    """The user's columns in some rows, without ENGINE_COLUMNS."""

    columns: dict[str, ColumnType]

    def list_stored_columns(self) -> dict[str, ColumnType]:
        """Return the columns of a data file. It omits void ones, whose type can change."""
        columns = self.columns.items()
        return {name: get_stored_type(column) for name, column in columns if column != VOID}


def extend_schema(old: Schema | None, new: Schema) -> Schema:
    """Return the schema that holds the rows of `old` and `new`, or raise ColumnTypeError."""
    if old is None:
        return new
    if old.columns == new.columns:
        return old
    return Schema(merge_fields(old.columns, new.columns, ""))


def merge_schemas(table_schema: str | None, bundle_schema: str) -> str:
    """Return the Delta schema that holds both. It is `table_schema` itself if that suffices.

    What other programs have set on the table's fields, such as comments, is kept.

    Raises:
        TableError: No schema holds both.
    """
    if table_schema is None or table_schema == bundle_schema:
        return bundle_schema
    try:
        merged = extend_schema(decode_schema(table_schema), decode_schema(bundle_schema))
    except ColumnTypeError as error:
        message = f"the output does not match the table's schema: {error}, or write to a new table"
        raise TableError(message) from None
    previous = json.loads(table_schema)
    struct = _encode_type(ENGINE_COLUMNS | merged.columns, previous)
    return table_schema if struct == previous else json.dumps(struct, separators=(",", ":"))


def has_retyped_columns(old_schema: str, new_schema: str) -> bool:
    """Return whether files that follow `old_schema` can have a type that `new_schema` changes."""
    if old_schema == new_schema:
        return False
    # Format version 1 declared void columns, which fit every type.
    fields = [field for field in json.loads(old_schema)["fields"] if field["type"] != VOID]
    return _is_retyped({"fields": fields}, json.loads(new_schema))


def encode_schema(schema: Schema, declaration: str = "") -> str:
    """Return the Delta `schemaString` of `schema`."""
    struct = _encode_type(ENGINE_COLUMNS | schema.columns, None)
    if declaration:
        struct["fields"][0]["metadata"][_DECLARATION_KEY] = declaration
    return json.dumps(struct, separators=(",", ":"))


def set_columns(table_schema: str, columns: dict[str, ColumnType]) -> str:
    """Return `table_schema` with `columns`, whose lists and structs must be where its own are."""
    return json.dumps(_encode_type(ENGINE_COLUMNS | columns, json.loads(table_schema)))


def get_declaration(schema_json: str | None) -> str:
    field = _index_fields(json.loads(schema_json or "{}")).get("input_id", {})
    return str(field.get("metadata", {}).get(_DECLARATION_KEY, ""))


def apply_declaration(table_schema: str, declared_schema: str) -> str:
    """Return `table_schema` with the columns and the declaration of `declared_schema`.

    Raises:
        TableError: The table has a column that the declaration changes or lacks.
    """
    declaration = get_declaration(declared_schema)
    columns = decode_schema(declared_schema).columns
    old_types: Any = get_stored_type(decode_schema(table_schema).columns)
    new_types: Any = get_stored_type(columns)
    names = {name for name in old_types if old_types[name] != new_types.get(name)}
    old_fields, fields = json.loads(get_declaration(table_schema) or "{}"), json.loads(declaration)
    if names := names | {name for name in old_fields if old_fields[name] != fields.get(name)}:
        raise TableError(
            f"schema= lacks the table's columns {sorted(names)}, or changes their type, length or "
            "nullability. Declare them as they are, or write to a new table."
        )
    struct = _encode_type(ENGINE_COLUMNS | columns, json.loads(table_schema))
    struct["fields"][0]["metadata"][_DECLARATION_KEY] = declaration
    return merge_schemas(json.dumps(struct), table_schema)


def decode_schema(schema_json: str) -> Schema:
    """Invert `encode_schema`."""
    fields = _index_fields(json.loads(schema_json))
    return Schema(
        {name: _decode_field(field) for name, field in fields.items() if name not in ENGINE_COLUMNS}
    )


def _index_fields(struct: Any) -> dict[str, Any]:
    fields = struct.get("fields", []) if isinstance(struct, dict) else []
    return {field["name"]: field for field in fields}


def _is_retyped(old: Any, new: Any) -> bool:
    match old, new:
        case {"elementType": old_element}, {"elementType": new_element}:
            return _is_retyped(old_element, new_element)
        case {"fields": old_fields}, {"fields": _}:
            new_fields = _index_fields(new)
            return any(
                _is_retyped(field["type"], new_fields.get(field["name"], field)["type"])
                for field in old_fields
                # Copies by earlier releases store a void field of format version 1 as a string.
                if (field["type"], new_fields.get(field["name"], field)["type"]) != (VOID, "string")
            )
    return bool(old != new)


def _encode_type(column_type: ColumnType, previous: Any) -> Any:
    """Return the JSON form of `column_type`, with the other attributes of its `previous` one."""
    if isinstance(column_type, ArrayType):
        array = {"type": "array", "elementType": None, "containsNull": True}
        if isinstance(previous, dict):
            array |= previous
        element = _encode_type(column_type.element, array["elementType"])
        return array | {"elementType": element}
    if isinstance(column_type, dict):
        previous_fields = _index_fields(previous)
        fields = [
            _encode_field(name, field_type, previous_fields.get(name, {}))
            for name, field_type in column_type.items()
        ]
        return {"type": "struct", "fields": fields}
    return get_stored_type(column_type)


def _encode_field(name: str, column_type: ColumnType, previous: Any) -> Any:
    encoded = _encode_type(column_type, previous.get("type"))
    metadata = dict(previous.get("metadata", {}))
    metadata.pop(_VALUES_KEY, None)
    while isinstance(column_type, ArrayType):
        column_type = column_type.element
    if isinstance(column_type, IntegerType):
        metadata[_VALUES_KEY] = column_type.float_type or _NO_FLOAT_TYPE
    elif column_type == VOID:
        metadata[_VALUES_KEY] = VOID
    nullable = previous.get("nullable", True)
    return {"name": name, "type": encoded, "nullable": nullable, "metadata": metadata}


def _decode_field(field: Any) -> ColumnType:
    values = field.get("metadata", {}).get(_VALUES_KEY)

    def decode_type(encoded: Any) -> ColumnType:
        match encoded:
            case {"type": "array", "elementType": element}:
                return ArrayType(decode_type(element))
            case {"type": "struct", "fields": fields}:
                return {field["name"]: _decode_field(field) for field in fields}
            case str() if encoded in INTEGER_TYPES:
                # Without a record of the values, converting them shows whether they fit.
                float_type = values or ("float" if encoded in ("byte", "short") else "double")
                return IntegerType(encoded, float_type if float_type in FLOAT_TYPES else None)
            case str() if encoded in FLOAT_TYPES + OTHER_TYPES:
                is_void = values == VOID and encoded == get_stored_type(VOID)
                return VOID if is_void else encoded
        raise TableError(
            f"column {field['name']!r} of the table has type {encoded}, which Headrace does not "
            "write; add such columns to a copy of the table"
        )

    return decode_type(field["type"])
