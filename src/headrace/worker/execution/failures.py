"""Which executors are suspected of a sticky fault, such as a device error or corrupt state."""

import math
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from headrace.protocol.failure import (
    INITIAL_OUTAGE_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    Failure,
    is_service_error,
)
from headrace.protocol.job import StageSpec
from headrace.protocol.peer import AttemptRole
from headrace.protocol.segment import Segment
from headrace.worker.context import RunContext

# Controls may all run in other executors, so this many failures in a row replace one as well. The
# limit doubles with each such replacement, which bounds their cost if the inputs are the cause.
_INITIAL_STREAK_LIMIT = 8
_STREAK_LIMIT_HALF_LIFE_S = 60.0
_MIN_RESTART_S = 0.2
_MAX_RESTART_S = 10.0


class ExecutorHealth:
    """The failures of this worker's executors, and the successes of their stages."""

    def __init__(self, context: RunContext) -> None:
        self._context = context
        # By executor id: its failures since its last success.
        self._streaks: Counter[int] = Counter()
        self._constructed_indexes: set[int] = set()
        self._outage_starts_s: dict[int, float] = {}
        # By stage name.
        self._success_times_s: dict[str, float] = {}
        self._streak_limits: dict[str, tuple[float, float]] = {}

    def record_output(self, stages: Sequence[StageSpec], segments: list[Segment]) -> None:
        """Note that an executor of the fused `stages` has emitted `segments`."""
        has_rows = any(segment.row_count for segment in segments)
        for stage in stages if segments else ():
            self._success_times_s[stage.name] = self._context.now_s
            if not has_rows and stage.kind in ("filter", "flat_map"):
                break

    def annotate_exit(self, failure: Failure) -> Failure:
        """Add evidence to a crash or timeout. The next attempt gets a new executor in any case."""
        if (success_time_s := self._success_times_s.get(failure.stage)) is None:
            return failure
        age_s = self._context.now_s - success_time_s
        return replace(failure, follows_success=True, success_age_s=age_s)

    def record_failure(self, executor_id: int, failure: Failure, role: AttemptRole) -> bool:
        """Return whether the executor that reported `failure` must be replaced."""
        if role == "probe":  # There is no control to show whether the executor is broken.
            return True
        if failure.follows_success or failure.kind != "error":
            self._streaks[executor_id] = 1
            return False
        if role == "control":
            # An executor that has failed only controls is as good as a new one.
            return failure.success_age_s is not None or executor_id in self._streaks
        self._streaks[executor_id] += 1
        now_s = self._context.now_s
        limit, time_s = self._streak_limits.get(failure.stage, (0.0, -math.inf))
        limit = max(
            limit * 0.5 ** ((now_s - time_s) / _STREAK_LIMIT_HALF_LIFE_S), _INITIAL_STREAK_LIMIT
        )
        if self._streaks[executor_id] < limit:
            return False
        self._streaks[executor_id] = 0
        self._streak_limits[failure.stage] = (2 * limit, now_s)
        return True

    def record_construction(self, stage_index: int) -> None:
        self._constructed_indexes.add(stage_index)
        self._outage_starts_s.pop(stage_index, None)

    def plan_restart(self, stage_index: int, message: str) -> float | None:
        """Return the delay before a constructor that has failed is tried again, or None if never.

        A replacement is started exactly when a stage is down, and may need the same service.
        """
        now_s = self._context.now_s
        outage_s = now_s - self._outage_starts_s.setdefault(stage_index, now_s)
        if stage_index in self._constructed_indexes:
            timeout_s = OUTAGE_TIMEOUT_S if is_service_error(message) else INITIAL_OUTAGE_TIMEOUT_S
        else:
            timeout_s = INITIAL_OUTAGE_TIMEOUT_S if is_service_error(message) else 0.0
        return (
            min(max(outage_s / 4, _MIN_RESTART_S), _MAX_RESTART_S) if outage_s < timeout_s else None
        )

    def remove_executor(self, executor_id: int) -> None:
        self._streaks.pop(executor_id, None)
