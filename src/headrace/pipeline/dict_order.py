"""The order of the dicts that a stage reads, unless its code cannot observe that order.

A dict that is built from a set has another order in each process. Its program must still have one
fingerprint.
"""

import ast
from collections.abc import Collection, Container, Iterable, Mapping
from types import CodeType
from typing import Any

from headrace.pipeline.bytecode import iterate_code, list_names
from headrace.pipeline.hashing import SCALAR_TYPES
from headrace.pipeline.source_file import find_definition

_LOOKUP_METHODS = ("add", "discard", "get", "pop", "setdefault", "update")
_VIEW_METHODS = ("items", "keys", "values")
_UNORDERED_FUNCTIONS = (
    *("all", "any", "bool", "frozenset", "isinstance", "len"),
    *("max", "min", "set", "sorted", "sum"),
)


def list_lookup_names(
    codes: Collection[CodeType], callees: Mapping[str, CodeType | None]
) -> set[object]:
    """Return the variables, attributes and constant keys whose order `codes` never observe.

    Args:
        callees: The code of the function in a global or closure variable, by the variable's name.
    """
    parents = _map_parents(filter(None, map(find_definition, codes)))
    parts = [part for code in codes for part in iterate_code(code)]
    bound_names = {name for part in parts for name in part.co_varnames + part.co_cellvars}
    bound_names |= {n.id for n in parents if isinstance(n, ast.Name) and type(n.ctx) is ast.Store}
    lookup_arguments = set[ast.AST]()
    for node in parents:
        match node:
            case ast.Call(ast.Name(name)) if name not in bound_names:
                if (callee := callees.get(name)) and callee in codes:
                    lookup_arguments.update(_list_lookup_arguments(node, callee))
    return _list_unordered_names(parents, lookup_arguments)


def _list_lookup_arguments(call: ast.Call, callee: CodeType) -> list[ast.expr]:
    """Return the arguments of `call` in which `callee` only looks up keys."""
    definition = find_definition(callee)
    is_unpacked = any(isinstance(argument, ast.Starred) for argument in call.args)
    if not definition or is_unpacked or list_names(callee) & {"eval", "exec", "locals", "vars"}:
        return []
    names = set(callee.co_varnames[: callee.co_argcount + callee.co_kwonlyargcount])
    for node, parent in _map_parents([definition]).items():
        match parent:
            case ast.Subscript(value) | ast.Attribute(value, "get") if value is node:
                continue
            case ast.Compare(_, [ast.In() | ast.NotIn()], [value]) if value is node:
                continue
        if isinstance(node, ast.Name):
            names.discard(node.id)
    pairs = [*zip(callee.co_varnames[: callee.co_argcount], call.args, strict=False)]
    if not callee.co_posonlyargcount:
        pairs += [(keyword.arg, keyword.value) for keyword in call.keywords if keyword.arg]
    return [argument for name, argument in pairs if name in names]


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


def _list_unordered_names(
    parents: dict[ast.AST, ast.AST], lookup_arguments: Container[ast.AST] = ()
) -> set[object]:
    uses: list[tuple[object, object]] = [
        (name, node in lookup_arguments or _classify_use(node, parents))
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
