"""Turns heartbeats and commits into rates, stage shares and the bottleneck sentence."""

import operator
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import astuple

from headrace.coordinator.advice import GainTotals, add_gains, describe_bottleneck
from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.status import StageStatus

# A sample visits every worker, so a large cluster takes fewer of them.
MIN_SAMPLE_INTERVAL_S = 0.5
SAMPLE_INTERVAL_PER_WORKER_S = 0.002
SHARE_WINDOW_S = 5.0
# A file stays open for up to 45 s, so a shorter window would show commits as bursts.
RATE_WINDOW_S = 120.0
# For this long after a restart, commits include the work that was finished during the outage.
BACKLOG_COMMIT_S = 30.0
# A job waits if no call of a stage has returned for this long, and for this many mean calls.
UNRESPONSIVE_S = 10.0
_UNRESPONSIVE_CALL_COUNT = 10
_MIN_HUNG_STEP_S = 2.0


@dataclass(slots=True)
class _Sample:
    time_s: float
    outcome_count: int
    stages: list[StageReport]
    gains: GainTotals


class RunStatistics:
    """Keeps each worker's last heartbeat, and sums them only when a sample is due.

    `run_start_s` is later than `job_start_s` if the coordinator has restarted during the job.
    """

    def __init__(self, stages: list[StageSpec], job_start_s: float, run_start_s: float) -> None:
        self.heartbeats: dict[str, Heartbeat] = {}
        self._stages = stages
        self._departed: dict[str, list[StageCounters]] = {}
        self._departed_totals = [StageCounters() for _ in stages]
        reports = [StageReport(StageCounters()) for _ in stages]
        self._first_sample = _Sample(job_start_s, 0, reports, {})
        self._backlog_end_s = run_start_s + (BACKLOG_COMMIT_S if run_start_s > job_start_s else 0)
        self._samples = deque([self._first_sample])

    def record_heartbeat(self, spec: WorkerSpec, heartbeat: Heartbeat) -> None:
        if len(heartbeat.stages) != len(self._stages):
            return
        if counters := self._departed.pop(spec.worker_id, None):
            self._departed_totals = list(map(_subtract_counters, self._departed_totals, counters))
        self.heartbeats[spec.worker_id] = heartbeat

    def remove_worker(self, worker_id: str) -> None:
        """Keep the worker's counters in the totals, but not its executors and queues."""
        if heartbeat := self.heartbeats.pop(worker_id, None):
            counters = self._departed[worker_id] = [report.counters for report in heartbeat.stages]
            pairs = zip(self._departed_totals, counters, strict=True)
            self._departed_totals = [_sum_counters(pair) for pair in pairs]

    def is_sample_due(self, time_s: float) -> bool:
        interval_s = max(MIN_SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_PER_WORKER_S * len(self.heartbeats))
        return time_s >= self._samples[-1].time_s + interval_s

    def take_sample(self, time_s: float, outcome_count: int) -> list[StageReport]:
        """Record and return each stage's totals over all workers."""
        totals = []
        for index, departed in enumerate(self._departed_totals):
            reports = [heartbeat.stages[index] for heartbeat in self.heartbeats.values()]
            totals.append(
                StageReport(
                    _sum_counters([departed, *(report.counters for report in reports)]),
                    executor_count=sum(report.executor_count for report in reports),
                    queued_bytes=sum(report.queued_bytes for report in reports),
                )
            )
        gains = add_gains(self._samples[-1].gains, self.heartbeats.values())
        self._samples.append(_Sample(time_s, outcome_count, totals, gains))
        while self._samples[1].time_s < time_s - RATE_WINDOW_S:
            self._samples.popleft()
        return totals

    def compute_rate(self, *, is_final: bool) -> float:
        """Return outcomes per second: recently, or over the whole job if `is_final`."""
        first, last = self._samples[0], self._samples[-1]
        if is_final or first.time_s < self._backlog_end_s:
            first = self._first_sample
        return _divide(last.outcome_count - first.outcome_count, last.time_s - first.time_s)

    def has_recent_outcomes(self) -> bool:
        """Return whether an outcome was committed in the last `SHARE_WINDOW_S`."""
        first = self._find_window_start(is_final=False)
        return self._samples[-1].outcome_count > first.outcome_count

    def find_unresponsive_stage(self) -> str | None:
        """Return a stage without progress whose calls fail, or take much longer than before."""
        if self._samples[-1].time_s < self._first_sample.time_s + UNRESPONSIVE_S:
            return None
        recent_stages = self._find_window_start(False, UNRESPONSIVE_S).stages
        for index, spec in enumerate(self._stages):
            total = self._samples[-1].stages[index].counters
            window = _subtract_counters(total, recent_stages[index].counters)
            if window.backoff_s > max(UNRESPONSIVE_S / 2, window.busy_s) and not window.output_rows:
                return spec.name
            if spec.kind == "write" or not total.batch_count:
                continue
            # The busy time of calls that hang must not count in the mean.
            counters = (sample.stages[index].counters for sample in self._samples)
            busy_s = next(item.busy_s for item in counters if item.batch_count == total.batch_count)
            window_s = max(UNRESPONSIVE_S, _UNRESPONSIVE_CALL_COUNT * busy_s / total.batch_count)
            first = self._find_window_start(False, window_s)
            window = _subtract_counters(total, first.stages[index].counters)
            # A step also ends if its call times out and is repeated.
            max_step_s = _UNRESPONSIVE_CALL_COUNT * busy_s / total.batch_count
            has_steps = window.busy_s < window.step_count * max(max_step_s, _MIN_HUNG_STEP_S)
            # The calls of a blocking stage, which has steps, include those that have failed.
            has_calls = has_steps if window.step_count else window.batch_count
            has_progress = has_calls or window.output_rows
            if window.busy_s > window_s / 2 and not has_progress:
                return spec.name
        return None

    def summarize_stages(self, *, is_final: bool) -> list[StageStatus]:
        """Return every stage's status: recently, or over the whole job if `is_final`."""
        first, last = self._find_window_start(is_final), self._samples[-1]
        return list(map(_summarize_stage, self._stages, first.stages, last.stages))

    def describe_bottleneck(self, *, is_final: bool) -> str:
        first, last = self._find_window_start(is_final), self._samples[-1]
        counters = [stage.counters for stage in last.stages]
        if any(item.busy_s and not (item.batch_count or item.output_rows) for item in counters):
            return ""  # The cost of a stage is unknown until a call returns.
        gains = {key: total - first.gains.get(key, 0.0) for key, total in last.gains.items()}
        return describe_bottleneck(self._stages, self.summarize_stages(is_final=is_final), gains)

    def _find_window_start(self, is_final: bool, window_s: float = SHARE_WINDOW_S) -> _Sample:
        start_s = self._samples[-1].time_s - window_s
        samples = () if is_final else reversed(self._samples)
        return next((item for item in samples if item.time_s <= start_s), self._first_sample)


def _summarize_stage(spec: StageSpec, first: StageReport, last: StageReport) -> StageStatus:
    total, window = last.counters, _subtract_counters(last.counters, first.counters)

    def compute_share(duration_s: float) -> float:
        return min(max(_divide(duration_s, window.executor_s), 0.0), 1.0)

    return StageStatus(
        name=spec.name,
        resources=dict(spec.resources),
        executor_count=last.executor_count,
        busy_share=compute_share(window.busy_s),
        starved_share=compute_share(window.starved_s),
        blocked_share=compute_share(window.blocked_s),
        memory_limited_share=compute_share(window.memory_limited_s),
        queued_bytes=last.queued_bytes,
        expansion=_divide(total.output_bytes, total.input_bytes),
        mean_batch_rows=_divide(window.input_rows, window.batch_count)
        or _divide(total.input_rows, total.batch_count),
        counters=total,
    )


def _sum_counters(counters: Iterable[StageCounters]) -> StageCounters:
    return StageCounters(*map(sum, zip(*map(astuple, counters), strict=True)))


def _subtract_counters(left: StageCounters, right: StageCounters) -> StageCounters:
    return StageCounters(*map(operator.sub, astuple(left), astuple(right)))


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator > 0 else 0.0
