"""The rows of an input that only the largest worker fits are not given to smaller ones again."""

import os
import time

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.measured_cluster import open_dataset, read_errors

ROW_COUNT = 100


@pytest.mark.slow
@pytest.mark.parametrize("large_stages", [None, "embed"], ids=["holder", "embed_only"])
def test_input_that_fits_only_the_largest_worker_is_committed(cluster, large_stages):
    def decode(row):
        for index in range(ROW_COUNT):
            yield {"index": index, "size_mib": row["size_mib"]}

    def embed(batch):
        for size_mib in batch["size_mib"]:
            np.empty(int(size_mib) * MIB, "uint8")
            time.sleep(0.01)
        return {"index": batch["index"]}

    cluster.add_worker(large_stages, memory="1500MiB")
    for _ in range(2):
        cluster.add_worker(memory="512MiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(3)
    sizes_mib = [1, 600, 1, 1, 3000, 1, 600, 1]
    items = [{"input_id": str(i), "size_mib": size} for i, size in enumerate(sizes_mib)]
    table_path = cluster.directory / "unequal"
    pipeline = hr.from_items(items).flat_map(decode).map_batches(embed)

    cluster.client.submit(pipeline.write_delta(table_path)).wait()

    errors = read_errors(table_path)
    assert errors.keys() == {"4"}
    assert "budget of 1.5 GiB" in errors["4"].message
    assert open_dataset(table_path).count_rows() == 7 * ROW_COUNT


@pytest.mark.slow
@pytest.mark.parametrize("part_count", [1, 20])
def test_rows_leave_their_executor_before_a_fused_ordered_stage(cluster, part_count):
    def split_clip(row):
        yield from (row | {"part": index} for index in range(part_count))

    class Decoder:
        def __call__(self, row):
            np.empty(row["size_mib"] * MIB, "uint8")
            start = row.get("part", 0) * ROW_COUNT
            yield from ({"index": index} for index in range(start, start + ROW_COUNT))

    def number_rows(rows):
        yield from (row | {"rank": rank} for rank, row in enumerate(rows))

    cluster.add_worker("Decoder", memory="1500MiB")
    cluster.add_worker(memory="512MiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    items = [{"input_id": str(i), "size_mib": size} for i, size in enumerate([1, 600, 3000, 1] * 3)]
    table_path = cluster.directory / "ordered"
    pipeline = hr.from_items(items).map(lambda row: row)
    pipeline = (pipeline.flat_map(split_clip) if part_count > 1 else pipeline).flat_map(Decoder)

    cluster.client.submit(pipeline.flat_map_groups(number_rows).write_delta(table_path)).wait()

    assert read_errors(table_path).keys() == {"2", "6", "10"}
    table = open_dataset(table_path).to_table()
    assert (table.num_rows, table["rank"]) == (9 * part_count * ROW_COUNT, table["index"])


@pytest.mark.slow
def test_row_that_a_remote_writer_can_receive_but_not_copy_gets_an_entry(cluster):
    def embed(row):
        return {"data": os.urandom(200 * MIB if row["input_id"] == "20" else 10)}

    cluster.add_worker("embed", memory="2GiB")
    cluster.add_worker("write", memory="512MiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    table_path = cluster.directory / "large_row"
    pipeline = hr.from_items([{"input_id": str(index)} for index in range(30)]).map(embed)

    cluster.client.submit(pipeline.write_delta(table_path)).wait(120)

    assert read_errors(table_path).keys() == {"20"}
    assert open_dataset(table_path).count_rows() == 29


@pytest.mark.slow
@pytest.mark.xfail(reason="such an executor is never split", strict=True, raises=AssertionError)
@pytest.mark.parametrize("has_later_group", [False, True])
def test_rows_leave_their_executor_after_a_reordered_stage(cluster, has_later_group):
    def decode(row):
        yield from (row | {"index": index} for index in range(ROW_COUNT))

    def number_rows(rows):
        yield from (row | {"rank": rank} for rank, row in enumerate(rows))

    def embed(row):
        np.empty(int(row["size_mib"]) * MIB, "uint8")
        return {"index": row["index"], "rank": row["rank"]}

    cluster.add_worker("embed", memory="1500MiB")
    cluster.add_worker(memory="512MiB")
    cluster.start_nodes()
    cluster.wait_for_worker_count(2)
    items = [{"input_id": str(i), "size_mib": size} for i, size in enumerate([1, 600, 3000, 1] * 3)]
    table_path = cluster.directory / "reordered"
    pipeline = hr.from_items(items).flat_map(decode).map_batches(lambda batch: batch)
    pipeline = pipeline.flat_map_groups(number_rows).map(embed)
    if has_later_group:
        pipeline = pipeline.flat_map_groups(number_rows, name="renumber")

    cluster.client.submit(pipeline.write_delta(table_path)).wait()

    assert read_errors(table_path).keys() == {"2", "6", "10"}
    table = open_dataset(table_path).to_table()
    assert (table.num_rows, table["rank"]) == (9 * ROW_COUNT, table["index"])
