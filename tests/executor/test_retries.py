import time

import numpy as np
import pytest

from headrace.executor.retries import RetryingFunction, RetryPolicy


def finish_call(policy, retry_count=0):
    state = policy.begin_call()
    for _ in range(retry_count):
        assert policy.plan_retry(state) is not None
    policy.end_call(state, has_succeeded=True)


def count_retries(policy, between_tries=lambda: None):
    state = policy.begin_call()
    while policy.plan_retry(state) is not None:
        between_tries()
    return state.retry_count


def test_stage_that_has_never_succeeded_retries_only_while_a_first_try_is_open():
    assert count_retries(RetryPolicy()) == 0

    policy = RetryPolicy()
    policy.begin_call()
    assert count_retries(policy) > 0


def test_call_gives_up_soon_unless_other_retries_succeed():
    finish_call(policy := RetryPolicy())

    assert count_retries(policy, lambda: finish_call(policy)) == 4
    assert count_retries(policy, lambda: finish_call(policy, retry_count=1)) == 30


def test_concurrency_falls_while_retries_succeed_and_then_recovers():
    finish_call(policy := RetryPolicy())

    for _ in range(100):
        finish_call(policy, retry_count=1)
    assert policy.limit_concurrency(100) == 50

    for _ in range(1001):
        finish_call(policy)
    assert policy.limit_concurrency(100) == 100


def call_service(row):
    """Modify the row, and fail if the service throttles."""
    time.sleep(0.002)
    row["total"] += 1
    if row["read_status"]() == 429:
        raise ConnectionError("429 Too Many Requests")
    return row["total"].item()


def test_blocking_call_is_repeated_with_an_unmodified_row():
    statuses, delays_s = iter([200, 429, 429, 200]), []
    function = RetryingFunction(call_service, delays_s.append)

    results = [
        function({"total": np.zeros(1), "read_status": lambda: next(statuses)}) for _ in "ab"
    ]

    assert (results, len(delays_s)) == ([1, 1], 2)


def test_blocking_stage_stops_retrying_if_that_never_helps():
    function = RetryingFunction(call_service, (delays_s := []).append)

    for _ in range(10):
        with pytest.raises(ConnectionError):
            function({"total": np.zeros(1), "read_status": lambda: 429})

    assert len(delays_s) <= 8
