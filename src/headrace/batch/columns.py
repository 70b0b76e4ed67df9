"""Conversions between rows and columns."""

import array
import contextlib
import copy
import sys
from collections import deque
from collections.abc import Hashable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from headrace.batch.foreign import build_object_column, convert_array, is_tensor
from headrace.errors import StageContractError, StageOutputError

Row = dict[str, Any]

# The values of `np.dtype.kind` for numbers, booleans and times.
NUMERIC_KINDS = "biufcmM"
_NUMERIC_TYPES = (int, float, complex, np.number, np.bool_, np.datetime64)
IMMUTABLE_TYPES = frozenset([int, float, bool, str, bytes, type(None)])


class Columns(dict[str, np.ndarray]):
    """Several rows as arrays of equal length, with rows on the first axis."""

    __slots__ = ()

    @property
    def row_count(self) -> int:
        return len(next(iter(self.values()), ()))

    def estimate_row_bytes(self) -> int:
        """Return the approximate size of the largest row."""
        return sum(
            max(map(estimate_value_bytes, column))
            if column.dtype == object
            else column.nbytes // len(column)
            for column in self.values()
        )

    def slice_rows(self, start: int, stop: int) -> "Columns":
        return Columns({name: column[start:stop] for name, column in self.items()})


# The unit that a stage emits: one row, or the rows that one batch call made for one input.
Record = Row | Columns


def count_rows(record: Record) -> int:
    return record.row_count if isinstance(record, Columns) else 1


def iterate_rows(record: Record) -> Iterator[Row]:
    if isinstance(record, Columns):
        for values in zip(*record.values(), strict=True):
            yield dict(zip(record, values, strict=True))
    else:
        yield record


def convert_to_columns(record: Record) -> Columns:
    """Return `record` as columns without copying its arrays."""
    if isinstance(record, Columns):
        return record
    if not record:
        raise StageOutputError("a row without columns cannot be part of a batch")
    return Columns({name: _convert_value(value) for name, value in record.items()})


def get_signature(columns: Columns) -> Hashable:
    """Return a value that is equal for columns that concatenate without padding or casting."""
    return tuple([(name, column.dtype, column.shape[1:]) for name, column in columns.items()])


def concatenate_columns(
    parts: Sequence[Columns], targets: Mapping[str, np.ndarray] = {}
) -> dict[str, np.ndarray]:
    """Copy `parts`, which have one signature, into `targets` or else into new arrays."""
    batch = {
        name: np.concatenate([part[name] for part in parts], out=targets.get(name))
        for name in parts[0]
    }
    for column in batch.values():
        if column.dtype == object:
            np.frompyfunc(copy_value, 1, 1)(column, out=column)
    return batch


def copy_value(value: Any) -> Any:
    """Return a copy of `value` that shares nothing mutable, unless it cannot be copied."""
    value_type = type(value)
    if value_type in IMMUTABLE_TYPES:
        return value
    if value_type is dict:
        return {key: copy_value(item) for key, item in value.items()}
    if isinstance(value, np.ndarray) and value.dtype.kind != "O":
        return value.copy()
    if isinstance(value, _NUMERIC_TYPES):
        return value
    if value_type in (list, tuple):
        return value_type(map(copy_value, value))
    if value_type is memoryview:
        return value.tobytes()
    with contextlib.suppress(Exception):  # It may hold an open file, for example.
        return copy.deepcopy(value)
    return value


def validate_batch_output(output: object, stage_name: str, row_count: int) -> Columns:
    """Return the result of a batch call as columns, or raise `StageContractError`.

    None raises `StageOutputError` instead, because one input of the batch can cause it.

    Row `index` has `output[name][index]` in each column, whatever the other rows have.
    """
    if not isinstance(output, Mapping) or not output:
        actual = "an empty dict" if isinstance(output, Mapping) else type(output).__name__
        is_table = hasattr(output, "columns")
        remedy = ". Return {name: table[name].to_numpy() for name in column_names}" * is_table
        raise (StageOutputError if output is None else StageContractError)(
            f"stage {stage_name!r} returned {actual}; map_batches expects a dict of arrays{remedy}"
        )
    columns = Columns({name: _convert_column(values) for name, values in output.items()})
    for name, column in columns.items():
        if not column.ndim:
            raise StageContractError(
                f"stage {stage_name!r} returned a scalar in column {name!r}; map_batches expects "
                "one value per row. Repeat a constant, as in [value] * row_count, and give a "
                "reduction an axis."
            )
        if len(column) != row_count:
            raise StageContractError(
                f"stage {stage_name!r} returned {len(column)} rows in column {name!r} for a batch "
                f"of {row_count} rows; map_batches expects the same rows in the same order. "
                "Use filter or flat_map to change the row count."
            )
    return columns


