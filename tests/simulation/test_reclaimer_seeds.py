"""Schedules in which the reclaimer once preempted an input for ever, or blamed a valid one."""

import pytest

from simulation.runner import run_seed

SEEDS = {
    "several_stages_hold_the_oldest_input": 20044612,
    "reordered_rows_fill_the_arena": 20033558,
    "earlier_stage_also_runs_other_inputs": 20074198,
    "queued_rows_leave_no_room_for_a_large_allocation": 32013054,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_valid_inputs_finish_on_a_full_worker(seed):
    run_seed(seed)  # It asserts every invariant after each step.
