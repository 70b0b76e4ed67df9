"""Whether an input or the worker is too small, once an allocation can never be granted."""

import pytest

from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.peer import SettleAttempts
from headrace.protocol.status_cell import ExecutorStatus
from headrace.units import KIB, MIB
from headrace.worker.events import AllocationRequested, MemoryMeasured
from tests.support.worker_driver import WorkerDriver

STAGES = [
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map"),
    StageSpec(name="write", kind="write"),
]
MODEL_BYTES = 300 * MIB


def run_until_refused(finished_mib, requested_mib):
    """Finish inputs that need `finished_mib`. Return the next one's result, and the faults."""
    driver = WorkerDriver(STAGES, ["embed"], {"embed": MODEL_BYTES})
    for key in range(1, 9):
        driver.transfer_rows(driver.offer_rows(1, KIB), key, position=key)
        executor_id = driver.executor_ids["embed"]
        driver.send_event(AllocationRequested(executor_id, 1, finished_mib * MIB, MODEL_BYTES))
        driver.finish_task("embed", MODEL_BYTES)
        driver.send_event(MemoryMeasured(0, 0, {executor_id: MODEL_BYTES}))
        driver.send_peer_message(SettleAttempts([key], "done"))
    driver.overhead_bytes = driver.state.ledger.available_bytes - (requested_mib - 2) * MIB
    driver.advance_time(0.1)
    for key in range(100, 120):
        driver.transfer_rows(driver.offer_rows(1, KIB), key, position=100)
        driver.advance_time(1)
        driver.statuses["embed"] = ExecutorStatus(1, 0, key, row_count=1)
        executor_id = driver.executor_ids["embed"]
        driver.send_event(AllocationRequested(executor_id, 1, requested_mib * MIB, MODEL_BYTES))
        driver.advance_time(3)
        result = driver.get_peer_results().get(key)
        faults = [message for message in driver.messages if "needs at least" in repr(message)]
        if faults or result != "retry":
            return result, faults
    raise AssertionError("the input is retried without end")


@pytest.mark.parametrize("requested_mib", [36, 37])
def test_input_that_needs_as_much_as_the_finished_ones_gets_no_failure(requested_mib):
    result, faults = run_until_refused(36, requested_mib)

    assert faults
    assert result in (None, "retry")


@pytest.mark.parametrize(("finished_mib", "requested_mib"), [(1, 40), (36, 40), (36, 70), (70, 72)])
def test_input_that_needs_more_or_much_of_the_budget_fails(finished_mib, requested_mib):
    result, faults = run_until_refused(finished_mib, requested_mib)

    assert not faults
    assert result.error_type == "MemoryBudgetExceeded"


@pytest.mark.parametrize("requested_mib", [70, 40])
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
    assert result.is_provisional == (requested_mib == 40)