def _convert_value(value: object) -> np.ndarray:
    """Return a column whose only row is `value`."""
    if type(value) is np.ndarray:
        return value[np.newaxis]
    if isinstance(value, _NUMERIC_TYPES):
        return np.array([value])
    if isinstance(value, np.ndarray):
        return build_object_column([value]) if _is_masked(type(value)) else value[np.newaxis]
    if isinstance(value, list | tuple) and value:
        elements = stack_values(value)
        if elements.dtype != object:
            return elements[np.newaxis]
    elif is_tensor(value):
        return convert_array(value)[np.newaxis]
    return build_object_column([value])


def _convert_column(values: Any) -> np.ndarray:
    """Return a column of a batch result as an array whose rows keep their types."""
    if not isinstance(values, list | tuple):
        return build_object_column(values) if _is_masked(type(values)) else convert_array(values)
    value_types = set(map(type, values))
    if any(hasattr(value_type, "__dlpack__") for value_type in value_types):
        values = list(map(_convert_element, values))
        value_types = set(map(type, values))
    # A numeric array is copied faster than objects, and returns numpy values of one form unchanged.
    if all(t is np.ndarray or issubclass(t, np.generic) for t in value_types):
        forms = {(value.dtype, value.shape) for value in values}
        if len(forms) == 1 and values[0].dtype.kind in NUMERIC_KINDS:
            return np.array(values, values[0].dtype)
    return build_object_column(values)


def _convert_element(value: Any) -> Any:
    """Return a tensor as a numpy array, and an array without dimensions as a scalar."""
    if is_tensor(value):
        value = convert_array(value)
    return value[()] if type(value) is np.ndarray and not value.ndim else value


def stack_values(values: Sequence[Any]) -> np.ndarray:
    """Return the list of one row or window as an array: of objects, unless it has only numbers."""
    leaf_types = _collect_leaf_types(values)
    if _Tensor in leaf_types:
        values = _convert_tensors(values)
        leaf_types = _collect_leaf_types(values)
    # numpy would also convert an image, or any other object that resembles an array or a sequence.
    if not all(
        issubclass(t, (*_NUMERIC_TYPES, np.ndarray)) and not _is_masked(t) for t in leaf_types
    ):
        return build_object_column(values)
    try:
        column = np.asarray(values)
    except ValueError:
        return build_object_column(values)
    if column.dtype.kind == "f" and any(issubclass(t, int | np.integer) for t in leaf_types):
        # numpy converts integers to float64 if they are beside a float or on both sides of 2**63.
        magnitude = np.abs(column[np.isfinite(column)]).max(initial=0)
        float_types = [t for t in leaf_types if issubclass(t, float | np.floating)]
        if magnitude >= 2**53 or not float_types:
            return build_object_column(values)
        if magnitude <= 2**24 and not any(issubclass(t, float) for t in float_types):
            return column.astype(np.float32)  # It holds these integers exactly.
    return column if column.dtype.kind in NUMERIC_KINDS else build_object_column(values)


class _Tensor:
    """Stands for the class of any tensor in the result of `_collect_leaf_types`."""


def _collect_leaf_types(values: Sequence[Any]) -> set[type]:
    """Return the types of the values in nested lists, tuples and numeric arrays."""
    leaf_types = set(map(type, values))
    if all(issubclass(t, _NUMERIC_TYPES) for t in leaf_types):
        return leaf_types
    leaf_types.clear()
    for value in values:
        if isinstance(value, list | tuple | range | deque | array.array):
            leaf_types |= _collect_leaf_types(value)
        elif type(value) is np.ndarray or _is_foreign_array(value):
            leaf_types.add(np.asarray(value).dtype.type)
        else:
            leaf_types.add(_Tensor if is_tensor(value) else type(value))
    return leaf_types


def _is_foreign_array(value: object) -> bool:
    """Return whether `value` is like a pandas Series or Index. An image or a data frame is not."""
    cls = type(value)
    is_array = hasattr(cls, "__array__") and (
        hasattr(cls, "dtype") or getattr(value, "null_count", None) == 0
    )
    return is_array and not (issubclass(cls, np.ndarray | np.generic) or is_tensor(value))


def _convert_tensors(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_convert_tensors(element) for element in value]
    return convert_array(value) if is_tensor(value) else value


def _is_masked(value_type: type) -> bool:
    """Return whether stacking would drop a mask. This does not import numpy.ma."""
    return value_type.__module__ in ("numpy.ma", "numpy.ma.core")


def estimate_value_bytes(value: Any) -> int:
    if isinstance(value, dict):
        return sum(map(estimate_value_bytes, value.values()))
    if isinstance(value, list | tuple) and not set(map(type, value)) <= {int, float}:
        return sum(map(estimate_value_bytes, value))
    return getattr(value, "nbytes", 0) or sys.getsizeof(value)
