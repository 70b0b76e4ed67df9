"""Usage: python -m benchmarks.promise_check COMMAND. Faults are injected from outside.

\b
1. `prepare` writes the inputs.
2. `monitor` runs the coordinator and each worker, each with its own record directory.
3. `submit` and `read` run concurrently on one machine, with the same record directory.
4. `check` reads a directory that contains all record directories.

Keep the record directories on storage that the faults do not affect. After a crash, repeat a
command with the same arguments.
"""

import json
from collections import defaultdict
from pathlib import Path

import click

from benchmarks.promise_check import checks
from benchmarks.promise_check.client import run_job
from benchmarks.promise_check.monitor import monitor_command
from benchmarks.promise_check.reader import record_snapshots
from benchmarks.promise_check.workload import WORKLOADS, generate_inputs, write_inputs

_MAX_EXAMPLE_COUNT = 8

root_argument = click.argument("root_uri")
record_argument = click.argument(
    "record_directory", type=click.Path(exists=True, file_okay=False, path_type=Path)
)
seed_option = click.option("--seed", type=int, required=True)
count_option = click.option("--input-count", type=int, required=True)
workload_option = click.option("--workload", type=click.Choice(WORKLOADS), default="clips")
commands = click.Group(help=__doc__)


@commands.command("prepare")
@root_argument
@seed_option
@count_option
@workload_option
def prepare_inputs(root_uri: str, seed: int, input_count: int, workload: str) -> None:
    """Write the clips and the manifest under ROOT_URI, an absolute path or an s3:// prefix."""
    write_inputs(root_uri, generate_inputs(seed, input_count, workload))


@commands.command("monitor")
@record_argument
@click.argument("arguments", nargs=-1, required=True)
def monitor_process(record_directory: Path, arguments: tuple[str, ...]) -> None:
    """Run and restart a headrace command, such as `-- worker --resource model=1`."""
    monitor_command(record_directory, list(arguments))


@commands.command("submit")
@root_argument
@record_argument
@workload_option
@click.option("--worker-count", default=1, help="The number of workers to wait for.")
def submit_job(root_uri: str, record_directory: Path, workload: str, worker_count: int) -> None:
    """Run the job on the cluster at HEADRACE_ADDRESS."""
    run_job(root_uri, record_directory, workload, worker_count)


@commands.command("read")
@root_argument
@record_argument
@seed_option
@count_option
@workload_option
def read_tables(
    root_uri: str, record_directory: Path, seed: int, input_count: int, workload: str
) -> None:
    """Read snapshots of the tables until the job has ended."""
    record_snapshots(root_uri, record_directory, generate_inputs(seed, input_count, workload))


@commands.command("check")
@record_argument
@seed_option
@count_option
@workload_option
@click.option("--budget-mib", type=click.IntRange(512, 2048), required=True)
@click.option("--fault-free", is_flag=True, help="Also check the model's busy share.")
def check_record(
    record_directory: Path,
    seed: int,
    input_count: int,
    workload: str,
    budget_mib: int,
    fault_free: bool,
) -> None:
    """Print the violations, and exit with code 1 if there are any."""
    record = checks.Record(record_directory, generate_inputs(seed, input_count, workload))
    violations = defaultdict(list)
    for message in (
        *checks.check_outputs(record),
        *checks.check_error_entries(record),
        *checks.check_durability(record),
        *checks.check_replies(record),
        *checks.check_resubmission(record),
        *checks.check_retained_batches(record),
        *checks.check_processes(record, budget_mib << 20),
        *(checks.check_utilization(record) if fault_free else ()),
    ):
        violations[message.partition(":")[0]].append(message)
    for messages in violations.values():
        click.echo("\n".join(messages[:_MAX_EXAMPLE_COUNT]))
    counts = {promise: len(messages) for promise, messages in violations.items()}
    click.echo(json.dumps({**checks.summarize_record(record), "violation_counts": counts}))
    raise SystemExit(1 if violations else 0)


if __name__ == "__main__":
    commands()
