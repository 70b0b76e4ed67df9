"""A crash in a thread of an async stage is traced to one row before it counts."""

import asyncio
import os
import random
import time

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module", params=[1, 2], ids="{} workers".format)
def cluster(request):
    with hr.LocalCluster(request.param, memory="768MiB", cpus=2) as cluster:
        yield cluster


def build_pipeline(should_crash, *, has_row_indexes=True):
    """Return a pipeline of ten short inputs, and the input "10" with 120 rows."""

    def decode(row):
        yield from ({"frame": i} for i in range(120 if row["input_id"] == "10" else 2))

    def embed(frame):
        time.sleep(0.002)
        if should_crash(frame):
            os._exit(3)

    async def call_in_thread(row):
        await asyncio.sleep(random.uniform(0.002, 0.01))
        time.sleep(0.001)  # Most crashes thus happen during the step of another call.
        await asyncio.to_thread(embed, row["frame"])
        return row

    frames = hr.from_items([{"input_id": str(index)} for index in range(11)]).flat_map(decode)
    if not has_row_indexes:
        frames = frames.map_batches(lambda batch: batch)
    return frames.map(call_in_thread)


@pytest.mark.parametrize("has_row_indexes", [True, False])
def test_thread_crash_at_one_row_takes_few_attempts(run_pipeline, has_row_indexes):
    pipeline = build_pipeline(lambda frame: frame == 50, has_row_indexes=has_row_indexes)

    rows, errors = run_pipeline(pipeline)

    assert (len(rows), list(errors)) == (10, ["10"])
    assert errors["10"]["attempt_count"] < 50


def test_unrelated_thread_crashes_create_no_entry(run_pipeline, tmp_path):
    def should_crash(frame):
        path = tmp_path / str(frame)
        if is_due := frame % 20 == 19 and not path.exists():
            path.touch()
        return is_due

    rows, errors = run_pipeline(build_pipeline(should_crash))

    assert (len(rows["10"]), errors) == (120, {})
