"""Start a coordinator, run one job on the workers of `node.py`, verify it and print JSON figures.

ROOT_URI is an empty prefix that all machines can reach, for the inputs, state and output.
"""

import argparse
import dataclasses
import json
import multiprocessing
import secrets
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

import headrace as hr
from benchmarks.scale import metrics
from benchmarks.scale.node import REPORT_INTERVAL_S
from benchmarks.scale.observers import CoordinatorProcess, LogObserver
from benchmarks.scale.verification import read_verified_rows
from benchmarks.scale.workloads import WORKLOADS, encode_manifest
from headrace.storage.store import open_store

STATUS_INTERVAL_S = 0.25
PROGRESS_INTERVAL_S = 10.0


def measure_restart(coordinator, client, job, worker_count: int) -> dict:
    """Return the seconds from SIGKILL until each condition first holds."""
    start_s = time.monotonic()
    coordinator.restart()
    durations_s, resumed_count, leased_ids = {}, None, set()
    while True:
        workers, status = client.get_cluster_status().workers, job.get_status()
        leased_ids |= {worker.spec.worker_id for worker in workers if worker.leased_count}
        if resumed_count is None and status.state == "running":
            resumed_count = status.committed_count
        conditions = {
            "job_running": resumed_count is not None,
            "next_commit": resumed_count is not None and status.committed_count > resumed_count,
            "all_workers_leased": len(leased_ids) >= worker_count,
        }
        for name, is_met in conditions.items():
            if is_met:
                durations_s.setdefault(name, time.monotonic() - start_s)
        if len(durations_s) == len(conditions) or status.has_ended:
            return durations_s
        time.sleep(STATUS_INTERVAL_S)


def monitor_job(coordinator, client, job, options) -> dict:
    """Poll until the job ends. A request waits in the event loop that handles heartbeats."""
    figures, latencies_s, next_progress_s = {}, [], 0.0
    while True:
        request_s = time.monotonic()
        status = job.get_status()
        latencies_s.append(time.monotonic() - request_s)
        if status.has_ended:
            job.wait()  # Prints the job's log, and raises if it failed.
            return figures | {"status_latency_s": metrics.compute_percentiles(latencies_s)}
        if request_s >= next_progress_s:
            next_progress_s = request_s + PROGRESS_INTERVAL_S
            progress = f"{status.elapsed_s:.0f} s: {status.committed_count} committed"
            print(progress, status.message, file=sys.stderr)
        if not figures and status.committed_count >= options.restart_share * options.inputs:
            figures["restart_at_s"] = status.elapsed_s
            figures["restart_s"] = measure_restart(coordinator, client, job, options.workers)
        time.sleep(STATUS_INTERVAL_S)


def run_benchmark(options, pool) -> dict:
    workload = dataclasses.replace(WORKLOADS[options.workload], seed=options.seed)
    root_uri, table_uri = options.root_uri, f"{options.root_uri}/table"
    manifest = encode_manifest(options.inputs, workload.clip_count, workload.seed)
    open_store(root_uri).put_if_absent("manifest.parquet", manifest)
    embeddings = workload.prepare_clips(root_uri, pool)
    source = hr.read_manifest(f"{root_uri}/manifest.parquet", id_column="id")
    pipeline = workload.add_stages(source).write_delta(table_uri)

    with (
        closing(LogObserver(table_uri)) as log,
        closing(CoordinatorProcess(options.listen, f"{root_uri}/state")) as coordinator,
    ):
        client = hr.Client(options.listen)
        client.wait_for_workers(options.workers)
        workers = client.get_cluster_status().workers
        start_s = time.time()
        job = client.submit(pipeline)
        figures = vars(options) | monitor_job(coordinator, client, job, options)
        end_s = time.time()

    rows = read_verified_rows(
        table_uri, workload, embeddings, options.inputs, log.visible_s_by_name, pool
    )
    figures |= {"start_s": start_s, "manifest_bytes": len(manifest)}
    figures |= {"commit_count": log.commit_count, "file_count": len(log.visible_s_by_name)}
    figures |= metrics.summarize_throughput(rows, start_s, end_s)
    if workload.frames_per_s:
        slot_count = sum(worker.spec.resources.get("model", 0) for worker in workers)
        figures |= metrics.summarize_models(rows, start_s, end_s, slot_count, workload.frames_per_s)
    figures |= metrics.summarize_commit_latency(rows, start_s)
    figures |= metrics.summarize_coordinator(coordinator.samples, start_s)
    time.sleep(max(0.0, end_s + REPORT_INTERVAL_S + 1 - time.time()))
    return figures | metrics.summarize_nodes(root_uri)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_uri")
    parser.add_argument("--listen", required=True, metavar="HOST:PORT")
    parser.add_argument("--workload", choices=WORKLOADS, default="small-clips")
    parser.add_argument("--inputs", type=int, required=True)
    parser.add_argument("--workers", type=int, required=True, help="the number to wait for")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    parser.add_argument(
        "--restart-share",
        type=float,
        default=2.0,
        help="restart the coordinator when this share is committed (default: never)",
    )
    options = parser.parse_args()
    with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as pool:
        print(json.dumps(metrics.round_figures(run_benchmark(options, pool))))


if __name__ == "__main__":
    main()
