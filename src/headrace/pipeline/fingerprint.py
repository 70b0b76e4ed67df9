"""Digests of what decides a stage's output. See journal/pipeline-fingerprint.md.

A walk starts at the stage's function and arguments, and follows every global and closure variable
that the user's code reads. Code counts by its syntax tree, a library by its name, and any other
object by the state that pickling would send.
"""

import ast
import functools
import hashlib
import inspect
import itertools
import marshal
import os
import sys
import threading
from collections import deque
from collections.abc import Iterable, Mapping
from importlib.machinery import ModuleSpec
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from headrace.pipeline.bytecode import Reference, describe_bytecode, list_imports, list_references
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.local_modules import find_local_files, is_importable
from headrace.pipeline.object_state import (
    describe_class,
    describe_object,
    get_engine_options,
    get_library_name,
    is_library_class,
    is_library_module,
    is_picklable,
    remove_unpicklable,
)
from headrace.pipeline.source_file import (
    Function,
    SourceFile,
    describe_syntax,
    find_definition,
    find_root_directory,
    is_empty_value,
    read_source_file,
)

_DIGEST_CHARACTERS = 32
# Later versions record which objects are shared or interned.
_MARSHAL_VERSION = 2
_SCALAR_TYPES = frozenset([type(None), bool, int, float, complex, str, type(Ellipsis)])
# Set elements and dict keys are sorted by a digest of this many of the objects that they reach.
_SORT_KEY_OBJECTS = 100
# Dicts whose order always counts: a default or bound argument, and the layers of a torch module.
_ARGUMENT_NAME, _TORCH_LAYERS_NAME = "(argument)", "_modules"

# The digest of each imported local module when it was first seen. A reload replaces its spec.
_first_digests: dict[str, tuple[ModuleSpec | None, str]] = {}
# Guards that, and the parsed files.
_lock = threading.RLock()


def compute_fingerprint(
    kind: str, factory: StageFactory | None, root_directories: Iterable[str] = ()
) -> dict[str, str]:
    """Return a digest of each part of a stage, by the name that users see for the part.

    Args:
        root_directories: Paths under these count relative to them.
    """
    walker = _Walker(root_directories)
    walker.add_value("kind", kind)
    if factory is not None:
        options = get_engine_options(factory.fn)
        walker.add_value("code", factory.fn if options is None else type(factory.fn))
        for name, option in (options or {}).items():
            walker.add_value(f"option {name}", option)
        for name in ("args", "kwargs", "constructor_args", "constructor_kwargs"):
            if arguments := getattr(factory, name):
                names = _list_parameters(factory.fn, name) if type(arguments) is tuple else ()
                walker.add_value(f"fn_{name}", arguments, names)
    return walker.compute_digests()


def compute_digest(value: object) -> str:
    """Return a digest of `value` that is equal in every process that builds it the same way."""
    walker = _Walker(())
    walker.add_value("", value)
    digests = repr(sorted(walker.compute_digests().items()))
    return hashlib.sha256(digests.encode()).hexdigest()[:_DIGEST_CHARACTERS]


# The names under which code can refer to a value or to the containers around it.
_Names = tuple[object, ...]


class _Variable(NamedTuple):
    name: str
    value: object
    # If the stage reaches all of these functions, the variable is a cache that they fill.
    cache_writers: set[Function]
    # The variable's name and the attributes and keys that lead from it to `value`.
    names: _Names


