"""Measure what `filter` and `unique_by` add to the start of a job.

    python -m benchmarks.selection --input-count 40000000

The manifest is one Parquet file with ids of 24 characters and keys of 64. `open_s` is the time in
which a coordinator opens the job, after which it leases inputs. `cpu_s` and `peak_mib` cover its
process and the children of that.
"""

import argparse
import json
import multiprocessing
import os
import resource
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import headrace as hr
from benchmarks.sources import REPEAT_COUNT, generate_rows
from headrace.coordinator.runtime.run_storage import RunStorage

CASES = {
    "none": {},
    "filter-1%": {"filter": pc.field("duration_s") < 0.01},
    "filter-text": {"filter": pc.match_substring_regex(pc.field("uri"), r"[0-7]\.mp4$")},
    "filter-list": {"filter": ~pc.field("id").isin(pa.array(range(1_000_000)).cast(pa.string()))},
    "unique-rare": {"unique_by": "digest"},
    "unique-skewed": {"unique_by": "skewed_digest"},
}


def build_digests(numbers):
    """Return 64 hexadecimal digits for each of `numbers`, which are equal only if those are."""
    multipliers = np.random.default_rng(0).integers(1 << 62, size=4, dtype=np.uint64) * 2 + 1
    text = (numbers.astype(np.uint64)[:, None] * multipliers).tobytes().hex().encode()
    return pa.array(np.frombuffer(text, "S64")).cast(pa.string())


def write_manifest(path, input_count):
    """About 5% of "digest" are duplicates. One "skewed_digest" has 5% of the rows."""
    generator, writer = np.random.default_rng(), None
    for rows in generate_rows(input_count):
        uniform_keys = generator.integers(10 * input_count, size=len(rows))
        rows = rows.append_column("digest", build_digests(uniform_keys))
        rows = rows.append_column("skewed_digest", build_digests(generator.zipf(1.05, len(rows))))
        writer = writer or pq.ParquetWriter(path, rows.schema, compression="zstd")
        writer.write_table(rows)
    writer.close()


def measure_cpu_time():
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_start(case, manifest_path, table_path):
    inputs = hr.read_manifest(manifest_path, id_column="id", **CASES[case])
    spec = inputs.write_delta(table_path).build_job_spec()
    process, samples, stop = psutil.Process(), [], threading.Event()

    def sample_memory():
        while not (samples and stop.wait(0.05)):
            with suppress(psutil.NoSuchProcess):
                processes = [process, *process.children()]
                samples.append(sum(item.memory_info().rss for item in processes))

    (sampler := threading.Thread(target=sample_memory, daemon=True)).start()
    start_s, start_cpu_s = time.monotonic(), measure_cpu_time()
    with closing(RunStorage("job", spec, threading.Event())) as storage:
        snapshot = storage.open_table(0).load_snapshot()
        open_s, cpu_s = time.monotonic() - start_s, measure_cpu_time() - start_cpu_s
    stop.set()
    sampler.join()
    return {
        "input_count": snapshot.input_count,
        "duplicate_count": len(snapshot.duplicates),
        "open_s": round(open_s, 1),
        "cpu_s": round(cpu_s, 1),
        "peak_mib": max(samples) >> 20,
        "load_average": round(os.getloadavg()[0]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input-count", type=int, default=1_000_000)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--directory", help="where to create the manifest")
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        manifest_path = Path(directory, "inputs.parquet")
        write_manifest(manifest_path, options.input_count)
        for index, case in enumerate(options.cases * REPEAT_COUNT):
            with ProcessPoolExecutor(1, context) as pool:
                future = pool.submit(
                    measure_start, case, manifest_path, Path(directory, str(index))
                )
                print(json.dumps({"case": case, **future.result()}), flush=True)


if __name__ == "__main__":
    main()
