"""Measures for how long no call of a stage has returned, on any worker."""

from dataclasses import dataclass

from headrace.protocol.messages.reports import StageReport

# The status omits a shorter silence.
MIN_REPORTED_SILENCE_S = 15.0


@dataclass(slots=True)
class StageSilence:
    """A silence starts with a running call. A call that fails or times out does not end it."""

    duration_s: float = 0.0
    # How long no call has been running, as while an executor is replaced after a timeout.
    idle_s: float = 0.0
    # The latest sample found calls, and none of them was using a core.
    is_waiting: bool = False
    return_count: int = 0

    @property
    def reported_s(self) -> float:
        is_long = self.duration_s - self.idle_s >= MIN_REPORTED_SILENCE_S
        return self.duration_s if is_long else 0.0

    def record_sample(self, totals: StageReport, elapsed_s: float) -> None:
        has_returned = totals.counters.return_count != self.return_count
        self.return_count = totals.counters.return_count
        self.is_waiting = totals.calling_count > 0 and not totals.computing_count
        self.idle_s = 0.0 if totals.calling_count else self.idle_s + elapsed_s
        if has_returned or self.idle_s >= MIN_REPORTED_SILENCE_S:
            self.duration_s = 0.0
        elif self.duration_s or totals.calling_count:
            self.duration_s += elapsed_s


def describe_silence(stage_name: str, duration_s: float) -> str:
    return f"no call of stage {stage_name!r} has returned for {int(duration_s)} s"
