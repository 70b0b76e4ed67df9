"""`max_error_rate` is a share of all inputs of the job."""

import pytest
from pyroaring import BitMap

from headrace.coordinator.attribution import error_rate
from headrace.coordinator.attribution.error_rate import MINIMUM_OUTCOME_COUNT
from tests.coordinator.test_growing_manifest import RANGE_INPUT_COUNT, GrowingHarness
from tests.support.coordinator_harness import start_cluster
from tests.support.expected_failures import build_xfail_param


def fail_next_inputs(cluster, count):
    cluster.request_lease("a", count)
    for _ in range(10):
        cluster.fail_held_inputs("a", kind="invalid")
        cluster.advance_time(0.1)


@pytest.mark.parametrize("error_count", [100, 300])
def test_invalid_first_inputs_do_not_exceed_the_error_rate_of_the_whole_job(error_count):
    cluster = start_cluster(10 * MINIMUM_OUTCOME_COUNT, "a", max_error_rate=0.2)
    cluster.report_bundle("a", cluster.request_lease("a", MINIMUM_OUTCOME_COUNT - error_count))

    fail_next_inputs(cluster, error_count)
    assert cluster.get_status().state == "running"
    while positions := cluster.request_lease("a", MINIMUM_OUTCOME_COUNT):
        cluster.report_bundle("a", positions)

    assert (cluster.get_status().state, len(cluster.table.errors)) == ("succeeded", error_count)


# The first 111 entries are within the rate of the outcomes so far.
@pytest.mark.parametrize(("max_held_count", "expected_entry_count"), [(10_000, 111), (100, 400)])
def test_job_stops_once_no_success_can_lower_the_rate_enough(
    max_held_count, expected_entry_count, monkeypatch
):
    monkeypatch.setattr(error_rate, "MAX_HELD_COUNT", max_held_count)
    cluster = start_cluster(5000, "a", max_error_rate=0.1)
    cluster.report_bundle("a", cluster.request_lease("a", MINIMUM_OUTCOME_COUNT))
    fail_next_inputs(cluster, 500)
    assert cluster.get_status().state == "running"

    fail_next_inputs(cluster, 1)

    assert "501 of 1501 inputs failed" in cluster.get_status().message
    assert len(cluster.table.errors) == expected_entry_count


@pytest.mark.parametrize(
    ("range_counts", "invalid_count", "expected_state"),
    [
        ([1] * 20, 3, "succeeded"),
        ([1] * 20, 20, "failed"),
        build_xfail_param([20], 3, "succeeded", reason="the rest of an only shard is unknown"),
    ],
)
def test_invalid_first_ranges_count_against_all_shards(
    range_counts, invalid_count, expected_state, monkeypatch
):
    monkeypatch.setattr(error_rate, "MINIMUM_OUTCOME_COUNT", RANGE_INPUT_COUNT)
    cluster, scanned_count = GrowingHarness(range_counts, max_error_rate=0.2), 0
    grants = []

    while not cluster.get_status().has_ended:
        grants += cluster.request_scans("a")
        cluster.report_scan("a", grants.pop(0))
        if (scanned_count := scanned_count + 1) > invalid_count:
            cluster.finish_inputs("a")
        else:
            fail_next_inputs(cluster, RANGE_INPUT_COUNT)

    assert cluster.get_status().state == expected_state
    assert scanned_count == (20 if expected_state == "succeeded" else 5)
    assert cluster.table.outputs == BitMap(range(invalid_count * RANGE_INPUT_COUNT, 200))
