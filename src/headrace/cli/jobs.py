"""The commands that query a running cluster: `status`, `logs` and `cancel`."""

import json
import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

import click
import msgspec

from headrace.cli import options
from headrace.cli.rendering import (
    convert_event,
    print_cluster,
    print_history,
    print_job,
    print_timed_record,
)
from headrace.cli.terminal import (
    choose_exit_code,
    explain_interruption,
    list_tables_with_errors,
    print_text,
)
from headrace.client.client import Client
from headrace.errors import ConfigurationError

_CONNECT_TIMEOUT_S = 2.0


def pass_client(command: Callable[..., None]) -> Callable[..., None]:
    """Add the connection options to `command`, and pass it a `Client` instead of them."""

    @options.build_address_option("--address")
    @options.no_tls_option
    @wraps(command)
    def call_with_client(address: str, no_tls: bool, **arguments: Any) -> None:
        client = Client(address, use_tls=not no_tls, connect_timeout_s=_CONNECT_TIMEOUT_S)
        command(client, **arguments)

    return call_with_client


@click.command("status")
@click.argument("job_id", required=False)
@click.option("--json", "as_json", is_flag=True, help="Print one JSON document.")
@pass_client
def show_status(client: Client, job_id: str | None, as_json: bool) -> None:
    """Show the workers and jobs, or the details of one job."""
    if job_id:
        job = client.get_job(job_id)
        status, history = job.get_status(), job.get_history()
        if as_json:
            document = msgspec.to_builtins(status) | {"history": msgspec.to_builtins(history)}
            click.echo(json.dumps(document, indent=2))
        else:
            print_job(status)
            print_history(history)
    elif as_json:
        click.echo(json.dumps(msgspec.to_builtins(client.get_cluster_status()), indent=2))
    else:
        cluster_status = client.get_cluster_status()
        print_cluster(cluster_status)
        for status in cluster_status.jobs:
            if not status.has_ended:
                click.echo()
                print_job(status)


@click.command("logs")
@click.argument("job_id", required=False)
@click.option("--follow", "-f", is_flag=True, help="Wait for the job, and exit as `run` does.")
@pass_client
def show_logs(client: Client, job_id: str | None, follow: bool) -> None:
    """Print a job's events, and its recent stage output and tracebacks.

    JOB_ID defaults to the running job, or else the last one.
    """
    job = client.get_job(job_id or _find_current_job_id(client))
    records = list(map(convert_event, job.get_history().events))
    logs = job.get_logs()
    records += [record for record in logs if record.event_kind is None]
    for record in sorted(records, key=lambda record: record.time_s):
        print_timed_record(record)
    if follow:
        printed = set(logs)
        with explain_interruption("The job continues."):
            result = job.wait(
                on_log=lambda item: None if item in printed else print_timed_record(item)
            )
        error_count = len(list_tables_with_errors(result))
        sys.exit(choose_exit_code(has_failed=False, error_count=error_count))


@click.command("cancel")
@click.argument("job_id")
@pass_client
def cancel_job(client: Client, job_id: str) -> None:
    """Stop a job, and keep what it has committed."""
    status = client.get_job(job_id).cancel()
    print_text(f"Job {job_id} {status.state}, with {status.committed_count:,} inputs committed.")


def _find_current_job_id(client: Client) -> str:
    jobs = client.get_cluster_status().jobs
    if not jobs:
        raise ConfigurationError(f"the coordinator at {client.address} has no jobs")
    return next((job for job in jobs if not job.has_ended), jobs[-1]).job_id
