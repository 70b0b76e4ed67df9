"""Measure jobs on a table that already holds their inputs, through the public interface.

    python benchmarks/table_rerun.py [--input-count 10000000] [--directory DIRECTORY]

Each job has a new cluster, so that the coordinator's peak memory is that of one job.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

import headrace as hr
from headrace.table.maintenance.verification import verify_table

CHANGED_SHARE = 0.001


def write_manifest(path, revisions, first_position=0):
    numbers = pc.utf8_lpad(pa.array(np.arange(len(revisions))).cast(pa.string()), 10, "0")
    uris = pc.binary_join_element_wise("/studio/clips/", numbers, ".mp4", "")
    rows = pa.table({"uri": uris, "revision": revisions})
    pq.write_table(pa.concat_tables([rows[first_position:], rows[:first_position]]), path)


def copy_revision(batch):
    return {"revision": batch["revision"]}


def read_peak_rss_mib(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def measure_job(name, directory, cpu_count):
    source = hr.read_manifest(directory / "manifest.parquet")
    pipeline = source.map_batches(copy_revision).write_delta(directory / "table")
    with hr.LocalCluster(cpu_count // 2, memory="2GiB", cpus=2) as cluster:
        start_s = time.monotonic()
        status = cluster.client.submit(pipeline).wait()
        result = {
            "name": name,
            "elapsed_s": round(time.monotonic() - start_s, 1),
            "coordinator_peak_mib": read_peak_rss_mib(cluster.process_ids[0]),
            "committed_count": status.committed_count,
            "changed_count": status.changed_count,
        }
    print(json.dumps(result), flush=True)


def measure_replacement(name, directory, cpu_count, revisions, positions):
    """Change the inputs at `positions`, and assert that exactly their files are replaced."""
    revisions[positions] += 1
    write_manifest(directory / "manifest.parquet", revisions)
    old_paths = set(DeltaTable(directory / "table").file_uris())
    measure_job(name, directory, cpu_count)
    removed_paths = old_paths - set(DeltaTable(directory / "table").file_uris())
    changed_ids = pa.array([f"/studio/clips/{position:010d}.mp4" for position in positions])
    assert removed_paths == {
        path
        for path in old_paths
        if pc.any(pc.is_in(pq.read_table(path)["input_id"], changed_ids)).as_py()
    }
    print(json.dumps({"file_count": len(old_paths), "replaced_file_count": len(removed_paths)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input-count", type=int, default=10_000_000)
    parser.add_argument("--cpus", type=int, default=8)
    parser.add_argument("--directory", help="where to create the table")
    options = parser.parse_args()
    input_count, cpu_count = options.input_count, options.cpus
    random, changed_count = np.random.default_rng(), int(input_count * CHANGED_SHARE)
    revisions = np.zeros(input_count, np.int64)
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        directory = Path(name)
        write_manifest(directory / "manifest.parquet", revisions)
        measure_job("first job", directory, cpu_count)
        for _ in range(3):
            measure_job("same manifest file", directory, cpu_count)
            write_manifest(directory / "manifest.parquet", revisions, random.integers(input_count))
            measure_job("same rows in another order", directory, cpu_count)
        start = random.integers(input_count - changed_count)
        for name, positions in {
            "adjacent inputs changed": np.arange(start, start + changed_count),
            "random inputs changed": random.choice(input_count, changed_count, replace=False),
        }.items():
            measure_replacement(name, directory, cpu_count, revisions, positions)
        rows = DeltaTable(directory / "table").to_pyarrow_dataset().to_table(["revision"])
        assert (len(rows), pc.sum(rows["revision"]).as_py()) == (input_count, revisions.sum())
        assert verify_table(str(directory / "table")).violations == {}


if __name__ == "__main__":
    main()
