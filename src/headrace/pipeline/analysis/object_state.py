"""The state of an object, without what differs between processes that build it the same way."""

import dataclasses
import enum
import functools
import hashlib
import logging
import os
import pickle
import sys
from collections import OrderedDict
from pathlib import PurePath
from typing import Any

import cloudpickle

from headrace.pipeline.analysis.local_modules import (
    is_library_class,
    is_library_module,
    is_library_path,
)
from headrace.pipeline.process_values import describe_seed

_CHUNK_ELEMENTS = 1 << 20
# The state of their objects is the user's data.
_DATA_LIBRARIES = ("numpy", "pandas", "polars", "pyarrow", "scipy", "PIL")
# What annotations, abstract classes and named tuples add to a class.
_GENERATED_MEMBERS = ("__annotate_func__", "_abc_impl", "_asdict", "_make", "_replace")
# Where dataclasses, pydantic and attrs keep the defaults of fields.
FIELD_TABLES = ("__dataclass_fields__", "__pydantic_fields__", "__attrs_attrs__")


def describe_object(value: Any, *, include_internals: bool) -> list[Any]:
    """Return the values that determine `value`, which is no function, class or basic container.

    Args:
        include_internals: Include the state of a library's object, which depends on its version.
    """
    value_type = type(value)
    if isinstance(value, PurePath):
        return ["path", str(value)]
    if is_process_resource(value):
        return [value_type]
    if isinstance(value, bytes | bytearray | memoryview | pickle.PickleBuffer):
        return ["bytes", memoryview(value).tobytes()]
    # A value can only come from a library that is loaded, and a client may need neither.
    if (np := sys.modules.get("numpy")) and value_type in (np.ndarray, np.memmap):
        return _describe_array(value)
    if (seed := describe_seed(value)) is not None:
        return [value_type, *seed]
    if (torch := sys.modules.get("torch")) and isinstance(value, torch.Tensor):
        return _describe_tensor(value, torch)
    if (options := get_engine_options(value)) is not None:
        return [value_type, options]
    if isinstance(value, functools.cached_property):
        return [value_type, value.func]
    attributes = getattr(value, "__dict__", {})
    if value_type is functools.partial:
        return [value_type, value.func, value.args, value.keywords]
    if "__wrapped__" in attributes and is_library_class(value_type):
        return [value_type, attributes["__wrapped__"]]  # It adds a cache or a compiler.
    if isinstance(value, set | frozenset):
        return [value_type, set(value), attributes]
    return describe_reduction(value, include_internals=include_internals)


def describe_reduction(value: Any, *, include_internals: bool) -> list[Any]:
    """Return what a pickle of `value` would hold, or only its type if it has no pickle."""
    value_type = type(value)
    try:
        reducer = cloudpickle.Pickler.dispatch_table.get(value_type)
        reduction = reducer(value) if reducer else value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    except Exception:  # A lock or a connection, for example.
        return [value_type]
    if isinstance(reduction, str):
        return [value_type, get_library_name(getattr(value, "__module__", "")), reduction]
    constructor, arguments, state, items, pairs = (*reduction, None, None, None)[:5]
    # The names of a library's reconstruction functions change between its versions.
    if is_library_module(getattr(constructor, "__module__", None)):
        constructor = None
    if not include_internals and is_library_class(value_type):
        state = _describe_public_state(value, state)
    is_unordered = isinstance(value, dict) and not isinstance(value, OrderedDict)
    pairs = dict(pairs or ()) if is_unordered else list(pairs or ())
    return [value_type, constructor, arguments, state, list(items or ()), pairs]


def describe_class(cls: type) -> dict[str, Any]:
    """Return the attributes that the user defined in `cls`, and not those generated for it."""
    attributes = {name: value for name, value in vars(cls).items() if _is_user_member(name, value)}
    for table_name in FIELD_TABLES:
        if fields := list_fields(vars(cls).get(table_name)):
            attributes[table_name] = [
                (name, ... if default is dataclasses.MISSING else default)
                for name, field in fields.items()
                for default in (field.default, getattr(field, "default_factory", None))
            ]
    if issubclass(cls, enum.Enum):
        attributes["__members__"] = list(cls.__members__)
    return attributes


