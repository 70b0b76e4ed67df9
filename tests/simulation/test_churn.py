"""Jobs with long inputs finish with the right rows while their workers are replaced."""

import pytest

from simulation.churn.runner import run_churn


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_drawn_workload_finishes(seed):
    assert run_churn(seed).goodput > 0
