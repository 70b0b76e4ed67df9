"""The digests of release 52cf5c4, where they differ from those of `base_walker`.

No table stores them. They can only show that a stage is the one that wrote a table of that release.
See journal/upgrade-of-fingerprints.md.
"""

import ast
import contextlib
import functools
import inspect
import itertools
import marshal
import math
import os
import random
import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

import cloudpickle

from headrace.pipeline.analysis.bytecode import Read
from headrace.pipeline.analysis.hashing import MARSHAL_VERSION, SCALAR_TYPES
from headrace.pipeline.analysis.local_modules import (
    find_local_module,
    is_library_class,
    is_library_module,
)
from headrace.pipeline.analysis.object_state import describe_reduction
from headrace.pipeline.analysis.source_file import (
    Function,
    describe_syntax,
    find_definition,
    read_source_file,
)
from headrace.pipeline.fingerprint.base_walker import BaseWalker, compute_source_digests
from headrace.pipeline.functions import StageFactory

# The names under which code can refer to a value or to the containers around it.
_Names = tuple[object, ...]

_ARGUMENT_NAME = "(argument)"
_LOOKUP_METHODS = ("get", "setdefault", "__getitem__", "__contains__")
_UNORDERED_FUNCTIONS = ("len", "sorted", "set", "frozenset", "bool", "isinstance", "any", "all")
_CONTAINER_FUNCTIONS = ("dict", "list", "set", "deque", "Counter", "OrderedDict")
_VOLATILE_FUNCTIONS = (
    *("time", "time_ns", "monotonic", "perf_counter", "now", "utcnow", "today", "getpid"),
    *("gethostname", "mkdtemp", "TemporaryDirectory", "uuid1", "uuid4", "Random", "RandomState"),
)


class LegacyWalker(BaseWalker):
    def __init__(self, root_directories: Iterable[str], *, is_item: bool = True) -> None:
        # Like an item, a library's object counted with its internals.
        super().__init__(root_directories, is_item=is_item)
        self._component = ""
        # The value to hash and its names, by the component and the id of the value that the code
        # reads.
        self._roots: dict[tuple[str, int], tuple[object, _Names]] = {}
        self._container_names: dict[int, _Names] = {}
        # A dict's order, a name or a docstring counts only if the code inspects one of its names.
        self._details: list[tuple[str, _Names, Any]] = []
        self._inspected_names: set[object] = {_ARGUMENT_NAME, "_modules"}

    def add_stage(self, kind: str, factory: StageFactory | None) -> None:
        super().add_stage(kind, factory)
        for name in ("args", "constructor_args"):
            if factory and (arguments := getattr(factory, name)):
                function: Any = factory.fn
                if not inspect.isroutine(function) and name == "args":
                    function = getattr(function, "func", function.__call__)
                with contextlib.suppress(ValueError):
                    names = tuple(inspect.signature(function).parameters)
                    self._roots[f"fn_{name}", id(arguments)] = arguments, names

    def hash_value(self, component: str, root: object, max_objects: float = math.inf) -> None:
        root, names = self._roots.get((component, id(root)), (root, ()))
        self._component, self._container_names = component, {id(root): names}
        super().hash_value(component, root, max_objects)

    def get_digests(self) -> dict[str, str]:
        details, self._details = self._details, []
        for component, names, detail in details:
            if component and not self._inspected_names.isdisjoint(names):
                self._hashes[component].update(marshal.dumps(detail, MARSHAL_VERSION))
        return super().get_digests()

    def _list_children(self, value: Any, *, is_sorted: bool) -> list[Any]:
        children = super()._list_children(value, is_sorted=is_sorted)
        names = self._container_names.get(id(value), ())
        self._details += [(self._component, *detail) for detail in _list_details(value, names)]
        if not SCALAR_TYPES.issuperset(map(type, children)):
            for child, item in zip(children, _name_children(value, children, names), strict=False):
                if isinstance(child, dict | list | tuple):
                    self._container_names.setdefault(id(child), item)
        return children

    def _describe_value(self, value: Any) -> list[Any]:
        if type(value) is random.Random and value is not vars(random)["_inst"]:
            return describe_reduction(value, include_internals=True)
        return super()._describe_value(value)

    def _remove_caches(self, cls: type, attributes: dict[str, Any]) -> dict[str, Any]:
        names = super()._remove_caches(cls, attributes).keys()
        if len(names) < len(attributes):
            return {k: v for k, v in attributes.items() if k in names or _has_setter(cls, k)}
        return attributes

    def _describe_function(self, function: FunctionType) -> list[Any]:
        description, defaults = super()._describe_function(function), function.__defaults__ or ()
        if node := find_definition(function.__code__):
            self._inspected_names |= _list_inspected_names(node)
            if len(node.args.defaults) == len(defaults):
                description[2][0] = [
                    describe_syntax(expression) if _is_empty_container(expression) else default
                    for expression, default in zip(node.args.defaults, defaults, strict=True)
                ]
        return description

    def _describe_read(self, read: Read) -> list[Any]:
        description, (scope, name) = super()._describe_read(read), read.path[-1]
        is_code = isinstance(read.value, type | ModuleType) or inspect.isroutine(read.value)
        if is_code and not description and not _list_assignments(scope, name):
            return [self._variables.pop()[1]]  # A function has imported it as a global variable.
        if not description and (key := (f"value {name}", id(read.value))) not in self._roots:
            names = (name, *(selector[1] for selector in read.selectors))
            self._roots[key] = _describe_variable(scope, name, read.value), names
        return description


