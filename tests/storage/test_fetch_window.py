"""Congestion control of remote fetches."""

import asyncio
import math

import pytest

from headrace.storage.fetch.window import CONGESTED_CONCURRENCY, INITIAL_CONCURRENCY, RequestWindow
from headrace.units import GIB


def count_open_requests(latencies_s, backlog_count=1000):
    """Answer one request per latency, then submit many more and count those that get a slot."""

    async def run_requests():
        window, responses, tasks = RequestWindow(GIB), asyncio.Queue(), []

        async def send_request():
            async with window.hold_slot():
                responses.put_nowait(response := asyncio.Future())
                window.record_latency(*await response)
                window.record_size(1)

        async def submit_requests(count):
            tasks.extend(asyncio.create_task(send_request()) for _ in range(count))
            for _ in range(10):
                await asyncio.sleep(0)

        await submit_requests(backlog_count)
        for index, latency_s in enumerate(latencies_s):
            responses.get_nowait().set_result((latency_s, index / 100))
            await submit_requests(1)
        await submit_requests(1000)
        return responses.qsize()

    return asyncio.run(run_requests())


@pytest.mark.parametrize("latency_s", [0.01, 3.0])
def test_window_grows_at_any_constant_latency(latency_s):
    assert count_open_requests([latency_s] * 200) == 512


@pytest.mark.parametrize("latency_s", [1.5, math.inf])
def test_window_shrinks_under_congestion_and_recovers(latency_s):
    latencies_s = [0.01] * 20 + [latency_s] * 200
    assert count_open_requests(latencies_s) == CONGESTED_CONCURRENCY
    assert count_open_requests(latencies_s + [0.01] * 8) == CONGESTED_CONCURRENCY + 2
    assert count_open_requests(latencies_s + [0.01] * 700) == 512


def test_window_does_not_grow_while_it_is_unused():
    assert count_open_requests([0.01] * 200, backlog_count=2) == INITIAL_CONCURRENCY
