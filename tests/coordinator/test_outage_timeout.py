"""Only a stage that has failed for all of `OUTAGE_TIMEOUT_S` stops its job."""

import math

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.failure import OUTAGE_TIMEOUT_S
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.coordinator.test_rounds import INPUT_COUNT, FakeWorker, assert_entries, run_job
from tests.support.coordinator_harness import STAGES, start_cluster

pytestmark = pytest.mark.slow

SLOW_INPUT_S = OUTAGE_TIMEOUT_S + 60


def run_worker(worker, duration_s):
    cluster = worker.cluster
    cluster.passes_canaries = False
    end_s = cluster.time_s + duration_s
    while cluster.time_s < end_s and not cluster.get_status().has_ended:
        worker.run_step()
        cluster.advance_time(1, step_s=1)


@pytest.mark.parametrize("outage_end_s", [30, OUTAGE_TIMEOUT_S + 200, math.inf])
def test_time_without_a_worker_does_not_count(outage_end_s):
    def get_error(_, __, time_s):
        return "ConnectionError" if 2 < time_s < outage_end_s else None

    cluster = start_cluster(INPUT_COUNT, "a")
    run_worker(FakeWorker(cluster, "a", get_error), 20)
    assert cluster.get_status().open_circuits
    cluster.disconnect_worker("a")
    cluster.advance_time(OUTAGE_TIMEOUT_S + 100, step_s=1)
    assert not cluster.get_status().has_ended

    cluster.connect_worker("b")
    run_worker(FakeWorker(cluster, "b", get_error), OUTAGE_TIMEOUT_S)

    if outage_end_s < math.inf:
        assert_entries(cluster, [])
    else:
        assert "failed for every input" in cluster.get_status().message


class SlowWorker(FakeWorker):
    """Input 0 takes `duration_s`, also as a canary, and emits `row_rate` rows per second."""

    def __init__(self, cluster, duration_s, row_rate):
        super().__init__(cluster, "a", lambda _, position, __: "ValueError" if position else None)
        self.duration_s, self.row_rate = duration_s, row_rate
        self.end_s = duration_s

    def run_step(self):
        cluster, held, requests = self.cluster, self.cluster.held["a"], self.cluster.canaries["a"]
        cluster.request_lease("a", 100)
        for position in list(held):
            if position:
                self.run_input(position)
        if 0 in held or requests:
            self.success_count += self.row_rate
        if cluster.time_s >= self.end_s:
            self.end_s = cluster.time_s + self.duration_s
            if 0 in held:
                self.run_input(0)
            elif requests:
                self.run_canaries(requests.pop(0))
        reports = [StageReport(StageCounters(output_rows=self.success_count), 8) for _ in STAGES]
        cluster.send_heartbeat("a", stages=reports)


def test_first_output_and_its_canary_may_take_longer_than_the_timeout():
    cluster = start_cluster(41, "a")

    run_worker(SlowWorker(cluster, SLOW_INPUT_S, row_rate=1), 10 * SLOW_INPUT_S)

    assert_entries(cluster, range(1, 41))


def test_first_output_may_take_one_call_that_is_longer_than_the_outage_timeout():
    stages = [replace(stage, timeout_s=2 * SLOW_INPUT_S) for stage in STAGES]
    cluster = start_cluster(41, "a", stages=stages)

    run_worker(SlowWorker(cluster, SLOW_INPUT_S, row_rate=0), 10 * SLOW_INPUT_S)

    assert_entries(cluster, range(1, 41))


def test_input_without_rows_does_not_delay_the_stop():
    cluster = start_cluster(41, "a")

    run_worker(SlowWorker(cluster, math.inf, row_rate=0), OUTAGE_TIMEOUT_S + 30)

    assert "failed for every input" in cluster.get_status().message


def test_stage_that_emits_rows_before_each_failure_stops_the_job(monkeypatch):
    def call_stage(worker, position, call_stage=FakeWorker.call_stage):
        worker.success_count += 1
        return call_stage(worker, position)

    monkeypatch.setattr(FakeWorker, "call_stage", call_stage)

    cluster, _ = run_job(lambda _, __, time_s: "ConnectionError" if time_s > 2 else None, "ab")

    assert "failed for every input" in cluster.get_status().message
    assert cluster.time_s < OUTAGE_TIMEOUT_S + 10
