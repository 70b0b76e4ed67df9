"""The counters of a job continue under a successor."""

from functools import partial

import pytest
from msgspec.structs import replace

from headrace.coordinator import commands, events
from headrace.coordinator.machine import RETURN_TIMEOUT_S
from headrace.coordinator.scheduling.jobs import HISTORY_SAVE_INTERVAL_S
from headrace.dashboard.metrics import render_metrics
from headrace.protocol.codec import decode_message, encode_message
from headrace.protocol.messages import control
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.status import JobHistory
from tests.support.coordinator_harness import RUN_ID, STAGES, CoordinatorHarness


class SavingCluster(CoordinatorHarness):
    save_count = 0

    def report_rows(self, worker_id, row_count):
        reports = [StageReport(StageCounters(output_rows=row_count)) for _ in STAGES]
        self.send_heartbeat(worker_id, stages=reports)
        self.advance_time(1)

    def get_row_count(self):
        return self.get_status().stages[0].counters.output_rows

    def _execute_command(self, command):
        if isinstance(command, commands.SaveHistory):
            self.save_count += 1
            history = decode_message(encode_message(command.history), JobHistory)
            number = command.sequence_number
            self.records[number] = replace(self.records[number], history=history)
        return super()._execute_command(command)


@pytest.fixture
def cluster():
    """Its 5 commits and 300 rows come after the last event has been saved."""
    cluster = SavingCluster(100)
    for worker_id in "ab":
        cluster.connect_worker(worker_id)
    cluster.submit_job()
    cluster.advance_time(2 * HISTORY_SAVE_INTERVAL_S)
    cluster.report_bundle("a", cluster.request_lease("a", 5))
    cluster.report_rows("a", 100)
    cluster.report_rows("b", 200)
    cluster.advance_time(2 * HISTORY_SAVE_INTERVAL_S)
    assert (cluster.get_status().committed_count, cluster.get_row_count()) == (5, 300)
    return cluster


def test_successor_shows_the_saved_counts_and_exports_none_until_the_table_is_open(cluster):
    cluster.paused_types.add(commands.OpenRun)

    for _ in range(2):
        cluster.restart_coordinator()
        cluster.advance_time(2 * HISTORY_SAVE_INTERVAL_S)

        status = cluster.get_status()
        assert (status.state, status.eta_s, cluster.get_row_count()) == ("starting", None, 300)
        assert (status.input_count, status.committed_count, status.remaining_count) == (100, 5, 95)
        metrics = render_metrics(cluster.machine.get_status()).decode()
        assert 'headrace_job_remaining_inputs{job_id="job"} 95.0' in metrics
        for name in ("committed_inputs", "rows", "busy_seconds"):
            assert f"_{name}_total{{" not in metrics


@pytest.mark.parametrize(("worker_ids", "expected_count"), [("a", 310), ("ab", 320)])
def test_stage_counters_keep_each_worker_once_across_a_takeover(
    cluster, worker_ids, expected_count
):
    cluster.restart_coordinator()
    cluster.advance_time(0.1)
    assert cluster.get_row_count() == 300

    for worker_id, row_count in zip(worker_ids, (100, 200), strict=False):
        cluster.connect_worker(worker_id, RUN_ID)
        cluster.report_rows(worker_id, row_count)
        cluster.report_rows(worker_id, row_count + 10)

    assert cluster.get_row_count() == expected_count


@pytest.mark.parametrize("cause", ["is_fenced_by_same_job", "is_table_busy"])
def test_job_that_opens_its_table_again_keeps_its_latest_counts_but_no_eta(cluster, cause):
    cluster.report_bundle("a", cluster.request_lease("a", 2))
    cluster.report_rows("a", 110)
    cluster.paused_types |= {commands.OpenRun, commands.AdmitJob}

    cluster.send_event(partial(events.OperationFailed, **{cause: True}), RUN_ID, "fenced")

    status = cluster.get_status()
    assert (status.committed_count, cluster.get_row_count(), status.eta_s) == (7, 310, None)


@pytest.mark.xfail(reason="they are saved every 5 s", strict=True, raises=AssertionError)
def test_counters_of_the_last_seconds_outlast_a_crash(cluster):
    for row_count in range(110, 140, 10):
        cluster.report_rows("a", row_count)
    previous_count = cluster.get_row_count()

    cluster.restart_coordinator()
    cluster.advance_time(1)

    assert cluster.get_row_count() >= previous_count


def test_job_without_progress_is_not_saved_again(cluster):
    save_count = cluster.save_count

    cluster.advance_time(4 * HISTORY_SAVE_INTERVAL_S)

    assert cluster.save_count == save_count


def test_worker_that_drains_shortly_before_a_takeover_is_not_lost(cluster):
    cluster.connect_worker("c")
    cluster.advance_time(0.5, step_s=0.5)
    cluster.send_message("b", control.AnnounceDrain(RUN_ID))
    cluster.send_message("b", control.ReportDrained(RUN_ID))
    cluster.disconnect_worker("b")
    cluster.advance_time(1.5, step_s=0.5)

    cluster.restart_coordinator()
    for worker_id in "ac":
        cluster.connect_worker(worker_id, RUN_ID)
    cluster.advance_time(RETURN_TIMEOUT_S + 1, step_s=1)

    counts = cluster.get_status().event_counts
    assert (counts.get("worker_drained"), counts.get("worker_lost")) == (1, None)
