"""Keeping the end of what a stage's subprocesses write to stderr, for its error entries.

The executor's own descriptor 2 stays as it is: a pipe that one of its threads reads would lose the
message of a crash, and block native code that writes while it holds the GIL.
"""

import contextlib
import functools
import os
import select
import subprocess
import threading
from typing import Any

_MAX_TAIL_BYTES = 2000
# The index of `stderr` among the positional parameters of `subprocess.Popen`.
_STDERR_INDEX = 5


class _StderrPipe:
    """Copies what is written to `write_fd` to the worker's stderr, and keeps its end in `tail`."""

    def __init__(self) -> None:
        self._read_fd, self.write_fd = os.pipe()
        os.set_blocking(self._read_fd, False)
        self._lock = threading.Lock()
        self.tail = b""
        threading.Thread(target=self._copy_forever, name="subprocess-stderr", daemon=True).start()

    def copy_pending(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            data = os.read(self._read_fd, 65536)
            self.tail = (self.tail + data)[-_MAX_TAIL_BYTES:]
            os.write(2, data)

    def _copy_forever(self) -> None:
        poller = select.poll()
        poller.register(self._read_fd, select.POLLIN)
        while poller.poll()[0][1] & select.POLLIN:
            self.copy_pending()


_get_pipe = functools.cache(_StderrPipe)


def capture_subprocess_stderr() -> None:
    """Make each subprocess that would inherit stderr write to the pipe."""
    start_process = subprocess.Popen.__init__

    @functools.wraps(start_process)
    def start_with_pipe(process: Any, *args: Any, **options: Any) -> None:
        if len(args) <= _STDERR_INDEX and options.get("stderr") is None:
            pipe = _get_pipe()
            pipe.tail, options["stderr"] = b"", pipe.write_fd
        start_process(process, *args, **options)

    subprocess.Popen.__init__ = start_with_pipe  # type: ignore[method-assign, assignment]


def read_subprocess_stderr(error: BaseException) -> str:
    """Return the end of the stderr of the subprocess whose failure `error` reports, if any."""
    output = vars(error).get("stderr")
    is_inherited = output is None and isinstance(error, subprocess.SubprocessError)
    if is_inherited and _get_pipe.cache_info().currsize:
        _get_pipe().copy_pending()
        output = _get_pipe().tail
    if isinstance(output, bytes):
        output = output[-_MAX_TAIL_BYTES:].decode(errors="replace")
    return output[-_MAX_TAIL_BYTES:].strip() if isinstance(output, str) else ""
