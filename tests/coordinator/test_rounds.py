"""Canaries tell an invalid input from a stage that is down, throttled or broken on one worker."""

import random
import re
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from headrace.protocol.messages import control
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

INPUT_COUNT = 1000
CALLS_PER_STEP = 50
STEP_S = 0.5
FAILURE_KINDS = {"MediaError": "invalid", "ExecutorKilled": "killed"}


class FakeWorker:
    """Has one executor, in which "decode" raises `get_error(worker_id, position, time_s)`."""

    def __init__(self, cluster, worker_id, get_error):
        self.cluster, self.worker_id, self.get_error = cluster, worker_id, get_error
        self.call_count = self.success_count = 0
        self.success_time_s = None

    def call_stage(self, position):
        """Return the fields of the failure, or None."""
        self.call_count += 1
        time_s = self.cluster.time_s
        error_type = self.get_error(self.worker_id, position, time_s)
        if error_type is None:
            self.success_count, self.success_time_s = self.success_count + 1, time_s
            return None
        return {
            "kind": FAILURE_KINDS.get(error_type, "error"),
            "stage": "decode",
            "error_type": error_type,
            "message": "refused",
            "traceback": "traceback",
            "worker_id": self.worker_id,
            "may_be_outage": error_type not in ("ValueError", "KeyError", *FAILURE_KINDS),
            "success_age_s": None if self.success_time_s is None else time_s - self.success_time_s,
        }

    def run_input(self, position):
        if fields := self.call_stage(position):
            self.cluster.report_failure(self.worker_id, position, **fields)
        else:
            self.cluster.report_bundle(self.worker_id, [position])

    def run_canaries(self, request):
        results = {
            position: Failure(**fields) if (fields := self.call_stage(position)) else "done"
            for position in request.positions
        }
        report = control.ReportCanaries(RUN_ID, request.group_id, results)
        self.cluster.send_message(self.worker_id, report)

    def run_step(self):
        cluster, held = self.cluster, self.cluster.held[self.worker_id]
        cluster.request_lease(self.worker_id, 2 * CALLS_PER_STEP, len(held))
        end_count = self.call_count + CALLS_PER_STEP
        requests = cluster.canaries[self.worker_id]
        while (held or requests) and self.call_count < end_count:
            if requests:
                self.run_canaries(requests.pop(0))
            elif revocations := cluster.take_messages(self.worker_id, control.RevokeInputs):
                cluster.return_inputs(self.worker_id, list(held)[-revocations[-1].count :])
            else:
                self.run_input(held.min())
        reports = [StageReport(StageCounters(output_rows=self.success_count), 8) for _ in STAGES]
        cluster.send_heartbeat(self.worker_id, stages=reports, unstarted_count=len(held))


def run_job(get_error, worker_ids="a", cluster=None, on_step=None, **job_options):
    """Return the cluster after the job has ended, and the number of calls."""
    cluster = cluster or start_cluster(INPUT_COUNT, worker_ids, **job_options)
    cluster.passes_canaries = False
    workers = [FakeWorker(cluster, worker_id, get_error) for worker_id in worker_ids]
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 2 * OUTAGE_TIMEOUT_S
        for worker in workers:
            worker.run_step()
        cluster.advance_time(STEP_S, step_s=STEP_S)
        if on_step:
            on_step(cluster)
    return cluster, sum(worker.call_count for worker in workers)


def assert_entries(cluster, expected_positions):
    assert cluster.get_status().state == "succeeded", cluster.get_status().message
    assert set(cluster.table.errors) == set(expected_positions)


@pytest.mark.parametrize("worker_ids", ["a", "abc"])
@pytest.mark.parametrize(("start_s", "end_s"), [(0, 5), (2, 2.5), (2, 7), (2, 400)])
def test_outage_creates_entries_only_for_invalid_inputs(worker_ids, start_s, end_s):
    def get_error(_, position, time_s):
        if start_s <= time_s < end_s:
            return "ConnectionError"
        return "ValueError" if position % 100 == 7 else None

    cluster, call_count = run_job(get_error, worker_ids)

    assert_entries(cluster, range(7, INPUT_COUNT, 100))
    assert call_count < 2.5 * INPUT_COUNT


