"""Inputs far above the budget stream through an ordered stage. Its executor checks the order."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from headrace.worker.execution.attempts.dataflow import Dataflow
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages

BUDGET_BYTES = 512 * MIB
ROW_BYTES = 8 * MIB


@pytest.fixture
def retried_ids(monkeypatch):
    """The attempts whose rows were dropped."""
    attempt_ids = []
    settle_attempts = Dataflow.settle_attempts

    def record_retries(flow, settled_ids, result):
        settled_ids = list(settled_ids)
        if result == "retry":
            # An idle worker may take over an input that no stage has seen, which drops no row.
            queued_ids = {segment.attempt_id for segment in flow.queues[0]}
            attempt_ids.extend(key for key in settled_ids if key not in queued_ids)
        settle_attempts(flow, settled_ids, result)

    monkeypatch.setattr(Dataflow, "settle_attempts", record_retries)
    return attempt_ids


def run_job(placement, inputs):
    """Run a job whose ordered stage has one executor per worker."""
    stages = build_stages(["flat_map", "model", "ordered"])
    stages[-2].resources["tracker"] = 1
    workers = [
        WorkerSpec(
            worker_id="",
            address=f"node{index}",
            memory_bytes=BUDGET_BYTES,
            cpu_count=4,
            resources={"gpu": 2, "tracker": 1},
            stage_names=stage_names,
        )
        for index, stage_names in enumerate(placement)
    ]
    run_seed(0, scenario=Scenario(stages, workers, inputs, tick_interval_s=0.1))


@pytest.mark.slow
def test_input_of_100_times_the_budget_streams_through(retried_ids):
    inputs = [InputProfile(100 * BUDGET_BYTES // ROW_BYTES, ROW_BYTES, row_s=0.001)]
    placement = [["flat_map0", "ordered2", "write"], ["model1"], ["model1"]]

    run_job(placement, inputs)

    assert retried_ids == []


@pytest.mark.parametrize(
    "placement",
    [
        [None],
        pytest.param(
            [["flat_map0"], ["flat_map0"], ["model1"], ["model1"], ["ordered2", "write"]],
            marks=pytest.mark.slow,
        ),
    ],
    ids=["one worker", "five workers"],
)
def test_large_inputs_wait_at_their_source_for_the_only_ordered_executor(placement, retried_ids):
    inputs = [InputProfile(2 * BUDGET_BYTES // ROW_BYTES, ROW_BYTES, row_s=0.002) for _ in range(4)]

    run_job(placement, inputs)

    assert retried_ids == []


def test_attempts_leave_a_host_that_has_lost_its_share_of_calls():
    assert run_seed(20004181).virtual_s < 100
