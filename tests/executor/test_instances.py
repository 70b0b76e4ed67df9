"""Which instance of a stage gets a repeated row, and how often the stage is constructed."""

import contextlib
import importlib
import mmap
import sys
import threading
import weakref
from collections import Counter, deque

import numpy as np
import pytest

import headrace as hr
from headrace.executor.instances import (
    CurrentAttempt,
    StageInstance,
    StageInstances,
    StaleExecutorError,
)
from headrace.executor.retries import RetryBudget
from headrace.executor.stages import StageChain
from headrace.pipeline.local_modules import is_library_module
from headrace.pipeline.preview import _unpickle_classes_as_copies
from headrace.units import MIB

SEEN_KEYS = set()


class CachingFilter:
    def __init__(self):
        self.counts = Counter()

    def __call__(self, row):
        self.counts[row["key"]] = 1
        return True


class CachingGenerator(CachingFilter):
    def __call__(self, row):
        yield from [row] * super().__call__(row)


class LoggingFilter(CachingFilter):
    def __call__(self, row):
        self.counts.setdefault("log", []).append(row["key"])
        return super().__call__(row)


class Deduplicator(CachingFilter):
    def __call__(self, row):
        return row["key"] not in self.counts and super().__call__(row)


class NestedDeduplicator(CachingFilter):
    def __call__(self, row):
        recent_keys = self.counts.setdefault("label", deque(maxlen=1))
        is_new = row["key"] not in recent_keys
        recent_keys.append(row["key"])
        return is_new


class PartialDeduplicator(Deduplicator):
    """Always keeps the first frame, so its set looks like a cache in a call with that frame."""

    def __call__(self, row):
        return super().__call__(row) or row["key"] % 10 == 0


class ClassAttributeDeduplicator:
    seen_keys = set()  # noqa: RUF012

    def __call__(self, row):
        return row["key"] not in self.seen_keys and not self.seen_keys.add(row["key"])


class LazyClassAttributeDeduplicator:
    def __call__(self, row):
        seen_keys = getattr(type(self), "seen_keys", frozenset())
        type(self).seen_keys = seen_keys | {row["key"]}
        return row["key"] not in seen_keys


class ScriptVariableDeduplicator:
    def __call__(self, row):
        return row["key"] not in SEEN_KEYS and not SEEN_KEYS.add(row["key"])


class BitmaskDeduplicator:
    bits = 0

    def __call__(self, row):
        previous_bits, self.bits = self.bits, self.bits | 1 << row["key"]
        return self.bits != previous_bits


class CountLimiter(CachingFilter):
    def __call__(self, row):
        self.counts[row["key"]] += 1
        return self.counts[row["key"]] <= 3


class EntryLimiter:
    def __init__(self):
        self.keys = []

    def __call__(self, row):
        self.keys.append(row["key"])
        return self.keys.count(row["key"]) <= 3


DEDUPLICATORS = [
    Deduplicator,
    NestedDeduplicator,
    PartialDeduplicator,
    ClassAttributeDeduplicator,
    LazyClassAttributeDeduplicator,
    ScriptVariableDeduplicator,
    BitmaskDeduplicator,
]


class StageDriver:
    def __init__(self, stage_class, *, has_resources):
        self.references, self.max_instance_count = [], 0

        def create_instance(_is_main):
            instance = stage_class()
            self.references.append(weakref.ref(instance))
            instance_count = sum(reference() is not None for reference in self.references)
            self.max_instance_count = max(self.max_instance_count, instance_count)
            return StageInstance(instance)

        attempt = CurrentAttempt(1, 0, False)
        self.instances = StageInstances(
            create_instance, lambda: attempt, has_resources=has_resources
        )

    def count_output_rows(self, key, failure_count=0):
        """The stage records the row in each call, also in those that count as failed."""
        for _ in range(failure_count):
            self.call_stage(key)
            self.instances.expect_repeated_call()
        return self.call_stage(key)

    def call_stage(self, key):
        result = self.instances.call_function({"key": key})
        return result if isinstance(result, bool) else len(list(result))


@contextlib.contextmanager
def open_chain(build_stages):
    """Yield a function that passes one attempt through fused stages, and returns the rows."""
    spec = build_stages(hr.from_items([0])).write_delta("table").build_job_spec()
    with _unpickle_classes_as_copies():
        chain = StageChain(spec.stages[:-1], retry_budget=RetryBudget())

        def run_attempt(attempt_id, position, keys, *, is_control=False):
            chain.attempt = CurrentAttempt(attempt_id, position, is_control)
            return [row["key"] for row in chain.transform_rows({"key": key} for key in keys)]

        yield run_attempt


