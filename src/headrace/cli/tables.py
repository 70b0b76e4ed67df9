"""The commands that work on a table: errors, verify, delete, compact and vacuum.

Each imports its table module when it runs, so that `headrace --help` does not load pyarrow.
"""

import json
import sys
import tempfile
import textwrap
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import NamedTuple, TextIO

import click

from headrace.cli import options
from headrace.cli.pipeline_file import (
    SCRIPT_ARGUMENTS_KEY,
    PipelineCommand,
    TableCommand,
    load_pipeline,
)
from headrace.cli.terminal import ExitCode, choose_exit_code, explain_interruption, print_text
from headrace.client.client import Client
from headrace.client.job import Job
from headrace.client.output import escape_control_characters, print_notice
from headrace.errors import ConfigurationError, HeadraceError
from headrace.protocol.messages.job import Compaction, Deletion, JobSpec, StageSpec, TableSpec
from headrace.protocol.messages.source import ItemSource, ManifestSource, SourceSpec
from headrace.protocol.messages.status import JobStatus
from headrace.storage.uri import normalize_uri, redact_input_id, redact_text


class _Target(NamedTuple):
    """Tables and, if a pipeline file named them, the inputs that they must cover."""

    table_uris: list[str]
    source: SourceSpec | None


def _convert_target(context: click.Context, __: click.Parameter, value: str) -> _Target:
    if not (value.endswith(".py") and Path(value).is_file()):
        return _Target([normalize_uri(value)], None)
    pipeline = load_pipeline(Path(value), context.meta.get(SCRIPT_ARGUMENTS_KEY, ())).pipeline
    if not (table_uris := [item.table_uri for item in pipeline.pipelines if item.table_uri]):
        raise ConfigurationError(f"the pipeline in {value} does not end with .write_delta(uri)")
    return _Target(table_uris, pipeline.source)


def _process_tables(
    target: _Target, process_table: Callable[[str], ExitCode | None], *, has_headings: bool = True
) -> None:
    """Exit with the worst code of any table. An error in one of several does not stop the rest."""
    if len(target.table_uris) == 1:
        sys.exit(process_table(target.table_uris[0]))
    exit_codes = set()
    for index, table_uri in enumerate(target.table_uris):
        if has_headings:
            print_text("\n" * bool(index) + f"Table {redact_text(table_uri)}")
        try:
            exit_codes.add(process_table(table_uri))
        except (HeadraceError, click.ClickException) as error:
            click.echo(escape_control_characters(f"Error: {error}"), err=True)
            exit_codes.add(ExitCode.FAILURE)
    has_failed, has_entries = ExitCode.FAILURE in exit_codes, ExitCode.ERROR_ENTRIES in exit_codes
    sys.exit(choose_exit_code(has_failed=has_failed, error_count=has_entries))


_target_argument = click.argument("target", metavar="TABLE|PIPELINE_FILE", callback=_convert_target)
_address_option = click.option(
    "--address",
    metavar="HOST:PORT,...",
    help="Rewrite the files on this coordinator's workers, after its earlier jobs on the table.",
)


def _run_maintenance_jobs(
    target: _Target,
    operation: Compaction | Deletion,
    client: Client,
    report_status: Callable[[JobStatus], None],
) -> None:
    """Submit the jobs of all tables before waiting, so that each precedes any later submission."""
    jobs: dict[str, Job] = {}
    errors: dict[str, HeadraceError] = {}

    def wait_for_job(table_uri: str) -> None:
        if table_uri in errors:
            raise errors[table_uri]
        report_status(jobs[table_uri].wait())

    try:
        for table_uri in target.table_uris:
            spec = JobSpec(
                source=ItemSource([], [], []),
                stages=[StageSpec(name="write", kind="write")],
                tables=[TableSpec(uri=table_uri.rstrip("/"))],
                maintenance=operation,
            )
            try:
                jobs[table_uri] = job = client.submit_spec(spec)
                print_notice(f"submitted job {job.job_id} to {client.address}")
            except HeadraceError as error:
                errors[table_uri] = error
        _process_tables(target, wait_for_job)
    except KeyboardInterrupt:
        with explain_interruption(_describe_submissions(target, jobs)):
            raise


def _describe_submissions(target: _Target, jobs: dict[str, Job]) -> str:
    lines = []
    for table_uri in target.table_uris:
        name = f" for {redact_text(table_uri)}" if len(target.table_uris) > 1 else ""
        lines.append(
            f"The job{name} continues. To stop it: headrace cancel {jobs[table_uri].job_id}"
            if table_uri in jobs
            else f"No job{name} was confirmed. Run the command again."
        )
    return "\n".join(lines)


