"""Forwarding what stages print, labelled with the stage and the input."""

import contextlib
import io
import os
import sys
import time
from typing import Any

from headrace.executor.process.context import ExecutorContext, sanitize_text
from headrace.executor.process.subprocesses import capture_subprocess_stderr
from headrace.protocol.messages.executor import EmitLog
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.text import escape_control_characters

_MAX_RECORDS_PER_SECOND = 100
_MAX_RECORD_CHARACTERS = 8000


class _LogSink(io.RawIOBase):
    """Sends writes to the supervisor. Those above the rate limit go to the worker's own stream."""

    def __init__(self, context: ExecutorContext, fd: int) -> None:
        self._context = context
        self._fd = fd
        self._pid = os.getpid()
        self._second = 0
        self._record_count = 0

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._fd

    def write(self, data: Any) -> int:
        text = sanitize_text(bytes(data).decode(errors="replace"))
        if (second := int(time.monotonic())) != self._second:
            self._second, self._record_count = second, 0
        self._record_count += 1
        # A process that the stage has forked must not write to the executor's channel.
        if self._record_count > _MAX_RECORDS_PER_SECOND or os.getpid() != self._pid:
            with contextlib.suppress(OSError):  # A full disk or a closed pipe is no input's fault.
                os.write(self._fd, escape_control_characters(text).encode())
        elif text := text.rstrip()[:_MAX_RECORD_CHARACTERS]:
            context = self._context
            record = LogRecord(stage=context.stage_name, input_id=context.input_id, text=text)
            context.channel.send(EmitLog(record))
        return len(data)


def capture_output(context: ExecutorContext) -> None:
    """Replace `sys.stdout` and `sys.stderr`. Native code keeps writing to the worker's streams."""
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(
            io.BufferedWriter(_LogSink(context, fd)),
            encoding="utf-8",
            errors="backslashreplace",
            line_buffering=True,
        )
        for fd in (1, 2)
    )
    capture_subprocess_stderr(lambda: context.input_id)
