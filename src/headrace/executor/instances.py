"""Keeps a stage that remembers rows, such as a deduplicating filter, from getting a row twice."""

import gc
import sys
import time
from collections import deque
from collections.abc import Callable, Sized
from types import FunctionType, ModuleType
from typing import Any

from msgspec import Struct
from pyroaring import BitMap, BitMap64

from headrace.batch.columns import Row

# The search for collections ends after this many objects. It visits the nearest ones first.
_MAX_VISITED_COUNT = 64
# A slower constructor probably loads a model, of which two may not fit in memory.
_MAX_CONSTRUCTION_S = 1.0


class CurrentAttempt(Struct, gc=False):
    attempt_id: int
    position: int
    # It is a control or a replay, whose output is not committed.
    is_control: bool


class StageInstances:
    """A stage function whose main instance gets each row of a real input once.

    If calls have added items to the collections of that instance, a control and a row that it has
    had before go to a temporary instance.
    """

    def __init__(
        self,
        construct_instance: Callable[[], Callable[[Row], Any]],
        get_attempt: Callable[[], CurrentAttempt],
        *,
        has_resources: bool,
    ) -> None:
        self._construct_instance = construct_instance
        self._get_attempt = get_attempt
        self._attempt = get_attempt()
        start_s = time.monotonic()
        self._main = self._current = _Instance(construct_instance())
        self._is_large = has_resources or time.monotonic() > start_s + _MAX_CONSTRUCTION_S
        self._item_count_before_call = 0
        self._is_repeated_call = False

    def call_function(self, row: Row) -> Any:
        if not self._main.collections:
            return self._main.function(row)
        if (attempt := self._get_attempt()) != self._attempt:
            self._begin_attempt(attempt)
        item_count = self._current.count_items()
        is_repeated, self._is_repeated_call = self._is_repeated_call, False
        if is_repeated and item_count != self._item_count_before_call:
            return self._create_temporary().function(row)
        self._item_count_before_call = item_count
        return self._current.function(row)

    def expect_repeated_call(self) -> None:
        self._is_repeated_call = True

    def _begin_attempt(self, attempt: CurrentAttempt) -> None:
        if self._attempt.is_control and self._current is self._main and self._main.has_state:
            self._replace_main()  # All its state comes from that control.
        is_repeated = (
            attempt.position in self._main.positions
            and attempt.attempt_id not in self._main.attempt_ids
        )
        is_temporary = (attempt.is_control or is_repeated) and self._main.has_state
        self._current = self._create_temporary() if is_temporary else self._main
        self._current.positions.add(attempt.position)
        self._current.attempt_ids.add(attempt.attempt_id)
        self._attempt = attempt

    def _create_temporary(self) -> "_Instance":
        return self._replace_main() if self._is_large else _Instance(self._construct_instance())

    def _replace_main(self) -> "_Instance":
        # This frees the previous instance. If the constructor raises, the next call tries it again.
        self._main = self._current = _Instance(lambda row: self._replace_main().function(row))
        gc.collect()
        self._main = self._current = _Instance(self._construct_instance())
        return self._main


class _Instance:
    def __init__(self, function: Callable[[Row], Any]) -> None:
        self.function = function
        self.collections = _find_collections(function)
        self.positions, self.attempt_ids = BitMap(), BitMap64()
        self._initial_item_count = self.count_items()

    @property
    def has_state(self) -> bool:
        return self.count_items() != self._initial_item_count

    def count_items(self) -> int:
        return sum(map(len, self.collections))


def _find_collections(function: object) -> list[Sized]:
    """Return the collections in the attributes, arguments and pickled variables of `function`."""
    collections: list[Sized] = []
    values = [function]
    for value in values:
        if isinstance(value, set | dict | list | deque):
            collections.append(value)
        if isinstance(value, FunctionType):
            referents: list[object] = [*(value.__closure__ or ()), value.__defaults__]
            # A new instance would share the variables of an imported module.
            if value.__globals__ is not getattr(
                sys.modules.get(value.__module__), "__dict__", None
            ):
                referents += map(value.__globals__.get, value.__code__.co_names)
        else:
            attributes = getattr(value, "__dict__", {})
            referents = [item for item in gc.get_referents(value) if item is not attributes]
            referents += attributes.values()
        for item in referents[:_MAX_VISITED_COUNT]:
            may_hold_state = gc.is_tracked(item) or type(item) is dict
            if may_hold_state and not isinstance(item, type | ModuleType):
                values.append(item)
        del values[_MAX_VISITED_COUNT:]
    return collections
