"""The digests that tables have stored since format version 2. See journal/pipeline-fingerprint.md.

They are the versions of items and the fingerprints of built-in stages. For a user's stage they omit
some state, so they decide only until the table has the digests of `state_walker`. What they cover
must never change.
"""

import functools
import hashlib
import inspect
import marshal
import os
from collections import deque
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, Self, cast

from headrace.pipeline.analysis.bytecode import (
    Read,
    describe_bytecode,
    get_closure,
    list_imports,
    list_reads,
)
from headrace.pipeline.analysis.hashing import MARSHAL_VERSION, GraphHasher
from headrace.pipeline.analysis.local_modules import (
    find_local_module,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.analysis.modifications import (
    is_run_state,
    list_modifications,
    list_modified_names,
)
from headrace.pipeline.analysis.object_state import (
    describe_class,
    describe_object,
    get_engine_options,
    get_library_name,
    is_bound_to_name,
)
from headrace.pipeline.analysis.source_file import (
    SourceFile,
    describe_syntax,
    find_definition,
    find_root_directory,
    read_imported_files,
    read_source_file,
)
from headrace.pipeline.fingerprint.released_options import BASE_OPTIONS, omit_added_options
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.process_values import is_process_value, mask_process_values


class ProgramHasher(GraphHasher):
    """Hashes a library by its name, and a path under `root_directories` relative to them."""

    def __init__(self, root_directories: Iterable[str]) -> None:
        super().__init__()
        self._root_directories = set(root_directories)
        # For each component, whether all its values are times or the id of this process.
        self._is_process_component: dict[str, bool] = {}

    def get_digests(self) -> dict[str, str]:
        # A constant can equal the process id by chance, so its own digest stays as an alternative.
        return {
            component: f"{digest} process" if self._is_process_component.get(component) else digest
            for component, digest in super().get_digests().items()
        }

    def _record_process_value(self, component: str, value: object) -> None:
        is_candidate = self._is_process_component.get(component, True)
        self._is_process_component[component] = is_candidate and is_process_value(value)

    def _add_root_directory(self, namespace: dict[str, Any]) -> None:
        self._root_directories.update(filter(None, [find_root_directory(namespace)]))

    def _create_hasher(self) -> Self:
        return type(self)(self._root_directories)

    def _describe_scalar(self, value: object) -> object:
        if isinstance(value, str) and value.startswith(os.sep):
            for root in sorted(self._root_directories, key=len):
                if f"{value}{os.sep}".startswith(f"{root}{os.sep}"):
                    return ["path", value.removeprefix(root)]
        return value

    def _describe_value(self, value: Any) -> list[Any]:
        if type(value) is CodeType:
            return describe_bytecode(value)
        if isinstance(value, ModuleType) and is_library_module(value.__name__):
            return ["library", value.__name__]
        if isinstance(value, type) and is_library_class(value):
            return ["library", get_library_name(value.__module__), value.__qualname__]
        if type(value) is FunctionType and is_library_module(value.__globals__.get("__name__")):
            library = get_library_name(value.__globals__["__name__"])
            label = ["library", library, value.__code__.co_qualname]
            if is_library_module(value.__module__) and is_bound_to_name(value):
                return [*label, value.__qualname__]
            return [*label, get_closure(value), value.__defaults__, value.__kwdefaults__]
        return []


class BaseWalker(ProgramHasher):
    def __init__(self, root_directories: Iterable[str], *, is_item: bool = False) -> None:
        super().__init__(root_directories)
        # The absolute paths in the code and the values, but not inside the objects of a library.
        self.paths: set[str] = set()
        self._is_item = is_item
        self._values: deque[tuple[str, object]] = deque()
        self._variables: list[tuple[str, object]] = []
        self._codes: set[CodeType] = set()
        # A class brings all its methods into the walk, also those that only the script calls.
        self._entry_names = {"__init__", "__call__"}
        # The digests of arguments without times and process ids, by component.
        self._masked_digests: dict[str, str] = {}

    def add_stage(self, kind: str, factory: StageFactory | None) -> None:
        self.add_value("kind", kind)
        if factory is None:
            return
        options = get_engine_options(factory.fn)
        self.add_value("code", factory.fn if options is None else type(factory.fn))
        for name, option in (options or {}).items():
            self.add_value(f"option {name}", option)
        for name in ("args", "kwargs", "constructor_args", "constructor_kwargs"):
            if arguments := getattr(factory, name):
                self.add_value(f"fn_{name}", arguments)
        if factory.split is not None:
            self.add_value("split", factory.split)

    def add_value(self, component: str, value: object) -> None:
        self._values.append((component, value))
        if not self._is_item:
            self._record_process_value(component, value)
        if component.startswith("fn_") and (masked := mask_process_values(value)) is not value:
            self._masked_digests[component] = self._create_hasher().compute_digest(masked)

    def compute_digests(self) -> dict[str, str]:
        while self._values:
            while self._values:
                self.hash_value(*self._values.popleft())
            variables, self._variables = self._variables, []
            modifications = list_modifications(self._codes, self._entry_names)
            for name, value in variables:
                if not is_run_state(name, value, modifications):
                    self.add_value(f"value {name}", value)
        digests = self.get_digests()
        return digests | {p: f"{digests[p]} {masked}" for p, masked in self._masked_digests.items()}

    def _describe_scalar(self, value: object) -> object:
        if type(value) is str and value.startswith(os.sep):
            self.paths.add(value)
            return super()._describe_scalar(value)
        return value

    def _create_hasher(self) -> Self:
        return type(self)(self._root_directories, is_item=self._is_item)

    def _describe_value(self, value: Any) -> list[Any]:
        if description := super()._describe_value(value):
            return description
        if type(value) is FunctionType:
            return self._describe_function(value)
        if isinstance(value, ModuleType):
            if find_local_module(vars(value)):
                return ["module", compute_source_digests([value.__name__])]
            return ["module", {name: v for name, v in vars(value).items() if name[:2] != "__"}]
        if isinstance(value, type):
            metaclasses = [cls for cls in [type(value)] if not is_library_class(cls)]
            members = self._remove_caches(value, describe_class(value))
            return ["class", value.__bases__, members, *metaclasses]
        return [
            self._remove_caches(type(value), omit_added_options(type(value), item, BASE_OPTIONS))
            if is_instance_state(item, value)
            else item
            for item in describe_object(value, include_internals=self._is_item)
        ]

    def _remove_caches(self, cls: type, attributes: dict[str, Any]) -> dict[str, Any]:
        return _remove_modified(cls, attributes)

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace = function.__code__, function.__globals__
        node = find_definition(code)
        self._codes.add(code)
        self._entry_names.add(code.co_qualname.rpartition("<locals>.")[2])
        self._add_root_directory(namespace)
        description = [
            "function",
            describe_syntax(node) if node else code,
            [_select_defaults(function), function.__kwdefaults__],
            {name: value for name, value in vars(function).items() if not name.startswith("_")},
            [],  # Unused, but part of the stored digests.
            compute_source_digests(list_imports(code, namespace.get("__package__") or "")),
        ]
        for read in list_reads(function):
            scope, name = read.path[0]
            if name in scope:
                description += self._describe_read(read)
            elif name in ("globals", "eval"):
                description.append(compute_source_digests([namespace.get("__name__", "")]))
        return description

    def _describe_read(self, read: Read) -> list[Any]:
        """Return the code that a read gives, for the current component. Data gets its own."""
        (scope, name), value = read.path[-1], read.value
        for namespace, _ in read.path[1:]:
            self._add_root_directory(namespace)
        is_code = isinstance(value, type | ModuleType) or inspect.isroutine(value)
        source = read_source_file(scope.get("__file__") or "") if is_code else None
        if is_code and not (source and name in source.global_names):
            return [value]
        if name != "__name__":
            self._variables.append((name, value))
        return []


def is_instance_state(item: object, instance: object) -> bool:
    """Return whether `item`, from the description of `instance`, is a dict of its attributes."""
    attributes = getattr(instance, "__dict__", None)
    return type(item) is dict and type(attributes) is dict and item.keys() <= attributes.keys()


def compute_source_digests(module_names: Iterable[str], *, is_portable: bool = False) -> list[str]:
    """Return a digest of each local file that importing `module_names` may execute."""
    return sorted(_hash_source(item, is_portable) for item, _ in read_imported_files(module_names))


@functools.lru_cache(maxsize=256)
def _hash_source(source: SourceFile, is_portable: bool) -> str:
    syntax = describe_syntax(source.tree, is_portable=is_portable)
    return hashlib.sha256(marshal.dumps(syntax, MARSHAL_VERSION)).hexdigest()


def _select_defaults(function: FunctionType) -> list[Any]:
    """Return the default arguments that `function` does not modify."""
    code, defaults = function.__code__, function.__defaults__ or ()
    pairs = zip(code.co_varnames[code.co_argcount - len(defaults) :], defaults, strict=False)
    modifications = {code: list_modified_names(code)}
    return [item for name, item in pairs if not is_run_state(name, item, modifications)]


def _remove_modified(cls: type, attributes: dict[str, Any]) -> dict[str, Any]:
    """Return the `attributes` of `cls` or its instance that calling the instance leaves alone."""
    codes = [
        function.__code__
        for base in cls.__mro__
        for member in vars(base).values()
        if isinstance(member, FunctionType | property | staticmethod | classmethod)
        for function in [inspect.unwrap(cast(Any, getattr(member, "fget", member)))]
        if type(function) is FunctionType
        and not is_library_module(function.__globals__.get("__name__"))
    ]
    modifications = list_modifications(codes, ["__call__"])
    return {
        name: value
        for name, value in attributes.items()
        for member in [inspect.getattr_static(cls, str(name), None)]
        if not is_run_state(f".{name}", value, modifications)
        and (value is member or not isinstance(member, functools.cached_property))
    }
