"""The command `export`."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import click
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeRemainingColumn

from headrace.cli import options
from headrace.cli.terminal import explain_interruption, print_text
from headrace.client.client import Client
from headrace.client.output import print_notice
from headrace.export.api import export_table
from headrace.export.formats import FORMAT_CLASSES

_PROGRESS_INTERVAL_S = 10.0


@click.command("export")
@click.argument("table")
@click.argument("target")
@click.option(
    "--format",
    "format_name",
    type=click.Choice(list(FORMAT_CLASSES), case_sensitive=False),
    required=True,
)
@click.option(
    "--address", metavar="HOST:PORT,...", help="Copy the files on this coordinator's workers."
)
@options.no_tls_option
def export_files(
    table: str, target: str, format_name: Any, address: str | None, no_tls: bool
) -> None:
    """Copy a table's current version to another format.

    TARGET is an empty directory or prefix, or an earlier export of the table, of which only the
    changed files are replaced. It is safe during a job, a compaction and a vacuum.
    """
    client = Client(address, use_tls=not no_tls) if address else None
    message = "The copied files are saved, and the same command resumes the export."
    with explain_interruption(message), _show_progress() as on_progress:
        result = export_table(table, target, format_name, client=client, on_progress=on_progress)
    print_text(
        f"Exported version {result.table_version}: {result.row_count:,} rows in "
        f"{result.file_count:,} files, of which {result.copied_count:,} are new."
    )


@contextmanager
def _show_progress() -> Iterator[Callable[[int, int], None]]:
    """Yield a function that displays a number of copied files and their total on stderr."""
    console = Console(stderr=True)
    if console.is_interactive:
        columns = ("Copying files", BarColumn(), MofNCompleteColumn(), TimeRemainingColumn())
        with Progress(*columns, console=console, transient=True) as progress:
            task_id = progress.add_task("", total=None)
            yield lambda count, total: progress.update(task_id, completed=count, total=total)
        return
    previous_time_s = -math.inf

    def print_progress(count: int, total: int) -> None:
        nonlocal previous_time_s
        if total and time.monotonic() - previous_time_s >= _PROGRESS_INTERVAL_S:
            previous_time_s = time.monotonic()
            print_notice(f"copied {count:,} of {total:,} files")

    yield print_progress
