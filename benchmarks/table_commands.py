"""Time `take`, `verify`, a `read_results` job and `compact`, locally and on MinIO with latency.

    python -m benchmarks.table_commands --latency-ms 30 [SHAPE ...]

Each operation runs once on a new copy of the table, and its result is checked.
"""

import argparse
import json
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np

import headrace as hr
from benchmarks.harness.network import Link, TrafficCounter
from benchmarks.harness.object_store import route_store_through, start_object_store
from headrace.storage.store import open_store
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.verification import verify_table
from tests.support.table_jobs import build_rows, start_job, write_bundle


def write_small_files(directory):
    """Write 200 files of 200 rows, as a slow job on many workers does."""
    committer = start_job(directory)
    bundles = [
        write_bundle(directory, committer.epoch, [index], build_rows([index], 200))
        for index in range(200)
    ]
    committer.commit(bundles, [])
    committer.finish()
    return 200 * 200


def write_embeddings(directory):
    """Write 400 MB in a few files."""

    def embed_rows(batch):
        return {"value": np.random.default_rng().random((len(batch["item"]), 1000), np.float32)}

    rows = hr.from_items(range(1000)).flat_map(lambda row: [row] * 100).map_batches(embed_rows)
    return rows.write_delta(directory).run(memory="2GiB").row_count


SHAPES = {"small-files": write_small_files, "embeddings": write_embeddings}


def time_operations(uri, row_count, counter):
    def take_rows():
        assert len(hr.read_results(uri).take(5)) == 5

    def verify():
        report = verify_table(uri)
        assert not report.violations and report.totals.row_count == row_count

    def run_job():
        sizes = hr.read_results(uri).map_batches(lambda batch: {"n": np.ones(len(batch["value"]))})
        with tempfile.TemporaryDirectory() as output_uri:
            assert (
                cluster.client.submit(sizes.write_delta(output_uri)).wait().row_count == row_count
            )

    operations = {
        "take": take_rows,
        "verify": verify,
        "read_results": run_job,
        "compact": lambda: compact_table(uri),
    }
    figures = {}
    with hr.LocalCluster(memory="2GiB") as cluster:
        for name, operation in operations.items():
            start_s, counts = time.monotonic(), (counter.request_count, counter.response_bytes)
            operation()
            figures[name] = {
                "wall_s": round(time.monotonic() - start_s, 2),
                "get_count": counter.request_count - counts[0],
                "mb": round((counter.response_bytes - counts[1]) / 1e6),
            }
    verify()
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES))
    parser.add_argument("--latency-ms", type=float, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, start_object_store(Path(directory)) as root:
        counter = TrafficCounter(root.removeprefix("s3:/"))
        for shape in arguments.shapes:
            table = Path(directory, shape)
            row_count = SHAPES[shape](table)
            for info in open_store(table).list_objects():
                open_store(f"{root}/{shape}").put(info.path, (table / info.path).read_bytes())
            with route_store_through(Link(arguments.latency_ms), counter):
                for name, uri in {"local": str(table), "s3": f"{root}/{shape}"}.items():
                    figures = time_operations(uri, row_count, counter)
                    print(json.dumps({"shape": shape, "store": name, **figures}), flush=True)
            shutil.rmtree(table)


if __name__ == "__main__":
    main()
