"""How many workers a job needs while a `max_concurrency` limits it. Other jobs get the rest."""

import math
from collections import Counter
from typing import NamedTuple

from headrace.coordinator.advice import CALL_LIMITED_SHARE
from headrace.coordinator.scheduling.concurrency import count_slots
from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.reports import StageReport

WINDOW_S = 15.0
# Each move drains a worker and reloads its models, so a raised limit stays for this long.
HOLD_S = 600.0
# The other stages keep this many times the capacity that they use.
_HEADROOM = 2
_CALLS_PER_ASYNC_EXECUTOR = 32
# The limit doubles unless the stage is at its limit, or between these shares of its earlier rate.
_MIN_RATE_SHARE, _MAX_RATE_SHARE = 0.9, 1.25


class _Baseline(NamedTuple):
    """The limiting stage, before the job gave up workers."""

    stage_index: int
    row_rate: float
    worker_count: int


class WorkerLimit:
    def __init__(self, membership: Membership) -> None:
        self.max_worker_count = math.inf
        self._membership = membership
        self._baseline: _Baseline | None = None
        self._window_start_s = self._hold_end_s = -math.inf
        self._first_totals: list[StageReport] = []
        self._sample_count = 0
        # By stage index: the samples of this window in which rows were queued.
        self._backlog_counts = Counter[int]()

    def record_sample(self, totals: list[StageReport], time_s: float) -> None:
        """Update `max_worker_count` from each stage's `totals` over all workers."""
        self._sample_count += 1
        self._backlog_counts.update(i for i, total in enumerate(totals) if total.queued_bytes)
        if (duration_s := time_s - self._window_start_s) < WINDOW_S:
            return
        if self._first_totals and not self._membership.list_unserved_stages():
            pairs = list(zip(self._first_totals, totals, strict=True))
            self._update_limit(
                [(b.counters.busy_s - a.counters.busy_s) / duration_s for a, b in pairs],
                [(b.counters.input_rows - a.counters.input_rows) / duration_s for a, b in pairs],
                time_s,
            )
        self._first_totals, self._window_start_s, self._sample_count = totals, time_s, 0
        self._backlog_counts.clear()

    def _update_limit(
        self, busy_counts: list[float], row_rates: list[float], time_s: float
    ) -> None:
        stages, worker_count = self._membership.stages, len(self._membership.workers)
        min_backlog_count = CALL_LIMITED_SHARE * self._sample_count
        call_shares = [
            count / (stage.max_concurrency or math.inf)
            for stage, count in zip(stages, busy_counts, strict=True)
        ]
        # An async executor is busy with any number of calls, so only its queue shows the limit.
        limiting_indexes = {
            index
            for index, stage in enumerate(stages)
            if call_shares[index] >= CALL_LIMITED_SHARE
            or (stage.is_async and self._backlog_counts[index] >= min_backlog_count)
        }
        if (baseline := self._baseline) and worker_count < baseline.worker_count:
            index = baseline.stage_index
            rate_share = row_rates[index] / baseline.row_rate
            has_same_rate = _MIN_RATE_SHARE <= rate_share <= _MAX_RATE_SHARE
            is_unchanged = has_same_rate and index in limiting_indexes
            if call_shares[index] < _MIN_RATE_SHARE and not is_unchanged:
                self.max_worker_count, self._hold_end_s = 2 * self.max_worker_count, time_s + HOLD_S
            if self.max_worker_count < baseline.worker_count:
                return
        self._baseline, self.max_worker_count = None, math.inf
        for index, stage in enumerate(stages):
            if (
                stage.max_concurrency
                and index in limiting_indexes
                and row_rates[index] > 0
                and time_s >= self._hold_end_s
            ):
                self._baseline = _Baseline(index, row_rates[index], worker_count)
                self.max_worker_count = self._estimate_worker_count(index, busy_counts)

    def _estimate_worker_count(self, limiting_index: int, busy_counts: list[float]) -> int:
        worker_count = 0.0
        for index in self._membership.needed_indexes:
            stage, executor_count = self._membership.stages[index], _HEADROOM * busy_counts[index]
            if index == limiting_index:
                assert stage.max_concurrency is not None
                executor_count = stage.max_concurrency / (
                    _CALLS_PER_ASYNC_EXECUTOR if stage.is_async else 1
                )
            hosts = self._membership.workers_by_stage[index].values()
            worker_count += executor_count / min(count_slots(stage, spec) for spec in hosts)
        return max(math.ceil(worker_count), 1)
