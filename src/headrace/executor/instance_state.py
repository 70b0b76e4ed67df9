"""A digest of all objects that a stage instance can reach, up to imported modules and classes."""

import ctypes
import gc
import logging
import marshal
import sys
import time
import zlib
from collections import OrderedDict, deque
from contextlib import suppress
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

_MAX_OBJECT_COUNT, _MAX_REFERENCE_COUNT = 100_000, 1_000_000
_MAX_TIME_AGE_S = 300.0
_CONTAINER_TYPES = (list, tuple, set, frozenset, deque, dict)
# The native types that are immutable, remember no row, or show all their state to `gc`.
_TRANSPARENT_TYPE_NAMES = {
    "builtins": (
        "object list tuple set frozenset dict range slice ellipsis cell code method property "
        "staticmethod classmethod builtin_function_or_method getset_descriptor member_descriptor "
        "method_descriptor wrapper_descriptor method-wrapper mappingproxy"
    ),
    "collections": "OrderedDict defaultdict deque",
    "functools": "partial _lru_cache_wrapper",
    "types": "SimpleNamespace GenericAlias UnionType",
    "weakref": "ReferenceType",
    "re": "Pattern",
    "_abc": "_abc_data",
    "_thread": "lock RLock",
    "numpy": "ufunc",
    "torch": "dtype device Size",
    "tokenizers": "Tokenizer AddedToken",
    "onnxruntime": (
        "InferenceSession SessionOptions NodeArg ModelMetadata OrtEpDevice OrtMemoryInfo"
    ),
}
_HEAP_TYPE_FLAG, _POINTER_BYTES = 1 << 9, ctypes.sizeof(ctypes.c_void_p)


class StateDigest(NamedTuple):
    # A checksum of everything that is visible, and one of only the arrays, tensors and numbers.
    state: int
    weights: int
    # Whether everything is visible. A native index or a connection is not.
    is_complete: bool


def compute_state_digest(root: object) -> StateDigest:
    state = weights = reference_count = 0
    is_complete = True
    # Holding each object keeps its id from being reused.
    visited: dict[int, object] = {}
    pending = deque([root])
    while pending:
        value = pending.popleft()
        if id(value) in visited:
            state = zlib.crc32(marshal.dumps(id(value)), state)
            continue
        try:
            checksum, is_weight, children = _describe_object(value)
        except Exception:  # It is opaque, or a thread modifies it.
            is_complete = False
            continue
        state = zlib.crc32(f"{id(type(value))} {checksum} {len(children)}".encode(), state)
        weights += checksum * is_weight
        if children or (is_weight and not isinstance(value, int | float | complex)):
            visited[id(value)] = value
            reference_count += len(children)
            if reference_count > _MAX_REFERENCE_COUNT or len(visited) > _MAX_OBJECT_COUNT:
                return StateDigest(state, weights, False)
            pending += children
    return StateDigest(state, weights, is_complete)


