"""A cluster that can be paused, and whose machines are lost and replaced as in a cloud."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks.harness.cluster import Cluster
from benchmarks.harness.memory import list_process_tree
from benchmarks.harness.topology import Worker

MODES = {"silent": ["silent"], "notice": ["notice"], "mixed": ["silent", "notice"]}
_NOTICE_S = 30
_PAUSE_INTERVAL_S = 4


@dataclass(frozen=True)
class Preemption:
    mode: str
    # The mean time from the start of a replacement to the next loss.
    interval_s: float


class PreemptibleCluster(Cluster):
    """`boot_intervals` has the monotonic times at which each replacement started and joined."""

    def __init__(self, workers: Sequence[Worker], directory: Path) -> None:
        super().__init__(workers, directory)
        self.boot_intervals: list[tuple[float, float]] = []
        self._pause_intervals: list[tuple[float, float]] = []
        self._signal_lock = threading.Lock()
        self._lost_processes: list[subprocess.Popen[bytes]] = []

    def pause_periodically(self, function: Callable[[], None], stopped: threading.Event) -> None:
        """Call `function` with all nodes stopped, every few seconds until `stopped` is set."""
        while not stopped.wait(_PAUSE_INTERVAL_S):
            with self._signal_lock:
                trees = [list_process_tree(process.pid) for process in self._processes.values()]
                _signal_processes(trees, signal.SIGSTOP)
                start_time = time.monotonic()
                try:
                    function()
                finally:
                    self._pause_intervals.append((start_time, time.monotonic()))
                    _signal_processes(trees, signal.SIGCONT)

    def measure_unpaused_time(self, start_time: float, end_time: float) -> float:
        overlaps_s = (
            min(end, end_time) - max(start, start_time) for start, end in self._pause_intervals
        )
        return end_time - start_time - sum(max(0, overlap_s) for overlap_s in overlaps_s)

    def preempt_workers(
        self, preemption: Preemption, rng: np.random.Generator, stopped: threading.Event
    ) -> None:
        """Replace one random worker after another until `stopped` is set."""
        for mode in itertools.cycle(MODES[preemption.mode]):
            if stopped.wait(preemption.interval_s * rng.uniform(0.5, 1.5)):
                return
            self._replace_worker(str(rng.choice(list(self._workers))), mode)

    def _replace_worker(self, name: str, mode: str) -> None:
        if mode == "notice":
            self._processes[name].terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._processes[name].wait(_NOTICE_S)
        with self._signal_lock:
            # A stopped process keeps its connections open, as a machine that has vanished does.
            self._signal_node(name, signal.SIGSTOP)
            start_time = time.monotonic()
            self._lost_processes.append(self._processes.pop(name))
            shutil.rmtree(self._get_scratch_directory(name), ignore_errors=True)
            self._start_node(name)
        known_ids = self._list_worker_ids()
        while self._list_worker_ids() <= known_ids:
            time.sleep(0.05)
        self.boot_intervals.append((start_time, time.monotonic()))

    def _list_worker_ids(self) -> set[str]:
        return {worker.spec.worker_id for worker in self.client.get_cluster_status().workers}

    def _get_scratch_directory(self, name: str) -> Path:
        return self._directory / f"{name}-scratch"

    def _start_node(self, name: str) -> None:
        if name in self._workers:
            self._get_scratch_directory(name).mkdir(exist_ok=True)
        super()._start_node(name)

    def _build_commands(self, cleanup: contextlib.ExitStack) -> dict[str, list[str]]:
        commands = super()._build_commands(cleanup)
        for name in self._workers:
            commands[name].append(f"--scratch={self._get_scratch_directory(name)}")
        return commands

    def _kill_nodes(self) -> None:
        for index, process in enumerate(self._lost_processes):
            self._processes[f"lost{index}"] = process
            self.sampler.root_pids[f"lost{index}"] = process.pid
        super()._kill_nodes()


def _signal_processes(trees: list[list[psutil.Process]], signal_number: int) -> None:
    for process in itertools.chain(*trees):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
