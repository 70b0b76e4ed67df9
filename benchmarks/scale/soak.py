"""Run one job for hours on this machine, with a leaking decoder and a fault every minute.

Prints JSON with throughput, memory, descriptors and commit latency for each period. One worker
gets no fault, and the coordinator is killed only once, so that a leak in either would accumulate.
"""

import argparse
import contextlib
import dataclasses
import json
import multiprocessing
import os
import random
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import headrace as hr
from benchmarks.harness.memory import list_process_tree, read_tree_bytes
from benchmarks.harness.network import find_free_address
from benchmarks.scale import metrics
from benchmarks.scale.observers import LogObserver
from benchmarks.scale.verification import Run, merge_summaries, summarize_files
from benchmarks.scale.workloads import WORKLOADS, encode_manifest
from headrace.units import MIB

WORKER_NAMES = ("stable_worker", "worker1", "worker2")
BUDGET_MIB = 768
SLOT_COUNT = 2
FAULT_INTERVAL_S = 60.0
SAMPLE_INTERVAL_S = 0.5
PERIOD_COUNT = 8


class Nodes:
    """A coordinator and workers, and samples of what each uses."""

    def __init__(self, directory: Path) -> None:
        self.address = find_free_address()
        self.faults: list[str] = []
        self.samples = defaultdict(list)
        self.stopped = threading.Event()
        self._directory = directory
        self._processes: dict[str, psutil.Popen] = {}
        for name in ("coordinator", *WORKER_NAMES):
            self._start_node(name)

    def inject_faults(self, generator: random.Random) -> None:
        while not self.stopped.wait(FAULT_INTERVAL_S):
            worker = generator.choice(WORKER_NAMES[1:])
            faults = [("kill", worker), ("drain", worker), ("pause", worker)]
            action, name = generator.choice([*faults, ("pause", "coordinator")])
            if not self.faults:
                action, name = "kill", "coordinator"
            self.faults.append(f"{action} {name.rstrip('12')}")
            if action == "pause":
                self._signal_tree(name, signal.SIGSTOP)
                time.sleep(generator.uniform(2, 12))
                self._signal_tree(name, signal.SIGCONT)
                continue
            if action == "drain":
                self._processes[name].terminate()
            else:
                self._signal_tree(name, signal.SIGKILL)
            self._processes[name].wait()
            self._start_node(name)

    def sample_usage(self) -> None:
        while not self.stopped.wait(SAMPLE_INTERVAL_S):
            values = {}
            for name in ("coordinator", "stable_worker"):
                with contextlib.suppress(psutil.Error):
                    process = self._processes[name]
                    # The RSS includes each page of the arena that a transfer has ever touched.
                    memory = process.memory_info()
                    values[f"{name}_anonymous_mib"] = (memory.rss - memory.shared) / MIB
                    values[f"{name}_descriptors"] = process.num_fds()
            sizes = [read_tree_bytes(self._processes[name].pid) for name in WORKER_NAMES]
            values["peak_budget_share"] = max(sizes) / MIB / BUDGET_MIB
            for name, value in values.items():
                self.samples[name].append((time.time(), value))

    def close(self) -> None:
        for name, process in self._processes.items():
            self._signal_tree(name, signal.SIGKILL)
            process.wait()

    def _start_node(self, name: str) -> None:
        directory = self._directory
        arguments = ["coordinator", f"--listen={self.address}", f"--state={directory}/state"]
        if name != "coordinator":
            arguments = ["worker", f"--coordinator={self.address}", f"--memory={BUDGET_MIB}MiB"]
            arguments += ["--cpus=1", f"--resource=model={SLOT_COUNT}", f"--scratch={directory}"]
        with (directory / f"{name}.log").open("ab") as log:
            command = [sys.executable, "-m", "headrace", *arguments]
            self._processes[name] = psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT)

    def _signal_tree(self, name: str, signal_number: int) -> None:
        for process in list_process_tree(self._processes[name].pid):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def summarize_periods(output, samples: dict, start_s: float, end_s: float) -> dict:
    """Return each figure for `PERIOD_COUNT` equal periods. For a sampled one, it is the maximum."""
    period_s = (end_s - start_s) / PERIOD_COUNT

    def split_values(times_s: np.ndarray, values: np.ndarray) -> list[np.ndarray]:
        return [values[(times_s - start_s) // period_s == index] for index in range(PERIOD_COUNT)]

    latency_groups = split_values(output.end_s, output.visible_s - output.end_s)
    row_groups = split_values(start_s + np.arange(len(output.row_counts)), output.row_counts)
    figures = {
        "rows_per_s": [group.mean() for group in row_groups],
        # The best tenth of the 10 s windows lost no rows to a fault.
        "undisturbed_rows_per_s": [
            np.quantile(np.convolve(group, np.full(10, 0.1), "valid"), 0.9) for group in row_groups
        ],
        "commit_latency_p50_s": [np.quantile(group, 0.5) for group in latency_groups],
        "commit_latency_p99_s": [np.quantile(group, 0.99) for group in latency_groups],
    }
    for name, series in samples.items():
        figures[name] = [group.max() for group in split_values(*np.array(series).T)]
    return figures


def run_soak(directory: Path, minutes: float, seed: int, pool: ProcessPoolExecutor) -> dict:
    workload = dataclasses.replace(WORKLOADS["leaking-decoder"], seed=seed)
    checksums = workload.prepare_clips(str(directory), pool)
    slot_count = len(WORKER_NAMES) * SLOT_COUNT
    row_count = 60 * minutes * slot_count * workload.frames_per_s
    input_count = round(row_count / np.mean(list(map(len, checksums))))
    manifest_path, table_uri = directory / "manifest.parquet", str(directory / "table")
    manifest_path.write_bytes(encode_manifest(input_count, workload.clip_count, seed))
    pipeline = workload.add_stages(hr.read_manifest(manifest_path, id_column="id"))

    with (
        contextlib.closing(LogObserver(table_uri)) as log,
        contextlib.closing(Nodes(directory)) as nodes,
    ):
        client = hr.Client(nodes.address)
        client.wait_for_workers(len(WORKER_NAMES))
        threads = [
            threading.Thread(target=nodes.inject_faults, args=[random.Random(seed)]),
            threading.Thread(target=nodes.sample_usage),
        ]
        start_s = time.time()
        for thread in threads:
            thread.start()
        try:
            client.submit(pipeline.write_delta(table_uri)).wait()
            end_s = time.time()
        finally:
            nodes.stopped.set()
            for thread in threads:
                thread.join()

    run = Run(workload, input_count, checksums, start_s, end_s, log.list_live_files())
    output = merge_summaries(run, [summarize_files(run, table_uri, run.files)])
    return {
        "seed": seed,
        "faults": nodes.faults,
        "efficiency": output.row_counts.sum()
        / workload.frames_per_s
        / slot_count
        / (end_s - start_s),
        **metrics.summarize_throughput(run, output),
        **summarize_periods(output, nodes.samples, start_s, end_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for inputs, state and output")
    parser.add_argument("--minutes", type=float, default=120.0, help="the job's model time")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    os.environ["HEADRACE_TOKEN"] = secrets.token_hex(32)
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        figures = run_soak(options.directory.resolve(), options.minutes, options.seed, pool)
    print(json.dumps(metrics.round_figures(figures)))


if __name__ == "__main__":
    main()
