"""The variables and attributes that code can read through a name that it computes."""

import ast
import glob
from collections.abc import Set
from types import CodeType

from headrace.pipeline.bytecode import list_names
from headrace.pipeline.source_file import find_definition


def list_name_patterns(code: CodeType, read_names: Set[str]) -> set[str]:
    """Return an `fnmatch` pattern for each name that `code` computes.

    Args:
        read_names: The global and closure variables that `code` reads.
    """
    if read_names & {"eval", "vars"} or "__dict__" in (names := list_names(code)):
        return {"*"}
    if not names & {"getattr", "globals"}:
        return set()
    if (definition := find_definition(code)) is None:
        return {"*"} if "globals" in read_names else set()
    patterns, subscripted_nodes = set(), set[ast.AST]()
    for node in ast.walk(definition):  # A parent precedes its children.
        match node:
            case ast.Call(ast.Name("getattr"), [_, ast.Constant(), *_]):
                pass
            case ast.Call(ast.Name("getattr"), arguments):
                is_unpacked = len(arguments) < 2 or isinstance(arguments[0], ast.Starred)
                patterns.add("*" if is_unpacked else _build_pattern(arguments[1]))
            case ast.Subscript(ast.Call(ast.Name("globals") as function), key):
                subscripted_nodes.add(function)
                patterns.add(_build_pattern(key))
            case ast.Name("globals") if "globals" in read_names and node not in subscripted_nodes:
                patterns.add("*")
    return patterns


def _build_pattern(expression: ast.AST) -> str:
    match expression:
        case ast.Constant(str(text)):
            return glob.escape(text)
        case ast.BinOp(left, ast.Add(), right):
            return _build_pattern(left) + _build_pattern(right)
        case ast.JoinedStr(parts):
            return "".join(map(_build_pattern, parts))
    return "*"
