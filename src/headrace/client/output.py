"""Writes text from a cluster to the user's terminal."""

import sys

from headrace.protocol.messages.status import LogRecord
from headrace.protocol.text import escape_control_characters as escape_control_characters


def format_log_record(record: LogRecord) -> str:
    """Return the lines of `record`, each prefixed with its worker, stage and input id."""
    origin = " ".join(filter(None, (record.worker_id, record.stage, record.input_id)))
    prefix = f"[{origin}]" if origin else "headrace:"
    lines = (f"{prefix} {line}" for line in record.text.splitlines())
    return escape_control_characters("\n".join(lines))


def print_log_record(record: LogRecord) -> None:
    """Write `record` to stderr."""
    print(format_log_record(record), file=sys.stderr, flush=True)


def print_notice(text: str) -> None:
    """Write a message of the engine to stderr."""
    print_log_record(LogRecord(text=text))
