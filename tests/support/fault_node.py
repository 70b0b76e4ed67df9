"""One coordinator or worker of a `FaultCluster`: a process tree with a directory of its own."""

import json
import os
import signal
import socket
import struct
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from headrace.protocol.transport.address import format_address
from tests.support.service_value import ServiceValue

_SUPPORT_DIRECTORY = Path(__file__).parent
_EXIT_TIMEOUT_S = 60


class StageCall(NamedTuple):
    stage: str
    pid: int
    start_s: float
    end_s: float
    # The input of each row.
    input_indexes: list[int]


class Node:
    """`command` and `environment` may be changed until `start_process`."""

    def __init__(self, directory, environment):
        directory.mkdir()
        self.name = directory.name
        self.directory = directory
        self.command = []
        self.environment = environment | {"TMPDIR": str(directory)}
        self.extend_python_path(_SUPPORT_DIRECTORY.parents[1])
        # None while the node is expected to be down.
        self.process = None
        # A bound socket that does not listen reserves the port across restarts.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.address = format_address(*self._reservation.getsockname())

    def start_process(self):
        assert self.process is None
        with (self.directory / "log").open("ab") as log:
            self.process = psutil.Popen(
                [*self.command, f"--listen={self.address}", f"--parent-pid={os.getpid()}"],
                cwd=self.directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def list_processes(self):
        with suppress(psutil.NoSuchProcess):
            if self.process.is_running():
                return [self.process, *self.process.children(recursive=True)]
        return []

    def kill_processes(self):
        processes, process, self.process = self.list_processes(), self.process, None
        send_signal(processes, signal.SIGKILL)
        process.wait(_EXIT_TIMEOUT_S)

    def pause_processes(self):
        send_signal(self.list_processes(), signal.SIGSTOP)

    def resume_processes(self):
        send_signal(self.list_processes(), signal.SIGCONT)

    def wait_for_exit(self):
        exit_code = self.process.wait(_EXIT_TIMEOUT_S)
        self.process = None
        return exit_code

    def find_executors(self, stage):
        """Return the processes of `stage`. Those of "fetch" include any that have had no call."""
        stages = {call.pid: call.stage for call in self.read_calls()}
        executors = []
        for process in self.list_processes()[1:]:
            with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                is_writer = "libparquet" in Path(f"/proc/{process.pid}/maps").read_text()
                process_stage = stages.get(process.pid, "write" if is_writer else "fetch")
                if process_stage == stage and process.ppid() != self.process.pid:
                    executors.append(process)
        return executors

    def read_calls(self, stage=None):
        path = self.directory / "calls.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        # SIGKILL can truncate a record, which the next one then follows on the same line.
        calls = [StageCall(*json.loads(line[line.rindex('["') :])) for line in lines]
        return [call for call in calls if stage in (None, call.stage)]

    def read_log(self):
        path = self.directory / "log"
        return path.read_text() if path.exists() else ""

    def write_file(self, name, text):
        """Replace a file in the node's working directory atomically."""
        (self.directory / "temporary").write_text(text)
        (self.directory / "temporary").replace(self.directory / name)

    def set_row_delay(self, delay_s):
        ServiceValue(self.directory / "row_delay").write_text(str(delay_s))

    def set_clock_offsets(self, wall_s, monotonic_s):
        """Offset the node's clocks. The first call must precede `start_process`."""
        path = self.directory / "clock_offsets"
        if not path.exists():
            path.touch()
            self.environment["CLOCK_OFFSETS_PATH"] = str(path)
            self.extend_python_path(_SUPPORT_DIRECTORY / "skewed_clock")
        with path.open("r+b") as file:
            file.write(struct.pack("dd", wall_s, monotonic_s))

    def set_hold_path(self, path):
        """Let no rewrite finish while `path` exists. The call must precede `start_process`."""
        self.environment["HOLD_PATH"] = str(path)
        self.extend_python_path(_SUPPORT_DIRECTORY / "held_rewrites")

    def close(self):
        if self.process is not None:
            self.kill_processes()
        self._reservation.close()

    def extend_python_path(self, directory):
        paths = [self.environment.get("PYTHONPATH"), str(directory)]
        self.environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


def send_signal(processes, signal_number):
    for process in processes:
        # psutil no longer checks a pid for reuse once it has found its process gone.
        with suppress(psutil.NoSuchProcess):
            if process.is_running():
                process.send_signal(signal_number)