@pytest.mark.slow
@pytest.mark.parametrize("resources", [None, {"gpu": 1}])
@pytest.mark.parametrize("stage_class", DEDUPLICATORS)
def test_restarted_input_and_control_lose_no_row(stage_class, resources):
    with open_chain(lambda rows: rows.filter(stage_class, resources=resources)) as run_attempt:
        assert run_attempt(1, 0, [0, 1, 1, 2]) == [0, 1, 2]
        assert run_attempt(2, 0, [0, 1, 1, 2]) == [0, 1, 2]
        assert run_attempt(3, 0, [2, 0, 1]) == [2, 0, 1]
        assert run_attempt(4, 7, [1, 71], is_control=True) == [1, 71]
        assert run_attempt(5, 1, [71, 11]) == [71, 11]


@pytest.mark.parametrize("stage_class", DEDUPLICATORS)
def test_main_instance_keeps_its_state_during_a_control(stage_class):
    with open_chain(lambda rows: rows.filter(stage_class)) as run_attempt:
        run_attempt(1, 0, [1])
        run_attempt(2, 7, [71], is_control=True)

        assert run_attempt(3, 1, [1, 71]) == [71]


def test_fused_stages_keep_the_class_attributes_that_their_constructors_set():
    class Scaler:
        factors = {}  # noqa: RUF012

        def __init__(self, name, factor):
            self.name, self.factors[name] = name, factor

        def __call__(self, row):
            row["key"] *= self.factors.get(self.name, 1)
            return True

    def build_stages(rows):
        rows = rows.filter(Scaler, fn_constructor_args=("first", 2))
        return rows.filter(Scaler, fn_constructor_args=("second", 3))

    with open_chain(build_stages) as run_attempt:
        assert [run_attempt(attempt_id, 0, [1, 2]) for attempt_id in (1, 2)] == [[6, 12]] * 2
    assert build_stages(hr.from_items([{"key": 1}])).take()[0]["key"] == 6


@pytest.mark.slow
@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize("stage_class", [CachingFilter, CachingGenerator, LoggingFilter])
def test_stage_is_constructed_again_only_for_a_repeated_call(stage_class, has_resources):
    driver = StageDriver(stage_class, has_resources=has_resources)

    assert [driver.count_output_rows(key, key % 2) for key in range(20)] == [1] * 20
    assert len(driver.references) == 11
    assert driver.max_instance_count == (1 if has_resources else 2)


def test_model_with_a_log_and_a_cache_in_a_map_is_not_loaded_for_each_failure(tmp_path):
    class Model(LoggingFilter):
        def __init__(self):
            super().__init__()
            (tmp_path / "loaded").touch(exist_ok=False)

        def __call__(self, row):
            super().__call__(row)
            if row["key"] % 2 and self.counts["log"].count(row["key"]) == 1:
                raise ConnectionError
            return row

    with open_chain(lambda rows: rows.flat_map(lambda row: [row]).map(Model)) as run_attempt:
        assert run_attempt(1, 0, range(20)) == list(range(20))


@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize(
    "stage_class", [Deduplicator, NestedDeduplicator, PartialDeduplicator, BitmaskDeduplicator]
)
def test_deduplicator_keeps_a_row_that_fails_repeatedly(stage_class, has_resources):
    driver = StageDriver(stage_class, has_resources=has_resources)

    assert [driver.count_output_rows(key, 2 * (key % 2)) for key in range(4)] == [1] * 4


@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize("stage_class", [CountLimiter, EntryLimiter])
def test_limit_per_key_counts_no_row_twice(stage_class, has_resources):
    driver = StageDriver(stage_class, has_resources=has_resources)
    calls = [(0, 1), (0, 0), (0, 0), (1, 0), (1, 0), (1, 0), (2, 1), (2, 0), (2, 0)]

    assert [driver.count_output_rows(*call) for call in calls] == [1] * 9


def test_alternating_segments_of_controls_and_inputs_construct_no_instance():
    instances, attempts = [], []

    def create_instance(_is_main):
        instances.append(Deduplicator())
        return StageInstance(instances[-1])

    stage = StageInstances(create_instance, lambda: attempts[-1], has_resources=True)
    for index in range(10):
        for position in range(3):
            attempts.append(CurrentAttempt(1 + position, position, position > 0, not index))
            assert stage.call_function({"key": (position, index)})

    assert len(instances) == 3


