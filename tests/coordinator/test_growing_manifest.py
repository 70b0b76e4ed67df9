"""The state machine of a run whose manifest grows by the results of scans."""

import random
from collections import Counter

import pytest
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.commit.type_conflicts import MIN_EARLY_CHECK_COUNT
from headrace.coordinator.growth.scan_leases import MAX_OPEN_S, SILENCE_TIMEOUT_S
from headrace.coordinator.growth.source_sample import SAMPLE_TASK_COUNT
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S
from headrace.protocol.messages.requests import CancelJob
from headrace.protocol.messages.scan import (
    ScanFailure,
    ScanResult,
    ScanTask,
    compute_range_size,
    compute_scan_window,
)
from headrace.table.delta.actions import build_schema_string
from headrace.units import MIB
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness

BUDGET_BYTES = 512 * MIB
RANGE_INPUT_COUNT = 10
WINDOW_RANGE_COUNT = compute_scan_window(BUDGET_BYTES) // compute_range_size(BUDGET_BYTES)


class GrowingHarness(CoordinatorHarness):
    """Object "N" has `range_counts[N]` ranges, and a task's offset is the index of its range."""

    def __init__(self, range_counts, worker_ids="a", **job_options):
        super().__init__(0)
        self.range_counts = range_counts
        # The object and the range of each position.
        self.origins = []
        # By field of `ManifestExtension`: the positions that have such an outcome.
        self.outcomes = {}
        for worker_id in worker_ids:
            self.add_worker(worker_id)
        self.submit_job(**job_options)

    def add_worker(self, worker_id, **options):
        self.connect_worker(worker_id, memory_bytes=BUDGET_BYTES, **options)

    def request_scans(self, worker_id, unstarted_count=0):
        self.request_lease(worker_id, 1000, unstarted_count)
        return self.take_messages(worker_id, control.GrantScan)

    def report_scan(self, worker_id, grant, outcome="result"):
        task = grant.task
        if outcome == "result":
            is_last = task.offset + 1 == self.range_counts[int(task.uri)]
            outcome = ScanResult(
                f"{task.uri} {task.offset}".encode(),
                RANGE_INPUT_COUNT,
                compute_range_size(BUDGET_BYTES),
                None if is_last else ScanTask(task.uri, task.offset + 1),
            )
        self.send_message(worker_id, control.ReportScan(RUN_ID, grant.task_id, outcome))

    def scan_next_range(self, worker_id):
        (grant,) = self.request_scans(worker_id)
        self.report_scan(worker_id, grant)

    def finish_inputs(self, worker_id):
        return self.report_bundle(worker_id, self.held[worker_id])

    def idle_workers(self, duration_s, worker_ids, unstarted_count=0):
        for _ in range(round(duration_s)):
            self.advance_time(1, step_s=1)
            for worker_id in worker_ids:
                self.send_heartbeat(worker_id, unstarted_count=unstarted_count)

    def _execute_command(self, command):
        if not isinstance(command, commands.ExtendManifest):
            return super()._execute_command(command)
        start = len(self.origins)
        for result in command.results:
            self.origins += [tuple(map(int, result.packed_inputs.split()))] * result.input_count
        added = BitMap(range(start, len(self.origins)))
        outcomes = {name: added & BitMap(items) for name, items in self.outcomes.items()}
        extension = events.ManifestExtension(start=start, stop=len(self.origins), **outcomes)
        return events.ManifestExtended(self.time_s, command.job_id, [extension])

    def _build_snapshot(self, job_id):
        snapshot = super()._build_snapshot(job_id)
        snapshot.scan_tasks = [ScanTask(str(index)) for index in range(len(self.range_counts))]
        return snapshot


def test_outcomes_are_committed_only_after_the_last_range_of_their_object():
    cluster = GrowingHarness([2])
    cluster.scan_next_range("a")
    cluster.report_bundle("a", range(1, 10))
    cluster.fail_held_inputs("a", kind="invalid")
    cluster.advance_time(2)

    status = cluster.get_status()
    assert (cluster.table.commit_count, status.held_count, status.unscanned_count) == (0, 10, 1)
    assert [item.is_held for item in cluster.take_messages("a", control.ResolveBundle)] == [True]

    cluster.scan_next_range("a")
    cluster.advance_time(1)
    assert (cluster.table.outputs, list(cluster.table.errors)) == (BitMap(range(1, 10)), [0])
    cluster.finish_inputs("a")
    status = cluster.get_status()
    assert (status.state, status.input_count, status.committed_count) == ("succeeded", 20, 19)


