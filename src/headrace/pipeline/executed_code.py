"""Digests, in an executor, of the local code that a stage reaches without naming it.

That is a class in a pickle, a module that is imported by a string, what a module hands to a
registry, and what reflection can find. Each digest covers the syntax of a definition and of all
local code that it mentions.
"""

import ast
import builtins
import functools
import hashlib
import sys
import warnings
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from importlib.util import resolve_name
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from headrace.executor.process.code_references import (
    Reference,
    get_qualified_name,
    observe_import_calls,
    set_digester,
)
from headrace.executor.process.observation import (
    get_module_variable,
    is_exempt_module,
    open_unobserved,
)
from headrace.pipeline.analysis.local_modules import find_local_files, is_library_path
from headrace.pipeline.analysis.source_file import describe_syntax
from headrace.pipeline.pinned_sources import get_pinned_source
from headrace.protocol.messages.job import SCRIPT_MODULE_NAMES

_Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef
_DIGEST_LENGTH = 32

# By name: the client's digests of the script's classes to which only a pickle can refer.
_script_digests: dict[str, str] = {}
# The `Capture.reflection_names` of this executor's stages.
_reflection_names: set[str] = set()


def enable_code_digests(
    value: Any,
    script_digests: dict[str, str],
    reflection_names: Collection[str] = (),
    named_references: Collection[Reference] = (),
) -> Any:
    """Return `value`. The pickle of a stage calls this."""
    _script_digests.update(script_digests)
    _reflection_names.update(reflection_names)
    if "__import__" in reflection_names:
        observe_import_calls()
    set_digester(_compute_digests, _is_local_module, named_references)
    return value


def list_references(definitions: Iterable[Any]) -> list[Reference]:
    """Return the module and the names of each function and class among `definitions`."""
    references = set()
    for value in definitions:
        if issubclass(type(value), type | FunctionType):
            # The wrapper of a decorator has the `__module__` of the function that it wraps.
            owner = value.__globals__.get("__name__") if type(value) is FunctionType else None
            references.add((str(owner or value.__module__), get_qualified_name(value)))
            references.add((str(value.__module__), value.__name__))
    return sorted(references)


class _ModuleIndex:
    """The top-level statements of a module, by the variables that they bind or modify."""

    def __init__(self, tree: ast.Module, package: str) -> None:
        self.package = package
        self.statements = defaultdict[str, list[ast.stmt]](list)
        self.imports = defaultdict[str, list[Reference]](list)
        # The definitions, and the other statements that bind no variable, such as calls.
        self.definitions: list[_Definition] = []
        self.effects: list[ast.stmt] = []
        # The variables that hold the result of a call.
        self.assigned_names: set[str] = set()
        for statement in filter(_is_run_by_import, tree.body):
            if isinstance(statement, _Definition):
                self.definitions.append(statement)
                owners = self.assigned_names & set(map(_get_root_name, statement.decorator_list))
                for name in (statement.name, *owners):
                    self.statements[name].append(statement)
                continue
            for name, reference in _iterate_imports(statement, package):
                self.imports[name].append(reference)
            if isinstance(statement, ast.Import | ast.ImportFrom):
                continue
            is_assignment = isinstance(statement, ast.Assign | ast.AnnAssign) and not any(
                isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is ast.Store
                for node in ast.walk(statement)
            )
            self.effects += () if is_assignment else (statement,)
            for name in _list_names(statement, only_bound=is_assignment):
                self.statements[name].append(statement)
            if is_assignment and isinstance(getattr(statement, "value", None), ast.Call):
                self.assigned_names |= _list_names(statement, only_bound=True)
        self.definition_names = {node.name for node in self.definitions}
        others = (item for item in tree.body if not isinstance(item, _Definition))
        self.bound_names = self.definition_names.union(
            self.imports,
            *(_list_names(item, only_bound=True) for item in filter(_is_run_by_import, others)),
        )

    def select_statements(self, path: str) -> list[ast.stmt]:
        """Return those that can affect `path`. Each attribute of an import has its own."""
        name = path.partition(".")[0]
        if name in vars(builtins) and name not in self.bound_names:
            return []
        statements = self.statements.get(name, [])
        if name not in self.imports or path == name:
            return list(statements)
        module_names = (item[0] for item in self.imports[name] if path.startswith(f"{item[0]}."))
        depth = max((item.count(".") for item in module_names), default=0) + 2
        prefix = ".".join([*path.split(".")[:depth], ""])
        return [
            statement
            for statement in statements
            if isinstance(statement, _Definition)
            or any(
                prefix.startswith(f"{item}.") or f"{item}.".startswith(prefix)
                for item in _list_paths(statement)
            )
        ]


