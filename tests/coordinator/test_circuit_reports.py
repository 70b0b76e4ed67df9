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


def test_waiting_job_has_a_message_from_the_first_failed_canary():
    cluster = start_cluster(10_000, "a")
    cluster.request_lease("a", 5000)
    for position in list(cluster.held["a"])[::100]:
        cluster.report_failure("a", position)

    statuses = []
    for _ in range(40):
        statuses.append(cluster.get_status())
        cluster.advance_time(0.05, step_s=0.05)

    assert {"corrupt" in status.message for status in statuses if status.is_waiting} == {True}
