"""The counters of a job never decrease, and count only what has happened."""

import pytest

from headrace.coordinator import events
from headrace.coordinator.observer import RECONNECTION_TIMEOUT_S
from headrace.protocol.messages.control import GrantRewrite, ReportRewrite
from headrace.protocol.messages.outcome import DataFile
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.rewrite import RewriteFailure, RewriteResult, RewriteTask
from tests.support.coordinator_harness import RUN_ID, start_cluster


def report_rows(cluster, row_count, counters_id):
    """Return the job's total after a heartbeat of worker "a"."""
    reports = [StageReport(StageCounters(output_rows=row_count)) for _ in range(4)]
    cluster.send_heartbeat("a", stages=reports, counters_id=counters_id)
    cluster.advance_time(1)
    return cluster.get_status().stages[0].counters.output_rows


@pytest.mark.parametrize(
    ("counters_id", "row_count", "expected_count"), [(1, 120, 120), (2, 5, 105), (2, 120, 220)]
)
def test_rows_of_a_worker_that_returns_count_once(counters_id, row_count, expected_count):
    cluster = start_cluster(100, "a")
    assert report_rows(cluster, 100, counters_id=1) == 100

    cluster.disconnect_worker("a")
    cluster.connect_worker("a", RUN_ID)

    assert report_rows(cluster, row_count, counters_id) == expected_count


def disconnect_after_pause():
    cluster = start_cluster(100, "ab")
    for worker_id in "ab":
        cluster.request_lease(worker_id, 10)
        cluster.send_heartbeat(worker_id, unstarted_count=6)
    cluster.time_s += 8
    cluster.send_event(events.Resumed, 8)
    for worker_id in "ab":
        cluster.disconnect_worker(worker_id)
    return cluster


def test_paused_coordinator_reports_its_pause_and_no_loss():
    cluster = disconnect_after_pause()

    for worker_id in "ab":
        cluster.connect_worker(worker_id, RUN_ID)
    cluster.advance_time(2 * RECONNECTION_TIMEOUT_S)

    history = cluster.machine.get_history(RUN_ID)
    assert history.events[-1].text == "the coordinator did not run for 8 s"
    assert history.event_counts["worker_joined"] == 2
    assert "worker_lost" not in history.event_counts
    assert (history.repeated_count, history.has_uncounted_repeats) == (0, False)


@pytest.mark.parametrize("returns_without_run", [False, True])
def test_worker_that_loses_its_attempts_during_a_pause_is_reported(returns_without_run):
    cluster = disconnect_after_pause()

    cluster.connect_worker("a", RUN_ID)
    if returns_without_run:
        cluster.connect_worker("b")
    cluster.advance_time(2 * RECONNECTION_TIMEOUT_S)

    history = cluster.machine.get_history(RUN_ID)
    losses = [item for item in history.events if item.kind == "worker_lost"]
    assert [(item.worker_id, item.repeated_count) for item in losses] == [("b", 4)]
    assert history.repeated_count == 4


@pytest.mark.parametrize(
    ("is_table_file", "outcome", "expected_count"),
    [
        (True, RewriteResult(DataFile("new", 1, 1)), 1),
        (True, RewriteResult(None), 1),
        (True, RewriteResult(DataFile("old", 1, 1)), 0),
        (True, RewriteFailure("missing", is_file_missing=True), 0),
        (False, RewriteResult(DataFile("new", 1, 1)), 0),
    ],
)
def test_only_a_changed_file_of_the_table_counts_as_rewritten(
    is_table_file, outcome, expected_count
):
    cluster = start_cluster(100, "a")
    task = RewriteTask(paths=("old",), epoch=1, schema="", is_table_file=is_table_file)
    cluster.send_event(events.RewritesRequested, RUN_ID, {"task": task})
    assert cluster.get_status().pending_rewrite_count == is_table_file

    [grant] = cluster.take_messages("a", GrantRewrite)
    cluster.send_message("a", ReportRewrite(RUN_ID, grant.task_id, outcome))

    assert cluster.get_status().finished_rewrite_count == expected_count