class _Walker:
    def __init__(self, root_directories: Iterable[str]) -> None:
        self._root_directories = set(root_directories)
        self._values: deque[tuple[str, object, _Names]] = deque()
        self._variables: list[_Variable] = []
        self._hashes: dict[str, Any] = {}
        # The index of each object in a part. Holding the object keeps its id from being reused.
        self._visited: dict[str, dict[int, tuple[int, object]]] = {}
        self._reached_functions: set[Function] = set()
        self._namespace_ids: set[int] = set()
        # Details that count for a part only if the code inspects one of their names: the order of
        # a dict, and the name and docstring of a function or class.
        self._details: list[tuple[str, _Names, Any]] = []
        self._inspected_names: set[object] = {_ARGUMENT_NAME, _TORCH_LAYERS_NAME}

    def add_value(self, part: str, value: object, names: _Names = ()) -> None:
        self._values.append((part, value, names))

    def compute_digests(self) -> dict[str, str]:
        with _lock:
            self._hash_reachable_values()
        for part, names, detail in self._details:
            if not self._inspected_names.isdisjoint(names):
                self._hashes[part].update(marshal.dumps(detail, _MARSHAL_VERSION))
        return {part: h.hexdigest()[:_DIGEST_CHARACTERS] for part, h in self._hashes.items()}

    def _hash_reachable_values(self) -> None:
        while self._values or self._variables:
            while self._values:
                self._hash_value(*self._values.popleft())
            variables, self._variables = self._variables, []
            for name, value, writers, names in variables:
                if not (writers and writers <= self._reached_functions):
                    self.add_value(f"value {name}", value, names)

    def _hash_value(
        self, part: str, root: object, root_names: _Names, max_objects: float = float("inf")
    ) -> None:
        digest = self._hashes.setdefault(part, hashlib.sha256())
        visited = self._visited.setdefault(part, {})
        queue = deque([(root, root_names)])
        while queue and (max_objects := max_objects - 1) >= 0:
            value, names = queue.popleft()
            if type(value) in _SCALAR_TYPES:
                token: Any = self._relocate_path(value)
            elif type(value) is bytes:
                token = [hashlib.sha256(value).digest()]
            elif id(value) in visited:
                token = ["object", visited[id(value)][0]]
            else:
                if type(value) not in (tuple, frozenset):  # The compiler shares equal constants.
                    visited[id(value)] = (len(visited), value)
                children = self._describe_value(value, is_sorted=max_objects > _SORT_KEY_OBJECTS)
                self._details += [(part, *detail) for detail in _list_details(value, names)]
                if _SCALAR_TYPES.issuperset(map(type, children)):
                    token = tuple(map(self._relocate_path, children))
                else:
                    token = ["children", len(children)]
                    queue += zip(children, _name_children(value, children, names), strict=False)
            digest.update(marshal.dumps(token, _MARSHAL_VERSION))

    def _relocate_path(self, value: object) -> object:
        if isinstance(value, str) and value.startswith(os.sep):
            for root in sorted(self._root_directories, key=len):
                if f"{value}{os.sep}".startswith(f"{root}{os.sep}"):
                    return ["path", value.removeprefix(root)]
        return value

    def _describe_value(self, value: Any, *, is_sorted: bool) -> list[Any]:
        """Return the values that determine `value`. Without `is_sorted`, omit unordered ones."""
        value_type = type(value)
        if value_type in (list, tuple):
            return [value_type.__name__, *value]
        if value_type in (set, frozenset, dict):
            has_scalars = _SCALAR_TYPES.issuperset(map(type, value))
            if not (has_scalars or is_sorted):
                return [value_type.__name__, len(value)]
            keys = sorted(value, key=repr if has_scalars else self._compute_sort_key)
            if value_type is dict:
                return ["dict", *keys, *map(value.__getitem__, keys)]
            return ["set", *keys]
        if value_type is FunctionType:
            return self._describe_function(value)
        if value_type is CodeType:
            return describe_bytecode(value)
        if isinstance(value, ModuleType):
            return self._describe_module(value)
        if isinstance(value, type):
            if is_library_class(value):
                return ["library", get_library_name(value.__module__), value.__qualname__]
            metaclasses = [cls for cls in [type(value)] if not is_library_class(cls)]
            members = _remove_caches(value, describe_class(value))
            return ["class", value.__bases__, members, *metaclasses]
        return [
            _remove_caches(value_type, item) if _is_instance_state(item, value) else item
            for item in describe_object(value)
        ]

    def _compute_sort_key(self, value: object) -> str:
        walker = _Walker(self._root_directories)
        walker._hash_value("", value, (), _SORT_KEY_OBJECTS)
        return str(walker._hashes[""].hexdigest())

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace = function.__code__, function.__globals__
        closure = {}
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            try:
                closure[name] = cell.cell_contents
            except ValueError:
                continue  # The variable has not been assigned.
        if is_library_module(namespace.get("__name__")):
            label = ["library", get_library_name(namespace["__name__"]), code.co_qualname]
            if _is_library_attribute(function):
                return [*label, function.__qualname__]
            return [*label, closure, function.__defaults__, function.__kwdefaults__]
        source, node = find_definition(code)
        is_current = source is not None and source is read_source_file(code.co_filename)
        if source and node:
            self._reached_functions.add(node)
            self._inspected_names |= source.list_inspected_names(node)
        is_filled = source and node and None in source.list_callers_with_arguments(node)
        description = [
            "function",
            describe_syntax(node) if node else code,
            _list_defaults(function, None if is_filled else node),
            {name: value for name, value in vars(function).items() if not name.startswith("_")},
            self._describe_namespace(namespace, is_code_current=is_current),
            _compute_source_digests(list_imports(code, namespace.get("__package__") or "")),
        ]
        for reference in list_references(code):
            name = reference.name
            if name in (namespace if reference.is_global else closure):
                reader = None if reference.is_global else node
                writers = source.find_cache_writers(name, reader) if source and node else set()
                scope = namespace if reference.is_global else closure
                module_source = source if reference.is_global else None
                description += self._follow_reference(reference, scope, module_source, writers)
            elif name in ("globals", "eval"):
                description.append(_compute_source_digests([namespace.get("__name__", "")]))
        return description

    def _follow_reference(
        self,
        reference: Reference,
        scope: Mapping[str, Any],
        source: SourceFile | None,
        writers: set[Function],
    ) -> list[Any]:
        """Return the code that `reference` names. Data becomes a part of its own."""
        name, value = reference.name, scope[reference.name]
        description: list[Any] = []
        keys = []
        for kind, key in () if writers else reference.selectors:
            if isinstance(value, ModuleType):
                if is_library_module(value.__name__) or key not in vars(value):
                    break
                name, scope, value = key, vars(value), vars(value)[key]
                description += self._describe_namespace(scope)
                if source := read_source_file(scope.get("__file__") or ""):
                    writers = source.find_cache_writers(name)
                if writers:
                    break
            elif kind == "item" and type(value) is dict and key in value:
                value = value[key]
            elif kind == "attribute" and _is_data_attribute(value, key):
                value = vars(value)[key]
            else:
                break
            keys.append(key)
        if not writers and (isinstance(value, type | ModuleType) or inspect.isroutine(value)):
            return [*description, value]
        if name != "__name__":
            if source and source.is_volatile(name):
                value = self._describe_construction(name, scope, source)
            elif not writers and _is_imported_again(scope) and not is_picklable(value):
                value = [
                    remove_unpicklable(value),
                    self._describe_construction(name, scope, source),
                ]
            names = () if source and source.is_built_from_set(name, scope) else (name, *keys)
            self._variables.append(_Variable(name, value, writers, names))
        return description

    def _describe_construction(
        self, name: str, namespace: Mapping[str, Any], source: SourceFile | None
    ) -> list[Any]:
        """Describe a client, a pool or a time by the code with which each process gets its own."""
        description: list[Any] = []
        for expression, names in source.list_assigned_names(name) if source else ():
            description.append(describe_syntax(expression))
            description += [
                namespace[n] for n in names if is_picklable(namespace.get(n, sys.stdin))
            ]
        return description or _compute_source_digests([namespace["__name__"]])

    def _describe_namespace(
        self, namespace: Mapping[str, Any], *, is_code_current: bool = True
    ) -> list[str]:
        """Return a digest of a module's file if executors import it and it was edited since."""
        if id(namespace) not in self._namespace_ids:
            self._namespace_ids.add(id(namespace))
            self._root_directories.update(filter(None, [find_root_directory(namespace)]))
        if not _is_imported_again(namespace):
            return []
        filename, spec = namespace["__file__"], namespace.get("__spec__")
        digest = _hash_source(read_source_file(filename))
        if filename not in _first_digests or _first_digests[filename][0] is not spec:
            _first_digests[filename] = (spec, digest)
        return [] if is_code_current and _first_digests[filename][1] == digest else [digest]

    def _describe_module(self, module: ModuleType) -> list[Any]:
        if is_library_module(module.__name__):
            return ["library", module.__name__]
        if _is_imported_again(vars(module)):
            return ["module", _compute_source_digests([module.__name__])]
        return ["module", {name: v for name, v in vars(module).items() if name[:2] != "__"}]


