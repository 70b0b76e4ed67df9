"""The estimate of a call's cost."""

import random

import pytest

from headrace.worker.planning.batches import CallCost, round_batch_size


def fit_calls(call_s, row_s, noise=0.0):
    rng, cost = random.Random(0), CallCost()
    for row_count in (1, 3, 9, *[27] * 20):
        cost.record_call(row_count, (call_s + row_count * row_s) * (1 + noise * rng.random()))
    return cost


@pytest.mark.parametrize("call_s", [0, 0.02, 5])
def test_cost_per_call_is_separated_from_the_cost_per_row(call_s):
    cost = fit_calls(call_s, 0.001)

    assert (cost.call_s, cost.row_s) == pytest.approx((call_s, 0.001), abs=1e-9)


def test_noise_is_not_mistaken_for_a_cost_per_call():
    assert fit_calls(0, 0.005, noise=0.3).call_s < 0.002


def test_cost_of_a_row_is_followed_in_both_directions():
    cost = CallCost()
    for row_s in (1e-4, 1.0, 1e-3):
        for _ in range(100):
            cost.record_rows(10, 10 * row_s)
        assert cost.row_s == pytest.approx(row_s, rel=0.01)


def test_batches_have_few_sizes_and_lose_at_most_a_third():
    sizes = {rows: round_batch_size(rows, 1000) for rows in range(1, 1001)}

    assert len(set(sizes.values())) == 20
    assert sizes[1000] == 1000
    assert all(2 / 3 * rows < size <= rows for rows, size in sizes.items())
