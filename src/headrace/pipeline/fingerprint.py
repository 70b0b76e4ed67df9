"""Digests of what decides a stage's output. See journal/pipeline-fingerprint.md.

A walk starts at the stage's function and arguments, and follows every global and closure variable
that the user's code reads. Code counts by its syntax tree, a library by its name, and data by its
content. Replay checks what this cannot see.
"""

import ast
import functools
import hashlib
import inspect
import marshal
import os
import threading
from collections import deque
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from headrace.pipeline.bytecode import Reference, describe_bytecode, list_imports, list_references
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.hashing import DIGEST_CHARACTERS, MARSHAL_VERSION, GraphHasher
from headrace.pipeline.local_modules import find_local_files
from headrace.pipeline.object_state import (
    describe_class,
    describe_object,
    find_local_module,
    get_closure,
    get_engine_options,
    get_library_name,
    is_bound_to_name,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.process_values import is_process_value
from headrace.pipeline.source_file import (
    Function,
    SourceFile,
    describe_syntax,
    find_definition,
    find_root_directory,
    read_source_file,
)

# Guards the parsed files.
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
                walker.add_value(f"fn_{name}", arguments)
    return walker.compute_digests()


def compute_digest(value: object) -> str:
    """Return a digest of `value` that is equal in every process that builds it the same way.

    Tables store it as the version of an item, so a change to it would reprocess their inputs.
    """
    walker = _Walker((), is_item=True)
    walker.add_value("", value)
    digests = repr(sorted(walker.compute_digests().items()))
    return hashlib.sha256(digests.encode()).hexdigest()[:DIGEST_CHARACTERS]


class _Variable(NamedTuple):
    name: str
    value: object
    # If the stage reaches all of these functions, the variable is a cache that they fill.
    cache_writers: set[Function | None]


class _Walker(GraphHasher):
    def __init__(self, root_directories: Iterable[str], *, is_item: bool = False) -> None:
        super().__init__()
        self._root_directories = set(root_directories)
        self._is_item = is_item
        self._values: deque[tuple[str, object]] = deque()
        self._named_code: dict[str, object] = {}
        self._variables: list[_Variable] = []
        self._reached_functions: set[Function | None] = set()
        # For each part, whether all its values are times or the id of this process.
        self._is_process_part: dict[str, bool] = {}

    def add_value(self, part: str, value: object) -> None:
        self._values.append((part, value))
        is_candidate = self._is_process_part.get(part, not self._is_item)
        self._is_process_part[part] = is_candidate and is_process_value(value)

    def compute_digests(self) -> dict[str, str]:
        with _lock:
            while self._values:
                while self._values:
                    self.hash_value(*self._values.popleft())
                variables, self._variables = self._variables, []
                for name, value, writers in variables:
                    if not (writers and writers <= self._reached_functions):
                        self.add_value(f"value {name}", value)
            for name, definition in self._named_code.items():
                if syntax := _describe_own_syntax(definition):
                    self.hash_value(f"code of {name}", syntax)
        # A constant can equal the process id by chance, so its own digest stays as an alternative.
        return {
            part: f"{digest} process" if self._is_process_part.get(part) else digest
            for part, digest in self.get_digests().items()
        }

    def _create_hasher(self) -> GraphHasher:
        return _Walker(self._root_directories, is_item=self._is_item)

    def _describe_scalar(self, value: object) -> object:
        if isinstance(value, str) and value.startswith(os.sep):
            for root in sorted(self._root_directories, key=len):
                if f"{value}{os.sep}".startswith(f"{root}{os.sep}"):
                    return ["path", value.removeprefix(root)]
        return value

    def _describe_value(self, value: Any) -> list[Any]:
        if type(value) is FunctionType:
            return self._describe_function(value)
        if type(value) is CodeType:
            return describe_bytecode(value)
        if isinstance(value, ModuleType):
            return _describe_module(value)
        if isinstance(value, type):
            if is_library_class(value):
                return ["library", get_library_name(value.__module__), value.__qualname__]
            metaclasses = [cls for cls in [type(value)] if not is_library_class(cls)]
            members = _remove_caches(value, describe_class(value))
            return ["class", value.__bases__, members, *metaclasses]
        return [
            _remove_caches(type(value), item) if _is_instance_state(item, value) else item
            for item in describe_object(value, include_internals=self._is_item)
        ]

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace, closure = function.__code__, function.__globals__, get_closure(function)
        if is_library_module(namespace.get("__name__")):
            label = ["library", get_library_name(namespace["__name__"]), code.co_qualname]
            if is_library_module(function.__module__) and is_bound_to_name(function):
                return [*label, function.__qualname__]
            return [*label, closure, function.__defaults__, function.__kwdefaults__]
        source, node = find_definition(code)
        self._reached_functions.add(node)
        self._root_directories.update(filter(None, [find_root_directory(namespace)]))
        description = [
            "function",
            describe_syntax(node) if node else code,
            [_list_defaults(function, source), function.__kwdefaults__],
            {name: value for name, value in vars(function).items() if not name.startswith("_")},
            [],  # Unused, but part of the stored versions of items: see `compute_digest`.
            _compute_source_digests(list_imports(code, namespace.get("__package__") or "")),
        ]
        for reference in list_references(code):
            scope = namespace if reference.is_global else closure
            if reference.name in scope:
                description += self._follow_reference(reference, scope, source)
            elif reference.name in ("globals", "eval"):
                description.append(_compute_source_digests([namespace.get("__name__", "")]))
        return description

    def _follow_reference(
        self, reference: Reference, scope: Mapping[str, Any], source: SourceFile | None
    ) -> list[Any]:
        """Make the value of `reference` a part with its name, or return it for the current part."""
        name, value = reference.name, scope[reference.name]
        for kind, key in reference.selectors:
            if isinstance(value, ModuleType):
                if is_library_module(value.__name__) or key not in vars(value):
                    break
                name, scope, value = key, vars(value), vars(value)[key]
                self._root_directories.update(filter(None, [find_root_directory(scope)]))
                source = read_source_file(scope.get("__file__") or "")
            elif kind == "item" and type(value) is dict and key in value:
                value = value[key]
            elif kind == "attribute" and _is_data_attribute(value, key):
                value = vars(value)[key]
            else:
                break
        writers = source.find_cache_writers(name) if source else set()
        if writers or not (isinstance(value, type | ModuleType) or inspect.isroutine(value)):
            if name != "__name__":
                self._variables.append(_Variable(name, value, writers))
            return []
        if not (self._is_item or isinstance(value, ModuleType)):
            self._named_code.setdefault(name, value)
        return [value]


def _describe_own_syntax(definition: Any) -> list[Any]:
    """Return the syntax of a user's function, or of the methods of a user's class."""
    members = vars(definition).values() if isinstance(definition, type) else [definition]
    return [
        describe_syntax(node)
        for member in members
        if type(member) is FunctionType
        and not is_library_module(member.__globals__.get("__name__"))
        and (node := find_definition(member.__code__)[1])
    ]


def _describe_module(module: ModuleType) -> list[Any]:
    if is_library_module(module.__name__):
        return ["library", module.__name__]
    if find_local_module(vars(module)):
        return ["module", _compute_source_digests([module.__name__])]
    return ["module", {name: value for name, value in vars(module).items() if name[:2] != "__"}]


def _is_data_attribute(value: object, name: str) -> bool:
    if isinstance(value, type) or name not in getattr(value, "__dict__", ()):
        return False
    return not hasattr(inspect.getattr_static(type(value), name, None), "__get__")


def _is_instance_state(item: object, instance: object) -> bool:
    attributes = getattr(instance, "__dict__", None)
    return type(item) is dict and type(attributes) is dict and item.keys() <= attributes.keys()


def _list_defaults(function: FunctionType, source: SourceFile | None) -> list[Any]:
    """Return the default arguments, except those that are caches."""
    code, defaults = function.__code__, function.__defaults__ or ()
    names = code.co_varnames[code.co_argcount - len(defaults) :]
    return [
        default
        for name, default in zip(names, defaults, strict=False)
        if not (source and source.find_cache_writers(name))
    ]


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
    return hashlib.sha256(marshal.dumps(syntax, MARSHAL_VERSION)).hexdigest()
