"""Executors repeat failed calls in place, as real ones do."""

import math

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from simulation.clock import Clock
from simulation.cluster import Cluster
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from simulation.stage_faults import StageQuota

CALL_COUNT = 50


def run_quota_job(seed, window_s, inputs, worker_count=2):
    """Return the job's duration relative to the windows that its valid rows need."""
    stages = [replace(stage, timeout_s=600) for stage in build_stages(["flat_map", "map"])]
    workers = [
        WorkerSpec(worker_id="", address=f"node{index}", memory_bytes=768 * MIB, cpu_count=2)
        for index in range(worker_count)
    ]
    scenario, clock = Scenario(stages, workers, inputs), Clock(seed, None)
    scenario.enable_retries()
    cluster = Cluster(clock, scenario)
    cluster.world.stage_outages.append(StageQuota(1, math.inf, CALL_COUNT, window_s))
    bound_s = window_s * sum(item.row_count for item in inputs if not item.defect) / CALL_COUNT
    while not cluster.has_succeeded:
        assert clock.now_s < 10 * bound_s
        clock.run_next_timer()
    return clock.now_s / bound_s


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(100))
def test_invariants_hold(seed):
    assert run_seed(seed, repeats_calls=True).step_count > 0


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("window_s", "input_count", "row_count"), [(30, 1, 200), (30, 2, 150), (10, 8, 100)]
)
@pytest.mark.usefixtures("matched_workers")
def test_inputs_that_need_several_windows_of_a_quota_finish(seed, window_s, input_count, row_count):
    inputs = [InputProfile(row_count=row_count) for _ in range(input_count)]

    assert run_quota_job(seed, window_s, inputs) < 1.2


@pytest.mark.slow
@pytest.mark.xfail(reason="worker comparisons use the quota", raises=AssertionError, strict=True)
def test_only_input_of_a_first_job_has_the_whole_quota():
    assert run_quota_job(0, 30, [InputProfile(row_count=200)]) < 1.2
