"""Split inputs keep all invariants under faults."""

from random import Random

import pytest

from simulation.churn.runner import run_churn
from simulation.churn.scenario import ChurnWorkload
from simulation.runner import run_seed
from simulation.scenario import generate_scenario, make_splittable

# An input was retried forever: as each retry rejected a part, or as each reset its count of losses.
VANISHING_PART_SEEDS = [468, 106]


def generate_split_scenario(seed):
    """Return a drawn scenario with a splittable stage, failing checks and parts that vanish."""
    random = Random(seed)
    while True:
        scenario = generate_scenario(random)
        scenario.stages = make_splittable(scenario.stages)
        if any(stage.is_splittable for stage in scenario.stages):
            break
    scenario.part_rows = random.choice([1, 2])
    scenario.lost_part_share = random.choice([0, 0.3, 1])
    for profile in scenario.inputs:
        profile.mismatch_index = random.choices([None, 0, 2], [8, 1, 1])[0]
    return scenario


@pytest.mark.parametrize("seed", [*range(40), *VANISHING_PART_SEEDS])
def test_invariants_hold(seed):
    assert run_seed(seed, scenario=generate_split_scenario(seed)).step_count > 0


@pytest.mark.slow
def test_input_that_outlasts_every_worker_finishes_during_the_churn():
    # A worker lives from 15 to 45 s, and the input takes at least 60 s.
    workload = ChurnWorkload(
        worker_count=1, work_s=60, input_s=120, part_s=5, row_s=0.5, load_s=2, churn_share=2.0
    )

    result = run_churn(0, workload)

    assert result.removal_count >= 2 and result.elapsed_s < workload.churn_end_s