def test_damaged_object_fails_the_job_and_none_of_its_outcomes_is_committed():
    cluster = GrowingHarness([1, 2])
    valid_grant, damaged_grant = cluster.request_scans("a")
    for grant in (valid_grant, damaged_grant):
        cluster.report_scan("a", grant)
        cluster.finish_inputs("a")
    (grant,) = cluster.request_scans("a")
    cluster.report_scan("a", grant, ScanFailure("truncated", is_permanent=True))

    status = cluster.get_status()
    assert (status.state, status.message) == ("failed", "truncated")
    assert cluster.table.outputs == BitMap(range(10))


def test_ranges_of_one_object_go_to_the_emptiest_worker_with_their_inputs():
    cluster = GrowingHarness([4], "abcd")
    for worker_id in "abcd":
        cluster.request_lease(worker_id, 1000)
    for worker_id in "abcd":
        (grant,) = cluster.take_messages(worker_id, control.GrantScan)
        assert grant.keeps_data
        assert not any(cluster.take_messages(key, control.RevokeInputs) for key in "abcd")
        cluster.paused_types.add(commands.ExtendManifest)
        cluster.report_scan(worker_id, grant)
        cluster.resume_commands()

    assert [cluster.held[key].min() for key in "abcd"] == [0, 10, 20, 30]


def test_worker_scans_no_more_than_its_window_ahead():
    cluster = GrowingHarness([100])
    grants = cluster.request_scans("a")
    while grants:
        cluster.report_scan("a", grants.pop())
        grants += cluster.take_messages("a", control.GrantScan)
    assert len(cluster.held["a"]) == WINDOW_RANGE_COUNT * RANGE_INPUT_COUNT

    cluster.send_heartbeat("a", unstarted_count=len(cluster.held["a"]) - RANGE_INPUT_COUNT)
    assert len(cluster.take_messages("a", control.GrantScan)) == 1


def test_object_is_finished_without_its_data_if_its_inputs_are_slow():
    cluster = GrowingHarness([2])
    (grant,) = cluster.request_scans("a")
    cluster.paused_types.add(commands.ExtendManifest)
    cluster.send_heartbeat("a", unstarted_count=1000)
    cluster.report_scan("a", grant)
    cluster.resume_commands()
    cluster.idle_workers(MAX_OPEN_S - 2, "a", unstarted_count=1000)
    assert not cluster.take_messages("a", control.GrantScan)

    cluster.idle_workers(3, "a", unstarted_count=1000)
    (grant,) = cluster.take_messages("a", control.GrantScan)
    assert not grant.keeps_data


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_task_of_a_lost_or_silent_worker_moves_and_its_inputs_are_appended_once(is_disconnected):
    cluster = GrowingHarness([1], "ab")
    (first_grant,) = cluster.request_scans("a")
    if is_disconnected:
        cluster.disconnect_worker("a")
    cluster.idle_workers(SILENCE_TIMEOUT_S + 1, "b")
    cluster.scan_next_range("b")
    if not is_disconnected:
        cluster.report_scan("a", first_grant)

    assert (cluster.get_status().input_count, len(cluster.held["b"])) == (10, 10)


@pytest.mark.parametrize("is_readable", [False, True])
def test_unreadable_object_fails_the_job_only_if_no_worker_can_read_it(is_readable):
    cluster = GrowingHarness([1], "ab")
    (grant,) = cluster.request_scans("a")
    cluster.report_scan("a", grant, ScanFailure("no such file"))
    (grant,) = cluster.take_messages("b", control.GrantScan)
    cluster.report_scan("b", grant, "result" if is_readable else ScanFailure("no such file"))

    assert cluster.get_status().state == ("running" if is_readable else "failed")


def test_writer_scans_headers_for_workers_that_cannot():
    cluster = GrowingHarness([2], worker_ids="")
    cluster.add_worker("decoder", stage_names=["fetch", "decode", "embed"])
    cluster.add_worker("writer", stage_names=["write"])
    for _ in range(2):
        cluster.request_lease("decoder", 1000)
        cluster.advance_time(0.1)
        (grant,) = cluster.take_messages("writer", control.GrantScan)
        assert not grant.keeps_data
        cluster.report_scan("writer", grant)

    assert cluster.held["decoder"] == BitMap(range(20))


