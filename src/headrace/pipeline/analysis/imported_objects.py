"""The objects that each local module held at the end of its import.

Two connections or inference sessions can differ in nothing that Python can read. Only their
identity shows that the script has replaced one. See journal/module-state.md.

`import headrace` loads this module, so its own imports are light.
"""

import copyreg
import os
import sys
import weakref
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from itertools import islice
from pathlib import Path
from types import ModuleType
from typing import Any

# The name of a module, then the attributes, keys and indexes that lead from it to a value.
Location = tuple[Any, ...]

# The directories of the standard library and of Headrace.
_LIBRARY_PREFIXES = (f"{Path(os.__file__).parent}/", f"{Path(__file__).parents[2]}/")
# A longer container is never divided into its members.
MAX_MEMBER_COUNT = 1000
_MAX_MEMBERS_PER_MODULE = 2000
_MAX_MEMBERS_PER_OBJECT = 100
_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)
# Their values are compared, and a reference would keep a large one in memory.
_PLAIN_TYPES = (*_SCALAR_TYPES, list, tuple, dict, set, frozenset)

_objects: dict[Location, object] = {}
_is_local_package: dict[str, bool] = {}


def start_recording_imports() -> None:
    """Record the local modules that are loaded, and each later one when its import ends."""
    if "headrace.executor.process.fork_server" in sys.orig_argv:  # Executors submit no jobs.
        return
    for name in list(sys.modules):
        _record_module(name)
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _RecordingFinder)


def is_replaced_since_import(location: Location, value: object) -> bool:
    """Return whether the import is known to have left another object than `value` at `location`."""
    original = _objects.get(location, value)
    return original is not value and not (type(original) is weakref.ref and original() is value)


def get_members(value: Any) -> Any:
    """Return the items or attributes of `value` as a mapping."""
    if issubclass(cls := type(value), list | tuple):
        return dict(enumerate(islice(value, MAX_MEMBER_COUNT + 1)))
    if issubclass(cls, dict) or value is os.environ:
        return value
    names = copyreg._slotnames(cls) if hasattr(cls, "__slots__") else ()  # type: ignore[attr-defined]
    return _get_attributes(value) | {n: getattr(value, n) for n in names if hasattr(value, n)}


def get_user_members(value: Any) -> Any:
    """Return the members of `value`, unless they are the internals of a library."""
    from headrace.pipeline.analysis.local_modules import is_library_class

    cls = value if issubclass(type(value), type) else type(value)
    is_container = issubclass(type(value), dict | list | tuple) or "Namespace" in cls.__name__
    return get_members(value) if is_container or not is_library_class(cls) else {}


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
        if spec and type(spec.loader) is SourceFileLoader and _is_local_file(name, spec.origin):
            spec.loader = _RecordingLoader(name, spec.loader.path)
        return spec


def _is_local_file(module_name: str, path: object) -> bool:
    """Decide once for each top-level package, because a library has thousands of modules."""
    if type(path) is not str or "site-packages" in path or path.startswith(_LIBRARY_PREFIXES):
        return False
    if (package := module_name.partition(".")[0]) not in _is_local_package:
        from headrace.pipeline.analysis.local_modules import is_library_path

        _is_local_package[package] = package != "__main__" and not is_library_path(path)
    return _is_local_package[package]


def _record_module(name: str) -> None:
    variables = _get_attributes(sys.modules.get(name))
    if not _is_local_file(name, variables.get("__file__")):
        return
    pending: list[tuple[Location, Any]] = [
        ((name, key), value) for key, value in list(variables.items()) if key != "__builtins__"
    ]
    max_count = len(pending) + _MAX_MEMBERS_PER_MODULE
    for location, value in pending:
        if type(value) not in _PLAIN_TYPES:
            _objects[location] = weakref.ref(value) if type(value).__weakrefoffset__ else value
        if len(pending) < max_count:
            members = list(islice(get_user_members(value).items(), _MAX_MEMBERS_PER_OBJECT))
            pending += [
                ((*location, key), member)
                for key, member in members
                if type(key) in (str, int) and type(member) not in _SCALAR_TYPES
            ]


def _get_attributes(value: object) -> Any:
    """Return `vars(value)` without loading a lazy module or proxy."""
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}
