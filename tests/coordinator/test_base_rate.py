"""An input is a suspect only if it loses more workers than its exposure explains."""

import itertools
import math
import random

import pytest

from headrace.protocol.messages import control
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.reports import StageCounters, StageReport
from tests.support.coordinator_harness import RUN_ID, STAGES, start_cluster

STEP_S = 0.5


class ChurnCluster:
    """Each worker runs one input at a time. A dead worker is replaced at once.

    Args:
        fatal_delays_s: By position, an iterator of the times after which it kills its worker.
    """

    def __init__(self, worker_count, input_count, input_s, fatal_delays_s=None):
        self._new_ids = map(str, itertools.count())
        self.worker_ids = list(itertools.islice(self._new_ids, worker_count))
        self.harness = start_cluster(input_count, self.worker_ids)
        self.fatal_count = 0
        self._input_s, self._fatal_delays_s = input_s, fatal_delays_s or {}
        # By worker id: the position that it runs, and when that ends.
        self._attempts = {}

    def count_suspects(self):
        return self.harness.get_status().event_counts.get("input_suspected", 0)

    def replace_worker(self, index):
        self.harness.disconnect_worker(self.worker_ids[index])
        self.worker_ids[index] = next(self._new_ids)
        self.harness.connect_worker(self.worker_ids[index])

    def run_job(self, duration_s, lifetime_s=math.inf, seed=0):
        harness, generator = self.harness, random.Random(seed)
        end_s = harness.time_s + duration_s
        while harness.time_s < end_s and not harness.get_status().has_ended:
            for index in range(len(self.worker_ids)):
                if generator.random() < STEP_S / lifetime_s or not self._run_worker(index):
                    self.replace_worker(index)
            harness.advance_time(STEP_S, step_s=STEP_S)

    def _run_worker(self, index):
        """Return False if an input kills the worker."""
        harness, worker_id = self.harness, self.worker_ids[index]
        held = harness.held[worker_id]
        position, end_s = self._attempts.get(worker_id, (None, math.inf))
        if position is not None and position in held:
            if harness.take_messages(worker_id, control.RevokeInputs):
                harness.return_inputs(worker_id, set(held) - {position})
            if harness.time_s >= end_s and position in self._fatal_delays_s:
                self.fatal_count += 1
                return False
            if harness.time_s >= end_s:
                harness.report_bundle(worker_id, [position])
        if not held:
            harness.request_lease(worker_id, 1)
        if held and (position is None or position not in held):
            delays_s = self._fatal_delays_s.get(held.min())
            duration_s = next(delays_s) if delays_s else self._input_s
            self._attempts[worker_id] = held.min(), harness.time_s + duration_s
        reports = [StageReport(StageCounters(busy_s=harness.time_s))] * len(STAGES)
        harness.send_heartbeat(worker_id, stages=reports)
        return True


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("worker_count", "input_count", "input_s", "lifetime_s"), [(4, 3, 200, 120), (12, 60, 60, 120)]
)
def test_ordinary_churn_creates_no_entry(seed, worker_count, input_count, input_s, lifetime_s):
    cluster = ChurnCluster(worker_count, input_count, input_s)

    cluster.run_job(1000, lifetime_s, seed)

    assert cluster.harness.table.errors == {}


def test_valid_inputs_run_in_parallel_after_a_rotation_of_all_workers():
    cluster = ChurnCluster(6, 6, input_s=30)
    for index in range(30):
        cluster.run_job(2)
        cluster.replace_worker(index % 6)

    cluster.run_job(75)

    assert len(cluster.harness.table.outputs) == 6


def test_losses_after_irregular_times_need_more_deaths_and_give_a_retryable_entry():
    delays_s = itertools.cycle([6, 14, 9, 20, 12, 17])
    cluster = ChurnCluster(4, 1, input_s=40, fatal_delays_s={0: delays_s})

    cluster.run_job(1000)

    assert cluster.fatal_count == 9
    assert cluster.harness.table.errors[0].is_retryable


@pytest.mark.parametrize(("worker_count", "is_retryable"), [(1, True), (4, False)])
def test_entry_is_final_only_if_other_workers_have_survived(worker_count, is_retryable):
    cluster = ChurnCluster(worker_count, 1, input_s=1, fatal_delays_s={0: itertools.repeat(3)})

    cluster.run_job(200)

    assert cluster.fatal_count == 5
    assert cluster.harness.table.errors[0].is_retryable == is_retryable


def test_losses_after_merely_similar_times_give_a_retryable_entry():
    cluster = ChurnCluster(4, 1, input_s=40, fatal_delays_s={0: itertools.cycle([8, 9])})

    cluster.run_job(200)

    assert (cluster.fatal_count, cluster.harness.table.errors[0].is_retryable) == (5, True)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_fatal_input_is_found_under_churn(seed):
    cluster = ChurnCluster(12, 200, input_s=10, fatal_delays_s={20: itertools.repeat(2)})

    cluster.run_job(1000, lifetime_s=240, seed=seed)

    assert list(cluster.harness.table.errors) == [20]


