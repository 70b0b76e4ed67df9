"""Failures of a stage that are no input's fault, and the evidence that an executor reports."""

from typing import NamedTuple

from headrace.errors import MediaError
from headrace.executor.failures.classification import CallHistory, is_input_fault
from headrace.protocol.messages.failure import Failure
from simulation.clock import Clock
from simulation.scenario import Defect


class StageOutage(NamedTuple):
    """Until `end_s`, `refused_share` of all calls of a stage raise."""

    stage_index: int
    end_s: float
    refused_share: float


class StageCalls:
    """Decides the result of each call of one executor.

    No call is repeated in place, so the coordinator's rounds alone must tell the failures apart.
    """

    def __init__(self, clock: Clock, outages: list[StageOutage], stage_count: int) -> None:
        self._clock = clock
        self._outages = outages
        self._is_poisoned = False
        self._history = CallHistory(stage_count, lambda: clock.now_s)
        self._last_failure = Failure(stage="", error_type="", message="")

    def finish_call(self, stage_index: int, attempt_id: int, defects: list[Defect | None]) -> bool:
        """Return whether the call succeeds, given the defect of each of its rows."""
        error: Exception
        self._is_poisoned |= "sticky" in defects
        if self._is_poisoned:
            error = RuntimeError()
        elif any(
            outage.stage_index == stage_index
            and self._clock.now_s < outage.end_s
            and self._clock.random.random() < outage.refused_share
            for outage in self._outages
        ):
            error = ConnectionError()
        elif any(defects):
            error = MediaError() if "damaged" in defects else ValueError()
        else:
            self._history.record_success(stage_index)
            return True
        self._last_failure = Failure(
            kind="invalid" if is_input_fault(error) else "error",
            stage="",
            error_type=type(error).__name__,
            message="simulated",
            traceback="simulated",
            may_be_outage=isinstance(error, OSError),
            is_executor_healthy=self._history.record_failure(stage_index, error, attempt_id),
            success_age_s=self._history.get_success_age(stage_index),
        )
        return False

    def get_last_failure(self) -> Failure:
        return self._last_failure
