"""The objects that each local module held at the end of its import.

Two connections or inference sessions can differ in nothing that Python can read. Only their
identity shows that the script has replaced one. See journal/module-state.md.

`import headrace` loads this module, so its own imports are light.
"""

import os
import sys
import weakref
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from itertools import islice
from types import ModuleType
from typing import Any

# The name of a module, then the attributes, keys and indexes that lead from it to a value.
Location = tuple[Any, ...]

_MAX_OBJECTS_PER_MODULE = 20_000
_MAX_MEMBERS_PER_OBJECT = 1000
# Their values are compared, and a reference would keep a large one in memory.
_PLAIN_TYPES = (type(None), bool, int, float, str, bytes, list, tuple, dict, set, frozenset)
_LIBRARY_ROOTS = (os.path.dirname(os.__file__), os.path.dirname(os.path.dirname(__file__)))

_objects: dict[Location, object] = {}


def start_recording_imports() -> None:
    """Record the local modules that are loaded, and each later one when its import ends."""
    if "headrace.executor.fork_server" in sys.orig_argv:  # Executors submit no jobs.
        return
    for name in list(sys.modules):
        _record_module(name)
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _RecordingFinder)


def is_replaced_since_import(location: Location, value: object) -> bool:
    """Return whether the import is known to have left another object than `value` at `location`."""
    original = _objects.get(location, value)
    return original is not value and not (type(original) is weakref.ref and original() is value)


class _RecordingLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        # A package may configure its submodules, and does so in executors too.
        for name in list(sys.modules) if self.is_package(self.name) else [self.name]:
            if f"{name}.".startswith(f"{self.name}."):
                _record_module(name)


class _RecordingFinder:
    @staticmethod
    def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        if spec and type(spec.loader) is SourceFileLoader and _is_local_path(spec.loader.path):
            spec.loader = _RecordingLoader(name, spec.loader.path)
        return spec


def _is_local_path(path: object) -> bool:
    return type(path) is str and "-packages" not in path and not path.startswith(_LIBRARY_ROOTS)


def _is_local_module(name: str) -> bool:
    return name != "__main__" and _is_local_path(
        _get_attributes(sys.modules.get(name)).get("__file__")
    )


def _record_module(name: str) -> None:
    if not _is_local_module(name):
        return
    variables = list(_get_attributes(sys.modules[name]).items())
    # Each value has the ids of its containers, which end a cycle such as that of an enum.
    pending: list[tuple[Location, Any, tuple[int, ...]]] = [
        ((name, key), value, ()) for key, value in variables if key != "__builtins__"
    ]
    for location, value, owner_ids in pending:
        if type(value) not in _PLAIN_TYPES:
            _objects[location] = weakref.ref(value) if type(value).__weakrefoffset__ else value
        if len(pending) < _MAX_OBJECTS_PER_MODULE and id(value) not in owner_ids:
            for key, member in list(islice(_iterate_members(value), _MAX_MEMBERS_PER_OBJECT)):
                if type(key) in (str, int):
                    pending.append(((*location, key), member, (*owner_ids, id(value))))


def _iterate_members(value: Any) -> Any:
    value_type = type(value)
    if value_type in (list, tuple):
        return enumerate(value)
    if issubclass(value_type, dict):
        return dict.items(value)
    if issubclass(value_type, type):
        return vars(value).items() if _is_local_module(value.__module__) else ()
    is_local = value_type.__name__.endswith("Namespace") or _is_local_module(value_type.__module__)
    return _get_attributes(value).items() if is_local else ()


def _get_attributes(value: object) -> Any:
    """Return `vars(value)` without loading a lazy module or proxy."""
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}
