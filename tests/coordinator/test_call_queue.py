"""A burst of messages delays other callbacks of the event loop by one time slice."""

import asyncio
from functools import partial

from headrace.coordinator.runtime import call_queue
from headrace.coordinator.runtime.call_queue import CallQueue


async def run_burst():
    queue, names = CallQueue(), []
    for name in "abc":
        queue.add_call(partial(names.append, name))
    asyncio.get_running_loop().call_soon(names.append, "keepalive")
    await queue.wait_for_calls()
    return names


def test_other_callbacks_run_between_time_slices(monkeypatch):
    monkeypatch.setattr(call_queue, "TIME_SLICE_S", 0.0)

    assert asyncio.run(run_burst()) == ["a", "keepalive", "b", "c"]
