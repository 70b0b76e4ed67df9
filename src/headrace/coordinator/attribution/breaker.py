"""The circuit breaker of one stage: when and where it has worked, and where canaries fail."""

import math
from collections import defaultdict
from typing import Literal, NamedTuple

from pyroaring import BitMap

from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, FailedInput, Failure

# closed:    canaries pass, so failures count against their inputs.
# half_open: only some calls succeed. Inputs run, and an entry needs more failures.
# open:      no canary passes. Failed inputs are held, and their workers get no others.
CircuitState = Literal["closed", "half_open", "open"]

# While the circuit is open, checks are spaced by this share of the outage so far, within bounds.
_BACKOFF_SHARE = 0.25
_MIN_BACKOFF_S, _SHORT_OUTAGE_BACKOFF_S, MAX_BACKOFF_S = 0.1, 1.0, 10.0
# A worker is faulty after this many failed checks, if the stage worked elsewhere between each two,
# or after it has killed the executors of this many inputs that other workers have committed.
_FAULTY_CHECK_COUNT = 4


class _FailedChecks(NamedTuple):
    check_count: int = 0
    time_s: float = -math.inf


class CircuitBreaker:
    def __init__(self) -> None:
        self.state: CircuitState = "closed"
        self.open_since_s = math.inf
        self.next_check_s = -math.inf
        # The latest successful call of the stage, in all and by worker id.
        self.success_time_s = -math.inf
        self.success_times_s: dict[str, float] = defaultdict(lambda: -math.inf)
        # By worker id, since that worker's latest successful call.
        self._failed_checks: dict[str, _FailedChecks] = {}
        # The same since its latest passed canary, because a broken device may fail only some rows.
        self._unrefuted_checks: dict[str, _FailedChecks] = {}
        self._passed_check_s = -math.inf
        # By worker id: the time of its latest kill, and the inputs killed since its last success.
        self._kills: dict[str, tuple[float, BitMap]] = {}

    def set_state(self, state: CircuitState, time_s: float) -> None:
        self.state = state
        self.open_since_s = min(self.open_since_s, time_s) if state == "open" else math.inf
        open_s = time_s - self.open_since_s
        max_backoff_s = _SHORT_OUTAGE_BACKOFF_S if open_s < MIN_OUTAGE_TIMEOUT_S else MAX_BACKOFF_S
        backoff_s = min(max(_BACKOFF_SHARE * open_s, _MIN_BACKOFF_S), max_backoff_s)
        self.next_check_s = time_s + backoff_s if state == "open" else -math.inf

    def record_success(self, worker_id: str, time_s: float) -> None:
        if time_s > self.success_times_s[worker_id]:
            self.success_times_s[worker_id] = time_s
            self.success_time_s = max(self.success_time_s, time_s)
            # If this worker has recovered, the others may only be short of a shared rate limit.
            if -math.inf < self.get_failed_check_time(worker_id) <= time_s:
                self._failed_checks.clear()

    def record_failed_canary(self, failure: Failure, time_s: float) -> bool:
        """Return whether the stage fails only on the worker of `failure`."""
        count, previous_s = self._failed_checks.get(failure.worker_id, _FailedChecks())
        count += self.success_time_s >= previous_s
        self._failed_checks[failure.worker_id] = _FailedChecks(count, time_s)
        unrefuted_count, previous_s = self._unrefuted_checks.get(failure.worker_id, _FailedChecks())
        unrefuted_count += self._passed_check_s >= previous_s
        self._unrefuted_checks[failure.worker_id] = _FailedChecks(unrefuted_count, time_s)
        return max(count, unrefuted_count) >= _FAULTY_CHECK_COUNT

    def record_kill(self, report: FailedInput, outputs: BitMap, time_s: float) -> bool:
        """Return whether the worker is faulty. A container's memory limit may spare canaries."""
        worker_id, age_s = report.failure.worker_id, report.failure.success_age_s
        previous_s, positions = self._kills.pop(worker_id, (time_s, BitMap()))
        if age_s is not None and time_s - age_s > previous_s:
            positions.clear()
        positions.add(report.position)
        is_faulty = positions.intersection_cardinality(outputs) >= _FAULTY_CHECK_COUNT
        if not is_faulty:
            self._kills[worker_id] = time_s, positions
        return is_faulty

    def record_passed_canary(self, worker_id: str, time_s: float) -> None:
        self.record_success(worker_id, time_s)
        self._passed_check_s = time_s
        self.forget_failed_canaries(worker_id)

    def forget_failed_canaries(self, worker_id: str) -> None:
        """End `is_failing_canaries`. If it was true, the other workers' counts start again."""
        if self._unrefuted_checks.pop(worker_id, None):
            for key, checks in self._unrefuted_checks.items():
                self._unrefuted_checks[key] = _FailedChecks(0, checks.time_s)

    def is_failing_canaries(self, worker_id: str) -> bool:
        """Return whether all canaries have failed in the worker's latest check."""
        return worker_id in self._unrefuted_checks

    def list_suspect_workers(self) -> list[str]:
        """Return the workers whose checks have failed repeatedly, with successes elsewhere."""
        items = (*self._failed_checks.items(), *self._unrefuted_checks.items())
        return list({key: None for key, checks in items if checks.check_count > 1})

    def get_failed_check_time(self, worker_id: str) -> float:
        return self._failed_checks.get(worker_id, _FailedChecks()).time_s
