"""Detecting stages that evict each other faster than inputs finish."""

from headrace.protocol.peer import AttemptResult
from headrace.worker.execution.dataflow import Attempt, Dataflow

_INITIAL_TOKEN_COUNT = 32
_MAX_TOKEN_COUNT = 160
_TOKENS_PER_INPUT = 2
_TOKENS_PER_EVICTION = 1
_TOKENS_PER_MODEL_EVICTION = 8


class ThrashingDetector:
    """A token bucket that finished inputs fill and evictions drain."""

    def __init__(self, flow: Dataflow) -> None:
        self._flow = flow
        self._token_count = _INITIAL_TOKEN_COUNT
        self._done_count = self._credited_count = 0
        flow.settle_listeners.append(self._count_done_attempts)

    def record_eviction(self, *, is_model: bool) -> None:
        self._refill_tokens()
        self._token_count -= _TOKENS_PER_MODEL_EVICTION if is_model else _TOKENS_PER_EVICTION

    def is_thrashing(self) -> bool:
        self._refill_tokens()
        return self._token_count <= 0

    def has_steady_progress(self) -> bool:
        """Return whether finished inputs outweigh evictions, which shows that the stages fit."""
        self._refill_tokens()
        return self._token_count > _INITIAL_TOKEN_COUNT

    def _refill_tokens(self) -> None:
        # Whole attempts count before their commit, which can be many seconds away.
        whole_count = sum(attempt.is_whole for attempt in self._flow.attempts.values())
        new_count = max(0, self._done_count + whole_count - self._credited_count)
        self._credited_count += new_count
        self._token_count = min(_MAX_TOKEN_COUNT, self._token_count + new_count * _TOKENS_PER_INPUT)

    def _count_done_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        if result == "done":
            self._done_count += len(attempts)
