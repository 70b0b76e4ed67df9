"""The timeout of one fetch, which counts only the time that the store is responsible for."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def suspend_timeout(timeout: asyncio.Timeout) -> Iterator[None]:
    """Stop the clock of `timeout` during a wait for this process's own resources."""
    loop = asyncio.get_running_loop()
    deadline_s = timeout.when()
    if deadline_s is None or timeout.expired():
        yield
        return
    remaining_s = deadline_s - loop.time()
    timeout.reschedule(None)
    try:
        yield
    finally:
        timeout.reschedule(loop.time() + remaining_s)
