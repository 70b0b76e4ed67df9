"""More hanging inputs than a worker can run at once."""

import pytest
from msgspec.structs import replace

from tests.support.coordinator_harness import STAGES, start_cluster
from tests.support.expected_failures import build_xfail_param

TIMEOUT_S, HANG_COUNT = 20, 40


@pytest.mark.parametrize(
    "executor_count",
    [HANG_COUNT, build_xfail_param(8, reason="a timeout expires while other hangs are queued")],
)
def test_each_of_many_hanging_inputs_needs_two_timeouts(executor_count):
    stages = [replace(stage, timeout_s=TIMEOUT_S) for stage in STAGES]
    cluster = start_cluster(HANG_COUNT + 1, "a", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    timeout_count = 0

    while not cluster.get_status().has_ended and cluster.time_s < 1000:
        cluster.request_lease("a", HANG_COUNT)
        positions = list(cluster.held["a"])[:executor_count]
        cluster.advance_time(TIMEOUT_S, step_s=2)
        for position in positions:
            cluster.report_failure("a", position, kind="timeout", error_type="TimeoutError")
        timeout_count += len(positions)
        cluster.advance_time(2)

    assert (len(cluster.table.errors), timeout_count) == (HANG_COUNT, 2 * HANG_COUNT)
