"""Inputs that hang in an async stage."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import headrace as hr

TIMEOUT_S = 16


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is repeated in place")
def test_call_that_always_hangs_runs_at_most_once_in_each_attempt(tmp_path):
    async def call_service(row):
        if row["is_hanging"]:
            with (tmp_path / "calls").open("a") as file:
                file.write("x")
            await asyncio.sleep(9999)
        return row

    rows = hr.from_items(range(8)).flat_map(
        lambda row: [{"is_hanging": row["item"] == index == 7} for index in range(20)]
    )
    rows = rows.map(call_service, timeout_s=TIMEOUT_S)

    with hr.LocalCluster(memory="512MiB", cpus=2) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=0.5))
        job.wait(220)

    # The first attempt, the confirming one, and a retry that may have started.
    assert (tmp_path / "calls").stat().st_size <= 3


@pytest.mark.slow
@pytest.mark.xfail(
    reason="each call is repeated in place",
    raises=TimeoutError,
    strict=False,  # The order of the timeouts depends on timing.
)
def test_job_with_many_async_hangs_ends_within_a_timeout_and_a_minute(tmp_path):
    timeout_s = 20  # Longer than the threshold of a stall. With 3 s the job ends in time.

    def generate_rows(row):
        return [{"is_hanging": 200 <= row["item"] < 300 and index == 11} for index in range(20)]

    async def call_service(row):
        await asyncio.sleep(9999 if row["is_hanging"] else 0.001)
        return row

    rows = hr.from_items(range(400)).flat_map(generate_rows).map(call_service, timeout_s=timeout_s)

    with hr.LocalCluster(memory="512MiB", cpus=2) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=0.5))

        # The valid inputs take under 10 s.
        assert job.wait(timeout_s + 70).error_count == 100


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True,
    raises=(TimeoutError, hr.JobFailedError),
    reason="hung functions keep their threads",
)
def test_hangs_in_a_thread_pool_of_the_stage_block_no_valid_input(tmp_path):
    class Caller:
        def __init__(self):
            self.pool = ThreadPoolExecutor(2)

        async def __call__(self, row):
            duration_s = 9999 if row["item"] % 2 else 0
            await asyncio.get_running_loop().run_in_executor(self.pool, time.sleep, duration_s)
            return row

    rows = hr.from_items(range(200)).map(Caller, timeout_s=2)

    with hr.LocalCluster(memory="512MiB", cpus=2) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=0.6))

        assert job.wait(30).error_count == 100