@pytest.mark.parametrize("retry_errors", [False, True])
def test_only_inputs_without_a_current_outcome_are_leased(retry_errors):
    cluster = GrowingHarness([1], retry_errors=retry_errors)
    cluster.outcomes = {
        "outputs": [0, 1],
        "errors": [2],
        "stale_outputs": [3],
        "stale_errors": [4],
        "duplicates": [5],
    }
    cluster.scan_next_range("a")
    assert list(cluster.held["a"]) == [2] * retry_errors + [3, 4, 6, 7, 8, 9]

    cluster.finish_inputs("a")
    status = cluster.get_status()
    counts = (status.skipped_count, status.changed_count, status.duplicate_count)
    assert (status.state, *counts) == ("succeeded", 3 - retry_errors, 2, 1)


def test_replacements_share_their_commits():
    cluster = GrowingHarness([1])
    cluster.outcomes = {"stale_outputs": range(10)}
    cluster.scan_next_range("a")
    for position in range(5):
        cluster.report_bundle("a", [position])
        cluster.idle_workers(2, "a")
    assert cluster.table.commit_count == 0

    cluster.idle_workers(MAX_OPEN_S, "a")
    assert (cluster.table.commit_count, len(cluster.table.outputs)) == (1, 5)


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("limit", [None, 8])
def test_replacements_are_committed_if_a_worker_reconnects_with_the_last_bundle(
    limit, is_cancelled
):
    cluster = GrowingHarness([1], limit=limit)
    cluster.outcomes = {"stale_outputs": range(5)}
    cluster.scan_next_range("a")
    cluster.disconnect_worker("a")
    cluster.add_worker("a", run_id=RUN_ID)
    expected_outputs = cluster.held["a"][: -1 if is_cancelled else None]
    cluster.report_bundle("a", expected_outputs)
    if is_cancelled:
        cluster.send_message("client", CancelJob(RUN_ID))

    expected_state = "cancelled" if is_cancelled else "succeeded"
    assert (cluster.get_status().state, cluster.table.outputs) == (expected_state, expected_outputs)


def test_job_fails_without_a_final_commit_if_an_accepted_outcome_is_lost(monkeypatch):
    cluster = GrowingHarness([1])
    cluster.scan_next_range("a")
    with monkeypatch.context() as patch:
        patch.setattr(CommitQueue, "add_bundle", lambda *_: None)
        cluster.report_bundle("a", range(3))
    commits = []
    monkeypatch.setattr(cluster.table, "apply_commit", commits.append)
    cluster.finish_inputs("a")

    status = cluster.get_status()
    assert (status.state, status.remaining_count) == ("failed", 3)
    assert "3 inputs have no committed outcome" in status.message
    assert [commit.is_final for commit in commits] == [False]


def test_limit_takes_the_first_inputs_and_still_validates_their_object():
    cluster = GrowingHarness([3, 3], limit=15)
    for _ in range(3):
        assert cluster.table.commit_count == 0
        cluster.scan_next_range("a")
        if cluster.held["a"]:
            cluster.finish_inputs("a")

    assert (cluster.get_status().state, cluster.table.outputs) == ("succeeded", BitMap(range(15)))
    assert {name for name, _ in cluster.origins} == {0}


def test_error_rate_is_judged_only_once_the_source_is_exhausted():
    cluster = GrowingHarness([1, 1], max_error_rate=0.5)
    first_grant, second_grant = cluster.request_scans("a")
    cluster.report_scan("a", first_grant)
    cluster.fail_held_inputs("a", kind="invalid")
    cluster.advance_time(1)
    cluster.report_scan("a", second_grant)
    cluster.finish_inputs("a")

    assert (cluster.get_status().state, len(cluster.table.errors)) == ("succeeded", 10)


