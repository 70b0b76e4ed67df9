"""What the syntax tree of a user's file says about the functions and variables in it."""

import ast
import builtins
import functools
import linecache
import os
import warnings
from collections.abc import Iterator, Mapping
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
_LOOKUP_METHODS = frozenset(["get", "setdefault", "__getitem__", "__contains__"])
_UNORDERED_FUNCTIONS = frozenset(
    ["len", "sorted", "set", "frozenset", "bool", "isinstance", "any", "all"]
)
# Their results differ between two runs of one program, and are no setting of it.
_VOLATILE_FUNCTIONS = frozenset(
    [
        *("time", "time_ns", "monotonic", "perf_counter", "now", "utcnow", "today"),
        *("getpid", "gethostname", "mkdtemp", "TemporaryDirectory", "uuid1", "uuid4"),
        *("Random", "RandomState"),
    ]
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
        self._parents: dict[ast.AST, ast.AST] = {}
        self._uses: dict[str, list[ast.expr]] = {}
        self._functions: list[Function] = []
        nodes: list[ast.AST] = [self.tree]
        for node in nodes:
            if isinstance(node, ast.Name):
                self._uses.setdefault(node.id, []).append(node)
                continue
            if isinstance(node, ast.Attribute):
                self._uses.setdefault(f".{node.attr}", []).append(node)
            elif isinstance(node, Function):
                self._functions.append(node)
            for child in ast.iter_child_nodes(node):
                self._parents[child] = node
                nodes.append(child)

    def find_function(self, code: CodeType) -> Function | None:
        """Return the definition of `code`, or None if this text does not compile to it."""
        namesakes = self._code_by_name.get(code.co_qualname, [])
        if code not in namesakes:  # An edit may have moved it.
            expected = describe_bytecode(code)
            if not (
                moved := [other for other in namesakes if describe_bytecode(other) == expected]
            ):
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

    def find_cache_writers(self, name: str, reader: Function | None = None) -> set[Function]:
        """Return the functions that fill `name`, if it starts empty and only they change it.

        A function that passes arguments to one of them counts as filling it too.

        Args:
            reader: For a closure variable, the function that refers to it.
        """
        scope = None if reader is None else self._find_binding_scope(name, reader)
        writers, is_initialized = set(), False
        for node in self._uses.get(name, ()):
            functions = list(self._iterate_enclosing_functions(node))
            if scope is not None and scope not in functions:
                continue
            function, parent = next(iter(functions), None), self._parents[node]
            is_owner = function is scope or (
                name[0] == "." and getattr(function, "name", "") == "__init__"
            )
            if not self._is_write(node):
                continue
            if not is_owner and function is not None:
                callers = self.list_callers_with_arguments(function)
                if self._is_setter(function, name) or None in callers:
                    return set()
                writers.update([function, *filter(None, callers)])
            elif isinstance(parent, ast.Assign | ast.AnnAssign) and is_empty_value(parent.value):
                is_initialized = True
            else:
                return set()
        return writers if is_initialized or self._is_empty_class_attribute(name) else set()

    def list_callers_with_arguments(self, function: Function) -> list[Function | None]:
        """Return the functions that pass arguments to `function`, and None for the module."""
        name = getattr(function, "name", "")
        is_method = isinstance(self._parents[function], ast.ClassDef)
        return [
            next(self._iterate_enclosing_functions(node), None)
            for node in self._uses.get(f".{name}" if is_method else name, ())
            if isinstance(call := self._parents[node], ast.Call)
            and call.func is node
            and (call.args or call.keywords)
        ]

    def list_assigned_names(self, name: str) -> list[tuple[ast.expr, list[str]]]:
        """Return each expression that the module assigns to `name`, with the names in it."""
        statements = [self._parents[node] for node in self._uses.get(name, ())]
        return [
            (node.value, [n.id for n in ast.walk(node.value) if isinstance(n, ast.Name)])
            for node in statements
            if isinstance(node, ast.Assign | ast.AnnAssign)
            and node.value
            and not any(self._iterate_enclosing_functions(node))
        ]

    def is_volatile(self, name: str) -> bool:
        """Return whether the module assigns only a time, a process id or the like to `name`."""
        values = [value for value, _ in self.list_assigned_names(name)]
        stores = [
            node
            for node in self._uses.get(name, ())
            if isinstance(getattr(node, "ctx", None), ast.Store)
            or _get_name(self._parents[node]) == "seed"
        ]
        return len(values) == len(stores) > 0 and all(
            isinstance(value, ast.Call) and _get_name(value.func) in _VOLATILE_FUNCTIONS
            for value in values
        )

    def is_built_from_set(self, name: str, namespace: Mapping[str, Any]) -> bool:
        """Return whether the order of the global `name` may follow the hash seed."""
        return any(
            isinstance(source, ast.Set | ast.SetComp)
            or _get_name(getattr(source, "func", source)) in ("set", "frozenset")
            or isinstance(namespace.get(getattr(source, "id", "")), set | frozenset)
            for value, _ in self.list_assigned_names(name)
            for source in _list_iterated_expressions(value)
        )

    def list_inspected_names(self, function: Function) -> set[str]:
        """Return the variables, attributes and keys that `function` uses other than by lookup.

        If one of them is a dict, its order can affect the result. "x[]" means the values of `x`.
        """
        names = set()
        for node in ast.walk(function):
            name = _get_name(node) if isinstance(getattr(node, "ctx", None), ast.Load) else None
            if not name or (isinstance(node, ast.Name) and name.startswith("__")):
                continue
            if not self._is_lookup(node):
                names.add(name)
            elif isinstance(parent := self._parents[node], ast.Attribute) or (
                isinstance(parent, ast.Subscript)
                and not (_get_name(parent) or self._is_lookup(parent))
            ):
                names.add(f"{name}[]")
        return names

    def find_root_directory(self, namespace: Mapping[str, Any]) -> str | None:
        """Return the outermost directory that the module derives from `__file__`, if any."""
        if "__file__" not in self._uses:
            return None
        root: str = os.path.dirname(os.path.abspath(namespace["__file__"]))
        for name, value in list(namespace.items()):
            is_path = isinstance(value, str | os.PathLike) and os.path.isabs(value)
            if is_path and any("__file__" in names for _, names in self.list_assigned_names(name)):
                root = os.path.commonpath([root, os.path.abspath(value)])
        return root

    def _iterate_enclosing_functions(self, node: ast.AST) -> Iterator[Function]:
        while node is not self.tree:
            if isinstance(node := self._parents[node], Function):
                yield node

    def _find_binding_scope(self, name: str, reader: Function) -> Function:
        """Return the innermost function around `reader` that has `name` as a local variable."""
        for function in self._iterate_enclosing_functions(reader):
            is_parameter = any(getattr(n, "arg", None) == name for n in ast.walk(function.args))
            if is_parameter or any(
                isinstance(getattr(node, "ctx", None), ast.Store)
                and next(self._iterate_enclosing_functions(node), None) is function
                for node in self._uses.get(name, ())
            ):
                return function
        return reader

    def _is_lookup(self, node: ast.AST) -> bool:
        match self._parents[node]:
            case ast.Subscript(value):
                return value is node
            case ast.Attribute(attr=method):
                call = self._parents[self._parents[node]]
                is_view = method in ("keys", "values", "items")
                return method in _LOOKUP_METHODS or (is_view and self._is_lookup(call))
            case ast.Call(ast.Name(function_name)):
                return function_name in _UNORDERED_FUNCTIONS
            case ast.Compare():
                return True
        return False

    def _is_write(self, node: ast.expr) -> bool:
        """Return whether the expression around `node` may rebind or modify it."""
        parent = self._parents[node]
        if not isinstance(getattr(node, "ctx", None), ast.Load):
            return True
        if isinstance(parent, ast.Subscript):
            return parent.value is node and self._is_write(parent)
        if isinstance(parent, ast.Attribute):
            return parent.attr in _MUTATING_METHODS or not isinstance(parent.ctx, ast.Load)
        is_argument = isinstance(parent, ast.keyword) or (
            isinstance(parent, ast.Call)
            and parent.func is not node
            and not hasattr(builtins, getattr(parent.func, "id", ""))
        )
        return is_argument and not any(self._iterate_enclosing_functions(node))

    def _is_setter(self, function: Function, name: str) -> bool:
        """Return whether `function` overwrites `name`, unread, and could do so with an argument."""
        uses = [n for n in self._uses[name] if function in self._iterate_enclosing_functions(n)]
        parameters = {node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)}
        is_unread = all(isinstance(self._parents[node], ast.Assign) for node in uses)
        return is_unread and bool(parameters - {"self", "cls"})

    def _is_empty_class_attribute(self, name: str) -> bool:
        assignments = self.list_assigned_names(name[1:]) if name[0] == "." else []
        return bool(assignments) and all(is_empty_value(value) for value, _ in assignments)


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


def is_empty_value(node: ast.expr | None) -> bool:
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


def _list_iterated_expressions(node: ast.expr) -> list[ast.expr]:
    match node:
        case ast.DictComp(generators=generators):
            return [generator.iter for generator in generators]
        case ast.Call(ast.Attribute(attr="fromkeys"), arguments):
            return arguments[:1]
    return []


def _get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(name) | ast.Attribute(attr=name):
            return name
        case ast.Subscript(slice=ast.Constant(str(key))):
            return key
    return None


def _has_effect(node: object) -> bool:
    return not (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant))


def _contains(node: Function, position: tuple[Any, Any]) -> bool:
    return (node.lineno, node.col_offset) <= position < (node.end_lineno, node.end_col_offset)
