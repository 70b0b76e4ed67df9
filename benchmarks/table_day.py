"""Time readers and maintenance on a table with the file count or the file size of a day's output.

    python benchmarks/table_day.py lookup [--file-count 576000] [--ids sorted|random]
    python benchmarks/table_day.py compact [--file-count 48]

`lookup` has one small row per input, so its figures are the cost of the file count alone.
`compact` has files of 43 MB, with 100 embeddings of 512 floats per input.
"""

import argparse
import json
import os
import resource
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import polars
import pyarrow as pa
from deltalake import DeltaTable

from headrace.protocol.messages.outcome import DataFile
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.commit.pipelines import PipelineFingerprint
from headrace.table.commit.preparation import PreparedTable
from headrace.table.delta.actions import build_schema_string
from headrace.table.delta.layout import build_data_path
from headrace.table.maintenance.compaction import compact_table
from headrace.table.reading.lookup import read_outputs
from headrace.table.writing.bundles import build_bundle
from headrace.table.writing.data_file import open_parquet_writer

FILES_PER_COMMIT = 256
EMBEDDING_TYPE = {"type": "array", "elementType": "float", "containsNull": True}
SCHEMA = build_schema_string({"input_id": "string", "row_index": "long", "value": EMBEDDING_TYPE})
# The inputs per row group, the row groups per file, the rows per input and the floats per row.
SHAPES = {"lookup": (70, 1, 1, 1), "compact": (70, 3, 100, 512)}


def format_id(position, order):
    number = position if order == "sorted" else position * 0x9E3779B97F4A7C15 % 2**64
    return f"clip-{number:020d}"


def write_bundle(table, options, file_index):
    input_count, group_count, row_count, float_count = SHAPES[options.mode]
    start = file_index * input_count * group_count
    positions = range(start, start + input_count * group_count)
    input_ids = {position: format_id(position, options.ids) for position in positions}
    ids = np.repeat(list(input_ids.values()), row_count)
    values = np.random.default_rng().random(len(ids) * float_count, np.float32)
    rows = pa.table(
        {
            "input_id": ids,
            "row_index": np.arange(len(ids)) % row_count,
            "value": pa.ListArray.from_arrays(np.arange(len(ids) + 1) * float_count, values),
        }
    )
    path = build_data_path(1)
    with pa.OSFile(str(table / path), "wb") as sink:
        with open_parquet_writer(sink, rows.schema) as writer:
            writer.write_table(rows, input_count * row_count)
        file = DataFile(path, sink.tell(), len(rows))
    return build_bundle(input_ids, {file: Counter(dict.fromkeys(input_ids, row_count))}, SCHEMA)


def open_committer(table):
    pipeline = PipelineFingerprint(["embed"], "")
    return TableCommitter.open(
        PreparedTable(str(table)), job_id="job", manifest_fingerprint="", pipeline=pipeline
    )


def create_table(table, options):
    with closing(open_committer(table)) as committer, ProcessPoolExecutor() as pool:
        committer.initialize_progress(Progress())
        (table / build_data_path(1)).parent.mkdir(parents=True)
        write = partial(write_bundle, table, options)
        for start in range(0, options.file_count, FILES_PER_COMMIT):
            indices = range(start, min(start + FILES_PER_COMMIT, options.file_count))
            committer.commit(list(pool.map(write, indices, chunksize=8)), [])
        committer.finish()
    DeltaTable(table).create_checkpoint()


def look_up_input(table, input_id):
    rows = polars.scan_delta(str(table)).filter(polars.col("input_id") == input_id).collect()
    return {"row_count": len(rows)}


def read_input(table, input_id):
    return {"row_count": len(read_outputs(table, [input_id]))}


def scan_table(table):
    total = polars.scan_delta(str(table)).select(polars.col("value").list.len().sum())
    return {"float_count": total.collect(engine="streaming").item()}


def open_table(table):
    open_committer(table).close()
    return {}


def compact_files(table):
    size_bytes = sum(path.stat().st_size for path in table.glob("_data/*/*"))
    start_s = time.monotonic()
    result = compact_table(str(table))
    rate = round(size_bytes / 1e6 / (time.monotonic() - start_s))
    return {"added_file_count": result.added_file_count, "mb_per_s": rate}


def run_timed(function, *arguments):
    start_s = time.monotonic()
    result = {"name": function.__name__} | function(*arguments)
    result["elapsed_s"] = round(time.monotonic() - start_s, 1)
    result["peak_rss_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=SHAPES)
    parser.add_argument("--file-count", type=int)
    parser.add_argument("--ids", choices=["sorted", "random"], default="sorted")
    parser.add_argument("--directory", help="where to create the table")
    options = parser.parse_args()
    options.file_count = options.file_count or {"lookup": 576_000, "compact": 48}[options.mode]
    input_id = format_id(int.from_bytes(os.urandom(8)) % (70 * options.file_count), options.ids)
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1) as pool,
    ):
        table = Path(directory)
        pool.submit(create_table, table, options).result()
        reads = [
            (look_up_input, table, input_id),
            (read_input, table, input_id),
            (scan_table, table),
            (open_table, table),
        ]
        for step in [*reads, (compact_files, table), *reads]:
            pool.submit(run_timed, *step).result()


if __name__ == "__main__":
    main()
