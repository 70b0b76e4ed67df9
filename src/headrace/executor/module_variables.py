"""The containers of imported modules in which a stage records the keys that it has seen.

All instances of the stage share them, so they are saved and restored when the instance changes.
"""

import copy
import functools
import sys
from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np

_CONTAINER_TYPES = (set, dict, list, deque)
# Any other value of a dict may be a model, and is kept.
_DATA_TYPES = (*_CONTAINER_TYPES, int, float, str, bytes, tuple, frozenset, np.ndarray, np.generic)

# A shallow copy of each container.
Snapshot = list[Any]


class ModuleVariables:
    """`locations` are the names of a module, of any classes in it, and of a variable."""

    def __init__(self, locations: Iterable[tuple[str, ...]]) -> None:
        self._containers: list[Any] = []
        for module_name, *class_names, name in locations:
            owner = functools.reduce(getattr, class_names, sys.modules[module_name])
            if isinstance(value := vars(owner).get(name), _CONTAINER_TYPES):
                self._containers.append(value)
        self._initial_snapshot = self.take_snapshot()

    def take_snapshot(self) -> Snapshot:
        return list(map(copy.copy, self._containers))

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        for container, items in zip(self._containers, snapshot, strict=True):
            container.clear()
            (container.update if isinstance(container, set | dict) else container.extend)(items)

    def reset_data(self) -> None:
        """Restore the items from the time of construction, but keep a model that was loaded."""
        self.restore_snapshot(
            [
                {**items, **{key: item for key, item in container.items() if not _is_data(item)}}
                if isinstance(container, dict)
                else items
                for container, items in zip(self._containers, self._initial_snapshot, strict=True)
            ]
        )


def _is_data(value: object) -> bool:
    return value is None or isinstance(value, _DATA_TYPES)