def test_large_instance_is_freed_before_the_next_is_constructed():
    class LargeDeduplicator(Deduplicator):
        def __init__(self):
            super().__init__()
            self.weights = mmap.mmap(-1, 96 * MIB, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)

    driver = StageDriver(LargeDeduplicator, has_resources=False)

    assert driver.count_output_rows(0, failure_count=1) == 1
    assert driver.max_instance_count == 1


def test_instance_that_loads_its_model_in_a_call_is_freed_before_the_next_is_constructed():
    class LazyDeduplicator(Deduplicator):
        def __call__(self, row):
            self.weights = mmap.mmap(-1, 96 * MIB, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
            return super().__call__(row)

    driver = StageDriver(LazyDeduplicator, has_resources=False)

    assert driver.count_output_rows(0, failure_count=1) == 1
    assert driver.max_instance_count == 1


@pytest.mark.parametrize("resources", [None, {"gpu": 1}])
def test_model_whose_calls_change_nothing_is_loaded_once(tmp_path, monkeypatch, resources):
    class Model:
        def __init__(self):
            (tmp_path / "loaded").touch(exist_ok=False)
            self.weights, self.lock = np.arange(20).reshape(4, 5).T, threading.Lock()

        def __call__(self, row):
            if not (path := tmp_path / str(row["key"])).exists():
                path.touch()
                raise ConnectionError
            return row["key"] in self.weights[0]

    def build_stages(rows):
        return rows.flat_map(lambda row: [row]).filter(Model, resources=resources)

    monkeypatch.setattr("headrace.executor.instances._MAX_CONSTRUCTION_S", 1e9 if resources else -1)
    with open_chain(build_stages) as run_attempt:
        for attempt_id in range(1, 5):
            actual = run_attempt(attempt_id, 0, range(20), is_control=attempt_id == 3)
            assert actual == [0, 5, 10, 15]


LOCAL_MODULE = """
SEEN_KEYS, LAST_KEY = set(), None
class ClassAttribute:
    counts = {}
    def __call__(self, row):
        self.counts[row["key"]] = self.counts.get(row["key"], 0) + 1
        return self.counts[row["key"]] == 1
def check_variable(row):
    return row["key"] not in SEEN_KEYS and not SEEN_KEYS.add(row["key"])
LABELS, IS_LOADED = set(), False
def check_label(row):
    global IS_LOADED
    if not IS_LOADED:
        LABELS.update([1])
        LABELS.add(2)
        IS_LOADED = True
    return row["key"] in LABELS
def check_last_key(row):
    global LAST_KEY
    previous_key, LAST_KEY = LAST_KEY, row["key"]
    return previous_key != LAST_KEY
"""


@pytest.fixture
def module(tmp_path, monkeypatch):
    (tmp_path / "local_filters.py").write_text(LOCAL_MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "local_filters", raising=False)
    return importlib.import_module("local_filters")


@pytest.mark.parametrize("resources", [None, {"gpu": 1}])
def test_lazily_loaded_data_of_a_local_module_is_kept(module, resources):
    with open_chain(lambda rows: rows.filter(module.check_label, resources=resources)) as run:
        assert run(1, 0, [1, 2, 3]) == [1, 2]
        assert [run(attempt_id, 1, [1, 2, 3]) for attempt_id in (2, 3)] == [[1, 2]] * 2


@pytest.mark.parametrize("name", ["ClassAttribute", "check_variable", "check_last_key"])
def test_input_that_has_changed_a_local_module_needs_a_new_executor(module, name):
    with open_chain(lambda rows: rows.filter(getattr(module, name))) as run:
        assert run(1, 0, [1, 1]) == [1]
        with pytest.raises(StaleExecutorError):
            run(2, 0, [1, 1])


@pytest.mark.parametrize("name", ["ClassAttribute", "check_variable", "check_last_key"])
def test_input_that_has_changed_an_installed_module_needs_a_new_executor(
    tmp_path, monkeypatch, name
):
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "installed_filters.py").write_text(f"import os{LOCAL_MODULE}")
    monkeypatch.syspath_prepend(directory)
    monkeypatch.delitem(sys.modules, "installed_filters", raising=False)
    function = getattr(importlib.import_module("installed_filters"), name)
    assert is_library_module("installed_filters")

    with open_chain(lambda rows: rows.filter(function)) as run:
        assert run(1, 0, [1, 1]) == [1]
        with pytest.raises(StaleExecutorError):
            run(2, 0, [1, 1])
