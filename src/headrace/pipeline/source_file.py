"""What the syntax tree of a user's file says about the functions and variables in it."""

import ast
import functools
import linecache
import os
import warnings
from collections import defaultdict
from collections.abc import Iterable, Mapping
from types import CodeType
from typing import Any

from headrace.pipeline.bytecode import describe_bytecode, iterate_code
from headrace.pipeline.local_modules import is_library_path

Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda

_IGNORED_FIELDS = frozenset(["ctx", "kind", "returns", "type_comment", "type_ignores"])
_EMPTY_CONTAINERS = frozenset(["dict", "list", "set", "deque", "Counter", "OrderedDict"])
_MUTATING_METHODS = frozenset(
    ["add", "append", "appendleft", "extend", "insert", "setdefault", "update"]
)


class SourceFile:
    """A parsed file. A variable is named "x", and an attribute of any object ".x"."""

    def __init__(self, text: str) -> None:
        with warnings.catch_warnings(action="ignore"):
            self.tree = ast.parse(text)
            self.code = compile(self.tree, "", "exec", dont_inherit=True)
        self._code_by_name: dict[str, list[CodeType]] = {}
        for code in iterate_code(self.code):
            self._code_by_name.setdefault(code.co_qualname, []).append(code)
        self._functions: list[Function] = []
        # The variables that are assigned an empty value, and an expression with `__file__`.
        self._empty_names: set[str] = set()
        self._path_names: set[str] = set()
        # The functions that read and that modify each variable. None is the module's own code.
        self._readers: dict[str, set[Function | None]] = defaultdict(set)
        self._writers: dict[str, set[Function | None]] = defaultdict(set)
        nodes: list[tuple[ast.AST, Function | None]] = [(self.tree, None)]
        for node, function in nodes:
            if isinstance(node, Function):
                self._functions.append(function := node)
            self._record_access(node, function)
            nodes += [(child, function) for child in ast.iter_child_nodes(node)]

    def find_function(self, code: CodeType) -> Function | None:
        """Return the definition of `code`, or None if this text does not compile to it."""
        same_name_codes = self._code_by_name.get(code.co_qualname, [])
        if code not in same_name_codes:  # An edit may have moved it.
            expected = describe_bytecode(code)
            moved = [other for other in same_name_codes if describe_bytecode(other) == expected]
            if not moved:
                return None
            code = moved[0]
        candidates = [
            node
            for node in self._functions
            if getattr(node, "name", "<lambda>") == code.co_name
            and [*getattr(node, "decorator_list", ()), node][0].lineno == code.co_firstlineno
        ]
        if len(candidates) > 1:  # Lambdas on one line.
            starts = [(line, column) for line, _, column, end in code.co_positions() if end]
            candidates = [n for n in candidates if starts and all(_contains(n, s) for s in starts)]
        return candidates[0] if candidates else None

    def find_cache_writers(self, name: str) -> set[Function | None]:
        """Return the functions that fill `name`, if it starts empty and none is a setter."""
        writers = self._writers[name]
        # In the body of its class, an attribute is assigned as a variable.
        starts_empty = not self._empty_names.isdisjoint([name, name.removeprefix(".")])
        is_cache = starts_empty and all(
            writer and (writer in self._readers[name] or not _has_parameters(writer))
            for writer in writers
        )
        return writers if is_cache else set()

    def list_bound_names(self, class_names: Iterable[str]) -> set[str]:
        """Return the names that the module, or the nested class in it, binds unconditionally."""
        body = self.tree.body
        for name in class_names:
            classes = (n for n in reversed(body) if isinstance(n, ast.ClassDef) and n.name == name)
            body = next((node.body for node in classes), [])
        names: set[str] = set()
        for node in body:
            match node:
                case ast.Assign(targets):
                    names.update(_get_name(n) for t in targets for n in getattr(t, "elts", [t]))
                case ast.AnnAssign(ast.Name(name), value=ast.expr()):
                    names.add(name)
                case ast.FunctionDef(name) | ast.AsyncFunctionDef(name) | ast.ClassDef(name):
                    names.add(name)
                case ast.Import(aliases) | ast.ImportFrom(names=aliases):
                    names.update(alias.asname or alias.name for alias in aliases)
        return set(filter(str.isidentifier, names))

    def find_root_directory(self, namespace: Mapping[str, Any]) -> str | None:
        """Return the outermost directory that the module derives from `__file__`, if any."""
        if not self._readers["__file__"]:
            return None
        root: str = os.path.dirname(os.path.abspath(namespace["__file__"]))
        for value in map(namespace.get, self._path_names):
            if isinstance(value, str | os.PathLike) and os.path.isabs(value):
                root = os.path.commonpath([root, os.path.abspath(value)])
        return root

    def _record_access(self, node: ast.AST, function: Function | None) -> None:
        match node:
            case ast.Name(ctx=ast.Load()) | ast.Attribute(ctx=ast.Load()):
                self._readers[_get_name(node)].add(function)
            case ast.Assign(targets, value):
                for target in targets:
                    self._record_assignment(target, value, function)
            case ast.AnnAssign(target, value=ast.expr() as value):
                self._record_assignment(target, value, function)
            case ast.arguments(args=parameters, defaults=defaults):
                pairs = zip(parameters[::-1], defaults[::-1], strict=False)
                self._empty_names |= {name.arg for name, value in pairs if _is_empty_value(value)}
            case ast.AugAssign(target) | ast.Subscript(target, ctx=ast.Store()):
                self._readers[_get_name(target)].add(function)
                self._writers[_get_name(target)].add(function)
            case ast.Call(ast.Attribute(target, method)) if method in _MUTATING_METHODS:
                self._writers[_get_name(target)].add(function)

    def _record_assignment(
        self, target: ast.expr, value: ast.expr, function: Function | None
    ) -> None:
        for name in map(_get_name, getattr(target, "elts", [target])):
            if _is_empty_value(value):
                self._empty_names.add(name)
            else:
                # The script may call a function with other arguments than its defaults.
                defaults = function.args.defaults if function else []
                has_options = any(not isinstance(node, ast.List | ast.Dict) for node in defaults)
                self._writers[name].add(None if has_options else function)
            if function is None and "__file__" in map(_get_name, ast.walk(value)):
                self._path_names.add(name)


