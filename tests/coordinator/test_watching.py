"""The state machine of a job with `watch_s`."""

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.growth.source_watch import SETTLE_DELAY_S
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import CancelJob
from tests.coordinator import test_joining_worker
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness

WATCH_S = 10.0


class WatchingHarness(CoordinatorHarness):
    """Each poll takes the next of `results`, or finds nothing."""

    def __init__(self, input_count=0, worker_ids="a", *, needs_replay=False):
        super().__init__(input_count)
        self.needs_replay = needs_replay
        self.results, self.polls, self.poll_times_s, self.openings = [], [], [], []
        for worker_id in worker_ids:
            self.connect_worker(worker_id)
        self.submit_job(watch_s=WATCH_S)

    def find_inputs(self, count, **fields):
        start, self.input_count = self.input_count, self.input_count + count
        extensions = [events.ManifestExtension(start=start, stop=self.input_count)]
        self.run_poll(extensions=extensions, **fields)

    def run_poll(self, **fields):
        self.results.append(events.PollResult(**fields))
        while self.results:
            self.advance_time(1, step_s=1)

    def get_desired_count(self):
        self.advance_time(1, step_s=1)
        return self.machine.get_status().desired_workers["model"]

    def _execute_command(self, command):
        if isinstance(command, commands.OpenRun):
            self.openings.append(command)
        if not isinstance(command, commands.PollSource):
            return super()._execute_command(command)
        self.polls.append(command)
        self.poll_times_s.append(self.time_s)
        result = self.results.pop(0) if self.results else events.PollResult()
        return events.SourcePolled(self.time_s, command.job_id, result)


def test_job_without_inputs_stays_open_and_polls_at_its_interval():
    cluster = WatchingHarness()

    cluster.advance_time(3.5 * WATCH_S, step_s=1)

    assert cluster.poll_times_s == [0, WATCH_S, 2 * WATCH_S, 3 * WATCH_S]
    assert cluster.get_status().state == "running"
    assert cluster.table.commit_count == 0


def test_found_inputs_are_committed_at_once_and_the_job_goes_on():
    cluster = WatchingHarness()
    assert cluster.get_desired_count() == 0

    cluster.find_inputs(2)
    assert cluster.get_desired_count() == 1
    cluster.report_bundle("a", cluster.request_lease("a", 10))

    assert cluster.table.outputs == BitMap([0, 1])
    assert cluster.get_status().state == "running"
    assert cluster.get_desired_count() == 0
    assert not cluster.take_messages("a", control.StopRun)


def test_position_is_live_until_its_commit_is_durable():
    cluster = WatchingHarness(1)
    cluster.paused_types.add(commands.Commit)
    cluster.report_bundle("a", cluster.request_lease("a", 1))

    cluster.run_poll(superseded=BitMap([0]))
    cluster.run_poll()
    assert cluster.polls[-1].live_positions == BitMap([0])

    cluster.resume_commands()
    cluster.run_poll()
    assert not cluster.polls[-1].live_positions


def test_superseded_attempt_is_cancelled_and_its_bundle_refused():
    cluster = WatchingHarness(1)
    assert cluster.request_lease("a", 1) == [0]

    cluster.run_poll(superseded=BitMap([0]))
    assert not cluster.held["a"]
    cluster.report_bundle("a", [0])
    cluster.run_poll()

    assert not cluster.table.outputs
    assert not cluster.polls[-1].live_positions


def test_parts_of_a_superseded_input_are_deleted():
    class RecordingHarness(WatchingHarness):
        deleted_parts = ()

        def _execute_command(self, command):
            if not isinstance(command, commands.DeleteParts | commands.CheckOwnership):
                return super()._execute_command(command)
            self.deleted_parts += tuple(getattr(command, "parts", ()))
            return None

    cluster, part = RecordingHarness(1), PartId(0, "a" * 32, "b" * 32, 0, 1)
    cluster.request_lease("a", 1)
    cluster.send_message("a", control.ReportParts(RUN_ID, 0, [part]))

    cluster.run_poll(superseded=BitMap([0]))

    assert cluster.deleted_parts == (part,)


def test_unstable_inputs_cause_one_more_poll_per_interval():
    cluster = WatchingHarness()

    for _ in range(4):
        cluster.run_poll(has_unstable_inputs=True)

    expected_times_s = [i * WATCH_S + delay_s for i in (1, 2) for delay_s in (0, SETTLE_DELAY_S)]
    assert cluster.poll_times_s[1:] == expected_times_s


@pytest.mark.parametrize("needs_replay", [False, True])
def test_idle_job_leaves_all_workers_to_another(needs_replay):
    cluster = WatchingHarness(worker_ids="abc", needs_replay=needs_replay)
    cluster.input_count, cluster.needs_replay = 100, False

    cluster.submit_job("other", table_uri="/other")
    cluster.advance_time(WATCH_S)

    assert all(cluster.take_messages(worker_id, control.LeaveRun) for worker_id in "abc")


