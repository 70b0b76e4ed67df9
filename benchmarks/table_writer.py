"""Measure BundleWriter on a local table, each case in a fresh process with an executor's settings.

Usage: python benchmarks/table_writer.py [BUFFER_MIB] [CASE ...]
"""

import multiprocessing
import os
import random
import select
import statistics
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from headrace.batch.columns import Columns
from headrace.batch.sequence import extend_path
from headrace.executor.process.launcher import DEFAULT_ENVIRONMENT
from headrace.table.writing.writer import BundleWriter
from headrace.units import GIB, KIB, MIB

EMBEDDINGS = np.random.default_rng().random((64, 512), np.float32)
HALF_EMBEDDINGS = np.random.default_rng().standard_normal((4096, 512)).astype(np.float16)


def build_scalar_row(index):
    return {"label": "cat", "score": 0.5, "width": index}


def build_embedding_row(index):
    return {"frame_index": index, "embedding": EMBEDDINGS[0].copy()}


def build_columns(index, row_count=64):
    return Columns(frame_index=np.arange(row_count), embedding=EMBEDDINGS[:row_count].copy())


def build_half_columns(index):
    start = random.randrange(len(HALF_EMBEDDINGS) - 64)
    return Columns(frame_index=np.arange(64), embedding=HALF_EMBEDDINGS[start : start + 64].copy())


# Record factory, input count and segments per input.
CASES = {
    "scalar_rows": (build_scalar_row, 200_000, 1),
    "embedding_rows": (build_embedding_row, 100_000, 1),
    "one_row_columns": (lambda index: build_columns(index, 1), 100_000, 1),
    "clips": (build_columns, 500, 5),
    "half_clips": (build_half_columns, 500, 5),
    "one_large_input": (build_columns, 1, 4000),
}


def read_writable_bytes():
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return int(fields["VmData"].split()[0]) * KIB


def wait_for_files(writer, attempt_count):
    files = []
    while attempt_count:
        select.select([writer], [], [])
        for event in writer.collect():
            attempt_count -= len(event.attempt_ids)
            files += event.bundle.files
    return files


def measure_close_latency(writer):
    latencies_ms = []
    for index in range(21):
        writer.add_segment(index, index, str(index), (), [build_columns(index)])
        start_s = time.perf_counter()
        writer.close_bundle()
        wait_for_files(writer, 1)
        latencies_ms.append((time.perf_counter() - start_s) * 1e3)
    return f"first {latencies_ms[0]:.1f} ms, median {statistics.median(latencies_ms):.1f} ms"


def measure_throughput(writer, build_record, input_count, segment_count):
    """Time the calls to the writer. The last upload and the creation of records are excluded."""
    paths = [extend_path((), index, index == segment_count - 1) for index in range(segment_count)]
    initial_bytes = peak_bytes = read_writable_bytes()
    elapsed_s = next_sample_s = 0.0
    for index in range(input_count):
        input_id = f"clip-{index:08}"
        for path in paths:
            records = [build_record(index)]
            start_s = time.perf_counter()
            writer.add_segment(index, index, input_id, path, records)
            elapsed_s += time.perf_counter() - start_s
            if elapsed_s > next_sample_s:
                peak_bytes = max(peak_bytes, read_writable_bytes())
                next_sample_s = elapsed_s + 0.005
    start_s = time.perf_counter()
    writer.close_bundle()
    elapsed_s += time.perf_counter() - start_s
    size_bytes = sum(file.size_bytes for file in wait_for_files(writer, input_count))
    return (
        f"{elapsed_s / input_count * 1e6:.1f} us/input, {size_bytes / elapsed_s / 1e6:.0f} MB/s, "
        f"{size_bytes / input_count:.0f} bytes/input, "
        f"+{(peak_bytes - initial_bytes) / MIB:.0f} MiB writable"
    )


def run_case(name, buffer_mib):
    with tempfile.TemporaryDirectory() as directory:
        writer = BundleWriter(
            f"{directory}/table",
            epoch=1,
            schema=None,
            scratch_directory=Path(directory, "scratch"),
            scratch_limit_bytes=GIB,
            buffer_limit_bytes=buffer_mib * MIB,
        )
        with closing(writer):
            if name == "close":
                print(f"{name}: {measure_close_latency(writer)}")
            else:
                print(f"{name}: {measure_throughput(writer, *CASES[name])}")


if __name__ == "__main__":
    os.environ.update(DEFAULT_ENVIRONMENT)
    buffer_mib = int(sys.argv[1]) if sys.argv[1:] else 8
    context = multiprocessing.get_context("spawn")
    for name in sys.argv[2:] or [*CASES, "close"]:
        process = context.Process(target=run_case, args=(name, buffer_mib))
        process.start()
        process.join()
