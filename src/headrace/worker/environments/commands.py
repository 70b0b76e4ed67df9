"""Runs a program within the worker's memory budget."""

import asyncio
import os
import shutil
import sysconfig
from collections import deque
from typing import NamedTuple

from headrace.executor.process.launcher import ExecutorProcess, ForkServer
from headrace.memory.ledger import compute_slack
from headrace.memory.tree import AllocationRequest
from headrace.units import KIB

_MAX_OUTPUT_BYTES = 8 * KIB
# As for executors, growth that passes no gate is sampled this often.
_SAMPLE_INTERVAL_S = 0.002


class CommandResult(NamedTuple):
    exit_code: int
    # The end of its stdout and stderr.
    output: str
    has_exceeded_budget: bool


class CommandRunner:
    """For a worker without a run. Nothing could free memory, so the program fits or is killed."""

    # Whether the program has many threads, which use little of their stacks.
    overcommits_stacks = True

    def __init__(self, fork_server: ForkServer, budget_bytes: int) -> None:
        self._fork_server = fork_server
        self._capacity_bytes = budget_bytes - compute_slack(budget_bytes)
        self._has_exceeded_budget = False
        self._requests: deque[AllocationRequest] = deque()
        # The charge of the running program.
        self.heap_bytes = 0

    async def run_command(self, command: list[str], environment: dict[str, str]) -> CommandResult:
        loop, self._has_exceeded_budget = asyncio.get_running_loop(), False
        process = await self._fork_server.start_process(environment, command=command)
        if self.overcommits_stacks:
            process.overcommit()
        reading = loop.create_task(_read_output(process))
        if process.gate_fd is not None:
            loop.add_reader(process.gate_fd, self._handle_gate_event, process)
        try:
            while not reading.done():
                if request := process.sample_growth():
                    self._requests.append(request)
                self._grant_requests(process)
                process.suspend()  # It does so only if that request waits.
                await asyncio.wait([reading], timeout=_SAMPLE_INTERVAL_S)
            return CommandResult(await process.wait(), reading.result(), self._has_exceeded_budget)
        finally:
            process.kill()
            await asyncio.wait([reading, loop.create_task(process.wait())])
            if process.gate_fd is not None:
                loop.remove_reader(process.gate_fd)
            process.close()
            self._requests.clear()
            self.heap_bytes = 0

    def _handle_gate_event(self, process: ExecutorProcess) -> None:
        if request := process.receive_request():
            self._requests.append(request)
            self._grant_requests(process)

    def _grant_requests(self, process: ExecutorProcess) -> None:
        server = self._fork_server
        while self._requests and not self._has_exceeded_budget:
            self.heap_bytes = process.measure_heap()
            used_bytes = self.heap_bytes + server.measure_overhead() + server.get_unpolled_bytes()
            free_bytes = self._capacity_bytes - server.get_headroom() - used_bytes
            if self._requests[0].size_bytes <= free_bytes:
                process.grant_request(self._requests.popleft().request_id)
            elif process.poll_if_stale():  # The charges may include memory that is free.
                server.expedite_poll()
                return
            else:
                self._has_exceeded_budget = True
                process.kill()


def find_program(name: str) -> str | None:
    """Search the worker's own virtual environment, and then its PATH."""
    directories = [sysconfig.get_path("scripts"), os.environ.get("PATH", "")]
    return shutil.which(name, path=os.pathsep.join(directories))


async def _read_output(process: ExecutorProcess) -> str:
    output = b""
    with process.channel as channel:
        channel.setblocking(False)
        while data := await asyncio.get_running_loop().sock_recv(channel, _MAX_OUTPUT_BYTES):
            output = (output + data)[-_MAX_OUTPUT_BYTES:]
    return output.decode(errors="replace").strip()