@click.command("errors", cls=TableCommand)
@_target_argument
@click.option("--traceback", "show_traceback", is_flag=True, help="Add a traceback to each cause.")
@click.option("--json", "as_json", is_flag=True, help="Print all entries, with unredacted ids.")
def show_errors(target: _Target, show_traceback: bool, as_json: bool) -> None:
    """List a table's error entries, grouped by cause."""
    if as_json:
        print_table = partial(_print_error_entries, names_table=len(target.table_uris) > 1)
    else:
        print_table = partial(_print_error_groups, show_traceback=show_traceback)
    _process_tables(target, print_table, has_headings=not as_json)


def _print_error_entries(table_uri: str, names_table: bool) -> None:
    from headrace.table.reading.inspection import TableSnapshot

    table_field = {"table": redact_text(table_uri)} if names_table else {}
    for entry in TableSnapshot(table_uri).iterate_error_entries():
        click.echo(json.dumps({**table_field, **entry}))


def _print_error_groups(table_uri: str, show_traceback: bool) -> None:
    from headrace.table.reading.inspection import group_errors

    groups = group_errors(table_uri)
    print_text(f"Error entries: {sum(group.entry_count for group in groups):,}")
    for group in groups:
        input_ids = ", ".join(map(repr, map(redact_input_id, group.example_ids)))
        if omitted_count := group.entry_count - len(group.example_ids):
            input_ids += f" and {omitted_count:,} more"
        details = [group.message, f"Inputs: {input_ids}", group.traceback if show_traceback else ""]
        print_text(f"\n{group.entry_count:,} x {group.error_type} in stage {group.stage}")
        print_text(textwrap.indent("\n".join(details).rstrip(), "  "))


@click.command("verify", cls=TableCommand)
@_target_argument
@click.option("--manifest", "manifests", metavar="URI", multiple=True, help="The expected inputs.")
@click.option("--id-column", help="The id column of --manifest.  [default: --uri-column]")
@click.option("--uri-column", default="uri", show_default=True, help="Its URI column.")
@click.option(
    "--scratch",
    type=click.Path(exists=True, file_okay=False, writable=True, path_type=Path),
    help="Where to keep temporary copies of the ids.",
)
def verify_output(
    target: _Target,
    manifests: tuple[str, ...],
    id_column: str | None,
    uri_column: str,
    scratch: Path | None,
) -> None:
    """Check that every input has exactly one complete outcome.

    The inputs are those of --manifest or PIPELINE_FILE. The exit code is 0 for a correct table,
    3 for a correct table with error entries, and 1 for a violation.
    """
    source = target.source
    if manifests:
        source = ManifestSource([normalize_uri(uri) for uri in manifests], id_column, uri_column)
    _process_tables(target, lambda table_uri: audit_table(table_uri, source, scratch))


def audit_table(table_uri: str, source: SourceSpec | None, scratch: Path | None = None) -> ExitCode:
    """Verify the table against the inputs of `source`, and print the result."""
    from headrace.sources.manifest import open_manifest
    from headrace.sources.unique_keys import iterate_expected_ids
    from headrace.table.maintenance.verification import verify_table

    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
        input_ids = None
        if source is not None:
            manifest = open_manifest(source, directory, table_uri, is_read_only=True)
            cleanup.enter_context(closing(manifest))
            input_ids = iterate_expected_ids(manifest, table_uri, directory)
        report = verify_table(table_uri, input_ids, directory)
    totals = report.totals
    print_text(
        f"{'Verification failed' if report.violations else 'Verified'}: "
        f"{totals.committed_count:,} inputs committed with {totals.row_count:,} rows, "
        f"{totals.error_count:,} with an error entry."
    )
    for description, violation in report.violations.items():
        examples = ", ".join(map(repr, map(redact_input_id, violation.examples)))
        print_text(f"  {violation.count:,} {description}, such as {examples}")
    if report.unlisted_count:
        print_text(f"Inputs in the table but not in this manifest: {report.unlisted_count:,}")
    if report.outdated_count:
        print_text(f"Inputs with the outcome of an earlier pipeline: {report.outdated_count:,}")
    if len(report.revision_counts) > 1:
        for revision, count in sorted(report.revision_counts.items()):
            print_text(f"Outcomes of revision {revision} of the pipeline: {count:,}")
    if count := report.file_without_checksums_count:
        print_text(f"Files without checksums, whose values were only decoded: {count:,}")
    if source is None:
        print_text("To check for missing inputs too, pass --manifest or a pipeline file.")
    return choose_exit_code(has_failed=bool(report.violations), error_count=totals.error_count)