def test_as_many_fatal_inputs_as_workers_do_not_excuse_each_other():
    cluster = ChurnCluster(4, 8, 1, {position: itertools.repeat(1) for position in range(4)})

    cluster.run_job(300)

    assert sorted(cluster.harness.table.errors) == [0, 1, 2, 3]
    assert cluster.fatal_count <= 6 * 4


@pytest.mark.parametrize(
    ("start", "step", "is_suspect"), [(0, 1, False), (0, 0, True), (1, 1, True)]
)
def test_only_a_longer_prefix_of_stored_parts_clears_losses(start, step, is_suspect):
    cluster = ChurnCluster(4, 1, input_s=1000)
    for index in range(6):
        cluster.run_job(20)
        for rank, worker_id in enumerate(cluster.worker_ids):
            if cluster.harness.held[worker_id]:
                parts = [PartId(0, "key", "digest", start, 2 + index * step)]
                cluster.harness.send_message(worker_id, control.ReportParts(RUN_ID, 0, parts))
                cluster.replace_worker(rank)
                break

    assert cluster.count_suspects() == is_suspect


def test_deaths_before_a_stored_part_do_not_excuse_a_fatal_input():
    cluster = ChurnCluster(4, 1, input_s=1, fatal_delays_s={0: itertools.repeat(3)})
    while cluster.fatal_count < 2:
        cluster.run_job(STEP_S)
    report = control.ReportParts(RUN_ID, 0, [PartId(0, "key", "digest", 0, 1)])
    cluster.harness.send_message(cluster.worker_ids[0], report)

    cluster.run_job(200)

    assert (list(cluster.harness.table.errors), cluster.fatal_count) == ([0], 2 + 5)


def test_suspect_awaits_no_confirmation_that_cannot_decide():
    cluster = start_cluster(2, "")
    for worker_id in "abc":
        cluster.connect_worker(worker_id)
        assert cluster.request_lease(worker_id, 1) == [0]
        cluster.disconnect_worker(worker_id)
    cluster.connect_worker("d")
    cluster.connect_worker("e")
    assert (cluster.request_lease("d", 1), cluster.request_lease("e", 1)) == ([0], [1])
    cluster.send_message("e", control.ReturnInputs(RUN_ID, cluster.held.pop("e"), "d"))
    cluster.disconnect_worker("d")
    cluster.connect_worker("f")

    cluster.advance_time(12, step_s=1)
    for worker_id in "ef":
        cluster.send_heartbeat(worker_id)

    assert cluster.take_messages("e", control.ExpediteInputs)[-1].positions.min() == 0


def test_one_unrelated_death_does_not_explain_every_loss_around_it():
    cluster = ChurnCluster(3, 1, input_s=1, fatal_delays_s={0: itertools.repeat(0)})

    for _ in range(6):
        cluster.replace_worker(
            next(i for i, k in enumerate(cluster.worker_ids) if not cluster.harness.held[k])
        )
        cluster.run_job(12)

    assert cluster.count_suspects() > 0


def test_error_between_the_deaths_of_a_fatal_input_does_not_make_them_its_excuse():
    cluster = ChurnCluster(1, 2, input_s=1, fatal_delays_s={1: itertools.repeat(1)})
    harness = cluster.harness
    while cluster.fatal_count < 3:
        cluster.run_job(STEP_S)
    [worker_id] = cluster.worker_ids
    harness.request_lease(worker_id, 1)
    harness.report_failure(worker_id, 1, is_executor_healthy=False)

    cluster.run_job(120)

    assert harness.table.errors[1].error_type == "WorkerLost"
    assert cluster.fatal_count <= 3 + 5


def start_suspects_before_new_workers(suspect_count, fatal_delays_s=None):
    """Return six workers, of which five have joined since the death that isolated all inputs."""
    cluster = ChurnCluster(0, suspect_count, input_s=30, fatal_delays_s=fatal_delays_s)
    harness = cluster.harness
    for worker_id in "abc":
        harness.connect_worker(worker_id)
        harness.request_lease(worker_id, suspect_count)
        assert len(harness.held[worker_id]) == suspect_count
        if worker_id == "c":
            harness.connect_worker("old")
        harness.disconnect_worker(worker_id)
    cluster.worker_ids = ["old", *(f"new-{index}" for index in range(5))]
    for worker_id in cluster.worker_ids[1:]:
        harness.connect_worker(worker_id)
    return cluster


def test_valid_suspects_run_in_parallel_if_most_workers_have_joined_since_the_last_death():
    cluster = start_suspects_before_new_workers(6)

    cluster.run_job(75)

    assert (cluster.count_suspects(), len(cluster.harness.table.outputs)) == (6, 6)


def test_loss_of_a_new_worker_replaces_no_loss_of_an_earlier_one():
    fatal_counts = []
    for position in range(2):
        cluster = start_suspects_before_new_workers(2, {position: itertools.repeat(3)})
        cluster.run_job(300)
        assert list(cluster.harness.table.errors) == [position]
        fatal_counts.append(cluster.fatal_count)

    # The input at position 1 has first run on a new worker, beside that at position 0.
    assert fatal_counts == [2, 3]
