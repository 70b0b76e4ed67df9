"""A cheap, bounded description of the user's objects, which shows that they have changed."""

import zlib
from collections import deque
from collections.abc import Hashable, Iterable, Sized
from contextlib import suppress
from itertools import islice
from types import CellType, FunctionType, MethodType
from typing import Any

import numpy as np

from headrace.units import MIB

# The limits of the search in one variable, and in one of its containers or buffers.
_MAX_OBJECT_COUNT, _MAX_ITEM_COUNT, _MAX_BUFFER_BYTES = 256, 32, MIB
_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)

# The name of a root, followed by the keys that lead from it to an object.
ObjectPath = tuple[Any, ...]
# A hash or the identity of each object, and its length.
Snapshot = dict[ObjectPath, tuple[int, int]]


def take_snapshot(root: object, root_path: ObjectPath, module_names: set[str]) -> Snapshot:
    """Describe `root`, its items, and the attributes of objects that `module_names` define."""
    snapshot: Snapshot = {}
    pending = [(root_path, root)]
    for path, value in islice(pending, _MAX_OBJECT_COUNT):
        with suppress(Exception):  # A cell is empty, or a thread modifies the value.
            snapshot[path] = _describe_value(value)
            members = _list_members(value, module_names)
            pending += [((*path, key), item) for key, item in members]
    return snapshot


def _describe_value(value: Any) -> tuple[int, int]:
    if type(value) in _SCALAR_TYPES:
        return hash(value), 0
    is_buffer = isinstance(value, np.ndarray | np.generic | bytearray)
    if is_buffer and (array := np.asarray(value)).nbytes <= _MAX_BUFFER_BYTES:
        return zlib.crc32(array.tobytes()), 0
    return id(value), len(value) if isinstance(value, Sized) else 0


def _list_members(value: Any, module_names: set[str]) -> list[tuple[Hashable, object]]:
    """Return the latest items of a container, and the attributes of the user's own objects."""
    items: Iterable[object] = ()
    if isinstance(value, dict | list | tuple | deque):
        items = reversed(value.values() if isinstance(value, dict) else value)
    elif isinstance(value, CellType | MethodType):
        items = [value.cell_contents if isinstance(value, CellType) else value.__self__]
    owner = value if isinstance(value, type | FunctionType) else type(value)
    attributes = {}
    if owner.__module__ in module_names:
        attributes = {k: v for k, v in getattr(value, "__dict__", {}).items() if k[:2] != "__"}
        if isinstance(value, FunctionType):
            items = value.__defaults__, value.__kwdefaults__, value.__closure__
            if "__spec__" not in value.__globals__:  # It was pickled with its own globals.
                attributes |= {k: v for k, v in value.__globals__.items() if k[:2] != "__"}
        else:
            attributes["__class__"] = value.__bases__ if isinstance(value, type) else owner
    return [*enumerate(islice(items, _MAX_ITEM_COUNT)), *attributes.items()]