_first_sources: dict[str, SourceFile] = {}


def read_source_file(filename: str) -> SourceFile | None:
    """Return the file or notebook cell `filename` as it is now, or None if it is unavailable."""
    linecache.checkcache(filename)
    if source := _parse_text("".join(linecache.getlines(filename))):
        _first_sources.setdefault(filename, source)
    return source


def find_definition(code: CodeType) -> tuple[SourceFile, Function] | tuple[None, None]:
    """Return the source of `code`, even if its file has been edited since it was first read."""
    for source in (read_source_file(code.co_filename), _first_sources.get(code.co_filename)):
        if source and (node := source.find_function(code)):
            return source, node
    return None, None


def find_root_directory(namespace: Mapping[str, Any]) -> str | None:
    """Return the directory from which a user's module builds paths with `__file__`, if it does."""
    filename = namespace.get("__file__")
    if not isinstance(filename, str) or is_library_path(filename):
        return None
    source = read_source_file(filename)
    root = source.find_root_directory(namespace) if source else None
    return None if root == os.sep else root


def describe_syntax(root: ast.AST) -> list[object]:
    """Return `root` as a flat list, without positions, docstrings and annotations.

    The name, decorators and defaults of a `root` function are omitted: their results are objects.
    """
    description: list[object] = []
    stack: list[object] = [root]
    while stack:
        node = stack.pop()
        if not isinstance(node, ast.AST):
            description.append(node)
            continue
        description.append(type(node).__name__)
        ignored_fields = set(_IGNORED_FIELDS)
        if isinstance(node, ast.arg):
            ignored_fields.add("annotation")
        elif isinstance(root, Function) and node in (root, root.args):
            ignored_fields |= {"name", "decorator_list", "defaults", "kw_defaults"}
        for field, value in ast.iter_fields(node):
            items = [v for v in (value if isinstance(value, list) else [value]) if _has_effect(v)]
            # Python versions differ in their optional fields.
            if field not in ignored_fields and value is not None and items:
                description += [field, len(items)]
                stack += items
    return description


def _is_empty_value(node: ast.expr | None) -> bool:
    """Return whether `node` is None, zero or an empty container."""
    match node:
        case ast.Constant(value):
            return not value
        case ast.Dict(keys=[]) | ast.List(elts=[]):
            return True
        case ast.Call(ast.Name(name) | ast.Attribute(attr=name), arguments, []):
            if name == "defaultdict":
                return len(arguments) == 1
            return name in _EMPTY_CONTAINERS and not arguments
    return False


# Functions are compared by the identity of their nodes, so a text is never parsed twice.
@functools.cache
def _parse_text(text: str) -> SourceFile | None:
    try:
        return SourceFile(text) if text else None
    except (SyntaxError, ValueError):
        return None


def _has_parameters(function: Function) -> bool:
    return bool(
        {n.arg for n in ast.walk(function.args) if isinstance(n, ast.arg)} - {"self", "cls"}
    )


def _get_name(node: ast.AST) -> str:
    return f".{node.attr}" if isinstance(node, ast.Attribute) else getattr(node, "id", "")


def _has_effect(node: object) -> bool:
    return not (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant))


def _contains(node: Function, position: tuple[Any, Any]) -> bool:
    return (node.lineno, node.col_offset) <= position < (node.end_lineno, node.end_col_offset)