def _describe_variable(scope: dict[str, Any], name: str, value: object) -> object:
    """Return `value`, or the code that creates it if each process has its own."""
    expressions = _list_assignments(scope, name)
    functions = [_get_name(item.func) if isinstance(item, ast.Call) else "" for item in expressions]
    is_volatile = bool(functions) and all(item in _VOLATILE_FUNCTIONS for item in functions)
    is_volatile = is_volatile and not _is_seeded(scope, name)
    if not is_volatile and (not find_local_module(scope) or _is_picklable(value)):
        return value
    construction: list[Any] = []
    for expression in expressions:
        names = [node.id for node in ast.walk(expression) if isinstance(node, ast.Name)]
        construction.append(describe_syntax(expression))
        construction += [scope[n] for n in names if n in scope and _is_picklable(scope[n])]
    construction = construction or compute_source_digests([scope["__name__"]])
    return construction if is_volatile else [_remove_unpicklable(value), construction]


def _has_setter(cls: type, name: str) -> bool:
    """Return whether a method with parameters overwrites the attribute `name` without a read."""
    methods = (v for base in cls.__mro__ for v in vars(base).values() if type(v) is FunctionType)
    for method in methods:
        node = find_definition(method.__code__)
        if node and method.__name__ != "__init__" and method.__code__.co_argcount > 1:
            uses = [n for n in ast.walk(node) if isinstance(n, ast.Attribute) and n.attr == name]
            statements = (n for n in ast.walk(node) if isinstance(n, ast.Assign))
            if uses and set(uses) <= {target for item in statements for target in item.targets}:
                return True
    return False


def _is_seeded(scope: dict[str, Any], name: str) -> bool:
    source = read_source_file(scope["__file__"])
    nodes = [n for n in ast.walk(source.tree) if isinstance(n, ast.Attribute)] if source else []
    return any(node.attr == "seed" and _get_name(node.value) == name for node in nodes)


def _list_assignments(scope: dict[str, Any], name: str) -> list[ast.expr]:
    """Return each expression that the module `scope` assigns to `name` outside of functions."""
    source = read_source_file(scope.get("__file__") or "")
    nodes: list[ast.AST] = [source.tree] if source else []
    for node in nodes:
        nodes += [n for n in ast.iter_child_nodes(node) if not isinstance(n, Function | ast.expr)]
    return [
        node.value
        for node in nodes
        if isinstance(node, ast.Assign | ast.AnnAssign) and node.value
        for child in ast.iter_child_nodes(node)
        if isinstance(child, ast.Name) and child.id == name
    ]


