"""The attempts at an input that hangs overlap with the job's other work."""

import math

import pytest
from msgspec.structs import replace

from headrace.coordinator.attribution.records import FailureRecord
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, FailedInput, Failure
from tests.support.coordinator_harness import STAGES, start_cluster

TIMEOUT_S = 5


def run_job(work_end_s, *, ending_s=0, hang_end_s=math.inf):
    """Input 1 hangs until `hang_end_s`. Input 2 runs from `ending_s` until `work_end_s`."""
    stages = [replace(stage, timeout_s=TIMEOUT_S) for stage in STAGES]
    cluster, start_s = start_cluster(3, "a", stages=stages), math.inf
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    while not cluster.get_status().has_ended:
        time_s = cluster.time_s
        assert time_s < 200
        if time_s == ending_s:
            cluster.request_lease("a", 1)
        if time_s == work_end_s:
            cluster.report_bundle("a", [2])
        if time_s >= start_s + TIMEOUT_S:
            cluster.report_failure("a", 1, kind="timeout", error_type="TimeoutError")
            start_s = math.inf
        if 1 in cluster.held["a"] and (start_s := min(start_s, time_s)) >= hang_end_s:
            cluster.report_bundle("a", [1])
        cluster.send_heartbeat("a")
        cluster.advance_time(0.5, step_s=0.5)
    return cluster


@pytest.mark.parametrize(("ending_s", "work_end_s"), [(0, 1), (50, 60)])
def test_hanging_input_prolongs_a_job_only_to_the_minimum_outage(ending_s, work_end_s):
    cluster = run_job(work_end_s, ending_s=ending_s)

    assert list(cluster.table.errors) == [1]
    assert 0 <= cluster.time_s - max(MIN_OUTAGE_TIMEOUT_S + TIMEOUT_S, work_end_s) <= 2


@pytest.mark.parametrize("hang_end_s", [30, 99])
def test_hang_that_ends_before_the_other_work_creates_no_entry(hang_end_s):
    assert run_job(100, hang_end_s=hang_end_s).table.errors == {}


def test_short_outage_whose_calls_never_return_creates_no_entry():
    assert run_job(1, hang_end_s=MIN_OUTAGE_TIMEOUT_S - 1).table.errors == {}


def test_retries_name_the_stage_that_has_timed_out():
    messages = run_job(1).take_messages("a", control.ExpediteInputs)

    assert [message.options.timeout_stage_index for message in messages] == [1, 1]


def test_short_outage_that_hangs_an_input_and_its_copy_creates_no_entry():
    cluster = start_cluster(2, "ab", stages=[replace(stage, timeout_s=20) for stage in STAGES])
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    cluster.send_heartbeat("a", stalled_positions=(1,))

    for worker_id in "ab":
        cluster.report_failure(worker_id, 1, kind="timeout", error_type="TimeoutError")

    assert cluster.table.errors == {}


def test_first_timeout_in_a_doubtful_executor_does_not_prolong_the_job():
    stages = [replace(stage, timeout_s=TIMEOUT_S) for stage in STAGES]
    cluster = start_cluster(2, "a", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)

    for index in range(4):
        cluster.advance_time(TIMEOUT_S, step_s=0.5)
        cluster.report_failure("a", 1, kind="timeout", is_executor_healthy=index > 0)

    assert [entry.attempt_count for entry in cluster.table.errors.values()] == [4]


@pytest.mark.parametrize(("row_index", "expected_key"), [(11, 0), (12, 77)])
def test_timeout_has_the_key_of_an_uncounted_timeout_at_the_same_row(row_index, expected_key):
    first = Failure(
        kind="timeout",
        stage="model",
        error_type="TimeoutError",
        message="",
        row_key=0,
        row_index=11,
    )
    record = FailureRecord(FailedInput(position=1, input_id="1", uri="", failure=first))

    second = replace(first, row_key=77, row_index=row_index)

    assert record.find_row_key(second) == expected_key


@pytest.mark.parametrize("executor_count", [40, 8])
def test_each_of_many_hanging_inputs_needs_two_timeouts(executor_count):
    timeout_s, hang_count = 20, 40
    stages = [replace(stage, timeout_s=timeout_s) for stage in STAGES]
    cluster = start_cluster(hang_count + 1, "a", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    timeout_count = 0

    while not cluster.get_status().has_ended and cluster.time_s < 1000:
        cluster.request_lease("a", hang_count)
        positions = list(cluster.held["a"])[:executor_count]
        cluster.advance_time(timeout_s, step_s=2)
        for position in positions:
            cluster.report_failure("a", position, kind="timeout", error_type="TimeoutError")
        timeout_count += len(positions)
        cluster.advance_time(2)

    assert (len(cluster.table.errors), timeout_count) == (hang_count, 2 * hang_count)
