"""Ending a process that a stage has forked, before it can act as a second executor."""

import contextlib
import errno
import os
import sys
import traceback
from typing import NoReturn

_is_forked = False


def observe_forks() -> None:
    """Make `exit_if_forked` end every later fork of this process."""

    def record_fork() -> None:
        global _is_forked
        _is_forked = True

    os.register_at_fork(after_in_child=record_fork)


def exit_if_forked(error: BaseException | None = None) -> None:
    """Call this wherever a stage's code returns, yields or raises `error` to the engine.

    A fork shares the executor's channel, status cell and output block.
    """
    if _is_forked:
        exit_process(error)


def exit_process(error: BaseException | None) -> NoReturn:
    """Exit as the interpreter would after `error`, but without waiting for other threads."""
    exit_code = int(error is not None)
    try:
        if isinstance(error, SystemExit) and isinstance(error.code, int | None):
            exit_code = (error.code or 0) & 0xFF
        elif isinstance(error, OSError) and error.errno == errno.ENOSYS:
            # Gated calls fail with ENOSYS between the worker's death and the kill of its executors.
            print(f"an executor exits, probably because its worker died: {error}", file=sys.stderr)
        elif error is not None:
            traceback.print_exception(error)
    finally:
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(Exception):
                stream.flush()
        os._exit(exit_code)
