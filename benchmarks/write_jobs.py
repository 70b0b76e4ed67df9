"""Time whole jobs whose only slow stage is one worker's writer, on a local table.

Usage: python benchmarks/write_jobs.py [CASE ...]
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.dataset

import headrace as hr

FRAME_COUNT = 320
COLUMN_NAMES = [f"feature_{index}" for index in range(3000)]


def generate_frames(row):
    return ({"frame_index": index} for index in range(FRAME_COUNT))


def embed_frames(batch):
    return batch | {"embedding": np.ones((len(batch["frame_index"]), 512), np.float32)}


def build_wide_row(row):
    return dict(zip(COLUMN_NAMES, np.random.random(len(COLUMN_NAMES)).tolist(), strict=True))


def build_wide_batch(batch):
    values = np.random.random((len(COLUMN_NAMES), len(batch["index"])))
    return dict(zip(COLUMN_NAMES, values, strict=True))


# Stages, and rows per input.
CASES = {
    "embeddings": (lambda s: s.flat_map(generate_frames).map_batches(embed_frames), FRAME_COUNT),
    "wide_rows": (lambda source: source.map(build_wide_row), 1),
    "wide_batches": (lambda source: source.map_batches(build_wide_batch), 1),
}


def run_case(name, input_count=5000):
    add_stages, rows_per_input = CASES[name]
    pipeline = add_stages(hr.from_items([{"index": index} for index in range(input_count)]))
    with tempfile.TemporaryDirectory() as directory, hr.LocalCluster(memory="16GiB") as cluster:
        start_s = time.perf_counter()
        cluster.client.submit(pipeline.write_delta(directory)).wait()
        elapsed_s = time.perf_counter() - start_s
        paths = list(Path(directory).glob("_data/*/*.parquet"))
        assert pyarrow.dataset.dataset(paths).count_rows() == input_count * rows_per_input
        size_bytes = sum(path.stat().st_size for path in paths)
    print(f"{name}: {elapsed_s:.2f} s, {size_bytes / elapsed_s / 1e6:.0f} MB/s")


if __name__ == "__main__":
    for name in sys.argv[1:] or CASES:
        run_case(name)
