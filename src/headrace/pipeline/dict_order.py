"""The order of the dicts that a stage reads, unless its code cannot observe that order.

A dict that is built from a set has another order in each process. Its program must still have one
fingerprint.
"""

import ast
from collections.abc import Container, Iterable
from types import CodeType
from typing import Any

from headrace.pipeline.hashing import SCALAR_TYPES
from headrace.pipeline.source_file import find_definition

_LOOKUP_METHODS = ("add", "discard", "get", "pop", "setdefault", "update")
_VIEW_METHODS = ("items", "keys", "values")
_UNORDERED_FUNCTIONS = (
    *("all", "any", "bool", "frozenset", "isinstance", "len"),
    *("max", "min", "set", "sorted", "sum"),
)


def list_lookup_names(codes: Iterable[CodeType]) -> set[object]:
    """Return the variables, attributes and constant keys whose order `codes` never observe."""
    return _list_unordered_names(_map_parents(filter(None, map(find_definition, codes))))


def are_orders_stable(orders: list[Any], trees: Iterable[ast.AST]) -> bool:
    """Return whether `trees` have a literal of each of `orders`, or iterate over no set."""
    parents = _map_parents(trees)
    if set(map(_list_literal_keys, parents)).issuperset(map(tuple, orders)):
        return True
    unordered_uses = {True, *_list_unordered_names(parents)}
    return all(_classify_use(node, parents) in unordered_uses for node in filter(_is_set, parents))


def _map_parents(trees: Iterable[ast.AST]) -> dict[ast.AST, ast.AST]:
    nodes = (node for tree in trees for node in ast.walk(tree))
    return {child: node for node in nodes for child in ast.iter_child_nodes(node)}


def _is_set(node: ast.AST) -> bool:
    match node:
        case ast.Set() | ast.SetComp() | ast.Call(ast.Name("set" | "frozenset")):
            return True
        case ast.BinOp(left, _, right):
            return any(_get_name(getattr(item, "func", item)) == "keys" for item in (left, right))
    return False


def _list_literal_keys(node: ast.AST) -> tuple[object, ...]:
    if isinstance(node, ast.Call):
        return tuple(keyword.arg for keyword in node.keywords)
    if not isinstance(node, ast.Dict | ast.List | ast.Tuple):
        return ()
    items = node.keys if isinstance(node, ast.Dict) else node.elts
    return tuple(item.value for item in items if isinstance(item, ast.Constant))


def _list_unordered_names(parents: dict[ast.AST, ast.AST]) -> set[object]:
    uses: list[tuple[object, object]] = [
        (name, _classify_use(node, parents))
        for node in parents
        if isinstance(getattr(node, "ctx", None), ast.Load) and (name := _get_name(node))
    ]
    names = {name for name, _ in uses}
    while observed := {n for n, use in uses if n in names and use is not True and use not in names}:
        names -= observed
    return names


def list_key_orders(name: object, root: object, lookup_names: Container[object]) -> list[Any]:
    """Return the keys of each dict in the containers of `root`, which the code calls `name`."""
    orders, pending, visited_ids = [], [(name, root)], set()
    for name, value in pending:
        if not isinstance(value, dict | list | tuple) or id(value) in visited_ids:
            continue
        if not isinstance(value, tuple):  # The compiler shares equal constants.
            visited_ids.add(id(value))
        if not isinstance(value, dict):
            pending += [(None, item) for item in value if type(item) not in SCALAR_TYPES]
            continue
        if len(value) > 1 and name not in lookup_names:
            orders.append(list(value))
        members = [pair for pair in value.items() if type(pair[1]) not in SCALAR_TYPES]
        if SCALAR_TYPES.issuperset(type(key) for key, _ in members):
            pending += sorted(members, key=lambda pair: repr(pair[0]))
        elif name not in lookup_names:
            pending += [(None, member) for _, member in members]
    return orders


def _classify_use(node: ast.AST, parents: dict[ast.AST, ast.AST]) -> object:
    """Return True for a use that ignores the order, or the name that `node` is assigned to."""
    match parent := parents[node]:
        case ast.Subscript(value) if value is node:
            return True
        case ast.Attribute(attr=method) if method in _LOOKUP_METHODS:
            return True
        case ast.Attribute(attr=method) if method in _VIEW_METHODS:
            return isinstance(call := parents[parent], ast.Call) and _classify_use(call, parents)
        case ast.Compare() | ast.If() | ast.UnaryOp() | ast.keyword(arg=None):
            return True
        case ast.Call(ast.Name(function), _, []) if function in _UNORDERED_FUNCTIONS:
            return True
        case ast.Assign([target], value) | ast.AnnAssign(target, _, value) if value is node:
            return _get_name(target)
    return None


def _get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))):
            return name
    return None
