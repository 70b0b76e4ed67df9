"""The variables and attributes that a stage's own code modifies.

A variable is named "x", an attribute of any object ".x", and the items of either "x[]" and ".x[]".
"""

import ast
import functools
import re
from collections import deque
from collections.abc import Iterable
from types import CodeType

from headrace.pipeline.bytecode import iterate_code, list_names
from headrace.pipeline.source_file import find_definition, read_source_file

_MUTATING_METHODS = ("add", "append", "appendleft", "extend", "insert", "setdefault", "update")
_EMPTY_PATTERN = re.compile(
    r"None|False|0|\[]|{}|(\w+\.)?((dict|list|set|deque|Counter|OrderedDict)\(|defaultdict\(\w+)\)"
)

Modifications = dict[CodeType, set[str]]


def list_modifications(codes: Iterable[CodeType], entry_names: Iterable[str]) -> Modifications:
    """Return what each function modifies that is in `entry_names`, or that such a one names."""
    remaining, names, modifications = set(codes), set(entry_names), Modifications()
    while called := {code for code in remaining if code.co_name in names}:
        remaining -= called
        names.update(*map(list_names, called))
        modifications |= {code: list_modified_names(code) for code in called}
    return modifications


def find_modifiers(name: str, value: object, modifications: Modifications) -> list[CodeType]:
    """Return the functions that assign `name` or, if `value` is a built-in container, its items."""
    keys = {name, f"{name}[]"} if isinstance(value, dict | list | set | deque) else {name}
    return [code for code, names in modifications.items() if keys & names]


def assigns_true(code: CodeType, name: str) -> bool:
    """Return whether `code` assigns the constant True to the variable or attribute `name`."""
    nodes = ast.walk(definition) if (definition := find_definition(code)) else ()
    return any(
        isinstance(node, ast.Assign)
        and any(_get_name(item).lstrip(".") == name for t in node.targets for item in ast.walk(t))
        and any(
            getattr(item, "value", None) is True
            for item in getattr(node.value, "elts", [node.value])
        )
        for node in nodes
    )


def fills_lasting_container(code: CodeType, library_names: set[str]) -> bool:
    """Return whether a call of `code` adds items to a container that outlives it and its row.

    Args:
        library_names: The variables that hold a library's module, such as `np` in `np.append`.
    """
    if code.co_name == "__init__" or not (definition := find_definition(code)):
        return False
    nodes = list(ast.walk(definition))
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    row_names = [name for name in parameters if name not in ("self", "cls")][:1]
    local_names = {n for part in iterate_code(code) for n in part.co_varnames + part.co_cellvars}
    ignored_names = {"", *row_names, *library_names, *local_names.difference(parameters)}
    # A local variable may be an alias, as in `keys = self.keys`.
    for target, value in (pair for node in nodes for pair in _list_bindings(node)):
        if isinstance(target, ast.Name) and _get_root_name(value) not in ignored_names:
            ignored_names.discard(target.id)
    declarations = [node for node in nodes if isinstance(node, ast.Global | ast.Nonlocal)]
    outer_names = {name for node in declarations for name in node.names}
    containers = (_get_filled_container(node, outer_names) for node in nodes)
    return any(_get_root_name(container) not in ignored_names for container in containers)


def is_run_state(name: str, value: object, modifications: Modifications) -> bool:
    """Return whether `name` starts empty and only the stage fills it, so that it is no setting."""
    codes = find_modifiers(name, value, modifications)
    definitions = filter(None, map(find_definition, modifications if codes else ()))
    stage_nodes = {node for definition in definitions for node in ast.walk(definition)}
    sources = filter(None, {read_source_file(code.co_filename) for code in codes})
    nodes = [node for source in sources for node in ast.walk(source.tree)]
    empty_nodes = {target for node in nodes for target in _list_empty_targets(node)}
    stores = {node for node in nodes if {name, f"{name}[]"} & _list_stored_names(node)}
    stores |= {node for node in empty_nodes if isinstance(node, ast.arg) and node.arg == name}
    # In the body of its class, an attribute is assigned like a variable.
    statements = [item for node in nodes if isinstance(node, ast.ClassDef) for item in node.body]
    targets = [target for item in statements for target in _list_empty_targets(item)]
    stores |= {target for target in targets if f".{_get_name(target)}" == name}
    # The script can also fill it by passing arguments to one of those functions.
    calls = [node for node in nodes if isinstance(node, ast.Call) and (node.args or node.keywords)]
    stores |= {call for call in calls for code in codes if _get_name(call.func) == code.co_name}
    return bool(stores & empty_nodes) and stores <= stage_nodes | empty_nodes


