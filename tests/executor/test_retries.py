import functools
import itertools

import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.executor import retries
from headrace.executor.retries import RetryBudget, add_retries, start_generator
from headrace.protocol.executor import RunTask


class VirtualClock:
    def __init__(self):
        self.now_s = 0.0

    def monotonic(self):
        return self.now_s

    def sleep(self, duration_s):
        self.now_s += duration_s


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(retries, "time", virtual_clock := VirtualClock())
    return virtual_clock


def wrap_function(function, clock, *, has_other_rows=True, **task_fields):
    budget = RetryBudget()
    budget.begin_task(RunTask(0, [], 1, **task_fields), uses_network=False)
    return add_retries(function, budget, clock.sleep, has_other_rows=has_other_rows)


def raise_error(row, error_type=ConnectionError):
    raise error_type


def create_mutating_function(failure_count):
    call_indexes = itertools.count()

    def increment_total(row):
        row["total"] += 1
        if next(call_indexes) < failure_count:
            raise KeyError("transient")
        return row["total"]

    return increment_total


@pytest.mark.parametrize(("total", "is_retry"), [(0, False), (np.zeros(1), True)])
def test_call_is_repeated_with_an_unmodified_row(clock, total, is_retry):
    function = wrap_function(create_mutating_function(2), clock, is_retry=is_retry)

    assert function({"total": total}) == 1


def test_call_is_not_repeated_with_an_array_that_it_may_have_modified(clock):
    with pytest.raises(KeyError):
        wrap_function(create_mutating_function(1), clock)({"total": np.zeros(1)})


def test_generator_is_repeated_up_to_its_first_row(clock):
    increment_total = create_mutating_function(2)

    def generate_rows(row):
        yield increment_total(row)
        yield 2

    function = wrap_function(functools.partial(start_generator, generate_rows), clock)

    assert list(function({"total": 0})) == [1, 2]


@pytest.mark.parametrize("error_type", [MediaError, MemoryError])
def test_error_that_cannot_be_transient_is_not_repeated(clock, error_type):
    with pytest.raises(error_type):
        wrap_function(functools.partial(raise_error, error_type=error_type), clock)({})

    assert clock.now_s == 0


def test_retries_that_never_help_take_a_twentieth_of_the_time_and_are_never_disabled(clock):
    function, work_s = wrap_function(raise_error, clock), 0

    for _ in range(10_000):
        clock.sleep(0.01)
        work_s += 0.01
        with pytest.raises(ConnectionError):
            function({})

    assert 1 - work_s / clock.now_s == pytest.approx(0.05, abs=0.005)


def test_rows_of_a_long_input_outlast_every_window_of_a_known_quota(clock):
    call_counts = {}

    def call_service(row):
        window_index = clock.now_s // 60
        if call_counts.setdefault(window_index, 0) == 100:
            raise ConnectionError
        call_counts[window_index] += 1

    function = wrap_function(call_service, clock, transient_errors={"ConnectionError": 35})
    for _ in range(1000):
        function({})

    assert clock.now_s == pytest.approx(9 * 60, abs=1)


def test_only_row_of_an_input_does_not_wait_out_an_outage(clock):
    options = {"has_other_rows": False, "transient_errors": {"ConnectionError": 35}}

    with pytest.raises(ConnectionError):
        wrap_function(raise_error, clock, **options)({})

    assert clock.now_s < 3
