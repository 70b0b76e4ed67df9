"""Storage failures, classified by who is at fault, and the retry policy for outages.

A `StorageError` that is neither `StoreUnavailableError` nor `StoreAccessError` is the fault of
the one object that it names.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from headrace.errors import StorageError

T = TypeVar("T")

_INITIAL_BACKOFF_S = 0.05
_MAXIMUM_BACKOFF_S = 1.0


class ObjectNotFoundError(StorageError):
    """The object does not exist."""


class ObjectExistsError(StorageError):
    """`put_if_absent` found an object, possibly its own from a call whose reply was lost."""


class StoreUnavailableError(StorageError):
    """The store is down, unreachable or throttling. The outcome of a write is unknown."""


class StoreAccessError(StorageError):
    """The store is unusable: invalid credentials, a missing bucket, a full or read-only disk."""


def is_transient_status(status: int) -> bool:
    """Return whether a request that got this HTTP status may succeed when it is repeated."""
    return status in (408, 425, 429) or (status >= 500 and status not in (501, 505))


def generate_backoff_delays() -> Iterator[float]:
    """Yield exponentially growing delays in seconds, with jitter to desynchronize workers."""
    delay_s = _INITIAL_BACKOFF_S
    while True:
        yield random.uniform(delay_s / 2, delay_s)
        delay_s = min(2 * delay_s, _MAXIMUM_BACKOFF_S)


def retry_while_unavailable(
    operation: Callable[[], T],
    *,
    timeout_s: float | None = None,
    stop: threading.Event | None = None,
) -> T:
    """Call `operation` until it does not raise `StoreUnavailableError`, and return its result.

    Raises:
        StoreUnavailableError: `timeout_s` has passed or `stop` is set.
    """
    start_s = time.monotonic()
    delays = generate_backoff_delays()
    while True:
        try:
            return operation()
        except StoreUnavailableError:
            if timeout_s is not None and time.monotonic() - start_s >= timeout_s:
                raise
            if stop is None:
                time.sleep(next(delays))
            elif stop.wait(next(delays)):
                raise
