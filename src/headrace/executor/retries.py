"""Repeating the failed calls of an async stage, and lowering its concurrency under a rate limit.

Without this, one throttled row would restart its whole input, and a long input would never finish.
"""

import random
from dataclasses import dataclass

_FIRST_DELAY_S, _MAX_DELAY_S = 0.1, 1.6
# A call fails after this many retries without a sign of throttling, and after this many in all.
_MAX_UNEXPLAINED_RETRIES, _MAX_RETRIES = 4, 30
# What a call adds to the concurrency if it succeeds at once, and if it does on a retry. These hold
# the share of throttled calls near a tenth, and ignore rarer errors.
_SUCCESS_STEP, _RETRY_STEP = 0.05, -0.5


@dataclass(slots=True)
class RetryState:
    """The history of one call."""

    retry_count: int = 0
    unexplained_count: int = 0
    seen_recovery_count: int = 0


class RetryPolicy:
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
        delay_s = min(_MAX_DELAY_S, _FIRST_DELAY_S * 2.0 ** (state.retry_count - 1))
        return delay_s * random.uniform(0.5, 1.5)
