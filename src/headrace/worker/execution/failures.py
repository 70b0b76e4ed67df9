"""When a pool replaces an executor that may be broken, and restarts a constructor that failed."""

from collections import Counter

from msgspec.structs import replace

from headrace.protocol.control import AttemptRole
from headrace.protocol.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, Failure

# Controls may all run in other executors, so this many failures in a row replace one as well. The
# limit doubles with each such replacement, which bounds their cost if the inputs are the cause.
_INITIAL_STREAK_LIMIT = 8
_MIN_RESTART_S = 0.2
_MAX_RESTART_S = 10.0


class ExecutorReplacement:
    def __init__(self) -> None:
        # By executor id: its failures, other than those of controls, since it was last healthy.
        self._streaks: dict[int, int] = {}
        # By executor id: the position of its latest failure, and how much of the streak that has.
        self._input_streaks: dict[int, tuple[int, int]] = {}
        self._control_failure_counts: Counter[int] = Counter()
        self._streak_limit = _INITIAL_STREAK_LIMIT
        # The error types that an executor took for harmless, until a control had them too.
        self._sticky_types: set[str] = set()
        # By executor id: the time of its latest failure, other than that of a control.
        self._failure_times_s: dict[int, float] = {}
        self._has_constructed = False
        self._construction_failure_s: float | None = None

    def verify_health(
        self, executor_id: int, failure: Failure, role: AttemptRole, now_s: float
    ) -> Failure:
        """Return `failure`, without `is_executor_healthy` if controls have shown that wrong."""
        previous_s, age_s = self._failure_times_s.get(executor_id), failure.success_age_s
        follows_failure = previous_s is not None and (age_s is None or now_s - age_s <= previous_s)
        if role != "control":
            self._failure_times_s[executor_id] = now_s
        elif previous_s is None:  # No input can have broken this executor, so the stage is down.
            self._sticky_types.discard(failure.error_type)
        elif follows_failure and failure.is_executor_healthy:
            self._sticky_types.add(failure.error_type)
        if follows_failure and failure.kind == "error" and failure.error_type in self._sticky_types:
            return replace(failure, is_executor_healthy=False)
        return failure

    def record_failure(
        self, executor_id: int, failure: Failure, role: AttemptRole, position: int
    ) -> bool:
        """Return whether the executor that reported `failure` must be replaced."""
        if role == "control":
            # An executor that has done nothing but fail a few controls is as good as a new one.
            self._control_failure_counts[executor_id] += 1
            is_new = (
                failure.success_age_s is None
                and executor_id not in self._streaks
                and self._control_failure_counts[executor_id] < _INITIAL_STREAK_LIMIT
            )
            if is_new or failure.is_executor_healthy:
                return False
            self._streak_limit = _INITIAL_STREAK_LIMIT
            return True
        streak = 1 if failure.is_executor_healthy else self._streaks.get(executor_id, 0) + 1
        self._streaks[executor_id] = streak
        if streak >= self._streak_limit:
            self._streak_limit *= 2
            return True
        previous_position, count = self._input_streaks.get(executor_id, (position, 0))
        count = min(streak, count + 1) if position == previous_position else 1
        self._input_streaks[executor_id] = position, count
        # An input that breaks its executor needs several new ones, whatever the limit has become.
        is_due = role == "probe" or count >= _INITIAL_STREAK_LIMIT
        return is_due and not failure.is_executor_healthy

    def remove_executor(self, executor_id: int) -> None:
        self._streaks.pop(executor_id, None)
        self._input_streaks.pop(executor_id, None)
        self._failure_times_s.pop(executor_id, None)
        del self._control_failure_counts[executor_id]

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
