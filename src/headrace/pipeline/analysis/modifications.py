"""The variables and attributes that a stage's own code modifies.

A variable is named "x", an attribute of any object ".x", and the items of either "x[]" and ".x[]".
"""

import ast
import functools
import re
from collections import deque
from collections.abc import Iterable
from types import CodeType

from headrace.pipeline.analysis.bytecode import iterate_code, list_names
from headrace.pipeline.analysis.source_file import find_definition, read_source_file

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


def is_run_state(name: str, value: object, modifications: Modifications) -> bool:
    """Return whether `name` starts empty and only the stage fills it, which `base_walker` omits."""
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
