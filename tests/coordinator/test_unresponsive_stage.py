"""The status says for how long no call of a stage has returned, whatever its calls took before."""

import pytest

from headrace.coordinator import statistics
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import start_cluster

EMBED_INDEX = 2


def report_stage(cluster, return_count, worker_id="a", calling_count=1, **fields):
    reports = [StageReport(StageCounters()) for _ in range(4)]
    # Calls that fail or time out advance all other counters.
    counters = StageCounters(
        busy_s=cluster.time_s, batch_count=int(cluster.time_s), return_count=return_count
    )
    reports[EMBED_INDEX] = StageReport(counters, calling_count=calling_count, **fields)
    cluster.send_heartbeat(worker_id, stages=reports)


def run_stage(cluster, return_counts, **fields):
    """Report one of `return_counts` per second, and return the status."""
    for return_count in return_counts:
        report_stage(cluster, return_count, **fields)
        cluster.advance_time(1, step_s=1)
    return cluster.get_status()


@pytest.mark.parametrize("call_s", [None, 1, 4, 40], ids="call_s={}".format)
def test_silence_is_reported_from_15_seconds_until_a_call_returns(call_s):
    cluster = start_cluster(100, "a")
    return_counts = [time_s // call_s for time_s in range(81)] if call_s else []
    run_stage(cluster, return_counts)
    return_count = max(return_counts, default=0)

    status = run_stage(cluster, [return_count] * 14)
    assert (status.message, status.is_waiting) == ("", False)
    for duration_s in range(15, 100):
        status = run_stage(cluster, [return_count])
        assert status.message == f"no call of stage 'embed' has returned for {duration_s} s"
        assert (status.is_waiting, status.eta_s, status.bottleneck) == (True, None, "")

    status = run_stage(cluster, [return_count + 1])
    assert (status.message, status.is_waiting, status.ongoing_incidents) == ("", False, [])


def test_call_that_uses_a_core_is_reported_but_is_no_incident():
    status = run_stage(start_cluster(100, "a"), [0] * 40, computing_count=1)

    assert status.message == "no call of stage 'embed' has returned for 40 s"
    assert not status.is_waiting
    assert "stage_unresponsive" not in status.event_counts


def test_silence_outlasts_the_replacement_of_an_executor_but_not_the_last_call():
    cluster = start_cluster(100, "a")
    for _ in range(4):
        run_stage(cluster, [0] * 5)
        status = run_stage(cluster, [0] * 3, calling_count=0)
    assert status.stages[EMBED_INDEX].silent_s == 32
    assert status.event_counts["stage_unresponsive"] == 1

    status = run_stage(cluster, [0] * 12, calling_count=0)

    assert (status.message, status.is_waiting) == ("", False)


def test_stage_without_calls_is_never_silent():
    cluster = start_cluster(100, "a")
    run_stage(cluster, [0] * 3)

    assert not any(run_stage(cluster, [0], calling_count=0).message for _ in range(30))


def test_call_that_returns_on_any_worker_ends_the_silence():
    cluster = start_cluster(100, "ab")
    for time_s in range(30):
        report_stage(cluster, time_s // 5, "b")
        assert run_stage(cluster, [0]).message == ""


def test_pause_of_the_coordinator_is_no_silence():
    cluster = start_cluster(100, "a")
    run_stage(cluster, [0] * 2)

    cluster.advance_time(60, step_s=60)

    assert cluster.get_status().message == ""


def test_silence_has_its_whole_duration_if_a_large_cluster_is_sampled_rarely(monkeypatch):
    monkeypatch.setattr(statistics, "SAMPLE_INTERVAL_PER_WORKER_S", 6.0)

    status = run_stage(start_cluster(100, "a"), [0] * 60)

    assert status.stages[EMBED_INDEX].silent_s == 60
