"""Measure how a job reads remote WebDataset shards, with a stage that only computes a checksum.

    python -m benchmarks.shards --shard-count 1000 --samples-per-shard 30

Three jobs run on one table: the first, an unchanged rerun, and one that processes all samples
again. The times count from the submission. `read_share` is the bytes that the store has sent, per
byte of the shards.
"""

import argparse
import json
import random
import tempfile
import time
import zlib
from pathlib import Path

import deltalake

import headrace as hr
from benchmarks.harness.network import Link, TrafficCounter
from benchmarks.harness.object_store import route_store_through, start_object_store
from headrace.storage.store import open_store
from tests.support.shards import build_shard, compute_checksums, draw_members


def write_shards(bucket_uri, arguments):
    """Return the total size and the checksums. One shard in ten has four times the samples."""
    size_bytes, checksums = 0, {}
    for index in range(arguments.shard_count):
        sample_count = arguments.samples_per_shard * (4 if index % 10 == 9 else 1)
        members = draw_members(sample_count, 2 * arguments.sample_bytes, random.getrandbits(32))
        open_store(bucket_uri).put(f"{index:05}.tar", shard := build_shard(members))
        size_bytes += len(shard)
        checksums |= compute_checksums(members, f"{bucket_uri}/{index:05}.tar")
    return size_bytes, checksums


def measure_job(client, pipeline, counter, size_bytes):
    request_count, response_bytes = counter.request_count, counter.response_bytes
    start_s, first_commit_s = time.time(), None
    job = client.submit(pipeline)
    while not (status := job.get_status()).has_ended:
        if status.committed_count and first_commit_s is None:
            first_commit_s = round(time.time() - start_s, 2)
        time.sleep(0.05)
    job.wait()
    return start_s, {
        "wall_s": round(time.time() - start_s, 2),
        "first_commit_s": first_commit_s,
        "committed_count": status.committed_count,
        "read_share": round((counter.response_bytes - response_bytes) / size_bytes, 3),
        "request_count": counter.request_count - request_count,
    }


def run_jobs(arguments, bucket_uri, table_path):
    size_bytes, checksums = write_shards(bucket_uri, arguments)
    counter, row_s = TrafficCounter(bucket_uri.removeprefix("s3:/") + "/"), arguments.row_ms / 1000

    def compute_checksum(sample):
        deadline_s = time.thread_time() + row_s
        while time.thread_time() < deadline_s:
            pass
        return {"checksum": zlib.crc32(sample["bin"]), "time_s": time.time()}

    rows = hr.read_webdataset(f"{bucket_uri}/*.tar").map(compute_checksum)
    results = {"size_mb": size_bytes // 10**6, "sample_count": len(checksums)}
    with (
        route_store_through(Link(arguments.latency_ms), counter),
        hr.LocalCluster(arguments.workers, memory=arguments.memory, cpus=arguments.cpus) as cluster,
    ):
        for name, version in (("first", "1"), ("rerun", "1"), ("reprocess", "2")):
            on_change = "reprocess" if name == "reprocess" else "error"
            pipeline = rows.write_delta(
                table_path, version=version, on_change=on_change, volatile_columns=["time_s"]
            )
            start_s, results[name] = measure_job(cluster.client, pipeline, counter, size_bytes)
            table = deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_table().to_pydict()
            pairs = zip(table["input_id"], table["checksum"], strict=True)
            assert sorted(pairs) == sorted(checksums.items())
            if results[name]["committed_count"]:
                results[name]["first_row_s"] = round(min(table["time_s"]) - start_s, 2)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-count", type=int, default=1000)
    parser.add_argument("--samples-per-shard", type=int, default=30)
    parser.add_argument("--sample-bytes", type=int, default=30_000)
    parser.add_argument("--row-ms", type=float, default=0, help="CPU time per sample")
    parser.add_argument("--latency-ms", type=float, default=20)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--cpus", type=int, default=3)
    parser.add_argument("--memory", default="4GiB")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_object_store(Path(directory)) as bucket_uri,
    ):
        print(json.dumps(run_jobs(arguments, bucket_uri, Path(directory, "table"))))


if __name__ == "__main__":
    main()
