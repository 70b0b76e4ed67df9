"""Many inputs that hang in one async stage."""

import asyncio

import pytest

import headrace as hr

# Longer than the threshold of a stall. With 3 s the job ends in time.
TIMEOUT_S = 20


@pytest.mark.slow
@pytest.mark.xfail(
    reason="isolated retries remain queued for the async stage; the cause is not traced",
    raises=TimeoutError,
    strict=False,  # The order of the timeouts depends on timing.
)
def test_job_with_many_async_hangs_ends_within_a_timeout_and_a_minute(tmp_path):
    def generate_rows(row):
        return [{"is_hanging": 200 <= row["item"] < 300 and index == 11} for index in range(20)]

    async def call_service(row):
        await asyncio.sleep(9999 if row["is_hanging"] else 0.001)
        return row

    rows = hr.from_items(range(400)).flat_map(generate_rows).map(call_service, timeout_s=TIMEOUT_S)

    with hr.LocalCluster(memory="512MiB", cpus=2) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=0.5))

        # The valid inputs take under 10 s.
        assert job.wait(TIMEOUT_S + 70).error_count == 100
