"""The peak memory of a 512 MiB worker whose stage reads a cached, memory-mapped file.

Usage: python -m benchmarks.memory.mapped_files [CASE ...]
"""

import json
import mmap
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import headrace
from headrace.errors import HeadraceError
from headrace.units import GIB, KIB, MIB
from tests.support.measured_cluster import MeasuredCluster

BUDGET_BYTES = 512 * MIB


def touch_pages(data):
    data[:: mmap.PAGESIZE].max()
    time.sleep(1.5)


def touch_beside_heap(data):
    heap = np.ones(290 * MIB, np.uint8)
    touch_pages(data)
    del heap


def read_header(data):
    data[:KIB].max()


def read_random_rows(data):
    for offsets in np.random.default_rng().integers(len(data), size=(200, 4)):
        data[offsets].max()
        time.sleep(0.005)


def read_frames(data):
    for offset in range(0, len(data), 6 * MIB):
        data[offset : offset + 6 * MIB].max()
        time.sleep(0.005)


def read_all(data):
    data.max()
    time.sleep(1.5)


def search_holding_gil(data):
    data.base.find(b"\x00")
    time.sleep(1.5)


# The function that reads the file, the size of the file, and the number of inputs.
CASES = {
    "beside-heap": (touch_beside_heap, 300 * MIB, 1),
    "fitting": (touch_pages, 200 * MIB, 4),
    "small-headers": (read_header, 64 * KIB, 5000),
    "medium-headers": (read_header, 8 * MIB, 5000),
    "near-limit-headers": (read_header, 316 * MIB, 2),
    "near-budget-headers": (read_header, 450 * MIB, 2),
    "huge-headers": (read_header, 2 * GIB, 5000),
    "huge-random": (read_random_rows, 2 * GIB, 2),
    "huge-frames": (read_frames, 2 * GIB, 2),
    "huge-all": (read_all, 2 * GIB, 2),
    "huge-search": (search_holding_gil, 2 * GIB, 2),
    "huge-touch": (touch_pages, 2 * GIB, 2),
}


def run_case(directory, read_data, size_bytes, input_count):
    path = directory / "data"
    with path.open("wb") as file:
        for offset in range(0, size_bytes, 64 * MIB):
            file.write(b"\x01" * min(64 * MIB, size_bytes - offset))

    def read_file(_):
        read_data(np.memmap(path, mode="r"))
        return {"value": 1}

    pipeline = headrace.from_items(range(input_count)).map(read_file)
    with MeasuredCluster(BUDGET_BYTES) as cluster:
        try:
            status = cluster.client.submit(pipeline.write_delta(directory / "table")).wait()
            figures = {"error_count": status.error_count, "elapsed_s": round(status.elapsed_s, 2)}
        except HeadraceError as error:
            figures = {"failure": str(error)}
        return {"peak_mib": cluster.sampler.peak_bytes // MIB} | figures


if __name__ == "__main__":
    for name in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory() as directory:
            print(name, json.dumps(run_case(Path(directory), *CASES[name])), flush=True)
