"""Loading a pipeline from the user's Python file without running its job."""

import runpy
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, TypeVar

import click

from headrace.client.client import Client
from headrace.errors import ConfigurationError
from headrace.executor.failures.tracebacks import format_traceback
from headrace.pipeline.runnable import RunnablePipeline
from headrace.storage.uri import redact_text

T = TypeVar("T")

SCRIPT_ARGUMENTS_KEY = "headrace.script_arguments"

pipeline_file_argument = click.argument(
    "pipeline_file", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
script_arguments_argument = click.argument("script_arguments", metavar="[-- ARGUMENT...]", nargs=-1)


class PipelineCommand(click.Command):
    """Refuses a command line on which arguments for a pipeline file could be misread."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        index = args.index("--") if "--" in args else len(args)
        trailing_count = len(args[index + 1 :])
        takes_arguments = any(parameter.name == "script_arguments" for parameter in self.params)
        if trailing_count and _has_pipeline_file(args[:index]) and not takes_arguments:
            ctx.fail(f"{self.name} passes no arguments to a pipeline file; pass its table instead")
        remaining = super().parse_args(ctx, args)
        if len(script_arguments := ctx.params.get("script_arguments") or []) > trailing_count:
            ctx.fail(f"unexpected argument {script_arguments[0]!r}; the file's own go after --")
        return remaining


class TableCommand(click.Command):
    """Keeps the arguments after `--` for the pipeline file that names the command's table."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        if "--" in args and _has_pipeline_file(args[: (index := args.index("--"))]):
            args, ctx.meta[SCRIPT_ARGUMENTS_KEY] = args[:index], args[index + 1 :]
        return super().parse_args(ctx, args)


def _has_pipeline_file(arguments: list[str]) -> bool:
    return any(value.endswith(".py") and Path(value).is_file() for value in arguments)


class LoadedPipeline(NamedTuple):
    """A pipeline, and the keyword arguments with which its file tried to run it."""

    pipeline: RunnablePipeline
    run_options: dict[str, Any]


class _JobIntercepted(BaseException):
    """Ends the user's file at its first job. Its `except Exception` blocks do not catch this."""


def load_pipeline(path: Path, script_arguments: Sequence[str] = ()) -> LoadedPipeline:
    """Execute `path` as an imported module, and return its variable `pipeline`.

    A script needs no `__main__` guard, so the file may call `Pipeline.run` or `Client.submit`.
    Execution then stops at that call, and the result is the pipeline of the call.
    The file finds `script_arguments` in `sys.argv[1:]`.
    """
    return use_pipeline(path, script_arguments, lambda loaded: loaded)


def use_pipeline(
    path: Path, script_arguments: Sequence[str], action: Callable[[LoadedPipeline], T]
) -> T:
    """Return the result of `action` for what `load_pipeline` returns.

    If the file starts a job, `action` runs inside that call, while its `with` blocks still apply.
    """
    outcome: Future[T] = Future()
    originals = RunnablePipeline.run, Client.submit

    def intercept_run(pipeline: RunnablePipeline, **run_options: Any) -> NoReturn:
        if outcome.done():  # The file has caught the first interception.
            raise _JobIntercepted
        try:
            with _replace_job_methods(*originals, sys.argv):
                outcome.set_result(action(LoadedPipeline(pipeline, run_options)))
        except BaseException as error:
            outcome.set_exception(error)
        raise _JobIntercepted

    sys.path.insert(0, str(path.resolve().parent))
    argv = [str(path), *script_arguments]
    try:
        with _replace_job_methods(intercept_run, staticmethod(intercept_run), argv):
            variables = runpy.run_path(str(path.resolve()), run_name="__pipeline__")
    except _JobIntercepted:
        pass
    except Exception as error:
        details = format_traceback(error).rstrip()
        raise ConfigurationError(f"cannot load {path}:\n{redact_text(details)}") from error
    if outcome.done():
        return outcome.result()
    if not isinstance(variables.get("pipeline"), RunnablePipeline):
        raise ConfigurationError(
            f"{path} must assign a Pipeline to the top-level variable `pipeline`, outside any "
            "`if __name__ == '__main__':` block"
        )
    return action(LoadedPipeline(variables["pipeline"], {}))


@contextmanager
def _replace_job_methods(run: object, submit: object, argv: list[str]) -> Iterator[None]:
    replacements = [(RunnablePipeline, "run", run), (Client, "submit", submit), (sys, "argv", argv)]
    originals = [(owner, name, getattr(owner, name)) for owner, name, _ in replacements]
    try:
        for replacement in replacements:
            setattr(*replacement)
        yield
    finally:
        for original in originals:
            setattr(*original)
