import threading
from concurrent.futures import wait

import pytest

from headrace.executor.runners.thread_pool import CallThreadPool

TIMEOUT_S = 60


class BlockedPool:
    """A pool of two threads on a virtual clock, whose functions block until the test ends."""

    def __init__(self):
        self.now_s = 0.0
        self.pool = CallThreadPool(600, thread_count=2, get_time_s=lambda: self.now_s)
        self.release = threading.Event()
        self._started = threading.Semaphore(0)

    def submit_blocking(self, count):
        return [self.pool.submit(self._block_thread) for _ in range(count)]

    def advance_clock(self, duration_s):
        self.now_s += duration_s
        self.pool.replace_stalled_threads()

    def wait_for_starts(self, count):
        assert all(self._started.acquire(timeout=TIMEOUT_S) for _ in range(count))

    def _block_thread(self):
        self._started.release()
        self.release.wait()


@pytest.fixture
def blocked():
    blocked = BlockedPool()
    yield blocked
    blocked.release.set()
    blocked.pool.shutdown()


def test_functions_that_hang_block_no_other(blocked):
    blocked.submit_blocking(2)
    blocked.wait_for_starts(2)
    future = blocked.pool.submit(abs, -1)

    blocked.advance_clock(76)

    assert future.result(TIMEOUT_S) == 1


def test_slow_functions_keep_the_default_limit(blocked):
    futures = blocked.submit_blocking(8)
    blocked.wait_for_starts(2)

    blocked.advance_clock(74)

    assert not wait([blocked.pool.submit(abs, -1)], timeout=0.2).done
    assert sum(future.running() for future in futures) == 2


def test_queue_of_hanging_functions_starts_in_few_rounds(blocked):
    futures = blocked.submit_blocking(30)
    blocked.wait_for_starts(2)

    for count in (4, 8, 16):
        blocked.advance_clock(76)
        blocked.wait_for_starts(count)

    assert all(future.running() for future in futures)


def test_cancelled_function_does_not_run_and_an_error_is_returned(blocked):
    blocked.submit_blocking(2)
    blocked.wait_for_starts(2)
    calls = []
    assert blocked.pool.submit(calls.append, 1).cancel()
    future = blocked.pool.submit(int, "text")

    blocked.release.set()

    assert type(future.exception(TIMEOUT_S)) is ValueError and not calls
