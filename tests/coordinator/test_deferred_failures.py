"""Inputs that wait for a possible outage to end need bounded memory, however many they are."""

import gc

import pytest
from pyroaring import BitMap

from headrace.coordinator.attribution import evidence
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S
from tests.support.coordinator_harness import start_cluster

MAX_RECORD_COUNT = 10
INPUT_COUNT, INVALID_POSITIONS = 300, BitMap(range(1, 201))


class Traceback(str):
    """The garbage collector lists its instances, which it does not for `str`."""


@pytest.fixture(autouse=True)
def limit_records(monkeypatch):
    monkeypatch.setattr(evidence, "MAX_DEFERRED_RECORD_COUNT", MAX_RECORD_COUNT, raising=False)


def count_tracebacks():
    gc.collect()
    return sum(type(item) is Traceback for item in gc.get_objects())


def run_job(cluster, duration_s, invalid_positions=INVALID_POSITIONS, *, is_ending=False):
    """The input at position 0 finishes only if `is_ending`. Return the most inputs in one round."""
    fields, peak_count = {"error_type": "OSError", "may_be_outage": True}, 0
    for _ in range(round(duration_s)):
        cluster.request_lease("a", INPUT_COUNT)
        peak_count = max(peak_count, len(cluster.held["a"]))
        for position in cluster.held["a"] & invalid_positions:
            cluster.report_failure("a", position, traceback=Traceback("text"), **fields)
        if positions := cluster.held["a"] - invalid_positions - BitMap([] if is_ending else [0]):
            cluster.report_bundle("a", positions)
        cluster.advance_time(1, step_s=1)
    return peak_count


def test_deferred_inputs_keep_no_text_and_get_whole_entries_after_the_outage_timeout():
    cluster, initial_count = start_cluster(INPUT_COUNT, "a"), count_tracebacks()

    run_job(cluster, OUTAGE_TIMEOUT_S - 10)
    assert cluster.table.errors == {}
    assert 0 < count_tracebacks() - initial_count <= 4 * MAX_RECORD_COUNT

    assert run_job(cluster, 90) < len(INVALID_POSITIONS) / 2
    assert BitMap(cluster.table.errors) == INVALID_POSITIONS
    for position, entry in cluster.table.errors.items():
        assert (entry.input_id, entry.traceback) == (f"id-{position}", "text")
        assert entry.is_retryable and entry.attempt_count >= 3


def test_deferred_inputs_succeed_after_their_outage():
    cluster = start_cluster(INPUT_COUNT, "a")
    run_job(cluster, OUTAGE_TIMEOUT_S - 10)

    run_job(cluster, 30, BitMap(), is_ending=True)

    assert (cluster.get_status().state, len(cluster.table.outputs)) == ("succeeded", INPUT_COUNT)


def test_deferred_inputs_delay_the_end_of_a_job_only_briefly():
    cluster = start_cluster(INPUT_COUNT, "a")

    run_job(cluster, MIN_OUTAGE_TIMEOUT_S + 15, is_ending=True)

    status = cluster.get_status()
    assert (status.state, status.error_count) == ("succeeded", len(INVALID_POSITIONS))
