import functools
import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.executor.failures import retries
from headrace.executor.failures.retries import (
    CallRetries,
    RetryBudget,
    RetryingFunction,
    start_generator,
)
from headrace.protocol.messages.executor import RunTask
from headrace.storage.failures import StoreAccessError


class VirtualClock:
    def __init__(self):
        self.now_s = 0.0
        # Each copy of a row takes 0.1 ms.
        self.thread_time = functools.partial(next, itertools.count(step=1e-4))

    def monotonic(self):
        return self.now_s

    time = monotonic

    def sleep(self, duration_s):
        self.now_s += duration_s


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(retries, "time", virtual_clock := VirtualClock())
    return virtual_clock


def wrap_function(function, clock, *, has_other_rows=True, is_healthy=True, **task_fields):
    budget = RetryBudget(get_attempt_id=lambda: 1, is_evidence=lambda *_: is_healthy)
    budget.begin_task(RunTask(0, [], 1, **task_fields))
    retrying = RetryingFunction(function, budget, clock.sleep, has_other_rows=has_other_rows)
    return retrying.call_function


def raise_error(row, error_type=ConnectionError):
    raise error_type


def create_mutating_function(failed_indexes):
    call_indexes = itertools.count()

    def increment_total(row):
        row["total"] += 1
        if next(call_indexes) in failed_indexes:
            raise KeyError("transient")
        return row["total"]

    return increment_total


def call_until_failure(clock, create_total, call_s=0, **task_fields):
    """Return the result of the hundredth call, whose first two tries fail."""
    increment_total = create_mutating_function([99, 100])

    def call_stage(row):
        clock.sleep(call_s)
        return increment_total(row)

    function = wrap_function(call_stage, clock, **task_fields)
    return [function({"total": create_total()}) for _ in range(100)][-1]


def test_call_is_repeated_with_an_unmodified_row(clock):
    assert call_until_failure(clock, lambda: 0) == 1
    assert call_until_failure(clock, lambda: np.zeros(1), call_s=0.02) == 1
    assert call_until_failure(clock, lambda: np.zeros(1), is_retry=True) == 1


def test_fast_call_is_not_repeated_with_an_array_that_it_may_have_modified(clock):
    with pytest.raises(KeyError):
        call_until_failure(clock, lambda: np.zeros(1))


def test_generator_is_repeated_up_to_its_first_row(clock):
    increment_total = create_mutating_function([0, 1])

    def generate_rows(row):
        yield increment_total(row)
        yield 2

    function = wrap_function(
        functools.partial(start_generator, generate_rows, RetryBudget(), lambda: None), clock
    )

    assert list(function({"total": 0})) == [1, 2]


def test_generator_of_a_restarted_input_is_repeated_after_its_first_rows(clock):
    increment_total, budget = create_mutating_function([1]), RetryBudget()
    budget.begin_task(RunTask(0, [], 1, is_retry=True))

    def generate_rows(row):
        for _ in range(3):
            increment_total(row)
            yield row

    start = functools.partial(start_generator, generate_rows, budget, lambda: None)

    assert [row["total"] for row in wrap_function(start, clock)({"total": 0})] == [1, 2, 3]


def test_call_is_not_repeated_with_a_generator_that_it_has_consumed(clock):
    def count_frames(row):
        if list(row["frames"]):
            raise ConnectionError

    with pytest.raises(ConnectionError):
        wrap_function(count_frames, clock, is_retry=True)({"frames": (i for i in range(3))})


@pytest.mark.parametrize("error_type", [MediaError, StoreAccessError])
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

    function = wrap_function(call_service, clock, retry_timeouts_s={1: 70})
    for _ in range(1000):
        function({})

    assert clock.now_s == pytest.approx(9 * 60, abs=1)


def test_only_row_of_an_input_does_not_wait_out_an_outage(clock):
    options = {"has_other_rows": False, "retry_timeouts_s": {1: 70}}

    with pytest.raises(ConnectionError):
        wrap_function(raise_error, clock, **options)({})

    assert clock.now_s < 3


@pytest.mark.parametrize(
    ("options", "expected_s"),
    [
        pytest.param({"retry_timeouts_s": {1: 12}}, 12, id="own_attempt"),
        pytest.param({"retry_timeouts_s": {2: 12}}, 0, id="other_attempt"),
        pytest.param({"retry_timeouts_s": {1: 12}, "is_healthy": False}, 0, id="broken_executor"),
        pytest.param({"has_transient_errors": True}, 0, id="no_timeout"),
    ],
)
def test_call_waits_only_for_the_timeout_of_its_attempt(clock, options, expected_s):
    with pytest.raises(ConnectionError):
        wrap_function(raise_error, clock, **options)({})

    assert clock.now_s == pytest.approx(expected_s, abs=1)


def test_row_of_a_repeated_call_is_reported_once_such_an_error_has_passed(clock):
    budget, error = RetryBudget(), KeyError()
    assert budget.select_row_key(error, 7) == 0

    RetryingFunction(
        create_mutating_function([0]), budget, clock.sleep, has_other_rows=True
    ).call_function({"total": 0})

    assert (budget.select_row_key(error, 7), budget.select_row_key(ValueError(), 7)) == (7, 0)


def test_call_waits_for_the_next_window_after_concurrent_calls_have_used_one():
    """Windows of 20 s begin at 7 s and 27 s, and the attempt may wait for 17 s."""
    now_s = 0.0
    budget = RetryBudget(clock=SimpleNamespace(monotonic=lambda: now_s, time=lambda: now_s))
    budget.begin_task(RunTask(0, [], 1, retry_timeouts_s={0: 17.0}))
    first, second = (CallRetries(budget, has_other_rows=True, attempt_id=0) for _ in range(2))
    first.plan_retry(ConnectionError())

    for now_s in range(27):
        if now_s == 7:
            first.record_success()
        assert second.plan_retry(ConnectionError()) is not None


@pytest.mark.parametrize(("has_recovered", "expected_count"), [(False, 1), (True, 5)])
def test_call_that_times_out_is_repeated_once_until_that_has_helped(
    clock, has_recovered, expected_count
):
    budget = RetryBudget()
    budget.buckets["TimeoutError"].has_recovered = has_recovered
    call_retries = CallRetries(budget, has_other_rows=True)

    while call_retries.plan_retry(TimeoutError(), is_timed_out=True) is not None:
        clock.sleep(20)

    assert call_retries.retry_count == expected_count
