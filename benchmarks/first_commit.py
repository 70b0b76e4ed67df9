"""Measure the time to the first commit of a large manifest, with a stage that costs nothing.

    python benchmarks/first_commit.py [--input-count 40000000] [--workers 6]

The workers keep the coordinator busy with leases while it checks the manifest for repeated ids.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import headrace as hr

ID_LENGTH = 24
ROW_GROUP_SIZE = 1_000_000


def write_manifest(path, input_count):
    schema = pa.schema({"id": pa.string(), "uri": pa.string()})
    with pq.ParquetWriter(path, schema, compression="zstd") as writer:
        for start in range(0, input_count, ROW_GROUP_SIZE):
            row_count = min(ROW_GROUP_SIZE, input_count - start)
            text = os.urandom(row_count * ID_LENGTH // 2).hex().encode()
            ids = pa.array(np.frombuffer(text, f"S{ID_LENGTH}")).cast(pa.string())
            writer.write_table(pa.table({"id": ids, "uri": pa.repeat("/clip.mp4", row_count)}))


def measure_first_commit(manifest_path, table_path, worker_count):
    source = hr.read_manifest(manifest_path, id_column="id")
    pipeline = source.map(lambda row: {"value": 1}).write_delta(table_path)
    with hr.LocalCluster(worker_count, memory="1GiB", cpus=2) as cluster:
        start_s = time.monotonic()
        job = cluster.client.submit(pipeline)
        while not (status := job.get_status()).committed_count and not status.has_ended:
            time.sleep(0.1)
        elapsed_s = time.monotonic() - start_s
        process_status = Path(f"/proc/{cluster.process_ids[0]}/status").read_text()
        job.cancel()
    return {
        "first_commit_s": round(elapsed_s, 1),
        "committed_count": status.committed_count,
        "coordinator_peak_mib": int(process_status.split("VmHWM:")[1].split()[0]) // 1024,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input-count", type=int, default=40_000_000)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--directory", help="where to create the manifest and the table")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        manifest_path = Path(name, "manifest.parquet")
        write_manifest(manifest_path, options.input_count)
        print(json.dumps(measure_first_commit(manifest_path, Path(name, "table"), options.workers)))


if __name__ == "__main__":
    main()
