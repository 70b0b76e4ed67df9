"""Run workers on this machine until SIGTERM, and upload what they use to ROOT_URI/workers/.

Arguments that this program does not know are passed to `headrace worker`.
"""

import argparse
import contextlib
import json
import math
import random
import signal
import sys
import threading
import time
import uuid

import psutil

from benchmarks.harness.memory import list_process_tree
from headrace.errors import StorageError
from headrace.storage.store import open_store
from headrace.units import parse_size
from tests.support.memory_sampler import MemorySampler

START_PATH = "start_time"
REPORT_INTERVAL_S = 10.0
POLL_INTERVAL_S = 0.2
RESTART_DELAY_S = 10.0


class Worker:
    """A worker process that is killed on a schedule and then restarted."""

    def __init__(self, command: list[str], sample_interval_s: float) -> None:
        # When each kill happened, and when the worker was started again.
        self.outages: list[tuple[float, float]] = []
        self.process: psutil.Popen | None = psutil.Popen(command)
        self._command = command
        self._sample_interval_s = sample_interval_s
        self._samplers: list[MemorySampler] = []
        # The time and the restart delay of each remaining kill.
        self._kills: list[tuple[float, float]] = []

    @property
    def peak_bytes(self) -> int:
        return max((sampler.peak_bytes for sampler in self._samplers), default=0)

    def schedule_kills(self, options: argparse.Namespace, start_s: float) -> None:
        for offset_s in options.mass_kill_at_s:
            if random.random() < options.mass_kill_share:
                self._kills.append((start_s + offset_s, options.mass_restart_delay_s))
        time_s = start_s
        while options.kill_share_per_minute and time_s < start_s + 86_400:
            time_s += 60 * random.expovariate(options.kill_share_per_minute)
            self._kills.append((time_s, RESTART_DELAY_S))
        self._kills.sort()

    def advance(self) -> None:
        time_s = time.time()
        if self.process is None:
            if time_s >= self.outages[-1][1]:
                self.process = psutil.Popen(self._command)
        elif len(self._samplers) == len(self.outages):
            # A sampler looks for the arena once. It exists when the fork server has started.
            if len(list_process_tree(self.process.pid)) > 1:
                self._samplers.append(MemorySampler(self.process.pid, self._sample_interval_s))
        elif time_s >= (self._kills[0][0] if self._kills else math.inf):
            for process in list_process_tree(self.process.pid):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            self.process.wait()
            self.process = None
            self._samplers[-1].close()
            self.outages.append((time_s, time_s + self._kills.pop(0)[1]))


def count_connections(pids: list[int]) -> int:
    """Return the highest number of established TCP connections of any one of `pids`."""
    connections = psutil.net_connections("tcp4")
    owners = [item.pid for item in connections if item.status == psutil.CONN_ESTABLISHED]
    return max(map(owners.count, pids), default=0)


def run_workers(workers: list[Worker], options: argparse.Namespace, stop: threading.Event) -> None:
    store, report_path = open_store(options.root_uri), f"workers/{uuid.uuid4().hex}.json"
    start_s, connection_count = None, 0
    next_report_s = time.time() + random.uniform(0, REPORT_INTERVAL_S)
    while not stop.wait(POLL_INTERVAL_S):
        for worker in workers:
            worker.advance()
        if time.time() < next_report_s:
            continue
        next_report_s = time.time() + REPORT_INTERVAL_S
        processes = [worker.process for worker in workers if worker.process]
        connection_count = max(connection_count, count_connections([p.pid for p in processes]))
        peak_bytes = max(worker.peak_bytes for worker in workers)
        maxima = {
            "worker_peak_bytes": peak_bytes,
            "worker_peak_budget_share": peak_bytes / parse_size(options.memory),
            "worker_connection_count": connection_count,
            "exited_worker_count": sum(process.poll() is not None for process in processes),
        }
        outages = [outage for worker in workers for outage in worker.outages]
        with contextlib.suppress(StorageError):  # The next report includes these figures.
            if not stop.is_set():  # The workers may have got the same signal.
                store.put(report_path, json.dumps({"maxima": maxima, "outages": outages}).encode())
            if start_s is None:
                start_s = float(store.read(START_PATH))
                for worker in workers:
                    worker.schedule_kills(options, start_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("root_uri")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--memory", required=True, help="each worker's budget")
    parser.add_argument("--sample-interval-s", type=float, default=0.2)
    parser.add_argument("--kill-share-per-minute", type=float, default=0.0)
    parser.add_argument("--mass-kill-share", type=float, default=0.0)
    parser.add_argument(
        "--mass-kill-at-s", type=float, nargs="+", default=[], help="since the submission"
    )
    parser.add_argument("--mass-restart-delay-s", type=float, default=60.0)
    options, worker_arguments = parser.parse_known_args()

    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    command = [sys.executable, "-m", "headrace", "worker", "--memory", options.memory]
    command += worker_arguments
    workers = [Worker(command, options.sample_interval_s) for _ in range(options.workers)]
    try:
        run_workers(workers, options, stop)
    finally:
        processes = [worker.process for worker in workers if worker.process]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGINT)
        psutil.wait_procs(processes)


if __name__ == "__main__":
    main()
