"""Counting the references that suspended generators hold and can no longer use.

A generator such as `for frame in frames: yield {"frame": frame}` refers to each frame until it
assigns the next one. That reference is dead, so the frame needs no copy. See journal/cpu-costs.md.
"""

import functools
import gc
import inspect
import itertools
import operator
import sys
import weakref
from types import CodeType, FrameType, GeneratorType
from typing import Any

import numpy as np

from headrace.executor.liveness import find_dead_variables

_MANAGED_BUFFER_TYPE = type(gc.get_referents(memoryview(b""))[0])
# Only these exact types are followed, because a finalizer could use what its object refers to.
_VALUE_TYPES = frozenset([np.ndarray, tuple, dict, memoryview, _MANAGED_BUFFER_TYPE])
_ITERATOR_TYPES = frozenset([GeneratorType, enumerate, zip])


class _FrameObserver:
    """Notices code that reads the variables of its callers, as `numexpr.evaluate` does."""

    def __init__(self) -> None:
        self._seen_yields: set[tuple[CodeType, int]] = set()
        self._inspected_code: set[CodeType] = set()
        sys.addaudithook(self._observe_event)

    def list_dead_variables(self, frame: FrameType) -> list[str]:
        """Return none until the generator has come back to this `yield` without an inspection."""
        code, offset = location = frame.f_code, frame.f_lasti
        if location in self._seen_yields and code not in self._inspected_code:
            return find_dead_variables(code, offset)
        self._seen_yields.add(location)
        return []

    def _observe_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        frame = arguments[0] if event == "sys._getframe" else None
        while frame:
            if (code := frame.f_code).co_flags & inspect.CO_GENERATOR:
                self._inspected_code.add(code)
            frame = frame.f_back


# An audit hook cannot be removed, so a process gets one, and only when it is needed.
_get_observer = functools.cache(_FrameObserver)


def count_dead_references(iterator: object) -> dict[int, int]:
    """Return, by the id of each target, the dead references of `iterator` and its nested ones.

    If all references to a container are dead, so are the references that it holds.
    """
    counts: dict[int, int] = {}
    targets: dict[int, object] = {}
    pending = [] if _is_debugger_active() else _list_dead_values(iterator)
    while keys := list(map(id, pending)):
        targets.update(zip(keys, pending, strict=True))
        pending.clear()
        for key in keys:
            counts[key] = counts.get(key, 0) + 1
        # `targets` and `getrefcount` each hold one reference.
        for key in {key for key in keys if sys.getrefcount(targets[key]) == counts[key] + 2}:
            pending += _list_referents(targets[key])
    return counts


def _is_debugger_active() -> bool:
    monitoring = getattr(sys, "monitoring", None)  # Python 3.11 lacks it.
    return bool(sys.gettrace() or (monitoring and monitoring.get_tool(monitoring.DEBUGGER_ID)))


def _list_dead_values(root: object) -> list[object]:
    iterators: list[Any] = [root] if type(root) in _ITERATOR_TYPES else []
    values: list[object] = []
    for iterator in iterators:
        referents = gc.get_referents(iterator)
        if type(iterator) is not GeneratorType:
            # These keep their last result only to reuse the tuple. Another has zip's iterators.
            values += (tuples := [referent for referent in referents if type(referent) is tuple])
            referents += gc.get_referents(*tuples)
        elif iterator.gi_suspended and not _VALUE_TYPES.isdisjoint(map(type, referents)):
            values += _list_generator_values(iterator, referents)
        for index, referent_type in enumerate(map(type, referents)):
            if referent_type in _ITERATOR_TYPES and referents[index] not in iterators:
                # Another thread could resume an iterator to which anything else refers. Each
                # reference of `iterator` is repeated in `referents`.
                own_count = 2 * _count_identical(referents, referents[index])
                if sys.getrefcount(referents[index]) <= own_count + 1:
                    iterators.append(referents[index])
    return values


def _list_generator_values(generator: Any, referents: list[object]) -> list[object]:
    """Return the value of each dead variable, unless the generator has another reference to it."""
    frame = generator.gi_frame
    if not (names := _get_observer().list_dead_variables(frame)):
        return []
    variables = frame.f_locals
    values = [value for value in map(variables.get, names) if type(value) in _VALUE_TYPES]
    if type(variables) is dict:  # Before Python 3.13, this is a snapshot that the frame keeps.
        variables.clear()
    # Since Python 3.14, a reference on the generator's stack may be absent from the count.
    return [v for v in values if _count_identical(referents, v) == _count_identical(values, v)]


def _count_identical(values: list[Any], target: object) -> int:
    return sum(map(operator.is_, values, itertools.repeat(target)))


def _list_referents(value: object) -> list[object]:
    if weakref.getweakrefcount(value):
        return []
    referents = [value.base] if isinstance(value, np.ndarray) else gc.get_referents(value)
    return [referent for referent in referents if type(referent) in _VALUE_TYPES]
