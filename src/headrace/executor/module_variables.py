"""The variables and class attributes of imported modules that a stage's calls modify.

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
# Any other value may be a model, and True may stand for a setup. Neither is reset.
_DATA_TYPES = (*_CONTAINER_TYPES, int, float, str, bytes, tuple, frozenset, np.ndarray, np.generic)

# For each variable, its value and a shallow copy of that if it is a container.
Snapshot = list[tuple[Any, Any]]


class ModuleVariables:
    """`locations` are the names of a module, of any classes in it, and of a variable."""

    def __init__(self, locations: Iterable[tuple[str, ...]]) -> None:
        self._variables: list[tuple[Any, str]] = []
        for module_name, *class_names, name in locations:
            owner = functools.reduce(getattr, class_names, sys.modules[module_name])
            if name in vars(owner):
                self._variables.append((owner, name))
        self._initial_snapshot = self.take_snapshot()

    def take_snapshot(self) -> Snapshot:
        values = [vars(owner).get(name) for owner, name in self._variables]
        return [(v, copy.copy(v) if isinstance(v, _CONTAINER_TYPES) else None) for v in values]

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        for (owner, name), (value, items) in zip(self._variables, snapshot, strict=True):
            if vars(owner).get(name) is not value:
                setattr(owner, name, value)
            if items is not None:  # Other names may refer to the same container.
                value.clear()
                (value.update if isinstance(value, set | dict) else value.extend)(items)

    def reset_data(self) -> None:
        """Restore the values from the time of construction, but keep a model that was loaded."""
        snapshot = []
        for (owner, name), (value, items) in zip(
            self._variables, self._initial_snapshot, strict=True
        ):
            current_value = vars(owner).get(name)
            if current_value is True or not isinstance(current_value, _DATA_TYPES):
                value, items = current_value, None
            elif isinstance(items, dict) and isinstance(current_value, dict):
                items = items | {k: v for k, v in current_value.items() if not _is_data(v)}
            snapshot.append((value, items))
        self.restore_snapshot(snapshot)


def _is_data(value: object) -> bool:
    return value is None or isinstance(value, _DATA_TYPES)
