"""`async def` in map and flat_map."""

import asyncio
import os
import time

import numpy as np
import pytest

import headrace as hr


def read_numbers(input_count, rows_per_input):
    items = [
        {"input_id": str(index), "start": index * rows_per_input} for index in range(input_count)
    ]
    return hr.from_items(items).flat_map(
        lambda row: ({"n": row["start"] + offset} for offset in range(rows_per_input))
    )


async def yield_copies(row):
    for _ in range(row["n"] % 3):
        await asyncio.sleep(row["n"] % 7 / 1000)
        yield row


async def return_copies(row):
    await asyncio.sleep(row["n"] % 7 / 1000)
    return [row] * (row["n"] % 3)


@pytest.mark.parametrize("function", [yield_copies, return_copies])
def test_rows_keep_their_order_although_calls_finish_in_any_order(function, run_pipeline):
    rows, errors = run_pipeline(read_numbers(5, 60).flat_map(function))

    numbers = {str(index): range(60 * index, 60 * index + 60) for index in range(5)}
    expected_rows = {key: [{"n": n} for n in numbers[key] for _ in range(n % 3)] for key in numbers}
    assert (rows, errors) == (expected_rows, {})


def test_calls_overlap_up_to_max_concurrency_on_the_whole_cluster(run_pipeline):
    class Service:
        def __init__(self):
            self.loop = asyncio.get_running_loop()
            self.buffer = np.zeros(1)

        async def __call__(self, row):
            start_s = time.monotonic()
            await asyncio.sleep(0.1)
            self.buffer[0] = row["n"]
            return {"n": self.buffer, "span": [start_s, time.monotonic()], "pid": os.getpid()}

    rows, errors = run_pipeline(
        read_numbers(30, 10).map(Service, max_concurrency=40), volatile_columns=["span", "pid"]
    )

    calls = [row for index in range(30) for row in rows[str(index)]]
    assert ([call["n"] for call in calls], errors) == ([[n] for n in range(300)], {})
    spans = np.array([call["span"] for call in calls])
    counts = [((spans[:, 0] <= start_s) & (start_s < spans[:, 1])).sum() for start_s, _ in spans]
    assert 10 < max(counts) <= 40


@pytest.mark.slow
def test_error_and_timeout_fail_only_their_inputs(run_pipeline):
    async def call_service(row):
        await asyncio.sleep(3600 if row["n"] == 25 else 0.01)
        if row["n"] == 45:
            raise ValueError("the service rejects this row")
        return row

    rows, errors = run_pipeline(read_numbers(60, 1).map(call_service, timeout_s=0.5))

    error_types = {key: error["error_type"] for key, error in errors.items()}
    assert error_types == {"25": "TimeoutError", "45": "ValueError"}
    assert len(rows) == 58


def test_throttled_call_is_repeated_without_repeating_its_input(run_pipeline, tmp_path):
    async def call_service(row):
        await asyncio.sleep(0.01)
        number = row.pop("n")
        with (tmp_path / str(number)).open("a") as file:
            is_throttled = number % 20 == 19 and file.tell() < 2
            file.write("x")
        if is_throttled:
            raise ConnectionError("429 Too Many Requests")
        return {"n": number}

    rows, errors = run_pipeline(read_numbers(1, 200).map(call_service, max_concurrency=10))

    assert (rows, errors) == ({"0": [{"n": n} for n in range(200)]}, {})
