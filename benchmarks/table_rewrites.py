"""Time replacement, compaction, deletion and a wider column on a generated table of embeddings.

    python -m benchmarks.table_rewrites ROOT_URI [--address HOST:PORT] [--steps STEP...]
    python -m benchmarks.table_rewrites ROOT_URI --copy-shard INDEX COUNT

An input has 100 rows of 512 floats, which is 205 kB. Each worker needs `--resource model=1`. Every
job gets its manifest in a new random order. The second form measures the store's limit: run it on
all machines at once, and each downloads and uploads its share of the table's files.
"""

import argparse
import io
import json
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import headrace as hr
from headrace.storage.store import open_store
from headrace.table.delta.delta_log import FILE_COLUMNS, DeltaLog, load_snapshot
from headrace.table.delta.table_store import TableStore

ROW_COUNT = 100
STEPS = ["create", "change", "delete", "compact", "change", "reprocess", "widen"]


def decode(row):
    return [{"version": row["version"]}] * ROW_COUNT


class Model:
    def __init__(self, row_delay_s):
        self._row_delay_s = row_delay_s
        self._embeddings = np.random.default_rng(0).random((1024, 512), np.float32)

    def __call__(self, batch):
        row_count = len(batch["version"])
        time.sleep(self._row_delay_s * row_count)
        embeddings = self._embeddings.take(np.arange(row_count), 0, mode="wrap")
        return {"version": batch["version"], "embedding": embeddings}


class Benchmark:
    def __init__(self, options, client):
        self._options = options
        self._client = client
        self._store = open_store(options.root_uri)
        self._table_uri = f"{options.root_uri}/table"
        self._file_sizes = {}
        self._random = np.random.default_rng()
        self._ids, self._versions = np.arange(options.inputs), np.zeros(options.inputs, int)
        if "create" not in options.steps:
            self._ids, self._versions = np.load(io.BytesIO(self._store.read("state.npz"))).values()

    def run_step(self, step):
        old_files, old_bytes = self._list_live_files(), self._sum_written_bytes()
        input_count, end_s, start_s = 0, None, time.monotonic()
        if step == "compact":
            self._run_command("compact")
        elif step == "delete":
            indexes = self._random.choice(len(self._ids), self._options.deleted, replace=False)
            self._run_command(
                "delete", "--ids-from=-", text="\n".join(map(str, self._ids[indexes]))
            )
            self._ids, self._versions = (np.delete(a, indexes) for a in (self._ids, self._versions))
        else:
            input_count, end_s = self._run_job(step)
        elapsed_s = (end_s or time.monotonic()) - start_s
        files = self._list_live_files()
        affected_bytes = sum(file.size for path, file in old_files.items() if path not in files)
        written_bytes = self._sum_written_bytes() - old_bytes
        workers = self._client.get_cluster_status().workers
        result = {
            "step": step,
            "worker_count": len(workers),
            "elapsed_s": round(elapsed_s, 1),
            "model_s": round(input_count * self._options.input_s / len(workers), 1),
            "affected_mb": affected_bytes // 10**6,
            "written_mb": written_bytes // 10**6,
            "file_count": len(files),
            "worker_peak_mb": max(worker.peak_bytes for worker in workers) // 10**6,
        }
        self._check_table(files)
        np.savez(state := io.BytesIO(), self._ids, self._versions)
        self._store.put("state.npz", state.getvalue())
        print(json.dumps(result), flush=True)

    def _run_job(self, step):
        if step == "widen":  # The versions of an integer column are not those of a float column.
            self._ids = np.append(self._ids, self._ids[-1] + 1)
            self._versions, order = np.append(self._versions, 0.5), [-1]
        else:
            self._versions += self._random.random(len(self._ids)) < (0.2 if step == "change" else 1)
            order = self._random.permutation(len(self._ids))
        ids, sink = pa.array(self._ids[order]).cast(pa.string()), io.BytesIO()
        pq.write_table(pa.table({"id": ids, "uri": ids, "version": self._versions[order]}), sink)
        self._store.put("manifest.parquet", sink.getvalue())
        pipeline = (
            hr.read_manifest(f"{self._options.root_uri}/manifest.parquet", id_column="id")
            .flat_map(decode)
            .map_batches(
                Model,
                fn_constructor_args=(self._options.input_s / ROW_COUNT,),
                resources={"model": 1},
            )
            .write_delta(self._table_uri, on_change="keep")
        )
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self._client.submit(pipeline).wait, on_log=lambda record: None)
            ending = pool.submit(time.monotonic)
            # The final commit deletes the bundles that were committed in parts.
            while not wait([ending], 1).done:
                self._sum_written_bytes()
        return waiting.result().committed_count, ending.result()

    def _run_command(self, name, *arguments, text=""):
        command = [sys.executable, "-m", "headrace", name, self._table_uri, *arguments]
        if self._options.address:
            command.append(f"--address={self._options.address}")
        subprocess.run(command, input=text, text=True, check=True, stdout=subprocess.DEVNULL)

    def _list_live_files(self):
        log = DeltaLog(TableStore(self._table_uri), file_columns=[*FILE_COLUMNS, "add.stats"])
        log.refresh()
        return log.state.get_active_files()

    def _sum_written_bytes(self):
        """Return the size of all files that any call has seen, even if they are deleted now."""
        for info in self._store.list_objects("table/_data"):
            if info.path.endswith(".parquet"):
                self._file_sizes[info.path] = info.size_bytes
        return sum(self._file_sizes.values())

    def _check_table(self, files):
        """Check the table's number of rows, and the rows and versions in a sample of `files`."""

        def count_rows(path):
            with self._store.open_reader(f"table/{path}") as file:
                rows = pq.ParquetFile(file, pre_buffer=False).read(["input_id", "version"], False)
            return rows.group_by(["input_id", "version"]).aggregate([([], "count_all")])

        with ThreadPoolExecutor(32) as pool:
            rows = pa.concat_tables(
                pool.map(count_rows, self._random.permutation(list(files))[:16])
            )
        assert rows["count_all"].unique().to_pylist() == [ROW_COUNT]
        ids = rows["input_id"].cast(pa.int64()).to_numpy()
        indexes = self._ids.searchsorted(ids)
        assert np.array_equal(ids, self._ids[indexes])
        assert np.array_equal(rows["version"], self._versions[indexes])
        assert sum(file.row_count for file in files.values()) == ROW_COUNT * len(self._ids)