@pytest.mark.parametrize(("end_s", "expected_count"), [(14, 0), (10_000, 250)])
def test_inputs_of_one_unreachable_shard_get_entries_only_after_a_delay(end_s, expected_count):
    def get_error(_, position, time_s):
        return "ConnectionRefusedError" if position % 4 == 1 and time_s < end_s else None

    assert_entries(run_job(get_error, "abc")[0], range(1, 4 * expected_count, 4))


@pytest.mark.parametrize(("end_s", "expected_state"), [(60, "succeeded"), (10_000, "failed")])
def test_kills_of_all_executors_are_an_outage(end_s, expected_state):
    cluster, _ = run_job(
        lambda _, __, time_s: "ExecutorKilled" if 1 < time_s < end_s else None, "abc"
    )

    assert (cluster.get_status().state, cluster.table.errors) == (expected_state, {})


def test_many_inputs_that_kill_their_executors_get_entries():
    cluster, _ = run_job(lambda _, position, __: None if position % 10 else "ExecutorKilled", "abc")

    assert_entries(cluster, range(0, INPUT_COUNT, 10))


def test_endless_outage_is_shown_and_stops_the_job_after_the_timeout():
    messages = set()

    cluster, _ = run_job(
        lambda _, __, time_s: "ConnectionError" if time_s > 2 else None,
        on_step=lambda cluster: messages.add(cluster.get_status().message),
    )

    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})
    assert "for 600 s: ConnectionError: refused" in cluster.get_status().message
    assert OUTAGE_TIMEOUT_S < cluster.time_s < OUTAGE_TIMEOUT_S + 10
    assert any("'decode' fails for every input, and is probed" in text for text in messages)


def test_job_waits_during_an_outage_without_a_rate_or_eta():
    statuses = []

    run_job(
        lambda _, __, time_s: "ConnectionError" if time_s > 2 else None,
        on_step=lambda cluster: statuses.append(cluster.get_status()),
    )

    before, during, final = statuses[2], statuses[60], statuses[-1]
    assert not before.is_waiting and before.inputs_per_s > 0
    assert (during.displayed_state, during.inputs_per_s, during.eta_s) == ("waiting", 0, None)
    assert final.displayed_state == "failed"


def test_open_circuit_is_in_the_status_and_bounds_the_held_inputs():
    circuits = []

    cluster, _ = run_job(
        lambda _, __, time_s: "ConnectionError" if 2 < time_s < 60 else None,
        on_step=lambda cluster: circuits.extend(cluster.get_status().open_circuits),
    )

    assert {(item.stage, item.error) for item in circuits} == {
        ("decode", "ConnectionError: refused")
    }
    assert 0 < circuits[-1].held_input_count <= 4 * CALLS_PER_STEP
    assert circuits[-1].duration_s > 50
    assert cluster.get_status().open_circuits == []


def resubmit_after_outputs(output_count, **job_options):
    cluster = start_cluster(INPUT_COUNT, "")
    cluster.table.outputs.add_range(0, output_count)
    cluster.resubmit_job(**job_options)
    return cluster


@pytest.mark.parametrize("error_type", ["ValueError", "OSError"])
@pytest.mark.parametrize(
    ("existing_position", "max_error_rate"), [(500, None), (None, 1)], ids=["one_left", "accepted"]
)
def test_invalid_input_gets_an_entry_although_the_sources_of_canaries_are_gone(
    error_type, existing_position, max_error_rate
):
    cluster = resubmit_after_outputs(999, max_error_rate=max_error_rate)
    error_types = {999: error_type, existing_position: None}

    run_job(lambda _, position, __: error_types.get(position, "FileNotFoundError"), cluster=cluster)

    assert_entries(cluster, [999])
    assert cluster.time_s < 2 * MIN_OUTAGE_TIMEOUT_S


