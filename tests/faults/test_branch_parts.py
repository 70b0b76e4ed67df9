"""A long input with two tables. A retry computes, for each table, only the parts that it lacks."""

import os

import numpy as np
import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import list_parts
from tests.support.fault_cluster import FINAL_ROW_DELAY_S, TIMEOUT_S
from tests.support.fault_stages import Embedder, read_clock
from tests.support.media_files import encode_audio
from tests.support.split_stages import count_up, prepare_for_embedder, split_range
from tests.support.table_jobs import read_columns

pytestmark = pytest.mark.slow

ROW_COUNT = 4000


def build_source(kind, path):
    if kind == "split":
        items = [{"input_id": "long", "start": 0, "stop": ROW_COUNT}]
        return hr.from_items(items).flat_map(count_up, split=split_range)
    noise = np.random.default_rng(0).uniform(-0.5, 0.5, (1, ROW_COUNT * 2205))
    path.write_bytes(encode_audio(noise.astype(np.float32), 22050, "adts", "aac"))
    files = hr.from_items([{"input_id": "long", "uri": str(path)}]).fetch(mode="file")
    return files.decode_audio(window_s=0.1)


def record_row(row, log_path):
    descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"%d\n" % row["input_index"])
    os.close(descriptor)
    return {"checksum": int(row["frame"][0])}


def list_complete_parts(store):
    parts = [item for item in list_parts(store) if item.is_complete]
    return sorted(parts, key=lambda item: item.part.start)


def list_model_rows(cluster, start_s):
    calls = [call for call in cluster.read_calls("embed") if call.start_s > start_s]
    return {index for call in calls for index in call.input_indexes}


@pytest.mark.parametrize(("kind", "rows_per_unit"), [("split", 10), ("audio", 1)])
def test_table_keeps_its_parts_beside_a_branch_with_an_ordered_stage(cluster, kind, rows_per_unit):
    rows = build_source(kind, cluster.directory / "recording").map(prepare_for_embedder)
    checksums = [int(row["frame"][0]) for row in rows.take(2 * ROW_COUNT)]
    uris = [f"{cluster.table_uri}-{name}" for name in "ab"]
    pipeline = hr.combine(
        rows.map_batches(Embedder, name="embed", resources={"model": 1}).write_delta(uris[0]),
        rows.flat_map_groups(
            lambda group: [{"checksums": [int(row["frame"][0]) for row in group]}]
        ).write_delta(uris[1]),
    )
    cluster.add_workers(1)
    cluster.start_nodes()
    job = cluster.client.submit(pipeline)
    parts = cluster.wait_until(lambda: list_complete_parts(TableStore(uris[0])))
    assert list_parts(TableStore(uris[1])) == []

    cluster.workers[0].kill_processes()
    cluster.coordinator.kill_processes()
    start_s = read_clock()
    cluster.workers[0].set_row_delay(FINAL_ROW_DELAY_S)
    cluster.start_nodes()
    job.wait(TIMEOUT_S)

    assert read_columns(uris[0], ["row_index", "checksum"]) == list(enumerate(checksums))
    assert read_columns(uris[1], ["checksums"]) == [(checksums,)]
    units = {index // rows_per_unit for index in list_model_rows(cluster, start_s)}
    assert all(units.isdisjoint(range(item.part.start, item.part.stop)) for item in parts)


@pytest.mark.parametrize(("kind", "rows_per_unit"), [("split", 10), ("audio", 1)])
@pytest.mark.parametrize("damaged_index", [0, 1])
def test_retry_uses_the_different_parts_of_each_table(cluster, kind, rows_per_unit, damaged_index):
    rows = build_source(kind, cluster.directory / "recording").map(prepare_for_embedder)
    expected_rows = list(enumerate(int(row["frame"][0]) for row in rows.take(2 * ROW_COUNT)))
    uris, log_path = [f"{cluster.table_uri}-{name}" for name in "ab"], cluster.directory / "log"
    stores = list(map(TableStore, uris))
    pipeline = hr.combine(
        rows.map_batches(Embedder, name="embed", resources={"model": 1}).write_delta(uris[0]),
        rows.map(record_row, fn_args=[str(log_path)]).write_delta(uris[1]),
    )

    cluster.add_workers(1)
    cluster.start_nodes()
    job = cluster.client.submit(pipeline)
    cluster.wait_until(lambda: all(len(list_complete_parts(store)) > 1 for store in stores))
    parts = list(map(list_complete_parts, stores))
    cluster.workers[0].kill_processes()
    cluster.coordinator.kill_processes()
    stores[damaged_index].delete([parts[damaged_index].pop(0).path])
    log_path.unlink()
    start_s = read_clock()
    cluster.workers[0].set_row_delay(FINAL_ROW_DELAY_S)
    cluster.start_nodes()
    job.wait(TIMEOUT_S)

    computed_rows = [list_model_rows(cluster, start_s), set(map(int, log_path.read_text().split()))]
    for uri, store, items, indexes in zip(uris, stores, parts, computed_rows, strict=True):
        assert read_columns(uri, ["row_index", "checksum"]) == expected_rows
        assert list_parts(store) == []
        units = {index // rows_per_unit for index in indexes}
        assert all(units.isdisjoint(range(item.part.start, item.part.stop)) for item in items)
    assert [0 in indexes for indexes in computed_rows] == [i == damaged_index for i in range(2)]
