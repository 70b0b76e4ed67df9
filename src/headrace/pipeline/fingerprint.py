"""Digests of what decides a stage's output. See journal/pipeline-fingerprint.md.

A walk starts at the stage's function and arguments, and follows every global and closure variable
that the user's code reads. Code counts by its syntax tree, a library by its name, and data by its
content, unless only the stage itself fills it. Replay checks what this cannot see.

Tables store the digests, so what a part covers never changes. Details that earlier releases missed
are walked afterwards, into parts of their own that a table may lack.
"""

import ast
import contextlib
import enum
import functools
import hashlib
import inspect
import marshal
import os
import sys
from collections import deque
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, cast

from headrace.pipeline.bytecode import (
    Read,
    describe_bytecode,
    get_closure,
    list_imports,
    list_names,
    list_reads,
)
from headrace.pipeline.dict_order import (
    are_orders_stable,
    list_key_orders,
    list_lookup_names,
)
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.hashing import DIGEST_CHARACTERS, MARSHAL_VERSION, GraphHasher
from headrace.pipeline.local_modules import find_local_module, is_library_class, is_library_module
from headrace.pipeline.model_structure import describe_layers
from headrace.pipeline.modifications import (
    Modifications,
    is_run_state,
    list_modifications,
    list_modified_names,
)
from headrace.pipeline.object_state import (
    describe_class,
    describe_object,
    get_engine_options,
    get_library_name,
    is_bound_to_name,
)
from headrace.pipeline.process_values import (
    is_process_value,
    list_process_variables,
    mask_process_values,
)
from headrace.pipeline.source_file import (
    SourceFile,
    describe_syntax,
    find_definition,
    find_root_directory,
    read_imported_files,
    read_source_file,
)
from headrace.pipeline.weight_files import WeightFiles


