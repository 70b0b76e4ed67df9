"""Repeating a failed call to a service, for a row whose input has other rows.

Without this, one throttled row would restart its whole input, and a long input would never finish.
"""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from headrace.batch.columns import Row
from headrace.errors import MediaError
from headrace.executor.buffers import BufferPool
from headrace.executor.isolation import isolate_row
from headrace.units import MIB

T = TypeVar("T")

_FIRST_DELAY_S, _MAX_DELAY_S = 0.1, 1.6
# A call fails after this many retries without a sign of throttling, and after this many in all.
_MAX_UNEXPLAINED_RETRIES, _MAX_RETRIES = 4, 30
# What a call adds to the concurrency if it succeeds at once, and if it does on a retry. These hold
# the share of throttled calls near a tenth, and ignore rarer errors.
_SUCCESS_STEP, _RETRY_STEP = 0.05, -0.5
# A blocking call that spends this long off the CPU may have called a service.
_MIN_WAIT_S = 0.001
_MAX_COPIED_ROW_BYTES = 16 * MIB
# A blocking stage stops retrying once this many more retried calls have failed than succeeded.
_MAX_FUTILE_CALLS = 2


def is_input_fault(error: BaseException) -> bool:
    """Return whether `error` is the input's fault by construction."""
    return isinstance(error, MediaError) or getattr(error, "is_input_fault", False) is True


@dataclass(slots=True)
class RetryState:
    """The history of one call."""

    retry_count: int = 0
    unexplained_count: int = 0
    seen_recovery_count: int = 0


class RetryPolicy:
    """The retries and the concurrency of an async stage."""

    def __init__(self) -> None:
        self._first_try_count = 0
        self._has_succeeded = False
        # The calls that have succeeded on a retry. Each shows that failures are transient.
        self._recovery_count = 0
        self._reduction = 0.0

    def limit_concurrency(self, limit: int) -> float:
        self._reduction = min(self._reduction, max(0, limit - 1))
        return limit - self._reduction

    def begin_call(self) -> RetryState:
        self._first_try_count += 1
        return RetryState(seen_recovery_count=self._recovery_count)

    def end_call(self, state: RetryState, *, has_succeeded: bool) -> None:
        self._first_try_count -= not state.retry_count
        if has_succeeded:
            self._has_succeeded = True
            self._recovery_count += state.retry_count > 0
            step = _RETRY_STEP if state.retry_count else _SUCCESS_STEP
            self._reduction = max(0, self._reduction - step)

    def plan_retry(self, state: RetryState) -> float | None:
        """Return the delay before the next try of a call that has failed, or None to give up."""
        if self._has_succeeded:
            state.unexplained_count += state.seen_recovery_count == self._recovery_count
            state.seen_recovery_count = self._recovery_count
        elif self._first_try_count <= (not state.retry_count):
            return None  # No call is left whose answer could be slower than a refusal.
        if state.unexplained_count > _MAX_UNEXPLAINED_RETRIES or state.retry_count >= _MAX_RETRIES:
            return None
        self._first_try_count -= not state.retry_count
        state.retry_count += 1
        return _draw_delay(state.retry_count - 1)


class Retrier:
    """Repeats blocking calls with a backoff, for as long as retries tend to succeed."""

    def __init__(self, sleep: Callable[[float], None]) -> None:
        self._sleep = sleep
        # The retried calls that have succeeded, minus those that have not.
        self._balance = 0

    @property
    def is_futile(self) -> bool:
        return self._balance <= -_MAX_FUTILE_CALLS

    def repeat_call(self, call: Callable[[], T], is_retried: Callable[[Exception], bool]) -> T:
        max_retries = _MAX_UNEXPLAINED_RETRIES * (2 if self._balance > 0 else 1)
        retry_count = 0
        while True:
            try:
                result = call()
            except Exception as error:
                if self.is_futile or retry_count == max_retries or not is_retried(error):
                    self._balance -= retry_count > 0
                    raise
            else:
                self._balance = min(_MAX_FUTILE_CALLS, self._balance + (retry_count > 0))
                return result
            self._sleep(_draw_delay(retry_count))
            retry_count += 1


class RetryingFunction:
    """Repeats the calls of a row-wise function that mostly waits.

    Such a function gets a copy of its row, which costs little beside the wait.
    """

    def __init__(self, function: Callable[[Row], Any], sleep: Callable[[float], None]) -> None:
        self._function = function
        self._retrier = Retrier(sleep)
        self._buffers = BufferPool()
        self._is_slow = self._is_waiting = False

    def __call__(self, row: Row) -> Any:
        if not self._is_waiting or self._retrier.is_futile or _is_large(row):
            return self._measure_call(row)
        return self._retrier.repeat_call(
            lambda: self._measure_call(isolate_row(dict(row), self._buffers)),
            lambda error: not is_input_fault(error),
        )

    def _measure_call(self, row: Row) -> Any:
        # Reading the CPU clock is a system call, which a fast function should not pay for.
        start_s, start_cpu_s = time.monotonic(), time.process_time() if self._is_slow else None
        try:
            return self._function(row)
        finally:
            duration_s = time.monotonic() - start_s
            self._is_waiting = self._is_slow = duration_s > _MIN_WAIT_S
            if self._is_slow and start_cpu_s is not None:
                self._is_waiting = time.process_time() - start_cpu_s < duration_s / 2


def _draw_delay(retry_count: int) -> float:
    return min(_MAX_DELAY_S, _FIRST_DELAY_S * 2.0**retry_count) * random.uniform(0.5, 1.5)


def _is_large(row: Row) -> bool:
    return sum(getattr(value, "nbytes", 0) for value in row.values()) > _MAX_COPIED_ROW_BYTES
