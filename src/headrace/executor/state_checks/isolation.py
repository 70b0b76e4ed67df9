"""Giving a stage the row that it would get through the arena, without the arena."""

import copy
import io
import pickle
import sys
from collections import defaultdict
from collections.abc import Callable
from typing import Any
from weakref import getweakrefcount

import numpy as np

from headrace.batch.columns import IMMUTABLE_TYPES, Columns, Record, Row, iterate_rows
from headrace.batch.foreign import dump_values
from headrace.executor.runners.buffers import BufferPool
from headrace.executor.state_checks.deep_copies import check_deep_copy


def isolate_row(
    row: Row,
    record_array: Callable[[int], None] = lambda _: None,
    fresh_column: str | None = None,
    record_uncopyable: Callable[[str], None] | None = None,
) -> Row:
    """Replace each value of `row` that anything else can reach with a copy, and return `row`.

    A stage may return a buffer that it reuses, or one object in several rows. A fresh array is not
    copied: it can be a whole clip, which must not be in memory twice.

    Args:
        record_array: Called with the size in bytes of each array, before any copy of it.
        fresh_column: A column whose array its producer is known never to access again.
        record_uncopyable: Called with the name of each value that has no independent copy.
    """
    objects = {}
    for name in row:
        value_type = type(row[name])
        if value_type in IMMUTABLE_TYPES:
            continue
        if value_type is np.ndarray and not row[name].dtype.hasobject:
            record_array(row[name].nbytes)
            if name != fresh_column and not _is_unshared_array(row, name):
                row[name] = row[name].copy()
        elif value_type in (bytearray, memoryview):
            row[name] = bytes(row[name])
        elif issubclass(value_type, io.IOBase) and sys.getrefcount(row[name]) == 2:
            continue  # A copy would open the file again.
        elif not issubclass(value_type, np.number | np.bool_):
            objects[name] = row[name]
    if objects:
        row.update(_copy_objects(objects, record_uncopyable))
    return row


def copy_reusable_values(rows: list[Row]) -> None:
    """Replace the values that anything but `rows` can reach with copies, which rows may share."""
    objects: dict[Any, Any] = {}
    # By the id of the array that holds their elements.
    array_cells: dict[int, list[tuple[Row, str]]] = defaultdict(list)
    for index, row in enumerate(rows):
        for name in row:
            value_type = type(row[name])
            if value_type is np.ndarray and not row[name].dtype.hasobject:
                array_cells[id(_get_owner(row[name]))].append((row, name))
            elif value_type in (bytearray, memoryview):
                row[name] = bytes(row[name])
            elif not (value_type in IMMUTABLE_TYPES or issubclass(value_type, io.IOBase)):
                objects[index, name] = row[name]
    for (index, name), value in _copy_objects(objects).items() if objects else ():
        rows[index][name] = value
    for cells in array_cells.values():
        if _has_external_reference(cells):
            _copy_views(cells)


def find_shared_columns(columns: Columns, buffers: BufferPool) -> list[str]:
    """Return the names of the columns that anything but `columns` and `buffers` can reach."""
    with buffers.freeze_references() as pool_counts:
        return [
            name
            for name in columns
            if columns[name].dtype.hasobject or not _has_one_reference(columns, name, pool_counts)
        ]


def split_record(record: Record) -> list[Row]:
    """Return the rows of `record`, which share no object even if a batch call returned one."""
    if type(record) is dict:
        return [record]
    rows = list(iterate_rows(record))
    if names := [name for name in record if record[name].dtype.hasobject]:
        for row in rows:
            row.update(isolate_row({name: row[name] for name in names}))
    return rows


def _copy_objects(objects: Row, record_uncopyable: Callable[[str], None] | None = None) -> Any:
    buffers: list[pickle.PickleBuffer] = []
    try:
        data = dump_values(objects, buffers.append)
        return pickle.loads(data, buffers=[bytearray(buffer.raw()) for buffer in buffers])
    except Exception:  # An instance of a class that cannot be imported, for example.
        for name in objects:
            try:
                if record_uncopyable:
                    check_deep_copy(objects[name])
                objects[name] = copy.deepcopy(objects[name])
            except Exception:  # What cannot be copied cannot pass through the arena either.
                if record_uncopyable:
                    record_uncopyable(name)
        return objects


def _get_owner(array: np.ndarray) -> np.ndarray:
    return array.base if type(array.base) is np.ndarray else array


def _has_external_reference(cells: list[tuple[Row, str]]) -> bool:
    """Return whether anything but `cells`, whose arrays have one owner, can reach its elements."""
    arrays = {id(array): array for row, n in cells for array in (_get_owner(row[n]), row[n])}
    # Each count includes `arrays` and `getrefcount` itself. Each view refers to the owner.
    reference_count = sum(sys.getrefcount(arrays[key]) - 2 for key in arrays)
    return (
        reference_count != len(cells) + len(arrays) - 1
        or not next(iter(arrays.values())).flags.owndata
        or any(map(getweakrefcount, arrays.values()))
    )


def _copy_views(cells: list[tuple[Row, str]]) -> None:
    """Copy the arrays in `cells`, or their common owner if that is smaller because they overlap."""
    views = {id(row[name]): row[name] for row, name in cells}
    owner = _get_owner(next(iter(views.values())))
    if owner.flags.c_contiguous and owner.nbytes < sum(view.nbytes for view in views.values()):
        buffer, address = owner.copy(), owner.ctypes.data
        copies = {
            key: np.ndarray(v.shape, v.dtype, buffer, v.ctypes.data - address, v.strides)
            for key, v in views.items()
        }
    else:
        copies = {key: view.copy() for key, view in views.items()}
    for row, name in cells:
        row[name] = copies[id(row[name])]


def _is_unshared_array(row: Row, name: str) -> bool:
    is_plain = row[name].flags.c_contiguous and row[name].flags.writeable
    return is_plain and _has_one_reference(row, name, pool_counts={})


def _has_one_reference(row: Row, name: str, pool_counts: dict[int, int]) -> bool:
    # Each count includes one reference of `getrefcount` itself.
    if sys.getrefcount(row[name]) != 2:
        return False
    array = owner = row[name]
    is_view = type(array.base) is np.ndarray
    if is_view and sys.getrefcount(array.base) - pool_counts.get(id(array.base), 0) == 2:
        owner = array.base
    return bool(owner.flags.owndata) and not (getweakrefcount(array) or getweakrefcount(owner))
