"""The attempts that a hanging, crashing or retried input costs, and which entries are retryable."""

import math

import pytest
from msgspec.structs import replace

from headrace.protocol.messages import control
from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S, Failure
from tests.coordinator.test_rounds import assert_entries, resubmit_after_outputs, run_job
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster
from tests.support.table_jobs import build_error

TIMEOUT_S, STALL_S = 600, 16
TIMEOUT = {"kind": "timeout", "stage": "decode", "error_type": "TimeoutError", "message": ""}


def run_hanging_inputs(worker_ids, start_times_s, work_end_s):
    """Return the cluster after a job whose inputs from 1 on hang, and whose last one is valid."""
    stages = [replace(stage, timeout_s=TIMEOUT_S) for stage in STAGES]
    last_position = len(start_times_s) + 1
    cluster = start_cluster(last_position + 1, worker_ids, stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.passes_canaries = False
    # By worker id, position and canary group: when the call started.
    calls = {}
    while not cluster.get_status().has_ended:
        time_s = cluster.time_s
        assert time_s < work_end_s + 3 * TIMEOUT_S
        if time_s in (*start_times_s, work_end_s - 10):
            cluster.request_lease("a", 1)
        if time_s == work_end_s:
            cluster.report_bundle("a", [last_position])
        for worker_id in worker_ids:
            for request in cluster.canaries.pop(worker_id, []):
                if (position := request.positions.min()) in range(1, last_position):
                    calls[worker_id, position, request.group_id] = time_s
                else:
                    results = dict.fromkeys(request.positions, "done")
                    report = control.ReportCanaries(RUN_ID, request.group_id, results)
                    cluster.send_message(worker_id, report)
            for position in set(cluster.held[worker_id]) - {last_position}:
                calls.setdefault((worker_id, position, None), time_s)
        for (worker_id, position, group_id), start_s in list(calls.items()):
            if time_s < start_s + TIMEOUT_S:
                if time_s >= start_s + STALL_S:
                    fields = {"stalled_positions": (position,), "stalled_stage_indexes": (1,)}
                    cluster.send_heartbeat(worker_id, **fields)
                continue
            del calls[worker_id, position, group_id]
            if group_id is None:
                # Only a retry knows its row.
                row_key = None if start_s in start_times_s else 7
                cluster.report_failure(worker_id, position, row_key=row_key, **TIMEOUT)
            else:
                failure = Failure(worker_id=worker_id, success_age_s=0.0, row_key=7, **TIMEOUT)
                results = {position: failure}
                cluster.send_message(worker_id, control.ReportCanaries(RUN_ID, group_id, results))
        cluster.advance_time(2, step_s=2)
    return cluster


@pytest.mark.parametrize("worker_ids", ["a", "abc"])
@pytest.mark.parametrize(
    ("start_times_s", "work_end_s"), [([0], 20), ([0, 500], 520), ([0, 300, 1300], 1400)]
)
def test_job_ends_one_timeout_and_a_minute_after_its_last_valid_input(
    worker_ids, start_times_s, work_end_s
):
    cluster = run_hanging_inputs(worker_ids, start_times_s, work_end_s)

    assert_entries(cluster, range(1, len(start_times_s) + 1))
    assert cluster.time_s <= work_end_s + TIMEOUT_S + 60


@pytest.mark.parametrize("is_cpu_bound", [False, True])
def test_only_a_hang_that_has_used_the_cpu_needs_no_outage_window(is_cpu_bound):
    cluster = start_cluster(100, "a", stages=[replace(stage, timeout_s=1) for stage in STAGES])
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)

    for _ in range(10):
        cluster.advance_time(1)
        cluster.fail_held_inputs("a", is_cpu_bound=is_cpu_bound, may_be_outage=True, **TIMEOUT)

    entries = [(entry.attempt_count, entry.is_retryable) for entry in cluster.table.errors.values()]
    assert entries == [(2, False)] * is_cpu_bound


