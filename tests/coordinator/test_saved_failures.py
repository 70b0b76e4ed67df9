"""A new coordinator continues the count of an input's failures."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from headrace.coordinator.commands import SaveHistory
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.status import JobHistory
from tests.coordinator.test_broken_workers import restart_with_history
from tests.coordinator.test_long_inputs import (
    LAST_POSITION,
    SPLIT_STAGES,
    start_last_input,
    store_part,
)
from tests.support.coordinator_harness import RUN_ID, STAGES
from tests.support.expected_failures import build_xfail_param

OUTAGE_FIELDS = {"error_type": "ConnectionError", "may_be_outage": True}


def start_job(stages=STAGES):
    cluster = start_last_input(stages)
    cluster.paused_types.add(SaveHistory)
    cluster.connect_worker("b", stage_names=["write"])  # The event causes a first save.
    return cluster


def run_term(cluster, attempt_count, **fields):
    """Fail the last input every 15 s, and then replace the coordinator."""
    for _ in range(attempt_count):
        cluster.advance_time(5, step_s=1)
        if cluster.get_status().has_ended:
            return
        cluster.request_lease("a", 1)
        cluster.report_failure("a", LAST_POSITION, **fields)
        cluster.advance_time(10, step_s=1)
    if not cluster.get_status().has_ended:
        restart_with_history(cluster)
        cluster.connect_worker("a", RUN_ID)


@pytest.mark.parametrize(
    ("fields", "expected_count"), [({"kind": "crash"}, 2), ({}, 3), (OUTAGE_FIELDS, 6)]
)
def test_entry_needs_as_many_attempts_as_with_one_coordinator(fields, expected_count):
    cluster = start_job()

    for _ in range(expected_count):
        assert not cluster.table.errors
        run_term(cluster, 1, **fields)

    entry = cluster.table.errors[LAST_POSITION]
    assert (entry.attempt_count, entry.message) == (expected_count, "corrupt")


@pytest.mark.parametrize(
    "attempt_count",
    [2, build_xfail_param(1, reason="no coordinator sees its decisive attempt end")],
)
def test_entry_of_a_repeated_call_follows_an_attempt_that_has_waited(attempt_count):
    cluster = start_job([replace(stage, is_retried=True) for stage in STAGES])

    for _ in range(10):
        run_term(cluster, attempt_count, **OUTAGE_FIELDS)

    assert list(cluster.table.errors) == [LAST_POSITION]
    assert cluster.take_messages("a", control.ExpediteInputs)[-1].options.retry_timeout_s


def test_failures_outlast_a_coordinator_under_which_the_input_has_not_failed():
    cluster = start_job()
    run_term(cluster, 1, kind="crash")
    cluster.advance_time(20, step_s=1)

    run_term(cluster, 0)
    run_term(cluster, 1, kind="crash")

    assert list(cluster.table.errors) == [LAST_POSITION]


def test_refusals_of_canaries_still_raise_the_number_of_failures():
    cluster = start_job()
    cluster.passes_canaries = False
    cluster.report_failure("a", LAST_POSITION)
    [request] = cluster.canaries.pop("a")
    refusal = Failure(stage="decode", error_type="ValueError", message="", worker_id="a")
    results = dict.fromkeys(request.positions, "done") | {request.positions.min(): refusal}
    cluster.passes_canaries = True
    cluster.send_message("a", control.ReportCanaries(RUN_ID, request.group_id, results))

    for _ in range(4):
        run_term(cluster, 1)

    assert not cluster.table.errors


@pytest.mark.parametrize("row_key", [0, 7])
def test_stored_part_clears_the_saved_failures(row_key):
    """A part that was stored after the last save may be reported to no coordinator."""
    cluster = start_job(SPLIT_STAGES)
    run_term(cluster, 1, kind="crash", row_key=row_key)
    if row_key:
        store_part(cluster, 0)

    run_term(cluster, 1, kind="crash", row_key=row_key)

    assert not cluster.table.errors


def test_saved_failures_have_no_texts_and_end_with_the_input():
    cluster = start_job()
    run_term(cluster, 1, message="secret", traceback="secret")

    data = msgpack.encode(history := cluster.records[0].history)
    run_term(cluster, 2)

    assert b"secret" not in data and history.failures
    assert msgpack.decode(data, type=JobHistory).failures == history.failures
    assert cluster.machine.get_history(RUN_ID).failures is None
