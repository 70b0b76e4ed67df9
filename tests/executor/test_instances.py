"""Which instance of a stage gets a repeated row, and how often the stage is constructed."""

import mmap
import weakref
from collections import Counter, deque

import pytest

from headrace.executor.instances import CurrentAttempt, StageInstances
from headrace.units import MIB


class CachingFilter:
    def __init__(self, failure_counts):
        self.counts = Counter()
        self.take_failure = failure_counts.take_failure

    def __call__(self, row):
        is_kept = self.record_key(row["key"])
        if self.take_failure():
            raise ConnectionError
        return is_kept

    def record_key(self, key):
        self.counts[key] = 1
        return True


class CachingGenerator(CachingFilter):
    def __call__(self, row):
        yield from [row] * super().__call__(row)


class Deduplicator(CachingFilter):
    def record_key(self, key):
        return key not in self.counts and super().record_key(key)


class NestedDeduplicator(CachingFilter):
    def record_key(self, key):
        recent_keys = self.counts.setdefault("label", deque(maxlen=1))
        is_new = key not in recent_keys
        recent_keys.append(key)
        return is_new


class PartialDeduplicator(CachingFilter):
    """Caches all keys, and deduplicates those from 2 on."""

    def __init__(self, failure_counts):
        super().__init__(failure_counts)
        self.seen_keys = set()

    def record_key(self, key):
        is_new = key not in self.seen_keys
        if key >= 2:
            self.seen_keys.add(key)
        return super().record_key(key) and is_new


class CountLimiter(CachingFilter):
    def record_key(self, key):
        self.counts[key] += 1
        return self.counts[key] <= 3


class StageDriver:
    def __init__(self, stage_class, *, has_resources):
        self.references, self.max_instance_count, self.failure_count = [], 0, 0

        class FailureCounts:  # The search for collections does not enter a class.
            @classmethod
            def take_failure(cls):
                cls.driver.failure_count -= 1
                return cls.driver.failure_count >= 0

        def construct_instance():
            instance = stage_class(FailureCounts)
            self.references.append(weakref.ref(instance))
            instance_count = sum(reference() is not None for reference in self.references)
            self.max_instance_count = max(self.max_instance_count, instance_count)
            return instance

        FailureCounts.driver, attempt = self, CurrentAttempt(1, 0, False)
        self.instances = StageInstances(
            construct_instance, lambda: attempt, lambda: None, has_resources=has_resources
        )

    def count_output_rows(self, key, failure_count=0):
        self.failure_count = failure_count
        while True:
            try:
                result = self.instances.call_function({"key": key})
                return result if isinstance(result, bool) else len(list(result))
            except ConnectionError:
                self.instances.expect_repeated_call()


@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize("stage_class", [CachingFilter, CachingGenerator])
def test_stage_with_a_cache_is_constructed_again_only_once(stage_class, has_resources):
    driver = StageDriver(stage_class, has_resources=has_resources)

    assert [driver.count_output_rows(key, key % 2) for key in range(20)] == [1] * 20
    assert len(driver.references) == 2


@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize("stage_class", [Deduplicator, NestedDeduplicator, PartialDeduplicator])
def test_deduplicator_keeps_a_row_that_fails_repeatedly(stage_class, has_resources):
    driver = StageDriver(stage_class, has_resources=has_resources)

    assert [driver.count_output_rows(key, 2 * (key % 2)) for key in range(4)] == [1] * 4


@pytest.mark.parametrize("has_resources", [False, True])
def test_limit_per_key_counts_no_row_twice(has_resources):
    driver = StageDriver(CountLimiter, has_resources=has_resources)
    calls = [(0, 1), (0, 0), (0, 0), (1, 0), (1, 0), (1, 0), (2, 1), (2, 0), (2, 0)]

    assert [driver.count_output_rows(*call) for call in calls] == [1] * 9


def test_large_instance_is_freed_before_the_next_is_constructed():
    class LargeDeduplicator(Deduplicator):
        def __init__(self, failure_counts):
            super().__init__(failure_counts)
            self.weights = mmap.mmap(-1, 96 * MIB, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)

    driver = StageDriver(LargeDeduplicator, has_resources=False)

    assert driver.count_output_rows(0, failure_count=1) == 1
    assert driver.max_instance_count == 1


class LoggingFilter(CachingFilter):
    def __init__(self, failure_counts):
        super().__init__(failure_counts)
        self.keys = []

    def record_key(self, key):
        self.keys.append(key)
        return super().record_key(key)


def test_model_with_a_log_and_a_cache_is_not_loaded_for_each_failure():
    driver = StageDriver(LoggingFilter, has_resources=True)

    assert [driver.count_output_rows(key, key % 2) for key in range(20)] == [1] * 20
    assert len(driver.references) == 3


def test_limit_on_the_entries_of_a_list_counts_no_row_twice():
    class EntryLimiter(LoggingFilter):
        def record_key(self, key):
            return super().record_key(key) and self.keys.count(key) <= 3

    driver = StageDriver(EntryLimiter, has_resources=True)

    assert [driver.count_output_rows(index // 3, index % 3 == 0) for index in range(9)] == [1] * 9
