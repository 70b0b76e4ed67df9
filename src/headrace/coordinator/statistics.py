"""Turns heartbeats and commits into rates, stage shares and the bottleneck sentence."""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import astuple, replace

from headrace.coordinator.advice import GainTotals, add_gains, describe_bottleneck
from headrace.coordinator.silence import StageSilence
from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.status import StageStatus
from headrace.protocol.stage_tree import StageTree

# A sample visits every worker, so a large cluster takes fewer of them.
MIN_SAMPLE_INTERVAL_S = 0.5
SAMPLE_INTERVAL_PER_WORKER_S = 0.002
SHARE_WINDOW_S = 5.0
# A file stays open for up to 45 s, so a shorter window would show commits as bursts.
RATE_WINDOW_S = 120.0
# For this long after a restart, commits include the work that was finished during the outage.
BACKLOG_COMMIT_S = 30.0
# A longer delay of a sample is a pause of the coordinator, which counts in no silence.
_MAX_SAMPLE_DELAY_S = 2.5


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
        self.silences = {stage.name: StageSilence() for stage in stages}
        # By worker: the `counters_id` and the counters of its last heartbeat.
        self._departed: dict[str, tuple[int, list[StageCounters]]] = {}
        self._departed_totals = [StageCounters() for _ in stages]
        # The part of an earlier run's totals that no worker has reported again.
        self._inherited_totals = [StageCounters() for _ in stages]
        reports = [StageReport(StageCounters()) for _ in stages]
        self._first_sample = _Sample(job_start_s, 0, reports, {})
        self._backlog_end_s = run_start_s + (BACKLOG_COMMIT_S if run_start_s > job_start_s else 0)
        self._samples = deque([self._first_sample])

    @property
    def _sample_interval_s(self) -> float:
        return max(MIN_SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_PER_WORKER_S * len(self.heartbeats))

    def inherit_totals(self, stages: list[StageStatus], time_s: float, outcome_count: int) -> None:
        """Start from the counters of an earlier run, whose workers may have left."""
        if len(stages) == len(self._stages):
            self._inherited_totals = [stage.counters for stage in stages]
            self.take_sample(time_s, outcome_count)

    def record_heartbeat(self, spec: WorkerSpec, heartbeat: Heartbeat) -> None:
        if len(heartbeat.stages) != len(self._stages):
            return
        previous = self.heartbeats.get(spec.worker_id)
        if previous is None and spec.worker_id not in self._departed:
            self._inherited_totals = [
                StageCounters(*(max(value, 0) for value in astuple(total - report.counters)))
                for total, report in zip(self._inherited_totals, heartbeat.stages, strict=True)
            ]
        if previous and previous.counters_id != heartbeat.counters_id:
            self.remove_worker(spec.worker_id)
        counters_id, counters = self._departed.pop(spec.worker_id, (None, []))
        if counters_id == heartbeat.counters_id:  # The heartbeat includes them.
            pairs = zip(self._departed_totals, counters, strict=True)
            self._departed_totals = [total - item for total, item in pairs]
        self.heartbeats[spec.worker_id] = heartbeat

    def remove_worker(self, worker_id: str) -> None:
        """Keep the worker's counters in the totals, but not its executors and queues."""
        if heartbeat := self.heartbeats.pop(worker_id, None):
            counters = [report.counters for report in heartbeat.stages]
            self._departed[worker_id] = heartbeat.counters_id, counters
            pairs = zip(self._departed_totals, counters, strict=True)
            self._departed_totals = [total + item for total, item in pairs]

    def is_sample_due(self, time_s: float) -> bool:
        return time_s >= self._samples[-1].time_s + self._sample_interval_s

    def take_sample(self, time_s: float, outcome_count: int) -> list[StageReport]:
        """Record and return each stage's totals over all workers."""
        totals = []
        for index, departed in enumerate(self._departed_totals):
            reports = [heartbeat.stages[index] for heartbeat in self.heartbeats.values()]
            earlier = departed + self._inherited_totals[index]
            counters = _sum_counters([earlier, *(report.counters for report in reports)])
            # A sum of floats in another order can be lower, which Prometheus takes for a reset.
            previous = self._samples[-1].stages[index].counters
            totals.append(
                StageReport(
                    StageCounters(*map(max, astuple(counters), astuple(previous))),
                    executor_count=sum(report.executor_count for report in reports),
                    queued_bytes=sum(report.queued_bytes for report in reports),
                    calling_count=sum(report.calling_count for report in reports),
                    computing_count=sum(report.computing_count for report in reports),
                )
            )
        max_elapsed_s = self._sample_interval_s + _MAX_SAMPLE_DELAY_S
        elapsed_s = min(time_s - self._samples[-1].time_s, max_elapsed_s)
        for stage, total in zip(self._stages, totals, strict=True):
            self.silences[stage.name].record_sample(total, elapsed_s)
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

    def summarize_stages(self, *, is_final: bool) -> list[StageStatus]:
        """Return every stage's status: recently, or over the whole job if `is_final`."""
        first, last = self._find_window_start(is_final), self._samples[-1]
        statuses = [
            replace(status, silent_s=0.0 if is_final else self.silences[status.name].reported_s)
            for status in map(_summarize_stage, self._stages, first.stages, last.stages)
        ]
        return _add_branches(StageTree(self._stages), statuses)

    def describe_bottleneck(self, *, is_final: bool) -> str:
        first, last = self._find_window_start(is_final), self._samples[-1]
        counters = [stage.counters for stage in last.stages]
        if any(item.busy_s and not (item.batch_count or item.output_rows) for item in counters):
            return ""  # The cost of a stage is unknown until a call returns.
        gains = {key: total - first.gains.get(key, 0.0) for key, total in last.gains.items()}
        return describe_bottleneck(self._stages, self.summarize_stages(is_final=is_final), gains)

    def _find_window_start(self, is_final: bool) -> _Sample:
        start_s = self._samples[-1].time_s - SHARE_WINDOW_S
        samples = () if is_final else reversed(self._samples)
        return next((item for item in samples if item.time_s <= start_s), self._first_sample)


def _summarize_stage(spec: StageSpec, first: StageReport, last: StageReport) -> StageStatus:
    total, window = last.counters, last.counters - first.counters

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


def _add_branches(tree: StageTree, statuses: list[StageStatus]) -> list[StageStatus]:
    for index in range(tree.write_index if tree.table_count > 1 else 0):
        forks = [i for i in tree.get_ancestors(index) if len(tree.get_edges(i)) > 1]
        statuses[index] = replace(
            statuses[index],
            fork_count=len(forks),
            starts_branch=tree.get_parent(index) in forks,
            table_indexes=tuple(i for i, leaf in enumerate(tree.leaf_indexes) if leaf == index),
        )
    return statuses


def _sum_counters(counters: Iterable[StageCounters]) -> StageCounters:
    return StageCounters(*map(sum, zip(*map(astuple, counters), strict=True)))


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator > 0 else 0.0
