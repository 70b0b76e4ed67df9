"""Each slot of an ordered model gets an input of its own, in virtual time."""

import pytest
from msgspec.structs import replace

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import KIB, MIB
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages

pytestmark = pytest.mark.slow

ROW_S = 0.02
MODEL_STAGES = ["ordered1", "write"]


def measure_busy_share(placement, inputs):
    """`placement` has the stages and the slots of each worker."""
    stages = build_stages(["flat_map", "ordered"])
    # A real executor returns the rest of a task that is blocked, but a simulated one does not.
    stages[0] = replace(stages[0], batch_size=1)
    stages[1].resources["gpu"] = 1
    workers = [
        WorkerSpec(
            worker_id="",
            address=f"node{index}",
            memory_bytes=800 * MIB,
            cpu_count=8,
            resources={"gpu": slot_count},
            stage_names=stage_names,
        )
        for index, (stage_names, slot_count) in enumerate(placement)
    ]
    scenario = Scenario(stages, workers, inputs, tick_interval_s=0.1, checks_invariants=False)
    model_s = ROW_S * sum(item.row_count for item in inputs)
    return model_s / sum(count for _, count in placement) / run_seed(0, scenario=scenario).virtual_s


@pytest.mark.parametrize(
    ("row_count", "input_count"), [(100, 120), pytest.param(3000, 6, id="above the window")]
)
@pytest.mark.parametrize(
    "placement",
    [
        pytest.param([(["flat_map0"], 0), *[(MODEL_STAGES, 1)] * 3], id="only one decodes"),
        pytest.param([(None, 1), (MODEL_STAGES, 2)], id="the decoding one has a slot"),
    ],
)
def test_slots_on_other_workers_are_busy(placement, row_count, input_count):
    inputs = [InputProfile(row_count, 150 * KIB, ROW_S) for _ in range(input_count)]

    assert measure_busy_share(placement, inputs) > 0.85


@pytest.mark.parametrize(
    ("row_count", "input_count", "heap_mib"),
    [pytest.param(600, 24, 90, id="whole clips"), pytest.param(3000, 8, 55, id="long inputs")],
)
def test_slots_are_busy_behind_large_decoders(row_count, input_count, heap_mib):
    profile = {"row_bytes": 150 * KIB, "row_s": ROW_S, "heap_bytes": heap_mib * MIB}
    inputs = [InputProfile(row_count, **profile) for _ in range(input_count)]

    assert measure_busy_share([(None, 4)], inputs) > 0.85