@click.command("delete", cls=PipelineCommand)
@_target_argument
@click.argument("input_ids", metavar="[INPUT_ID]...", nargs=-1)
@click.option(
    "--ids-from",
    "id_file",
    type=click.File(encoding="utf-8-sig"),
    help="A file with one id per line, or - for standard input.",
)
@click.option("--missing-ok", is_flag=True, help="Exit with 0 even if some ids have no outcome.")
@_address_option
@options.no_tls_option
def delete_rows(
    target: _Target,
    input_ids: tuple[str, ...],
    id_file: TextIO | None,
    missing_ok: bool,
    address: str | None,
    no_tls: bool,
) -> None:
    """Remove the rows and error entries of inputs, in one commit for each table.

    A job that is writing the table fails, and must be submitted again. `headrace vacuum` erases the
    rows from the files of earlier versions.

    Ids without an outcome are listed, and the exit code is then 1. The others are still deleted.
    """
    if not input_ids and id_file is None:
        raise click.UsageError("expected an INPUT_ID or --ids-from")
    unique_ids = sorted({*input_ids, *(line.removesuffix("\n") for line in id_file or ())} - {""})

    def report_status(status: JobStatus) -> None:
        _report_deletion(status.message, status.unknown_input_ids, missing_ok)

    def delete_from_table(table_uri: str) -> None:
        from headrace.table.commit.deletion import delete_locally, describe_deletion

        message, unknown_ids = describe_deletion(unique_ids, delete_locally(table_uri, unique_ids))
        _report_deletion(message, unknown_ids, missing_ok)

    if address:
        client = Client(address, use_tls=not no_tls)
        _run_maintenance_jobs(target, Deletion(unique_ids), client, report_status)
    else:
        _process_tables(target, delete_from_table)


def _report_deletion(message: str, unknown_ids: list[str], missing_ok: bool) -> None:
    print_text(message)
    for input_id in unknown_ids:
        print_text(f"  {redact_input_id(input_id)!r}")
    if unknown_ids and not missing_ok:
        raise click.ClickException(
            "some ids have no outcome in the table. Compare them with its column input_id, or "
            "pass --missing-ok if they were deleted earlier."
        )


@click.command("compact", cls=TableCommand)
@_target_argument
@click.option(
    "--target-size",
    metavar="SIZE",
    default="256MiB",
    show_default=True,
    callback=options.convert_size,
    help="The size of the merged files.",
)
@_address_option
@options.no_tls_option
def compact_files(target: _Target, target_size: int, address: str | None, no_tls: bool) -> None:
    """Merge a table's small files. It is safe during a job."""
    if target_size == 0:
        raise click.BadParameter("expected a positive size", param_hint="--target-size")

    def compact_one_table(table_uri: str) -> None:
        from headrace.table.maintenance.compaction import compact_table

        print_text(str(compact_table(table_uri, target_size_bytes=target_size)))

    if address:
        client, operation = Client(address, use_tls=not no_tls), Compaction(target_size)
        _run_maintenance_jobs(target, operation, client, lambda status: print_text(status.message))
    else:
        _process_tables(target, compact_one_table)


@click.command("vacuum", cls=TableCommand)
@_target_argument
@click.option(
    "--retention-hours",
    type=click.IntRange(min=0),
    show_default="the table's delta.deletedFileRetentionDuration, else 168",
    help="Keep the files of table versions that are this recent, for their readers.",
)
@click.option("--dry-run", is_flag=True, help="List the files instead of deleting them.")
def vacuum_files(target: _Target, retention_hours: int, dry_run: bool) -> None:
    """Delete a table's unused files. It is safe during a job."""
    from headrace.table.maintenance.vacuum import vacuum_table

    def vacuum_one_table(table_uri: str) -> None:
        paths = vacuum_table(table_uri, retention_hours=retention_hours, dry_run=dry_run)
        if dry_run:
            for path in paths:
                print_text(path)
        print_text(f"{'Would delete' if dry_run else 'Deleted'} {len(paths):,} files.")

    _process_tables(target, vacuum_one_table)