def _compute_digests(
    references: Iterable[Reference], module_names: Iterable[str]
) -> dict[str, str]:
    digests = {}
    registered = (item for name in module_names for item in _list_registered_names(name))
    for module_name, name in {*references, *registered}:
        if module_name in SCRIPT_MODULE_NAMES:
            if digest := _script_digests.get(name):
                digests[f"{name} of the script"] = digest
        elif _is_local_module(module_name):
            digests |= _hash_closure((module_name, name))
    return digests


def _hash_closure(root: Reference) -> dict[str, str]:
    """Return one digest for the definitions that `root` reaches, and one for each variable.

    A variable has its own, so that `volatile_values` can omit it without changing another.
    """
    root_name = f"{root[1]} of module {root[0]}" if root[1] else f"module {root[0]}"
    descriptions = defaultdict[str, set[str]](set, {root_name: set()})
    references, visited = [root], {root}
    for module_name, path in references:
        index = _read_index(module_name)
        name, _, attributes = path.partition(".")
        mentioned = []
        if not index or name not in index.bound_names:
            mentioned += [(f"{module_name}.{name}", attributes)] if name else []
        if index:
            mentioned += _follow_name(module_name, path, index)
            is_variable = name not in index.imports and name not in index.definition_names
            key = f"value {module_name}.{name}" if is_variable else root_name
            if statements := index.select_statements(path):
                syntax = describe_syntax(ast.Module(statements, []), is_portable=True)
                descriptions[key].add(repr((module_name, name, syntax)))
                for statement in statements:
                    mentioned += _list_references(statement, module_name, index.package)
            if name in index.imports:
                descriptions[key].add(repr((module_name, name, index.imports[name])))
        references += (new_references := set(mentioned) - visited)
        visited |= new_references
    return {key: _hash_lines(lines) for key, lines in descriptions.items()}


def _hash_lines(lines: set[str]) -> str:
    text = "\n".join(sorted(lines))
    return hashlib.sha256(text.encode(errors="backslashreplace")).hexdigest()[:_DIGEST_LENGTH]


def _follow_name(module_name: str, path: str, index: _ModuleIndex) -> list[Reference]:
    """Return what `path` stands for: all variables if it is empty, or else what it imports."""
    if not path:
        return [(module_name, name) for name in (*index.bound_names, *index.statements)]
    if (name := path.partition(".")[0]) in index.bound_names:
        return [_resolve_import(path, item) for item in index.imports.get(name, ())]
    return [(module_name, "__getattr__"), *((item[0], path) for item in index.imports.get("*", ()))]


def _list_references(statement: ast.stmt, module_name: str, package: str) -> list[Reference]:
    paths = _list_paths(statement)
    return [(module_name, path) for path in paths] + [
        _resolve_import(path, reference)
        for name, reference in _iterate_imports(statement, package)
        for path in [path for path in paths if path.partition(".")[0] == name] or [name]
    ]


def _resolve_import(path: str, reference: Reference) -> Reference:
    """Return the reference for `path`, whose first name an import has bound to `reference`."""
    (name, _, attributes), (module_name, variable) = path.partition("."), reference
    if attributes and not variable and module_name.startswith(f"{name}."):
        module_name = name  # `import a.b` binds `a`.
    return module_name, ".".join(filter(None, (variable, attributes)))


def _list_registered_names(module_name: str) -> list[Reference]:
    """Return the definitions that the import of a module has passed to other code."""
    if not (_is_local_module(module_name) and (index := _read_index(module_name))):
        return []
    module = sys.modules[module_name]

    def may_register(callee: ast.expr) -> bool:
        """A stage reaches an object that this module creates, such as a CLI, only by its name."""
        return not (_get_root_name(callee) in index.assigned_names or _is_standard(callee, module))

    names = {
        node.name
        for node in index.definitions
        if any(map(may_register, node.decorator_list))
        or _has_subclass_hook(get_module_variable(module, node.name))
    }
    effects = [
        item for item in index.effects if not isinstance(item, ast.Expr) or may_register(item.value)
    ]
    names.update(name for statement in effects for name in _list_names(statement))
    names = {name for name in names if _is_local_code(get_module_variable(module, name))}
    for statement in effects:
        if any(isinstance(node, ast.Lambda) for node in ast.walk(statement)):
            names.update(_list_paths(statement))
    names.update(node.name for node in index.definitions if _is_found_by_reflection(node))
    return [(module_name, name) for name in names]


