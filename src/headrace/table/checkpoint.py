"""Write Delta checkpoints and delete expired log entries, in a subprocess.

A checkpoint of 400,000 files takes seconds and over 200 MB, which the coordinator cannot spare.
"""

import logging
import signal
import subprocess
import sys
from contextlib import suppress

from headrace.storage.store import get_delta_location
from headrace.storage.uri import redact_text
from headrace.table.delta_log import DeltaLog

logger = logging.getLogger(__name__)

CHECKPOINT_INTERVAL = 300
_PROCESS_TIMEOUT_S = 600
_FINISH_TIMEOUT_S = 30
_MAX_MESSAGE_LENGTH = 1000


class Checkpointer:
    """Runs at most one checkpoint process for `log`. A failure costs readers time, not data."""

    def __init__(self, table_uri: str, log: DeltaLog) -> None:
        self._table_uri = table_uri
        self._log = log
        self._started_version = 0
        self._is_overdue = False
        self._process: subprocess.Popen[str] | None = None

    def start_if_due(self) -> None:
        if self._process is not None and self._process.poll() is not None:
            self.close()
        version = self._log.state.version
        entry_count = version - max(self._started_version, self._log.checkpoint_version)
        if self._process is not None or entry_count < CHECKPOINT_INTERVAL:
            return
        self._started_version = version
        self._is_overdue = entry_count >= 2 * CHECKPOINT_INTERVAL
        self._start_process()

    def write_checkpoint(self) -> None:
        """Checkpoint the latest version, and wait for that."""
        self._start_process()
        if self._process is not None:
            self._process.wait()
        self.close()

    def wait_if_overdue(self) -> None:
        """Let an overdue checkpoint complete, so that a series of short jobs also gets one."""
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
                [sys.executable, "-P", "-m", __name__, self._table_uri],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
        except OSError as error:
            self._log_failure(str(error))

    def _log_failure(self, message: str) -> None:
        logger.warning(redact_text(f"the checkpoint of {self._table_uri} failed: {message}"))


def write_checkpoint(table_uri: str) -> None:
    """Checkpoint the latest version and apply the table's `delta.logRetentionDuration`."""
    from deltalake import DeltaTable

    url, options = get_delta_location(table_uri)
    table = DeltaTable(url, storage_options=options)
    table.create_checkpoint()
    table.cleanup_metadata()


if __name__ == "__main__":
    # The alarm also ends a process whose parent was killed.
    signal.alarm(_PROCESS_TIMEOUT_S)
    try:
        write_checkpoint(sys.argv[1])
    except Exception as error:
        sys.exit(redact_text(str(error))[:_MAX_MESSAGE_LENGTH])
