"""The containers in which a function records the keys that it has seen, as a deduplicator does.

Only these can be emptied safely. Any other container may hold data that is loaded once.
"""

import ast
from collections.abc import Iterator
from types import CodeType

from headrace.pipeline.source_file import find_definition

_ADDING_METHODS = ("add", "append", "appendleft", "setdefault")
_LOOP_TYPES = (ast.For, ast.While, ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)


def list_key_records(code: CodeType) -> set[str]:
    """Return the names of the containers that `code` searches, and gives a key of its arguments."""
    if (definition := find_definition(code)) is None:
        return set()
    nodes = list(ast.walk(definition))
    derived_names = {node.arg for node in nodes if isinstance(node, ast.arg)} - {"self", "cls"}
    assignments = [n for n in nodes if isinstance(n, ast.Assign | ast.AnnAssign | ast.NamedExpr)]
    for assignment in sorted(assignments, key=lambda node: node.lineno):
        if derived_names & _list_variables(assignment, ast.Load):
            derived_names |= _list_variables(assignment, ast.Store)
    loop_nodes = {n for node in nodes if isinstance(node, _LOOP_TYPES) for n in ast.walk(node)}
    return {
        _get_name(container)
        for node in set(nodes) - loop_nodes
        for container, key in _iterate_additions(node)
        if derived_names & _list_variables(key, ast.Load)
    } & {_get_name(container) for node in nodes for container in _iterate_searches(node)}


def _iterate_additions(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    match node:
        case ast.Subscript(container, key, ast.Store()):
            yield container, key
        case ast.Call(ast.Attribute(container, method), [key, *_]) if method in _ADDING_METHODS:
            yield container, key


def _iterate_searches(node: ast.AST) -> Iterator[ast.AST]:
    match node:
        case (
            ast.Compare(_, [ast.In() | ast.NotIn()], [container])
            | ast.Attribute(container, "count" | "get" | "setdefault")
            | ast.AugAssign(ast.Subscript(container))
            | ast.For(iter=container)
            | ast.comprehension(iter=container)
        ):
            yield container


def _list_variables(root: ast.AST, context: type[ast.expr_context]) -> set[str]:
    return {n.id for n in ast.walk(root) if isinstance(n, ast.Name) and isinstance(n.ctx, context)}


def _get_name(node: ast.AST) -> str:
    return node.attr if isinstance(node, ast.Attribute) else getattr(node, "id", "")
