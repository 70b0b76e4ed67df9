"""Storage failures, classified by who is at fault, and the retry policy for outages.

A `StorageError` that is neither `StoreUnavailableError` nor `StoreAccessError` is the fault of
the one object that it names.
"""

import errno
import logging
import math
import os
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from headrace.errors import StorageError
from headrace.storage.uri import redact_text

T = TypeVar("T")

# Begins the log line about an outage, by which the coordinator recognizes it.
OUTAGE_NOTICE = "the store is unavailable"

_NOTICE_INTERVAL_S = 2.0
_INITIAL_BACKOFF_S = 0.05
_MAXIMUM_BACKOFF_S = 1.0
# A server may refuse one object for ever, so an operation reports no longer wait.
_MAXIMUM_REPORTED_WAIT_S = 15 * 60.0

THROTTLING_STATUSES = (429, 503)
UNAVAILABLE_STATUSES = (*THROTTLING_STATUSES, 502, 504)


class ObjectNotFoundError(StorageError):
    """The object does not exist."""

    # Other objects of its directory, bucket or host exist, so the store cannot be at fault.
    is_input_fault = False


class ObjectExistsError(StorageError):
    """`put_if_absent` found an object, possibly its own from a call whose reply was lost."""


class StoreUnavailableError(StorageError):
    """The store is down, unreachable or throttling. The outcome of a write is unknown."""

    # How long the store asked its client to wait.
    retry_after_s = 0.0
    # The HTTP status, or 0 if there was no complete response.
    status = 0
    # The response has an error code of the bucket's service, so it is not a gateway's.
    has_error_code = False
    # The host has refused the TCP connection.
    is_refused = False


class UnexpectedResponseError(StoreUnavailableError):
    """A response that the service's API does not define, such as a gateway's own page.

    An outage and a wrong endpoint look alike, so `Backoff` gives up after `timeout_s`.
    """

    timeout_s = 20.0


class AmbiguousNotFoundError(UnexpectedResponseError):
    """A bucket's 404 without an error code, as from an emulator or a gateway without a backend."""


class CredentialsUnavailableError(StoreUnavailableError):
    """A service for tokens or encryption keys is down or throttling. No object is at fault."""


class StoreAccessError(StorageError):
    """The store is unusable: invalid credentials, a missing bucket, a full or read-only disk."""


class StoreFullError(StoreAccessError):
    """The disk, quota or bucket has no space, which another program may free at any time."""


def build_access_error(error: OSError, message: str) -> StoreAccessError:
    is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
    return StoreFullError(message) if is_full else StoreAccessError(message)


def is_transient_status(status: int) -> bool:
    """Return whether a request that got this HTTP status may succeed when it is repeated."""
    # 460 and 499 are what load balancers, nginx and MinIO say about a connection that broke.
    return status in (408, 421, 425, 429, 460, 499) or (status >= 500 and status not in (501, 505))


class Backoff:
    """The delays between the attempts of one operation. It also reports an outage in the log."""

    _last_notice_s = -math.inf

    def __init__(self) -> None:
        self._start_s = time.monotonic()
        self._delay_s = _INITIAL_BACKOFF_S
        # The sum of the delays since the first of consecutive unexpected responses.
        self._unexpected_s = 0.0

    def record_failure(self, error: StoreUnavailableError) -> float:
        """Return the next delay in seconds. It grows, with jitter to desynchronize workers.

        Raises:
            StoreAccessError: `UnexpectedResponseError` has repeated for its `timeout_s`.
        """
        if not isinstance(error, UnexpectedResponseError):
            self._unexpected_s = 0.0
        elif self._unexpected_s >= error.timeout_s:
            raise StoreAccessError(f"{error} (failing for {self._unexpected_s:.0f} s)") from None
        now_s = time.monotonic()
        if now_s - max(self._start_s, Backoff._last_notice_s) >= _NOTICE_INTERVAL_S:
            Backoff._last_notice_s = now_s
            logger = logging.getLogger("headrace.storage")
            logger.warning("%s: %s", OUTAGE_NOTICE, " ".join(redact_text(str(error)).split()))
        delay_s = random.uniform(self._delay_s / 2, self._delay_s)
        self._delay_s = min(2 * self._delay_s, _MAXIMUM_BACKOFF_S)
        self._unexpected_s += delay_s
        return error.retry_after_s + delay_s


class OutageWaits:
    """The operations of this process that wait for a store that is down or throttling."""

    def __init__(self) -> None:
        self._report_waiting: Callable[[bool], None] | None = None
        self._operations: set[object] = set()
        self._lock = threading.Lock()

    @property
    def is_waiting(self) -> bool:
        return bool(self._operations)

    @property
    def is_in_stage(self) -> bool:
        return self._report_waiting is not None

    def observe_stages(self, report_waiting: Callable[[bool], None]) -> None:
        """Declare that this process runs stages. `report_waiting` gets each new `is_waiting`."""
        self._report_waiting = report_waiting

    def update_operation(self, operation: object, *, is_waiting: bool) -> None:
        if self._report_waiting and is_waiting != (operation in self._operations):
            with self._lock:
                self._operations ^= {operation}
                self._report_waiting(self.is_waiting)


outage_waits = OutageWaits()
# A fork has none of the other threads, and must not report for its parent.
os.register_at_fork(after_in_child=partial(OutageWaits.__init__, outage_waits))


def _is_outage(error: StoreUnavailableError) -> bool:
    is_refused = error.is_refused or error.status in UNAVAILABLE_STATUSES
    return is_refused or isinstance(error, CredentialsUnavailableError)


def retry_while_unavailable(
    operation: Callable[[], T],
    *,
    timeout_s: float | None = None,
    stop: threading.Event | None = None,
) -> T:
    """Call `operation` until it does not raise `StoreUnavailableError`, and return its result.

    Raises:
        StoreUnavailableError: `timeout_s` has passed since the first failure, or `stop` is set.
    """
    start_s, first_failure_s = time.monotonic(), math.inf
    backoff = Backoff()
    try:
        while True:
            try:
                return operation()
            except StoreUnavailableError as error:
                now_s = time.monotonic()
                first_failure_s = min(first_failure_s, now_s)
                if timeout_s is not None and now_s - first_failure_s >= timeout_s:
                    raise
                delay_s = backoff.record_failure(error)
                is_waiting = _is_outage(error) and now_s - start_s < _MAXIMUM_REPORTED_WAIT_S
                outage_waits.update_operation(backoff, is_waiting=is_waiting)
                if stop is None:
                    time.sleep(delay_s)
                elif stop.wait(delay_s):
                    raise
    finally:
        outage_waits.update_operation(backoff, is_waiting=False)
