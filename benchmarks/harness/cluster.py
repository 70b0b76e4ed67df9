"""A Headrace cluster on this machine, started through the command line and measured."""

import contextlib
import itertools
import json
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import psutil

import headrace
from benchmarks.harness.cpu import CpuAccount
from benchmarks.harness.memory import MemorySampler, list_process_tree
from benchmarks.harness.network import Link, find_free_address, start_proxy
from benchmarks.harness.topology import FaultStep, Worker

_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}


class Cluster:
    """The nodes "coordinator", "worker0", "worker1" and so on. Each worker has its own cores.

    The coordinator shares the workers' cores.
    """

    def __init__(
        self,
        workers: Sequence[Worker],
        directory: Path,
        link: Link | None = None,
        use_tls: bool = False,
    ) -> None:
        # By `committed_count`: when a status of the latest job first had it, at most 0.5 s late.
        self.output_times_s: dict[int, float] = {}
        self.status: headrace.JobStatus | None = None
        os.environ["HEADRACE_TOKEN"] = secrets.token_hex(32)
        os.environ["HEADRACE_FORCE_TLS"] = str(int(use_tls))
        self.address = find_free_address()
        self.client = headrace.Client(self.address)
        self.sampler = MemorySampler()
        self.cpu_account = CpuAccount(self.sampler.root_pids)
        self._workers = {f"worker{index}": worker for index, worker in enumerate(workers)}
        self._directory = directory
        self._link = link
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as cleanup:
            self._commands = self._build_commands(cleanup)
            cleanup.callback(self._kill_nodes)
            for name in self._commands:
                self._start_node(name)
            cleanup.enter_context(self.sampler)
            self.client.wait_for_workers(len(self._workers), timeout_s=60)
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def time_job(
        self, pipeline: headrace.Pipeline | headrace.CombinedPipeline, timeout_s: float
    ) -> float:
        """Return the seconds from the submission of `pipeline` to its final commit."""
        self.output_times_s = {}

        def record_status(status: headrace.JobStatus) -> None:
            self.status = status
            self.output_times_s.setdefault(status.committed_count, time.monotonic() - start_time)

        with self.cpu_account:
            start_time = time.monotonic()
            record_status(self.client.submit(pipeline).wait(timeout_s, on_status=record_status))
            return time.monotonic() - start_time

    def inject_faults(
        self, steps: Sequence[FaultStep], lower_bound_s: float, stopped: threading.Event
    ) -> int:
        """Apply `steps` until `stopped` is set, and return how many were applied."""
        start_time = time.monotonic()
        for index, step in enumerate(steps):
            if stopped.wait(start_time + step.time_share * lower_bound_s - time.monotonic()):
                return index
            if step.action == "start":
                self._start_node(step.node)
            else:
                self._signal_node(step.node, _SIGNALS[step.action])
        return len(steps)

    def summarize_memory(self) -> dict[str, float]:
        """Return the sum of all nodes' peaks, and the highest ratio of a peak to its budget."""
        peaks = {name: self.sampler.get_peak_bytes(name) / 2**20 for name in self._commands}
        ratios = [peaks[name] / worker.memory_mib for name, worker in self._workers.items()]
        return {"peak_mib": sum(peaks.values()), "peak_over_budget": max(ratios)}

    def count_violations(self) -> dict[str, int]:
        return {
            "over_budget": int(self.summarize_memory()["peak_over_budget"] > 1),
            "node_exited": sum(process.poll() is not None for process in self._processes.values()),
        }

    def _build_commands(self, cleanup: contextlib.ExitStack) -> dict[str, list[str]]:
        program = [sys.executable, "-m", "headrace"]
        options = [f"--listen={self.address}", f"--state={self._directory / 'state'}"]
        commands = {"coordinator": [*program, "coordinator", *options]}
        addresses = {name: find_free_address() for name in self._workers}
        if self._link:
            routes = {
                address: cleanup.enter_context(start_proxy(address, self._link))
                for address in [self.address, *addresses.values()]
            }
            program = [sys.executable, "-m", "benchmarks.harness.proxied_node", json.dumps(routes)]
        cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        for name, worker in self._workers.items():
            core_list = ",".join(str(next(cores)) for _ in range(worker.cpu_count))
            commands[name] = [
                *("taskset", "-c", core_list, *program, "worker"),
                f"--coordinator={self.address}",
                f"--memory={worker.memory_mib}MiB",
                f"--cpus={worker.cpu_count}",
                *(f"--resource={resource}={count}" for resource, count in worker.slots.items()),
                *([f"--listen={addresses[name]}"] if self._link else []),
            ]
        return commands

    def _start_node(self, name: str) -> None:
        with (self._directory / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(self._commands[name], stdout=log, stderr=log)
        self.sampler.root_pids[name] = self._processes[name].pid

    def _signal_node(self, name: str, signal_number: int) -> None:
        if self._processes[name].poll() is not None:
            return
        for process in list_process_tree(self._processes[name].pid):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            del self.sampler.root_pids[name]
            self._processes.pop(name).wait()

    def _kill_nodes(self) -> None:
        for name in list(self._processes):
            self._signal_node(name, signal.SIGKILL)