def _describe_object(value: Any) -> tuple[int, bool, list[Any]]:
    """Return a checksum of the data of `value`, whether that is numeric, and what it refers to."""
    cls = type(value)
    if value is None or cls in (str, bytes):
        return hash(value), False, []
    if cls in (bool, int, float, complex):
        return zlib.crc32(marshal.dumps(value, 2)), not _is_recent_time(value), []
    if issubclass(cls, PurePath | np.dtype):  # A path caches its text.
        return hash(str(value)), False, []
    if issubclass(cls, ModuleType | logging.Logger) or _is_imported_class(value):
        return id(value), False, []
    if issubclass(cls, type):
        return 0, False, [*value.__bases__, *vars(value), *vars(value).values()]
    if issubclass(cls, _CONTAINER_TYPES) and len(value) > _MAX_REFERENCE_COUNT:
        raise OverflowError("the container is too long")
    attributes = []
    with suppress(AttributeError):  # This also creates the dict, which changes what `gc` reports.
        attributes = _list_items(object.__getattribute__(value, "__dict__"))
    if cls is FunctionType:
        if "__spec__" not in value.__globals__:  # It was pickled with its own globals.
            attributes += _list_items(
                {k: v for k, v in value.__globals__.items() if k[-2:] != "__"}
            )
        variables = [value.__closure__, value.__defaults__, value.__kwdefaults__]
        return id(value.__code__), False, variables + attributes
    if issubclass(cls, np.ndarray):
        if value.dtype.hasobject or value.base is not None:
            is_object = value.dtype == object and value.size <= _MAX_REFERENCE_COUNT
            attributes += value.flat if is_object else [_get_base(value)]
            return hash((value.shape, value.strides, value.ctypes.data)), False, attributes
        return zlib.crc32(np.asarray(value).ravel("K").view(np.uint8).data), True, attributes
    if issubclass(cls, np.number | np.bool_ | bytearray):
        return zlib.crc32(value), cls is not bytearray, attributes
    if issubclass(cls, str | int | float):  # The member of an enum, for example.
        return hash(value), False, attributes
    if issubclass(cls, getattr(sys.modules.get("torch"), "Tensor", ())):
        return _compute_tensor_checksum(value), True, [value.is_leaf and value.grad, *attributes]
    if not all(map(_is_transparent, cls.__mro__)):
        raise TypeError(f"{cls.__name__} has native state")
    # `gc` omits string keys, and the order of an `OrderedDict`.
    mapping_type: Any = OrderedDict if issubclass(cls, OrderedDict) else dict
    keys = list(mapping_type.keys(value)) if issubclass(cls, dict) else []
    return 0, False, keys + gc.get_referents(value)


def _is_recent_time(value: object) -> bool:
    """Return whether `value` may be the time at which a constructor has just run."""
    return (
        isinstance(value, float)
        and value > _MAX_TIME_AGE_S
        and any(0 <= clock() - value < _MAX_TIME_AGE_S for clock in (time.time, time.monotonic))
    )


def _get_base(array: np.ndarray) -> object:
    if array.base is None:
        raise OverflowError("the array has too many objects")
    return array.base


def _list_items(attributes: dict[str, Any]) -> list[Any]:
    return [*attributes, *attributes.values()]


def _compute_tensor_checksum(tensor: Any) -> int:
    if not tensor.is_cpu:  # A copy from the device may not fit in the budget.
        return hash(str((tensor._version, tensor.detach().sum().item())))
    storage = tensor.untyped_storage()
    data = tensor if tensor.is_contiguous() else storage
    size_bytes = tensor.nbytes if data is tensor else storage.nbytes()
    if size_bytes and not data.data_ptr():
        raise TypeError("the tensor has no memory of its own")
    return zlib.crc32((ctypes.c_char * size_bytes).from_address(data.data_ptr()))


def _is_imported_class(value: Any) -> bool:
    if not issubclass(type(value), type):
        return False
    variables = getattr(sys.modules.get(value.__module__), "__dict__", {})
    is_bound = variables.get(value.__qualname__) is value
    return is_bound or not value.__flags__ & _HEAP_TYPE_FLAG or _is_listed(value)


def _is_listed(cls: type) -> bool:
    return cls.__name__ in _TRANSPARENT_TYPE_NAMES.get(cls.__module__.split(".")[0], "").split()


def _is_transparent(cls: Any) -> bool:
    """Return whether `cls` adds no native field to its base."""
    if _is_listed(cls) or cls.__name__ == "pybind11_object":
        return True
    base = cls.__base__
    slot_count = sum(type(item).__name__ == "member_descriptor" for item in vars(cls).values())
    slot_count += (cls.__weakrefoffset__ > 0) - (base.__weakrefoffset__ > 0)
    slot_count += bool(cls.__dictoffset__ and not base.__dictoffset__ and base.__itemsize__)
    is_binding = type(cls).__name__ == "pybind11_type"  # Its fields are behind a pointer.
    return not is_binding and cls.__basicsize__ <= base.__basicsize__ + slot_count * _POINTER_BYTES
