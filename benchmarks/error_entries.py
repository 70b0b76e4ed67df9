"""Time a job with only valid inputs, and the same job with every second input invalid.

Usage: python -m benchmarks.error_entries [--input-count N] [--repeats N]
"""

import argparse
import tempfile
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import headrace as hr


def measure_job(input_count, *, has_invalid_inputs):
    def validate_input(row):
        if has_invalid_inputs and row["index"] % 2:
            raise ValueError(f"input {row['index']} is corrupt")
        return {"index": row["index"]}

    with (
        tempfile.TemporaryDirectory() as directory,
        hr.LocalCluster(1, memory="4GiB", cpus=8) as cluster,
    ):
        indexes = pa.array(np.arange(input_count))
        manifest_path = f"{directory}/manifest.parquet"
        pq.write_table(pa.table({"uri": indexes.cast("string"), "index": indexes}), manifest_path)
        pipeline = hr.read_manifest(manifest_path).map(validate_input)
        start_s = time.monotonic()
        job = cluster.client.submit(pipeline.write_delta(f"{directory}/table"))
        status = job.wait(on_log=lambda record: None)
        elapsed_s = time.monotonic() - start_s
    error_count = input_count // 2 * has_invalid_inputs
    assert (status.committed_count, status.error_count) == (input_count - error_count, error_count)
    return elapsed_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input-count", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        valid_s = measure_job(arguments.input_count, has_invalid_inputs=False)
        mixed_s = measure_job(arguments.input_count, has_invalid_inputs=True)
        print(
            f"valid {valid_s:.1f} s, half invalid {mixed_s:.1f} s: {mixed_s / valid_s:.2f}x",
            flush=True,
        )


if __name__ == "__main__":
    main()
