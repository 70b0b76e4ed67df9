"""A queued job names what it waits for."""

from tests.support.coordinator_harness import CoordinatorHarness


def test_job_that_waits_for_resubmissions_does_not_blame_other_jobs():
    cluster = CoordinatorHarness(10)
    cluster.has_unfinished_ticket = True
    cluster.connect_worker("a")
    cluster.submit_job("new")
    cluster.advance_time(1)

    status = cluster.get_status("new")
    assert (status.state, status.message) == (
        "queued",
        "waiting for clients to submit the jobs of an earlier coordinator again",
    )

    cluster.advance_time(2)
    status = cluster.get_status("new")
    assert (status.state, status.message) == ("running", "")
