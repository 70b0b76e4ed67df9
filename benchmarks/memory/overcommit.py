"""The peak of a 512 MiB worker whose stage fills memory without the gate, on busy cores."""

import multiprocessing
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import headrace
from headrace.units import GIB, MIB
from tests.support.measured_cluster import MeasuredCluster

_INPUT_COUNT = 3


def fill_array(thread_count):
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(np.ndarray.fill, np.empty((thread_count, GIB), np.uint8), [1] * thread_count))


def read_file():
    with tempfile.TemporaryFile() as file:
        file.truncate(GIB)
        os.readv(file.fileno(), [np.empty(GIB, np.uint8)])


def spin_forever():
    while True:
        pass


def measure_peak(fill_memory):
    rows = headrace.from_items(range(_INPUT_COUNT + 1))
    pipeline = rows.map(lambda row: {"value": row["input_id"] == "0" or not fill_memory()})
    with (
        MeasuredCluster(512 * MIB, interval_s=0.001, memory_enforcement="poll") as cluster,
        tempfile.TemporaryDirectory() as uri,
    ):
        status = cluster.client.submit(pipeline.write_delta(uri)).wait(on_log=lambda _: None)
        assert status.error_count == _INPUT_COUNT
        return cluster.sampler.peak_bytes


def main():
    cpu_count = len(os.sched_getaffinity(0))
    cases = {
        "1 thread": lambda: fill_array(1),
        f"{cpu_count} threads": lambda: fill_array(cpu_count),
        "one read": read_file,
    }
    for spinner_count in (0, 2 * cpu_count):
        spinners = [
            multiprocessing.Process(target=spin_forever, daemon=True) for _ in range(spinner_count)
        ]
        for spinner in spinners:
            spinner.start()
        for name, fill_memory in cases.items():
            print(
                f"{name}, {spinner_count} busy processes: {measure_peak(fill_memory) // MIB} MiB",
                flush=True,
            )


if __name__ == "__main__":
    main()
