"""Keeping the end of what a stage's subprocesses write to stderr, for its error entries.

The executor's own descriptor 2 stays as it is: a pipe that one of its threads reads would lose the
message of a crash, and block native code that writes while it holds the GIL.
"""

import contextlib
import functools
import os
import re
import select
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any

from headrace.protocol.text import escape_control_characters
from headrace.storage.uri import redact_text

_MAX_TAIL_BYTES = 2000
# Redaction needs the start of a URL, so it reads more than the tail that is reported.
_BUFFER_BYTES = 65536
# The indexes of `stdout` and `stderr` among the positional parameters of `subprocess.Popen`.
_STDOUT_INDEX, _STDERR_INDEX = 4, 5


class _OutputPipe:
    """Copies what is written to `write_fd` to the worker's `log_fd`, and keeps its end in `tail`.

    A subprocess that wrote to `log_fd` itself would fail on a full disk or a closed pipe.
    """

    def __init__(self, log_fd: int) -> None:
        self._log_fd = log_fd
        self._read_fd, self.write_fd = os.pipe()
        os.set_blocking(self._read_fd, False)
        self._lock = threading.Lock()
        self.tail = b""
        # The input that started the latest subprocess, and its subprocesses.
        self.input_id = ""
        self.processes = weakref.WeakSet[Any]()
        self.failed_command: object = None
        threading.Thread(target=self._copy_forever, name="subprocess-output", daemon=True).start()

    def copy_pending(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            data = os.read(self._read_fd, 65536)
            self.tail = (self.tail + data)[-_BUFFER_BYTES:]
            text = redact_text(data.decode(errors="backslashreplace")).replace("\r", "\n")
            os.write(self._log_fd, escape_control_characters(text).encode())

    def _copy_forever(self) -> None:
        poller = select.poll()
        poller.register(self._read_fd, select.POLLIN)
        while poller.poll()[0][1] & select.POLLIN:
            self.copy_pending()


_get_pipe = functools.cache(lambda: _OutputPipe(2))
_get_stdout_pipe = functools.cache(lambda: _OutputPipe(1))


def capture_subprocess_stderr(get_input_id: Callable[[], str]) -> None:
    """Record the stderr of an input's subprocesses, inherited or captured, and their failure."""
    popen: Any = subprocess.Popen
    start_process, wait, communicate = popen.__init__, popen.wait, popen.communicate
    logs = {1: (sys.stdout, os.fstat(1)), 2: (sys.stderr, os.fstat(2))}

    def is_log(target: object, fd: int) -> bool:
        """A stage may have redirected `fd`, to read what its subprocess writes."""
        stream, status = logs[fd]
        with contextlib.suppress(OSError):
            return target in (None, stream) and os.path.samestat(status, os.fstat(fd))
        return False

    @functools.wraps(start_process)
    def start_with_pipe(process: Any, *args: Any, **options: Any) -> None:
        pipe = _get_pipe()
        # A cleanup after a failure must not hide its cause, but a repeated call starts afresh.
        command = args[0] if args else options.get("args")
        if pipe.failed_command in (None, command) or pipe.input_id != get_input_id():
            pipe.tail, pipe.input_id, pipe.failed_command = b"", get_input_id(), None
            pipe.processes.clear()
        if len(args) <= _STDOUT_INDEX and is_log(options.get("stdout"), 1):
            options["stdout"] = _get_stdout_pipe().write_fd
        if len(args) <= _STDERR_INDEX and is_log(options.get("stderr"), 2):
            options["stderr"] = pipe.write_fd
        start_process(process, *args, **options)
        pipe.processes.add(process)

    @functools.wraps(wait)
    def record_failure(process: Any, *args: Any, **options: Any) -> Any:
        if exit_code := wait(process, *args, **options):
            _get_pipe().failed_command = process.args
        return exit_code

    @functools.wraps(communicate)
    def record_stderr(process: Any, *args: Any, **options: Any) -> Any:
        stdout, stderr = communicate(process, *args, **options)
        if stderr:
            pipe = _get_pipe()
            pipe.tail = (pipe.tail + os.fsencode(stderr[-_BUFFER_BYTES:]))[-_BUFFER_BYTES:]
        return stdout, stderr

    popen.__init__, popen.wait, popen.communicate = start_with_pipe, record_failure, record_stderr


def read_subprocess_stderr(error: BaseException, input_id: str) -> str:
    """Return the end of the stderr of a failed subprocess: that of `error`, or of `input_id`."""
    output = vars(error).get("stderr")
    if output is None and _get_pipe.cache_info().currsize:
        pipe = _get_pipe()
        has_failure = pipe.failed_command or any(item.poll() for item in list(pipe.processes))
        has_failed = has_failure and bool(input_id) and input_id == pipe.input_id
        if has_failed or isinstance(error, subprocess.SubprocessError):
            pipe.copy_pending()
            output, pipe.failed_command = pipe.tail, None
    if not output and isinstance(error, subprocess.CalledProcessError):
        output = error.output  # With stderr=STDOUT, the diagnostics are there.
    return _redact_tail(output) if isinstance(output, str | bytes) else ""


def _redact_tail(output: str | bytes) -> str:
    tail = output[-_BUFFER_BYTES:]
    text = (tail.decode(errors="replace") if isinstance(tail, bytes) else tail).strip()
    if len(tail) == _BUFFER_BYTES:  # The first line may start within a URL.
        text = re.sub(r"\A(?:.*\n|\S*\s)", "", text)
    return redact_text(text)[-_MAX_TAIL_BYTES:].strip()
