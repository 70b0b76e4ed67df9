"""Runs the targeted checks NAMES, or all, each on a new cluster under DIRECTORY. Needs minio.

Prints each violation, and exits with code 1 if there are any.
"""

import time
import traceback
from pathlib import Path

import click

from benchmarks.promise_check.targeted import interfaces, triggers
from benchmarks.promise_check.targeted.cluster import CheckedCluster

_CHECKS = {
    name.removeprefix("check_"): function
    for module in (triggers, interfaces)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("names", nargs=-1, type=click.Choice(list(_CHECKS)))
def run_checks(directory: Path, names: tuple[str, ...]) -> None:
    violation_count = 0
    for name in names or _CHECKS:
        (directory / name).mkdir(parents=True)
        start_s = time.monotonic()
        with CheckedCluster(directory / name) as cluster:
            try:
                _CHECKS[name](cluster)
            except Exception:
                cluster.violations.append(f"the check did not end: {traceback.format_exc(-2)}")
        click.echo(
            f"{name}: {len(cluster.violations)} violations in {cluster.comparison_count} "
            f"comparisons, {time.monotonic() - start_s:.0f} s"
        )
        for message in cluster.violations:
            click.echo(f"  {message}")
        violation_count += len(cluster.violations)
    raise SystemExit(1 if violation_count else 0)


if __name__ == "__main__":
    run_checks()
