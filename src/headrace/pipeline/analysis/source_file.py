"""The source files of the user's code, and their syntax trees."""

import ast
import functools
import linecache
import os
import threading
import warnings
from collections.abc import Container, Iterable, Iterator, Mapping
from types import CodeType
from typing import Any

from headrace.pipeline.analysis.bytecode import describe_bytecode, iterate_code, list_imports
from headrace.pipeline.analysis.local_modules import find_local_files, is_library_path

Function = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda

_IGNORED_FIELDS = frozenset(["ctx", "kind", "returns", "type_comment", "type_ignores"])
_WARNINGS_LOCK = threading.Lock()


class SourceFile:
    def __init__(self, text: str) -> None:
        with _WARNINGS_LOCK, warnings.catch_warnings(action="ignore"):
            self.tree = ast.parse(text)
            self.code = compile(text, "", "exec", dont_inherit=True)
        self._codes = list(iterate_code(self.code))
        nodes = [node for node in ast.walk(self.tree) if isinstance(node, Function | ast.Global)]
        self._functions = [node for node in nodes if isinstance(node, Function)]
        # The names in its `global` statements.
        self.global_names = {name for n in nodes if isinstance(n, ast.Global) for name in n.names}

    def find_function(self, code: CodeType, is_exact: bool) -> Function | None:
        """Return the definition of `code`, or None if this text does not compile to it."""
        same_name_codes = [other for other in self._codes if other.co_qualname == code.co_qualname]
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
            for node in reversed(candidates) if is_exact else ():  # The innermost is the last.
                if isinstance(node, ast.Lambda) and any(_contains(node.body, s) for s in starts):
                    return node
        return candidates[0] if candidates else None

    def list_bound_names(self, class_names: Iterable[str]) -> set[str]:
        """Return the names that the module, or the nested class in it, binds unconditionally."""
        body = self.tree.body
        for name in class_names:
            body = {n.name: n.body for n in body if isinstance(n, ast.ClassDef)}.get(name, [])
        names = {getattr(node, "name", "") for node in body}
        for node in body:
            if isinstance(node, ast.ImportFrom):
                names.update(alias.asname or alias.name for alias in node.names)
            elif isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
                for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                    names.update(_list_variables(target, ast.Store))
        return {name for name in names if type(name) is str and name.isidentifier()}


_first_sources: dict[str, SourceFile] = {}


def read_source_file(filename: str) -> SourceFile | None:
    """Return the file or notebook cell `filename` as it is now, or None if it is unavailable."""
    linecache.checkcache(filename)
    if source := _parse_text("".join(linecache.getlines(filename))):
        _first_sources.setdefault(filename, source)
    return source


def read_imported_files(
    module_names: Iterable[str], excluded_names: Container[str] = ()
) -> Iterator[tuple[SourceFile, str]]:
    """Yield each local file that importing `module_names` may execute, with its package."""
    pending_names, visited_paths = list(module_names), set()
    for name in pending_names:
        for module_name, path in find_local_files(name):
            if module_name in excluded_names or path in visited_paths:
                continue
            visited_paths.add(path)
            if source := read_source_file(str(path)):
                package = module_name if path.stem == "__init__" else module_name.rpartition(".")[0]
                pending_names += [
                    name for name in list_imports(source.code, package) if name not in pending_names
                ]
                yield source, package


def find_definition(code: CodeType, *, is_exact: bool = False) -> Function | None:
    """Return the source of `code`, even if its file has been edited since it was first read.

    Without `is_exact`, a lambda gives the outermost lambda on its line, as stored digests require.
    """
    sources = (read_source_file(code.co_filename), _first_sources.get(code.co_filename))
    nodes = (source.find_function(code, is_exact) for source in sources if source)
    return next(filter(None, nodes), None)


def find_root_directory(namespace: Mapping[str, Any]) -> str | None:
    """Return the outermost directory that a user's module derives from `__file__`, if any."""
    filename = namespace.get("__file__")
    if not isinstance(filename, str) or is_library_path(filename):
        return None
    if (path_names := _list_path_names("".join(linecache.getlines(filename)))) is None:
        return None
    root = os.path.dirname(os.path.abspath(filename))
    for value in map(namespace.get, path_names):
        if isinstance(value, str | os.PathLike) and os.path.isabs(value):
            root = os.path.commonpath([root, os.path.abspath(value)])
    return None if root == os.sep else root


def describe_syntax(root: ast.AST, *, is_portable: bool = False) -> list[object]:
    """Return `root` as a flat list, without positions, docstrings and annotations.

    The name, decorators and defaults of a `root` function are omitted: their results are objects.
    Without `is_portable`, an import has the field that Python 3.15 adds, as stored digests require.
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
        elif is_portable and isinstance(node, ast.Import | ast.ImportFrom):
            ignored_fields.add("is_lazy")
        elif isinstance(root, Function) and node in (root, root.args):
            ignored_fields |= {"name", "decorator_list", "defaults", "kw_defaults"}
        for field, value in ast.iter_fields(node):
            items = [v for v in (value if isinstance(value, list) else [value]) if _has_effect(v)]
            # Python versions differ in their optional fields.
            if field not in ignored_fields and value is not None and items:
                description += [field, len(items)]
                stack += items
    return description


@functools.cache
def _parse_text(text: str) -> SourceFile | None:
    try:
        return SourceFile(text) if text else None
    except (SyntaxError, ValueError):
        return None


@functools.lru_cache(maxsize=256)
def _list_path_names(text: str) -> list[str] | None:
    """Return the variables that are computed from `__file__`, or None if `text` never reads it."""
    source = _parse_text(text) if "__file__" in text else None
    if not source or "__file__" not in _list_variables(source.tree, ast.Load):
        return None
    nodes = (n for n in ast.walk(source.tree) if isinstance(n, ast.Assign | ast.AnnAssign))
    assignments = (node for node in nodes if "__file__" in _list_variables(node, ast.Load))
    return [name for node in assignments for name in _list_variables(node, ast.Store)]


def _list_variables(root: ast.AST, context: type[ast.expr_context]) -> list[str]:
    return [n.id for n in ast.walk(root) if isinstance(n, ast.Name) and type(n.ctx) is context]


def _has_effect(node: object) -> bool:
    return not (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant))


def _contains(node: Function | ast.expr, location: tuple[Any, Any]) -> bool:
    return (node.lineno, node.col_offset) <= location < (node.end_lineno, node.end_col_offset)