def list_fields(table: Any) -> dict[str, Any]:
    """Return the fields in one of `FIELD_TABLES`, or in None, by their names."""
    return table if isinstance(table, dict) else {field.name: field for field in table or ()}


def get_engine_options(value: object) -> dict[str, Any] | None:
    """Return the options of a built-in stage, or None if `value` is something else.

    Those at their default are omitted, so that a release can add options.
    """
    if not (type(value).__module__.startswith("headrace.") and dataclasses.is_dataclass(value)):
        return None
    return {
        field.name: option
        for field in dataclasses.fields(value)
        if field.init
        and (option := _normalize_option(getattr(value, field.name)))
        != _normalize_option(field.default)
    }


def get_library_name(module_name: object) -> str:
    """Return the part of a module's name that stays when a library moves its definitions."""
    return str(module_name).partition(".")[0].lstrip("_")


def is_process_resource(value: object) -> bool:
    """Return whether `value` is the environment, a logger, or a temporary file or directory."""
    is_logger = isinstance(value, logging.Logger | logging.LoggerAdapter)
    return is_logger or type(value) is type(os.environ) or type(value).__module__ == "tempfile"


def is_bound_to_name(definition: Any) -> bool:
    """Return whether the module and qualified name of a function or class lead to it."""
    owner: Any = sys.modules.get(definition.__module__)
    for name in getattr(definition, "__qualname__", "").split("."):
        owner = getattr(owner, name, None)
    return getattr(owner, "__func__", owner) is definition or owner is definition


def _describe_public_state(value: Any, state: Any) -> Any:
    library = get_library_name(type(value).__module__)
    if (torch := sys.modules.get("torch")) and isinstance(value, torch.nn.Module):
        return list(value.state_dict().items())
    if library in sys.stdlib_module_names and type(state) is dict:
        return {name: item for name, item in state.items() if not str(name).startswith("_")}
    return state if library in _DATA_LIBRARIES or library in sys.stdlib_module_names else None


def _is_user_member(name: str, value: object) -> bool:
    if name in _GENERATED_MEMBERS or not (name.startswith("_") and name.endswith("_")):
        return name not in _GENERATED_MEMBERS
    function = getattr(value, "__func__", value)
    code = getattr(getattr(function, "__wrapped__", function), "__code__", None)
    if code is None:
        return name == "__call__" or isinstance(value, functools.partialmethod)
    is_generated = code.co_qualname.startswith(("__create_fn__", "<lambda>")) and (
        code.co_filename == "<string>"
    )
    return not is_generated and not is_library_path(code.co_filename)


def _normalize_option(value: object) -> object:
    if isinstance(value, list | tuple):
        return tuple(map(_normalize_option, value))
    return float(value) if hasattr(value, "__float__") else value


def _describe_array(array: Any) -> list[Any]:
    if array.dtype.names:  # The padding between fields is not initialized.
        return ["array", [(name, array[name]) for name in array.dtype.names]]
    content = array.tolist() if array.dtype.hasobject else _hash_array(array)
    return ["array", array.dtype.str, array.shape, content]


def _describe_tensor(tensor: Any, torch: Any) -> list[Any]:
    """The pickle of a tensor contains the address of its storage."""
    description = ["tensor", str(tensor.dtype), tuple(tensor.shape)]
    if tensor.is_meta:
        return description
    dense = tensor.detach().cpu()
    dense = dense.dequantize() if dense.is_quantized else dense.to_dense()
    flat = dense.resolve_conj().resolve_neg().contiguous().view(-1)
    return [*description, flat.as_strided(flat.shape, (1,)).view(torch.uint8).numpy()]


def _hash_array(array: Any) -> bytes:
    """Return a digest of the elements in row-major order, without copying all of them."""
    flat = array.reshape(-1) if array.flags.c_contiguous else array.flat
    digest = hashlib.sha256()
    for start in range(0, array.size, _CHUNK_ELEMENTS):
        digest.update(flat[start : start + _CHUNK_ELEMENTS].tobytes())
    return digest.digest()
