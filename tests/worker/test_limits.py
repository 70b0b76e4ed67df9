import math

from headrace.worker.execution.attempts.dataflow import InputLimits
from headrace.worker.planning.limits import AimdLimit


def get_value(limit, now_s):
    limit.handle_tick(now_s)
    return limit.value


def test_lowered_limit_grows_by_its_value_per_period_and_is_then_removed():
    limit = AimdLimit()
    limit.decrease_limit(8, now_s=0, period_s=1)

    assert [get_value(limit, now_s) for now_s in (0.9, 1, 2, 3)] == [8, 16, 24, math.inf]


def test_decreases_within_one_period_do_not_prolong_it():
    limit = AimdLimit()
    for value in (128, 64, 32, 16, 8, 4, 2, 1, 0):
        limit.decrease_limit(value, now_s=0, period_s=1)

    assert (limit.value, get_value(limit, 3)) == (1, math.inf)


def test_size_that_always_fails_is_tried_rarely():
    limit, failure_count = AimdLimit(), 0
    for now_s in range(1000):
        if get_value(limit, now_s) > 8:
            limit.decrease_limit(8, now_s, period_s=1)
            failure_count += 1

    assert 30 < failure_count < 40


def test_reduced_call_count_of_an_input_starts_shortly_before_the_shortage():
    limits = InputLimits()
    for call_count in (64, 16, 4, 1):
        limits.finished_counts[1] = 1200
        limits.reduce_call_count(1, call_count)

    for row_count, expected_count in [(0, 64), (1071, 64), (1072, 16), (1168, 4), (1192, 1)]:
        limits.finished_counts[1] = row_count
        assert limits.get_call_count(1) == expected_count
