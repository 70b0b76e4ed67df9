"""Time a weekly job's start, its commits and a lookup on a generated table of many earlier weeks.

    python -m benchmarks.table_age generate DIRECTORY [--weeks 25]
    python -m benchmarks.table_age measure DIRECTORY

Each earlier input has one small row. `measure` on an empty DIRECTORY gives the figures of a new
table. It cancels its job `--duration-s` after the first commit.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import headrace as hr
from headrace.protocol.messages.outcome import DataFile
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
from headrace.table.delta.actions import build_schema_string
from headrace.table.delta.layout import build_data_path
from headrace.table.delta.table_store import TableStore
from headrace.table.index.sstables import update_index
from headrace.table.maintenance import upkeep
from headrace.table.writing.bundles import build_bundle

INPUTS_PER_FILE = 50_000
SCHEMA = build_schema_string({"input_id": "string", "row_index": "long", "time_s": "double"})


def build_ids(prefix, start, stop):
    return pc.binary_join_element_wise(prefix, pa.array(np.arange(start, stop)).cast("string"), "/")


def write_bundle(table, epoch, start):
    input_ids = build_ids(f"clips/week-{epoch}", start, start + INPUTS_PER_FILE)
    zeros, path = np.zeros(len(input_ids)), build_data_path(epoch)
    rows = pa.table({"input_id": input_ids, "row_index": zeros.astype(int), "time_s": zeros})
    (table / path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows, table / path, compression="zstd", use_dictionary=False)
    file, names = DataFile(path, (table / path).stat().st_size, len(rows)), input_ids.to_pylist()
    return build_bundle(
        dict(enumerate(names, start)), {file: Counter(range(start, start + len(names)))}, SCHEMA
    )


def build_pipeline(directory):
    source = hr.read_manifest(directory / "manifest.parquet", id_column="uri")
    return source.map(lambda row: {"time_s": time.time()}).write_delta(
        directory / "table", on_change="keep"
    )


def generate_table(options):
    table = options.directory / "table"
    upkeep.MIN_BACKGROUND_OUTPUT_COUNT = sys.maxsize  # A week lasts seconds here, not a day.
    for _ in range(options.weeks):
        committer = TableCommitter.open(
            PreparedTable(str(table)),
            job_id=secrets.token_hex(6),
            manifest_fingerprint="",
            on_change="keep",
            pipeline=PipelineFingerprint([], ""),
        )
        with closing(committer), ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            committer.initialize_progress(Progress())
            starts = range(0, options.inputs, INPUTS_PER_FILE)
            for bundle in pool.map(partial(write_bundle, table, committer.epoch), starts):
                committer.commit([bundle], [], dict.fromkeys(bundle.positions, 1))
            committer.finish()
        update_index(TableStore(str(table)), options.directory)
        print(f"generated week {committer.epoch}", flush=True)


def time_lookup(table):
    """Return the seconds that a new process takes for `read_outputs`, with its imports."""
    script = "import sys, headrace; assert headrace.read_outputs(sys.argv[1], ['clips/week-1/17'])"
    start_s = time.monotonic()
    subprocess.run([sys.executable, "-c", script, table], check=True)
    return round(time.monotonic() - start_s, 2)


def list_commit_latencies(table, start_s):
    """Return the time from the completion of each new file to that of its log entry."""
    return [
        path.stat().st_mtime - (table / action["add"]["path"]).stat().st_mtime
        for path in table.glob("_delta_log/*.json")
        if path.stat().st_mtime > start_s
        for action in map(json.loads, path.read_text().splitlines())
        if "add" in action
    ]


def measure_job(options):
    table = options.directory / "table"
    input_ids = build_ids(f"/clips/{secrets.token_hex(4)}", 0, options.inputs)
    pq.write_table(pa.table({"uri": input_ids}), options.directory / "manifest.parquet")
    result = {"lookup_s": time_lookup(table)} if (table / "_headrace/index").exists() else {}
    with hr.LocalCluster(1, memory="2GiB", cpus=1) as cluster:
        children = psutil.Process().children(recursive=True)
        coordinator = next(child for child in children if "coordinator" in child.cmdline())
        start_s = time.time()
        job = cluster.client.submit(build_pipeline(options.directory))
        while not (status := job.get_status()).committed_count:
            assert not status.has_ended, status.message
            time.sleep(0.1)
        result["first_commit_s"] = round(time.time() - start_s, 1)
        time.sleep(options.duration_s)
        status_lines = Path(f"/proc/{coordinator.pid}/status").read_text()
        result["coordinator_peak_mib"] = int(status_lines.split("VmHWM:")[1].split()[0]) // 1024
        job.cancel()
    latencies_s = list_commit_latencies(table, start_s)
    result["median_commit_latency_s"] = round(statistics.median(latencies_s), 2)
    print(json.dumps(result))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["generate", "measure"])
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--weeks", type=int, default=25)
    parser.add_argument("--inputs", type=int, default=40_000_000, help="per week")
    parser.add_argument("--duration-s", type=float, default=30, help="after the first commit")
    options = parser.parse_args()
    options.directory.mkdir(exist_ok=True)
    (generate_table if options.mode == "generate" else measure_job)(options)


if __name__ == "__main__":
    main()
