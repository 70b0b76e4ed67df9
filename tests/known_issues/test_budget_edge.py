"""Inputs that need about as much memory as the stages leave."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from tests.support.expected_failures import build_xfail_param


@pytest.mark.parametrize(
    "has_slot", [False, build_xfail_param(True, reason="its rows pass all stages at once")]
)
def test_input_that_fits_in_each_stage_around_an_ordered_model_gets_no_entry(has_slot):
    stages = build_stages(["flat_map", "model", "single", "model", "ordered", "map"])
    if has_slot:
        stages[4].resources["gpu"] = 1
    worker = WorkerSpec(
        worker_id="", address="node", memory_bytes=512 * MIB, cpu_count=1, resources={"gpu": 2}
    )
    profile = InputProfile(row_count=6, row_bytes=20 * MIB, stage_index=2, heap_bytes=130 * MIB)

    run_seed(0, scenario=Scenario(stages, [worker], [profile]))
