"""Digests of what decides a stage's output. See journal/pipeline-fingerprint.md.

A walk starts at the stage's function and arguments, and follows every global and closure variable
that the user's code reads. Code counts by its syntax tree, a library by its name, and data by its
content, unless only the stage itself fills it. Replay checks what this cannot see.
"""

import functools
import hashlib
import inspect
import marshal
import os
from collections import deque
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, cast

from headrace.pipeline.bytecode import (
    Read,
    describe_bytecode,
    get_closure,
    list_imports,
    list_reads,
)
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.hashing import DIGEST_CHARACTERS, MARSHAL_VERSION, GraphHasher
from headrace.pipeline.local_modules import find_local_module, is_library_class, is_library_module
from headrace.pipeline.modifications import is_run_state, list_modifications, list_modified_names
from headrace.pipeline.object_state import (
    describe_class,
    describe_object,
    get_engine_options,
    get_library_name,
    is_bound_to_name,
)
from headrace.pipeline.process_values import is_process_value
from headrace.pipeline.source_file import (
    SourceFile,
    describe_syntax,
    find_definition,
    find_root_directory,
    read_imported_files,
    read_source_file,
)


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


class _Walker(GraphHasher):
    def __init__(self, root_directories: Iterable[str], *, is_item: bool = False) -> None:
        super().__init__()
        self._root_directories = set(root_directories)
        self._is_item = is_item
        self._values: deque[tuple[str, object]] = deque()
        self._named_code: dict[str, object] = {}
        self._variables: list[tuple[str, object]] = []
        self._codes: set[CodeType] = set()
        # A class brings all its methods into the walk, also those that only the script calls.
        self._entry_names = {"__init__", "__call__"}
        # For each part, whether all its values are times or the id of this process.
        self._is_process_part: dict[str, bool] = {}

    def add_value(self, part: str, value: object) -> None:
        self._values.append((part, value))
        is_candidate = self._is_process_part.get(part, not self._is_item)
        self._is_process_part[part] = is_candidate and is_process_value(value)

    def compute_digests(self) -> dict[str, str]:
        while self._values:
            while self._values:
                self.hash_value(*self._values.popleft())
            variables, self._variables = self._variables, []
            modifications = list_modifications(self._codes, self._entry_names)
            for name, value in variables:
                if not is_run_state(name, value, modifications):
                    self.add_value(f"value {name}", value)
        for name, definition in self._named_code.items():
            if nodes := list(filter(None, map(find_definition, _list_own_codes(definition)))):
                self.hash_value(f"code of {name}", list(map(describe_syntax, nodes)))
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
            members = _remove_modified(value, describe_class(value))
            return ["class", value.__bases__, members, *metaclasses]
        return [
            _remove_modified(type(value), item) if _is_instance_state(item, value) else item
            for item in describe_object(value, include_internals=self._is_item)
        ]

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace, closure = function.__code__, function.__globals__, get_closure(function)
        if is_library_module(namespace.get("__name__")):
            label = ["library", get_library_name(namespace["__name__"]), code.co_qualname]
            if is_library_module(function.__module__) and is_bound_to_name(function):
                return [*label, function.__qualname__]
            return [*label, closure, function.__defaults__, function.__kwdefaults__]
        node = find_definition(code)
        self._codes.add(code)
        self._entry_names.add(code.co_qualname.rpartition("<locals>.")[2])
        self._root_directories.update(filter(None, [find_root_directory(namespace)]))
        description = [
            "function",
            describe_syntax(node) if node else code,
            [_list_defaults(function), function.__kwdefaults__],
            {name: value for name, value in vars(function).items() if not name.startswith("_")},
            [],  # Unused, but part of the stored versions of items: see `compute_digest`.
            _compute_source_digests(list_imports(code, namespace.get("__package__") or "")),
        ]
        for read in list_reads(function):
            scope, name = read.path[0]
            if name in scope:
                description += self._describe_read(read)
            elif name in ("globals", "eval"):
                description.append(_compute_source_digests([namespace.get("__name__", "")]))
        return description

    def _describe_read(self, read: Read) -> list[Any]:
        """Return the code that `read` gives, for the current part. Data gets a part of its own."""
        (scope, name), value = read.path[-1], read.value
        roots = (find_root_directory(namespace) for namespace, _ in read.path[1:])
        self._root_directories.update(filter(None, roots))
        is_code = isinstance(value, type | ModuleType) or inspect.isroutine(value)
        source = read_source_file(scope.get("__file__") or "") if is_code else None
        if not is_code or (source and name in source.global_names):
            if name != "__name__":
                self._variables.append((name, value))
            return []
        if not (self._is_item or isinstance(value, ModuleType)):
            self._named_code.setdefault(name, value)
        return [value]


def _list_own_codes(definition: Any) -> list[CodeType]:
    """Return the code of a user's function, or of the methods and properties of a user's class."""
    members = vars(definition).values() if isinstance(definition, type) else [definition]
    return [
        function.__code__
        for member in members
        if isinstance(member, FunctionType | property | staticmethod | classmethod)
        for function in [inspect.unwrap(cast(Any, getattr(member, "fget", member)))]
        if type(function) is FunctionType
        and not is_library_module(function.__globals__.get("__name__"))
    ]


def _describe_module(module: ModuleType) -> list[Any]:
    if is_library_module(module.__name__):
        return ["library", module.__name__]
    if find_local_module(vars(module)):
        return ["module", _compute_source_digests([module.__name__])]
    return ["module", {name: value for name, value in vars(module).items() if name[:2] != "__"}]


def _is_instance_state(item: object, instance: object) -> bool:
    attributes = getattr(instance, "__dict__", None)
    return type(item) is dict and type(attributes) is dict and item.keys() <= attributes.keys()


def _list_defaults(function: FunctionType) -> list[Any]:
    """Return the default arguments that `function` does not modify."""
    code, defaults = function.__code__, function.__defaults__ or ()
    pairs = zip(code.co_varnames[code.co_argcount - len(defaults) :], defaults, strict=False)
    return [
        item
        for name, item in pairs
        if not is_run_state(name, item, {code: list_modified_names(code)})
    ]


def _remove_modified(cls: type, attributes: dict[str, Any]) -> dict[str, Any]:
    """Return the `attributes` of `cls` or its instance that calling the instance leaves alone."""
    codes = [code for base in cls.__mro__ for code in _list_own_codes(base)]
    modifications = list_modifications(codes, ["__call__"])
    return {
        name: value
        for name, value in attributes.items()
        for member in [inspect.getattr_static(cls, str(name), None)]
        if not is_run_state(f".{name}", value, modifications)
        and (value is member or not isinstance(member, functools.cached_property))
    }


def _compute_source_digests(module_names: list[str]) -> list[str]:
    return sorted(_hash_source(source) for source, _ in read_imported_files(module_names))


@functools.lru_cache(maxsize=64)
def _hash_source(source: SourceFile) -> str:
    return hashlib.sha256(marshal.dumps(describe_syntax(source.tree), MARSHAL_VERSION)).hexdigest()