def test_input_that_crashes_a_model_is_confirmed_once_on_another_worker():
    cluster = start_cluster(2, "ab")
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)

    cluster.report_failure("a", 1, kind="crash", stage="embed", row_index=3)
    [message] = cluster.take_messages("b", control.ExpediteInputs)
    cluster.report_failure("b", 1, kind="crash", stage="embed", row_index=3)

    assert message.options.suspect_stage_index == 2
    assert (cluster.table.errors[1].attempt_count, cluster.table.errors[1].is_retryable) == (
        2,
        False,
    )


@pytest.mark.parametrize(
    ("error_type", "is_retryable"),
    [
        ("ConnectionError", True),
        ("ValueError", False),
        ("MediaError", False),
        ("ExecutorKilled", False),
    ],
)
def test_entry_is_retryable_only_if_an_outage_could_explain_it(error_type, is_retryable):
    cluster, _ = run_job(
        lambda _, position, __: error_type if position == 7 else None,
        cluster=start_cluster(20, "a"),
    )

    assert cluster.table.errors[7].is_retryable == is_retryable


def resubmit_with_entry(retry_errors=True):
    cluster = resubmit_after_outputs(999)
    cluster.table.errors[999] = build_error(999)
    cluster.due_errors.add(999)
    cluster.resubmit_job(retry_errors=retry_errors)
    return cluster


@pytest.mark.parametrize("error_type", ["ValueError", "OSError"])
def test_retried_input_keeps_its_entry_if_the_sources_of_canaries_are_gone(error_type):
    cluster = resubmit_with_entry()

    run_job(lambda _, key, __: error_type if key == 999 else "FileNotFoundError", cluster=cluster)

    assert_entries(cluster, [999])
    assert cluster.time_s < 60


@pytest.mark.parametrize(("end_s", "expected_positions"), [(300, []), (math.inf, [999])])
def test_outage_delays_a_retry_and_never_fails_its_job(end_s, expected_positions):
    cluster = resubmit_with_entry()

    run_job(lambda _, __, time_s: "ConnectionError" if time_s < end_s else None, cluster=cluster)

    assert_entries(cluster, expected_positions)
    assert cluster.time_s < OUTAGE_TIMEOUT_S + 60


def test_job_does_not_wait_out_an_outage_for_a_retry_that_nobody_asked_for():
    cluster = resubmit_with_entry(retry_errors=False)

    run_job(lambda *_: "ConnectionError", cluster=cluster)

    assert list(cluster.table.job_errors) == [999]
    assert cluster.time_s < 60


def report_check(cluster, worker_id, result):
    request = cluster.canaries[worker_id].pop(0)
    results = dict.fromkeys(request.positions, result)
    cluster.send_message(worker_id, control.ReportCanaries(RUN_ID, request.group_id, results))


@pytest.mark.parametrize("kind", ["timeout", "error"])
def test_check_that_fails_after_the_end_of_an_outage_shows_no_quota(kind):
    stages = [replace(stage, is_retried=True, timeout_s=12) for stage in STAGES]
    cluster = start_cluster(2, "ab", stages=stages)
    cluster.report_bundle("a", cluster.request_lease("a", 1))
    cluster.request_lease("a", 1)
    cluster.passes_canaries = False
    fields = TIMEOUT | {"kind": kind, "may_be_outage": True}
    cluster.report_failure("a", 1, **fields)
    cluster.advance_time(2)
    report_check(cluster, "a", Failure(worker_id="a", **fields))
    cluster.advance_time(12)

    # The check on "b" started during the outage, and the one on "a" after it.
    report_check(cluster, "a", "done")
    report_check(cluster, "b", Failure(worker_id="b", **fields))
    cluster.passes_canaries = True
    for worker_id in "ab":
        cluster.fail_held_inputs(worker_id, error_type="HTTPError", may_be_outage=True)
    cluster.advance_time(2)

    messages = [item for key in "ab" for item in cluster.take_messages(key, control.ExpediteInputs)]
    assert {message.options.retry_timeout_s if message.options else 0 for message in messages} == {
        0
    }
