"""When a pool replaces an executor that may be broken, and restarts a constructor that failed."""

import math

from headrace.protocol.messages.control import AttemptRole
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, Failure

# A canary that fails in an executor with this much suspicion replaces it. Any other failure since
# the executor's latest success adds all of it, and a failed canary, as in an outage, adds 1.
_MAX_SUSPICION = 7
_MIN_RESTART_S = 0.2
_MAX_RESTART_S = 10.0


class ExecutorReplacement:
    def __init__(self) -> None:
        # When the pool last had output, or None.
        self.output_time_s: float | None = None
        # By executor id: its suspicion, and the time of its latest failure.
        self._suspicions: dict[int, tuple[int, float]] = {}
        # The error types that an executor took for harmless, until a canary had them too.
        self._sticky_types: set[str] = set()
        self._has_constructed = False
        self._construction_failure_s: float | None = None

    def verify_health(
        self, executor_id: int, failure: Failure, role: AttemptRole, now_s: float
    ) -> bool:
        """Return whether the executor was healthy. If not, a canary or probe must replace it."""
        suspicion, previous_s = self._suspicions.get(executor_id, (0, now_s))
        if failure.success_age_s is not None and now_s - failure.success_age_s > previous_s:
            suspicion = 0
        is_suspect, is_canary = suspicion >= _MAX_SUSPICION, role == "canary"
        self._suspicions[executor_id] = suspicion + (1 if is_canary else _MAX_SUSPICION), now_s
        if not is_canary:
            is_sticky = is_suspect and failure.error_type in self._sticky_types
            return failure.is_executor_healthy and not is_sticky
        if not is_suspect:  # No input can have broken this executor, so the stage is down.
            self._sticky_types.discard(failure.error_type)
        elif failure.is_executor_healthy:
            self._sticky_types.add(failure.error_type)
        return not is_suspect

    def get_failure_time(self, executor_id: int) -> float:
        return self._suspicions.get(executor_id, (0, -math.inf))[1]

    def remove_executor(self, executor_id: int) -> None:
        self._suspicions.pop(executor_id, None)

    def record_construction(self) -> None:
        self._has_constructed, self._construction_failure_s = True, None

    def plan_restart(self, now_s: float, *, may_be_outage: bool) -> float | None:
        """Return the delay before a constructor that has failed is tried again, or None if never.

        A replacement is started exactly when a stage is down, and may need the same service.
        """
        if self._construction_failure_s is None:
            self._construction_failure_s = now_s
        if self._has_constructed:
            timeout_s = OUTAGE_TIMEOUT_S if may_be_outage else MIN_OUTAGE_TIMEOUT_S
        else:
            timeout_s = MIN_OUTAGE_TIMEOUT_S if may_be_outage else 0.0
        if (outage_s := now_s - self._construction_failure_s) >= timeout_s:
            return None
        return min(max(outage_s / 4, _MIN_RESTART_S), _MAX_RESTART_S)
