"""Run workers on this machine until SIGTERM, and upload what they use to ROOT_URI/nodes/.

Arguments that this program does not know are passed to `headrace worker`.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import threading
import uuid

import psutil

from headrace.errors import StorageError
from headrace.storage.store import open_store
from headrace.units import parse_size
from tests.support.memory_sampler import MemorySampler

REPORT_INTERVAL_S = 5.0


def count_connections(pids: list[int]) -> int:
    """Return the highest number of established TCP connections of any one of `pids`."""
    connections = psutil.net_connections("tcp4")
    owners = [item.pid for item in connections if item.status == psutil.CONN_ESTABLISHED]
    return max(map(owners.count, pids))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("root_uri")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--memory", required=True, help="each worker's budget")
    parser.add_argument("--sample-interval-s", type=float, default=0.05)
    options, worker_arguments = parser.parse_known_args()

    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    store, report_path = open_store(options.root_uri), f"nodes/{uuid.uuid4().hex}.json"
    command = [sys.executable, "-m", "headrace", "worker", "--memory", options.memory]
    processes = [subprocess.Popen(command + worker_arguments) for _ in range(options.workers)]
    pids = [process.pid for process in processes]
    try:
        # A sampler looks for the arena once. It exists when the fork server has started.
        while not all(psutil.Process(pid).children() for pid in pids) and not stop.wait(0.2):
            pass
        samplers = [MemorySampler(pid, options.sample_interval_s) for pid in pids]
        connection_count = 0
        while not stop.wait(REPORT_INTERVAL_S):
            connection_count = max(connection_count, count_connections(pids))
            peak_bytes = max(sampler.peak_bytes for sampler in samplers)
            report = {
                "worker_peak_bytes": peak_bytes,
                "worker_peak_budget_share": peak_bytes / parse_size(options.memory),
                "worker_connection_count": connection_count,
                "exited_worker_count": sum(process.poll() is not None for process in processes),
            }
            if stop.is_set():  # The workers may have got the same signal.
                break
            with contextlib.suppress(StorageError):  # The next report includes these peaks.
                store.put(report_path, json.dumps(report).encode())
    finally:
        for process in processes:
            process.send_signal(signal.SIGINT)
        for process in processes:
            process.wait()


if __name__ == "__main__":
    main()