def compute_fingerprint(
    kind: str,
    factory: StageFactory | None,
    root_directories: Iterable[str] = (),
    caller_paths: Iterable[str] = (),
) -> dict[str, str]:
    """Return a digest of each part of a stage, by the name that users see for the part.

    Args:
        root_directories: Paths under these count relative to them.
        caller_paths: The user's source files that have built the stage.
    """
    walker = _Walker(root_directories)
    walker.source_paths.update(caller_paths)
    walker.add_value("kind", kind)
    if factory is not None:
        options = get_engine_options(factory.fn)
        walker.add_value("code", factory.fn if options is None else type(factory.fn))
        for name, option in (options or {}).items():
            walker.add_value(f"option {name}", option)
        for name in ("args", "kwargs", "constructor_args", "constructor_kwargs"):
            if arguments := getattr(factory, name):
                walker.add_value(f"fn_{name}", arguments)
        for part, parameter, argument in _list_arguments(factory):
            walker.add_named_value(part, parameter, argument)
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
        self.source_paths: set[str] = set()
        self._is_item = is_item
        self._values: deque[tuple[str, object]] = deque()
        self._named_code: dict[str, object] = {}
        self._variables: list[Read] = []
        self._codes: set[CodeType] = set()
        # A class brings all its methods into the walk, also those that only the script calls.
        self._entry_names = {"__init__", "__call__"}
        # For each part, whether all its values are times or the id of this process.
        self._is_process_part: dict[str, bool] = {}
        # The digests of arguments without such values, by part.
        self._masked_digests: dict[str, str] = {}
        # The part that is being hashed, and what the names of new parts end with.
        self._part = self._suffix = ""
        # The models and the names of enum members that have yet to be walked, with their parts.
        self._details: list[tuple[str, object]] = []
        # The values that may be or hold dicts, with their parts and the names that code uses.
        self._named_values: list[tuple[str, object, object]] = []
        # The names of the user's functions and classes, by part.
        self._definition_names: dict[str, list[str]] = {}
        # The local modules that code imports or passes on, so that it can read any variable.
        self._modules: dict[str, ModuleType] = {}
        # Whether code can read a variable whose name it does not contain.
        self._is_dynamic = False
        # The variables that have been walked, by the id of their scope and their name.
        self._walked_variables: set[tuple[int, str]] = set()
        # The code of each variable that is read, or None unless all of that name have the same.
        self._callees: dict[str, CodeType | None] = {}
        self._weight_files = WeightFiles()

    def add_value(self, part: str, value: object) -> None:
        self._values.append((part, value))
        is_candidate = self._is_process_part.get(part, not self._is_item)
        self._is_process_part[part] = is_candidate and is_process_value(value)
        if part.startswith("fn_") and (masked := mask_process_values(value)) is not value:
            (hasher := self._create_hasher()).hash_value(part, masked)
            self._masked_digests[part] = hasher.get_digests()[part]

    def add_named_value(self, part: str, name: object, value: object) -> None:
        if isinstance(value, dict | list | tuple):
            self._named_values.append((part, name, value))

    def compute_digests(self) -> dict[str, str]:
        self._walk_values()
        for name, definition in self._named_code.items():
            if nodes := list(filter(None, map(find_definition, _list_own_codes(definition)))):
                self.hash_value(f"code of {name}", list(map(describe_syntax, nodes)))
        if not self._is_item:
            self._walk_details()
        # A constant can equal the process id by chance, so its own digest stays as an alternative.
        alternatives = {part: "process" for part, is_set in self._is_process_part.items() if is_set}
        alternatives |= self._masked_digests
        return {
            part: f"{digest} {alternatives[part]}" if part in alternatives else digest
            for part, digest in self.get_digests().items()
        }

    def _walk_values(self) -> None:
        while self._values or self._variables:
            while self._values:
                self._part, value = self._values.popleft()
                self.hash_value(self._part, value)
            variables, self._variables = self._variables, []
            modifications = list_modifications(self._codes, self._entry_names)
            for read in variables:
                if self._suffix and _varies_between_runs(read, modifications):
                    continue
                if not is_run_state(name := read.path[-1][1], read.value, modifications):
                    self.add_value(part := f"value {name}{self._suffix}", read.value)
                    self.add_named_value(part, read.name, read.value)

    def _walk_details(self) -> None:
        self._suffix = " (indirect)"
        while self._add_module_variables() or self._details:
            details, self._details = self._details, []
            sets_mode = any(list_names(code) & {"eval", "train"} for code in self._codes)
            for part, detail in details:
                if not isinstance(detail, str):
                    detail = describe_layers(detail, includes_mode=not sets_mode)
                self.add_value(f"structure of {part.removeprefix('structure of ')}", detail)
            self._walk_values()
        codes = self._codes if self._named_values else set()
        lookup_names = list_lookup_names(codes, {})
        argument_names = list_lookup_names(codes, self._callees) - lookup_names
        for part, name, value in list(self._named_values):
            orders = list_key_orders(name, value, lookup_names)
            if name in argument_names and type(value) is dict and len(value) > 1:
                del orders[0]  # A callee may return a nested dict, whose order still counts.
            if orders and are_orders_stable(orders, self._source_trees):
                self.hash_value(f"order of {part}", orders)
        if any(list_names(code) & {"__name__", "__qualname__"} for code in self._codes):
            for part, names in self._definition_names.items():
                self.hash_value(f"names in {part}", sorted(names))
        code_names = set().union(*map(list_names, self._codes))
        for file_name, checksums in list(self._weight_files.iterate_checksums(code_names)):
            self.hash_value(f"value of file {file_name}", checksums)

    @functools.cached_property
    def _source_trees(self) -> list[ast.Module]:
        sources = list(filter(None, map(read_source_file, self.source_paths)))
        module_names = [name for source in sources for name in list_imports(source.code, "")]
        sources += [source for source, _ in read_imported_files(module_names)]
        return [source.tree for source in sources]

    def _add_module_variables(self) -> bool:
        """Add the variables of `_modules` that the code may read. Return whether any is new."""
        names = set().union(*map(list_names, self._codes))
        is_added = False
        for _, module in sorted(self._modules.items()):
            for name, value in sorted(vars(module).items()):
                is_read = name in names or (self._is_dynamic and not name.startswith("_"))
                if is_read and (id(vars(module)), name) not in self._walked_variables:
                    is_added = True
                    read = Read([(vars(module), name)], _select_attributes(value, names), name)
                    for code in self._describe_read(read):
                        self.add_value(f"value {name}{self._suffix}", code)
        return is_added

    def _add_modules(self, module_names: Iterable[str]) -> None:
        for module in filter(None, map(sys.modules.get, module_names)):
            if isinstance(module, ModuleType) and find_local_module(vars(module)):
                self._modules[module.__name__] = module

    def _add_attributes(self, attributes: dict[str, Any]) -> None:
        for name in sorted(attributes, key=str):
            self.add_named_value(self._part, name, attributes[name])

    def _create_hasher(self) -> GraphHasher:
        return _Walker(self._root_directories, is_item=self._is_item)

    def _describe_scalar(self, value: object) -> object:
        if type(value) is str and not self._is_item:
            self._weight_files.add_text(value)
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
            self._add_modules([value.__name__])
            return _describe_module(value)
        if isinstance(value, type):
            if is_library_class(value):
                return ["library", get_library_name(value.__module__), value.__qualname__]
            self._definition_names.setdefault(self._part, []).append(value.__name__)
            metaclasses = [cls for cls in [type(value)] if not is_library_class(cls)]
            members = _remove_modified(value, describe_class(value))
            self._add_attributes(members)
            return ["class", value.__bases__, members, *metaclasses]
        description = describe_object(value, include_internals=self._is_item)
        for index, item in enumerate(description):
            if _is_instance_state(item, value):
                description[index] = attributes = _remove_modified(type(value), item)
                if not is_library_class(type(value)) or "Namespace" in type(value).__name__:
                    self._add_attributes(attributes)
        if type(value) is functools.partial:
            self._add_attributes(value.keywords)
            self.add_named_value(self._part, None, value.args)
        elif not self._is_item and is_library_class(type(value)):
            if isinstance(value, enum.Enum):
                self._details.append((self._part, value.name))
            elif (torch := sys.modules.get("torch")) and isinstance(value, torch.nn.Module):
                self._details.append((self._part, value))
        return description

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace, closure = function.__code__, function.__globals__, get_closure(function)
        if is_library_module(namespace.get("__name__")):
            label = ["library", get_library_name(namespace["__name__"]), code.co_qualname]
            if is_library_module(function.__module__) and is_bound_to_name(function):
                return [*label, function.__qualname__]
            return [*label, closure, function.__defaults__, function.__kwdefaults__]
        node = find_definition(code)
        self._codes.add(code)
        self.source_paths.add(code.co_filename)
        self._definition_names.setdefault(self._part, []).append(function.__name__)
        self._entry_names.add(code.co_qualname.rpartition("<locals>.")[2])
        self._root_directories.update(filter(None, [find_root_directory(namespace)]))
        self._add_modules(imported_names := list_imports(code, namespace.get("__package__") or ""))
        # Unlike the built-in function, the method `eval` is no read of a variable.
        read_names = {read.path[0][1] for read in list_reads(function)}
        self._is_dynamic |= bool(read_names & {"eval", "globals", "vars"}) or _has_computed_name(
            code
        )
        if read_names & {"eval", "globals"} or list_names(code) >= {"modules", "__name__"}:
            self._add_modules([namespace.get("__name__", "")])
        self._add_attributes(_select_defaults(function) | (function.__kwdefaults__ or {}))
        description = [
            "function",
            describe_syntax(node) if node else code,
            [list(_select_defaults(function).values()), function.__kwdefaults__],
            {name: value for name, value in vars(function).items() if not name.startswith("_")},
            [],  # Unused, but part of the stored versions of items: see `compute_digest`.
            _compute_source_digests(imported_names),
        ]
        for read in list_reads(function):
            scope, name = read.path[0]
            callee = scope[name].__code__ if type(scope.get(name)) is FunctionType else None
            if self._callees.setdefault(name, callee) is not callee:
                self._callees[name] = None
            if name in scope:
                description += self._describe_read(read)
            elif name in ("globals", "eval"):
                description.append(_compute_source_digests([namespace.get("__name__", "")]))
        return description

    def _describe_read(self, read: Read) -> list[Any]:
        """Return the code that `read` gives, for the current part. Data gets a part of its own."""
        (scope, name), value = read.path[-1], read.value
        self._walked_variables.add((id(scope), name))
        roots = (find_root_directory(namespace) for namespace, _ in read.path[1:])
        self._root_directories.update(filter(None, roots))
        is_code = isinstance(value, type | ModuleType) or inspect.isroutine(value)
        source = read_source_file(scope.get("__file__") or "") if is_code else None
        if not is_code or (source and name in source.global_names):
            if name != "__name__":
                self._variables.append(read)
            return []
        if not (self._is_item or isinstance(value, ModuleType)):
            self._named_code.setdefault(name, value)
        return [value]


