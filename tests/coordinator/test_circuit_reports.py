import pytest

from tests.support.coordinator_harness import RUN_ID, start_cluster


@pytest.mark.parametrize(("success_age_s", "expected_count"), [(0.001, 0), (None, 1)])
def test_stage_with_recent_successes_is_not_reported_as_down(success_age_s, expected_count):
    cluster = start_cluster(10_000, "a")
    cluster.request_lease("a", 5000)

    for position in list(cluster.held["a"])[::50]:
        cluster.report_failure("a", position, success_age_s=success_age_s)
    cluster.advance_time(2)

    events = cluster.machine.get_history(RUN_ID).events
    assert sum(event.kind == "circuit_open" for event in events) == expected_count
