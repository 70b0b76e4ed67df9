"""The `debug` command."""

import os
import reprlib
import sys
import tempfile
from contextlib import ExitStack, closing, redirect_stderr, redirect_stdout
from pathlib import Path
from typing import Any, TextIO, cast

import click

from headrace.cli.pipeline_file import (
    PipelineCommand,
    load_pipeline,
    pipeline_file_argument,
    script_arguments_argument,
)
from headrace.cli.selection import select_tables, table_option
from headrace.cli.terminal import choose_exit_code, print_text
from headrace.client.output import escape_control_characters
from headrace.errors import ManifestError
from headrace.executor.failures.tracebacks import format_traceback
from headrace.protocol.messages.job import InputRecord, JobSpec
from headrace.storage.uri import redact_text


@click.command("debug", cls=PipelineCommand)
@pipeline_file_argument
@script_arguments_argument
@click.option("--input", "input_id", metavar="ID", required=True, help="The input's id.")
@table_option
@click.option("--pdb", "use_pdb", is_flag=True, help="Start pdb where a stage raises.")
def debug_input(
    pipeline_file: Path,
    script_arguments: tuple[str, ...],
    input_id: str,
    table_uris: tuple[str, ...],
    use_pdb: bool,
) -> None:
    """Run one input in this process, and print its rows.

    Nothing is written. Breakpoints work, and no memory budget or timeout applies. The pipelines of
    several tables run one after the other.
    """
    pipeline = select_tables(load_pipeline(pipeline_file, script_arguments).pipeline, table_uris)
    spec, has_failed = pipeline.build_job_spec(include_modules=False), False
    for index, record in enumerate(_find_records(spec, input_id)):
        if len(spec.tables) > 1:
            print_text(f"Table {redact_text(spec.tables[index].uri)}")
        has_failed |= not _print_rows(spec.select_table(index), record, use_pdb)
    sys.exit(choose_exit_code(has_failed=has_failed, error_count=0))


def _find_records(spec: JobSpec, input_id: str) -> list[InputRecord]:
    from headrace.sources.manifest import open_manifests

    records = []
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        manifests = open_manifests(spec.source, Path(directory), spec.tables, is_read_only=True)
        for manifest in [cleanup.enter_context(closing(item)) for item in manifests]:
            # The id of a listed file is its absolute path.
            record = manifest.find_input(input_id) or manifest.find_input(os.path.abspath(input_id))
            if record is None:
                batches = (ids[:3].to_pylist() for ids in manifest.iterate_ids())
                message = f"no input has the id {input_id!r}; the first ids are {next(batches, [])}"
                raise ManifestError(redact_text(message))
            records.append(record)
    return records


def _print_rows(spec: JobSpec, record: InputRecord, use_pdb: bool) -> bool:
    """Print the rows of one table or a traceback, and return whether all stages succeeded."""
    from headrace.executor.inline import InlineRunner

    row_count = 0
    try:
        with (
            redirect_stdout(cast(TextIO, _EscapedStream(sys.stdout))),
            redirect_stderr(cast(TextIO, _EscapedStream(sys.stderr))),
            InlineRunner(spec.stages) as runner,
        ):
            for row in runner.iterate_rows(record):
                values = (f"{name}={_describe_value(value)}" for name, value in row.items())
                print_text(" ".join(values))
                row_count += 1
    except BrokenPipeError:
        raise
    except Exception as error:
        click.echo(escape_control_characters(redact_text(format_traceback(error))), err=True)
        if use_pdb:
            import pdb

            pdb.post_mortem(error.__traceback__)
        return False
    print_text(f"Rows: {row_count:,}")
    return True


class _EscapedStream:
    """Forwards to `stream`, and escapes the control characters of what a stage prints."""

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def write(self, text: str) -> int:
        self._stream.write(escape_control_characters(text) if isinstance(text, str) else text)
        return len(text)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


def _describe_value(value: object) -> str:
    import numpy as np

    if isinstance(value, np.ndarray):
        return f"{value.dtype}{list(value.shape)}"
    return reprlib.repr(value.item() if isinstance(value, np.generic) else value)
