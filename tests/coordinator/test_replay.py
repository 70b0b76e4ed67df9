"""A job's own outcomes during its replay, and a replay across coordinators."""

import itertools

import pytest
from pyroaring import BitMap

from headrace.coordinator import events
from headrace.protocol.messages import control
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import CancelJob
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness

SAMPLE = [0, 1]


@pytest.fixture
def cluster():
    """A job whose worker "a" holds the positions 2 to 5, while its sample is still running."""
    cluster = CoordinatorHarness(6)
    cluster.table.outputs.update(SAMPLE)
    cluster.needs_replay, cluster.passes_canaries = True, False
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


def test_new_coordinator_asks_the_same_worker_for_the_same_replay(cluster):
    [(worker_id, [request])] = [item for item in cluster.canaries.items() if item[1]]
    cluster.restart_coordinator()
    for key in "ba":
        cluster.connect_worker(key, RUN_ID)
    cluster.send_event(events.SampleSelected, RUN_ID, SAMPLE)

    cluster.advance_time(2)
    [repeated] = cluster.canaries[worker_id]
    finish_sample(cluster, worker_id)
    cluster.report_bundle("a", [2, 3, 4, 5])

    assert (repeated.positions, repeated.options.hosts) == (BitMap(SAMPLE), request.options.hosts)
    assert [list(command.new) for command in cluster.comparisons] == [SAMPLE]
    assert (cluster.get_status().state, cluster.table.committed_count) == ("succeeded", 4)


def answer_requests(cluster, worker_id, requests, result):
    for request in requests:
        results = dict.fromkeys(request.positions, result)
        cluster.send_message(worker_id, control.ReportCanaries(RUN_ID, request.group_id, results))


def finish_sample(cluster, worker_id):
    answer_requests(cluster, worker_id, cluster.canaries.pop(worker_id), OutputFiles(None, ()))


def lose_sample(cluster):
    for worker_id in "ab":
        answer_requests(cluster, worker_id, cluster.canaries.pop(worker_id, []), "lost")


def test_job_whose_sample_is_always_lost_fails_and_commits_nothing(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])

    for _ in range(30):
        lose_sample(cluster)

    assert (cluster.get_status().state, cluster.table.commit_count) == ("failed", 0)
    assert "lost their worker" in cluster.get_status().message


def test_sample_that_was_lost_twice_is_still_compared_whole(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])
    row_limits = []

    for result in ("lost", "lost", OutputFiles(None, ())):
        [worker_id] = [key for key, requests in cluster.canaries.items() if requests]
        requests = cluster.canaries.pop(worker_id)
        row_limits.append([item.options.max_row_count for item in requests for _ in item.positions])
        answer_requests(cluster, worker_id, requests, result)

    assert row_limits == [[None] * len(SAMPLE)] * 3
    assert (cluster.get_status().state, cluster.table.committed_count) == ("succeeded", 4)


def test_job_whose_sample_outlasts_every_worker_commits(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])

    for digest, index in itertools.product(sorted(control.REPLAY_ROLES), range(30)):
        part = PartId(SAMPLE[0], "key", digest, index, index + 1)
        cluster.send_message("a", control.ReportParts(RUN_ID, part.position, [part]))
        lose_sample(cluster)
    [(worker_id, requests)] = [item for item in cluster.canaries.items() if item[1]]
    finish_sample(cluster, worker_id)

    assert {request.options.max_row_count for request in requests} == {None}
    assert cluster.get_status().state == "succeeded"


def test_sample_that_one_worker_never_finishes_goes_to_another(cluster):
    cluster.report_bundle("a", [2, 3, 4, 5])
    [idle_id] = [key for key in "ab" if not cluster.canaries.get(key)]

    for _ in range(40):
        for worker_id in "ab":
            cluster.send_heartbeat(worker_id)
        cluster.advance_time(0.5)

    assert [request.positions for request in cluster.canaries[idle_id]] == [BitMap(SAMPLE)]
    finish_sample(cluster, idle_id)
    assert cluster.get_status().state == "succeeded"