def test_job_for_the_same_table_fails_unless_the_watching_job_is_cancelled():
    cluster = WatchingHarness()

    cluster.submit_job("refused")
    cluster.advance_time(2)
    cluster.send_message("client", CancelJob(RUN_ID))
    cluster.submit_job("accepted")
    cluster.advance_time(2)

    assert f"headrace cancel {RUN_ID}" in cluster.get_status("refused").message
    states = [cluster.get_status(key).state for key in (RUN_ID, "refused", "accepted")]
    assert states == ["cancelled", "failed", "succeeded"]


def test_stage_that_always_fails_does_not_stop_the_job():
    cluster = WatchingHarness(1)
    cluster.request_lease("a", 1)

    for _ in range(int(OUTAGE_TIMEOUT_S) * 2):
        cluster.fail_held_inputs("a")
        cluster.send_heartbeat("a")
        cluster.advance_time(1, step_s=1)

    assert (cluster.get_status().state, cluster.table.errors) == ("running", {})


def test_run_without_free_positions_is_replaced():
    cluster = WatchingHarness()

    cluster.run_poll(must_reopen=True)

    assert [command.is_recovered for command in cluster.openings] == [False, True]
    assert cluster.get_status().state == "running"


class ChangedSampleCluster(test_joining_worker.Cluster):
    """Each poll finds that the inputs at `outdated` have changed."""

    outdated = BitMap()

    def submit_job(self):
        super().submit_job(watch_s=3600.0)

    def _execute_command(self, command):
        if not isinstance(command, commands.PollSource):
            return super()._execute_command(command)
        return events.SourcePolled(self.time_s, RUN_ID, events.PollResult(outdated=self.outdated))


@pytest.mark.parametrize("has_changed", [False, True])
def test_only_worker_may_differ_on_inputs_that_have_changed_since_the_last_poll(has_changed):
    cluster = ChangedSampleCluster(a=test_joining_worker.RIGHT)
    cluster.run_workers(1)
    cluster.disconnect_worker("a")
    cluster.outdated = BitMap(test_joining_worker.SAMPLE if has_changed else ())
    cluster.results["b"] = test_joining_worker.WRONG
    cluster.connect_worker("b")

    cluster.run_workers(300)

    assert cluster.is_admitted("b") == has_changed
    assert cluster.get_status().state == ("running" if has_changed else "failed")


def test_exclusion_ends_once_a_poll_finds_the_compared_inputs_changed():
    cluster = ChangedSampleCluster(a=test_joining_worker.RIGHT, b=test_joining_worker.WRONG)
    cluster.run_workers(5)
    cluster.results["b"] = test_joining_worker.RIGHT

    result = events.PollResult(outdated=BitMap(test_joining_worker.SAMPLE[:1]))
    cluster.send_event(events.SourcePolled, RUN_ID, result)
    cluster.run_workers(10)

    assert cluster.is_admitted("b")


def test_excluded_worker_is_admitted_unchecked_only_if_no_other_worker_remains():
    cluster = ChangedSampleCluster(a=test_joining_worker.RIGHT, b=test_joining_worker.WRONG)
    cluster.run_workers(5)

    result = events.PollResult(outdated=BitMap(test_joining_worker.SAMPLE))
    cluster.send_event(events.SourcePolled, RUN_ID, result)
    cluster.run_workers(100)
    assert not cluster.is_admitted("b")

    cluster.disconnect_worker("a")
    cluster.run_workers(20)
    assert cluster.is_admitted("b")


@pytest.mark.parametrize("has_changed", [False, True])
def test_pipeline_is_refused_only_after_a_poll_has_found_the_sample_unchanged(has_changed):
    cluster = ChangedSampleCluster()
    cluster.run_workers(5)
    cluster.outdated = BitMap(test_joining_worker.SAMPLE if has_changed else ())
    cluster.results["a"] = test_joining_worker.WRONG
    cluster.connect_worker("a")

    cluster.run_workers(5)

    assert cluster.is_admitted("a") == has_changed
    assert bool(cluster.verdicts) != has_changed


def test_worker_is_not_excluded_if_the_next_poll_finds_the_compared_inputs_changed():
    cluster = ChangedSampleCluster(a=test_joining_worker.RIGHT)
    cluster.run_workers(5)
    cluster.outdated = BitMap(test_joining_worker.SAMPLE)
    cluster.results["b"] = test_joining_worker.WRONG
    cluster.connect_worker("b")

    cluster.run_workers(5)

    assert cluster.is_admitted("b")
    assert "worker_excluded" not in cluster.get_status().event_counts
