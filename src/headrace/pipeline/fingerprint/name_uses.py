"""What the syntax of a function proves about the values that it names."""

import ast
import functools
from collections import defaultdict

# A use is one of these, or the name of the attribute that it reads.
_LOOKUP, _OTHER = "[]", "*"
_SCOPE_READERS = ("eval", "exec", "locals", "vars")


class NameUses:
    """The uses of each variable, attribute and constant key. Equal names share their uses."""

    def __init__(self, root: ast.AST | None = None) -> None:
        self._uses: dict[object, set[str]] = defaultdict(set)
        nodes = list(ast.walk(root)) if root else []
        # The string constants and the names of parameters and attributes.
        self.words = {word for node in nodes if isinstance(word := _get_word(node), str)}
        if any(isinstance(node, ast.Name) and node.id in _SCOPE_READERS for node in nodes):
            return
        for parent in nodes:
            for node in ast.iter_child_nodes(parent):
                if isinstance(getattr(node, "ctx", None), ast.Load):
                    self._uses[_get_name(node)].add(_classify_use(node, parent))
            # An import can assign a global variable, which other functions then use.
            for name in parent.names if isinstance(parent, ast.Global | ast.Nonlocal) else ():
                self._uses[name].add(_OTHER)
        self._uses.pop(None, None)

    def is_lookup_table(self, name: object) -> bool:
        """Return whether all uses are `name[key]`, `key in name` and `name.get`."""
        return name in self._uses and self._uses[name] <= {_LOOKUP, "get"}

    def list_attributes(self, name: object) -> list[str] | None:
        """Return the attributes that the code reads from `name`, or None if it has other uses."""
        uses = self._uses.get(name, {_OTHER})
        return None if uses & {_LOOKUP, _OTHER} else sorted(uses)

    def remove_name(self, name: object) -> "NameUses":
        """Return a copy that proves nothing about `name`."""
        copy = NameUses()
        copy._uses = {key: uses for key, uses in self._uses.items() if key != name}
        return copy


@functools.lru_cache(maxsize=4096)
def find_uses(root: ast.AST | None) -> NameUses:
    return NameUses(root)


def _classify_use(node: ast.AST, parent: ast.AST) -> str:
    match parent:
        case ast.Attribute(_, attribute):
            return attribute
        case ast.Call(ast.Name("getattr" | "hasattr"), [owner, ast.Constant(str(attribute)), *_]):
            return attribute if owner is node else _OTHER
        case ast.Subscript(table) | ast.Compare(_, [ast.In() | ast.NotIn()], [table]):
            return _LOOKUP if table is node else _OTHER
    return _OTHER


def _get_word(node: ast.AST) -> object:
    match node:
        case ast.Constant(word) | ast.arg(word) | ast.Attribute(_, word):
            return word
    return None


def _get_name(node: ast.AST) -> object:
    match node:
        case ast.Name(name) | ast.Attribute(_, name):
            return name
        case ast.Subscript(_, ast.Constant(key)):
            return key
    return None
