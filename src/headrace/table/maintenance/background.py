"""Upkeep of a table in a subprocess, whose time and memory the coordinator cannot spare."""

import logging
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from headrace.storage.uri import redact_text

logger = logging.getLogger(__name__)

_PROCESS_TIMEOUT_S = 600
_FINISH_TIMEOUT_S = 30
_MAX_MESSAGE_LENGTH = 1000


class BackgroundTask:
    """Runs `module` for a table, in at most one process. A failure costs readers time, not data."""

    def __init__(self, name: str, module: str, table_uri: str, scratch_directory: Path) -> None:
        self._name = name
        self._module = module
        self._table_uri = table_uri
        self._scratch_directory = scratch_directory
        self._started_count = 0
        self._is_overdue = False
        self._process: subprocess.Popen[str] | None = None

    def start_if_due(self, count: int, completed_count: int, interval: int) -> None:
        """Start if `count` is `interval` above both `completed_count` and its last start."""
        if self._process is not None and self._process.poll() is not None:
            self.close()
        pending_count = count - max(self._started_count, completed_count)
        if self._process is None and pending_count >= interval:
            self._started_count = count
            self._is_overdue = pending_count >= 2 * interval
            self._start_process()

    def run_to_completion(self) -> None:
        self._start_process()
        if self._process is not None:
            self._process.wait()
        self.close()

    def wait_if_overdue(self) -> None:
        """Let an overdue task complete, so that it also does in a series of short jobs."""
        if self._process is not None and self._is_overdue:
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(_FINISH_TIMEOUT_S)

    def close(self) -> None:
        """Kill the process. Each of its writes is atomic, so this is safe at any time."""
        if self._process is None:
            return
        process, self._process = self._process, None
        process.kill()
        _, message = process.communicate()
        if process.returncode not in (0, -signal.SIGKILL, -signal.SIGINT):
            self._log_failure(message.strip() or f"exit code {process.returncode}")

    def _start_process(self) -> None:
        try:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", self._module, self._table_uri],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                # The owner of the directory deletes what a killed process leaves in it.
                env=os.environ | {"TMPDIR": str(self._scratch_directory)},
                text=True,
            )
        except OSError as error:
            self._log_failure(str(error))

    def _log_failure(self, message: str) -> None:
        logger.warning(redact_text(f"the {self._name} of {self._table_uri} failed: {message}"))


def run_background_task(function: Callable[[str], None]) -> None:
    """The main function of a `BackgroundTask`'s module. It calls `function` with the table URI."""
    # The alarm also ends a process whose parent was killed.
    signal.alarm(_PROCESS_TIMEOUT_S)
    try:
        function(sys.argv[1])
    except Exception as error:
        sys.exit(redact_text(str(error))[:_MAX_MESSAGE_LENGTH])
