"""Giving a fused stage its own copy of each row, as it would get if it were not fused."""

import sys
from collections.abc import Callable

import numpy as np

from headrace.batch.columns import Row, copy_value
from headrace.units import MIB

RowConsumer = Callable[[Row], None]

# The allocator returns a larger array to the kernel, and faulting it in again costs ten copies.
_MIN_REUSED_BYTES = 16 * MIB


def isolate_consumer(consumer: RowConsumer) -> RowConsumer:
    """Give `consumer` a copy of each row of one generator.

    A generator may yield one array, or overlapping views of it, several times. Without the copy,
    a consumer that modifies its input would change the rows that follow.
    """
    buffers: Row = {}

    def copy_column(name: str, value: object) -> object:
        if type(value) is not np.ndarray or value.nbytes < _MIN_REUSED_BYTES:
            return copy_value(value)
        if (
            name in buffers
            and _is_unshared_array(buffers, name)
            and (buffers[name].shape, buffers[name].dtype) == (value.shape, value.dtype)
            and buffers[name].flags.writeable
        ):
            buffers[name][...] = value
        else:
            buffers.pop(name, None)
            buffers[name] = copy_value(value)
        return buffers[name]

    return lambda row: consumer({name: copy_column(name, value) for name, value in row.items()})


def isolate_results(function: Callable[[Row], object]) -> Callable[[Row], object]:
    """Copy what a map function returns, except for arrays that nothing else refers to.

    The function may return a buffer that it reuses. A fresh array can be a whole clip, which must
    not be in memory twice.
    """

    def call_isolated(row: Row) -> object:
        result, unshared = function(row), object()
        if type(result) is not dict or sys.getrefcount(result) > sys.getrefcount(unshared):
            return copy_value(result)
        for name in result:
            if not _is_unshared_array(result, name):
                result[name] = copy_value(result[name])
        return result

    return call_isolated


def _is_unshared_array(row: Row, name: str) -> bool:
    # Each count includes one reference of `getrefcount` itself.
    if type(row[name]) is not np.ndarray or sys.getrefcount(row[name]) > 2:
        return False
    array = row[name]
    if type(array.base) is np.ndarray and sys.getrefcount(array.base) == 2:
        array = array.base
    return bool(array.flags.owndata and not array.dtype.hasobject)
