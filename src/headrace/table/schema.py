"""The output table's schema: its Delta JSON form and how it may grow. Needs no numpy or Arrow."""

import json
from dataclasses import dataclass, replace
from typing import Any

from headrace.errors import TableError
from headrace.table.column_types import (
    ArrayType,
    ColumnType,
    ColumnTypeError,
    merge_fields,
    resolve_type,
)

ENGINE_COLUMNS: dict[str, ColumnType] = {"input_id": "string", "row_index": "long"}

# Keys of Delta field metadata.
_CREATOR_KEY = "headrace.creator"
_OPTIONAL_KEY = "headrace.optional"


@dataclass(frozen=True, slots=True)
class Schema:
    """The user's columns in some rows.

    Attributes:
        columns: The type of each column, without ENGINE_COLUMNS.
        optional_names: The columns whose key is absent from at least one row.
        creator: The job that wrote the first rows. Only its rows can widen the schema freely.
    """

    columns: dict[str, ColumnType]
    optional_names: frozenset[str]
    creator: str = ""

    def resolve_types(self) -> "Schema":
        """Return this schema with the types that a file stores."""
        columns = {name: resolve_type(column) for name, column in self.columns.items()}
        return replace(self, columns=columns)


def extend_schema(old: Schema | None, new: Schema) -> Schema:
    """Return the schema that holds the rows of `old` and `new`, or raise ColumnTypeError."""
    if old is None:
        return new
    is_same_job = old.creator == new.creator
    optional_names = old.optional_names | new.optional_names
    optional_names |= old.columns.keys() ^ new.columns.keys()
    if not is_same_job:
        for name in sorted(optional_names - old.optional_names):
            _check_optional_column(old, name)
    columns = merge_fields(old.columns, new.columns, "", can_widen=is_same_job)
    return Schema(columns, optional_names, old.creator)


def merge_schemas(table_schema: str | None, bundle_schema: str) -> str:
    """Return the Delta schema that holds both. It is `table_schema` itself if that suffices.

    Raises:
        TableError: No schema holds both, or the table belongs to a different pipeline.
    """
    if table_schema is None or table_schema == bundle_schema:
        return bundle_schema
    old = decode_schema(table_schema)
    try:
        merged = extend_schema(old, decode_schema(bundle_schema))
    except ColumnTypeError as error:
        raise TableError(f"the output does not match the table's schema: {error}") from None
    return table_schema if merged == old else encode_schema(merged)


def encode_schema(schema: Schema) -> str:
    """Return the Delta `schemaString` of a schema with resolved types."""
    struct = _encode_type(ENGINE_COLUMNS | schema.columns)
    struct["fields"][0]["metadata"][_CREATOR_KEY] = schema.creator
    for field in struct["fields"]:
        if field["name"] in schema.optional_names:
            field["metadata"][_OPTIONAL_KEY] = "true"
    return json.dumps(struct, separators=(",", ":"))


def decode_schema(schema_json: str) -> Schema:
    """Invert `encode_schema`."""
    columns: dict[str, ColumnType] = {}
    optional_names = set()
    creator = ""
    for field in json.loads(schema_json)["fields"]:
        metadata = field.get("metadata", {})
        creator = metadata.get(_CREATOR_KEY, creator)
        if field["name"] not in ENGINE_COLUMNS:
            columns[field["name"]] = _decode_type(field["type"])
        if _OPTIONAL_KEY in metadata:
            optional_names.add(field["name"])
    return Schema(columns, frozenset(optional_names), creator)


def _check_optional_column(table: Schema, name: str) -> None:
    """Raise unless a later job may make `name` a column that only some rows of `table` have."""
    advice = f"return the columns {sorted(table.columns)} or write to a new table"
    if name in table.columns:
        raise ColumnTypeError(name, f"is missing, but every row of the table has it; {advice}")
    if not table.optional_names:
        raise ColumnTypeError(name, f"is not in the table; {advice}")


def _encode_type(column_type: ColumnType) -> Any:
    if isinstance(column_type, ArrayType):
        element = _encode_type(column_type.element)
        return {"type": "array", "elementType": element, "containsNull": True}
    if isinstance(column_type, dict):
        fields = [
            {"name": name, "type": _encode_type(field), "nullable": True, "metadata": {}}
            for name, field in column_type.items()
        ]
        return {"type": "struct", "fields": fields}
    return column_type


def _decode_type(encoded: Any) -> ColumnType:
    match encoded:
        case str():
            return encoded
        case {"type": "array", "elementType": element}:
            return ArrayType(_decode_type(element))
        case {"type": "struct", "fields": fields}:
            return {field["name"]: _decode_type(field["type"]) for field in fields}
    raise TableError(f"the table has a column of type {encoded}, which Headrace does not write")
