"""Seeded sequences of jobs, deletions and other writers, with crashes at store operations."""

import os
import random
from contextlib import closing

import pytest
from deltalake import DeltaTable

from headrace.errors import TableError
from headrace.table.commit import record_chain
from headrace.table.commit.deletion import delete_inputs
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.reading.lookup import read_outputs
from tests.support.table_jobs import clean_log
from tests.support.table_runs import (
    TableRun,
    assert_current,
    compute_outcome,
    crash_after_writes,
    expire_transactions,
    read_outcomes,
    run_job,
)

INPUT_IDS = [f"input-{index}" for index in range(12)]


class History:
    def __init__(self, table, seed):
        self.table, self.random = table, random.Random(seed)
        self.versions = {name: self.random.randint(1, 8) for name in INPUT_IDS}
        # A job with the previous job's number resumes it.
        self.model = self.job_number = 0
        # A commit without files whose outcome is unknown takes effect if the transactions expire.
        self.unresolved_steps = []
        run_job(table, self.versions)

    def run_step(self):
        """Assert that each input has its old outcome or its new one, whatever the step does."""
        old_outcomes, new_outcomes = read_outcomes(self.table), {}
        self.unresolved_steps.append(new_outcomes)
        candidates = list(self.unresolved_steps)
        self.maintain_table()
        with crash_after_writes(self.random.randint(4, 30)):
            self.random.choice([self.run_job, self.run_job, self.delete_inputs])(new_outcomes)
            self.unresolved_steps = self.unresolved_steps[-1:]
        outcomes = read_outcomes(self.table)
        for name in INPUT_IDS:
            expected = [step[name] for step in candidates if name in step]
            assert outcomes.get(name, []) in [old_outcomes.get(name, []), *expected]
        name = self.random.choice(INPUT_IDS)
        values = read_outputs(self.table, [name])["value"].to_pylist()
        assert values == (outcomes[name] if isinstance(outcomes.get(name), list) else [])

    def run_job(self, new_outcomes):
        for name in self.random.sample(INPUT_IDS, self.random.randint(0, 4)):
            self.versions[name] = self.random.randint(1, 8)
        if self.random.random() < 0.3:
            self.model = self.random.randint(0, 2)
        names = self.random.sample(INPUT_IDS, self.random.choice([6, 12]))
        versions = {name: self.versions[name] for name in names}
        new_outcomes.update({name: compute_outcome(versions[name], self.model) for name in names})
        if self.random.choice([False, True]):
            self.job_number += 1
        job_id = f"job-{self.job_number}"
        run = TableRun(self.table, versions, self.model, on_change="reprocess", job_id=job_id)
        with closing(run):
            try:
                while run.pending:
                    run.commit_inputs(self.random.randint(1, 4), self.random.randint(1, 3))
                    self.maintain_table()
                run.finish()
            except TableError as error:
                assert "a checkpoint omitted its transactions" in str(error)

    def delete_inputs(self, new_outcomes):
        new_outcomes.update({name: [] for name in self.random.sample(INPUT_IDS, 3)})
        self.job_number += 1
        delete_inputs(self.table, list(new_outcomes))

    def maintain_table(self):
        table = self.table / self.random.choice([".", ".", "_errors"])
        operations = [
            lambda: compact_table(self.table),
            lambda: vacuum_table(self.table, retention_hours=0),
            lambda: DeltaTable(table).optimize.compact(),
            lambda: clean_log(table),
            lambda: expire_transactions(table),
        ]
        while self.random.random() < 0.4:
            self.random.choice(operations)()


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed", [*range(4), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(4, 200))]
)
def test_reader_sees_the_old_outcome_or_the_new_one(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(record_chain, "MAX_CHAIN_LENGTH", 3)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    history = History(tmp_path, seed)

    for _ in range(8):
        history.run_step()

    run_job(tmp_path, history.versions, history.model, on_change="reprocess")
    assert_current(tmp_path, history.versions, history.model)
