"""The schema that `write_delta(schema=)` declares, and the conversion of values to its types."""

from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray

from headrace.batch.columns import Columns, Record, count_rows
from headrace.batch.foreign import convert_array, is_tensor
from headrace.errors import ConfigurationError
from headrace.table.schema.column_types import (
    DECIMAL,
    VOID,
    ArrayType,
    ColumnType,
    ColumnTypeError,
    format_type,
    join_column_name,
    merge_types,
    sort_field_names,
)
from headrace.table.schema.table_schema import (
    ENGINE_COLUMNS,
    Schema,
    encode_schema,
    get_declaration,
)
from headrace.table.writing.conversion import NUMPY_TYPES, parse_sequences

_OTHER_TYPES = (
    dict.fromkeys([pa.string(), pa.large_string(), pa.string_view()], "string")
    | dict.fromkeys([pa.binary(), pa.large_binary(), pa.binary_view()], "binary")
    | {pa.date32(): "date", pa.decimal128(38, 18): DECIMAL}
)
_MIN_STACKED_ROW_COUNT = 8
# The numpy kinds that can be converted to each kind.
_SOURCE_KINDS = {"b": "b", "i": "iu", "u": "iu", "f": "iuf"}
# The scalars that need no conversion, with the name of their declared type.
_EXACT_NAMES: dict[type, str] = {str: "string", bytes: "binary", bool: "bool", float: "float64"} | {
    np.dtype(code).type: np.dtype(code).name for code in "?bBhHiIlLefd"
}
# For a Python number and a declared type: the range in which it converts safely, and the result.
_SAFE_RANGES: dict[tuple[type, str], tuple[float, float, type]] = {
    (int, info.dtype.name): (info.min, info.max, int if info.dtype == np.int64 else info.dtype.type)
    for info in [np.iinfo(code) for code in "bBhHiIlL"]
} | {(float, "float32"): (-1e38, 1e38, np.float32)}


class DeclaredType(Struct, frozen=True, omit_defaults=True):
    """`name` is "array", "struct", the name of a numpy `dtype`, or another Delta type."""

    name: str
    is_nullable: bool = True
    is_number: bool = False
    element: "DeclaredType | None" = None
    length: int | None = None
    fields: dict[str, "DeclaredType"] = {}

    def __str__(self) -> str:
        if self.element is None:
            return self.name
        return f"array<{self.element}>" + (f" of length {self.length}" if self.length else "")

    def build_column_type(self) -> ColumnType:
        if self.element:
            return ArrayType(self.element.build_column_type())
        fields = {name: field.build_column_type() for name, field in self.fields.items()}
        return NUMPY_TYPES[np.dtype(self.name).str[1:]] if self.is_number else fields or self.name


def encode_declared_schema(schema: pa.Schema) -> str:
    """Return the Delta schema that holds the user's `schema`, or raise `ConfigurationError`."""
    if not isinstance(schema, pa.Schema):
        raise ConfigurationError(f"schema must be a pyarrow.Schema, not {type(schema).__name__}")
    try:
        fields = _convert_fields(
            [field for field in schema if field.name not in ENGINE_COLUMNS], ""
        )
        sort_field_names({*fields, *ENGINE_COLUMNS}, "")
    except ColumnTypeError as error:
        raise ConfigurationError(f"invalid schema: {error}") from None
    columns = {name: field.build_column_type() for name, field in fields.items()}
    return encode_schema(Schema(columns), msgspec.json.encode(fields).decode())


def decode_declared_fields(table_schema: str | None) -> dict[str, DeclaredType] | None:
    text = get_declaration(table_schema)
    return msgspec.json.decode(text, type=dict[str, DeclaredType]) if text else None


def conform_records(records: list[Record], fields: dict[str, DeclaredType]) -> list[Record]:
    """Return `records` with the types of `fields`, or raise `ColumnTypeError`."""
    if len(records) >= _MIN_STACKED_ROW_COUNT and (columns := _stack_scalar_rows(records)):
        records = [columns]
    return [_conform_record(record, fields) for record in records if count_rows(record)]


