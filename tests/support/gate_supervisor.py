"""A minimal supervisor with a blocking interface, for tests of the gate and the launcher."""

import asyncio
import contextlib
import math
import os
import pickle
import time
from pathlib import Path
from unittest import mock

import cloudpickle
import psutil
import pytest
import uvloop

from headrace.executor.process.launcher import ForkServer
from headrace.libc import create_memfd
from headrace.units import GIB, KIB, MIB

BUDGET_BYTES = GIB
ENTRY_POINT = "tests.support.gate_executor:serve_calls"
REPOSITORY_ROOT = Path(__file__).parents[2]
TIMEOUT_S = 60


class GateSupervisor:
    """Grants each request while the sum of all heaps stays within `limit_bytes`.

    Requests up to `unconditional_bytes` are always granted. The event loop runs only
    during method calls.
    """

    def __init__(self, *, is_gated=True, entry_point=ENTRY_POINT):
        self.limit_bytes = math.inf
        self.unconditional_bytes = 0
        self.processes = []
        self.waiting = []
        self.request_sizes = []
        self.gate_event_count = 0
        self.arena_fd = create_memfd("arena")
        os.ftruncate(self.arena_fd, 4 * GIB)
        self._cleanup = contextlib.ExitStack()
        self._cleanup.callback(os.close, self.arena_fd)
        self._cleanup.enter_context(mock.patch.dict(os.environ, PYTHONPATH=str(REPOSITORY_ROOT)))
        self._runner = self._cleanup.enter_context(
            asyncio.Runner(loop_factory=uvloop.new_event_loop)
        )
        self.loop = self._runner.get_loop()
        self.server = ForkServer(entry_point, self.arena_fd, BUDGET_BYTES, is_gated=is_gated)
        self._retry_timer = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in list(self.processes):
            self.close_executor(process)
            self.run(process.wait())
        self.server.close()
        self._cleanup.close()

    def run(self, awaitable):
        return self._runner.run(asyncio.wait_for(awaitable, TIMEOUT_S))

    def start_executor(self, **environment):
        """Return an executor that has started its entry point and is idle."""
        process = self.run(self.start_executor_async(**environment))
        self.call_function(process, lambda: None)
        return process

    async def start_executor_async(self, **environment):
        process = await self.server.start_process(environment)
        process.channel.setblocking(False)
        self.processes.append(process)
        if process.gate_fd is not None:
            self.loop.add_reader(process.gate_fd, self._receive_request, process)
        return process

    def close_executor(self, process):
        self.processes.remove(process)
        self.waiting = [entry for entry in self.waiting if entry[0] is not process]
        if process.gate_fd is not None:
            self.loop.remove_reader(process.gate_fd)
        process.close()
        process.channel.close()

    def submit_call(self, process, function, *arguments):
        process.channel.sendall(cloudpickle.dumps((function, arguments)))

    async def receive_result(self, process):
        return pickle.loads(await self.loop.sock_recv(process.channel, 64 * KIB))

    def call_function(self, process, function, *arguments):
        """Return `function(*arguments)` from the executor. `request_sizes` gets its requests."""
        self.request_sizes.clear()
        self.submit_call(process, function, *arguments)
        return self.run(self.receive_result(process))

    def get_large_request_sizes(self):
        """Return `request_sizes` without the interpreter's own allocations."""
        return [size_bytes for size_bytes in self.request_sizes if size_bytes >= 2 * MIB]

    def wait_until(self, predicate):
        deadline_s = time.monotonic() + TIMEOUT_S
        while not predicate():
            assert time.monotonic() < deadline_s, f"predicate still false after {TIMEOUT_S} s"
            self.run(asyncio.sleep(0.005))

    def measure_heaps(self):
        return sum(process.measure_heap() for process in self.processes)

    def measure_total(self):
        arena_bytes = os.fstat(self.arena_fd).st_blocks * 512
        return self.measure_heaps() + self.server.measure_overhead() + arena_bytes

    def read_tree_pss(self):
        """Return the PSS of this process, the fork server and its descendants."""
        server = psutil.Process(self.processes[0].pid).parent()
        pss_bytes = 0
        for process in [psutil.Process(), server, *server.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                pss_bytes += process.memory_full_info().pss
        return pss_bytes

    def _receive_request(self, process):
        self.gate_event_count += 1
        if request := process.receive_request():
            self.request_sizes.append(request.size_bytes)
            self.waiting.append((process, request))
            self._grant_requests()

    def _grant_requests(self):
        for process, request in list(self.waiting):
            free_bytes = self.limit_bytes - self.measure_heaps()
            if request.size_bytes <= max(free_bytes, self.unconditional_bytes):
                self.waiting.remove((process, request))
                process.grant_request(request.request_id)
        if self._retry_timer:
            self._retry_timer.cancel()
        if self.waiting:
            self._retry_timer = self.loop.call_later(0.005, self._grant_requests)


@pytest.fixture(name="supervisor")
def provide_supervisor():
    with GateSupervisor() as supervisor:
        yield supervisor


@pytest.fixture(name="executor")
def provide_executor(supervisor):
    return supervisor.start_executor()
