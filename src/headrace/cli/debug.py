"""The `debug` command."""

import os
import reprlib
import sys
import tempfile
from contextlib import closing, redirect_stderr, redirect_stdout
from pathlib import Path
from typing import Any, TextIO, cast

import click

from headrace.cli.pipeline_file import (
    PipelineCommand,
    load_pipeline,
    pipeline_file_argument,
    script_arguments_argument,
)
from headrace.cli.terminal import ExitCode, print_text
from headrace.client.output import escape_control_characters
from headrace.errors import ManifestError
from headrace.executor.failures.tracebacks import format_traceback
from headrace.storage.uri import redact_text


@click.command("debug", cls=PipelineCommand)
@pipeline_file_argument
@script_arguments_argument
@click.option("--input", "input_id", metavar="ID", required=True, help="The input's id.")
@click.option("--pdb", "use_pdb", is_flag=True, help="Start pdb where a stage raises.")
def debug_input(
    pipeline_file: Path, script_arguments: tuple[str, ...], input_id: str, use_pdb: bool
) -> None:
    """Run one input in this process, and print its rows.

    Nothing is written. Breakpoints work, and no memory budget or timeout applies.
    """
    from headrace.executor.inline import InlineRunner
    from headrace.sources.manifest import open_manifest

    pipeline = load_pipeline(pipeline_file, script_arguments).pipeline
    spec = pipeline.build_job_spec(include_modules=False)
    with (
        tempfile.TemporaryDirectory() as scratch_directory,
        closing(
            open_manifest(spec.source, Path(scratch_directory), spec.table_uri, is_read_only=True)
        ) as manifest,
    ):
        # The id of a listed file is its absolute path.
        record = manifest.find_input(input_id) or manifest.find_input(os.path.abspath(input_id))
        if record is None:
            examples: list[str] = next((ids[:3].to_pylist() for ids in manifest.iterate_ids()), [])
            raise ManifestError(
                redact_text(f"no input has the id {input_id!r}; the first ids are {examples}")
            )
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
        sys.exit(ExitCode.FAILURE)
    print_text(f"Rows: {row_count:,}")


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
