"""Collecting the variables of local modules that a stage can read. See journal/module-state.md."""

import ast
import inspect
import os
import pickle
import sys
import traceback
from collections import deque
from collections.abc import Callable, Iterable
from enum import Enum
from functools import partial
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from headrace.errors import ConfigurationError
from headrace.pipeline.analysis.bytecode import (
    list_assignments,
    list_imports,
    list_names,
    list_reads,
)
from headrace.pipeline.analysis.hashing import SCALAR_TYPES
from headrace.pipeline.analysis.imported_objects import (
    MAX_MEMBER_COUNT,
    Location,
    get_user_members,
    is_replaced_since_import,
)
from headrace.pipeline.analysis.local_modules import (
    find_local_module,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.analysis.modifications import (
    assigns_true,
    find_modifiers,
    list_modifications,
)
from headrace.pipeline.analysis.object_state import describe_class, is_bound_to_name
from headrace.pipeline.analysis.source_file import (
    find_definition,
    read_imported_files,
    read_source_file,
)
from headrace.pipeline.module_state import (
    MISSING,
    StateHasher,
    Variable,
    has_settings,
    hash_content,
    hash_keys,
    hash_large_value,
    hash_settings,
    hash_state,
    is_set,
)
from headrace.pipeline.packaging.pickler import CodePickler, SizeLimitError
from headrace.units import KIB

# A container that cannot be sent whole is divided into its members, up to these limits.
_MAX_LOCATION_LENGTH = 6
_MAX_MEMBER_BYTES = 64 * KIB
# Pickle refers to classes and modules by name, and the compiler shares equal constants.
_UNTRACKED_TYPES = (*SCALAR_TYPES, tuple, type, ModuleType)
_CONSTRUCTOR_NAMES = ("__init__", "__new__")
# What the import system assigns in each module.
_IMPORT_NAMES = (
    *("__annotations__", "__builtins__", "__cached__", "__doc__", "__file__", "__loader__"),
    *("__name__", "__package__", "__path__", "__spec__"),
)
_ENVIRONMENT_READERS = ("environ", "environb", "getenv", "expandvars")
_SECRET_REASON = "it may be a secret. Set it for the workers, or pass its value in fn_args"


class Capture:
    """Follows the code in `root` to the variables that it reads, and their values to further code.

    Args:
        module_names: Receives the modules that loading `root` and the variables imports.
        max_bytes: The limit of all their pickles together.

    Attributes:
        definitions: The functions, classes and modules that have been reached, by their ids.
        modules: The local modules that an executor imports. A nested function of any other module
            carries a copy of its globals, as a function of the script does.
        names: The global names, attribute names and string constants in that code.
        reflection_names: "__import__" and "__subclasses__" if that code has them, and "modules" if
            it looks up a computed name in `sys.modules`.
        variables: Each follows those that its value refers to.
    """

    def __init__(self, root: object, module_names: set[str], max_bytes: int) -> None:
        self.definitions: dict[int, Any] = {}
        self.modules: dict[str, ModuleType] = {}
        self.variables: dict[Location, Variable] = {}
        self._module_names = module_names
        self._pending: deque[Any] = deque()
        self._codes: set[CodeType] = set()
        self.names: set[str] = set()
        self.reflection_names: set[str] = set()
        # The functions that the stage may call although none of its code has their name.
        self._entry_names = {"__init__", "__call__"}
        # The globals that code reads, as the id of their namespace and their name.
        self._reads: set[tuple[int, str]] = set()
        # For each module that is a value: False if code only reads constant attributes of it.
        self._is_passed_on: dict[ModuleType, bool] = {}
        self._values: dict[Location, object] = {}
        # The variable that holds each object. Other values refer to it, to preserve its identity.
        self._locations: dict[int, Location] = {}
        try:
            pickler = CodePickler(module_names, max_bytes, imported_modules=())
            data = pickler.pickle_value(root)
            self._pending += pickler.definitions
        except Exception:  # A nested function may read a lock or a large model of its module.
            pickler = CodePickler(module_names)
            data = pickler.pickle_value(root)
            self._add_imported_definitions(pickler.definitions)
        self._free_bytes = max_bytes - len(data)
        self._root_ids = set(map(id, pickler.definitions))
        while self._pending:
            self._visit_definition(self._pending.popleft())
            for module in [] if self._pending else list(self.modules.values()):
                self._add_globals(module)
        self._entry_names.update(getattr(value, "__name__", "") for value in pickler.definitions)
        self._modifications = list_modifications(self._codes, self._entry_names)
        self.variables = dict(self._classify_variables())
        pickles = [data, *(variable.data for variable in self.variables.values())]
        # A pickle has the name of a reader that code knows by another name.
        if any(
            name in self.names or any(name.encode() in item for item in pickles)
            for name in _ENVIRONMENT_READERS
        ):
            self._add_environment(pickles)

    def find_location(self, value: object) -> Location | None:
        """Return the variable that holds `value`, if it is restored before the current one."""
        if (location := self._locations.get(id(value))) is None:
            return None
        self.names.add(location[1])
        self._add_variable(location, value)
        return location if location in self.variables and self.variables[location].digest else None

    def locate_objects(self) -> dict[int, Location]:
        """Return the restored variable that holds each object other than code, by its id."""
        return {
            key: location
            for key, location in self._locations.items()
            if (variable := self.variables.get(location))
            and not (variable.is_lazy or key in self.definitions)
        }

    def _visit_definition(self, value: Any) -> None:
        if id(value) in self.definitions:
            return
        self.definitions[id(value)] = value
        if isinstance(value, ModuleType):
            self._import_module(vars(value))
            return
        is_imported = is_bound_to_name(value) and self._import_module(
            namespace := vars(sys.modules[value.__module__])
        )
        if isinstance(value, type):
            if not is_library_class(value):
                self._visit_class(value, is_imported)
        elif is_imported:
            self._reads.add((id(namespace), value.__qualname__))
        if type(value) is FunctionType and not is_library_module(value.__globals__.get("__name__")):
            self._visit_function(value)

    def _visit_class(self, cls: type, is_imported: bool) -> None:
        self._pending += [*cls.__bases__, type(cls)]
        if is_imported:
            self._add_deleted(location := (cls.__module__, *cls.__qualname__.split(".")), cls)
            # The generated constructor of a dataclass or a named tuple holds the fields' defaults.
            names = [*describe_class(cls), *filter(partial(_has_defaults, cls), _CONSTRUCTOR_NAMES)]
            for name in filter(vars(cls).__contains__, names):
                self._add_variable((*location, name), vars(cls)[name])
            for name, member in cls.__members__.items() if issubclass(cls, Enum) else ():
                for key in [key for key in vars(member) if not key.endswith("_")]:
                    self._add_variable((*location, "_member_map_", name, key), vars(member)[key])
        elif id(cls) not in self._root_ids:  # Otherwise, its pickle has listed its members.
            self._hash_value(describe_class(cls))

    def _visit_function(self, function: FunctionType) -> None:
        code, namespace = function.__code__, function.__globals__
        for path, value, _ in list_reads(function):
            if type(value) is FunctionType and value.__name__ != path[-1][1]:
                self._entry_names.add(value.__name__)
            for index, (scope, name) in enumerate(path, start=1):
                self._reads.add((id(scope), name))
                if isinstance(module := scope.get(name), ModuleType):
                    self._add_module(module, is_passed_on=index == len(path))
        imported_names = list_imports(code, namespace.get("__package__") or "")
        # A module that the client has not imported may read those that it has.
        files = {
            source: list_imports(source.code, package)
            for source, package in read_imported_files(imported_names, excluded_names=sys.modules)
        }
        codes = [code, *(source.code for source in files)]
        names = set().union(*map(list_names, codes))
        if names & {"import_module", "__import__", "modules"}:
            imported_names += names
        if names & {"globals", "eval"} or names >= {"modules", "__name__"}:
            imported_names.append(namespace.get("__name__", ""))
        for name in sorted(set(imported_names).union(*files.values())):
            if isinstance(module := sys.modules.get(name), ModuleType):
                self._add_module(module, is_passed_on=True)
        self._codes.add(code)
        self.names |= names
        self.reflection_names |= names & {"__import__", "__subclasses__"}
        if "modules" in names and any(
            map(_looks_up_module, filter(None, [find_definition(code), *(s.tree for s in files)]))
        ):
            self.reflection_names.add("modules")

    def _add_module(self, module: ModuleType, is_passed_on: bool) -> None:
        if self._is_passed_on.get(module) not in (True, is_passed_on):
            self._is_passed_on[module] = is_passed_on
            self._pending.append(module)

    def _add_imported_definitions(self, definitions: list[Any]) -> None:
        """Add `definitions`, whose functions use the globals of their modules in an executor."""
        self._pending += definitions
        for function in filter(inspect.isfunction, definitions):
            self._import_module(function.__globals__)

    def _import_module(self, namespace: dict[str, Any]) -> bool:
        """Add the module of `namespace` to `modules`, or return False if it is no local one."""
        if (module := find_local_module(namespace)) and module.__name__ not in self.modules:
            self.modules[module.__name__] = module
            self._add_deleted((module.__name__,), module)
            self._module_names.add(module.__name__)
            for name, value in namespace.items():
                if not (isinstance(value, _UNTRACKED_TYPES) or name.startswith("__")):
                    self._locations.setdefault(id(value), (module.__name__, name))
        return module is not None

    def _add_deleted(self, location: Location, owner: type | ModuleType) -> None:
        """Add the names that the body of `owner` binds on every machine, and that it lacks."""
        if source := read_source_file(sys.modules[location[0]].__file__ or ""):
            for name in sorted(source.list_bound_names(location[1:]).difference(vars(owner))):
                self._add_variable((*location, name), MISSING)

    def _add_globals(self, module: ModuleType) -> None:
        is_value = id(module) in self.definitions
        is_passed_on = self._is_passed_on.get(module, is_value)
        for name, value in list(vars(module).items()):
            is_read = (
                (id(vars(module)), name) in self._reads
                or (is_value and name in self.names)
                or (is_passed_on and not isinstance(value, ModuleType))
            )
            is_special = name.startswith("__") and name.endswith("__")
            if is_read and not (is_special and (name in _IMPORT_NAMES or name not in self.names)):
                if isinstance(value, ModuleType):
                    self._add_module(value, is_passed_on)
                self._add_variable((module.__name__, name), value)

    def _add_variable(self, location: Location, value: Any, max_bytes: int = sys.maxsize) -> None:
        if location in self._values:
            return
        self._values[location] = value
        max_bytes = min(max_bytes, max(_MAX_MEMBER_BYTES, self._free_bytes))
        try:
            data = _VariablePickler(self, self._module_names, max_bytes).pickle_value(value)
        except Exception as error:
            self._add_unsendable(location, value, error)
        else:
            self._free_bytes -= len(data)
            self.variables[location] = Variable(hash_state, self._hash_value(value), data)

    def _add_unsendable(self, location: Location, value: Any, error: Exception) -> None:
        """Add the members of `value` that can be sent, and a digest that verifies the rest."""
        is_large, members = isinstance(error, SizeLimitError), get_user_members(value)
        compute_digest: Callable[[Any], str] = hash_large_value if is_large else hash_settings
        is_replaced = False
        reason = f"{error}. Create or load it in the constructor of a stage class"
        if isinstance(error, ConfigurationError):  # No value in an executor can stand for it.
            is_replaced, reason = True, str(error)
        elif (
            0 < len(members) <= MAX_MEMBER_COUNT
            and len(location) < _MAX_LOCATION_LENGTH
            and SCALAR_TYPES.issuperset(map(type, members))
        ):
            compute_digest, max_bytes = hash_keys, _MAX_MEMBER_BYTES if is_large else sys.maxsize
            for key, member in list(members.items()):
                self._add_variable((*location, key), member, max_bytes)
        elif not is_large:
            if callable(value):  # A function with a lock in its closure still reads variables.
                self._hash_value(value)
            # Two connections or sessions can differ although their visible settings are equal.
            is_replaced = has_settings(value) and (
                is_replaced_since_import(location, value) or _is_assigned_by_caller(location)
            )
        self._hash_value(type(value))
        digest = "" if is_replaced else compute_digest(value)
        self.variables[location] = Variable(compute_digest, digest, b"", reason, not is_large)

    def _hash_value(self, value: object) -> str:
        hasher = StateHasher(is_ordered=True)
        digest = hasher.compute_digest(value)
        if not isinstance(value, ModuleType):
            self._add_imported_definitions(hasher.definitions)
        return digest

    def _classify_variables(self) -> Iterable[tuple[Location, Variable]]:
        """Mark what the stage sets up by itself, and omit unsendable values that it never names."""
        for location, variable in self.variables.items():
            if variable.data or not self.names.isdisjoint(location[1:]):
                yield location, self._mark_setup(location, variable._replace(is_lazy=False))

    def _mark_setup(self, location: Location, variable: Variable) -> Variable:
        name = _format_name(location)
        namespace, value = vars(sys.modules[location[0]]), self._values[location]
        codes = find_modifiers(name, value, self._modifications)
        for code in sorted(codes, key=lambda code: code.co_firstlineno) if is_set(value) else ():
            siblings = {(location[0], other) for other in self._modifications[code]} | {location}
            siblings &= self.variables.keys()
            # A flag or a session stands for effects that assigning the variables would not have.
            has_effects = any(
                (self._values[key] is True and assigns_true(code, key[-1]))
                or self.variables[key].is_lazy
                for key in siblings
            )
            if not has_effects or _is_assigned_by_caller(location):
                continue
            is_global = getattr(namespace.get(code.co_name), "__code__", None) is code
            if is_global and not (code.co_argcount or code.co_kwonlyargcount):
                return variable._replace(initializer_name=code.co_name)
            # The script may have called a helper with other arguments than the stage would.
            is_helper = is_global and id(namespace[code.co_name]) not in self._root_ids
            if is_helper and name in self._modifications[code] and value is not True:
                continue
            if self.variables[location].is_lazy or not is_helper or len(siblings) == 1:
                return variable._replace(is_lazy=True)
        return variable

    def _add_environment(self, pickles: list[bytes]) -> None:
        """Add the environment variables that the script has changed and the stage names."""
        entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
        initial_items = {entry.partition("=")[::2] for entry in entries if entry}
        assigned_items = {
            name.lstrip(".") for names in self._modifications.values() for name in names
        }
        for name, _ in initial_items ^ set(os.environ.items()):
            # In a pickle, a short string follows its opcode and its length.
            text = pickle.SHORT_BINUNICODE + bytes([len(name) % 256]) + os.fsencode(name)
            is_named = name in self.names or any(text in data for data in pickles)
            is_assigned = name == "CUDA_VISIBLE_DEVICES" or f"environ[{name!r}]" in assigned_items
            if is_named and not is_assigned:
                variable = Variable(hash_content, hash_content(os.environ.get(name, MISSING)))
                self.variables["os", "environ", name] = variable._replace(reason=_SECRET_REASON)


class _VariablePickler(CodePickler):
    # The name of a patched function gives the original one in an executor.
    refers_by_name = False

    def __init__(self, capture: Capture, module_names: set[str], max_bytes: int) -> None:
        self._capture = capture
        super().__init__(module_names, max_bytes)

    def persistent_id(self, value: object) -> Location | None:
        return self._capture.find_location(value)


def _format_name(location: Location) -> str:
    """Return the name by which `list_modifications` knows a variable or an attribute."""
    return str(location[1]) if len(location) == 2 else f".{location[-1]}"


def _has_defaults(cls: type, name: str) -> bool:
    function = getattr(member := vars(cls).get(name), "__func__", member)
    return type(function) is FunctionType and bool(function.__defaults__ or function.__kwdefaults__)


def _is_assigned_by_caller(location: Location) -> bool:
    """Return whether the calling code has a statement `module.name = ...` for `location`."""
    return any(
        frame.f_globals.get(name) is sys.modules[location[0]] and attribute == location[1]
        for frame, _ in traceback.walk_stack(inspect.currentframe())
        if not is_library_module(frame.f_globals.get("__name__"))
        for name, attribute in list_assignments(frame.f_code)
    )


def _looks_up_module(root: ast.AST) -> bool:
    """Return whether `root` reads `sys.modules` with a key that the fingerprint cannot follow."""
    for node in ast.walk(root):
        match node:
            case ast.Subscript(table, key, ast.Load()) | ast.Call(
                ast.Attribute(table, "get"), [key, *_]
            ):
                is_known = isinstance(key, ast.Constant) or ast.unparse(key) == "__name__"
                if not is_known and ast.unparse(table) == "sys.modules":
                    return True
    return False
