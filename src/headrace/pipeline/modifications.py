"""The variables and attributes that a stage's own code modifies.

They are the state of a run, and no settings of the program. A variable is named "x", an attribute
of any object ".x", and the items of either "x[]" and ".x[]".
"""

import ast
import functools
from collections import deque
from collections.abc import Container, Iterable
from types import CodeType

from headrace.pipeline.bytecode import iterate_code, list_names
from headrace.pipeline.source_file import find_definition

_MUTATING_METHODS = ("add", "append", "appendleft", "extend", "insert", "setdefault", "update")


def list_modifications(codes: Iterable[CodeType], entry_names: Iterable[str]) -> list[set[str]]:
    """Return what each function modifies that is in `entry_names`, or that such a one names."""
    remaining, names, modifications = set(codes), set(entry_names), []
    while called := {code for code in remaining if code.co_name in names}:
        remaining -= called
        names.update(*map(list_names, called))
        modifications += [list_modified_names(code) for code in called]
    return modifications


def is_modified(name: str, value: object, modifications: Iterable[Container[str]]) -> bool:
    """Return whether `name` is assigned, or holds a built-in container whose items are."""
    is_container = isinstance(value, dict | list | set | deque)
    return any(name in names or (is_container and f"{name}[]" in names) for names in modifications)


@functools.lru_cache(maxsize=4096)
def list_modified_names(code: CodeType) -> set[str]:
    """Return what `code` modifies, or nothing if its source is unknown."""
    names: set[str] = set()
    definition = find_definition(code)
    for node in ast.walk(definition) if definition else ():
        match node:
            case ast.Attribute(ast.Name("self")) if code.co_name == "__init__":
                pass  # The object is new.
            case ast.Name(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()):
                names.add(_get_name(node))
            case ast.Subscript(target, key, ast.Store()):
                names |= {f"{_get_name(target)}[{text}]" for text in ("", ast.unparse(key))}
            case ast.Call(ast.Attribute(target, method)) if method in _MUTATING_METHODS:
                names.add(f"{_get_name(target)}[]")
    return names.difference(*(part.co_varnames + part.co_cellvars for part in iterate_code(code)))


def _get_name(node: ast.AST) -> str:
    return f".{node.attr}" if isinstance(node, ast.Attribute) else getattr(node, "id", "")
