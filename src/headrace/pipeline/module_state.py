"""Giving the local modules that an executor imports the values that they have on the client.

See journal/module-state.md.
"""

import contextlib
import importlib
import io
import marshal
import pickle
import sys
import threading
import weakref
import zlib
from collections.abc import Callable
from contextvars import ContextVar
from types import CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, NamedTuple

from headrace.errors import ConfigurationError
from headrace.pipeline.analysis.bytecode import get_closure
from headrace.pipeline.analysis.hashing import MARSHAL_VERSION, SCALAR_TYPES, GraphHasher
from headrace.pipeline.analysis.imported_objects import MAX_MEMBER_COUNT, Location, get_members
from headrace.pipeline.analysis.local_modules import (
    is_library_class,
    is_library_module,
    is_replaced_module,
)
from headrace.pipeline.analysis.model_structure import describe_layers
from headrace.pipeline.analysis.object_state import (
    describe_class,
    describe_object,
    get_library_name,
    is_bound_to_name,
    is_process_resource,
)
from headrace.pipeline.cached_calls import CACHED_FUNCTION_TYPE, has_digest, read_mutable_results
from headrace.pipeline.process_values import is_process_value, mask_process_names

_TABLE_TYPES = (dict, list, tuple, set, frozenset)
_MIN_TABLE_LENGTH = 10_000
_MAX_SETTING_DEPTH = 4
# The attributes of their objects are the state of a synchronization, and no settings.
_THREADING_MODULES = ("concurrent.futures.thread", "queue", "threading", "_thread")
MISSING = "(the variable does not exist)"
# Fused stages share modules, and one must not undo what the constructor of another has assigned.
_restored_locations: set[Location] = set()


class Variable(NamedTuple):
    """A value of the client. Without `data`, `reason` says why it cannot be sent."""

    compute_digest: Callable[[Any], str]
    digest: str
    data: bytes = b""
    reason: str = ""
    # The stage's own code sets it up, so an executor that has no value yet needs none.
    is_lazy: bool = False
    # A function of its module that sets it up without arguments. The executor calls it first.
    initializer_name: str = ""


class StateHasher(GraphHasher):
    """Hashes all that a pickle of a value would hold, and lists the code and arrays in it."""

    def __init__(self, *, is_ordered: bool = False) -> None:
        super().__init__()
        self._is_ordered = is_ordered
        self.definitions: list[object] = []
        self.arrays: list[object] = []

    def _list_children(self, value: Any, *, is_sorted: bool) -> list[Any]:
        if self._is_ordered and type(value) in _TABLE_TYPES and len(value) >= _MIN_TABLE_LENGTH:
            # For built-in values, this is ten times faster than a walk in Python.
            with contextlib.suppress(ValueError):
                return [marshal.dumps(value, MARSHAL_VERSION)]
        if self._is_ordered and type(value) is dict:
            return ["dict", *value, *value.values()]
        return super()._list_children(value, is_sorted=is_sorted)

    def _describe_scalar(self, value: object) -> object:
        # Each executor keeps its own scratch files.
        return mask_process_names(value) if self._is_ordered and type(value) is str else value

    def _describe_value(self, value: Any) -> list[Any]:
        if type(value) is CodeType:
            return [value.co_code, value.co_consts, value.co_names, value.co_varnames]
        if type(value) is weakref.WeakKeyDictionary:  # The cache of `singledispatch`, for example.
            return ["cache"]
        if has_mutable_results(value):
            return ["cached function", value.__wrapped__, read_mutable_results(value)]
        if type(value) is memoryview and value.c_contiguous:
            return ["buffer", value.format, value.shape, zlib.crc32(value)]
        np = sys.modules.get("numpy")
        if np and type(value) is np.ndarray and value.dtype.kind in "biufc":
            # A checksum takes a third of the time of SHA-256, in each executor's start.
            content = np.ascontiguousarray(value).reshape(-1).view(np.uint8)
            self.arrays.append((value.dtype.str, value.shape, zlib.crc32(content)))
            return ["array", self.arrays[-1]]
        if not isinstance(value, ModuleType | type | FunctionType):
            return describe_object(value, include_internals=True)
        self.definitions.append(value)
        if isinstance(value, ModuleType):
            return ["module", value.__name__]
        label = [value.__module__, value.__qualname__]
        if isinstance(value, type):
            is_named = is_bound_to_name(value) or is_library_class(value)
            return label if is_named else [*label, value.__bases__, describe_class(value)]
        if is_library_module(value.__module__) and is_bound_to_name(value):
            return label
        defaults = [value.__defaults__, value.__kwdefaults__]
        return [*label, value.__code__, *defaults, get_closure(value), vars(value)]


def has_mutable_results(value: Any) -> bool:
    """Return whether `value` is a user's cached function with results that can be modified."""
    is_cached = type(value) is CACHED_FUNCTION_TYPE and not is_library_module(value.__module__)
    return is_cached and bool(read_mutable_results(value))


def hash_state(value: object) -> str:
    return StateHasher(is_ordered=True).compute_digest(value)


def hash_content(value: object) -> str:
    """Hash `value` without the order of its dicts, which may follow the hash seed."""
    return StateHasher().compute_digest(value)


def hash_keys(container: object) -> str:
    """Hash a container whose members are variables of their own."""
    return hash_content([type(container), set(get_members(container))])


def has_settings(value: object) -> bool:
    """Return False for a lock, queue or temporary file, which any other of its type replaces."""
    return type(value).__module__ not in _THREADING_MODULES and not is_process_resource(value)


