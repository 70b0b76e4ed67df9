"""Time a first and an incremental export in each format, against a bare copy into that format.

    python -m benchmarks.export DIRECTORY [--gigabytes 10] [--formats FORMAT...]

The table has embeddings of 512 floats, with 100 rows per input. A bare copy converts each live file
with the format's own library, in one process per core, and is synced as an export is. The change
replaces one input in each of 1% of the files. DIRECTORY needs space for the table and one export.
"""

import argparse
import multiprocessing
import os
import shutil
import statistics
import tarfile
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import lance
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import webdataset
from deltalake import DeltaTable
from lance.fragment import write_fragments
from pyiceberg.table import StaticTable

import headrace as hr
from headrace.export.formats import FORMAT_CLASSES
from headrace.table.maintenance.vacuum import vacuum_table

ROW_COUNT, DIMENSION = 100, 512
# Each job writes at least one file, so that one file is at most 1% of the table.
JOB_COUNT = 100
LANCE_SCHEMA = pa.schema(
    {
        "input_id": pa.string(),
        "row_index": pa.int64(),
        "embedding": pa.list_(pa.float32(), DIMENSION),
    }
)


def embed_input(row):
    generator = np.random.default_rng([row["seed"], int(row["input_id"])])
    return [{"embedding": item} for item in generator.random((ROW_COUNT, DIMENSION), np.float32)]


def write_inputs(client, table, input_ids):
    seed = int.from_bytes(os.urandom(4))
    items = [{"input_id": str(input_id), "seed": seed} for input_id in input_ids]
    client.submit(hr.from_items(items).flat_map(embed_input).write_delta(table)).wait()


def copy_bare_file(format_name, target, path):
    output_path = target / Path(path).name
    if format_name in ("parquet", "iceberg"):  # Registering the files in Iceberg is not timed.
        shutil.copyfile(path, output_path)
        return sync_file(output_path)
    batches = pq.ParquetFile(path).iter_batches(2048, use_threads=False)
    if format_name == "lance":
        rows = (batch.cast(LANCE_SCHEMA) for batch in batches)
        reader = pa.RecordBatchReader.from_batches(LANCE_SCHEMA, rows)
        [fragment] = write_fragments(reader, target, mode="create", data_storage_version="2.1")
        sync_file(target / "data" / fragment.files[0].path)
        return fragment
    with webdataset.TarWriter(str(output_path), mtime=0, format=tarfile.USTAR_FORMAT) as writer:
        for batch in batches:
            vectors = batch["embedding"].flatten().to_numpy().reshape(-1, DIMENSION)
            for row, vector in zip(batch.select([0, 1]).to_pylist(), vectors, strict=True):
                sample = {"input_id.txt": row["input_id"], "row_index.json": row["row_index"]}
                key = "{input_id}_{row_index}".format_map(row)
                writer.write(sample | {"__key__": key, "embedding.npy": vector})
    return sync_file(output_path)


def sync_file(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())


def copy_bare_table(pool, table, target, format_name):
    target.mkdir()
    copy_file = partial(copy_bare_file, format_name, target)
    results = list(pool.map(copy_file, DeltaTable(table).file_uris()))
    if format_name == "lance":
        lance.LanceDataset.commit(target, lance.LanceOperation.Overwrite(LANCE_SCHEMA, results))


def check_export(table, target, format_name, input_id):
    """Compare the embeddings of `input_id`, or for shards those of the first sample."""
    if format_name == "webdataset":
        shard = webdataset.WebDataset(str(max(target.glob("*.tar"))), shardshuffle=False)
        sample = next(iter(shard.decode()))
        rows = hr.read_outputs(table, [sample["input_id.txt"]])
        assert rows["embedding"][sample["row_index.json"]].as_py() == list(sample["embedding.npy"])
        return
    if format_name == "lance":
        rows = lance.dataset(target).to_table(filter=f"input_id = '{input_id}'")
    elif format_name == "iceberg":
        rows = StaticTable.from_metadata(str(target)).scan(f"input_id = '{input_id}'").to_arrow()
    else:
        rows = pq.read_table(target, filters=[("input_id", "=", input_id)])
    assert rows.sort_by("row_index").to_pylist() == hr.read_outputs(table, [input_id]).to_pylist()


def measure_seconds(function, *arguments):
    os.sync()
    start_s = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - start_s


def measure_format(client, pool, table, format_name, times_s):
    target = table.with_name("target")
    times_s["bare"].append(measure_seconds(copy_bare_table, pool, table, target, format_name))
    shutil.rmtree(target)
    export = partial(hr.export_table, table, target, format_name)
    times_s["first"].append(measure_seconds(export))
    times_s["unchanged"].append(measure_seconds(export))
    paths = sorted(DeltaTable(table).file_uris(), key=os.path.getsize)
    # Evenly spaced ranks, so that the changed files have typical sizes.
    step = len(paths) // max(1, round(len(paths) / 100))
    changed_paths = paths[step // 2 :: step]
    byte_share = sum(map(os.path.getsize, changed_paths)) / sum(map(os.path.getsize, paths))
    print(f"changing {len(changed_paths)} of {len(paths)} files, {byte_share:.2%} of the bytes")
    input_ids = [pq.read_table(path, columns=["input_id"])[0][0].as_py() for path in changed_paths]
    write_inputs(client, table, input_ids)
    vacuum_table(str(table), retention_hours=0)
    times_s["changed"].append(measure_seconds(export))
    check_export(table, target, format_name, input_ids[0])
    shutil.rmtree(target)


def print_times(format_name, times_s):
    for name, values in times_s.items():
        print(f"{format_name} {name}: {', '.join(f'{value:.2f}' for value in values)} s")
    bare_s, first_s, unchanged_s, changed_s = map(statistics.median, times_s.values())
    print(
        f"{format_name}: {bare_s / first_s:.2f} of a bare copy's speed; the change takes "
        f"{(changed_s - unchanged_s) / first_s:.1%} of the first export, beyond the fixed start",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--gigabytes", type=float, default=10)
    parser.add_argument("--formats", nargs="+", default=list(FORMAT_CLASSES))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    input_count = round(options.gigabytes * 1e9 / (ROW_COUNT * DIMENSION * 4))
    core_count = len(os.sched_getaffinity(0))
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        hr.LocalCluster(memory="4GiB") as cluster,
        ProcessPoolExecutor(core_count, multiprocessing.get_context("spawn")) as pool,
    ):
        table = Path(directory, "table")
        for input_ids in np.array_split(np.arange(input_count), JOB_COUNT):
            write_inputs(cluster.client, table, input_ids)
        list(pool.map(time.sleep, [1] * core_count))  # The start of the processes is not timed.
        print(f"{len(DeltaTable(table).file_uris())} files, {core_count} cores", flush=True)
        for format_name in options.formats:
            times_s = defaultdict(list)
            for _ in range(options.repeats):
                measure_format(cluster.client, pool, table, format_name, times_s)
            print_times(format_name, times_s)


if __name__ == "__main__":
    main()
