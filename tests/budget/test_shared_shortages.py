"""Memory that concurrent calls, other executors or earlier calls hold gives no input an entry."""

import asyncio
import mmap
import time

import numpy as np
import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.measured_cluster import open_dataset, read_errors

pytestmark = pytest.mark.slow


def create_rows(row_counts):
    items = [{"input_id": str(index), "row_count": n} for index, n in enumerate(row_counts)]
    return hr.from_items(items).flat_map(
        lambda row: (
            {"index": index, "row_count": row["row_count"]} for index in range(row["row_count"])
        )
    )


def assert_outputs(table_path, expected_row_count):
    assert read_errors(table_path) == {}
    assert open_dataset(table_path).count_rows() == expected_row_count


@pytest.mark.parametrize(("row_count", "size_mib"), [(60, 60), (6, 260)], ids=["many", "two"])
def test_async_calls_that_fit_only_in_turn(run_job, start_cluster, table_path, row_count, size_mib):
    async def hold_buffer(row):
        buffer = np.empty(size_mib * MIB if row["row_count"] > 1 else 1, "uint8")
        await asyncio.sleep(0.1)
        return {"size_bytes": buffer.size}

    run_job(create_rows([1] * 5 + [row_count]).map(hold_buffer), start_cluster(640 * MIB))

    assert_outputs(table_path, 5 + row_count)


def test_async_call_that_does_not_fit_alone_gets_an_entry(run_job, start_cluster, table_path):
    async def hold_buffers(row):
        buffers = []
        for _ in range(40 if row["row_count"] > 1 else 0):
            buffers.append(np.empty(20 * MIB, "uint8"))
            await asyncio.sleep(0)
        return {"buffer_count": len(buffers)}

    run_job(create_rows([1] * 5 + [20]).map(hold_buffers), start_cluster(512 * MIB))

    errors = read_errors(table_path)
    assert {key: entry.error_type for key, entry in errors.items()} == {"5": "MemoryBudgetExceeded"}


@pytest.mark.parametrize(("buffer_count", "expected_ids"), [(2, []), (30, ["5"])])
def test_large_rows_at_the_end_of_a_long_async_input(
    run_job, start_cluster, table_path, buffer_count, expected_ids
):
    async def caption_frame(row):
        count = buffer_count * (row["index"] >= 590)
        buffers = [np.empty(100 * MIB, "uint8") for _ in range(count)]
        await asyncio.sleep(0.01)
        return {"buffer_count": len(buffers)}

    run_job(create_rows([1] * 5 + [600]).map(caption_frame), start_cluster(640 * MIB))

    assert list(read_errors(table_path)) == expected_ids


def test_executors_with_rows_of_one_input_that_fit_only_in_turn(run_job, start_cluster, table_path):
    def decode_scene(row):
        size_bytes = (180 if row["row_count"] > 2 else 1) * MIB
        buffers = [np.empty(size_bytes, "uint8")]
        for index in range(10):
            time.sleep(0.05)
            yield {"index": index}
        buffers.append(np.empty(size_bytes, "uint8"))

    pipeline = create_rows([2] * 10 + [24]).flat_map(decode_scene, resources={"model": 1})

    run_job(pipeline, start_cluster(700 * MIB, slot_count=4, cpus=4))

    assert_outputs(table_path, 10 * 44)


def test_leak_in_a_stage_that_is_fused_with_a_generator(run_job, start_cluster, table_path):
    class Detector:
        def __init__(self):
            self.leaked = []

        def __call__(self, row):
            self.leaked.append(np.ones(MIB, "uint8"))
            time.sleep(0.002)
            return row

    run_job(create_rows([10] * 5 + [600] * 2).map(Detector), start_cluster(512 * MIB))

    assert_outputs(table_path, 1250)


def test_leak_of_shared_mappings(run_job, start_cluster, table_path):
    class Stage:
        def __init__(self):
            self.leaked = []

        def __call__(self, row):
            time.sleep(0.35)  # Each task has one input.
            self.leaked.append(mmap.mmap(-1, 60 * MIB))
            return {"size_bytes": np.empty(100 * MIB, "uint8").size}

    run_job(hr.from_items(range(20)).map(Stage), start_cluster(512 * MIB, cpus=1))

    assert_outputs(table_path, 20)
