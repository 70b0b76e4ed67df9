"""The command line: `python -m simulation.efficiency --seeds 0:1000`."""

import multiprocessing
import os
from functools import partial

import click
import numpy as np

from benchmarks.clips.random_workload import CPU_COUNT, draw_workload
from benchmarks.clips.workloads import STANDARD, VARIATIONS
from simulation.__main__ import parse_seed_range
from simulation.efficiency.runner import measure_efficiency


def measure_seed(name: str | None, core_count: int, seed: int) -> float:
    workload = (STANDARD | VARIATIONS)[name] if name else draw_workload(seed, core_count)
    try:
        return measure_efficiency(workload, seed)
    except AssertionError as error:
        click.echo(f"seed {seed}: {error}")
        return 0.0


@click.command()
@click.option("--seeds", type=parse_seed_range, metavar="START:STOP", required=True)
@click.option("--cores", default=CPU_COUNT, show_default=True, help="Of each drawn workload.")
@click.option("--workload", "name", help="A benchmark's workload.  [default: drawn from each seed]")
@click.option("--worst", default=10, show_default=True, help="How many seeds to list.")
def main(seeds: range, cores: int, name: str | None, worst: int) -> None:
    """Simulate workloads of `python -m benchmarks`, and print their efficiency."""
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        values = pool.map(partial(measure_seed, name, cores), seeds, chunksize=1)
    ranked = sorted(zip(values, seeds, strict=True))[:worst]
    click.echo("worst seeds: " + ", ".join(f"{seed}: {value:.3f}" for value, seed in ranked))
    low, tenth, median = np.percentile(values, [1, 10, 50])
    click.echo(
        f"simulated efficiency of {len(seeds):,} workloads: median {median:.3f}, mean "
        f"{np.mean(values):.3f}, 10th percentile {tenth:.3f}, 1st percentile {low:.3f}"
    )


if __name__ == "__main__":
    main()