@pytest.mark.parametrize("seed", range(20))
def test_each_range_is_appended_and_committed_once_under_random_faults(seed):
    generator = random.Random(seed)
    range_counts = [generator.randint(1, 6) for _ in range(generator.randint(1, 6))]
    worker_ids, grants = ["0", "1", "2"], {}
    cluster = GrowingHarness(range_counts, worker_ids)
    for step in range(3, 5000):
        worker_id = generator.choice(worker_ids)
        tasks = grants.setdefault(worker_id, [])
        tasks += cluster.take_messages(worker_id, control.GrantScan)
        match generator.choices(range(7), [8, 8, 8, 1, 1, 1, 3])[0]:
            case 0:
                cluster.request_lease(worker_id, 1000, len(cluster.held[worker_id]))
            case 1 if tasks:
                cluster.report_scan(worker_id, tasks.pop(generator.randrange(len(tasks))))
            case 2 if held := cluster.held[worker_id]:
                cluster.report_bundle(worker_id, held[: generator.randint(1, len(held))])
            case 3 if tasks:
                cluster.report_scan(worker_id, tasks.pop(), None)
            case 4:
                cluster.disconnect_worker(worker_id)
                worker_ids[worker_ids.index(worker_id)] = str(step)
                cluster.add_worker(str(step))
            case 5:
                cluster.paused_types.add(commands.ExtendManifest)
            case 6:
                cluster.resume_commands()
                cluster.advance_time(2, step_s=2)
        appended_counts = Counter(name for name, _ in set(cluster.origins))
        for name in {cluster.origins[position][0] for position in cluster.table.outputs}:
            assert appended_counts[name] == range_counts[name]
        if cluster.get_status().has_ended:
            break

    assert cluster.get_status().state == "succeeded"
    assert set(Counter(cluster.origins).values()) == {RANGE_INPUT_COUNT}
    assert cluster.table.outputs == BitMap(range(RANGE_INPUT_COUNT * sum(range_counts)))


EXPIRED_TOKEN = ScanFailure("the token has expired", outage_timeout_s=OUTAGE_TIMEOUT_S)


def run_until_end(cluster, process_inputs, select_outcome=lambda task: "result", worker_ids="a"):
    """Return the scanned tasks. `process_inputs` takes a worker and the positions that it holds."""
    tasks = []
    while not cluster.get_status().has_ended:
        assert cluster.time_s < 2 * OUTAGE_TIMEOUT_S
        for worker_id in worker_ids:
            for grant in cluster.request_scans(worker_id):
                tasks.append(grant.task)
                cluster.report_scan(worker_id, grant, select_outcome(grant.task))
            if positions := cluster.held[worker_id].copy():
                process_inputs(worker_id, positions)
        cluster.advance_time(0.5, step_s=0.5)
    return tasks


@pytest.mark.parametrize("worker_ids", ["a", "abc"])
@pytest.mark.parametrize(("start_s", "duration_s"), [(0, 12), (2, 4), (2, OUTAGE_TIMEOUT_S - 20)])
def test_scans_outlast_an_expired_token(worker_ids, start_s, duration_s):
    cluster = GrowingHarness([2] * 200, worker_ids)
    refused_tasks = []

    def select_outcome(task):
        if not start_s <= cluster.time_s < start_s + duration_s:
            return "result"
        refused_tasks.append(task)
        return EXPIRED_TOKEN

    run_until_end(cluster, cluster.report_bundle, select_outcome, worker_ids)

    assert (cluster.get_status().state, len(cluster.table.outputs)) == ("succeeded", 4000)
    assert 0 < len(set(refused_tasks)) <= 8 * len(worker_ids)


@pytest.mark.parametrize(
    ("first_uri", "timeout_s"), [("0", MIN_OUTAGE_TIMEOUT_S), ("1", OUTAGE_TIMEOUT_S)]
)
def test_store_that_keeps_refusing_a_scan_fails_the_job(first_uri, timeout_s):
    cluster = GrowingHarness([1, 1])
    messages = set()

    def select_outcome(task):
        messages.add(cluster.get_status().message)
        return EXPIRED_TOKEN if task.uri >= first_uri else "result"

    run_until_end(cluster, cluster.report_bundle, select_outcome)

    status = cluster.get_status()
    assert (status.state, status.message) == ("failed", EXPIRED_TOKEN.message)
    assert timeout_s <= cluster.time_s < timeout_s + 15
    assert f"waiting for the store: {EXPIRED_TOKEN.message}" in messages


def run_invalid_inputs(range_counts, is_invalid, **job_options):
    """`is_invalid` takes the indexes of an input's object and range."""
    cluster = GrowingHarness(range_counts, **job_options)

    def process_inputs(worker_id, positions):
        invalid = BitMap(item for item in positions if is_invalid(*cluster.origins[item]))
        for position in invalid & cluster.held[worker_id]:
            cluster.report_failure(worker_id, position)
        if valid := (positions - invalid) & cluster.held[worker_id]:
            cluster.report_bundle(worker_id, valid)

    return cluster, run_until_end(cluster, process_inputs)


