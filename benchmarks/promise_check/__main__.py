"""Usage: python -m benchmarks.promise_check COMMAND. Faults are injected from outside.

\b
1. `prepare` writes the inputs.
2. `monitor` runs each coordinator and each worker, each with its own record directory.
3. `serve` runs the service of the workload "service", at PROMISE_CHECK_SERVICE_URL.
4. `submit` and `read` run concurrently on one machine, with the same record directory.
5. `check` reads a directory that contains all record directories.

For the workload "migration", first run `submit --first-step` with the earlier release.

Keep the record directories on storage that the faults do not affect. After a crash, repeat a
command with the same arguments. `python -m benchmarks.promise_check.single_machine` does all of
this on one machine, with faults.
"""

import functools
import json
import os
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

import headrace as hr
from benchmarks.promise_check import cluster_checks
from benchmarks.promise_check.client import run_scenario
from benchmarks.promise_check.monitor import monitor_command
from benchmarks.promise_check.reader import record_snapshots
from benchmarks.promise_check.record import Record
from benchmarks.promise_check.scenarios import WORKLOADS, Scenario, build_scenario, write_inputs
from benchmarks.promise_check.service import run_service
from benchmarks.promise_check.stages import RECORD_VARIABLE
from benchmarks.promise_check.table_checks import check_table

_MAX_EXAMPLE_COUNT = 8

root_argument = click.argument("root_uri")
record_argument = click.argument(
    "record_directory", type=click.Path(exists=True, file_okay=False, path_type=Path)
)
commands = click.Group(help=__doc__)


def pass_scenario(function: Callable) -> Callable:
    @click.option("--seed", type=int, required=True)
    @click.option("--input-count", type=int, required=True)
    @click.option("--workload", type=click.Choice(WORKLOADS), default="clips")
    @functools.wraps(function)
    def call_function(seed: int, input_count: int, workload: str, **arguments) -> None:
        function(scenario=build_scenario(seed, input_count, workload), **arguments)

    return call_function


@commands.command("prepare")
@root_argument
@pass_scenario
def prepare_inputs(root_uri: str, scenario: Scenario) -> None:
    """Write the clips and the manifests under ROOT_URI, an absolute path or an s3:// prefix."""
    write_inputs(root_uri, scenario)


@commands.command("monitor")
@record_argument
@click.argument("arguments", nargs=-1, required=True)
def monitor_process(record_directory: Path, arguments: tuple[str, ...]) -> None:
    """Run and restart a headrace command, such as `-- worker --resource model=1`."""
    monitor_command(record_directory, list(arguments))


@commands.command("serve")
@record_argument
@click.option("--port", type=int, required=True)
def serve_calls(record_directory: Path, port: int) -> None:
    """Run the service that the async stage calls."""
    run_service(record_directory, port)


@commands.command("submit")
@root_argument
@record_argument
@click.option("--worker-count", default=1, help="The number of workers to wait for.")
@click.option("--first-step", is_flag=True, help="Run only the first job, on a local cluster.")
@pass_scenario
def submit_jobs(
    root_uri: str, record_directory: Path, scenario: Scenario, worker_count: int, first_step: bool
) -> None:
    """Run the jobs on the cluster at HEADRACE_ADDRESS."""
    if first_step:
        os.environ[RECORD_VARIABLE] = str(record_directory.resolve())
        first_steps = {name: steps[:1] for name, steps in scenario.items()}
        with hr.LocalCluster(memory="1GiB", cpus=2, resources={"model": 4}) as cluster:
            run_scenario(cluster.client, root_uri, record_directory, first_steps)
    else:
        client = hr.Client()
        client.wait_for_workers(worker_count)
        run_scenario(client, root_uri, record_directory, scenario)


@commands.command("read")
@root_argument
@record_argument
@pass_scenario
def read_tables(root_uri: str, record_directory: Path, scenario: Scenario) -> None:
    """Read snapshots of the tables until their last steps have ended."""
    with ThreadPoolExecutor(len(scenario)) as pool:
        futures = [
            pool.submit(record_snapshots, f"{root_uri}/{name}", record_directory / name, len(steps))
            for name, steps in scenario.items()
        ]
    for future in futures:
        future.result()


@commands.command("check")
@record_argument
@click.option("--budget-mib", type=click.IntRange(512, 2048), required=True)
@click.option("--fault-free", is_flag=True, help="Also check the model's busy share.")
@click.option(
    "--takeover", is_flag=True, help="Only coordinators failed: check the standby's delay."
)
@pass_scenario
def check_record(
    record_directory: Path, scenario: Scenario, budget_mib: int, fault_free: bool, takeover: bool
) -> None:
    """Print the violations, and exit with code 1 if there are any."""
    record = Record(record_directory, scenario)
    violations = defaultdict(list)
    for message in (
        *(message for table in record.tables for message in check_table(table)),
        *cluster_checks.check_retained_batches(record),
        *cluster_checks.check_processes(record, budget_mib << 20),
        *cluster_checks.check_concurrency(record),
        *cluster_checks.check_priority(record),
        *(cluster_checks.check_utilization(record) if fault_free else ()),
        *(cluster_checks.check_takeover(record) if takeover else ()),
    ):
        violations[message.partition(":")[0]].append(message)
    for messages in violations.values():
        click.echo("\n".join(messages[:_MAX_EXAMPLE_COUNT]))
    counts = {promise: len(messages) for promise, messages in violations.items()}
    click.echo(json.dumps({**cluster_checks.summarize_record(record), "violation_counts": counts}))
    raise SystemExit(1 if violations else 0)


if __name__ == "__main__":
    commands()
