"""Tracebacks that show the user's code and not the engine's."""

import contextlib
import os
from pathlib import Path
from traceback import TracebackException

_ENGINE_PATHS = (f"{Path(__file__).parents[1]}{os.sep}", contextlib.__file__, "<frozen runpy>")


def format_traceback(error: BaseException) -> str:
    """Format `error` and its chained exceptions without the engine's frames."""
    report = TracebackException.from_exception(error)
    _remove_engine_frames(report)
    return "".join(report.format())


def _remove_engine_frames(report: TracebackException) -> None:
    frames, is_engine_frame = [], False
    for frame in report.stack:
        # A generated method, such as the constructor of a dataclass, belongs to its caller.
        if frame.filename != "<string>" or frame.name != "__init__":
            is_engine_frame = frame.filename.startswith(_ENGINE_PATHS)
        if not is_engine_frame:
            frames.append(frame)
    report.stack[:] = frames
    for chained in filter(None, (report.__cause__, report.__context__, *(report.exceptions or ()))):
        _remove_engine_frames(chained)
