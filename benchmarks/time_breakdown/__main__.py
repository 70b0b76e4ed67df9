"""Shows where the time of the archive job goes on many machines.

Run `prepare` once, and copy its directory to every machine. Then start `machine` on each machine
of workers and `drive` on one more, in any order, and at last run `report`. All need the same
HEADRACE_TOKEN, the credentials of the store of RUN_URI, and clocks that agree.
"""

import gzip
import json
import signal
import sys
from pathlib import Path

import click

from benchmarks.time_breakdown.catalog import Catalog
from benchmarks.time_breakdown.driver import Settings, count_violations, run_driver
from benchmarks.time_breakdown.machine import run_machine
from benchmarks.time_breakdown.records import Records
from benchmarks.time_breakdown.report import build_report

main = click.Group(help=__doc__)
_catalog_argument = click.argument("catalog", type=lambda path: Catalog(Path(path)))
_addresses_option = click.option(
    "--coordinator", "addresses", required=True, help="HOST:PORT of the driver; two for --loss-s."
)
_directory_option = click.option("--logs", "directory", type=Path, default=Path())


@main.command(help="Encode the recordings. It needs `ffmpeg` on PATH.")
@click.argument("directory", type=Path)
@click.option("--footage", type=Path, multiple=True, help="A video to encode. Repeatable.")
def prepare(directory: Path, footage: tuple[Path, ...]) -> None:
    Catalog.create(directory.resolve(), [path.resolve() for path in footage])


@main.command(help="Run workers on all cores until the job ends.")
@_catalog_argument
@click.argument("run_uri")
@_addresses_option
@_directory_option
@click.option("--name", required=True, help="Unique among the machines.")
@click.option("--cpus", "cpu_count", default=2, show_default=True, help="Cores per worker.")
@click.option("--latency-ms", default=50.0, show_default=True, help="Of the inputs.")
def machine(catalog: Catalog, run_uri: str, latency_ms: float, **options: object) -> None:
    run_machine(catalog, Records(run_uri), latency_s=latency_ms / 1000, **options)


@main.command(help="Run the coordinator and the job.")
@_catalog_argument
@click.argument("run_uri")
@_addresses_option
@_directory_option
@click.option("--machines", "machine_count", type=int, required=True)
@click.option("--limit-s", default=180.0, show_default=True, help="Of bare decoders for the job.")
@click.option("--timeout-s", default=600.0, show_default=True)
@click.option("--embedding-length", default=128, show_default=True, help="At most 768.")
@click.option("--loss-s", type=float, help="Then lose a third of the machines and a coordinator.")
@click.option(
    "--preemption-interval-s", type=float, help="Lose single machines, every other with a notice."
)
@click.option("--replacement-s", default=90.0, show_default=True)
@click.option("--seed", type=int, required=True)
def drive(catalog: Catalog, directory: Path, **options: object) -> None:
    run_driver(catalog, Settings(**options), directory)


@main.command(help="Verify the tables, and print the figures as one JSON object.")
@_catalog_argument
@click.argument("run_uri")
@click.option("--dump", type=Path, help="Write all records to this compressed JSON file.")
def report(catalog: Catalog, run_uri: str, dump: Path | None) -> None:
    records = Records(run_uri)
    run = {name: records.collect(name, 0, 0) for name in ("machines", "results")}
    run["job"] = records.read("job")
    if dump:
        dump.write_bytes(gzip.compress(json.dumps(run).encode(), 3))
    violations = +count_violations(catalog, run_uri, run["job"])
    figures = build_report(catalog, **run) | {"violations": violations}
    print(json.dumps(json.loads(json.dumps(figures), parse_float=lambda x: round(float(x), 3))))
    sys.exit(bool(violations) or figures["peak_memory_share"] > 1)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    main()
