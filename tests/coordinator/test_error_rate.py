"""A job that `max_error_rate` has stopped is submitted again unchanged."""

import pytest
from pyroaring import BitMap

from tests.support.coordinator_harness import start_cluster
from tests.support.expected_failures import build_xfail_param


def run_job(cluster, invalid_positions):
    while not cluster.get_status().has_ended:
        positions = BitMap(cluster.request_lease("a", 500))
        if valid_positions := positions - invalid_positions:
            cluster.report_bundle("a", valid_positions)
        for _ in range(10):
            cluster.fail_held_inputs("a", kind="invalid")
            cluster.advance_time(0.1)
    return cluster.get_status()


@pytest.mark.parametrize(
    ("input_count", "invalid_range"),
    [
        (60_000, range(20_000)),
        build_xfail_param(5000, range(3000, 4500), reason="earlier jobs' entries do not count"),
    ],
)
def test_stopped_job_stops_again(input_count, invalid_range):
    cluster = start_cluster(input_count, "a", max_error_rate=0.25)

    for _ in range(3):
        assert "exceeds max_error_rate=0.25" in run_job(cluster, BitMap(invalid_range)).message
        cluster.resubmit_job(max_error_rate=0.25)
