"""`read_results`, `store_files`, `drop_similar_frames` and `schema=` under faults."""

import dataclasses
import hashlib
import os
import time

import numpy as np
import pyarrow as pa
import pytest

import headrace as hr
from headrace.storage.store import open_store
from headrace.table.maintenance.compaction import compact_table
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_stages import Embedder


def build_decoded_rows(cluster):
    pipeline = cluster.build_pipeline()
    return dataclasses.replace(pipeline, stages=pipeline.stages[:2], table_uri=None)


def add_model(rows):
    return rows.map_batches(Embedder, name="embed", resources={"model": 1})


def start_job(cluster, rows):
    cluster.start_nodes()
    cluster.job = cluster.client.submit(rows.write_delta(cluster.table_uri))
    cluster.wait_for_progress()


def restart_node(cluster, role):
    (cluster.workers[0] if role == "worker" else cluster.coordinator).kill_processes()
    cluster.start_nodes()


@pytest.mark.slow
@pytest.mark.parametrize("role", ["worker", pytest.param("coordinator", marks=pytest.mark.slow)])
def test_second_job_reads_one_snapshot_although_its_source_changes(create_cluster, role):
    cluster = create_cluster(input_count=300)
    cluster.add_workers(2)
    cluster.start_nodes()
    source_uri = f"{cluster.directory}/output/frames"
    cluster.client.submit(build_decoded_rows(cluster).write_delta(source_uri)).wait(TIMEOUT_S)
    start_job(cluster, add_model(hr.read_results(source_uri)))

    hr.delete_inputs(source_uri, range(0, 300, 2))
    compact_table(source_uri)
    restart_node(cluster, role)
    cluster.finish_job()

    job = cluster.client.submit(
        add_model(hr.read_results(source_uri)).write_delta(cluster.table_uri)
    )
    cluster.wait_until(
        lambda: (status := job.get_status()).pending_rewrite_count or status.has_ended
    )
    restart_node(cluster, role)
    assert job.wait(TIMEOUT_S).committed_count == 0
    input_ids = hr.read_outputs(cluster.table_uri, range(300))["input_id"].to_pylist()
    expected_indexes = [i for i in range(1, 300, 2) for _ in range(cluster.row_counts[i])]
    assert sorted(map(int, input_ids)) == expected_indexes


def build_content(checksum):
    return str(checksum).encode() * 100


@pytest.mark.slow
def test_each_stored_file_exists_once_after_an_outage_lost_replies_and_a_crash(
    create_cluster, s3_uri, store_proxy
):
    cluster = create_cluster(input_count=100, s3_uri=s3_uri, store_endpoint=store_proxy.endpoint)
    cluster.add_workers(2)
    rows = add_model(build_decoded_rows(cluster))
    rows = rows.map(lambda row: row | {"file": build_content(row["checksum"])})
    store_proxy.lose_write_replies(20, "/files/")
    start_job(cluster, rows.store_files("file", f"{s3_uri}/files"))

    store_proxy.is_down = True
    cluster.wait_until(lambda: store_proxy.fault_counts["dropped"] >= 20)
    restart_node(cluster, "worker")
    store_proxy.is_down = False
    cluster.finish_job()

    store, expected_names = open_store(f"{s3_uri}/files"), []
    for row in hr.read_outputs(cluster.table_uri, range(100)).to_pylist():
        content = build_content(row["checksum"])
        expected_names.append(name := row["file"].removeprefix(f"{s3_uri}/files/"))
        assert name.split("/")[2:] == [hashlib.sha256(content).hexdigest()]
        assert store.read(name) == content
    assert [info.path for info in store.list_objects()] == sorted(expected_names)
    assert store_proxy.fault_counts["lost_reply"] == 20


def add_static_frames(row):
    """Follow each frame with two similar ones, whose checksums would be wrong."""
    level = 200 * (row["frame"][0] % 2)
    for offset in range(3):
        yield row | {"frame": row["frame"] + offset, "picture": np.uint8([level + offset])}


def test_similar_frames_are_dropped_in_order_across_workers_that_crash(create_cluster):
    cluster = create_cluster(input_count=200)
    cluster.add_workers(2)
    rows = build_decoded_rows(cluster).flat_map(add_static_frames).map_batches(lambda batch: batch)
    start_job(cluster, add_model(rows.drop_similar_frames(0.1, "picture")))

    restart_node(cluster, "worker")

    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_declared_vector_length_holds_across_crashes(create_cluster, role):
    cluster = create_cluster(input_count=1)
    cluster.add_workers(2)
    cluster.start_nodes()
    table_uri = f"{cluster.directory}/output/vectors"
    schema = pa.schema({"vector": pa.list_(pa.float64(), 4)})
    restart_path = f"{cluster.directory}/restarted"

    def build_rows(row):
        time.sleep(0.01)
        while int(row["input_id"]) == 998 and not os.path.exists(restart_path):
            time.sleep(0.1)
        last_length = 3 if int(row["input_id"]) % 50 == 49 else 4
        return [{"vector": np.ones(4)}, {"vector": np.ones(last_length)}]

    def submit_job(input_count, **options):
        rows = hr.from_items({"input_id": i} for i in range(input_count)).flat_map(build_rows)
        return cluster.client.submit(rows.write_delta(table_uri, on_change="keep", **options))

    def declare_schema_with_crash(input_count):
        cluster.wait_for_worker_count(2)
        for worker in cluster.workers:
            worker.pause_processes()
        job = submit_job(input_count, schema=schema)
        cluster.wait_until(lambda: job.get_status().pending_rewrite_count)
        restart_node(cluster, role)
        for worker in cluster.workers:
            worker.resume_processes()
        job.wait(TIMEOUT_S)

    submit_job(50).wait(TIMEOUT_S)
    with pytest.raises(hr.JobFailedError, match=r"input '49' .* array of length 3"):
        declare_schema_with_crash(49)
    hr.delete_inputs(table_uri, [49])
    declare_schema_with_crash(49)

    job = submit_job(1000)
    cluster.wait_until(lambda: job.get_status().committed_count)
    assert not job.get_status().has_ended
    restart_node(cluster, role)
    os.mkdir(restart_path)

    assert job.wait(TIMEOUT_S).error_count == 20
    rows = hr.read_outputs(table_uri, range(1000)).to_pylist()
    expected_rows = [(index, [1] * 4) for index in range(1000) if index % 50 != 49] * 2
    assert sorted((int(row["input_id"]), row["vector"]) for row in rows) == sorted(expected_rows)
