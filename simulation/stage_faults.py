"""Failures of a stage that are no input's fault, and the evidence that an executor reports."""

from typing import NamedTuple

from headrace.protocol.failure import Failure
from simulation.clock import Clock
from simulation.scenario import Defect


class StageOutage(NamedTuple):
    """Until `end_s`, `refused_share` of all calls of a stage raise."""

    stage_index: int
    end_s: float
    refused_share: float


class CallHistory:
    """Decides the result of each call of one executor."""

    def __init__(self, clock: Clock, outages: list[StageOutage]) -> None:
        self._clock = clock
        self._outages = outages
        self._is_poisoned = False
        # By stage index.
        self._success_times_s: dict[int, float] = {}
        self._healthy_indexes: set[int] = set()
        self._last_failure = Failure(stage="", error_type="", message="")

    def finish_call(self, stage_index: int, defects: list[Defect | None]) -> bool:
        """Return whether the call succeeds, given the defect of each of its rows."""
        now_s = self._clock.now_s
        self._is_poisoned |= "sticky" in defects
        if self._is_poisoned:
            error_type = "RuntimeError"
        elif any(
            outage.stage_index == stage_index
            and now_s < outage.end_s
            and self._clock.random.random() < outage.refused_share
            for outage in self._outages
        ):
            error_type = "ConnectionError"
        elif any(defects):
            error_type = "MediaError" if "damaged" in defects else "ValueError"
        else:
            self._success_times_s[stage_index] = now_s
            self._healthy_indexes.add(stage_index)
            return True
        success_time_s = self._success_times_s.get(stage_index)
        self._last_failure = Failure(
            kind="invalid" if error_type == "MediaError" else "error",
            stage="",
            error_type=error_type,
            message="simulated",
            traceback="simulated",
            follows_success=stage_index in self._healthy_indexes,
            success_age_s=None if success_time_s is None else now_s - success_time_s,
        )
        self._healthy_indexes.clear()  # Fused stages share a process, and whatever broke it.
        return False

    def get_last_failure(self) -> Failure:
        return self._last_failure
