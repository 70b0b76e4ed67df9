"""Which attempts at failed inputs may wait in place for a failed call, and for how long.

A wait occupies an executor, so it is granted to one attempt, on evidence from that input. Canaries
and other inputs get none. See journal/bugs/retry-waits.md.
"""

from headrace.coordinator.attribution.held_inputs import FailureHistory, HeldInputs

# The attempt that decides about an entry must outlast a quota that short canaries miss.
_DECISIVE_TIMEOUT_S = 5.0
# Such attempts may take this long in all, plus this share of the time of each worker. Beyond that,
# the inputs that have waited in vain stand for the others.
_DECISIVE_ALLOWANCE_S, _DECISIVE_SHARE = 40.0, 0.05
_MAX_TIMEOUT_S = 150.0


class RetryTimeouts:
    """Computes `AttemptOptions.retry_timeout_s` for the held `inputs` of one stage."""

    def __init__(self, inputs: HeldInputs, start_s: float) -> None:
        self._inputs = inputs
        self._start_s = start_s
        self._granted_s = 0.0

    def grant_timeout(
        self, history: FailureHistory, time_s: float, *, worker_count: int, has_canaries: bool
    ) -> float:
        """Return the timeout for the attempt that starts now, which is usually 0."""
        failure, timeout_s = history.report.failure, 0.0
        if not (failure.may_be_outage and failure.kind == "error"):
            return 0.0
        if not has_canaries or failure.error_type in self._inputs.transient_counts:
            # An input that two outages have interrupted may be too long for one window of a quota.
            timeout_s = min(2 * history.interruption_interval_s, _MAX_TIMEOUT_S)
        allowance_s = _DECISIVE_ALLOWANCE_S + _DECISIVE_SHARE * worker_count * (
            time_s - self._start_s
        )
        is_affordable = self._granted_s < allowance_s
        is_decisive = self._inputs.is_next_failure_decisive(history, time_s)
        history.lacks_timeout = is_affordable and not is_decisive
        if is_affordable and is_decisive:
            self._granted_s += _DECISIVE_TIMEOUT_S
            return max(timeout_s, _DECISIVE_TIMEOUT_S)
        return timeout_s

    def record_success(self) -> None:
        """Restore the allowance, because an input with counted failures has proven valid."""
        self._granted_s = 0.0
