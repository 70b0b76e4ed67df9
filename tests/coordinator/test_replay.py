"""A job's own outcomes during its replay, and a replay across coordinators."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.protocol.messages import control
from headrace.protocol.messages.requests import CancelJob
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness

SAMPLE = [0, 1]


@pytest.fixture
def cluster():
    """A job whose worker "a" holds the positions 2 to 5, while its sample is still running."""
    cluster = CoordinatorHarness(6)
    cluster.table.outputs.update(SAMPLE)
    cluster.needs_replay, cluster.passes_controls = True, False
    for worker_id in "ab":
        cluster.connect_worker(worker_id)
    cluster.submit_job()
    cluster.send_event(events.SampleSelected, RUN_ID, SAMPLE)
    while cluster.request_lease("a", 4):
        pass
    return cluster


def test_finished_inputs_run_no_second_time_while_they_await_the_replay(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])

    for _ in range(120):
        for worker_id in "ab":
            cluster.send_heartbeat(worker_id, is_idle=True)
        cluster.request_lease("b", 4)
        cluster.advance_time(0.5)
    cluster.disconnect_worker("a")
    cluster.advance_time(5)

    assert not cluster.held["b"]
    assert cluster.table.commit_count == 0


def test_job_that_stops_during_its_replay_commits_nothing(cluster):
    cluster.report_bundle("a", [2, 3])

    cluster.send_message("client", CancelJob(RUN_ID))

    assert cluster.get_status().state == "cancelled"
    assert cluster.table.commit_count == 0


@pytest.mark.parametrize("is_second_input_finished", [False, True])
def test_new_coordinator_uses_the_sample_that_its_predecessor_started(
    cluster, is_second_input_finished
):
    report = cluster.report_bundle("a", [0])
    assert not cluster.take_messages("a", control.ResolveBundle)
    cluster.inboxes.clear()
    cluster.restart_coordinator()
    cluster.connect_worker("a", RUN_ID)
    cluster.send_event(events.SampleSelected, RUN_ID, SAMPLE)
    cluster.send_message("a", report)

    cluster.advance_time(0 if is_second_input_finished else 2)
    cluster.report_bundle("a", [1, 2, 3, 4, 5])
    cluster.advance_time(2)

    repeated = [item.positions for item in cluster.take_messages("a", control.StartControls)]
    assert repeated == ([] if is_second_input_finished else [BitMap([1])])
    assert [list(command.runs[0]) for command in cluster.comparisons] == [SAMPLE]
    assert (cluster.get_status().state, cluster.table.committed_count) == ("succeeded", 4)


def lose_sample(cluster):
    for worker_id in "ab":
        for request in cluster.controls.pop(worker_id, []):
            results = dict.fromkeys(request.positions, "lost")
            cluster.send_message(
                worker_id, control.ReportControls(RUN_ID, request.group_id, results)
            )


def test_job_whose_sample_is_always_lost_fails_and_commits_nothing(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])

    for _ in range(30):
        lose_sample(cluster)

    assert (cluster.get_status().state, cluster.table.commit_count) == ("failed", 0)
    assert "lost their worker" in cluster.get_status().message


def test_sample_that_one_worker_never_finishes_goes_to_another(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])
    [idle_id] = [key for key in "ab" if not cluster.controls.get(key)]

    for _ in range(40):
        for worker_id in "ab":
            cluster.send_heartbeat(worker_id)
        cluster.advance_time(0.5)

    assert [request.positions for request in cluster.controls[idle_id]] == [BitMap(SAMPLE)]
    cluster.report_bundle(idle_id, SAMPLE)
    assert cluster.get_status().state == "succeeded"
