"""Repeating a failed call in place, for every kind of stage.

Without this, one refused row would restart its whole input, and a long input would never finish.
"""

import io
import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np

from headrace.batch.columns import Row
from headrace.executor.buffers import BufferPool
from headrace.executor.classification import may_be_transient
from headrace.executor.isolation import isolate_row
from headrace.protocol.executor import RunTask
from headrace.units import MIB

T = TypeVar("T")

# The tokens of a bucket are seconds. It refills at this share of the time, up to this level.
_REFILL_SHARE = 0.05
_REFILLED_TOKENS_S = 0.5
_MIN_TOKENS_S, _INITIAL_TOKENS_S, _MAX_TOKENS_S = -1.0, 0.05, 300.0
# A call may use half of the tokens, so this lets it outlast twice what an earlier call has.
_DEPOSIT_FACTOR = 4
# An input loses no work by failing at its only row, so that row does not wait out an outage.
_MAX_SINGLE_ROW_S = 2.0
# The retries of one row that need no tokens: before any retry has succeeded, and after.
_INITIAL_FREE_RETRY_COUNT, _FREE_RETRY_COUNT = 2, 5
# A delay is about half of the time for which the call has failed, within these bounds.
_MIN_DELAY_S, _MAX_DELAY_S = 0.001, 1.0
_MAX_COPIED_ROW_BYTES = 16 * MIB
_IMMUTABLE_TYPES = int | float | str | bytes | np.number | np.bool_ | None


@dataclass(slots=True)
class _TokenBucket:
    tokens_s: float = _INITIAL_TOKENS_S
    refill_time_s: float = field(default_factory=lambda: time.monotonic())
    has_recovered: bool = False
    # The latest value of `RunTask.transient_errors`.
    outage_s: float = 0.0

    def refill_tokens(self, now_s: float) -> None:
        tokens_s = self.tokens_s + _REFILL_SHARE * (now_s - self.refill_time_s)
        self.tokens_s = max(self.tokens_s, min(tokens_s, _REFILLED_TOKENS_S))
        self.refill_time_s = now_s

    def record_recovery(self, outage_s: float) -> None:
        self.tokens_s = max(self.tokens_s, min(_DEPOSIT_FACTOR * outage_s, _MAX_TOKENS_S))
        self.has_recovered = True


class RetryBudget:
    """A token bucket per error type. Only retries that end in a failure take tokens."""

    def __init__(self) -> None:
        # Whether a failure is likely enough to copy each row's arrays before the stage gets them.
        self.expects_failures = False
        self._buckets: dict[str, _TokenBucket] = {}

    def begin_task(self, task: RunTask, *, uses_network: bool) -> None:
        self.expects_failures = uses_network or task.is_retry or bool(task.transient_errors)
        for error_type, outage_s in (task.transient_errors or {}).items():
            bucket = self.get_bucket(error_type)
            if outage_s != bucket.outage_s or not bucket.has_recovered:
                bucket.outage_s = outage_s
                bucket.record_recovery(outage_s)

    def get_bucket(self, error_type: str) -> _TokenBucket:
        if error_type not in self._buckets:
            self._buckets[error_type] = _TokenBucket()
        return self._buckets[error_type]


