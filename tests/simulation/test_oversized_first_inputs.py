"""A job's first inputs need under an eighth of the budget, and do not fit beside a large model."""

import pytest

from headrace.protocol.messages.job import WorkerSpec
from headrace.units import GIB, MIB
from headrace.worker.memory.oversize import MAX_POSTPONED_COUNT
from simulation import stage_executors
from simulation.executor import Executor
from simulation.runner import run_seed
from simulation.scenario import InputProfile, Scenario, build_stages
from tests.support.expected_failures import build_xfail_param


@pytest.fixture(autouse=True)
def large_model(monkeypatch):
    monkeypatch.setattr(stage_executors, "_MODEL_BYTES", 1800 * MIB)
    monkeypatch.setattr(stage_executors, "OVERSIZED_BYTES", 240 * MIB)


def run_job(
    oversized_count, valid_count, placement=(None,), seed=0, write_trace=None, fault_count=0
):
    """The simulator asserts that the job succeeds, and that no valid input gets an entry."""
    worker_options = {"memory_bytes": 2 * GIB, "cpu_count": 2, "resources": {"gpu": 1}}
    workers = [
        WorkerSpec(worker_id="", address=f"node{index}", stage_names=names, **worker_options)
        for index, names in enumerate(placement)
    ]
    inputs = [InputProfile(defect="oversized") for _ in range(oversized_count)]
    inputs += [InputProfile() for _ in range(valid_count)]
    scenario = Scenario(build_stages(["model"]), workers, inputs, fault_count=fault_count)
    return run_seed(seed, write_trace, scenario)


@pytest.mark.parametrize("oversized_count", [1, 3, 10])
@pytest.mark.parametrize(
    "placement",
    [[None], [None, None], [["model0"], ["write"]]],
    ids=["one worker", "two workers", "remote writer"],
)
def test_job_succeeds_if_other_inputs_fit(placement, oversized_count):
    run_job(oversized_count, 30, placement)


@pytest.mark.parametrize("oversized_count", [1, 3, 2 * MAX_POSTPONED_COUNT])
def test_job_fails_without_entries_if_no_input_fits(oversized_count):
    lines = []

    with pytest.raises(AssertionError, match="needs at least"):
        run_job(oversized_count, 0, write_trace=lines.append)

    assert not any("ErrorEntry" in line for line in lines)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no input has shown that stages fit")
def test_job_succeeds_after_more_oversized_inputs_than_are_postponed():
    run_job(MAX_POSTPONED_COUNT + 1, 30)


@pytest.mark.parametrize(
    "oversized_count", [1, build_xfail_param(3, reason="reloads for retries count as thrashing")]
)
def test_job_succeeds_if_oversized_inputs_allocate_in_steps(oversized_count, monkeypatch):
    allocate_heap = Executor.allocate_heap

    def allocate_in_steps(executor, size_bytes):
        step_count = 8 if size_bytes == stage_executors.OVERSIZED_BYTES else 1
        for _ in range(step_count):
            yield from allocate_heap(executor, size_bytes // step_count)

    monkeypatch.setattr(Executor, "allocate_heap", allocate_in_steps)

    run_job(oversized_count, 30)
