"""Minimal scenarios for bugs that the simulator found. `run_seed` checks every invariant."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import MIB
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages

pytestmark = pytest.mark.parametrize("seed", range(3))


def count_trace_lines(text, seed, kinds, inputs, placement=(None,), memory_mib=768, gpu_count=1):
    """Run a job without injected faults, and count the lines of its trace that contain `text`."""
    workers = [
        WorkerSpec(
            worker_id="",
            address=f"node{index}",
            memory_bytes=memory_mib * MIB,
            cpu_count=2,
            resources={"gpu": gpu_count},
            stage_names=stage_names,
        )
        for index, stage_names in enumerate(placement)
    ]
    lines = []
    run_seed(seed, lines.append, Scenario(build_stages(kinds), workers, inputs))
    return sum(text in line for line in lines)


@pytest.mark.parametrize("kinds", [["map", "model", "flat_map"], ["flat_map", "fetch"]])
def test_oversized_input_is_refused_before_later_stages_have_run(seed, kinds):
    inputs = [InputProfile(defect="oversized")]
    assert count_trace_lines("(message=ReportFailures", seed, kinds, inputs) == 1


def test_oversized_input_is_refused_while_its_rows_wait_for_the_same_gpu(seed):
    inputs = [InputProfile(row_count=6, row_s=0.2, stage_index=1, defect="oversized")]
    kinds = ["flat_map", "model", "filter", "model"]
    assert count_trace_lines("(message=ReportFailures", seed, kinds, inputs) == 1


def test_workers_that_feed_each_other_do_not_deadlock_on_memory(seed):
    inputs = [InputProfile(row_count=6, row_bytes=20 * MIB, stage_index=2) for _ in range(14)]
    inputs[1].defect = "oversized"
    kinds, placement = (
        ["fetch", "flat_map", "model"],
        [["fetch0", "model2", "write"], ["flat_map1"]],
    )
    assert count_trace_lines("(message=ReportFailures", seed, kinds, inputs, placement) == 1


def test_evicted_pool_accepts_no_rows_while_a_request_waits(seed):
    inputs = [InputProfile(row_count=2, row_bytes=MIB, row_s=0.05) for _ in range(60)]
    inputs[2].defect = inputs[18].defect = "oversized"
    kinds, placement = ["flat_map", "fetch", "filter"], [["flat_map0", "filter2", "write"], None]
    assert count_trace_lines("(message=ReportFailures", seed, kinds, inputs, placement) >= 2


def test_blocked_worker_makes_room_for_rows_that_return_from_a_peer(seed):
    inputs = [InputProfile(row_count=3, row_bytes=20 * MIB) for _ in range(4)]
    kinds = ["flat_map", "model", "filter", "model"]
    placement = [["flat_map0", "model1", "model3", "write"], ["filter2"]]
    options = {"placement": placement, "memory_mib": 512, "gpu_count": 3}
    assert count_trace_lines("RefuseCredit", seed, kinds, inputs, **options) == 0


def test_idle_models_are_evicted_for_a_row_from_a_peer(seed):
    inputs = [InputProfile(row_bytes=70 * MIB, row_s=1.0)]
    options = {"placement": [["map0"], ["model1", "write"]], "memory_mib": 512, "gpu_count": 8}
    assert count_trace_lines("RefuseCredit", seed, ["map", "model"], inputs, **options) == 0


@pytest.mark.parametrize("fatal_positions", [[4], [4, 5]])
def test_input_that_kills_a_peer_of_its_holder_gets_the_only_error_entry(seed, fatal_positions):
    inputs = [
        InputProfile(stage_index=1, defect="kills_worker" if position in fatal_positions else None)
        for position in range(12)
    ]
    placement = [["map0"], ["map0"], ["model1", "write"]]
    lost_count = count_trace_lines("ConnectionClosed", seed, ["map", "model"], inputs, placement)
    assert lost_count <= 15 * len(fatal_positions)


def test_loss_of_a_writer_counts_if_its_reassignment_arrives_before_its_link_closes(seed):
    inputs = [InputProfile(stage_index=1, defect="kills_worker")]
    kinds, placement = ["map", "model"], [["map0"], ["model1", "write"]]
    for race_seed in range(3 * seed, 3 * seed + 3):
        assert count_trace_lines("ConnectionClosed", race_seed, kinds, inputs, placement) <= 7


@pytest.mark.parametrize("row_count", [3, 6])
def test_input_is_not_blamed_for_preemptions_on_behalf_of_another(seed, row_count):
    inputs = [InputProfile() for _ in range(5)]
    inputs += [
        InputProfile(row_count=row_count, row_s=0.2, stage_index=1, heap_bytes=130 * MIB),
        InputProfile(row_count=3, row_bytes=20 * MIB, stage_index=0, heap_bytes=170 * MIB),
    ]
    kinds = ["flat_map", "model"]
    assert count_trace_lines("(message=ReportFailures", seed, kinds, inputs, memory_mib=512) == 0


def test_worker_with_only_a_middle_fetch_stage_bounds_its_large_rows(seed):
    inputs = [InputProfile(row_count=6, row_bytes=20 * MIB) for _ in range(20)]
    kinds, placement = (
        ["flat_map", "fetch", "filter"],
        [["flat_map0", "filter2", "write"], ["fetch1"]],
    )
    options = {"placement": placement, "memory_mib": 512}
    assert count_trace_lines("(message=ReportFa", seed, kinds, inputs, **options) == 0


def test_valid_input_behind_two_invalid_ones_is_probed_before_the_job_stops(seed):
    inputs = [InputProfile(defect=defect) for defect in ("exception", "sticky", None)]
    assert count_trace_lines("-> FinishRun", seed, ["map"], inputs) == 1
