"""The command line: `python -m simulation.churn --seeds 0:100`, with `--set` for one workload."""

import dataclasses
import multiprocessing
import os
from functools import partial

import click
import msgspec
import numpy as np

from simulation.__main__ import parse_seed_range
from simulation.churn.runner import ChurnResult, run_churn
from simulation.churn.scenario import ChurnWorkload

_FIELD_NAMES = [field.name for field in dataclasses.fields(ChurnWorkload)]


def try_seed(workload: ChurnWorkload | None, has_trace: bool, seed: int) -> ChurnResult | None:
    try:
        write_trace = click.echo if has_trace else None
        return run_churn(seed, workload, write_trace, checks_invariants=workload is None)
    except AssertionError as error:
        click.echo(f"seed {seed}: {error}")
        return None


def parse_workload(settings: tuple[str, ...]) -> ChurnWorkload:
    values = {name: value for name, _, value in (item.partition("=") for item in settings)}
    if unknown_names := values.keys() - _FIELD_NAMES:
        raise click.UsageError(f"--set accepts {_FIELD_NAMES}, not {sorted(unknown_names)}")
    return msgspec.convert(values, ChurnWorkload, strict=False)


@click.command()
@click.option("--seeds", type=parse_seed_range, metavar="START:STOP", required=True)
@click.option(
    "--set",
    "settings",
    multiple=True,
    metavar="NAME=VALUE",
    help="A field of ChurnWorkload.  [default: each seed draws a workload]",
)
@click.option("--trace", is_flag=True, help="Print every event and command.")
def main(seeds: range, settings: tuple[str, ...], trace: bool) -> None:
    """Simulate jobs whose workers are replaced, check their outcomes and print their goodput."""
    workload = parse_workload(settings) if settings else None
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        outcomes = pool.map(partial(try_seed, workload, trace), seeds, chunksize=1)
    results = [result for result in outcomes if result]
    click.echo(f"{len(results):,} of {len(seeds):,} seeds passed")
    for name, values in zip(ChurnResult._fields, zip(*results, strict=True), strict=False):
        click.echo(
            f"simulated {name}: mean {np.mean(values):.3f}, {min(values):.3f} to {max(values):.3f}"
        )
    if len(results) < len(seeds):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
