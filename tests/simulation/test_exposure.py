"""A lost worker discards as few rows as possible, and a drain none that it has time for."""

from collections import Counter

import pytest

from headrace.coordinator.scheduling.speculation import Speculator
from headrace.protocol.status_cell import IDLE
from headrace.units import MIB
from simulation.churn.scenario import ChurnScenario, ChurnWorkload
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.scenario import InputProfile

pytestmark = pytest.mark.slow

ROW_S = 0.5


def start_cluster(worker_count, durations_s, write_trace=None):
    """Return a cluster with one input for each of `durations_s`, which is its model time."""
    clock = Clock(0, write_trace)
    workload = ChurnWorkload(worker_count=worker_count, row_s=ROW_S, load_s=5)
    scenario = ChurnScenario(workload, clock.random)
    scenario.inputs = [InputProfile(int(time_s / ROW_S), 4 * MIB, 1e-4) for time_s in durations_s]
    return Cluster(clock, scenario)


def run_until(cluster, condition):
    while not condition():
        cluster.clock.run_next_timer()
        assert cluster.clock.now_s < 1000


def advance_time(cluster, duration_s):
    end_s = cluster.clock.now_s + duration_s
    run_until(cluster, lambda: cluster.clock.now_s >= end_s)


def is_decoding(executor):
    return executor.stage_index == 0 and executor.status.read_status().activity != IDLE


def measure_model_time(cluster):
    return ROW_S * len(cluster.world.scenario.call_times_s)


def test_model_finishes_one_long_input_before_it_gets_rows_of_the_next():
    cluster = start_cluster(1, [60] * 5)

    for output_count in range(1, 5):
        run_until(cluster, lambda count=output_count: len(cluster.world.table.outputs) >= count)
        assert measure_model_time(cluster) < 60 * output_count + 10

    run_until(cluster, lambda: cluster.has_succeeded)
    assert cluster.clock.now_s < 5 + 1.03 * 300


def test_batches_of_a_model_without_a_cost_per_call_stop_growing_at_the_second_size():
    cluster = start_cluster(1, [0.5] * 200)

    run_until(cluster, lambda: cluster.has_succeeded)

    assert max(Counter(cluster.world.scenario.call_times_s).values()) == 4


def test_last_long_input_feeds_the_models_of_all_workers():
    cluster = start_cluster(4, [240])

    run_until(cluster, lambda: cluster.has_succeeded)

    assert cluster.clock.now_s < 5 + 1.2 * 240 / 4


@pytest.mark.parametrize(("may_copy", "are_matched"), [(False, True), (True, True), (False, False)])
def test_loss_of_a_peer_that_has_returned_its_rows_restarts_no_input(
    request, monkeypatch, may_copy, are_matched
):
    if are_matched:
        request.getfixturevalue("matched_workers")
    if not may_copy:
        monkeypatch.setattr(Speculator, "plan_copies", lambda *_: ([], set()))
    lines = []
    cluster = start_cluster(2, [100], lines.append)
    advance_time(cluster, 20)
    workers = cluster.world.workers.values()
    owner, peer = sorted(
        workers, key=lambda host: not any(map(is_decoding, host.run.executors.values()))
    )
    assert peer.has_attempts
    decoders = list(filter(is_decoding, owner.run.executors.values()))
    for decoder in decoders:
        decoder.pause()
    advance_time(cluster, 8)
    assert owner.has_attempts

    peer.kill()
    for decoder in decoders:
        decoder.resume()
    run_until(cluster, lambda: cluster.has_succeeded)

    assert not any("LinkLost" in line or "lost_worker_id='" in line for line in lines)
    comparison_s = 0 if are_matched else 10 * ROW_S
    assert 100 <= measure_model_time(cluster) <= (109 if may_copy else 100) + comparison_s


@pytest.mark.parametrize(("timeout_s", "expected_count"), [(60, 1), (30, 0), (0, 0)])
def test_drain_finishes_the_started_input_if_its_timeout_suffices(timeout_s, expected_count):
    cluster = start_cluster(1, [60] * 5)
    advance_time(cluster, 20)
    (worker,) = cluster.world.workers.values()
    worker.request_drain(timeout_s)

    run_until(cluster, lambda: not worker.is_alive)

    assert len(cluster.world.table.outputs) == expected_count
    assert cluster.clock.now_s <= 20 + min(timeout_s, 50) + 0.5
    run_until(cluster, lambda: cluster.has_succeeded)
