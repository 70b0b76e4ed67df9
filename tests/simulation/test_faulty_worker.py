"""A worker that computes wrong rows joins a job under faults, and none of them is committed."""

import dataclasses
from random import Random

import pytest
from msgspec.structs import replace

from headrace.coordinator.replay import worker_checks
from headrace.coordinator.replay.trial import Trial
from simulation.runner import run_seed
from simulation.scenario import generate_scenario
from simulation.trees import generate_tree_scenario


def run_with_faulty_worker(seed):
    scenario = dataclasses.replace(generate_scenario(Random(seed)), has_faulty_worker=True)
    return run_seed(seed, scenario=scenario)


@pytest.mark.parametrize("seed", range(100))
def test_invariants_hold(monkeypatch, seed):
    # Simulated inputs are short, so only a lower limit cuts them off.
    monkeypatch.setattr(worker_checks, "CHECKED_ROW_COUNT", 2)

    assert run_with_faulty_worker(seed).step_count > 0


def run_with_first_worker_faulty(seed):
    """Each stage of the faulty worker has at least two others. Odd seeds have several tables."""
    scenario = (generate_scenario, generate_tree_scenario)[seed % 2](Random(seed))
    copies = [replace(scenario.workers[0], address=address) for address in ("faulty", "copy")]
    scenario.workers, scenario.faulty_address = [*copies, *scenario.workers], "faulty"
    # A worker that is alone in a stage has no majority against it.
    scenario.stages = [replace(stage, max_concurrency=None) for stage in scenario.stages]
    scenario.inputs = [dataclasses.replace(item, defect=None) for item in scenario.inputs]
    scenario.fault_count = 0
    return run_seed(seed, scenario=scenario)


@pytest.mark.parametrize("seed", range(40))
def test_worker_that_is_faulty_before_the_first_commit_commits_no_row(seed):
    assert run_with_first_worker_faulty(seed).step_count > 0


@pytest.mark.slow
def test_check_that_accepts_any_rows_is_found(monkeypatch):
    monkeypatch.setattr(Trial, "_is_explained", lambda *_: True)

    with pytest.raises(AssertionError, match=r"^whole inputs: .*is_wrong=True"):
        for seed in range(300):
            run_with_faulty_worker(seed)