@functools.lru_cache(maxsize=4096)
def list_modified_names(code: CodeType) -> set[str]:
    """Return what `code` modifies, or nothing if its source is unknown. A reset does not count."""
    names: set[str] = set()
    nodes = list(ast.walk(definition)) if (definition := find_definition(code)) else []
    for node in set(nodes).difference(*map(_list_empty_targets, nodes)):
        is_on_self = isinstance(node, ast.Attribute) and _get_name(node.value) == "self"
        if not (is_on_self and code.co_name == "__init__"):  # That object is new.
            names |= _list_stored_names(node)
    return names.difference(*(part.co_varnames + part.co_cellvars for part in iterate_code(code)))


def _list_stored_names(node: ast.AST) -> set[str]:
    match node:
        case ast.Name(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()):
            return {_get_name(node)}
        case ast.Subscript(target, key, ast.Store()):
            return {f"{_get_name(target)}[{text}]" for text in ("", ast.unparse(key))}
        case ast.Call(ast.Attribute(target, method)) if method in _MUTATING_METHODS:
            return {f"{_get_name(target)}[]"}
    return set()


def _list_bindings(node: ast.AST) -> list[tuple[ast.AST, ast.AST | None]]:
    """Return each target of `node`, with the value that it gets or iterates over."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
            return list(zip(targets, values, strict=False))
        case ast.Assign(targets, value):
            return [(target, value) for target in targets]
        case ast.AnnAssign() | ast.NamedExpr():
            return [(node.target, node.value)]
        case ast.For() | ast.comprehension():
            return [(node.target, node.iter)]
    return []


def _get_filled_container(node: ast.AST, outer_names: set[str]) -> ast.AST | None:
    match node:
        case ast.Assign([target], ast.Call(ast.Attribute(attr="append"), [array, *_])):
            # `np.append` copies, so assigning its result to a local variable fills nothing.
            is_filled = not isinstance(target, ast.Name) or target.id in outer_names
            return target if is_filled and ast.unparse(target) == ast.unparse(array) else None
        case ast.Subscript(target, _, ast.Store()) | ast.AugAssign(target, _, ast.List()):
            return target
        case ast.AugAssign(target, ast.BitOr(), value) if not isinstance(value, ast.Constant):
            return target
        case ast.Call(ast.Attribute(target, method)) if method in _MUTATING_METHODS:
            return target
    return None


def _get_root_name(node: ast.AST | None) -> str:
    """Return "x" for an expression such as `x.items[0]`, and "" for a literal or a call."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    match node:
        case ast.Call(ast.Name("type"), [argument]):
            return _get_root_name(argument)
    return node.id if isinstance(node, ast.Name) else ""


def _list_empty_targets(node: ast.AST) -> list[ast.AST]:
    """Return the targets or parameters to which `node` gives an empty value."""
    pairs: list[tuple[ast.AST, ast.AST]] = []
    match node:
        case ast.Assign(targets, value):
            pairs += [(target, value) for target in targets]
        case ast.AnnAssign(target, _, ast.expr() as value):
            pairs.append((target, value))
        case ast.arguments(args=parameters, defaults=values):
            pairs += zip(reversed(parameters), reversed(values), strict=False)
    return [target for target, value in pairs if _EMPTY_PATTERN.fullmatch(ast.unparse(value))]


def _get_name(node: ast.AST) -> str:
    return f".{node.attr}" if isinstance(node, ast.Attribute) else getattr(node, "id", "")