def _list_details(value: Any, names: _Names) -> list[tuple[_Names, object]]:
    if (
        type(value) is dict
        and names
        and len(value) > 1
        and _SCALAR_TYPES.issuperset(map(type, value))
    ):
        return [(names, list(value))]
    if isinstance(value, type | FunctionType) and not is_library_module(value.__module__):
        return [
            (("__name__", "__qualname__"), value.__name__),
            (
                ("__doc__", "getdoc"),
                inspect.cleandoc(value.__doc__ if type(value.__doc__) is str else ""),
            ),
        ]
    return []


def _name_children(value: object, children: list[Any], names: _Names) -> Iterable[_Names]:
    """Return the names of each element of `children`, which is the description of `value`."""
    if type(value) is dict:
        keys = children[1 : 1 + len(value)]
        names = (*names, f"{names[-1]}[]") if names else ()
        values = ((*names, key) if type(key) is str else names for key in keys)
        return itertools.chain([()] * (1 + len(value)), values)
    if isinstance(value, FunctionType | functools.partial):
        return itertools.repeat((_ARGUMENT_NAME,))
    return itertools.repeat(names if isinstance(value, dict | list | tuple) else ())


def _list_parameters(function: Any, arguments_name: str) -> _Names:
    """Return the parameters that positional `arguments_name` of `StageFactory` can bind."""
    if not inspect.isroutine(function) and arguments_name == "args":
        function = getattr(function, "func", function.__call__)
    try:
        return tuple(inspect.signature(function).parameters)
    except ValueError:
        return ()


