"""The command that runs the benchmarks: python -m benchmarks [NAME ...]"""

import json
import os
import secrets
import shutil
import sys
import tempfile
from dataclasses import asdict
from pathlib import Path
from typing import TextIO

import click

from benchmarks.catalog import build_catalog, find_component_benchmarks
from benchmarks.harness.cores import reserve_spare_cores
from benchmarks.harness.report import format_report
from benchmarks.harness.runner import run_trials
from benchmarks.harness.trial import Benchmark, Trial
from benchmarks.peers.launcher import PEER_ENGINES, install_peers


def parse_cores(_context: click.Context, _option: click.Option, text: str | None) -> list[int]:
    allowed_cores = os.sched_getaffinity(0)
    if text is None:
        return sorted(allowed_cores)
    first, _, last = text.partition("-")
    if not (first.isdecimal() and last.isdecimal()):
        raise click.BadParameter(f"expected a range such as 0-15, not {text!r}")
    return [core for core in sorted(allowed_cores) if int(first) <= core <= int(last)]


def select_benchmarks(names: tuple[str, ...], core_count: int) -> dict[str, Benchmark]:
    catalog, selected = build_catalog(), {}
    for name in names or catalog:
        matches = {key: entry for key, entry in catalog.items() if name in (key, entry.group)}
        if not matches:
            raise click.UsageError(f"no benchmark or group is named {name!r}; see --list")
        selected |= matches
    for name, benchmark in selected.items():
        if benchmark.core_count > core_count:
            raise click.UsageError(
                f"{name} needs {benchmark.core_count} cores, but {core_count} are available"
            )
    return selected


def print_catalog() -> None:
    group = None
    for name, benchmark in build_catalog().items():
        if benchmark.group != group:
            print(f"{(group := benchmark.group)}:")
        print(f"  {name:<16}{benchmark.core_count:>3} cores  {benchmark.description}")
    print("\nComponent benchmarks, each run as `python -m MODULE`:")
    for module, summary in find_component_benchmarks().items():
        print(f"  {module}\n      {summary}")


@click.command()
@click.argument("names", nargs=-1)
@click.option("--list", "show_list", is_flag=True, help="List the benchmarks and their groups.")
@click.option("--repeats", type=click.IntRange(min=1), default=3, show_default=True)
@click.option(
    "--seed", type=click.IntRange(min=0), help="The first repeat's seed.  [default: random]"
)
@click.option(
    "--cores",
    metavar="FIRST-LAST",
    callback=parse_cores,
    help="Trials run side by side on disjoint subsets of these cores. If two can be spared, "
    "they run the memory sampler and the proxies.  [default: all]",
)
@click.option(
    "--engine",
    "engines",
    type=click.Choice(["headrace", "ray", "daft", "all"]),
    multiple=True,
    default=["headrace"],
    show_default=True,
    help="Repeatable. The engines run in turn on the same inputs.",
)
@click.option("--output", type=click.File("a"), help="Append every result to this JSON Lines file.")
@click.option("--keep", is_flag=True, help="Keep the data and logs of successful trials too.")
def main(
    names: tuple[str, ...],
    show_list: bool,
    repeats: int,
    seed: int | None,
    cores: list[int],
    engines: tuple[str, ...],
    output: TextIO | None,
    keep: bool,
) -> None:
    """Run the benchmarks or groups in NAMES, by default all, and check every output."""
    if show_list:
        print_catalog()
        return
    benchmarks = select_benchmarks(names, len(cores))
    cores = reserve_spare_cores(cores, max(entry.core_count for entry in benchmarks.values()))
    first_seed = secrets.randbelow(10**6) if seed is None else seed
    root_directory = Path(tempfile.mkdtemp(prefix="bench-"))
    trials = []
    for trial_seed in range(first_seed, first_seed + repeats):
        for name, benchmark in benchmarks.items():
            if selected := [engine for engine in benchmark.engines if {engine, "all"} & {*engines}]:
                directory = root_directory / str(len(trials))
                trials.append((benchmark, Trial(name, trial_seed, selected, directory)))

    if any(engine in PEER_ENGINES for _, trial in trials for engine in trial.engines):
        install_peers()
    all_results = []
    for trial, results in run_trials(trials, cores):
        all_results += results
        if output:
            for result in results:
                print(json.dumps({"seed": trial.seed} | asdict(result)), file=output, flush=True)
        has_failed = any(result.violations for result in results)
        message = f"{trial.name}, seed {trial.seed}: {'FAILED' if has_failed else 'ok'}"
        if has_failed or keep:
            message += f"; logs are in {trial.directory}"
        else:
            shutil.rmtree(trial.directory)
        print(message, file=sys.stderr)
    if not any(root_directory.iterdir()):
        root_directory.rmdir()
    print(format_report(all_results))
    sys.exit(any(result.violations for result in all_results))


if __name__ == "__main__":
    main()