@pytest.mark.parametrize("error_type", ["ValueError", "OSError"])
@pytest.mark.parametrize("output_count", [995, 999])
def test_job_stops_without_entries_if_no_canary_reaches_the_stage(error_type, output_count):
    cluster = resubmit_after_outputs(output_count)

    run_job(
        lambda _, position, __: error_type if position >= output_count else "FileNotFoundError",
        cluster=cluster,
    )

    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})
    assert "max_error_rate=1" in cluster.get_status().message
    assert cluster.time_s < 2 * MIN_OUTAGE_TIMEOUT_S


def test_outage_behind_a_selective_filter_creates_no_entry_in_a_later_job(monkeypatch):
    def run_canaries(worker, request):
        results = dict.fromkeys(request.positions, "empty")
        for position in request.positions:
            if position % 300 == 1:
                fields = worker.call_stage(position)
                results[position] = Failure(**fields) if fields else "done"
        report = control.ReportCanaries(RUN_ID, request.group_id, results)
        worker.cluster.send_message(worker.worker_id, report)

    monkeypatch.setattr(FakeWorker, "run_canaries", run_canaries)
    stages = [replace(STAGES[0], kind="filter"), *STAGES[1:]]
    cluster = resubmit_after_outputs(990, stages=stages)

    run_job(lambda _, __, time_s: "ValueError" if time_s < 40 else None, cluster=cluster)

    assert_entries(cluster, [])


@pytest.mark.parametrize("refused_share", [0.02, 0.3, 0.8])
def test_random_refusals_create_entries_only_for_invalid_inputs(refused_share):
    generator = random.Random(0)

    def get_error(_, position, __):
        is_refused = generator.random() < refused_share
        return "HTTPError" if is_refused or position % 250 == 7 else None

    assert_entries(run_job(get_error, "ab")[0], range(7, INPUT_COUNT, 250))


def run_expanded_job(get_error, input_count=INPUT_COUNT):
    """Return the cluster, and the retry timeouts that were granted to each position."""
    stages = [replace(stage, is_retried=stage.name == "decode") for stage in STAGES]
    cluster, _ = run_job(get_error, cluster=start_cluster(input_count, "a", stages=stages))
    timeouts_s = defaultdict(list)
    for message in cluster.take_messages("a", control.ExpediteInputs):
        for position in message.positions if message.options else ():
            timeouts_s[position].append(message.options.retry_timeout_s)
    return cluster, timeouts_s


@pytest.mark.parametrize("start_s", [0.2, 2])
def test_after_one_outage_only_the_decisive_attempt_at_an_invalid_input_waits(start_s):
    cluster, timeouts_s = run_expanded_job(
        lambda _, position, time_s: "HTTPError" if start_s < time_s < 22 or position == 7 else None
    )

    assert_entries(cluster, [7])
    assert timeouts_s == {7: [5]}
    assignment = cluster.take_messages("a", control.AssignPeers)[-1]
    assert assignment.transient_errors == {"decode": ["HTTPError"]}


def test_input_that_two_outages_interrupt_waits_for_twice_their_interval():
    outage_ends_s = []

    def get_error(_, position, time_s):
        if outage_ends_s and time_s < outage_ends_s[-1]:
            return "HTTPError"
        if position == 9 and len(outage_ends_s) < 2:  # It uses up the window of a quota.
            outage_ends_s.append(time_s + 20)
            return "HTTPError"
        return None

    cluster, timeouts_s = run_expanded_job(get_error, input_count=10)

    assert_entries(cluster, [])
    assert timeouts_s.keys() == {9}
    assert timeouts_s[9][-1] == pytest.approx(2 * 20, abs=10)


