"""Invalid inputs that look like valid ones for long."""

import itertools

import pytest
from msgspec.structs import replace

from tests.coordinator.test_base_rate import ChurnCluster
from tests.support.coordinator_harness import STAGES, start_cluster


@pytest.mark.slow
@pytest.mark.xfail(reason="its exposure explains its losses", strict=True, raises=AssertionError)
def test_input_that_kills_its_worker_late_gets_an_entry_under_churn():
    cluster = ChurnCluster(4, 1, input_s=1, fatal_delays_s={0: itertools.repeat(60)})

    cluster.run_job(1000, lifetime_s=60)

    assert list(cluster.harness.table.errors) == [0]


@pytest.mark.xfail(reason="a valid input has had that error", strict=True, raises=AssertionError)
def test_hanging_input_needs_two_timeouts_after_a_transient_hang():
    cluster = start_cluster(3, "a", stages=[replace(stage, timeout_s=60) for stage in STAGES])
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 2)
    cluster.report_failure("a", 1, kind="timeout", error_type="TimeoutError")
    cluster.advance_time(2)
    cluster.report_bundle("a", [1])

    for _ in range(2):
        cluster.advance_time(60, step_s=2)
        cluster.report_failure("a", 2, kind="timeout", error_type="TimeoutError")
    cluster.advance_time(2)

    assert list(cluster.table.errors) == [2]
