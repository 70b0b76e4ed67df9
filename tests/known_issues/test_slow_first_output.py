"""A first output that emits no row for `OUTAGE_TIMEOUT_S` looks like an outage."""

import pytest

from tests.coordinator.test_outage_timeout import SLOW_INPUT_S, SlowWorker, run_worker
from tests.coordinator.test_rounds import assert_entries
from tests.support.coordinator_harness import start_cluster


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only rows delay the stop")
def test_first_output_may_take_one_call_that_is_longer_than_the_outage_timeout():
    cluster = start_cluster(41, "a")

    run_worker(SlowWorker(cluster, SLOW_INPUT_S, row_rate=0), 10 * SLOW_INPUT_S)

    assert_entries(cluster, range(1, 41))
