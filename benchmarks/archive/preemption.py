"""A cluster that can be paused, and whose machines are lost and replaced as in a cloud."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import psutil

from benchmarks.archive.losses import NOTICE_S, Loss
from benchmarks.harness.cluster import Cluster
from benchmarks.harness.cores import move_to_spare_cores
from benchmarks.harness.memory import list_process_tree
from benchmarks.harness.topology import Worker

_PAUSE_INTERVAL_S = 4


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
        move_to_spare_cores()  # Or the first resumed decoders would delay the other signals.
        while not stopped.wait(_PAUSE_INTERVAL_S):
            with self._signal_lock:
                trees = [list_process_tree(process.pid) for process in self._processes.values()]
                start_time = _signal_processes(trees, signal.SIGSTOP)
                try:
                    function()
                finally:
                    end_time = _signal_processes(trees, signal.SIGCONT)
                    self._pause_intervals.append((start_time, end_time))

    def measure_unpaused_time(self, start_time: float, end_time: float) -> float:
        overlaps_s = (
            min(end, end_time) - max(start, start_time) for start, end in self._pause_intervals
        )
        return end_time - start_time - sum(max(0, overlap_s) for overlap_s in overlaps_s)

    def preempt_workers(self, losses: Sequence[Loss], stopped: threading.Event) -> None:
        """Replace one worker after another until `stopped` is set."""
        for loss in losses:
            if stopped.wait(loss.delay_s):
                return
            self._replace_worker(f"worker{loss.machine_index}", loss.mode)

    def _replace_worker(self, name: str, mode: str) -> None:
        if mode == "notice":
            self._processes[name].terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._processes[name].wait(NOTICE_S)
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


def _signal_processes(trees: list[list[psutil.Process]], signal_number: int) -> float:
    """Return the mean monotonic time of the signals."""
    start_time = time.monotonic()
    for process in itertools.chain(*trees):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
    return (start_time + time.monotonic()) / 2
