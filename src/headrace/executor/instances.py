"""Keeps a stage that remembers rows, such as a deduplicating filter, from getting a row twice."""

import gc
import mmap
import pickle
import sys
import time
import zlib
from collections import deque
from collections.abc import Callable, Iterator, Sized
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from msgspec import Struct
from pyroaring import BitMap, BitMap64

from headrace.batch.columns import Row
from headrace.executor.retries import copy_values
from headrace.units import MIB

# The search for collections ends after this many objects. It visits the nearest ones first.
_MAX_VISITED_COUNT = 64
# A constructor that takes more probably loads a model, of which two may not fit in memory.
_MAX_CONSTRUCTION_S, _MAX_CONSTRUCTION_BYTES = 1.0, 64 * MIB
# A list is only a log if this many more entries for one row do not change that row's output.
_LOG_TEST_CALL_COUNT = 32


class CurrentAttempt(Struct, gc=False):
    attempt_id: int
    position: int
    # It is a control or a replay, whose output is not committed.
    is_control: bool


class StageInstances:
    """A stage function that loses no row to the state that a repeated row or a control has left.

    If calls have added items to the collections of its main instance, a control and a row that it
    has had before go to a temporary instance. A new instance gets one row twice, which shows the
    collections that are only caches. Those are then ignored, so a model is not loaded per failure.
    """

    def __init__(
        self,
        construct_instance: Callable[[], Callable[[Row], Any]],
        get_attempt: Callable[[], CurrentAttempt],
        begin_step: Callable[[], None],
        *,
        has_resources: bool,
    ) -> None:
        self._construct_instance = construct_instance
        self._get_attempt = get_attempt
        self._begin_step = begin_step
        self._attempt = get_attempt()
        self._cache_indexes: set[int] = set()
        start_s, start_bytes = time.monotonic(), _read_resident_bytes()
        self._main = self._current = _Instance(construct_instance())
        self._is_large = (
            has_resources
            or time.monotonic() > start_s + _MAX_CONSTRUCTION_S
            or _read_resident_bytes() > start_bytes + _MAX_CONSTRUCTION_BYTES
        )
        self._item_count_before_call = 0
        self._is_repeated_call = self._has_failed_cache_test = False

    def call_function(self, row: Row) -> Any:
        if not self._main.collections:
            self._current = self._main  # This frees a temporary instance.
            return self._main.function(row)
        if self._main.has_recorded_twice:
            self._replace_main()
        if (attempt := self._get_attempt()) != self._attempt or self._current.has_recorded_twice:
            self._begin_attempt(attempt)
        is_repeated, self._is_repeated_call = self._is_repeated_call, False
        if not (is_repeated and self._current.has_state):
            return self._call_instance(self._current, row)
        # A failed call can also record its row in a full deque or a nested set, at the same count.
        if self._current.count_items() == self._item_count_before_call:
            original_row = copy_values(row)
            if not _is_empty(result := self._current.function(row)) or original_row is None:
                return result
            row.clear()
            row.update(original_row)
        return self._call_instance(self._create_temporary(), row)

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
        self._current.record_attempt(attempt)
        self._attempt = attempt

    def _call_instance(self, instance: "_Instance", row: Row) -> Any:
        if instance is self._current:
            self._item_count_before_call = instance.count_items()
        if not instance.needs_cache_test or (row_copy := copy_values(row)) is None:
            return instance.function(row)
        test_caches = partial(self._test_caches, instance, instance.measure_sizes(), row_copy)
        if isinstance(result := instance.function(row), Iterator):
            return _iterate_with_checksums(result, test_caches)
        test_caches([] if _is_empty(result) else [_compute_checksum(result)])
        return result

    def _test_caches(
        self, instance: "_Instance", sizes: dict[int, int], row: Row, checksums: list[object]
    ) -> None:
        """Repeat a call. If output and items are the same, it has only added to caches."""
        if not checksums:
            return
        instance.needs_cache_test = False
        items, repeated_checksums = instance.list_items(), self._repeat_call(instance, row)
        # After an exception, the next new instance is tested.
        self._has_failed_cache_test |= repeated_checksums not in (None, checksums)
        grown_indexes = dict(sizes.items() - instance.measure_sizes().items())
        if list(map(id, items)) != list(map(id, instance.list_items())):
            instance.has_recorded_twice = True
            log_indexes = [
                index
                for index in grown_indexes
                if isinstance(instance.collections[index], list | deque)
            ]
            call_count = _LOG_TEST_CALL_COUNT if log_indexes else 0
            outputs = (self._repeat_call(instance, row) for _ in range(call_count))
            last_checksums = next((item for item in outputs if item != checksums), checksums)
            self._has_failed_cache_test |= not call_count or last_checksums not in (None, checksums)
            if last_checksums == checksums:
                self._cache_indexes.update(log_indexes)
        elif repeated_checksums == checksums:
            self._cache_indexes.update(grown_indexes)
            for live_instance in (self._main, self._current):
                live_instance.ignore_collections(self._cache_indexes)

    def _repeat_call(self, instance: "_Instance", row: Row) -> list[object] | None:
        """Return the checksums of the output for a copy of `row`, or None if the call raises."""
        checksums = []
        with suppress(Exception):
            self._begin_step()
            result = instance.function(copy_values(row) or row)
            for value in result if isinstance(result, Iterator) else [result]:
                checksums.append(_compute_checksum(value))
                self._begin_step()
            return checksums
        return None

    def _create_instance(self) -> "_Instance":
        instance = _Instance(self._construct_instance())
        instance.needs_cache_test = not self._has_failed_cache_test
        instance.ignore_collections(self._cache_indexes)
        return instance

    def _create_temporary(self) -> "_Instance":
        return self._replace_main() if self._is_large else self._create_instance()

    def _replace_main(self) -> "_Instance":
        # This frees the previous instance. If the constructor raises, the next call tries it again.
        self._main = self._current = _Instance(lambda row: self._replace_main().function(row))
        self._main.collections.clear()
        gc.collect()
        self._main = self._current = self._create_instance()
        self._main.record_attempt(self._get_attempt())
        return self._main