class CallRetries:
    """The retries of one call.

    Args:
        has_other_rows: A failure would discard the results of other rows of the call's inputs.
        row_count: A call with several rows gets no free retry, because it is bisected next.
    """

    def __init__(self, budget: RetryBudget, *, has_other_rows: bool, row_count: int = 1) -> None:
        self.retry_count = 0
        self._budget = budget
        self._has_other_rows = has_other_rows
        self._row_count = row_count
        self._bucket: _TokenBucket | None = None
        self._start_s = self._timeout_s = 0.0

    def plan_retry(self, error: BaseException) -> float | None:
        """Return the delay before the next try of the call, or None if it has failed for good."""
        if not may_be_transient(error):
            return None
        now_s, bucket = time.monotonic(), self._budget.get_bucket(type(error).__name__)
        if bucket is not self._bucket:
            if self.retry_count > _FREE_RETRY_COUNT and now_s >= self._start_s + self._timeout_s:
                return None  # Errors that alternate must not extend each other's timeouts forever.
            bucket.refill_tokens(now_s)
            self._start_s = self._start_s if self._bucket else now_s
            self._bucket, self._timeout_s = bucket, bucket.tokens_s / 2
            if not self._has_other_rows:
                self._timeout_s = min(self._timeout_s, _MAX_SINGLE_ROW_S)
        elapsed_s = now_s - self._start_s
        if elapsed_s < self._timeout_s:
            delay_s = min(max(elapsed_s / 2, _MIN_DELAY_S), _MAX_DELAY_S) * random.uniform(0.5, 1)
        elif self.retry_count < self._count_free_retries(bucket):
            delay_s = 0.0
        else:
            bucket.tokens_s = max(bucket.tokens_s - elapsed_s, _MIN_TOKENS_S)
            return None
        self.retry_count += 1
        return delay_s

    def record_success(self) -> None:
        if self._bucket:
            self._bucket.record_recovery(time.monotonic() - self._start_s)

    def repeat_call(
        self, call: Callable[[], T], delay_s: float, sleep: Callable[[float], None]
    ) -> T:
        """Retry a blocking call for which `plan_retry` has returned `delay_s`."""
        while True:
            sleep(delay_s)
            try:
                result = call()
            except Exception as error:
                if (next_delay_s := self.plan_retry(error)) is None:
                    raise
                delay_s = next_delay_s
            else:
                self.record_success()
                return result

    def _count_free_retries(self, bucket: _TokenBucket) -> int:
        if self._row_count > 1:
            return 0
        if bucket.has_recovered:
            return _FREE_RETRY_COUNT
        return _INITIAL_FREE_RETRY_COUNT * self._has_other_rows


def add_retries(
    function: Callable[[Row], T],
    budget: RetryBudget,
    sleep: Callable[[float], None],
    *,
    has_other_rows: bool,
) -> Callable[[Row], T]:
    """Return a row-wise stage function that is repeated with the row as it was before the call."""
    buffers = BufferPool()

    def call_with_retries(row: Row) -> T:
        if is_copied := budget.expects_failures and _is_cheap_to_copy(row):
            original = isolate_row(row.copy(), buffers)
        elif has_other_rows:
            original = row.copy()
        else:
            return function(row)
        try:
            return function(row)
        except Exception as error:
            if not (is_copied or all(isinstance(v, _IMMUTABLE_TYPES) for v in original.values())):
                raise
            retries = CallRetries(budget, has_other_rows=has_other_rows)
            if (delay_s := retries.plan_retry(error)) is None:
                raise
        return repeat_call(row, original, retries, delay_s)

    def repeat_call(row: Row, original: Row, retries: CallRetries, delay_s: float) -> T:
        def restore_and_call() -> T:
            row.clear()  # A filter passes this very dict on.
            row.update(isolate_row(original.copy(), buffers))
            return function(row)

        return retries.repeat_call(restore_and_call, delay_s, sleep)

    return call_with_retries


def start_generator(function: Callable[[Row], Any], row: Row) -> Any:
    """Call a flat_map function, and run it to its first row. Up to there, it can be repeated."""
    rows = function(row)
    if not isinstance(rows, Iterator):
        return rows
    for first_row in rows:
        return _resume_generator([first_row], rows)
    return ()


def _resume_generator(first_rows: list[Any], rows: Iterator[Any]) -> Iterator[Any]:
    yield first_rows.pop()
    yield from rows


def _is_cheap_to_copy(row: Row) -> bool:
    size_bytes = 0
    for value in row.values():
        if isinstance(value, io.IOBase):
            return False
        size_bytes += getattr(value, "nbytes", 0)
    return size_bytes <= _MAX_COPIED_ROW_BYTES
