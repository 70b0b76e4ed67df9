"""Digests of the code that a user's stage reaches, and of the whole state of what it reads.

Each variable, argument and attribute that the user can name is a component of its own, so that a
refusal names it, and `volatile_values` omits it without changing another component.
"""

import ast
import dataclasses
import enum
import functools
import hashlib
import inspect
import site
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable
from pathlib import PurePath
from types import FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from headrace.pipeline.analysis.bytecode import Read, list_imports, list_names, list_reads
from headrace.pipeline.analysis.hashing import DIGEST_CHARACTERS, SCALAR_TYPES
from headrace.pipeline.analysis.imported_objects import MAX_MEMBER_COUNT, get_members
from headrace.pipeline.analysis.local_modules import (
    find_local_module,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.analysis.object_state import (
    FIELD_TABLES,
    describe_class,
    describe_object,
    describe_reduction,
    get_library_name,
    list_fields,
)
from headrace.pipeline.analysis.source_file import (
    describe_syntax,
    find_definition,
    read_imported_files,
    read_source_file,
)
from headrace.pipeline.cached_calls import CACHED_FUNCTION_TYPE, read_mutable_results
from headrace.pipeline.fingerprint.base_walker import (
    ProgramHasher,
    compute_source_digests,
    is_instance_state,
)
from headrace.pipeline.fingerprint.name_uses import NameUses, find_uses
from headrace.pipeline.fingerprint.released_options import STATE_OPTIONS, omit_added_options
from headrace.pipeline.functions import StageFactory
from headrace.pipeline.module_state import has_settings
from headrace.pipeline.process_values import describe_seed, reduce_generator
from headrace.pipeline.stage import Stage
from headrace.protocol.fingerprint_components import (
    ORDER_PREFIX,
    get_variable_name,
    hide_keys,
    is_volatile,
)

# What a library's objects hold that differs in each process. A gap here can only refuse a job.
_PROCESS_ATTRIBUTES = {"transformers": ("_original_object_hash",)}
# Beyond these limits, a member counts in the component of the value that holds it.
_MAX_MEMBER_DEPTH, _MAX_KEY_COUNT = 2, 64
_TABLE_TYPES = (dict, defaultdict, Counter)
_VARIADIC_KINDS = (inspect.Parameter.VAR_POSITIONAL, inspect.Parameter.VAR_KEYWORD)
_UNKNOWN_USES = NameUses()
_PLAIN_TYPES = (bool, int, float, str, bytes, tuple, list, set, frozenset, dict)


class ComponentKey(NamedTuple):
    component: str
    # The ids of the modules, classes and objects that hold the component's values.
    owner_ids: tuple[int, ...]


class _Entry(NamedTuple):
    component: str
    value: Any
    # The module whose import has created `value`, unless the script has sent it.
    module_name: str = ""
    # The code only looks up keys in this dict, so its order has no effect.
    is_lookup_table: bool = False


class StageState(NamedTuple):
    digests: dict[ComponentKey, str]
    # The values of components that are text or a path, and the constants of modules that code
    # imports.
    texts: set[str]


def compute_state(stage: Stage, volatile_names: Collection[str] = ()) -> StageState:
    """Return the state of `stage`, which is empty if it is built in."""
    if stage.factory is None or stage.is_built_in:
        return StageState({}, set())
    # Tokenizers and sessions hold the paths of their files, which depend on the machine.
    hub_directory = getattr(sys.modules.get("huggingface_hub.constants"), "HF_HUB_CACHE", "")
    roots = filter(None, [*stage.root_directories, *site.getsitepackages(), hub_directory])
    return _StateWalker(roots, volatile_names).walk_stage(stage.method_name, stage.factory)


def compute_class_digest(cls: type) -> str:
    """Return one digest of the code and state that `cls` reaches, without start times."""
    digests = _StateWalker(site.getsitepackages()).walk_stage("class", StageFactory(cls)).digests
    items = sorted((key.component, text.split()[-1]) for key, text in digests.items())
    return hashlib.sha256(repr(items).encode()).hexdigest()[:DIGEST_CHARACTERS]


class _StateWalker(ProgramHasher):
    def __init__(self, roots: Iterable[str], volatile_names: Collection[str] = ()) -> None:
        super().__init__(roots)
        self._volatile_names = volatile_names
        self._pending: deque[_Entry] = deque()
        self._entry = _Entry("", None)
        self._lookup_table: object = None
        # The values of each component, as their owner's id and their use. Owners are kept alive.
        self._indexes: dict[str, dict[tuple[int, bool], int]] = defaultdict(dict)
        self._owners: list[object] = []
        # The user's functions and classes, and the names that their code contains.
        self._definitions: list[Any] = []
        self._names: set[str] = set()
        self._texts: set[str] = set()
        # The keys that the code spells. Any other key is data, and may be a secret.
        self._named_keys: set[str] = set()

    def walk_stage(self, kind: str, factory: StageFactory) -> StageState:
        self.hash_value("kind", kind)
        self._pending.append(_Entry("code", fn := factory.fn))
        if factory.split is not None:
            self._pending.append(_Entry("split", factory.split))
        is_class = isinstance(fn, type)
        if factory.args or factory.kwargs:
            call = inspect.getattr_static(fn, "__call__") if is_class else fn
            names = self._add_arguments(factory, call, 1 + is_class, factory.args, factory.kwargs)
            self.hash_value("fn_args", names)
        if (args := factory.constructor_args) or factory.constructor_kwargs:
            call, kwargs = inspect.getattr_static(fn, "__init__"), factory.constructor_kwargs
            names = self._add_arguments(kwargs, call, 1, args, kwargs)
            self.hash_value("fn_constructor_args", names)
        self._hash_pending_entries()
        if attributes := _list_special_attributes(self._definitions, self._names):
            self._pending.append(_Entry("docstrings or other special attributes", attributes))
            self._hash_pending_entries()
        digests = {}
        for component, digest in self.get_digests().items():
            owner_ids = [key[0] for key in self._indexes[component.removeprefix(ORDER_PREFIX)]]
            digests[
                ComponentKey(hide_keys(component, self._named_keys), tuple(owner_ids or [id(fn)]))
            ] = digest
        return StageState(digests, self._texts | self._names)

    def _hash_pending_entries(self) -> None:
        while self._pending:
            self._entry = entry = self._pending.popleft()
            self._record_process_value(entry.component, entry.value)
            if isinstance(entry.value, str | PurePath):
                self._texts.add(str(entry.value))
            is_table = type(entry.value) in _TABLE_TYPES
            self.hash_value(entry.component, self._describe_table() if is_table else entry.value)

    def _describe_table(self) -> list[object]:
        """Describe the dict of the current entry by a copy, as its order may count in another."""
        original, label = self._entry.value, self._get_member_prefix()
        table = dict(original)
        is_small = label and len(table) <= _MAX_KEY_COUNT
        if is_small and all(type(key) is str and key.isidentifier() for key in table):
            for key in sorted(table):
                table[key] = self._add_value(f"{label}[{key!r}]", original, table[key])
        self._lookup_table = table if self._entry.is_lookup_table else None
        return [type(original), getattr(original, "default_factory", None), table]

    def _get_member_prefix(self) -> str:
        """Return the current entry's label, or "" if its members are too deep for components."""
        label = (
            "self"
            if self._entry.component == "code"
            else get_variable_name(self._entry.component) or ""
        )
        return label if label.count(".") + label.count("[") < _MAX_MEMBER_DEPTH else ""

    def _add_value(
        self,
        label: str,
        owner: object,
        value: Any,
        uses: NameUses = _UNKNOWN_USES,
        name: object = None,
        category: str = "value",
    ) -> list[object]:
        """Add a component for `value`, which `owner` holds and which code with `uses` calls `name`.

        Returns:
            What the current component must include to identify `value` among others of its `label`.
        """
        if (attributes := _select_attributes(value, uses.list_attributes(name))) is not None:
            is_module = isinstance(value, ModuleType)
            if is_module:
                self._add_root_directory(vars(value))
            elif is_volatile(f"value {label}", self._volatile_names):
                return []
            owner, prefix = (vars(value), "") if is_module else (value, f"{label}.")
            # Modules that import each other could otherwise lead back to `name` without end.
            uses, references = uses.remove_name(name), list[object]()
            for item in attributes:
                references += self._add_value(prefix + item, owner, vars(value)[item], uses, item)
            return references
        is_code = isinstance(value, type | FunctionType) and value.__name__ == label
        is_code = is_code and not is_library_module(value.__module__)
        component = f"code of {label}" if is_code else f"{category} {label}"
        is_lookup_table = type(value) in _TABLE_TYPES and uses.is_lookup_table(name)
        if (key := (id(owner), is_lookup_table)) not in (indexes := self._indexes[component]):
            indexes[key] = len(indexes)
            self._owners.append(owner)
            entry = _Entry(component, value, self._get_module_name(owner), is_lookup_table)
            if is_code:  # It may show a root directory, to which the paths in values are relative.
                self._pending.appendleft(entry)
            elif not is_volatile(component, self._volatile_names):
                self._pending.append(entry)
        return [label, indexes[key]] if indexes[key] else []

    def _get_module_name(self, owner: object) -> str:
        if isinstance(owner, type | FunctionType):
            return owner.__module__
        module = find_local_module(owner) if type(owner) is dict else None
        return module.__name__ if module else self._entry.module_name

    def _add_arguments(
        self, owner: object, function: Any, skipped_count: int, args: Any, kwargs: dict[str, Any]
    ) -> list[object]:
        """Add the arguments that follow `skipped_count` positional ones in a call of `function`."""
        try:
            parameters = list(inspect.signature(function, follow_wrapped=False).parameters.values())
        except (TypeError, ValueError):  # A function of an extension may have no signature.
            parameters = []
        names = [p.name for p in parameters if p.kind <= p.POSITIONAL_OR_KEYWORD][skipped_count:]
        names += [f"args[{index}]" for index in range(len(names), len(args))]
        declared_names = {p.name for p in parameters if p.kind not in _VARIADIC_KINDS}
        # A function with `**kwargs` can observe their order.
        keywords = sorted(kwargs) if declared_names >= kwargs.keys() else list(kwargs)
        is_plain = type(function) is FunctionType
        definition = find_definition(function.__code__, is_exact=True) if is_plain else None
        description: list[object] = [len(args), *keywords]
        for name, value in [*zip(names, args, strict=False), *((k, kwargs[k]) for k in keywords)]:
            uses = find_uses(definition if name in declared_names else None)
            # A mutable argument has the same key in each pipeline that the script builds with it.
            holder = owner if type(value) in (*SCALAR_TYPES, bytes, tuple, frozenset) else value
            description += self._add_value(name, holder, value, uses, name, "argument")
        return description

    def _list_children(self, value: Any, *, is_sorted: bool) -> list[Any]:
        children = super()._list_children(value, is_sorted=is_sorted)
        if type(value) is dict and len(value) > 1 and is_sorted and value is not self._lookup_table:
            indexes = {id(key): index for index, key in enumerate(value)}
            order = [indexes[id(key)] for key in children[1 : 1 + len(value)]]
            self.hash_value(f"{ORDER_PREFIX}{self._entry.component}", tuple(order))
        return children

    def _describe_value(self, value: Any) -> list[Any]:
        if description := super()._describe_value(value):
            return description
        if isinstance(value, type | FunctionType):
            self._definitions.append(value)
            if isinstance(value, type):
                return self._describe_class(value)
            # The name of the stage's own function is compared as the name of the stage.
            is_stage = self._entry.component == "code" and value is self._entry.value
            return ["" if is_stage else value.__name__, *self._describe_function(value)]
        if isinstance(value, ModuleType):
            self._add_root_directory(variables := vars(value))
            description = ["module", compute_source_digests([value.__name__], is_portable=True)]
            for name in sorted(name for name in variables if not name.startswith("__")):
                description += self._add_value(name, variables, variables[name])
            return description
        if type(value) is functools.partial:
            arguments = self._add_arguments(value, value.func, 0, value.args, value.keywords)
            return ["partial", value.func, *arguments]
        if type(value) is CACHED_FUNCTION_TYPE:
            description = ["cached function", value.__wrapped__]
            if is_library_module(value.__module__):
                return description
            label = f"{getattr(value, '__name__', 'function')}.cache"
            results = sorted(read_mutable_results(value).items(), key=lambda pair: repr(pair[0]))
            return description + self._add_value(label, value, results)
        if isinstance(value, enum.Enum):
            attributes = {key: item for key, item in vars(value).items() if not key.endswith("_")}
            return [type(value), value.name, value.value, attributes]
        return self._describe_instance(value)

    def _describe_instance(self, value: Any) -> list[Any]:
        cls, library = type(value), get_library_name(type(value).__module__)
        if not has_settings(value) or library.startswith("weakref") or reduce_generator(value):
            return [cls]
        # The pickle of a function that Numba has compiled holds a random id.
        is_wrapper = "__wrapped__" in getattr(value, "__dict__", {}) and library != "numba"
        if is_wrapper or describe_seed(value) is not None:
            description = describe_reduction(value, include_internals=True)
        else:
            description = describe_object(value, include_internals=True)
        if len(description) == 1:
            # Its state cannot be read or sent, so each executor runs the code that creates it.
            sources = compute_source_digests([self._entry.module_name], is_portable=True)
            return [cls, getattr(value, "__wrapped__", None) if is_wrapper else None, sources]
        is_named_tuple = isinstance(value, tuple) and hasattr(value, "_asdict")
        if (is_named_tuple or dataclasses.is_dataclass(cls)) and not hasattr(value, "__dict__"):
            fields = value._asdict() if is_named_tuple else get_members(value)
            return [cls, self._describe_attributes(value, fields)]
        for index, item in enumerate(description):
            if is_instance_state(item, value):
                description[index] = self._describe_attributes(value, item)
            elif type(item) is dict and is_instance_state(state := item.get("__dict__"), value):
                description[index] = item | {"__dict__": self._describe_attributes(value, state)}
        return description

    def _describe_attributes(self, value: object, attributes: Any) -> object:
        """Give a component to each attribute of the current entry's value, a user's object."""
        root, cls = self._entry.value, type(value)
        ignored_names = _PROCESS_ATTRIBUTES.get(get_library_name(cls.__module__), ())
        attributes = {name: attributes[name] for name in attributes if name not in ignored_names}
        attributes = omit_added_options(cls, attributes, STATE_OPTIONS)
        if (
            value is not (root.__self__ if type(root) is MethodType else root)
            or not (label := self._get_member_prefix())
            or len(attributes) > MAX_MEMBER_COUNT
            or (is_library_class(cls) and not _is_namespace(value))
            or any(get_library_name(base.__module__) == "torch" for base in cls.__mro__)
        ):
            return attributes
        labels = {name: f"{label}.{name}" for name in attributes}
        order = [n for n in labels if not is_volatile(f"value {labels[n]}", self._volatile_names)]
        description = self._add_value(f"{label}.__dict__", value, order)
        for name in sorted(attributes, key=str):
            description += self._add_value(labels[name], value, attributes[name])
        return description

    def _describe_class(self, cls: type) -> list[Any]:
        description = ["class", cls.__name__, cls.__bases__, type(cls)]
        members = describe_class(cls)
        for table_name in FIELD_TABLES:
            members.pop(table_name, None)
            for name, field in list_fields(table := vars(cls).get(table_name)).items():
                # The fields of pydantic and attrs also say how to convert and validate a value.
                if isinstance(field, dataclasses.Field):
                    is_missing = field.default is dataclasses.MISSING
                    field = field.default_factory if is_missing else field.default
                    field = ... if field is dataclasses.MISSING else field
                description += [name, *self._add_value(f"{cls.__name__}.{name}", table, field)]
        for name, member in sorted(members.items()):
            is_data = not (name.startswith("__") or hasattr(type(member), "__get__"))
            if is_data and not isinstance(member, enum.Enum if issubclass(cls, enum.Enum) else ()):
                description += self._add_value(f"{cls.__name__}.{name}", cls, member)
            else:
                description += [name, member]
        return description

    def _describe_function(self, function: FunctionType) -> list[Any]:
        code, namespace = function.__code__, function.__globals__
        node = find_definition(code, is_exact=True)
        uses, package = find_uses(node), namespace.get("__package__") or ""
        self._names |= list_names(code)
        self._named_keys |= uses.words if node else list_names(code)
        source = read_source_file(code.co_filename)
        for name in list_imports(source.code, package) if source else ():
            if name in sys.modules and not is_library_module(name):
                self._add_root_directory(vars(sys.modules[name]))
        self._add_root_directory(namespace)
        description: list[Any] = [
            describe_syntax(node, is_portable=True) if node else code,
            sorted(item for item in vars(function).items() if not item[0].startswith("__")),
        ]
        parameters = reversed(code.co_varnames[: code.co_argcount])
        defaults = dict(zip(parameters, reversed(function.__defaults__ or ()), strict=False))
        for name, value in sorted((defaults | (function.__kwdefaults__ or {})).items()):
            description += [name, *self._add_value(name, function, value, uses, name)]
        reads = list(list_reads(function))
        for path, value, selectors in reads:
            scope, name = path[-1]
            for module_namespace, _ in path[1:]:
                self._add_root_directory(module_namespace)
            if name in scope and name != "__name__":
                label = name + "".join(
                    f".{key}" if kind == "attribute" else f"[{key!r}]" for kind, key in selectors
                )
                owner = scope if len(path) > 1 or scope is namespace else function
                last_name = selectors[-1][1] if selectors else name
                description += self._add_value(label, owner, value, uses, last_name)
        return description + self._add_modules(function, node, reads)

    def _add_modules(
        self, function: FunctionType, node: ast.AST | None, reads: list[Read]
    ) -> list[object]:
        """Add the modules that `function` imports, or reaches by a computed name."""
        code, namespace, description = function.__code__, function.__globals__, list[object]()
        names, package = list_names(code), namespace.get("__package__") or ""
        read_names, module_names = {read.path[0][1] for read in reads}, set[str]()
        if read_names & {"eval", "exec", "globals"} or names >= {"modules", "__name__"}:
            module_names.add(namespace.get("__name__", ""))
        if node and (names & {"import_module", "__import__"} or names >= {"sys", "modules"}):
            constants = [item.value for item in ast.walk(node) if isinstance(item, ast.Constant)]
            module_names |= {v for v in constants + [r.value for r in reads] if type(v) is str}
        imported_names = list_imports(code, package)
        module_names.update(() if node else imported_names)
        for module in filter(None, map(sys.modules.get, sorted(module_names))):
            if find_local_module(vars(module)):
                description += self._add_value(module.__name__, sys.modules, module)
        imported_names += sorted(module_names)
        description.append(compute_source_digests(imported_names, is_portable=True))
        description += self._add_imports(node, package) if node else []
        # A module that the client has not imported may read those that it has.
        for source, source_package in read_imported_files(imported_names, sys.modules):
            description += self._add_imports(source.tree, source_package)
            self._texts |= list_names(source.code)
        return description

    def _add_imports(self, root: ast.AST, package: str) -> list[object]:
        """Add what the import statements in `root` bind from the loaded modules of the user."""
        uses, description = find_uses(root), list[object]()
        for node in ast.walk(root):
            for alias in node.names if isinstance(node, ast.Import | ast.ImportFrom) else ():
                key = "*" if isinstance(node, ast.Import) else alias.name
                name = alias.asname or alias.name.partition(".")[0]
                module_name = alias.name if alias.asname else name
                if isinstance(node, ast.ImportFrom):
                    parent = package.rsplit(".", node.level - 1)[0] if node.level else ""
                    module_name = f"{parent}.{node.module or ''}".strip(".")
                if not (module := sys.modules.get(module_name)) or is_library_module(module_name):
                    continue
                self._add_root_directory(variables := vars(module))
                if key == "*":
                    description += self._add_value(module_name, sys.modules, module, uses, name)
                elif key in variables:
                    description += self._add_value(key, variables, variables[key], uses, name)
        return description


def _list_special_attributes(definitions: list[Any], names: set[str]) -> list[object]:
    """Return the attributes such as `__doc__` and `__version__` that code with `names` may read."""
    special_names = sorted(n for n in names - {"__module__"} if n[:1] == n[-1:] == "_")
    attributes: list[object] = [
        [index, name, vars(definition)[name]]
        for index, definition in enumerate(definitions)
        for name in special_names
        if name != "__doc__" and type(vars(definition).get(name)) in _PLAIN_TYPES
    ]
    if names & {"__doc__", "getdoc"}:  # Python 3.13 and later remove the indentation.
        attributes += [inspect.cleandoc(str(definition.__doc__)) for definition in definitions]
    return attributes


def _is_namespace(value: object) -> bool:
    return "Namespace" in type(value).__name__ and is_library_class(type(value))


def _select_attributes(value: Any, names: list[str] | None) -> list[str] | None:
    """Return those of `names` that a local module or namespace has, or None if all of it counts."""
    is_local_module = isinstance(value, ModuleType) and not is_library_module(value.__name__)
    if names is None or not (is_local_module or _is_namespace(value)):
        return None
    if "__getattr__" in vars(value) or any(hasattr(type(value), name) for name in names):
        return None
    return [name for name in names if name in vars(value)]
