"""Runs trials in subprocesses, side by side on disjoint cores."""

import json
import multiprocessing
import os
import resource
import time
from collections.abc import Iterator
from dataclasses import asdict

from benchmarks.harness.trial import REPOSITORY_ROOT, Benchmark, Result, Trial

_POLL_INTERVAL_S = 0.2


def run_trials(
    trials: list[tuple[Benchmark, Trial]], cores: list[int]
) -> Iterator[tuple[Trial, list[Result]]]:
    """Start `trials` in order as `cores` become free, and yield each one when it ends."""
    pending, free_cores, running = list(trials), sorted(cores), {}
    while pending or running:
        while pending and (core_count := pending[0][0].core_count) <= len(free_cores):
            benchmark, trial = pending.pop(0)
            trial_cores, free_cores = free_cores[:core_count], free_cores[core_count:]
            trial.directory.mkdir()
            (trial.directory / "results.jsonl").touch()
            process = multiprocessing.get_context("fork").Process(
                target=_run_trial, args=(benchmark, trial, trial_cores)
            )
            process.start()
            running[process] = (trial, trial_cores)
        # A process's sentinel stays open in any descendant that outlives it.
        time.sleep(_POLL_INTERVAL_S)
        for process in [process for process in running if not process.is_alive()]:
            trial, trial_cores = running.pop(process)
            free_cores = sorted(free_cores + trial_cores)
            lines = (trial.directory / "results.jsonl").read_text().splitlines()
            results = [Result(**json.loads(line)) for line in lines]
            if process.exitcode:
                results.append(Result(trial.name, {}, {"trial_failed": 1}))
            yield trial, results


def _run_trial(benchmark: Benchmark, trial: Trial, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # Killed workers leave their scratch directories in TMPDIR.
    os.environ.update(PYTHONPATH=str(REPOSITORY_ROOT), TMPDIR=str(trial.directory))
    with (trial.directory / "trial.log").open("w") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    with (trial.directory / "results.jsonl").open("w") as file:
        for result in benchmark.run_trial(trial):
            result.violations = {kind: count for kind, count in result.violations.items() if count}
            print(json.dumps(asdict(result)), file=file, flush=True)
