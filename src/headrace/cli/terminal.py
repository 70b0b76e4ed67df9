"""Exit codes, and output in which ids and messages stay text."""

from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum

import click

from headrace.client.output import escape_control_characters
from headrace.protocol.messages.status import JobStatus


class ExitCode(IntEnum):
    """The exit codes of all commands. Click uses 2 for invalid arguments."""

    SUCCESS = 0
    FAILURE = 1
    ERROR_ENTRIES = 3
    INTERRUPTED = 130


def choose_exit_code(*, has_failed: bool, error_count: int) -> ExitCode:
    """Return the exit code that describes a job or a table."""
    if has_failed:
        return ExitCode.FAILURE
    return ExitCode.ERROR_ENTRIES if error_count else ExitCode.SUCCESS


def list_tables_with_errors(status: JobStatus) -> list[str]:
    """Return the URIs of the tables in which a job's inputs have entries, new or earlier ones."""
    return [uri for uri, t in status.tables.items() if t.error_count or t.skipped_error_count]


def print_text(text: str) -> None:
    """Write `text` to stdout with its control characters escaped."""
    click.echo(escape_control_characters(text))


@contextmanager
def explain_interruption(message: str) -> Iterator[None]:
    """On Ctrl-C in the block, write `message` to stderr and exit."""
    try:
        yield
    except KeyboardInterrupt:
        click.echo(escape_control_characters(f"\nInterrupted. {message}"), err=True)
        raise SystemExit(ExitCode.INTERRUPTED) from None
