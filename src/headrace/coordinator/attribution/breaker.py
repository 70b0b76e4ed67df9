"""The circuit breaker of one stage, which follows the results of its controls."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Literal

from headrace.protocol.failure import MIN_OUTAGE_TIMEOUT_S, Failure

# closed:    controls pass, so failures count against their inputs.
# half_open: only some calls succeed. Inputs run, and an entry needs more failures.
# open:      no control passes. Failed inputs are held, and their workers get no others.
CircuitState = Literal["closed", "half_open", "open"]

# While the circuit is open, checks are spaced by this share of the outage so far, within bounds.
_BACKOFF_SHARE = 0.25
_MIN_BACKOFF_S = 0.1
_SHORT_OUTAGE_BACKOFF_S = 1.0
MAX_BACKOFF_S = 10.0
_MAX_OUTAGE_GAP_S = 60.0
# A worker on which a control has failed is faulty after this many failures without output of its
# own, if other workers have had output between each two.
_FAULTY_FAILURE_COUNT = 4


@dataclass(slots=True)
class _WorkerHealth:
    """The stage on one worker. `failure_count` restarts whenever it has output."""

    output_rows: int = 0
    report_time_s: float = -math.inf
    failure_count: int = 0
    failure_time_s: float = -math.inf
    control_failure: Failure | None = None


class CircuitBreaker:
    def __init__(self) -> None:
        self.state: CircuitState = "closed"
        self.open_since_s = math.inf
        # Since when checks have failed while the job has committed nothing.
        self.stalled_since_s = math.inf
        self.next_check_s = -math.inf
        # How long the circuit has been open, summed over outages that follow each other closely.
        self.outage_s = 0.0
        # Whether the latest outage has closely followed another.
        self.is_intermittent = False
        self._last_open_s = -math.inf
        self._workers: dict[str, _WorkerHealth] = defaultdict(_WorkerHealth)
        # Workers without output since they were found faulty. It outlasts their exclusion.
        self._faulty_ids: set[str] = set()
        # A time after which some worker is known to have had output.
        self._output_time_s = -math.inf

    def set_state(self, state: CircuitState, time_s: float) -> None:
        """Take the result of a check."""
        if self.state == "open":
            self.outage_s += time_s - self._last_open_s
        elif time_s > self._last_open_s + _MAX_OUTAGE_GAP_S:
            self.outage_s, self.is_intermittent = 0.0, False
        elif state == "open":
            self.is_intermittent = True
        if "open" in (self.state, state):
            self._last_open_s = time_s
        self.state = state
        self.open_since_s = min(self.open_since_s, time_s) if state == "open" else math.inf
        self.stalled_since_s = math.inf if state == "closed" else min(self.stalled_since_s, time_s)
        backoff_s = max(_BACKOFF_SHARE * (time_s - self.open_since_s), _MIN_BACKOFF_S)
        is_short = time_s < self.open_since_s + MIN_OUTAGE_TIMEOUT_S
        max_backoff_s = _SHORT_OUTAGE_BACKOFF_S if is_short else MAX_BACKOFF_S
        self.next_check_s = time_s + min(backoff_s, max_backoff_s) if state == "open" else -math.inf

    def extend_outage(self, duration_s: float) -> None:
        """Add the duration of the check that opened the circuit."""
        self.outage_s += duration_s

    def record_progress(self) -> None:
        self.stalled_since_s = math.inf

    def expedite_check(self) -> None:
        self.next_check_s = -math.inf

    def record_failure(self, failure: Failure, time_s: float, *, is_control: bool = False) -> None:
        health = self._workers[failure.worker_id]
        # A failure before a readmitted worker's first heartbeat may predate its exclusion.
        if failure.worker_id in self._faulty_ids and health.report_time_s > -math.inf:
            health.control_failure, health.failure_count = failure, _FAULTY_FAILURE_COUNT
        elif is_control:
            health.control_failure = failure
        if not health.failure_count or self._output_time_s > health.failure_time_s:
            health.failure_count, health.failure_time_s = health.failure_count + 1, time_s

    def record_output(self, worker_id: str, output_rows: int, time_s: float) -> Failure | None:
        """Take the stage's row counter from a heartbeat. Return the worker's own fault, if any."""
        health = self._workers[worker_id]
        if output_rows != health.output_rows:
            self._output_time_s = max(self._output_time_s, health.report_time_s)
            self._faulty_ids.discard(worker_id)
            # If this worker has recovered, the others may only be short of a shared rate limit.
            for other in self._workers.values() if health.control_failure else [health]:
                other.failure_count, other.control_failure = 0, None
        health.output_rows, health.report_time_s = output_rows, time_s
        if health.control_failure is None or health.failure_count < _FAULTY_FAILURE_COUNT:
            return None
        self._faulty_ids.add(worker_id)
        return health.control_failure

    def has_failed_controls(self, worker_id: str) -> bool:
        return self._workers[worker_id].control_failure is not None

    def remove_worker(self, worker_id: str) -> None:
        self._workers.pop(worker_id, None)
