"""The modules that a function imports, without the top-level functions that it cannot call."""

import ast
import functools
from collections import defaultdict

from headrace.pipeline.analysis.local_modules import find_local_files
from headrace.pipeline.analysis.source_file import list_file_imports, read_imported_files
from headrace.pipeline.fingerprint.base_walker import hash_syntax

# A stage with one of these may run a module that it imports as a program too.
PROGRAM_RUNNERS = ("runpy", "subprocess", "system")
# With one of these, code can reach a function by a name that it computes.
_SCOPE_READERS = ("eval", "exec", "globals", "locals", "vars")
_REFLECTION_WORDS = (
    *("__dict__", "__getattribute__", "__globals__", "__import__"),
    *("f_globals", "getmodule", "import_module", *PROGRAM_RUNNERS),
)


def compute_used_digests(root: ast.AST, module_names: list[str]) -> list[str] | None:
    """Return `compute_source_digests` for what the function `root` can run of `module_names`.

    Return None if that is all of their code, or if the syntax does not show what it is.
    """
    files = list(read_imported_files(module_names))
    statements = [node for source, _ in files for node in source.tree.body]
    functions = defaultdict[str, list[ast.stmt]](list)
    for node in statements:
        if isinstance(node, ast.FunctionDef) and _is_inert(node):
            functions[node.name].append(node)
    if not (omitted := set(filter(_is_main_block, statements)).union(*functions.values())):
        return None
    used, words = [root, *(node for node in statements if node not in omitted)], set[str]()
    for statement in used:
        words |= (new_words := _list_words(statement))
        used += (node for word in new_words for node in functions.pop(word, ()))
    omitted.difference_update(used)
    if not omitted or not words.isdisjoint(_REFLECTION_WORDS) or words >= {"sys", "modules"}:
        return None
    imports = (name for source, package in files for name in list_file_imports(source, package))
    local_names = {item[0] for name in {*module_names, *imports} for item in find_local_files(name)}
    if _exposes_module(used, {name.rpartition(".")[2] for name in local_names}):
        return None
    bodies = ([node for node in source.tree.body if node not in omitted] for source, _ in files)
    return sorted(hash_syntax(ast.Module(body, []), is_portable=True) for body in bodies)


def _is_inert(function: ast.FunctionDef) -> bool:
    """Return whether its definition runs no code, and only a reference to its name can call it."""
    roots = filter(None, (function.args, function.returns))
    has_call = any(isinstance(node, ast.Call) for root in roots for node in ast.walk(root))
    return not (has_call or function.decorator_list or function.name.startswith("__"))


def _is_main_block(node: ast.stmt) -> bool:
    return (
        isinstance(node, ast.If)
        and not node.orelse
        and ast.unparse(node.test) == "__name__ == '__main__'"
    )


@functools.lru_cache(maxsize=65536)
def _list_words(root: ast.AST) -> set[str]:
    words = set()
    for node in ast.walk(root):
        match node:
            case ast.Name(word) | ast.Attribute(_, word) | ast.alias(word):
                words.add(word)
            case ast.Constant(str(text)):  # Such as "package.module:function".
                words.update(filter(str.isidentifier, text.replace(":", ".").split(".")))
    return words


def _exposes_module(statements: list[ast.AST], stems: set[str]) -> bool:
    """Return whether code uses a module with one of `stems` other than by its attributes."""
    nodes = [node for statement in statements for node in ast.walk(statement)]
    aliases = [node for node in nodes if isinstance(node, ast.alias)]
    variables = set[str]()
    for _ in range(len(aliases)):  # A module may import the alias that another has given.
        names = stems | variables
        variables |= {
            alias.asname or alias.name.partition(".")[0]
            for alias in aliases
            if alias.name.rpartition(".")[2] in names
        }
        if variables <= names:
            break

    def is_module(node: ast.AST) -> bool:
        if isinstance(node, ast.Attribute):
            return (node.attr in stems or node.attr in variables) and is_module(node.value)
        return isinstance(node, ast.Name) and node.id in variables

    owners = {node.value for node in nodes if isinstance(node, ast.Attribute)}
    return any(
        (is_module(node) and node not in owners)
        or (isinstance(node, ast.alias) and node.name == "*")
        or (isinstance(node, ast.Name) and node.id in _SCOPE_READERS)
        or (isinstance(node, ast.Global | ast.Nonlocal) and not variables.isdisjoint(node.names))
        for node in nodes
    )
