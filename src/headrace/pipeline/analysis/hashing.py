"""Hashing a graph of objects, with the same result in every process that builds it the same way."""

import hashlib
import marshal
import math
from abc import ABC, abstractmethod
from collections import deque
from typing import Any

DIGEST_CHARACTERS = 32
# Later versions record which objects are shared or interned.
MARSHAL_VERSION = 2
SCALAR_TYPES = frozenset([type(None), bool, int, float, complex, str, type(Ellipsis)])
# Set elements and dict keys are sorted by a digest of this many of the objects that they reach.
_SORT_KEY_OBJECTS = 100


class GraphHasher(ABC):
    """Adds values to named components, each of which has a digest."""

    def __init__(self) -> None:
        self._hashes: dict[str, Any] = {}
        # The index of each object in a component. Holding the object keeps its id from being
        # reused.
        self._visited: dict[str, dict[int, tuple[int, object]]] = {}

    def get_digests(self) -> dict[str, str]:
        return {
            component: h.hexdigest()[:DIGEST_CHARACTERS] for component, h in self._hashes.items()
        }

    def compute_digest(self, value: object, max_objects: float = math.inf) -> str:
        self.hash_value("", value, max_objects)
        return self.get_digests()[""]

    def hash_value(self, component: str, root: object, max_objects: float = math.inf) -> None:
        digest = self._hashes.setdefault(component, hashlib.sha256())
        visited = self._visited.setdefault(component, {})
        queue = deque([root])
        while queue and (max_objects := max_objects - 1) >= 0:
            value = queue.popleft()
            if type(value) in SCALAR_TYPES:
                token: Any = self._describe_scalar(value)
            elif type(value) is bytes:
                token = [hashlib.sha256(value).digest()]
            elif id(value) in visited:
                token = ["object", visited[id(value)][0]]
            else:
                if type(value) not in (tuple, frozenset):  # The compiler shares equal constants.
                    visited[id(value)] = (len(visited), value)
                children = self._list_children(value, is_sorted=max_objects > _SORT_KEY_OBJECTS)
                if SCALAR_TYPES.issuperset(map(type, children)):
                    token = tuple(map(self._describe_scalar, children))
                else:
                    token = ["children", len(children)]
                    queue += children
            digest.update(marshal.dumps(token, MARSHAL_VERSION))

    @abstractmethod
    def _describe_value(self, value: Any) -> list[Any]:
        """Return the values that determine `value`, which is no scalar or basic container."""

    def _describe_scalar(self, value: object) -> object:
        return value

    def _create_hasher(self) -> "GraphHasher":
        """Return an empty hasher with the settings of this one."""
        return type(self)()

    def _list_children(self, value: Any, *, is_sorted: bool) -> list[Any]:
        """Return the values that determine `value`. Without `is_sorted`, omit unordered ones."""
        value_type = type(value)
        if value_type in (list, tuple):
            return [value_type.__name__, *value]
        if value_type not in (set, frozenset, dict):
            return self._describe_value(value)
        has_scalars = SCALAR_TYPES.issuperset(map(type, value))
        if not (has_scalars or is_sorted):
            return [value_type.__name__, len(value)]
        keys = sorted(value, key=repr if has_scalars else self._compute_sort_key)
        if value_type is dict:
            return ["dict", *keys, *map(value.__getitem__, keys)]
        return ["set", *keys]

    def _compute_sort_key(self, value: object) -> str:
        return self._create_hasher().compute_digest(value, _SORT_KEY_OBJECTS)
