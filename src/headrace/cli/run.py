"""The commands that run a pipeline file: `run` and `retry-errors`."""

import shlex
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, get_args

import click

from headrace.cli import options
from headrace.cli.dry_run import print_dry_run
from headrace.cli.pipeline_file import (
    LoadedPipeline,
    PipelineCommand,
    pipeline_file_argument,
    script_arguments_argument,
    use_pipeline,
)
from headrace.cli.rendering import print_job, show_progress
from headrace.cli.selection import select_tables, table_option
from headrace.cli.terminal import (
    ExitCode,
    choose_exit_code,
    explain_interruption,
    list_tables_with_errors,
    print_text,
)
from headrace.client.client import Client
from headrace.client.output import print_notice
from headrace.errors import JobFailedError
from headrace.protocol.messages.job import OnChange
from headrace.protocol.messages.status import JobStatus
from headrace.protocol.transport.address import ADDRESS_VARIABLE

RESUME_MESSAGE = "Committed inputs are saved, and the same command resumes the job."

# The defaults of the local cluster's options, which do not override those in the pipeline file.
_UNSET_VALUES: tuple[object, ...] = (None, {}, "gate")


def follow_job(wait_for_job: Callable[..., JobStatus]) -> ExitCode:
    """Call `wait_for_job(on_status=...)` with live progress, then print the job's summary."""
    latest_status: JobStatus | None = None

    def handle_status(status: JobStatus) -> None:
        nonlocal latest_status
        latest_status = status
        update_progress(status)

    try:
        with show_progress() as update_progress:
            result = wait_for_job(on_status=handle_status)
    except JobFailedError:
        if latest_status and latest_status.has_ended and _has_output(latest_status):
            print_job(latest_status, include_message=False)
        raise
    print_job(result)
    if result.skipped_count and not (result.committed_count or result.error_count):
        print_text("Every input already had a current outcome.")
    if uris := list_tables_with_errors(result):
        target = shlex.quote(uris[0]) if len(uris) == 1 else "PIPELINE_FILE"
        print_text(f"To see the causes: headrace errors {target}")
        print_text("To process those inputs again: headrace retry-errors PIPELINE_FILE")
    return choose_exit_code(has_failed=False, error_count=len(uris))


def _has_output(status: JobStatus) -> bool:
    return any(table.committed_count for table in status.tables.values())


@click.command("run", cls=PipelineCommand)
@pipeline_file_argument
@script_arguments_argument
@click.option(
    "--address",
    metavar="HOST:PORT,...",
    envvar=ADDRESS_VARIABLE,
    show_envvar=True,
    help="Submit to this coordinator instead of starting a local cluster.",
)
@click.option("--detach", is_flag=True, help="Print the job id and exit. Needs --address.")
@click.option(
    "--dry-run", is_flag=True, help="Only count the inputs, and check whether the job is refused."
)
@table_option
@click.option(
    "--limit", type=click.IntRange(min=1), help="Process at most this many inputs for each table."
)
@click.option(
    "--on-change",
    type=click.Choice(get_args(OnChange)),
    help="If another pipeline wrote a table: refuse the job, accept it if a replay finds no "
    "difference, replace the old outcomes, or keep them.  [default: as in write_delta]",
)
@click.option(
    "--priority", type=int, help="Workers go to the jobs with the highest priority.  [default: 0]"
)
@click.option(
    "--requirements",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    metavar="FILE",
    help="Install these packages on the workers for this job.",
)
@click.option(
    "--watch",
    "watch_s",
    type=click.FloatRange(min=0, min_open=True),
    metavar="SECONDS",
    help="Keep running, and look for new and changed inputs at this interval.",
)
@options.no_tls_option
@click.option("--workers", type=click.IntRange(min=1), help="Local workers.  [default: 1]")
@click.option(
    "--memory", metavar="SIZE", callback=options.convert_size, help="Each local worker's budget."
)
@click.option("--cpus", type=click.IntRange(min=1), help="Each local worker's CPUs.")
@options.resource_option
@options.memory_enforcement_option
@options.scratch_option
@options.scratch_limit_option
def run_pipeline(
    pipeline_file: Path,
    script_arguments: tuple[str, ...],
    address: str | None,
    detach: bool,
    dry_run: bool,
    table_uris: tuple[str, ...],
    limit: int | None,
    on_change: OnChange | None,
    priority: int | None,
    requirements: Path | None,
    watch_s: float | None,
    no_tls: bool,
    retry_errors: bool = False,
    **cluster_options: Any,
) -> None:
    """Process the inputs of a pipeline that have no outcome yet.

    PIPELINE_FILE is a Python file that assigns the variable `pipeline`. It gets the arguments
    after `--` in `sys.argv`.

    The exit code is 0 for success, 3 for success with error entries, and 1 for failure.
    """
    cluster_options = {
        name: value for name, value in cluster_options.items() if value not in _UNSET_VALUES
    }
    requirements = requirements and requirements.absolute()  # The file may change the directory.
    if detach and not address:
        raise click.UsageError("--detach needs --address: a local cluster ends with this command")
    if address and cluster_options:
        flag = next(item.opts[0] for item in run_pipeline.params if item.name in cluster_options)
        raise click.UsageError(
            f"{flag} configures a local cluster, but --address or {ADDRESS_VARIABLE} is set"
        )

    def run_job(loaded: LoadedPipeline) -> None:
        pipeline, file_options = loaded
        pipeline = select_tables(pipeline, table_uris, on_change)
        file_priority = file_options.pop("priority", 0)
        job_options: dict[str, Any] = {
            "limit": limit or file_options.get("limit"),
            "retry_errors": retry_errors or file_options.get("retry_errors", False),
            "requirements": requirements or file_options.get("requirements"),
            "watch_s": watch_s or file_options.get("watch_s"),
        }
        if dry_run:
            print_dry_run(pipeline.build_job_spec(**job_options, include_modules=bool(address)))
            return
        if not address:
            run_locally = partial(pipeline.run, **file_options | cluster_options | job_options)
            with explain_interruption(RESUME_MESSAGE):
                sys.exit(follow_job(run_locally))
        job_options["priority"] = file_priority if priority is None else priority
        job = Client(address, use_tls=not no_tls).submit(pipeline, **job_options)
        if detach:
            if job.get_status().state == "failed":
                job.wait()  # It raises the cause.
            print_text(job.job_id)
            return
        with explain_interruption(f"The job continues. To stop it: headrace cancel {job.job_id}"):
            print_notice(f"submitted job {job.job_id} to {address}")
            sys.exit(follow_job(job.wait))

    use_pipeline(pipeline_file, script_arguments, run_job)


@click.command("retry-errors", cls=PipelineCommand, params=list(run_pipeline.params))
@click.pass_context
def retry_error_entries(context: click.Context, /, **_: Any) -> None:
    """Run a pipeline, including the inputs that failed before.

    A success replaces the input's error entry. Options and exit codes are those of `run`.
    """
    context.forward(run_pipeline, retry_errors=True)