def copy_shard(root_uri, shard_index, shard_count):
    store = open_store(root_uri)
    files = load_snapshot(TableStore(f"{root_uri}/table")).get_active_files()
    paths = sorted(files, key=lambda path: files[path].size)[shard_index::shard_count]

    def copy_file(path):
        writer = store.open_writer(f"copies/{path}", Path(directory))
        with store.open_reader(f"table/{path}") as source, writer.local_path.open("wb") as file:
            shutil.copyfileobj(source, file, 4 << 20)
        writer.commit()

    start_s = time.monotonic()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(4) as pool:
        list(pool.map(copy_file, paths))
    size_mb = sum(files[path].size for path in paths) // 10**6
    print(json.dumps({"copied_mb": size_mb, "elapsed_s": round(time.monotonic() - start_s, 1)}))
    store.delete([f"copies/{path}" for path in paths])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_uri")
    parser.add_argument("--address", help="default: a local cluster, and commands without one")
    parser.add_argument("--workers", type=int, default=4, help="of the local cluster")
    parser.add_argument("--inputs", type=int, default=10_000)
    parser.add_argument("--deleted", type=int, default=400, help="inputs in the step delete")
    parser.add_argument("--input-s", type=float, default=0.005, help="the model's time per input")
    parser.add_argument("--steps", nargs="+", choices=sorted(set(STEPS)), default=STEPS)
    parser.add_argument("--copy-shard", nargs=2, type=int, metavar=("INDEX", "COUNT"))
    options = parser.parse_args()
    if options.copy_shard:
        copy_shard(options.root_uri, *options.copy_shard)
        return
    with ExitStack() as cleanup:
        if options.address:
            client = hr.Client(options.address)
        else:
            cluster = hr.LocalCluster(
                options.workers, memory="2GiB", cpus=1, resources={"model": 1}
            )
            client = cleanup.enter_context(cluster).client
        benchmark = Benchmark(options, client)
        for step in options.steps:
            benchmark.run_step(step)


if __name__ == "__main__":
    main()
