"""Tracebacks that show the user's code and not the engine's, at a cost that suits many failures."""

import contextlib
import os
import textwrap
import traceback
from collections.abc import Hashable
from pathlib import Path
from types import TracebackType

from headrace.executor.process.subprocesses import read_subprocess_stderr

_ENGINE_PATHS = (f"{Path(__file__).parents[2]}{os.sep}", contextlib.__file__, "<frozen runpy>")
_MAX_CACHED_STACKS = 256
_CAUSE_TEXT = "\nThe above exception was the direct cause of the following exception:\n\n"
_CONTEXT_TEXT = "\nDuring handling of the above exception, another exception occurred:\n\n"

# Formatting a stack reads and parses source lines, and failing inputs mostly share their stack.
_formatted_stacks: dict[tuple[object, ...], str] = {}


class RemoteError(Exception):
    """Stands for an exception of another process. A subclass has its name and its attributes."""

    traceback_text: str
    error_key: Hashable


def format_message(error: BaseException) -> str:
    try:
        return str(error)
    except Exception:
        return "<exception str() failed>"


def format_traceback(
    error: BaseException, input_id: str = "", seen_ids: frozenset[int] = frozenset()
) -> str:
    """Format `error` and its chained exceptions without the engine's frames."""
    if isinstance(error, RemoteError):
        return error.traceback_text
    sections: list[str] = []
    current: BaseException | None = error
    separator = ""
    while current is not None and id(current) not in seen_ids:
        seen_ids |= {id(current)}
        text = _format_stack(current.__traceback__) + _format_summary(current)
        if stderr := read_subprocess_stderr(current, input_id):
            text += f"The end of the subprocess's stderr:\n{stderr}\n"
        for member in current.exceptions if isinstance(current, BaseExceptionGroup) else ():
            text += textwrap.indent(format_traceback(member, input_id, seen_ids), "  | ")
        sections.append(text + separator)
        separator = _CONTEXT_TEXT if current.__cause__ is None else _CAUSE_TEXT
        current = current.__cause__ if current.__suppress_context__ else current.__context__
    return "".join(reversed(sections))


def _format_summary(error: BaseException) -> str:
    error_type = type(error)
    if isinstance(error, SyntaxError) or hasattr(error, "__notes__"):
        return "".join(traceback.format_exception_only(error))
    name = error_type.__qualname__
    if error_type.__module__ not in ("builtins", "__main__"):
        name = f"{error_type.__module__}.{name}"
    return f"{name}: {message}\n" if (message := format_message(error)) else f"{name}\n"


def _format_stack(first_entry: TracebackType | None) -> str:
    locations: list[object] = []
    entry = first_entry
    while entry is not None:
        code = entry.tb_frame.f_code
        locations += [code.co_filename, code.co_name, entry.tb_lineno, entry.tb_lasti]
        entry = entry.tb_next
    if (text := _formatted_stacks.get(key := tuple(locations))) is None:
        lines = _remove_engine_frames(traceback.extract_tb(first_entry)).format()
        text = "".join(["Traceback (most recent call last):\n", *lines]) if lines else ""
        if len(_formatted_stacks) < _MAX_CACHED_STACKS:
            _formatted_stacks[key] = text
    return text


def _remove_engine_frames(stack: traceback.StackSummary) -> traceback.StackSummary:
    frames, is_engine_frame = traceback.StackSummary(), False
    for frame in stack:
        # A generated method, such as the constructor of a dataclass, belongs to its caller.
        if frame.filename != "<string>" or frame.name != "__init__":
            is_engine_frame = frame.filename.startswith(_ENGINE_PATHS)
        if not is_engine_frame:
            frames.append(frame)
    return frames
