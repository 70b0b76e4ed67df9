"""Every benchmark, by name."""

import ast
from functools import partial

from benchmarks import paper_sweep
from benchmarks.clips import random_workload, workloads
from benchmarks.clips.benchmark import run_workload
from benchmarks.harness.trial import REPOSITORY_ROOT, Benchmark
from benchmarks.interfaces.commands import time_commands
from benchmarks.interfaces.operators import time_operators
from benchmarks.interfaces.transfers import time_exchange, time_feeding, time_output
from benchmarks.peers.launcher import PEER_ENGINES


def build_catalog() -> dict[str, Benchmark]:
    catalog = {}
    for group, members in {
        "smoke": {"smoke": workloads.SMOKE},
        "standard": workloads.STANDARD,
        "variations": workloads.VARIATIONS,
    }.items():
        for name, workload in members.items():
            peers = PEER_ENGINES if name in workloads.PEER_WORKLOAD_NAMES else ()
            run_trial = partial(run_workload, workload)
            catalog[name] = Benchmark(
                group, workload.description, workload.cpu_count, run_trial, ("headrace", *peers)
            )
    for budget_gb in paper_sweep.BUDGETS_GB:
        description = f"80 GB of rows pass through three stages in {budget_gb} GB"
        run_trial = partial(paper_sweep.run_sweep_point, budget_gb)
        catalog[f"paper-{budget_gb}gb"] = Benchmark(
            "paper", description, paper_sweep.CPU_COUNT, run_trial
        )
    return catalog | {
        "random": Benchmark(
            "untuned",
            "Workers, costs, clips and latencies drawn from each seed",
            random_workload.CPU_COUNT,
            random_workload.run_random_workload,
        ),
        "random-16": Benchmark(
            "untuned",
            "The same on 16 cores",
            16,
            partial(random_workload.run_random_workload, cpu_count=16),
        ),
        "commands": Benchmark("interfaces", "Import, run() and each command", 8, time_commands),
        "output": Benchmark("interfaces", "Writing to local disk and to S3", 8, time_output),
        "exchange": Benchmark("interfaces", "Sending rows with and without TLS", 8, time_exchange),
        "feeding": Benchmark("interfaces", "Remote decoders for a fast model", 12, time_feeding),
        "operators": Benchmark("interfaces", "Each operator's cost per row", 1, time_operators),
    }


def find_component_benchmarks() -> dict[str, str]:
    """Return the summary line of each standalone benchmark script, by module name."""
    summaries = {}
    for path in sorted((REPOSITORY_ROOT / "benchmarks").rglob("*.py")):
        parts = path.relative_to(REPOSITORY_ROOT).with_suffix("").parts
        source = path.read_text()
        if parts[1] not in ("__main__", "harness") and "\nif __name__ ==" in source:
            summaries[".".join(parts)] = ast.get_docstring(ast.parse(source)).splitlines()[0]
    return summaries
