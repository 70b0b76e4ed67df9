"""Gathers rows from a mapped file that is larger than the machine's memory: DIRECTORY holds it.

A worker cannot bound such pages. This shows that the kernel reclaims them and kills no process.
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import headrace
from headrace.client.machine import detect_memory_bytes
from headrace.units import MIB
from tests.support.measured_cluster import MeasuredCluster, open_dataset

_ROW_BYTES = 256
_INPUT_COUNT = 2


class GatherRows:
    def __init__(self, path):
        values = np.memmap(path, np.uint8, "r")
        self.mapping, self.rows = values.base, values.reshape(-1, _ROW_BYTES)

    def __call__(self, row):
        # A search of the whole file holds the GIL, so the executor cannot unmap any page.
        assert self.mapping.find(b"\xff") < 0
        # Sorted, because random reads of a disk would take hours.
        generator = np.random.default_rng(int(row["input_id"]))
        indexes = np.sort(generator.integers(len(self.rows), size=50_000))
        expected_values = indexes * _ROW_BYTES // MIB % 251
        return {"is_right": (self.rows[indexes, 0] == expected_values).all(), "pid": os.getpid()}


def read_kernel_counters():
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return np.array([int(counters[name]) for name in ("oom_kill", "pgsteal_file")])


def main():
    file_mib = detect_memory_bytes() * 3 // 2 // MIB
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        path, table_path = Path(directory, "rows"), Path(directory, "table")
        with path.open("wb") as file:
            for index in range(file_mib):
                file.write(bytes([index % 251]) * MIB)
            os.fsync(file)
        inputs = headrace.from_items(range(_INPUT_COUNT))
        pipeline = inputs.map(GatherRows, fn_constructor_args=[path], resources={"model": 1})
        with MeasuredCluster(512 * MIB) as cluster:
            counters, started_s = read_kernel_counters(), time.monotonic()
            status = cluster.client.submit(pipeline.write_delta(table_path)).wait()
            kill_count, page_count = (read_kernel_counters() - counters).tolist()
        table = open_dataset(table_path).to_table()
        figures = {
            "memory_mib": detect_memory_bytes() // MIB,
            "file_mib": file_mib,
            "peak_mib": cluster.sampler.peak_bytes // MIB,
            "reclaimed_mib": page_count * os.sysconf("SC_PAGE_SIZE") // MIB,
            "kill_count": kill_count,
            "process_count": len(table["pid"].unique()),
            "right_count": sum(table["is_right"].to_pylist()),
            "error_count": status.error_count,
            "job_s": round(time.monotonic() - started_s),
        }
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
