"""Collecting the variables of local modules that a stage can read. See journal/module-state.md."""

import argparse
import inspect
import sys
import traceback
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from headrace.pipeline.bytecode import (
    iterate_code,
    list_assigned_keys,
    list_assignments,
    list_imports,
    list_references,
)
from headrace.pipeline.hashing import SCALAR_TYPES
from headrace.pipeline.imported_objects import Location, is_replaced_since_import
from headrace.pipeline.local_modules import find_local_files
from headrace.pipeline.module_state import (
    StateHasher,
    Variable,
    build_deleted_variable,
    get_members,
    has_mutable_results,
    has_settings,
    hash_content,
    hash_keys,
    hash_settings,
    hash_state,
    hash_weights,
    pickle_large_table,
)
from headrace.pipeline.object_state import (
    describe_class,
    find_local_module,
    is_bound_to_name,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.pickler import CodePickler, SizeLimitError
from headrace.pipeline.source_file import SourceFile, read_source_file
from headrace.units import KIB

# A container that cannot be sent whole is divided into its members, up to these limits.
_MAX_MEMBER_COUNT = 1000
_MAX_LOCATION_LENGTH = 6
_MAX_MEMBER_BYTES = 64 * KIB
# Pickle refers to classes and modules by name, and the compiler shares equal tuples.
_UNTRACKED_TYPES = (tuple, type, ModuleType)
_NAMESPACE_TYPES = (SimpleNamespace, argparse.Namespace)


class VariableCollector:
    """Follows code to the variables that it reads, and their values to further code.

    Args:
        module_names: Receives the modules that restoring the variables imports.
        max_bytes: The limit of all pickled values together.
    """

    def __init__(self, module_names: set[str], max_bytes: int) -> None:
        self._module_names = module_names
        self._free_bytes = max(_MAX_MEMBER_BYTES, max_bytes)
        # The functions, classes and modules that have been reached, by their ids.
        self.definitions: dict[int, Any] = {}
        # The identifiers and string constants of the functions among them.
        self.names: set[object] = set()
        # The environment variables that those functions assign.
        self.assigned_environment: set[str] = set()
        # The local files that only the stage imports.
        self._visited_paths: set[str] = set()
        self._pending: list[Any] = []
        self._variables: list[Variable] = []
        # False while the value is being pickled.
        self._is_finished: dict[Location, bool] = {}
        # The variable that holds each object. Other values refer to it, to preserve its identity.
        self._locations: dict[int, Location] = {}
        self._modules: dict[int, ModuleType | None] = {}
        # By a module's id: False if code only reads constant attributes of it, as in `config.SIZE`.
        self._is_passed_on: dict[int, bool] = {}
        # For an unpicklable value, the functions that create it on first use.
        self._initializer_names: dict[Location, set[str]] = {}
        # The same for each variable that is True, and for each other value that can be sent.
        self._flags: dict[Location, set[str]] = {}
        self._lazy_values: dict[Location, set[str]] = {}

    def collect_variables(
        self, definitions: Iterable[object], max_definition_count: int = sys.maxsize
    ) -> list[Variable]:
        """Return the variables that `definitions` can read, each after those that it refers to."""
        self._pending += definitions
        while self._pending:
            while self._pending:
                if len(self.definitions) > max_definition_count:
                    raise SizeLimitError(f"it uses more than {max_definition_count} definitions")
                if id(value := self._pending.pop()) not in self.definitions:
                    self.definitions[id(value)] = value
                    if isinstance(value, type):
                        self._visit_class(value)
                    elif not isinstance(value, ModuleType):
                        self._visit_function(value)
            for module in list(filter(inspect.ismodule, self.definitions.values())):
                self._visit_module(module)
        variables = list(filter(self._is_required, self._variables))
        return self._remove_initialization_flags(variables)

    def _remove_initialization_flags(self, variables: list[Variable]) -> list[Variable]:
        """Let an executor repeat a lazy initialization of which only the flag would be sent."""
        sent_names = set().union(*(self._lazy_values.get(v.location, ()) for v in variables))
        repeated_names = self.names - sent_names
        return [v for v in variables if repeated_names.isdisjoint(self._flags.get(v.location, ()))]

    def _is_required(self, variable: Variable) -> bool:
        owners = [variable.location[: index + 1] for index in range(len(variable.location))]
        is_lazy = any(self.names & self._initializer_names.get(owner, set()) for owner in owners)
        is_named = not self.names.isdisjoint(variable.location[1:])
        return not is_lazy and (bool(variable.data) or is_named)

    def _find_module(self, namespace: dict[str, Any]) -> ModuleType | None:
        if id(namespace) not in self._modules:
            self._modules[id(namespace)] = module = find_local_module(namespace)
            for name, value in namespace.items() if module else ():
                is_shared = type(value) in SCALAR_TYPES or isinstance(value, _UNTRACKED_TYPES)
                if not (is_shared or name.startswith("__")):
                    self._locations.setdefault(id(value), (namespace["__name__"], name))
            if module:
                self._add_deleted_variables((module.__name__,), module)
        return self._modules[id(namespace)]

    def _add_deleted_variables(self, location: Location, owner: type | ModuleType) -> None:
        """Add the names that the body of `owner` always binds, and that it no longer has."""
        if source := _read_module_source(location[0]):
            names = sorted(source.list_bound_names(location[1:]) - vars(owner).keys())
            self._variables += [build_deleted_variable((*location, name)) for name in names]

    def _visit_module(self, module: ModuleType) -> None:
        """Add the variables that code can read if it holds `module` as a value."""
        if is_library_module(module.__name__):
            return
        self._find_module(vars(module))
        is_open = self._is_passed_on.get(id(module), True)
        for name, value in list(vars(module).items()):
            if name in self.names or (is_open and not isinstance(value, ModuleType)):
                self._add_global(vars(module), name, is_passed_on=is_open)

    def _visit_class(self, cls: type) -> None:
        if is_library_class(cls):
            return
        self._pending += [*cls.__bases__, type(cls)]
        members = {name: vars(cls)[name] for name in describe_class(cls) if name in vars(cls)}
        if is_bound_to_name(cls) and self._find_module(vars(sys.modules[cls.__module__])):
            location = (cls.__module__, *cls.__qualname__.split("."))
            for name, value in members.items():
                initializers = _list_initializers(cls.__module__, f".{name}")
                self._add_variable((*location, name), value, initializers)
            self._add_deleted_variables(location, cls)
        else:
            self._hash_value(members)

    def _visit_function(self, function: Any) -> None:
        if is_bound_to_name(function):
            self._add_global(vars(sys.modules[function.__module__]), function.__qualname__)
        if type(function) is not FunctionType:
            return
        code, namespace = function.__code__, function.__globals__
        if is_library_module(namespace.get("__name__")):
            return
        self._visit_code(code, namespace.get("__name__", ""), namespace.get("__package__") or "")
        for name, is_global, selectors in list_references(code):
            scope = namespace if is_global else {}
            for _, key in selectors:
                if not (isinstance(scope.get(name), ModuleType) and key in vars(scope[name])):
                    break
                self._add_global(scope, name, is_passed_on=False)
                scope, name = vars(scope[name]), key
            self._add_global(scope, name)

    def _visit_code(self, code: CodeType, module_name: str, package: str) -> None:
        """Add the names in `code`, and the modules that it imports, directly or not."""
        names = {
            name
            for part in iterate_code(code)
            for name in (part.co_name, *part.co_names, *part.co_consts)
            if type(name) is str
        }
        self.names |= names
        self.assigned_environment.update(list_assigned_keys(code, "environ"))
        imported_names = list_imports(code, package)
        if names & {"import_module", "__import__", "modules"}:
            imported_names += sorted(names & sys.modules.keys())
        if names & {"globals", "eval"}:
            imported_names.append(module_name)
        for name in imported_names:
            if isinstance(module := sys.modules.get(name), ModuleType):
                self._add_module(module, is_passed_on=True)
            elif not is_library_module(name.partition(".")[0]):
                self._visit_files(name)

    def _visit_files(self, module_name: str) -> None:
        """Visit a module that the client has not imported, but which may read others."""
        for depth, path in enumerate(find_local_files(module_name)):
            if str(path) not in self._visited_paths and (source := read_source_file(str(path))):
                self._visited_paths.add(str(path))
                package = module_name.split(".")[: depth + (path.name == "__init__.py")]
                self._visit_code(source.code, "", ".".join(package))

    def _add_module(self, module: ModuleType, is_passed_on: bool) -> None:
        self._is_passed_on[id(module)] = is_passed_on or self._is_passed_on.get(id(module), False)
        if id(module) not in self.definitions:
            self._pending.append(module)

    def _add_global(self, namespace: dict[str, Any], name: str, is_passed_on: bool = True) -> None:
        if name not in namespace or (name.startswith("__") and name.endswith("__")):
            return
        if isinstance(value := namespace[name], ModuleType):
            self._add_module(value, is_passed_on)
        if module := self._find_module(namespace):
            initializers = _list_initializers(module.__name__, name)
            self._add_variable((module.__name__, name), value, initializers)

    def _add_variable(
        self, location: Location, value: Any, initializers: set[str], max_bytes: int = sys.maxsize
    ) -> None:
        if location in self._is_finished:
            return
        self._is_finished[location] = False
        self._module_names.add(location[0])
        max_bytes = min(max_bytes, self._free_bytes)
        table = b"" if self.find_location(value) else pickle_large_table(value)
        pickler = _VariablePickler(self, self._module_names, max_bytes)
        try:
            data = table if 0 < len(table) <= max_bytes else pickler.pickle_value(value)
        except Exception as error:
            self._add_unsendable(location, value, initializers, error)
        else:
            self._free_bytes = max(_MAX_MEMBER_BYTES, self._free_bytes - len(data))
            is_flag = initializers and value is True and location not in _list_assigned_locations()
            (self._flags if is_flag and len(location) == 2 else self._lazy_values)[location] = (
                initializers
            )
            digest = self._hash_value(table or value)
            self._variables.append(Variable(location, hash_state, digest, data))
        self._is_finished[location] = True

    def _add_unsendable(
        self, location: Location, value: Any, initializers: set[str], error: Exception
    ) -> None:
        """Add the members of `value` that can be sent, and a digest that verifies the rest."""
        is_large, members = isinstance(error, SizeLimitError), get_members(value)
        is_plain = isinstance(value, dict | list | tuple | set | frozenset | bytes | str)
        self._pending.append(type(value))
        if (
            (is_plain or isinstance(value, _NAMESPACE_TYPES) or not is_library_class(type(value)))
            and 0 < len(members) <= _MAX_MEMBER_COUNT
            and len(location) < _MAX_LOCATION_LENGTH
            and SCALAR_TYPES.issuperset(map(type, members))
        ):
            max_bytes = _MAX_MEMBER_BYTES if is_large else sys.maxsize
            for key, member in list(members.items()):
                names = initializers | _list_initializers(type(value).__module__, f".{key}")
                self._add_variable((*location, key), member, names, max_bytes)
            compute_digest: Any = hash_keys
        elif is_large:
            compute_digest = hash_content if is_plain else hash_weights
        else:
            compute_digest = hash_settings
            if callable(value):  # A function with a lock in its closure still reads variables.
                self._hash_value(value)
        is_assigned = location[:2] in _list_assigned_locations()
        if not (is_large or is_assigned):
            self._initializer_names[location] = initializers
        # Two connections or sessions can differ although their visible settings are equal.
        is_replaced = is_assigned or (
            has_settings(value) and is_replaced_since_import(location, value)
        )
        digest = "" if is_replaced and compute_digest is hash_settings else compute_digest(value)
        self._variables.append(Variable(location, compute_digest, digest, reason=str(error)))

    def find_location(self, value: object) -> Location | None:
        """Return the variable that holds `value`, if it is restored before the current one."""
        if (location := self._locations.get(id(value))) is None:
            return None
        self._add_variable(location, value, _list_initializers(*location))
        return location if self._is_finished[location] else None

    def _hash_value(self, value: object) -> str:
        hasher = StateHasher(is_ordered=True)
        digest = hasher.compute_digest(value)
        if not isinstance(value, ModuleType):
            self._pending += hasher.definitions
        return digest


class _VariablePickler(CodePickler):
    def __init__(
        self, collector: VariableCollector, module_names: set[str], max_bytes: int
    ) -> None:
        self._collector = collector
        super().__init__(module_names, max_bytes)

    def persistent_id(self, value: object) -> Location | None:
        if location := self._collector.find_location(value):
            self._collector.names.add(location[1])
        return location

    def is_sent_by_name(self, function: FunctionType) -> bool:
        return False  # The name of a patched function gives the original one in an executor.

    def is_cache_sent_by_value(self, function: Any) -> bool:
        return has_mutable_results(function) or super().is_cache_sent_by_value(function)


def _read_module_source(module_name: str) -> SourceFile | None:
    filename = getattr(sys.modules.get(module_name), "__file__", None)
    return read_source_file(filename) if filename and not is_library_module(module_name) else None


def _list_initializers(module_name: str, name: str) -> set[str]:
    source = _read_module_source(module_name)
    writers = source.find_cache_writers(name) if source else set()
    return {getattr(writer, "name", "<lambda>") for writer in writers}


def _list_assigned_locations() -> set[Location]:
    """Return the targets of the statements `module.name = ...` in the calling code."""
    return {
        (module.__name__, attribute)
        for frame, _ in traceback.walk_stack(inspect.currentframe())
        if not is_library_module(frame.f_globals.get("__name__"))
        for name, attribute in list_assignments(frame.f_code)
        if isinstance(module := frame.f_globals.get(name), ModuleType)
    }