def test_decisive_attempts_at_many_invalid_inputs_wait_for_a_bounded_time():
    cluster, timeouts_s = run_expanded_job(
        lambda _, position, __: "HTTPError" if position % 5 == 4 else None
    )

    assert_entries(cluster, range(4, INPUT_COUNT, 5))
    assert 0 < sum(map(sum, timeouts_s.values())) <= 50


@pytest.mark.parametrize(
    "invalid", [range(900), range(200, 800), range(990, INPUT_COUNT), range(0, INPUT_COUNT, 2)]
)
def test_invalid_inputs_get_entries_wherever_they_are(invalid):
    cluster, _ = run_job(lambda _, position, __: "ValueError" if position in invalid else None)
    assert_entries(cluster, invalid)


@pytest.mark.parametrize(
    ("error_type", "expected_s"), [("KeyError", 0), ("ConnectionError", MIN_OUTAGE_TIMEOUT_S)]
)
def test_stage_that_never_succeeds_stops_the_job_after_few_calls(error_type, expected_s):
    cluster, call_count = run_job(lambda *_: error_type, cluster=start_cluster(100_000, "a"))

    assert (cluster.get_status().state, cluster.table.errors) == ("failed", {})
    assert f"'decode' has not succeeded for any input: {error_type}" in cluster.get_status().message
    assert expected_s <= cluster.time_s <= expected_s + 3
    assert call_count < 300


@pytest.mark.parametrize(("error_type", "max_error_rate"), [("MediaError", None), ("KeyError", 1)])
def test_job_without_a_valid_input_can_record_all_errors(error_type, max_error_rate):
    cluster, call_count = run_job(lambda *_: error_type, max_error_rate=max_error_rate)
    assert_entries(cluster, range(INPUT_COUNT))
    assert call_count < 2.1 * INPUT_COUNT


def test_incremental_run_takes_its_canaries_from_committed_inputs():
    cluster = start_cluster(INPUT_COUNT, "")
    cluster.table.outputs.add_range(0, 988)
    cluster.resubmit_job()

    run_job(lambda _, position, __: "ValueError" if position >= 988 else None, cluster=cluster)

    assert_entries(cluster, range(988, INPUT_COUNT))


def test_workers_on_which_a_stage_always_fails_are_excluded_without_error_entries():
    faults = {}

    def record_faults(cluster):
        workers = cluster.machine.get_status().workers
        faults.update({item.spec.worker_id: item.fault for item in workers if item.fault})

    cluster, _ = run_job(
        lambda worker_id, *_: None if worker_id == "c" else "FileNotFoundError",
        "abc",
        on_step=record_faults,
    )

    assert_entries(cluster, [])
    assert faults.keys() == {"a", "b"}
    assert "succeeded on other workers: FileNotFoundError" in faults["a"]


def test_worker_with_transient_failures_and_some_output_stays():
    generator = random.Random(0)

    def get_error(worker_id, *_):
        return "OSError" if worker_id == "a" and generator.random() < 0.5 else None

    cluster, _ = run_job(get_error, "ab")

    assert_entries(cluster, [])
    assert "worker_excluded" not in cluster.get_status().event_counts


def list_event_times(cluster, kind, worker_id):
    events = cluster.machine.get_history(RUN_ID).events
    return [event.time_s for event in events if (event.kind, event.worker_id) == (kind, worker_id)]


@pytest.mark.slow
@pytest.mark.parametrize(("start_s", "end_s"), [(-1, 9), (2, 11)])
def test_worker_that_was_excluded_during_a_transient_outage_returns(start_s, end_s):
    call_times_s = []

    def get_error(worker_id, _, time_s):
        if worker_id == "a":
            call_times_s.append(time_s)
        return "RuntimeError" if worker_id == "a" and start_s < time_s < end_s else None

    cluster, _ = run_job(get_error, "ab", cluster=start_cluster(6000, "ab"))

    assert_entries(cluster, [])
    [exclusion_s] = list_event_times(cluster, "worker_excluded", "a")
    assert sum(time_s > exclusion_s + 30 for time_s in call_times_s) > 500
    assert {item.state for item in cluster.machine.get_history(RUN_ID).workers} == {"finished"}


