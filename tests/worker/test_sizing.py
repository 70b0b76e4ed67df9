import random

import pytest

from headrace.worker.planning.sizing import BatchSizer, TaskSizer


def run_calls(sizer, *, overhead_s=0.0, row_s, may_grow=True, horizon_s=20.0, noise=0.0):
    rng = random.Random(0)
    for _ in range(100):
        rows = sizer.compute_rows(target_s=0.1, max_target_rows=10_000, horizon_s=horizon_s)
        busy_s = (overhead_s + rows * row_s) * (1 + noise * rng.random())
        sizer.record_task(rows, busy_s, may_grow=may_grow)
    return rows


@pytest.mark.parametrize("sizer", [TaskSizer(), BatchSizer(None, 600)], ids=["rows", "batches"])
def test_size_follows_the_cost_of_a_row_in_both_directions(sizer):
    assert run_calls(sizer, row_s=1e-4) == pytest.approx(1000, abs=1)
    assert run_calls(sizer, row_s=1.0) == 1
    assert run_calls(sizer, row_s=1e-3) == pytest.approx(100, abs=1)


def test_noise_is_not_mistaken_for_a_cost_per_call():
    assert run_calls(BatchSizer(None, 600), row_s=0.005, noise=0.3) <= 20


@pytest.mark.parametrize(("horizon_s", "max_overhead_share"), [(20, 0.025), (3600, 0.006)])
def test_batches_grow_until_the_cost_per_call_is_amortized(horizon_s, max_overhead_share):
    rows = run_calls(BatchSizer(None, 600), overhead_s=0.02, row_s=0.001, horizon_s=horizon_s)

    assert 0.02 / (0.02 + rows * 0.001) < max_overhead_share


def test_batches_grow_when_the_cost_per_call_is_seconds():
    assert run_calls(BatchSizer(None, 600), overhead_s=5, row_s=0.001) > 1000


@pytest.mark.parametrize(
    ("sizer", "may_grow", "expected_rows"),
    [
        (BatchSizer(24, timeout_s=600), True, 24),
        (BatchSizer(None, timeout_s=1), True, pytest.approx(150, abs=1)),
        (BatchSizer(None, timeout_s=600), False, 1),
    ],
)
def test_batch_size_timeout_and_memory_limit_growth(sizer, may_grow, expected_rows):
    assert run_calls(sizer, overhead_s=0.1, row_s=0.001, may_grow=may_grow) == expected_rows


def test_row_that_takes_most_of_the_timeout_is_never_batched():
    sizer = BatchSizer(None, timeout_s=1)
    for _ in range(10):
        sizer.record_task(1, 0.7, may_grow=True)
        assert sizer.compute_rows(target_s=0.1, max_target_rows=100, horizon_s=20) == 1


def test_halved_batch_grows_back_only_after_a_delay():
    sizer = BatchSizer(64, 600)
    run_calls(sizer, row_s=1e-4)

    sizer.halve_batch(64, now_s=0)
    assert run_calls(sizer, row_s=1e-4) == 32

    sizer.handle_tick(now_s=60)
    assert run_calls(sizer, row_s=1e-4) == 64
