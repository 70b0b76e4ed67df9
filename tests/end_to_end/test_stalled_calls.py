"""Calls that block until all other inputs are committed, and then return valid rows."""

import asyncio
import contextlib
import os
import threading
import time

import deltalake
import pytest

import headrace as hr
from tests.support.http_server import LoopbackServer

pytestmark = pytest.mark.slow

TIMEOUT_S = 120


def build_items(input_count, blocked_numbers):
    return [
        {"input_id": str(number), "number": number, "is_blocked": number in blocked_numbers}
        for number in range(input_count)
    ]


def run_blocked_job(pipeline, items, tmp_path):
    """Create the file `release` once only blocked inputs remain, and check every row."""
    free_count = sum(not item["is_blocked"] for item in items)

    def release_calls(status):
        if status.committed_count >= free_count:
            (tmp_path / "release").touch()

    pipeline = pipeline.write_delta(tmp_path / "table")
    with hr.LocalCluster(1, memory="1GiB", cpus=1, resources={"model": 1}) as cluster:
        status = cluster.client.submit(pipeline).wait(TIMEOUT_S, on_status=release_calls)

    table = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    actual_rows = sorted((row["number"], row["input_id"]) for row in table.to_pylist())
    assert actual_rows == [(item["number"], item["input_id"]) for item in items]
    assert status.error_count == 0
    assert status.peak_memory_share <= 1


@pytest.mark.parametrize("is_spinning", [False, True], ids=["sleeping", "spinning"])
def test_more_blocked_calls_than_executors_delay_no_other_input(is_spinning, tmp_path):
    items, release_path = build_items(200, range(20, 200, 18)), str(tmp_path / "release")

    def wait_for_release(row):
        while row["is_blocked"] and not os.path.exists(release_path):
            if not is_spinning:
                time.sleep(0.2)
        return row

    run_blocked_job(hr.from_items(items).map(wait_for_release), items, tmp_path)


def test_blocked_batch_passes_its_slot_to_a_spare_model(tmp_path):
    items, release_path = build_items(200, [100]), str(tmp_path / "release")

    class Model:
        def __call__(self, batch):
            while batch["is_blocked"].any() and not os.path.exists(release_path):
                time.sleep(0.2)
            return batch

    pipeline = hr.from_items(items).map_batches(Model, resources={"model": 1})
    run_blocked_job(pipeline, items, tmp_path)


def test_more_blocked_async_calls_than_their_limit_delay_no_other_input(tmp_path):
    items, release_path = build_items(3000, range(5, 3000, 10)), str(tmp_path / "release")

    async def wait_for_release(row):
        while row["is_blocked"] and not os.access(release_path, os.F_OK):
            await asyncio.sleep(0.5)
        return row

    run_blocked_job(hr.from_items(items).map(wait_for_release), items, tmp_path)


def test_blocked_fetches_delay_no_other_input(tmp_path):
    items, is_closed = build_items(1000, range(5, 1000, 20)), threading.Event()

    def serve_object(request):
        is_blocked = items[int(request.path[1:])]["is_blocked"]
        while is_blocked and not ((tmp_path / "release").exists() or is_closed.wait(0.2)):
            pass
        with contextlib.suppress(OSError):
            request.send_body(b"object")

    with contextlib.closing(LoopbackServer(serve_object)) as server:
        rows = [item | {"uri": f"{server.endpoint}/{item['number']}"} for item in items]
        try:
            run_blocked_job(hr.from_items(rows).fetch(), items, tmp_path)
        finally:
            is_closed.set()