def _stack_scalar_rows(rows: list[Record]) -> Columns | None:
    """Return `rows` as columns, which convert faster, if each column has one type of scalar."""
    if any(row.keys() != rows[0].keys() for row in rows):
        return None
    columns = Columns()
    for name, first_value in rows[0].items():
        values, value_type = [row[name] for row in rows], type(first_value)
        if value_type not in (int, *_EXACT_NAMES) or set(map(type, values)) != {value_type}:
            return None
        try:
            columns[name] = np.fromiter(
                values, object if value_type in (str, bytes) else value_type
            )
        except OverflowError:
            return None
    return columns


def _conform_record(record: Record, fields: dict[str, DeclaredType]) -> Record:
    values = {name: value for name, value in record.items() if name not in ENGINE_COLUMNS}
    if not isinstance(record, Columns):
        return _conform_fields(values, fields, "")
    _check_names(values, fields, "")
    columns = Columns(record)
    for name, field in fields.items():
        column = _conform_sequence(values.get(name, [None] * record.row_count), field, name)
        columns[name] = column if isinstance(column, np.ndarray) else np.fromiter(column, object)
    return columns


def _convert_fields(fields: list[pa.Field], parent: str) -> dict[str, DeclaredType]:
    fields_by_name = {field.name: field for field in fields}
    for field in fields:
        if fields_by_name[field.name] is not field:
            raise ColumnTypeError(join_column_name(parent, field.name), "is declared twice")
    return {
        name: _convert_field(fields_by_name[name], join_column_name(parent, name))
        for name in sort_field_names(set(fields_by_name), parent)
    }


