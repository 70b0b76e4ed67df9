"""Measure the commit path on a local table, for a small job and for a day's output.

    python benchmarks/table_scale.py [--commit-count 86000]

Commits name empty data files, and they run back to back. Log entries are backdated
after 3,600 commits, so that log cleanup behaves as it does at one commit per second.
"""

import argparse
import json
import os
import resource
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager, suppress
from multiprocessing import get_context
from pathlib import Path

from pyroaring import BitMap

from headrace.protocol.messages.outcome import Bundle, DataFile, pack_input_ids
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
from headrace.table.delta.actions import build_schema_string
from headrace.table.delta.layout import LOG_DIRECTORY, PROGRESS_DIRECTORY, build_data_path

FILES_PER_COMMIT = 5
INPUTS_PER_FILE = 94
ROWS_PER_INPUT = 100
RETAINED_COMMIT_COUNT = 3600
SCHEMA = build_schema_string({"input_id": "string", "row_index": "long", "score": "float"})


@contextmanager
def record_duration(durations_ms):
    start_s = time.perf_counter()
    yield
    durations_ms.append((time.perf_counter() - start_s) * 1000)


def summarize_durations(durations_ms):
    ordered = sorted(durations_ms)
    return {
        "p50_ms": round(statistics.median(ordered), 1),
        "p99_ms": round(ordered[len(ordered) * 99 // 100], 1),
        "max_ms": round(ordered[-1], 1),
    }


def print_result(name, values):
    print(json.dumps({"name": name, **values}), flush=True)


def get_peak_rss_mib():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def open_committer(table):
    return TableCommitter.open(
        PreparedTable(str(table)),
        job_id="job",
        manifest_fingerprint="manifest",
        pipeline=PipelineFingerprint(["embed"], ""),
    )


def create_bundles(table, commit_index, epoch):
    bundles = []
    for index in range(commit_index * FILES_PER_COMMIT, (commit_index + 1) * FILES_PER_COMMIT):
        positions = range(index * INPUTS_PER_FILE, (index + 1) * INPUTS_PER_FILE)
        bundle = Bundle(
            bundle_id=str(index),
            positions=BitMap(positions),
            packed_input_ids=pack_input_ids([f"clip-{os.urandom(8).hex()}" for _ in positions]),
            files=[DataFile(build_data_path(epoch), 50_000_000, INPUTS_PER_FILE * ROWS_PER_INPUT)],
            schema=SCHEMA,
            row_counts=[[ROWS_PER_INPUT] * INPUTS_PER_FILE],
        )
        path = table / bundle.files[0].path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        bundles.append(bundle)
    return bundles


def measure_small_jobs(directory, job_count=50):
    durations_ms = defaultdict(list)
    for index in range(job_count):
        with record_duration(durations_ms["open"]):
            committer = open_committer(directory / f"small-{index}")
        with record_duration(durations_ms["initialize_progress"]):
            committer.initialize_progress(Progress())
        bundles = create_bundles(directory / f"small-{index}", 0, committer.epoch)
        with record_duration(durations_ms["commit"]):
            committer.commit(bundles, [])
        with record_duration(durations_ms["finish"]):
            committer.finish()
        committer.close()
    for operation, values in durations_ms.items():
        print_result(f"new table: {operation}", summarize_durations(values))


def backdate_version(table, version):
    modified_s = time.time() - 7200
    for suffix in ("json", "checkpoint.parquet"):
        with suppress(FileNotFoundError):
            os.utime(table / LOG_DIRECTORY / f"{version:020d}.{suffix}", (modified_s, modified_s))


def measure_commits(table, commit_count):
    durations_ms = []
    with closing(open_committer(table)) as committer:
        committer.initialize_progress(Progress())
        for index in range(commit_count):
            bundles = create_bundles(table, index, committer.epoch)
            with record_duration(durations_ms):
                committer.commit(bundles, [])
            backdate_version(table, index - RETAINED_COMMIT_COUNT)
            if len(durations_ms) >= commit_count / 10:
                values = summarize_durations(durations_ms) | {"peak_rss_mib": get_peak_rss_mib()}
                print_result(f"commits up to {index + 1}", values)
                durations_ms.clear()
    for name in (LOG_DIRECTORY, PROGRESS_DIRECTORY):
        sizes_by_suffix = defaultdict(list)
        for path in (table / name).iterdir():
            sizes_by_suffix[path.suffix or path.name].append(path.stat().st_size)
        for suffix, sizes in sizes_by_suffix.items():
            print_result(f"{name}/*{suffix}", {"file_count": len(sizes), "size_bytes": sum(sizes)})


def measure_reader(table, expected_file_count):
    from deltalake import DeltaTable

    durations_ms = []
    for _ in range(3):
        with record_duration(durations_ms):
            assert len(DeltaTable(table).file_uris()) == expected_file_count
    print_result("deltalake: open and list all files", summarize_durations(durations_ms))


def measure_recovery(table, expected_input_count):
    durations_ms = defaultdict(list)
    for _ in range(3):
        with record_duration(durations_ms["reopen and load progress"]):
            committer = open_committer(table)
            assert committer.progress.outputs == BitMap(range(expected_input_count))
        committer.close()
    for operation, values in durations_ms.items():
        print_result(operation, summarize_durations(values))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--commit-count", type=int, default=86_000)
    commit_count = parser.parse_args().commit_count
    file_count = commit_count * FILES_PER_COMMIT
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1) as pool,
    ):
        table = Path(directory, "day")
        pool.submit(measure_small_jobs, Path(directory)).result()
        pool.submit(measure_commits, table, commit_count).result()
        pool.submit(measure_reader, table, file_count).result()
        pool.submit(measure_recovery, table, file_count * INPUTS_PER_FILE).result()


if __name__ == "__main__":
    main()