def _is_picklable(value: object) -> bool:
    try:
        with open(os.devnull, "wb") as file:
            cloudpickle.dump(value, file)
    except Exception:
        return False
    return True


def _remove_unpicklable(value: Any, max_depth: int = 8) -> Any:
    """Return `value` with each lock, pool or client of a library in it replaced by its type."""
    if _is_picklable(value):
        return value
    if max_depth and isinstance(value, dict):
        return {key: _remove_unpicklable(item, max_depth - 1) for key, item in value.items()}
    if max_depth and isinstance(value, list | tuple):
        return [_remove_unpicklable(item, max_depth - 1) for item in value]
    if max_depth and hasattr(value, "__dict__") and not is_library_class(type(value)):
        return [type(value), _remove_unpicklable(dict(vars(value)), max_depth - 1)]
    if (torch := sys.modules.get("torch")) and isinstance(value, torch.nn.Module):  # TorchScript
        return [value.state_dict(), getattr(value, "code", None)]
    return type(value)


def _list_details(value: Any, names: _Names) -> list[tuple[_Names, object]]:
    if type(value) is dict and names and len(value) > 1:
        return [(names, list(value))] if SCALAR_TYPES.issuperset(map(type, value)) else []
    if isinstance(value, type | FunctionType) and not is_library_module(value.__module__):
        docstring = inspect.cleandoc(value.__doc__ if type(value.__doc__) is str else "")
        return [(("__name__", "__qualname__"), value.__name__), (("__doc__", "getdoc"), docstring)]
    return []


def _name_children(value: object, children: list[Any], names: _Names) -> Iterable[_Names]:
    """Return the names of each element of `children`, which is the description of `value`."""
    if type(value) is dict:
        names = (*names, f"{names[-1]}[]") if names else ()
        keys = children[1 : 1 + len(value)]
        values = ((*names, key) if type(key) is str else names for key in keys)
        return itertools.chain([()] * (1 + len(value)), values)
    if isinstance(value, FunctionType | functools.partial):
        return itertools.repeat((_ARGUMENT_NAME,))
    return itertools.repeat(names if isinstance(value, dict | list | tuple) else ())


def _list_inspected_names(function: Function) -> set[str]:
    """Return the names that `function` uses other than by lookup. "x[]" is the values of `x`."""
    parents = {child: node for node in ast.walk(function) for child in ast.iter_child_nodes(node)}

    def is_lookup(node: ast.AST) -> bool:
        match parent := parents[node]:
            case ast.Subscript(value):
                return value is node
            case ast.Attribute(attr=method):
                is_view = method in ("keys", "values", "items")
                return method in _LOOKUP_METHODS or (is_view and is_lookup(parents[parent]))
            case ast.Call(ast.Name(function_name)):
                return function_name in _UNORDERED_FUNCTIONS
        return isinstance(parent, ast.Compare)

    names = set()
    for node, parent in parents.items():
        name = _get_name(node) if isinstance(getattr(node, "ctx", None), ast.Load) else None
        if not name or (isinstance(node, ast.Name) and name.startswith("__")):
            continue
        if not is_lookup(node):
            names.add(name)
        elif isinstance(parent, ast.Attribute) or (
            isinstance(parent, ast.Subscript) and not (_get_name(parent) or is_lookup(parent))
        ):
            names.add(f"{name}[]")
    return names


def _is_empty_container(node: ast.expr) -> bool:
    match node:
        case ast.Dict(keys=[]) | ast.List(elts=[]):
            return True
        case ast.Call(ast.Name(name) | ast.Attribute(attr=name), arguments, []):
            if name == "defaultdict":
                return len(arguments) == 1
            return name in _CONTAINER_FUNCTIONS and not arguments
    return False


def _get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(name) | ast.Attribute(attr=name):
            return name
        case ast.Subscript(slice=ast.Constant(str(key))):
            return key
    return None
