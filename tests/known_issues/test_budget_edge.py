"""Inputs that need about as much memory as the stages leave."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import KIB, MIB
from headrace.worker.events import AllocationRequested
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from tests.support.expected_failures import build_xfail_param
from tests.support.worker_driver import WorkerDriver
from tests.worker.test_oversize import MODEL_BYTES, STAGES


@pytest.mark.parametrize(
    "requested_mib", [70, build_xfail_param(40, reason="no input has shown that the stages fit")]
)
def test_oversized_first_input_excludes_no_worker(requested_mib):
    driver = WorkerDriver(STAGES, ["embed"], {"embed": MODEL_BYTES})
    for key in range(1, 20):
        driver.transfer_rows(driver.offer_rows(1, KIB), key, position=0)
        driver.advance_time(1)
        if key == 1:
            driver.overhead_bytes = driver.state.ledger.available_bytes - 38 * MIB
        driver.statuses["embed"] = ExecutorStatus(1, 0, key, row_count=1)
        executor_id = driver.executor_ids["embed"]
        driver.send_event(AllocationRequested(executor_id, 1, requested_mib * MIB, MODEL_BYTES))
        driver.advance_time(3)
        assert not any("needs at least" in repr(message) for message in driver.messages)
        if (result := driver.get_peer_results()[key]) != "retry":
            break

    assert result.error_type == "MemoryBudgetExceeded"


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