@pytest.mark.slow
def test_exclusion_of_a_broken_worker_doubles_and_creates_no_error_entry():
    cluster, _ = run_job(
        lambda worker_id, *_: "KeyError" if worker_id == "a" else None,
        "ab",
        cluster=start_cluster(13_000, "ab"),
    )

    assert_entries(cluster, [])
    exclusions_s = list_event_times(cluster, "worker_excluded", "a")
    returns_s = list_event_times(cluster, "worker_joined", "a")[1:]
    durations_s = [end_s - start_s for start_s, end_s in zip(exclusions_s, returns_s, strict=False)]
    assert durations_s == pytest.approx([30, 60], abs=1.5)


def test_exclusion_for_a_reported_fault_does_not_expire():
    cluster = start_cluster(INPUT_COUNT, "ab")
    cluster.send_message("a", control.ReportFault(RUN_ID, "weights.bin is missing"))

    cluster.advance_time(1000, step_s=10)

    assert cluster.request_lease("a", 1) == []


def test_outage_is_not_reported_for_an_earlier_stage_with_invalid_inputs(monkeypatch):
    call_stage = FakeWorker.call_stage

    def call_stages(worker, position):
        fields = call_stage(worker, position)
        return fields | {"stage": "embed"} if fields and fields["may_be_outage"] else fields

    def get_error(_, position, time_s):
        if position % 10 == 7:
            return "ValueError"
        return "ConnectionError" if 2 < time_s < 11 else None

    monkeypatch.setattr(FakeWorker, "call_stage", call_stages)
    cluster, _ = run_job(get_error)

    assert_entries(cluster, range(7, INPUT_COUNT, 10))
    events = cluster.machine.get_history(RUN_ID).events
    assert {event.stage for event in events if event.kind == "circuit_open"} == {"embed"}


@pytest.mark.parametrize("worker_ids", ["ab", "ba", "abc"])
def test_slow_broken_worker_creates_no_error_entry(monkeypatch, worker_ids):
    monkeypatch.setitem(globals(), "CALLS_PER_STEP", 5)

    cluster, _ = run_job(lambda worker_id, *_: "KeyError" if worker_id == "a" else None, worker_ids)

    assert_entries(cluster, [])
    assert list_event_times(cluster, "worker_excluded", "a")


