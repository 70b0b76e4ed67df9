"""The command line: `python -m simulation --seeds 0:1000`, or `--seed 7 --trace`."""

import multiprocessing
import os
import time
from functools import partial

import click

from simulation.runner import SeedResult, run_seed


def parse_seed_range(text: str) -> range:
    start, _, stop = text.partition(":")
    if not (start.isdecimal() and stop.isdecimal() and int(start) < int(stop)):
        raise ValueError(f"expected START:STOP with START < STOP, not {text!r}")
    return range(int(start), int(stop))


def try_seed(seed: int, **options: bool) -> SeedResult | str:
    """Return the result of `seed`, or a description of its failure."""
    try:
        return run_seed(seed, None, None, **options)
    except Exception as error:
        return f"seed {seed}: {type(error).__name__}: {error}"


def run_seeds(seeds: range, **options: bool) -> int:
    """Run `seeds` on all usable cores, print each failure and return their number."""
    start_s = time.monotonic()
    results = []
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for result in pool.imap_unordered(partial(try_seed, **options), seeds, chunksize=8):
            if isinstance(result, str):
                click.echo(result)
            else:
                results.append(result)
    click.echo(
        f"{len(results):,} of {len(seeds):,} seeds passed in {time.monotonic() - start_s:.0f} s: "
        f"{sum(result.step_count for result in results):,} steps, "
        f"{sum(result.fault_count for result in results):,} faults, "
        f"{sum(result.virtual_s for result in results):,.0f} virtual seconds"
    )
    return len(seeds) - len(results)


@click.command()
@click.option("--seeds", type=parse_seed_range, metavar="START:STOP", help="Run a range of seeds.")
@click.option("--seed", type=int, help="Run one seed, with a traceback if it fails.")
@click.option("--trace", is_flag=True, help="Print every fault, event and command of --seed.")
@click.option("--repeat-calls", is_flag=True, help="Repeat failed calls in place, and add quotas.")
@click.option("--branches", is_flag=True, help="Draw jobs of several tables.")
def main(
    seeds: range | None, seed: int | None, trace: bool, repeat_calls: bool, branches: bool
) -> None:
    """Simulate jobs under faults. A seed and a commit reproduce a run exactly."""
    options = {"repeats_calls": repeat_calls, "has_branches": branches}
    if seed is not None and seeds is None:
        click.echo(run_seed(seed, click.echo if trace else None, None, **options))
    elif seeds is None or seed is not None or trace:
        raise click.UsageError("give either --seeds START:STOP or --seed N [--trace]")
    elif run_seeds(seeds, **options):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
