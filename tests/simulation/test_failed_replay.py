"""An ordered stage fails in a replay that already has all its rows."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from simulation.stage_executors import StageExecutor

ORDERED_INDEX = 2


@pytest.mark.parametrize("seed", range(3))
def test_later_segments_of_a_failed_replay_reach_no_ordered_stage(seed, monkeypatch):
    run_call, failed_rows = StageExecutor._run_call, []

    def fail_in_replay(executor, rows):
        is_replay = executor.status.read_status().attempt_id in executor.task.replay_ids
        if is_replay and (rows[0].stage_index, rows[0].row_index) == (ORDERED_INDEX, 2):
            failed_rows.append(rows[0])
            return ConnectionError()
        return (yield from run_call(executor, rows))

    monkeypatch.setattr(StageExecutor, "_run_call", fail_in_replay)
    stages = build_stages(["flat_map", "model", "ordered"])
    stages[ORDERED_INDEX].resources["gpu"] = 1
    worker_options = {"memory_bytes": 768 * MIB, "cpu_count": 2, "resources": {"gpu": 2}}
    workers = [WorkerSpec(worker_id="", address=f"node{i}", **worker_options) for i in range(3)]
    inputs = [InputProfile(row_count=8, row_bytes=MIB, row_s=0.05) for _ in range(6)]

    run_seed(seed, scenario=Scenario(stages, workers, inputs))

    assert failed_rows
