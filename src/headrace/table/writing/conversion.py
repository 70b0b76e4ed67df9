"""Conversion of Python and numpy values to Arrow, in two steps.

Parsing infers the type and finds every value that cannot be stored. Building then produces an
array of that type, or of any type merged from it, and cannot fail. Arrow's own inference is not
used because it changes values silently: next to a date, a datetime loses its time.
"""

import datetime
import decimal
from collections.abc import Callable, Sequence
from functools import reduce
from itertools import chain, groupby
from types import NoneType
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.batch.foreign import convert_array, is_tensor
from headrace.table.schema.column_types import (
    DECIMAL,
    UINT64,
    VOID,
    ArrayType,
    ColumnType,
    ColumnTypeError,
    IntegerType,
    format_type,
    join_column_name,
    merge_types,
    sort_field_names,
)

_ARROW_TYPES = {
    "boolean": pa.bool_(),
    "byte": pa.int8(),
    "short": pa.int16(),
    "integer": pa.int32(),
    "long": pa.int64(),
    UINT64: pa.decimal128(20, 0),
    DECIMAL: pa.decimal128(38, 18),
    "float": pa.float32(),
    "double": pa.float64(),
    "string": pa.string(),
    "binary": pa.binary(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us", "UTC"),
}

_STORED_DTYPES = {
    "boolean": "b1",
    "byte": "i1",
    "short": "i2",
    "integer": "i4",
    "long": "i8",
    "float": "f4",
    "double": "f8",
}

# By numpy kind and item size. Delta has neither unsigned integers nor 16-bit floats.
NUMPY_TYPES = {dtype: name for name, dtype in _STORED_DTYPES.items()} | {
    "u1": "short",
    "u2": "integer",
    "u4": "long",
    "u8": UINT64,
    "f2": "float",
}

_SEQUENCE_CLASSES = (list, tuple, np.ndarray)
_NORMALIZED_CLASSES = (np.datetime64, dict, memoryview)
_DECIMAL_CONTEXT = decimal.Context(prec=38, traps=[])
_DECIMAL_QUANTUM = decimal.Decimal("1e-18")


class ParsedValues(NamedTuple):
    """Validated values. `build_array` accepts the stored form of any type merged from `type`."""

    type: ColumnType
    build_array: Callable[[Any], pa.Array]


def build_arrow_type(column_type: ColumnType) -> pa.DataType:
    """Return the Arrow type that stores `column_type`."""
    if isinstance(column_type, ArrayType):
        return pa.list_(pa.field("element", build_arrow_type(column_type.element)))
    if isinstance(column_type, dict):
        return pa.struct({name: build_arrow_type(field) for name, field in column_type.items()})
    return _ARROW_TYPES[format_type(column_type)]


def parse_sequences(sequences: Sequence[Any], column: str) -> ParsedValues:
    """Parse the concatenation of lists, tuples and arrays, or raise ColumnTypeError."""
    runs = []
    for layout, group in groupby(filter(len, sequences), _get_layout):
        run = list(group)
        if layout is None:
            runs.append(_parse_objects(list(chain.from_iterable(run)), column))
        elif hasattr(run[0], "mask"):
            raise ColumnTypeError(column, "is a masked array; call filled() or tolist() on it")
        else:
            array = run[0] if len(run) == 1 else np.concatenate(run)
            runs.append(_parse_array(np.asarray(array), column))
    if len(runs) <= 1:
        return runs[0] if runs else _parse_nulls(0)
    return ParsedValues(
        _merge_all([run.type for run in runs], column),
        lambda target: pa.concat_arrays([run.build_array(target) for run in runs]),
    )


def _get_layout(sequence: Any) -> object:
    """Return a key that is equal for arrays that numpy concatenates without conversion."""
    if isinstance(sequence, np.ndarray):
        return sequence.dtype, sequence.shape[1:], type(sequence)
    return None


def _merge_all(types: list[ColumnType], column: str) -> ColumnType:
    return reduce(lambda old, new: merge_types(old, new, column), types)


def _parse_nulls(count: int) -> ParsedValues:
    return ParsedValues(VOID, lambda target: pa.nulls(count, build_arrow_type(target)))


def _parse_array(array: NDArray[Any], column: str) -> ParsedValues:
    if array.ndim > 1:
        row_count, length, *inner_shape = array.shape
        flattened = array.reshape(row_count * length, *inner_shape)
        return _parse_lists([flattened], np.broadcast_to(length, row_count), None, column)
    if array.dtype.kind in "OSTU":
        return _parse_objects(array.tolist(), column)
    if array.dtype.kind == "M":
        return _parse_objects(_convert_datetimes(array, column), column)

    def build_array(target: ColumnType) -> pa.Array:
        arrow_type = build_arrow_type(target)
        if target in (UINT64, DECIMAL):
            return pa.array(array.tolist(), arrow_type)
        dtype = _STORED_DTYPES[format_type(target)]
        return pa.array(np.ascontiguousarray(array, dtype), arrow_type)

    return ParsedValues(_infer_array_type(array, column), build_array)


def _infer_array_type(array: NDArray[Any], column: str) -> ColumnType:
    name = NUMPY_TYPES.get(array.dtype.str[1:])
    if name is None:
        raise _build_unsupported_error(column, str(array.dtype))
    if array.dtype.kind in "iu":
        return IntegerType.from_range(name, int(array.min()), int(array.max()))
    return name


def _convert_datetimes(values: NDArray[Any] | np.datetime64, column: str) -> Any:
    """Return datetime64 `values` as Python dates or datetimes, with None for NaT."""
    is_date = np.datetime_data(values.dtype)[0] in "YMWD"
    converted = values.astype("datetime64[D]" if is_date else "datetime64[us]")
    is_valid = converted.astype(values.dtype) == values
    is_valid &= (converted >= np.datetime64("0001")) & (converted < np.datetime64("10000"))
    if not np.all(is_valid | np.isnat(values)):
        raise _build_timestamp_error(column, str(values.dtype))
    return converted.tolist()


def _parse_objects(values: list[Any], column: str) -> ParsedValues:
    classes = _list_classes(values)
    if any(issubclass(cls, _NORMALIZED_CLASSES) or hasattr(cls, "__dlpack__") for cls in classes):
        values = [_normalize_value(value, column) for value in values]
        classes = _list_classes(values)
    if not classes:
        return _parse_nulls(len(values))
    if all(issubclass(cls, _SEQUENCE_CLASSES) for cls in classes):
        sequences = [() if value is None else value for value in values]
        lengths = np.fromiter(map(len, sequences), np.int64, len(sequences))
        return _parse_lists(sequences, lengths, _build_validity(values), column)
    if all(issubclass(cls, dict) for cls in classes):
        return _parse_dicts(values, column)

    def build_array(target: ColumnType) -> pa.Array:
        scalars = values
        if any(issubclass(cls, np.generic) for cls in classes):
            scalars = [value.item() if isinstance(value, np.generic) else value for value in values]
        if any(issubclass(cls, decimal.Decimal) for cls in classes):
            # Arrow refuses an exponent or a number of digits beyond the type's, even for zeros.
            scalars = [_quantize_decimal(value) for value in scalars]
        return pa.array(scalars, build_arrow_type(target))

    groups = ([value for value in values if type(value) is cls] for cls in classes)
    types = [_infer_object_type(group, column) for group in groups]
    return ParsedValues(_merge_all(types, column), build_array)


def _quantize_decimal(value: Any) -> Any:
    is_decimal = isinstance(value, decimal.Decimal)
    return _DECIMAL_CONTEXT.quantize(value, _DECIMAL_QUANTUM) if is_decimal else value


def _is_valid_timestamp(value: datetime.datetime) -> bool:
    """Return whether `value` is whole microseconds, and within the years 1 to 9999 in UTC."""
    if getattr(value, "nanosecond", 0):
        return False
    try:
        if offset := value.utcoffset():
            return (
                datetime.MINYEAR <= (value.replace(tzinfo=None) - offset).year <= datetime.MAXYEAR
            )
    except Exception:  # Apart from an overflow, the stage's `tzinfo` can raise anything.
        return False
    return True


def _list_classes(values: list[Any]) -> list[type]:
    return [cls for cls in dict.fromkeys(map(type, values)) if cls is not NoneType]


def _normalize_value(value: Any, column: str) -> Any:
    if is_tensor(value):
        value = convert_array(value)
    if isinstance(value, np.ndarray):
        if value.ndim:
            return value
        value = value.tolist() if hasattr(value, "mask") else value[()]
    if isinstance(value, np.datetime64):
        return _convert_datetimes(value, column)
    if isinstance(value, memoryview):
        return value.tobytes()
    # Parquet has no struct without fields.
    return None if isinstance(value, dict) and not value else value


def _build_validity(values: list[Any]) -> pa.Buffer | None:
    """Return an Arrow validity bitmap. A `mask` argument would import pyarrow.compute."""
    is_valid = [value is not None for value in values]
    return None if all(is_valid) else pa.py_buffer(np.packbits(is_valid, bitorder="little"))


def _parse_lists(
    sequences: list[Any], lengths: NDArray[Any], validity: pa.Buffer | None, column: str
) -> ParsedValues:
    """Parse lists of the given `lengths`, whose elements are the concatenated `sequences`."""
    elements = parse_sequences(sequences, f"{column}[]")

    def build_array(target: ArrayType) -> pa.Array:
        offsets = np.zeros(len(lengths) + 1, np.int32)
        offsets[1:] = lengths
        np.cumsum(offsets, dtype=np.int32, out=offsets)
        values = elements.build_array(target.element)
        return pa.Array.from_buffers(
            build_arrow_type(target),
            len(lengths),
            [validity, pa.py_buffer(offsets)],
            children=[values],
        )

    return ParsedValues(ArrayType(elements.type), build_array)


def _parse_dicts(values: list[Any], column: str) -> ParsedValues:
    fields = {
        name: _parse_objects(
            [value and value.get(name) for value in values], join_column_name(column, name)
        )
        for name in sort_field_names(set().union(*filter(None, values)), column)
    }

    def build_array(target: dict[str, ColumnType]) -> pa.Array:
        absent = _parse_nulls(len(values))
        children = [fields.get(name, absent).build_array(field) for name, field in target.items()]
        return pa.Array.from_buffers(
            build_arrow_type(target), len(values), [_build_validity(values)], children=children
        )

    return ParsedValues({name: field.type for name, field in fields.items()}, build_array)


def _infer_object_type(values: list[Any], column: str) -> ColumnType:
    """Validate `values`, which all have the same class, and return their type."""
    match values[0]:
        case str():
            try:
                "".join(value for value in values if not value.isascii()).encode()
            except UnicodeEncodeError as error:
                reason = f"has a string that is not valid Unicode ({error.reason}); return bytes"
                raise ColumnTypeError(column, reason) from None
            return "string"
        case bytes() | bytearray():
            return "binary"
        case np.generic():
            return _infer_array_type(np.array(values), column)
        case bool():
            return "boolean"
        case int():
            minimum, maximum = min(values), max(values)
            if minimum < -(2**63) or maximum >= 2**63:
                reason = "has an int outside the range of type long; return numpy.uint64 or str"
                raise ColumnTypeError(column, reason)
            return IntegerType.from_range("long", minimum, maximum)
        case float():
            return "double"
        case datetime.datetime():
            if not all(map(_is_valid_timestamp, values)):
                raise _build_timestamp_error(column, type(values[0]).__name__)
            return "timestamp"
        case datetime.date():
            return "date"
        case decimal.Decimal():
            for value in values:
                if value.is_nan() or _quantize_decimal(value) != value:
                    raise ColumnTypeError(column, f"has {value!r}, which {DECIMAL} cannot hold")
            return DECIMAL
        case list() | tuple() | np.ndarray() | dict():
            return _parse_objects(values, column).type
    raise _build_unsupported_error(column, type(values[0]).__name__)


def _build_unsupported_error(column: str, type_name: str) -> ColumnTypeError:
    return ColumnTypeError(
        column,
        f"has type {type_name}, which a Delta table cannot store; "
        "convert it to a number, str, bytes, datetime, numpy array, list or dict",
    )


def _build_timestamp_error(column: str, type_name: str) -> ColumnTypeError:
    return ColumnTypeError(
        column,
        f"has a {type_name} value that type timestamp cannot hold; "
        "it must be whole microseconds in the years 1 to 9999",
    )
