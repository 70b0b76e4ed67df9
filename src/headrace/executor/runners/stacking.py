"""Stacking rows into the columns of a batch.

The form of a column follows from each row alone, and rows of another form go into other batches.
Rows of plain values are stacked a column at a time. Converting each value to an array first, as
other rows need, costs several times as much.
"""

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from headrace.batch.columns import (
    NUMERIC_KINDS,
    Columns,
    Record,
    Row,
    concatenate_columns,
    convert_to_columns,
    get_signature,
)
from headrace.batch.foreign import build_object_column
from headrace.errors import StageOutputError
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.state_checks.isolation import split_record

# With fewer rows, a retained buffer could make an input oversized that would otherwise fit.
_MIN_REUSED_ROWS = 8
# Successive batches differ in size by about one segment.
_HEADROOM_FACTOR = 9 / 8
# Immutable values that a batch holds as objects.
_OBJECT_TYPES: frozenset[type] = frozenset([str, bytes, np.str_, np.bytes_, type(None)])
# The plain types, each with the kind of column that it gives.
_COLUMN_TYPES: dict[type, type] = {
    **{t: t for t in (bool, int, float, np.ndarray)},
    **{np.dtype(code).type: np.dtype(code).type for code in "?bBhHiIlLefd"},
    **dict.fromkeys(_OBJECT_TYPES, object),
}


def prepare_chunks(
    record: Record, ragged_columns: Sequence[str] = ()
) -> list[tuple[Record, Hashable]]:
    """Return the rows of `record` as chunks, each with the signature of those it stacks with."""
    if isinstance(record, Columns) and not all(map(_is_stacked, record.values())):
        return [_prepare_chunk(row, ragged_columns) for row in split_record(record)]
    return [_prepare_chunk(record, ragged_columns)]


def stack_chunks(
    chunks: Sequence[Any], row_count: int, buffers: BufferPool
) -> dict[str, np.ndarray]:
    """Copy `chunks`, which have one signature, into a batch."""
    is_columnar = type(chunks[0]) is Columns
    targets = {}
    for name, value in chunks[0].items() if row_count >= _MIN_REUSED_ROWS else ():
        if type(value) is np.ndarray:
            shape = (row_count, *value.shape[is_columnar:])
            target = buffers.find_array(shape, np.result_type(value), _HEADROOM_FACTOR)
            if target is not None:
                targets[name] = target
    if not targets:
        buffers.release_buffers()
    if is_columnar:
        return concatenate_columns(chunks, targets)
    columns = zip(chunks[0], zip(*[row.values() for row in chunks], strict=True), strict=True)
    return {name: _stack_values(values, targets.get(name)) for name, values in columns}


def _prepare_chunk(record: Record, ragged_columns: Sequence[str]) -> tuple[Record, Hashable]:
    is_row = type(record) is dict
    if is_row and record and not ragged_columns and (signature := _compute_plain_signature(record)):
        return record, signature
    stacked_values: Any = record | dict.fromkeys(ragged_columns)
    columns = convert_to_columns(stacked_values) if is_row else Columns(stacked_values)
    for name in ragged_columns:
        if name not in record:
            raise StageOutputError(f"ragged_columns has {name!r}, but a row has {list(record)}")
        columns[name] = build_object_column([record[name]] if is_row else record[name])
    return columns, get_signature(columns)


def _is_stacked(column: np.ndarray) -> bool:
    """Return whether stacking the rows of `column` would give the same dtype and shape."""
    if column.ndim > 1 or column.dtype.kind in NUMERIC_KINDS:
        return True
    return column.dtype == object and _OBJECT_TYPES.issuperset(map(type, column))


def _stack_values(values: Sequence[Any], target: np.ndarray | None) -> np.ndarray:
    column_type = _COLUMN_TYPES[type(values[0])]
    if column_type is np.ndarray:
        return np.concatenate([value[np.newaxis] for value in values], out=target)
    return np.fromiter(values, column_type, len(values))


def _compute_plain_signature(row: Row) -> Hashable | None:
    signature: list[Hashable] = [*row, *map(_COLUMN_TYPES.get, map(type, row.values()))]
    for value in row.values():
        if type(value) is np.ndarray:
            signature.append(None if value.dtype.hasobject else (value.dtype, value.shape))
        elif type(value) is int and value.bit_length() > 63:
            return None
    return tuple(signature) if all(signature) else None