def _is_found_by_reflection(node: _Definition) -> bool:
    """Neither lookup raises an audit event, so each definition that it can give counts."""
    is_subclass = isinstance(node, ast.ClassDef) and bool(node.bases)
    return "modules" in _reflection_names or (is_subclass and "__subclasses__" in _reflection_names)


def _get_root_name(callee: ast.expr) -> str:
    while isinstance(callee, ast.Call | ast.Attribute):
        callee = callee.func if isinstance(callee, ast.Call) else callee.value
    return getattr(callee, "id", "")


def _is_standard(callee: ast.expr, module: ModuleType) -> bool:
    value = get_module_variable(module, _get_root_name(callee))
    owner = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
    return str(owner).partition(".")[0] in sys.stdlib_module_names


def _has_subclass_hook(value: object) -> bool:
    """Return whether a base class of a library can have registered `value` by its name."""
    return isinstance(value, type) and any(
        "__init_subclass__" in vars(base)
        and base.__module__.partition(".")[0] not in (*sys.stdlib_module_names, "headrace")
        for base in value.__mro__[1:]
    )


def _is_local_code(value: Any) -> bool:
    """A decorator that returns a wrapper has kept no reference, unlike that of a registry."""
    is_plain = issubclass(type(value), type | FunctionType) and "__wrapped__" not in vars(value)
    return is_plain and _is_local_module(str(value.__module__))


def _is_local_module(name: str) -> bool:
    path = get_module_variable(module := sys.modules.get(name), "__file__")
    is_source = isinstance(path, str) and path.endswith(".py") and "/site-packages/" not in path
    return is_source and is_exempt_module(module) and not is_library_path(path)


@functools.cache
def _read_index(module_name: str) -> _ModuleIndex | None:
    """Return None unless the module is local. It need not have been imported."""
    if _is_local_module(module_name):
        path = Path(get_module_variable(sys.modules[module_name], "__file__"))
    else:
        files = () if module_name in sys.modules else find_local_files(module_name)
        if not (paths := [path for name, path in files if name == module_name]):
            return None
        path = paths[0]
    try:
        with warnings.catch_warnings(action="ignore"):
            tree = ast.parse(_read_source(path))
    except (OSError, SyntaxError, ValueError):
        return None
    is_package = path.stem == "__init__"
    return _ModuleIndex(tree, module_name if is_package else module_name.rpartition(".")[0])


def _read_source(path: Path) -> bytes:
    """Return the text from which the module at `path` is imported. The stage is not reading it."""
    if source := get_pinned_source(path):
        return source
    with open_unobserved(str(path), "rb") as file:
        return file.read()


def _is_run_by_import(statement: ast.stmt) -> bool:
    return not (isinstance(statement, ast.If) and "__name__" in _list_names(statement.test))


def _list_names(root: ast.AST, *, only_bound: bool = False) -> set[str]:
    return {path.partition(".")[0] for path in _list_paths(root, only_bound=only_bound)}


def _list_paths(root: ast.AST, *, only_bound: bool = False) -> set[str]:
    """Return the names in `root`, each with the attributes that follow it, as in `config.SCALE`."""
    names, nodes = set(), [root]
    suffixes: dict[ast.AST, str] = {}
    for node in nodes:
        annotation = (
            node.annotation if isinstance(node, ast.arg) else getattr(node, "returns", None)
        )
        nodes += (child for child in ast.iter_child_nodes(node) if child is not annotation)
        if isinstance(node, ast.Attribute) and not node.attr.startswith("__"):
            suffixes[node.value] = f".{node.attr}{suffixes.get(node, '')}"
        elif isinstance(node, ast.Name) and (type(node.ctx) is ast.Store or not only_bound):
            names.add(node.id + suffixes.get(node, ""))
        elif isinstance(node, _Definition) and not isinstance(root, _Definition):
            names.add(node.name)  # It is defined under a condition.
    return names


def _iterate_imports(root: ast.AST, package: str) -> Iterator[tuple[str, Reference]]:
    """Yield each variable that the imports in `root` bind, with what it refers to."""
    for node in ast.walk(root):
        if isinstance(node, ast.Import):
            for alias in node.names:
                yield alias.asname or alias.name.partition(".")[0], (alias.name, "")
        elif isinstance(node, ast.ImportFrom):
            try:
                module_name = resolve_name("." * node.level + (node.module or ""), package)
            except ImportError:
                continue
            for alias in node.names:
                yield alias.asname or alias.name, (module_name, alias.name.strip("*"))
                if module_name == package:  # A package binds its own submodule.
                    yield alias.asname or alias.name, (f"{module_name}.{alias.name}", "")
