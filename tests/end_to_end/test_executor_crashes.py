"""A crash counts against an input only if it repeats at one row."""

import asyncio
import os
import random
import signal
import time

import psutil
import pytest

import headrace as hr
from tests.support.measured_cluster import read_errors

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        yield cluster


def create_inputs(input_count):
    return hr.from_items([{"input_id": str(index), "index": index} for index in range(input_count)])


def create_frames(long_row_count):
    """Return ten short inputs, and the long input "10"."""
    return create_inputs(11).flat_map(
        lambda row: ({"frame": i} for i in range(long_row_count if row["index"] == 10 else 2))
    )


@pytest.mark.parametrize("is_transient", [True, False])
def test_async_crashes_count_only_at_the_same_row(run_pipeline, tmp_path, is_transient):
    async def embed(row):
        await asyncio.sleep(0.001)
        marker_path = tmp_path / str(row["frame"])
        if row["frame"] % 50 == 40 and not (is_transient and marker_path.exists()):
            marker_path.touch()
            os._exit(3)
        return row

    rows, errors = run_pipeline(create_frames(300).map(embed))

    assert (len(rows), list(errors)) == ((11, []) if is_transient else (10, ["10"]))
    assert all(entry["attempt_count"] < 50 for entry in errors.values())


@pytest.mark.parametrize("location", ["thread", "all_rows"])
def test_async_crash_beside_calls_in_random_order_needs_few_attempts(run_pipeline, location):
    def crash_process():
        time.sleep(0.01)
        os._exit(3)

    async def embed(row):
        await asyncio.sleep(random.uniform(0.02, 0.1))
        if row["is_invalid"] and location == "all_rows":
            os._exit(3)
        if row["frame"] == 100:
            await asyncio.to_thread(crash_process)
        return row

    def decode(row):
        for index in range(250 if row["index"] == 10 else 2):
            yield {"frame": index, "is_invalid": row["index"] == 10}

    rows, errors = run_pipeline(create_inputs(11).flat_map(decode).map(embed))

    assert (len(rows), list(errors)) == (10, ["10"])
    assert errors["10"]["attempt_count"] < 50


@pytest.mark.parametrize("error_type", ["ExecutorCrashed", "TimeoutError"])
def test_invalid_input_before_a_filter_without_matches_gets_an_entry(run_pipeline, error_type):
    def score_frame(row):
        if row["frame"] == 2:
            time.sleep(3600 * (error_type == "TimeoutError"))
            os._exit(3)
        return row

    _, errors = run_pipeline(create_frames(3).map(score_frame, timeout_s=2).filter(lambda _: False))

    assert {key: entry["error_type"] for key, entry in errors.items()} == {"10": error_type}


def test_cleanup_of_an_async_call_that_has_timed_out_is_not_interrupted(run_pipeline, tmp_path):
    start_path, cleanup_path = tmp_path / "started", tmp_path / "cleaned"

    async def call_service(row):
        if row["frame"] == 2 and not start_path.exists():
            start_path.touch()
            try:
                await asyncio.Event().wait()
            finally:
                await asyncio.sleep(0.3)
                cleanup_path.touch()
        return row

    _, errors = run_pipeline(create_frames(3).map(call_service, timeout_s=1))

    assert (errors, cleanup_path.exists()) == ({}, True)


def test_one_crash_of_an_idle_writer_does_not_fail_the_job(cluster, run_pipeline, tmp_path):
    worker_id, marker_path = cluster.process_ids[1], tmp_path / "crashed"

    def crash_writer(row):
        while not marker_path.exists():
            for process in psutil.Process(worker_id).children(recursive=True):
                if process.name() == "hr:write":
                    process.send_signal(signal.SIGUSR2)
                    marker_path.touch()
            time.sleep(0.5)
        return row

    rows, errors = run_pipeline(create_inputs(1).map(crash_writer))

    assert (list(rows), errors) == (["0"], {})


@pytest.mark.parametrize(
    "frames",
    [range(19, 200, 20), range(4, 12)],
    ids=str,
)
def test_unrelated_crashes_in_threads_of_an_async_stage_create_no_entry(tmp_path, frames):
    def embed(frame):
        time.sleep(0.01)
        if frame in frames and not (tmp_path / str(frame)).exists():
            (tmp_path / str(frame)).touch()
            os._exit(3)

    async def call_in_thread(row):
        await asyncio.to_thread(embed, row["frame"])
        return row

    pipeline = create_frames(200).map(call_in_thread, max_concurrency=2)
    pipeline.write_delta(tmp_path / "table").run(workers=1, memory="768MiB", cpus=1)

    assert read_errors(tmp_path / "table") == {}