@pytest.mark.parametrize(
    ("range_counts", "is_invalid", "error_count"),
    [
        ([5] * 10, lambda object_index, _: object_index < 3, 150),
        ([1] * 100, lambda object_index, _: object_index < 90, 900),
        ([40], lambda _, range_index: range_index < 20, 200),
    ],
)
def test_invalid_inputs_of_the_first_objects_get_entries(range_counts, is_invalid, error_count):
    cluster, _ = run_invalid_inputs(range_counts, is_invalid)

    status = cluster.get_status()
    assert (status.state, status.error_count) == ("succeeded", error_count), status.message
    assert status.committed_count == RANGE_INPUT_COUNT * sum(range_counts) - error_count


@pytest.mark.parametrize("limit", [None, 15, 500])
@pytest.mark.parametrize("range_counts", [[1], [1000], [10] * 1000], ids=len)
def test_broken_stage_fails_the_job_after_a_bounded_sample(range_counts, limit):
    cluster, tasks = run_invalid_inputs(range_counts, lambda *_: True, limit=limit)

    assert "has not succeeded for any input" in cluster.get_status().message
    assert len(tasks) <= 2 * SAMPLE_TASK_COUNT and not cluster.table.errors
    assert limit is None or all(int(task.uri) < 5 for task in tasks)


@pytest.mark.parametrize(("text_count", "is_early"), [(150, False), (500, True)])
def test_types_are_checked_early_only_if_the_other_objects_conflict_too(
    monkeypatch, text_count, is_early
):
    cluster, input_counts = GrowingHarness([1] * 500), []
    long_schema, text_schema = (build_schema_string({"x": name}) for name in ("long", "string"))
    apply_commit = cluster.table.apply_commit

    def record_commit(commit):
        if commit.type_check:
            input_counts.append(len(cluster.origins))
        apply_commit(commit)

    def process_inputs(worker_id, positions):
        texts = BitMap(item for item in positions if 0 < cluster.origins[item][0] <= text_count)
        for selected, schema in [(positions - texts, long_schema), (texts, text_schema)]:
            if selected:
                cluster.report_bundle(worker_id, selected, schema, has_exact_schema=True)

    monkeypatch.setattr(cluster.table, "apply_commit", record_commit)
    run_until_end(cluster, process_inputs)

    assert input_counts[0] < 2 * MIN_EARLY_CHECK_COUNT if is_early else input_counts == [5000]


def run_with_slow_failures(invalid_count, failure_s, worker_ids):
    """Scans end at once. Inputs of the first `invalid_count` of 400 objects take `failure_s`."""
    cluster, due_times_s = GrowingHarness([1] * 400, worker_ids), {}

    def process_inputs(worker_id, positions):
        invalid = BitMap(item for item in positions if cluster.origins[item][0] < invalid_count)
        for position in invalid:
            due_s = due_times_s.setdefault((worker_id, position), cluster.time_s + failure_s)
            if cluster.time_s >= due_s and position in cluster.held[worker_id]:
                del due_times_s[worker_id, position]
                cluster.report_failure(worker_id, position)
        if valid := (positions - invalid) & cluster.held[worker_id]:
            cluster.report_bundle(worker_id, valid)

    run_until_end(cluster, process_inputs, worker_ids=worker_ids)
    return cluster


@pytest.mark.parametrize(("failure_s", "worker_ids"), [(0.5, "a"), (0.5, "ab"), (8, "a")])
def test_broken_stage_is_reported_if_scans_end_before_its_inputs_fail(failure_s, worker_ids):
    cluster = run_with_slow_failures(400, failure_s, worker_ids)

    assert "has not succeeded for any input" in cluster.get_status().message
    assert len(cluster.origins) <= 3 * SAMPLE_TASK_COUNT * RANGE_INPUT_COUNT


@pytest.mark.parametrize(("failure_s", "worker_ids"), [(0.5, "a"), (0.5, "ab"), (8, "a")])
def test_small_invalid_objects_are_not_probed_one_by_one(failure_s, worker_ids):
    cluster = run_with_slow_failures(150, failure_s, worker_ids)

    status = cluster.get_status()
    assert (status.state, status.committed_count, status.error_count) == ("succeeded", 2500, 1500)
    assert cluster.time_s < OUTAGE_TIMEOUT_S / 3