def _convert_field(field: pa.Field, column: str) -> DeclaredType:
    arrow_type, types = field.type, pa.types
    if isinstance(arrow_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        element = _convert_field(arrow_type.value_field, f"{column}[]")
        length = getattr(arrow_type, "list_size", None)
        return DeclaredType("array", field.nullable, element=element, length=length)
    if types.is_struct(arrow_type) and arrow_type.num_fields:
        return DeclaredType(
            "struct", field.nullable, fields=_convert_fields(list(arrow_type), column)
        )
    if (
        types.is_integer(arrow_type)
        or types.is_floating(arrow_type)
        or types.is_boolean(arrow_type)
    ):
        dtype = pa.array([], arrow_type).to_numpy(zero_copy_only=False).dtype
        return DeclaredType(dtype.name, field.nullable, is_number=True)
    if name := "timestamp" if types.is_timestamp(arrow_type) else _OTHER_TYPES.get(arrow_type):
        return DeclaredType(name, field.nullable)
    raise ColumnTypeError(
        column,
        f"has type {arrow_type}; expected a number, bool, string, binary, date32, timestamp, "
        "decimal128(38, 18), list or struct",
    )


def _check_names(values: dict[str, Any], fields: dict[str, DeclaredType], parent: str) -> None:
    for name in values.keys() - fields.keys():
        column = join_column_name(parent, str(name))
        raise ColumnTypeError(column, f"is not in the declared schema, which has {list(fields)}")


def _conform_fields(
    values: dict[str, Any], fields: dict[str, DeclaredType], parent: str
) -> dict[str, Any]:
    _check_names(values, fields, parent)
    return {
        name: conform_value(values.get(name), field, join_column_name(parent, name))
        for name, field in fields.items()
    }


def conform_value(value: Any, declared: DeclaredType, column: str) -> Any:
    """Return `value` with the `declared` type, or raise `ColumnTypeError`."""
    if _EXACT_NAMES.get(type(value)) == declared.name:
        return value
    if safe_range := _SAFE_RANGES.get((type(value), declared.name)):
        minimum, maximum, number_type = safe_range
        if minimum <= value <= maximum:
            return number_type(value)
    if is_tensor(value):
        value = convert_array(value)
    elif isinstance(value, np.ndarray) and hasattr(value, "mask"):
        value = value.tolist()  # A masked element becomes None.
    if value is None:
        if declared.is_nullable:
            return None
        raise ColumnTypeError(column, "is None, but is declared with nullable=False")
    if declared.element:
        if isinstance(value, list | tuple) or (isinstance(value, np.ndarray) and value.ndim):
            _check_length(len(value), declared, column)
            return _conform_sequence(value, declared.element, f"{column}[]")
    elif declared.fields:
        if isinstance(value, dict):
            return _conform_fields(value, declared.fields, column)
    elif declared.is_number:
        if np.isscalar(value) or (type(value) is np.ndarray and not value.ndim):
            return _cast_numbers(np.array([value]), declared, column)[0]
    else:
        value_type = parse_sequences([[value]], column).type
        if value_type == VOID:  # NaT and an empty dict are stored as null.
            return conform_value(None, declared, column)
        with suppress(ColumnTypeError):
            if merge_types(declared.name, value_type, column) == declared.name:
                return value
    raise _build_mismatch(value, declared, column)


def _conform_sequence(values: Any, element: DeclaredType, column: str) -> Any:
    """Convert `values`, each of which must be an `element`. Numbers are converted at once."""
    if element.is_number and isinstance(values, list) and set(map(type, values)) == {float}:
        values = np.array(values)
    if type(values) is np.ndarray and values.dtype.kind in _SOURCE_KINDS and values.size:
        levels = [element]
        while levels[-1].element:
            levels.append(levels[-1].element)
        if len(levels) == values.ndim and levels[-1].is_number:
            for length, level in zip(values.shape[1:], levels[:-1], strict=True):
                _check_length(length, level, column)
            return _cast_numbers(values, levels[-1], column)
    return [conform_value(value, element, column) for value in values]


def check_stored_values(array: pa.Array, declared: DeclaredType, column: str) -> None:
    """Raise `ColumnTypeError` unless `array`, which has the Delta type of `declared`, fits it."""
    if array.null_count:
        conform_value(None, declared, column)
        array = array.drop_null()
    if declared.element:
        for length in array.value_lengths().unique().to_pylist():
            _check_length(length, declared, column)
        check_stored_values(array.flatten(), declared.element, f"{column}[]")
    elif declared.is_number and not pa.types.is_decimal(array.type):
        _cast_numbers(array.to_numpy(zero_copy_only=False), declared, column)
    for name, field in declared.fields.items():
        check_stored_values(array.field(name), field, join_column_name(column, name))


def _check_length(length: int, declared: DeclaredType, column: str) -> None:
    if declared.length not in (None, length):
        raise ColumnTypeError(
            column, f"is an array of length {length}, but is declared as {declared}"
        )


def _cast_numbers(values: NDArray[Any], declared: DeclaredType, column: str) -> NDArray[Any]:
    """Floats are rounded to the declared precision. No other value may change."""
    dtype = np.dtype(declared.name)
    if values.dtype == dtype:
        return values
    if values.dtype.kind not in _SOURCE_KINDS[dtype.kind]:
        raise _build_mismatch(values.flat[0], declared, column)
    with np.errstate(over="ignore"):
        converted = values.astype(dtype)
    if values.dtype.kind == "f":
        is_changed = np.isinf(converted) > np.isinf(values)
    else:  # A comparison with a float would round the integer too.
        is_changed = (converted.astype(np.longdouble) if dtype.kind == "f" else converted) != values
    if is_changed.any():
        raise ColumnTypeError(
            column, f"has the value {values[is_changed][0]}, but is declared as {declared}"
        )
    return converted


def _build_mismatch(value: Any, declared: DeclaredType, column: str) -> ColumnTypeError:
    value_type = format_type(parse_sequences([[value]], column).type)
    return ColumnTypeError(column, f"has type {value_type}, but is declared as {declared}")
