"""Starts coordinators and workers with the `headrace` command, as an operator does."""

import secrets
import socket
import subprocess
import time
from contextlib import ExitStack

import headrace as hr
from tests.support.commands import HEADRACE_COMMAND, build_environment

TIMEOUT_S = 120


def wait_until(condition, timeout_s=TIMEOUT_S):
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"the condition is false after {timeout_s=}"
        time.sleep(0.1)
    return result


class NodeProcesses(ExitStack):
    """Each process logs to a file in `directory`, and is killed when this context ends."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.token = secrets.token_hex(16)
        self.address = self.reserve_address()
        self.client = hr.Client(self.address, token=self.token, connect_timeout_s=TIMEOUT_S)
        self.environment = build_environment(
            HEADRACE_TOKEN=self.token, HEADRACE_ADDRESS=self.address
        )
        self._log_paths = {}

    def reserve_address(self):
        """Return an address that the kernel assigns to no other socket."""
        sock = self.enter_context(socket.socket())
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{sock.getsockname()[1]}"

    def start_process(self, *command, **variables):
        path = self.directory / f"process-{len(self._log_paths)}.log"
        with path.open("wb") as log:
            process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=self.environment | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self._log_paths[process] = path
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_coordinator(self, *options, **variables):
        command = ("coordinator", f"--listen={self.address}", *options)
        return self.start_process(*HEADRACE_COMMAND, *command, **variables)

    def start_worker(self, *options, **variables):
        defaults = ("--memory=768MiB", "--cpus=1", "--scratch=scratch")
        return self.start_process(*HEADRACE_COMMAND, "worker", *defaults, *options, **variables)

    def read_log(self, process):
        return self._log_paths[process].read_text()
