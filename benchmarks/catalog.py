"""Every benchmark, by name."""

import ast
from collections.abc import Iterator
from functools import partial

from benchmarks.clips import workloads
from benchmarks.clips.dataset import generate_dataset
from benchmarks.clips.job import measure_headrace
from benchmarks.clips.spec import Workload
from benchmarks.harness.trial import REPOSITORY_ROOT, Benchmark, Result, Trial


def build_catalog() -> dict[str, Benchmark]:
    workload_groups = {
        "smoke": {"smoke": workloads.SMOKE},
        "standard": workloads.STANDARD,
        "variations": workloads.VARIATIONS,
    }
    return {
        name: Benchmark(
            group, workload.description, workload.cpu_count, partial(_run_workload, workload)
        )
        for group, members in workload_groups.items()
        for name, workload in members.items()
    }


def find_component_benchmarks() -> dict[str, str]:
    """Return the summary line of each standalone benchmark script, by module name."""
    summaries = {}
    for path in sorted((REPOSITORY_ROOT / "benchmarks").rglob("*.py")):
        parts = path.relative_to(REPOSITORY_ROOT).with_suffix("").parts
        source = path.read_text()
        if parts[1] not in ("__main__", "harness", "peers") and "\nif __name__ ==" in source:
            summaries[".".join(parts)] = ast.get_docstring(ast.parse(source)).splitlines()[0]
    return summaries


def _run_workload(workload: Workload, trial: Trial) -> Iterator[Result]:
    dataset = generate_dataset(workload, trial.seed, trial.directory / "clips")
    for engine in trial.engines:
        run_directory = trial.directory / engine
        run_directory.mkdir()
        yield measure_headrace(trial.name, dataset, run_directory)