def hash_settings(value: Any, *, is_legacy: bool = False) -> str:
    """Hash a lock, client or session, whose internals may differ in each process.

    `is_legacy` gives the digest of release a55ee90, which covers less.
    """
    if isinstance(value, threading.Event) and not is_legacy:
        return hash_content([type(value), value.is_set()])
    if not (has_settings(value) or (isinstance(value, threading.local) and not is_legacy)):
        return hash_content(type(value))
    settings = {
        name: member
        for name, member in getattr(value, "__dict__", {}).items()
        if type(member) in (str, int, bool) and not str(name).startswith("_")
    }
    if (torch := sys.modules.get("torch")) and isinstance(value, torch.nn.Module):
        settings |= value.state_dict()
        if not is_legacy:
            settings["__layers__"] = [describe_layers(value), *map(_list_settings, value.modules())]
    if get_library_name(type(value).__module__) == "cv2":
        settings |= _call_getters(value)
    if isinstance(value, FunctionType | MethodType | staticmethod | classmethod):
        settings["__code__"] = getattr(getattr(value, "__func__", value), "__code__", None)
    if type(value) is ContextVar:
        settings["value"] = value.get(MISSING)
    if type(value) is FunctionType:
        settings |= {n: item for n, item in get_closure(value).items() if type(item) in (str, int)}
    return hash_content([type(value), settings])


def _call_getters(value: Any) -> dict[str, Any]:
    """Return the result of `getX()` for each method `setX` of an OpenCV object."""
    settings = {}
    for name in [name.removeprefix("set") for name in dir(value) if name.startswith("set")]:
        with contextlib.suppress(Exception):  # There is no getter, or it needs arguments.
            settings[name] = getattr(value, f"get{name}")()
    return settings


def hash_large_value(value: object, *, is_legacy: bool = False) -> str:
    """Hash a model by its settings and arrays, because its other internals may be unstable."""
    if isinstance(value, dict | list | tuple | set | frozenset | bytes | str):
        return hash_content(value)
    hasher = StateHasher()
    hasher.compute_digest(value)
    members = [] if is_legacy else [_list_settings(value)]
    return hash_content([hash_settings(value, is_legacy=is_legacy), *members, set(hasher.arrays)])


def _list_settings(value: object, max_depth: int = _MAX_SETTING_DEPTH) -> object:
    """Return the scalars that the public attributes and items of a model lead to."""
    if type(value) in SCALAR_TYPES:
        return value
    if not max_depth or isinstance(value, type | ModuleType) or not has_settings(value):
        return None
    members = get_members(value)
    return {
        key: _list_settings(member, max_depth - 1)
        for key, member in (members.items() if len(members) <= MAX_MEMBER_COUNT else ())
        if type(key) in SCALAR_TYPES
        and not str(key).startswith("_")
        and not is_process_value(member)
    }


def load_program(variables: dict[Location, Variable], data: bytes) -> Any:
    """Restore `variables`, and then unpickle `data`, which may refer to them."""
    restore_variables(variables)
    return _Unpickler(io.BytesIO(data)).load()


def restore_variables(variables: dict[Location, Variable]) -> None:
    """Assign each of `variables`, whose `data` is compressed, if it differs in this process.

    Raises:
        ConfigurationError: Such a value was not sent, or cannot be loaded.
    """
    lazy_locations = [
        key
        for key, item in variables.items()
        if item.is_lazy and not is_replaced_module(key[0]) and _is_unset(key)
    ]
    assigned_names = []
    # An initializer may read any other variable, and sets up the members of its own.
    initializers = {key: item.initializer_name for key, item in variables.items()}
    for location in sorted(variables, key=lambda key: bool(initializers.get(key[:2]))):
        if location in _restored_locations or any(location[: len(k)] == k for k in lazy_locations):
            continue
        if is_replaced_module(location[0]):
            continue
        name = ".".join(map(str, location))
        module = importlib.import_module(location[0])  # Its errors are not about this variable.
        if initializers.get(location[:2]) and _is_unset(location[:2]):
            getattr(module, initializers[location[:2]])()
        try:
            if _restore_variable(location, variables[location]):
                assigned_names.append(name)
        except Exception as error:
            raise ConfigurationError(
                f"{name} has another value on the client than on a worker, and cannot be sent: "
                f"{error}."
            ) from error
    _restored_locations.update(variables)
    if assigned_names:
        print(f"using the client's value of {', '.join(assigned_names)}", file=sys.stderr)


def is_set(value: object) -> bool:
    return not (value is MISSING or (isinstance(value, int | dict | list | None) and not value))


def _is_unset(location: Location) -> bool:
    return not is_set(_find_value(location))


def _restore_variable(location: Location, variable: Variable) -> bool:
    """Return whether the value had to be assigned."""
    current_value = _find_value(location)
    if has_digest(current_value, variable.compute_digest, variable.digest):
        return False
    import zstandard

    data = variable.data and zstandard.decompress(variable.data)
    value = _Unpickler(io.BytesIO(data)).load() if data else current_value
    if value is current_value:
        raise ValueError(variable.reason or "its pickle holds only its name")
    owner, key = _find_value(location[:-1]), location[-1]
    if type(value) is str and value == MISSING:
        delattr(owner, key)
    elif isinstance(owner, type):
        setattr(owner, key, value)
    elif isinstance(getattr(type(owner), str(key), None), MemberDescriptorType):
        object.__setattr__(owner, key, value)
    else:
        (owner if isinstance(owner, dict | list) else vars(owner))[key] = value
    return True


def _find_value(location: Location) -> Any:
    value: Any = importlib.import_module(location[0])
    for index, key in enumerate(location[1:]):
        value = (get_members(value) if index else vars(value)).get(key, MISSING)
    return value


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, location: Location) -> Any:
        return _find_value(location)
