"""Failures of a stage that are no input's fault, and the evidence that an executor reports."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from headrace.errors import MediaError
from headrace.executor.failures.classification import CallHistory, is_input_fault
from headrace.executor.failures.retries import RetryBudget
from headrace.protocol.messages.failure import Failure
from simulation.clock import Clock
from simulation.scenario import Defect


class StageFault(Protocol):
    def refuses_call(self, stage_index: int, clock: Clock) -> bool: ...


class StageOutage(NamedTuple):
    """Until `end_s`, `refused_share` of all calls of a stage raise."""

    stage_index: int
    end_s: float
    refused_share: float

    def refuses_call(self, stage_index: int, clock: Clock) -> bool:
        is_active = stage_index == self.stage_index and clock.now_s < self.end_s
        return is_active and clock.random.random() < self.refused_share


@dataclass
class StageQuota:
    """Until `end_s`, a stage raises after `call_count` calls in each window of `window_s`."""

    stage_index: int
    end_s: float
    call_count: int
    window_s: float
    _counts: Counter[float] = field(default_factory=Counter)

    def refuses_call(self, stage_index: int, clock: Clock) -> bool:
        if stage_index != self.stage_index or clock.now_s >= self.end_s:
            return False
        self._counts[window_index := clock.now_s // self.window_s] += 1
        return self._counts[window_index] > self.call_count


class _RetryClock(NamedTuple):
    clock: Clock

    def monotonic(self) -> float:
        return self.clock.now_s

    time = monotonic


class StageCalls:
    """Decides the result of each call of one executor."""

    def __init__(self, clock: Clock, faults: list[StageFault], stage_count: int) -> None:
        self._clock = clock
        self._faults = faults
        self._is_poisoned = False
        self._history = CallHistory(stage_count, lambda: clock.now_s)
        self._stage_index = 0
        self._last_failure = Failure(stage="", error_type="", message="")
        self.retry_budget = RetryBudget(
            is_evidence=lambda error, attempt_id: self._history.record_failure(
                self._stage_index, error, attempt_id
            ),
            clock=_RetryClock(clock),
            random=clock.random,
        )

    def draw_error(self, stage_index: int, defects: list[Defect | None]) -> Exception | None:
        """Return what the call raises, given the defect of each of its rows."""
        self._stage_index = stage_index
        self._is_poisoned |= "sticky" in defects
        if self._is_poisoned:
            return RuntimeError()
        if any(fault.refuses_call(stage_index, self._clock) for fault in self._faults):
            return ConnectionError()
        if any(defects):
            return MediaError() if "damaged" in defects else ValueError()
        self._history.record_success(stage_index)
        return None

    def record_failure(self, error: Exception, attempt_id: int, row_key: int) -> None:
        """Take an error of the latest call, which is not repeated any more."""
        self._last_failure = Failure(
            kind="invalid" if is_input_fault(error) else "error",
            stage="",
            error_type=type(error).__name__,
            message="simulated",
            traceback="simulated",
            may_be_outage=isinstance(error, OSError),
            is_executor_healthy=self._history.record_failure(self._stage_index, error, attempt_id),
            success_age_s=self._history.get_success_age(self._stage_index),
            row_key=self.retry_budget.select_row_key(error, row_key),
            exact_row_key=row_key,
        )

    def get_last_failure(self) -> Failure:
        return self._last_failure
