"""Jobs of several tables keep all invariants, in each table, under faults and churn."""

import pytest

from simulation.churn.runner import run_churn
from simulation.churn.scenario import ChurnWorkload
from simulation.runner import run_seed


@pytest.mark.parametrize("seed", range(12))
def test_invariants_hold(seed):
    assert run_seed(seed, has_branches=True, repeats_calls=seed % 4 == 0).step_count > 0


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12, 200))
def test_invariants_hold_for_further_seeds(seed):
    assert run_seed(seed, has_branches=True, repeats_calls=seed % 4 == 0).step_count > 0


@pytest.mark.slow
@pytest.mark.xfail(
    reason="a fatal input needs two isolated deaths for each table, so this job takes 479 s",
    strict=True,
    raises=AssertionError,
)
def test_fatal_inputs_of_four_tables_get_their_entries_within_the_progress_timeout():
    run_seed(6111, has_branches=True, repeats_calls=True)


@pytest.mark.slow
def test_input_that_outlasts_every_worker_finishes_in_each_table_during_the_churn():
    # A worker lives from 15 to 45 s, and the input takes at least 60 s in the slow branch.
    workload = ChurnWorkload(
        worker_count=1,
        work_s=60,
        input_s=120,
        part_s=5,
        row_s=0.5,
        load_s=2,
        churn_share=2.0,
        sibling_count=2,
    )

    result = run_churn(0, workload)

    assert result.removal_count >= 2 and result.elapsed_s < workload.churn_end_s