def test_invalid_inputs_that_use_up_each_window_of_a_quota_starve_no_valid_input():
    call_counts = Counter()

    def get_error(_, position, time_s):
        call_counts[time_s // 2] += 1
        return "HTTPError" if call_counts[time_s // 2] > 5 or 10 <= position < 15 else None

    assert_entries(run_job(get_error, cluster=start_cluster(30, "a"))[0], range(10, 15))


def test_status_names_the_exclusion_while_only_excluded_workers_remain():
    cluster = start_cluster(INPUT_COUNT, "ab")
    cluster.passes_canaries = False
    workers = [
        FakeWorker(cluster, "a", lambda *_: "KeyError"),
        FakeWorker(cluster, "b", lambda *_: None),
    ]
    while "worker_excluded" not in cluster.get_status().event_counts:
        assert cluster.time_s < 10
        for worker in workers:
            worker.run_step()
        cluster.advance_time(STEP_S, step_s=STEP_S)

    cluster.disconnect_worker("b")

    status = cluster.get_status()
    assert status.displayed_state == "waiting"
    assert re.search(r"worker a is excluded for another \d+ s: .*KeyError", status.message)
    assert_entries(run_job(lambda *_: None, cluster=cluster)[0], [])


@pytest.mark.parametrize(
    "fields", [{"kind": "timeout"}, {"is_storage_error": True}], ids=["timeout", "storage_error"]
)
@pytest.mark.parametrize(("end_s", "expected_positions"), [(12, []), (10_000, [7])])
def test_failure_without_network_use_must_outlast_a_short_outage(
    monkeypatch, fields, end_s, expected_positions
):
    call_stage = FakeWorker.call_stage
    monkeypatch.setattr(
        FakeWorker, "call_stage", lambda *args: (result := call_stage(*args)) and result | fields
    )
    stages = [replace(stage, timeout_s=1) for stage in STAGES]

    cluster, _ = run_job(
        lambda _, position, time_s: "ValueError" if position == 7 and time_s < end_s else None,
        cluster=start_cluster(20, "a", stages=stages),
    )

    assert_entries(cluster, expected_positions)


def test_canaries_are_routed_to_a_worker_without_the_first_stage():
    cluster = start_cluster(3, "a")
    cluster.connect_worker("model", stage_names=["embed"])
    cluster.passes_canaries = False
    cluster.report_bundle("a", cluster.request_lease("a", 2))
    failure = {"stage": "embed", "worker_id": "model", "success_age_s": None}
    refusal = Failure(error_type="ValueError", message="", **failure)

    while "worker_excluded" not in cluster.get_status().event_counts:
        assert cluster.time_s < 60
        cluster.request_lease("a", 1)
        for position in cluster.held["a"].copy():
            cluster.report_failure("a", position, **failure)
        for request in cluster.canaries.pop("a", ()):
            result = refusal if request.options.hosts[2].worker_id == "model" else "done"
            results = dict.fromkeys(request.positions, result)
            cluster.send_message("a", control.ReportCanaries(RUN_ID, request.group_id, results))
        cluster.advance_time(STEP_S)

    assert cluster.table.errors == {}
    assert list_event_times(cluster, "worker_excluded", "model")


@pytest.mark.parametrize(("absence_s", "expected_state"), [(60, "succeeded"), (700, "failed")])
def test_fault_of_one_worker_fails_no_job_while_another_restarts(absence_s, expected_state):
    cluster = start_cluster(10, "ab")
    cluster.disconnect_worker("a")
    cluster.send_message("b", control.ReportFault(RUN_ID, "the credentials are wrong"))
    cluster.advance_time(absence_s, step_s=5)

    cluster.connect_worker("c")
    run_job(lambda *_: None, "c", cluster=cluster)

    assert cluster.get_status().state == expected_state


def test_job_fails_at_once_if_the_worker_that_was_expected_back_has_the_fault_too():
    cluster = start_cluster(10, "ab")
    cluster.disconnect_worker("b")
    cluster.connect_worker("b")

    for worker_id in "ab":
        cluster.send_message(worker_id, control.ReportFault(RUN_ID, "weights.bin is missing"))

    assert cluster.get_status().state == "failed"


def test_input_gets_its_entry_if_its_holder_has_a_broken_earlier_stage():
    cluster = start_cluster(3, ["broken", "healthy"])
    cluster.passes_canaries = False
    cluster.report_bundle("broken", cluster.request_lease("broken", 2))
    [position] = cluster.request_lease("broken", 1)
    cluster.report_failure("broken", position, stage="embed", success_age_s=0.0)
    refusal = Failure(stage="decode", error_type="ValueError", message="", worker_id="broken")

    while not cluster.get_status().has_ended:
        assert cluster.time_s < 900
        for holder_id, stage in [("healthy", "embed"), ("broken", "decode")]:
            cluster.request_lease(holder_id, 1)
            for position in cluster.held[holder_id].copy():
                cluster.report_failure(holder_id, position, stage=stage, success_age_s=None)
            for request in cluster.canaries.pop(holder_id, []):
                hosts = request.options.hosts
                decoder_id = hosts[1].worker_id if 1 in hosts else holder_id
                result = refusal if decoder_id == "broken" else "done"
                results = dict.fromkeys(request.positions, result)
                cluster.send_message(
                    holder_id, control.ReportCanaries(RUN_ID, request.group_id, results)
                )
        cluster.advance_time(0.1)

    assert [entry.stage for entry in cluster.table.errors.values()] == ["embed"]


def test_canaries_bypass_an_earlier_stage_that_is_broken_on_the_checked_worker():
    cluster = start_cluster(3, ["broken"])
    cluster.connect_worker("healthy", stage_names=["fetch", "decode", "write"])
    cluster.passes_canaries = False
    cluster.report_bundle("healthy", cluster.request_lease("healthy", 2))
    refusal = Failure(stage="decode", error_type="ValueError", message="", worker_id="broken")

    while not cluster.get_status().has_ended:
        assert cluster.time_s < 10
        cluster.request_lease("healthy", 1)
        for holder_id, stage in [("healthy", "embed"), ("broken", "decode")]:
            for position in cluster.held[holder_id].copy():
                cluster.report_failure(
                    holder_id, position, stage=stage, worker_id="broken", success_age_s=None
                )
            for request in cluster.canaries.pop(holder_id, []):
                hosts = request.options.hosts
                decoder_id = hosts[1].worker_id if 1 in hosts else holder_id
                results = dict.fromkeys(
                    request.positions, refusal if decoder_id == "broken" else "done"
                )
                cluster.send_message(
                    holder_id, control.ReportCanaries(RUN_ID, request.group_id, results)
                )
        cluster.advance_time(0.1)

    assert [entry.stage for entry in cluster.table.errors.values()] == ["embed"]


@pytest.mark.parametrize("success_age_s", [None, 0.0], ids=["all_rows", "some_rows"])
def test_broken_lease_holder_is_compared_with_a_worker_without_the_first_stage(success_age_s):
    cluster = start_cluster(10, ["broken"])
    cluster.connect_worker("model", stage_names=["embed"])
    cluster.passes_canaries = False
    cluster.report_bundle("broken", cluster.request_lease("broken", 2))
    failure = {"stage": "embed", "worker_id": "broken", "success_age_s": success_age_s}
    refusal = Failure(error_type="ValueError", message="", **failure)

    while "worker_excluded" not in cluster.get_status().event_counts:
        assert cluster.time_s < 60
        cluster.request_lease("broken", 10)
        for position in cluster.held["broken"].copy():
            cluster.report_failure("broken", position, **failure)
        for request in cluster.canaries.pop("broken", []):
            is_healthy = request.options.hosts[2].worker_id == "model"
            results = dict.fromkeys(request.positions, "done" if is_healthy else refusal)
            cluster.send_message(
                "broken", control.ReportCanaries(RUN_ID, request.group_id, results)
            )
        cluster.advance_time(0.5)

    assert list_event_times(cluster, "worker_excluded", "broken")
    assert cluster.table.errors == {}


@pytest.mark.parametrize("worker_ids", ["ab", "abc"])
@pytest.mark.parametrize("invalid", [[0, 1], [0, 2], [1, 2], [0, 1, 2, 3]])
def test_broken_worker_that_has_failed_all_inputs_of_a_small_job_does_not_stop_it(
    worker_ids, invalid
):
    def get_error(worker_id, position, _):
        return "KeyError" if worker_id == "a" else "ValueError" if position in invalid else None

    cluster, _ = run_job(get_error, worker_ids, cluster=start_cluster(5, worker_ids))

    assert_entries(cluster, invalid)


def test_rounds_shrink_until_a_quota_leaves_a_call_for_their_check():
    call_counts = Counter()

    def get_error(_, position, time_s):
        call_counts[time_s // 2] += 1
        return "HTTPError" if call_counts[time_s // 2] > 5 or position % 3 == 2 else None

    cluster, call_count = run_job(get_error, cluster=start_cluster(30, "a"))

    assert_entries(cluster, range(2, 30, 3))
    assert call_count < 5000
