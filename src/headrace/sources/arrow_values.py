"""Conversion of a column whose rows belong to several inputs, so that none may fail the others."""

from typing import Any

import pyarrow as pa


def convert_values(column: pa.Array | pa.ChunkedArray) -> list[Any]:
    """Like `to_pylist`, but a time or duration beyond the range of `datetime` gets numpy's type."""
    try:
        values: list[Any] = column.to_pylist()
    except OverflowError:
        values = list(map(_convert_scalar, column))
    return values


def _convert_scalar(scalar: pa.Scalar) -> object:
    try:
        return scalar.as_py()
    except OverflowError:
        if isinstance(scalar, pa.StructScalar):
            return {name: _convert_scalar(field) for name, field in scalar.items()}
        if isinstance(scalar, pa.MapScalar):
            return [tuple(map(_convert_scalar, entry.values())) for entry in scalar.values]
        if isinstance(scalar, pa.ListScalar):
            return list(map(_convert_scalar, scalar.values))
        if isinstance(scalar.value, pa.Scalar):  # It is encoded, as in a dictionary.
            return _convert_scalar(scalar.value)
        return pa.array([scalar]).to_numpy(zero_copy_only=False)[0]
