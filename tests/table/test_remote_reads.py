"""How many round trips and bytes the readers of a table in a bucket need."""

import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import headrace as hr
from headrace.storage.backends import object_store
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.delta.table_store import TableStore
from headrace.table.reading.data_files import iterate_row_runs, open_ahead, open_file


def build_file(input_ids, value_bytes):
    values = [np.random.bytes(value_bytes) for _ in input_ids]
    rows = pa.table({"input_id": input_ids, "row_index": [0] * len(input_ids), "value": values})
    pq.write_table(rows, sink := pa.BufferOutputStream(), row_group_size=1)
    return sink.getvalue().to_pybytes()


def require_concurrent_reads(monkeypatch, count):
    barrier = threading.Barrier(count, timeout=60)
    read_range = object_store._ObjectVersion.read_range

    def read_together(*arguments):
        barrier.wait()
        return read_range(*arguments)

    monkeypatch.setattr(object_store._ObjectVersion, "read_range", read_together)


def test_ids_of_all_row_groups_are_requested_together(s3_uri, monkeypatch):
    store, input_ids = TableStore(s3_uri), list("abcdefgh")
    store.put("file", build_file(input_ids, 400_000))

    with open_file(store, "file") as file:
        require_concurrent_reads(monkeypatch, len(input_ids))
        runs = list(iterate_row_runs(file))

    assert [text for run in runs for text in run.input_ids.to_pylist()] == input_ids


def test_small_files_are_requested_together_and_fail_in_order(s3_uri, monkeypatch):
    store, paths = TableStore(s3_uri), list("abcd")
    for path in paths:
        store.put(path, build_file([path], 100_000))
    require_concurrent_reads(monkeypatch, len(paths))
    input_ids = []

    with pytest.raises(ObjectNotFoundError):
        for path, opener in open_ahead(store, [*paths, "missing"]):
            with open_file(store, path, opener=opener) as file:
                input_ids += file.read(use_threads=False)["input_id"].to_pylist()

    assert input_ids == paths


@pytest.mark.integration
def test_job_reads_the_results_in_a_bucket_through_the_cache(s3_uri, tmp_path):
    def build_values(row):
        return {"value": np.random.default_rng(row["item"]).random(50_000)}

    def check_values(row):
        expected = build_values({"item": int(row["input_id"])})["value"]
        return {"is_equal": bool((row["value"] == expected).all())}

    with hr.LocalCluster(memory="1GiB", cpus=2) as cluster:
        values = hr.from_items(range(100)).map(build_values)
        cluster.client.submit(values.write_delta(f"{s3_uri}/values")).wait()
        checks = hr.read_results(f"{s3_uri}/values").map(check_values)
        cluster.client.submit(checks.write_delta(tmp_path)).wait()

    rows = hr.read_outputs(tmp_path, list(map(str, range(100))))
    assert rows["is_equal"].to_pylist() == [True] * 100
