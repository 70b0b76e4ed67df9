"""A row as it was before a call, so that the call can be repeated."""

import io
import math
import threading
import zlib
from collections.abc import Hashable
from types import ModuleType
from typing import Any

import numpy as np

from headrace.batch.columns import IMMUTABLE_TYPES, Row
from headrace.executor.state_checks.isolation import isolate_row
from headrace.storage.reader import is_object_file

_LOCK_TYPES = (type(threading.Lock()), type(threading.RLock()))


class RowSnapshot:
    """Holds a copy of each value that has one, and the state of each other value.

    A value that is its own copy, such as an `Enum` member, counts as copied. A closure does not.
    """

    def __init__(self, row: Row) -> None:
        uncopyable_names = [name for name in row if _is_external_file(row[name])]
        copies = {name: row[name] for name in row if name not in uncopyable_names}
        self.row = row | isolate_row(copies, record_uncopyable=uncopyable_names.append)
        # None for a value whose state cannot be read, such as a generator.
        self._states = {name: _read_state(row[name]) for name in uncopyable_names}

    @property
    def is_independent(self) -> bool:
        """Whether `row` shares nothing mutable with the original."""
        return not self._states

    def rewind_values(self) -> bool:
        """Return whether each value without a copy is as it was, after a seek if it is a file."""
        for name, state in self._states.items():
            value = self.row[name]
            if state is not None and _is_external_file(value):
                try:
                    value.seek(state)
                except Exception:  # The call has closed it.
                    return False
            if state is None or _read_state(value) != state:
                return False
        return True

    def build_row(self) -> Row:
        """Return the row for another call. `rewind_values` must have succeeded."""
        copies = {name: value for name, value in self.row.items() if name not in self._states}
        return self.row | isolate_row(copies)


def is_immutable_row(row: Row) -> bool:
    return all(map(_is_immutable, row.values()))


def estimate_copy_size(row: Row) -> float:
    """Return about the bytes that a `RowSnapshot` of `row` takes."""
    return sum([_estimate_size(value) for value in row.values() if not _is_external_file(value)])


def _estimate_size(value: object, max_depth: int = 1) -> float:
    if _is_external_file(value):
        return math.inf
    if type(value) is io.BytesIO:
        return value.__sizeof__()
    if max_depth and isinstance(value, dict | list | tuple):
        items = value.values() if isinstance(value, dict) else value
        return sum([_estimate_size(item, max_depth - 1) for item in items])
    size_bytes = getattr(value, "nbytes", 0)
    return size_bytes if isinstance(size_bytes, int) else 0  # That of a class is a descriptor.


def _is_immutable(value: object) -> bool:
    return type(value) in IMMUTABLE_TYPES or isinstance(value, np.number | np.bool_)


def _is_external_file(value: object) -> bool:
    """Return whether `value` is a file whose pickle, if it has one, may read other bytes."""
    return isinstance(value, io.IOBase) and not (
        type(value) in (io.BytesIO, io.StringIO) or is_object_file(value)
    )


def _read_state(value: Any) -> Hashable | None:
    """Return what a call could change in `value`, or None if that is unknown."""
    try:
        if isinstance(value, io.IOBase):
            return value.tell() if value.seekable() and not value.writable() else None
        if _is_immutable(value) or isinstance(value, ModuleType):
            return (value,)
        if isinstance(value, _LOCK_TYPES):
            return repr(value)
        if type(value).__module__ in ("av.audio.frame", "av.video.frame"):
            return value.pts, value.dts, value.time_base, *map(zlib.crc32, value.planes)
        if type(value) in (dict, list, tuple):
            items = value.items() if type(value) is dict else value
            states = tuple(map(_read_state, items))
            return None if None in states else states
    except Exception:  # A closed file, or a frame on a device.
        return None
    return None
