"""Threads that observe the coordinator's process and the Delta log from outside the engine."""

import contextlib
import json
import subprocess
import sys
import threading
import time
from urllib.parse import unquote

import psutil

from headrace.storage.failures import ObjectNotFoundError, retry_while_unavailable
from headrace.storage.store import open_store

POLL_INTERVAL_S = 0.05
STORE_TIMEOUT_S = 120.0


class CoordinatorProcess:
    """Runs a coordinator. `samples` holds its (time, cumulative CPU seconds, resident bytes)."""

    def __init__(self, listen_address: str, state_uri: str) -> None:
        self.samples = []
        self._command = [sys.executable, "-m", "headrace", "coordinator"]
        self._command += ["--listen", listen_address, "--state", state_uri]
        self._process = psutil.Popen(self._command, stdout=subprocess.DEVNULL)
        threading.Thread(target=self._sample_usage, daemon=True).start()

    def restart(self) -> None:
        """Send SIGKILL and start another process at once."""
        self.close()
        self._process = psutil.Popen(self._command, stdout=subprocess.DEVNULL)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _sample_usage(self) -> None:
        cpu_s_by_pid = {}
        while True:
            process = self._process
            with contextlib.suppress(psutil.Error):
                cpu_s_by_pid[process.pid] = sum(process.cpu_times()[:4])
                resident_bytes = process.memory_info().rss
                self.samples.append((time.time(), sum(cpu_s_by_pid.values()), resident_bytes))
            time.sleep(POLL_INTERVAL_S)


class LogObserver:
    """Polls for the next log entry, to record when a reader could first see each data file."""

    def __init__(self, table_uri: str) -> None:
        self.visible_s_by_name = {}
        self.commit_count = 0
        self._store = open_store(table_uri)
        self._is_closed = False
        self._thread = threading.Thread(target=self._follow_log, daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Read the remaining entries and stop."""
        self._is_closed = True
        self._thread.join()

    def _read_next_entry(self) -> bytes:
        return self._store.read(f"_delta_log/{self.commit_count:020}.json")

    def _follow_log(self) -> None:
        while True:
            was_closed = self._is_closed
            try:
                entry = retry_while_unavailable(self._read_next_entry, timeout_s=STORE_TIMEOUT_S)
            except ObjectNotFoundError:
                if was_closed:
                    return
                time.sleep(POLL_INTERVAL_S)
                continue
            for action in map(json.loads, entry.splitlines()):
                if "add" in action:
                    name = unquote(action["add"]["path"]).rpartition("/")[2]
                    self.visible_s_by_name[name] = time.time()
            self.commit_count += 1