def _is_imported_again(namespace: Mapping[str, Any]) -> bool:
    """Return whether executors get the user's module from its file instead of from a pickle."""
    name = namespace.get("__name__")
    module = sys.modules.get(name) if isinstance(name, str) and name != "__main__" else None
    if module is None or vars(module) is not namespace or not namespace.get("__file__"):
        return False
    return is_importable(module)


def _is_library_attribute(function: FunctionType) -> bool:
    """Return whether a library defines `function`, as opposed to building it for the user."""
    owner: Any = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        owner = getattr(owner, name, None)
    return getattr(owner, "__func__", owner) is function and is_library_module(function.__module__)


def _is_data_attribute(value: object, name: str) -> bool:
    if isinstance(value, type) or name not in getattr(value, "__dict__", ()):
        return False
    return not hasattr(inspect.getattr_static(type(value), name, None), "__get__")


def _is_instance_state(item: object, instance: object) -> bool:
    attributes = getattr(instance, "__dict__", None)
    return type(item) is dict and type(attributes) is dict and item.keys() <= attributes.keys()


def _list_defaults(function: FunctionType, node: Function | None) -> list[Any]:
    """Return the default arguments. One that `node` writes as `{}` may have become a cache."""
    defaults = list(function.__defaults__ or ())
    if node and len(node.args.defaults) == len(defaults):
        defaults = [
            describe_syntax(expression)
            if is_empty_value(expression) and not isinstance(expression, ast.Constant)
            else default
            for expression, default in zip(node.args.defaults, defaults, strict=True)
        ]
    return [defaults, function.__kwdefaults__]


def _remove_caches(cls: type, attributes: dict[str, Any]) -> dict[str, Any]:
    """Return the `attributes` of `cls` or its instance that calling the instance does not fill."""
    sources: dict[Function, SourceFile] = {}
    pending_names, visited_names = ["__call__"], set()
    while pending_names and not is_library_class(cls):
        visited_names.add(name := pending_names.pop())
        member = inspect.getattr_static(cls, name, None)
        function = getattr(member, "fget", getattr(member, "__func__", member))
        if not isinstance(function := inspect.unwrap(function), FunctionType):
            continue
        source, node = find_definition(function.__code__)
        if source and node:
            sources[node] = source
            names = {n.attr for n in ast.walk(node) if isinstance(n, ast.Attribute)}
            pending_names += names - visited_names

    def is_cache(name: str) -> bool:
        member = inspect.getattr_static(cls, name, None)
        if isinstance(member, functools.cached_property):
            return attributes[name] is not member
        writer_sets = [source.find_cache_writers(f".{name}") for source in set(sources.values())]
        return any(writers and writers <= sources.keys() for writers in writer_sets)

    return {name: value for name, value in attributes.items() if not is_cache(str(name))}


def _compute_source_digests(module_names: list[str]) -> list[str]:
    """Return a digest of each local file that importing `module_names` may execute."""
    digests: dict[str, str] = {}
    pending_names, visited_names = list(module_names), set(module_names)
    while pending_names:
        name = pending_names.pop()
        for depth, path in enumerate(find_local_files(name)):
            if str(path) not in digests and (source := read_source_file(str(path))):
                digests[str(path)] = _hash_source(source)
                package = ".".join(name.split(".")[: depth + (path.name == "__init__.py")])
                new_names = set(list_imports(source.code, package)) - visited_names
                visited_names |= new_names
                pending_names += new_names
    return sorted(digests.values())


@functools.lru_cache(maxsize=64)
def _hash_source(source: SourceFile | None) -> str:
    syntax = describe_syntax(source.tree) if source else None
    return hashlib.sha256(marshal.dumps(syntax, _MARSHAL_VERSION)).hexdigest()
