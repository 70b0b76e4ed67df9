"""A job of another cluster opens the table and is refused, among the other faults."""

from simulation import runner
from simulation.faults import FAULTS, run_refused_job


def test_job_succeeds_between_refused_jobs(monkeypatch):
    monkeypatch.setattr(runner, "FAULTS", [*FAULTS, *[run_refused_job] * len(FAULTS)])
    assert sum(runner.run_seed(seed).fault_count for seed in range(8)) > 8
