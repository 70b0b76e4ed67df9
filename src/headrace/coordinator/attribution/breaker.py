"""The circuit breaker of one stage: when and where it has worked, and where canaries fail."""

import math
from collections import defaultdict
from typing import Literal

from pyroaring import BitMap

from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, FailedInput

# closed:    canaries pass, so failures count against their inputs.
# half_open: only some calls succeed. Inputs run, and an entry needs more failures.
# open:      no canary passes. Failed inputs are held, and their workers get no others.
CircuitState = Literal["closed", "half_open", "open"]

# While the circuit is open, checks are spaced by this share of the outage so far, within bounds.
_BACKOFF_SHARE = 0.25
_MIN_BACKOFF_S, _SHORT_OUTAGE_BACKOFF_S, MAX_BACKOFF_S = 0.1, 1.0, 10.0
# A worker is faulty after this many failed checks, if another passed between each two,
# or after it has killed the executors of this many inputs that other workers have committed.
_FAULTY_CHECK_COUNT = 4


class CircuitBreaker:
    def __init__(self) -> None:
        self.state: CircuitState = "closed"
        self.open_since_s = math.inf
        self.next_check_s = -math.inf
        # The latest successful call of the stage, in all and by worker id.
        self.success_time_s = -math.inf
        self.success_times_s: dict[str, float] = defaultdict(lambda: -math.inf)
        # For each worker whose latest check has failed: how many have in a row, and when.
        self.failed_checks: dict[str, tuple[int, float]] = {}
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
        self.success_times_s[worker_id] = max(self.success_times_s[worker_id], time_s)
        self.success_time_s = max(self.success_time_s, time_s)

    def record_failed_check(self, worker_id: str, time_s: float) -> bool:
        """Return whether the stage fails only on this worker."""
        count, previous_s = self.failed_checks.get(worker_id, (0, -math.inf))
        count += self._passed_check_s >= previous_s
        self.failed_checks[worker_id] = count, time_s
        return count >= _FAULTY_CHECK_COUNT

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

    def record_passed_check(self, worker_id: str, time_s: float) -> None:
        self.record_success(worker_id, time_s)
        self._passed_check_s = time_s
        # If this worker has recovered, the others may only be short of a shared rate limit.
        if self.failed_checks.pop(worker_id, None):
            self.failed_checks = {key: (0, item[1]) for key, item in self.failed_checks.items()}

    def get_failed_check_time(self, worker_id: str) -> float:
        return self.failed_checks.get(worker_id, (0, -math.inf))[1]
