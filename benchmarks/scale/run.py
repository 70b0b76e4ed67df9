"""Run one job on the nodes of `coordinator.py` and `node.py`, and store what its check needs.

ROOT_URI is an empty prefix that all machines can reach, for the inputs, state and output.
"""

import argparse
import dataclasses
import io
import multiprocessing
import pickle
import secrets
import sys
import sysconfig
import time
import zipfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

import headrace as hr
from benchmarks.scale import metrics
from benchmarks.scale.node import START_PATH
from benchmarks.scale.observers import LogObserver
from benchmarks.scale.verification import RUN_PATH, Run
from benchmarks.scale.workloads import VOLATILE_COLUMNS, WORKLOADS, encode_manifest
from headrace.storage.store import open_store

STATUS_INTERVAL_S = 0.25
PROGRESS_INTERVAL_S = 10.0
# The workers stop the executors of the earlier job meanwhile.
JOB_GAP_S = 5.0


def pad_archive(archive: bytes, size_bytes: float) -> bytes:
    """Add copies of the standard library's modules until `archive` has `size_bytes`."""
    buffer = io.BytesIO(archive)
    with zipfile.ZipFile(buffer, "a", zipfile.ZIP_DEFLATED) as zip_file:
        for index, path in enumerate(Path(sysconfig.get_path("stdlib")).rglob("*.py")):
            if buffer.tell() >= size_bytes:
                break
            zip_file.writestr(f"padding/module{index}.py", path.read_bytes())
    return buffer.getvalue()


def monitor_job(job) -> dict:
    """Poll until the job ends. A request waits in the event loop that handles heartbeats."""
    latencies_s, next_progress_s = [], 0.0
    while True:
        request_s = time.monotonic()
        status = job.get_status()
        latencies_s.append(time.monotonic() - request_s)
        if status.has_ended:
            job.wait()  # Prints the job's log, and raises if it failed.
            return {
                "status_latency_s": metrics.compute_percentiles(latencies_s),
                "event_counts": status.event_counts,
                "repeated_count": status.repeated_count,
            }
        if request_s >= next_progress_s:
            next_progress_s = request_s + PROGRESS_INTERVAL_S
            shares = " ".join(f"{stage.name} {stage.busy_share:.0%}" for stage in status.stages)
            progress = f"{status.elapsed_s:.0f} s: {status.committed_count} committed"
            print(progress, status.worker_count, "workers", shares, status.message, file=sys.stderr)
        time.sleep(STATUS_INTERVAL_S)


def run_benchmark(options) -> None:
    workload = dataclasses.replace(WORKLOADS[options.workload], seed=options.seed)
    root_uri, table_uri = options.root_uri, f"{options.root_uri}/table"
    store = open_store(root_uri)
    manifest = encode_manifest(options.inputs, workload.clip_count, workload.seed)
    store.put_if_absent("manifest.parquet", manifest)
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
        checksums = workload.prepare_clips(root_uri, pool)
    figures = dict(vars(options))
    if clips := list(store.list_objects("clips")):
        figures["mean_blob_bytes"] = sum(info.size_bytes for info in clips) / len(clips)
    if options.inputs_per_slot_s:
        mean_frame_count = sum(map(len, checksums)) / len(checksums)
        frames_per_s = figures["frames_per_s"] = options.inputs_per_slot_s * mean_frame_count
        workload = dataclasses.replace(workload, frames_per_s=frames_per_s)
    source = hr.read_manifest(f"{root_uri}/manifest.parquet", id_column="id")
    pipeline = workload.add_stages(source).write_delta(table_uri, volatile_columns=VOLATILE_COLUMNS)
    spec = pipeline.build_job_spec()
    spec = replace(spec, module_archive=pad_archive(spec.module_archive, 1e6 * options.module_mb))

    client = hr.Client(options.address, connect_timeout_s=600)
    client.wait_for_workers(options.workers)
    workers = client.get_cluster_status().workers
    figures["slot_count"] = sum(worker.spec.resources.get("model", 0) for worker in workers)
    figures["module_bytes"] = len(spec.module_archive)
    with closing(LogObserver(table_uri)) as log:
        if options.earlier_inputs:
            figures["earlier_job"] = monitor_job(
                client.submit_spec(replace(spec, limit=options.earlier_inputs))
            )
            time.sleep(JOB_GAP_S)
        start_s = time.time()
        job = client.submit_spec(spec)
        store.put(START_PATH, str(start_s).encode())
        figures |= monitor_job(job)
        end_s = time.time()
    files = log.list_live_files()
    figures |= {"commit_count": log.commit_count, "file_count": len(files)}
    run = Run(workload, options.inputs, checksums, start_s, end_s, files, figures)
    store.put(RUN_PATH, pickle.dumps(run))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_uri")
    parser.add_argument("--address", required=True, metavar="HOST:PORT,...")
    parser.add_argument("--workload", choices=WORKLOADS, default="studio")
    parser.add_argument("--inputs", type=int, required=True)
    parser.add_argument("--earlier-inputs", type=int, default=0, help="of them, in an earlier job")
    parser.add_argument("--workers", type=int, required=True, help="the number to wait for")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    parser.add_argument("--inputs-per-slot-s", type=float, help="replaces the model's frame rate")
    parser.add_argument("--module-mb", type=float, default=0.0, help="pad the local modules")
    run_benchmark(parser.parse_args())


if __name__ == "__main__":
    main()