class _Instance:
    def __init__(self, function: Callable[[Row], Any]) -> None:
        self.function = function
        # A collection has the same index in each instance of the stage.
        self.collections = dict(enumerate(_find_collections(function)))
        self.positions, self.attempt_ids = BitMap(), BitMap64()
        self.needs_cache_test = self.has_recorded_twice = False
        self._initial_sizes = self.measure_sizes()

    @property
    def has_state(self) -> bool:
        return not self.measure_sizes().items() <= self._initial_sizes.items()

    def measure_sizes(self) -> dict[int, int]:
        return {index: len(collection) for index, collection in self.collections.items()}

    def count_items(self) -> int:
        return sum(map(len, self.collections.values()))

    def list_items(self) -> list[object]:
        """Return the items of the collections, and those of the containers among these items."""
        items = gc.get_referents(*self.collections.values())
        return items + gc.get_referents(*items)

    def ignore_collections(self, indexes: set[int]) -> None:
        for index in indexes:
            self.collections.pop(index, None)

    def record_attempt(self, attempt: CurrentAttempt) -> None:
        self.positions.add(attempt.position)
        self.attempt_ids.add(attempt.attempt_id)


def _is_empty(result: object) -> bool:
    """Return whether a filter or a flat_map that returns `result` has no output row."""
    return isinstance(result, int | np.bool_ | list | tuple | None) and not result


def _iterate_with_checksums(
    rows: Iterator[Any], handle_checksums: Callable[[list[object]], None]
) -> Iterator[Any]:
    checksums = []
    for row in rows:
        checksums.append(_compute_checksum(row))
        yield row
    handle_checksums(checksums)


def _compute_checksum(value: object) -> object:
    """Return a checksum of `value`, or a unique object if it cannot be pickled."""
    try:
        return zlib.crc32(pickle.dumps(value))
    except Exception:
        return object()


def _read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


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