def _varies_between_runs(read: Read, modifications: Modifications) -> bool:
    """Return whether a variable depends on the importing process, or the stage fills it."""
    scope, name = read.path[-1]
    source = read_source_file(scope.get("__file__") or "")
    is_filled = any(f"{name}[]" in names for names in modifications.values())
    return is_filled or bool(source and name in list_process_variables(source.tree))


def _list_arguments(factory: StageFactory) -> list[tuple[str, str | None, object]]:
    """Return the part, the parameter's name if it is known, and the value of each argument."""
    fn, arguments = factory.fn, list[tuple[str, str | None, object]]()
    is_class = isinstance(fn, type)
    for prefix, function, skipped_count, args, kwargs in (
        ("fn_", fn.__call__ if is_class else fn, 1 + is_class, factory.args, factory.kwargs),  # type: ignore[operator]
        ("fn_constructor_", fn, 0, factory.constructor_args, factory.constructor_kwargs),
    ):
        names: list[str] = []
        with contextlib.suppress(TypeError, ValueError):  # It has no signature.
            names = list(inspect.signature(function).parameters)[skipped_count:]
        for index, value in enumerate(args):
            arguments.append((f"{prefix}args", names[index] if index < len(names) else None, value))
        arguments += [(f"{prefix}kwargs", name, kwargs[name]) for name in sorted(kwargs)]
    return arguments


def _has_computed_name(code: CodeType) -> bool:
    """Return whether `code` can read an attribute whose name it does not contain."""
    if "__dict__" in (names := list_names(code)):
        return True
    definition = find_definition(code) if "getattr" in names else None
    return definition is not None and any(
        isinstance(node, ast.Call)
        and ast.unparse(node.func) == "getattr"
        and not any(isinstance(name, ast.Constant) for name in node.args[1:2])
        for node in ast.walk(definition)
    )


def _select_attributes(value: object, names: set[str]) -> object:
    """Reduce parsed arguments to those in `names`, so that an option such as a limit is free."""
    if "Namespace" not in type(value).__name__ or not is_library_class(type(value)):
        return value
    return dict(sorted(item for item in vars(value).items() if item[0] in names))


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


def _select_defaults(function: FunctionType) -> dict[str, Any]:
    """Return the default arguments that `function` does not modify."""
    code, defaults = function.__code__, function.__defaults__ or ()
    pairs = zip(code.co_varnames[code.co_argcount - len(defaults) :], defaults, strict=False)
    return {
        name: item
        for name, item in pairs
        if not is_run_state(name, item, {code: list_modified_names(code)})
    }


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
