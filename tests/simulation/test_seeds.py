"""Seeded runs pass, are reproducible, and find planted bugs."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from headrace.coordinator.commit.outcomes import OutcomeArbiter
from headrace.memory.ledger import Ledger
from headrace.worker.exchange.links import LinkTable
from simulation.__main__ import main
from simulation.runner import run_seed
from simulation.scale import ScaleSimulation
from simulation.table import Table

SEEDS = range(250)


@pytest.mark.parametrize("seed", SEEDS)
def test_invariants_hold(seed):
    assert run_seed(seed).step_count > 0


def remove_fencing(monkeypatch):
    monkeypatch.setattr(Table, "check_epoch", lambda self, epoch: None)


def remove_credit_reclaim(monkeypatch):
    handle_close = LinkTable.handle_close

    def close_without_reclaim(self, link_id):
        self.links[link_id].granted_credits.clear()
        handle_close(self, link_id)

    monkeypatch.setattr(LinkTable, "handle_close", close_without_reclaim)


def remove_disjointness_check(monkeypatch):
    handle_bundle = OutcomeArbiter.handle_bundle

    def accept_bundle(self, worker_id, report, time_s):
        if not self.commits.is_pending(report.bundle.bundle_id):
            self.outstanding.update(report.bundle.positions)
        handle_bundle(self, worker_id, report, time_s)

    monkeypatch.setattr(OutcomeArbiter, "handle_bundle", accept_bundle)


def remove_budget_check(monkeypatch):
    monkeypatch.setattr(Ledger, "available_bytes", property(lambda self: self.budget_bytes))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant_bug", "expected_violation"),
    [
        (remove_fencing, "exactly once|durability"),
        (remove_credit_reclaim, "block references"),
        (remove_disjointness_check, "exactly once"),
        (remove_budget_check, "budget"),
    ],
)
def test_planted_bug_is_found(monkeypatch, plant_bug, expected_violation):
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError, match=f"^({expected_violation}): "):
        for seed in range(1000):
            try:
                run_seed(seed)
            except AssertionError as error:
                # Without fencing, the search goes on until such a commit also damages the table.
                if not (plant_bug is remove_fencing and str(error).startswith("later writer: ")):
                    raise


@pytest.mark.slow
def test_trace_is_independent_of_the_hash_seed():
    def capture_traces(hash_seed):
        code = "from simulation.runner import run_seed\nfor seed in range(8): run_seed(seed, print)"
        return subprocess.check_output(
            [sys.executable, "-c", code],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
        )

    assert capture_traces("1") == capture_traces("2") != b""


def test_command_line_prints_the_trace_of_a_seed():
    result = CliRunner().invoke(main, ["--seed", "3", "--trace"])
    assert result.exit_code == 0
    assert "-> FinishRun" in result.output


def test_command_line_refuses_an_empty_seed_range():
    result = CliRunner().invoke(main, ["--seeds", "5:5"])
    assert result.exit_code == 2
    assert "START < STOP" in result.output


def test_job_with_a_billion_inputs_continues_after_a_restart():
    simulation = ScaleSimulation(worker_count=20, input_count=10**9, worker_rate=10)
    for _ in range(2):
        initial_count = len(simulation.outputs)
        simulation.restart_coordinator()
        simulation.run_workers(60)
        assert len(simulation.outputs) > initial_count


def test_input_whose_rows_fill_several_stages_is_not_preempted_endlessly():
    assert run_seed(1004047).virtual_s < 60


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(8023407, id="paused_input_holds_an_earlier_ordered_stage"),
        pytest.param(8078128, id="writer_reports_to_a_deposed_coordinator"),
        pytest.param(8084101, id="input_breaks_an_executor_that_gets_no_canaries"),
        pytest.param(8089179, id="quota_while_all_canaries_are_empty"),
    ],
)
def test_rare_schedule_finishes(seed):
    assert run_seed(seed).virtual_s < 200
