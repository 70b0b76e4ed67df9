"""A worker that computes wrong rows joins a job under faults, and none of them is committed."""

import dataclasses
from random import Random

import pytest

from headrace.coordinator.replay import worker_checks
from headrace.coordinator.replay.trial import Trial
from simulation.runner import run_seed
from simulation.scenario import generate_scenario


def run_with_faulty_worker(seed):
    scenario = dataclasses.replace(generate_scenario(Random(seed)), has_faulty_worker=True)
    return run_seed(seed, scenario=scenario)


@pytest.mark.parametrize("seed", range(100))
def test_invariants_hold(monkeypatch, seed):
    # Simulated inputs are short, so only a lower limit cuts them off.
    monkeypatch.setattr(worker_checks, "CHECKED_ROW_COUNT", 2)

    assert run_with_faulty_worker(seed).step_count > 0


@pytest.mark.slow
def test_check_that_accepts_any_rows_is_found(monkeypatch):
    monkeypatch.setattr(Trial, "_is_explained", lambda *_: True)

    with pytest.raises(AssertionError, match=r"^whole inputs: .*is_wrong=True"):
        for seed in range(300):
            run_with_faulty_worker(seed)
