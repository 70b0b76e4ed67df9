"""Finds the inputs that another worker would finish sooner, and the idle workers to run them."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from pyroaring import BitMap

from headrace.coordinator.events import TICK_INTERVAL_S
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.position_counter import PositionCounter
from headrace.protocol.messages.control import Heartbeat
from headrace.protocol.messages.reports import StageCounters

# A worker is silent after this many intervals without a heartbeat, and stuck without progress.
SILENT_INTERVAL_COUNT = 3
# A copy repeats what the holder has done, which is half of the input on average. So it wins if it
# is twice as fast. The rest is a margin for inputs whose rows cost more than others.
SLOWDOWN_FACTOR = 3.0
# In less busy time than this, one first call or one wait for a core can exceed that factor.
_MIN_COMPARED_S = 2.0
# A worker that has rows but makes no progress may be loading a model or waiting for memory.
STUCK_TIMEOUT_S = 15.0
# The delay before a further copy of an input. It doubles each time.
INITIAL_BACKOFF_S = 5.0
# A longer gap between ticks means that the coordinator was paused, and is no worker's silence.
_MAX_TICK_S = 5 * TICK_INTERVAL_S

Reason = Literal["silent", "stuck", "slow"]


class Copy(NamedTuple):
    recipient_id: str
    positions: BitMap


@dataclass(slots=True)
class _Progress:
    """One worker. Times are those of `Speculator`'s clock."""

    heartbeat_s: float
    progress_s: float
    # The event time of `heartbeat`. The other clock runs slow while the coordinator is busy.
    arrival_s: float = -math.inf
    is_idle: bool = False
    # Its inputs were copied because it was stuck, and it has made no progress since.
    is_stuck: bool = False
    total: float = 0.0
    heartbeat: Heartbeat | None = None
    # The counters at the start of the job's ending.
    baseline: list[StageCounters] = field(default_factory=list)


class Speculator:
    """Copies never stop for good, because any holder may be cut off from the store for ever."""

    def __init__(self, leases: LeaseTable, membership: Membership) -> None:
        self._membership = membership
        self._leases = leases
        # Time in fetch and write is also spent waiting for a store that is out of reach.
        self._user_indexes = [
            i for i, stage in enumerate(membership.stages) if stage.kind not in ("fetch", "write")
        ]
        # A clock that excludes pauses of the coordinator.
        self._now_s, self._last_tick_s = 0.0, -math.inf
        self._cluster_progress_s = 0.0
        self._latest_arrival_s = -math.inf
        self._workers: dict[str, _Progress] = {}
        self._copy_counts = PositionCounter()
        self._backoffs: list[tuple[float, BitMap]] = []
        # Inputs that have timed out. They make any holder look slow, so that is no reason to copy.
        self.hanging = BitMap()
        self.list_finished_positions: Callable[[], BitMap] = BitMap

    def add_worker(self, worker_id: str) -> None:
        self._workers[worker_id] = _Progress(self._now_s, self._now_s)

    def remove_worker(self, worker_id: str) -> None:
        self._workers.pop(worker_id, None)

    def advance_clock(self, time_s: float) -> None:
        self._now_s += min(time_s - self._last_tick_s, _MAX_TICK_S)
        self._last_tick_s = time_s

    def record_heartbeat(
        self, worker_id: str, heartbeat: Heartbeat, time_s: float, *, is_ending: bool
    ) -> None:
        total = sum([report.counters.output_rows for report in heartbeat.stages], 0.0)
        # A copy of a call that waits for a service would only take its share of a quota.
        counters = [heartbeat.stages[index].counters for index in self._user_indexes]
        total += sum([item.busy_s + item.backoff_s for item in counters])
        if (worker := self._workers.get(worker_id)) is None:
            return
        worker.heartbeat, worker.heartbeat_s = heartbeat, self._now_s
        worker.arrival_s = self._latest_arrival_s = time_s
        if total != worker.total or heartbeat.is_flushing:
            worker.total, worker.is_stuck = total, False
            worker.progress_s = self._cluster_progress_s = self._now_s
        worker.is_idle = heartbeat.is_idle and not heartbeat.is_writer_stalled
        if not (is_ending and worker.baseline):
            worker.baseline = [report.counters for report in heartbeat.stages]

    def record_lease(self, worker_id: str) -> None:
        worker = self._workers[worker_id]
        worker.is_idle = False
        if not self._leases.get_positions(worker_id):
            worker.progress_s = self._now_s

    def is_idle(self, worker_id: str) -> bool:
        return self._workers[worker_id].is_idle

    def is_stuck(self, worker_id: str) -> bool:
        return self._workers[worker_id].is_stuck

    def is_silent(self, worker_id: str) -> bool:
        return self._has_timed_out(self._workers[worker_id].heartbeat_s)

    def is_overdue(self, worker_id: str) -> bool:
        """Return whether its heartbeat is an interval older than the cluster's latest one."""
        interval_s = compute_heartbeat_interval(len(self._membership.workers))
        return self._workers[worker_id].arrival_s + interval_s < self._latest_arrival_s

    def take_stuck_suspects(self) -> dict[str, BitMap]:
        """Return the exclusive inputs to take from holders without progress. None is copied."""
        stuck = {}
        for worker_id, positions in self._leases.find_holders(self._leases.exclusive).items():
            worker = self._workers.get(worker_id)
            timeout_s = STUCK_TIMEOUT_S * 2 ** self._copy_counts.get_highest_count(positions)
            if worker and self._now_s > worker.progress_s + timeout_s:
                self._copy_counts.increment_counts(positions)
                stuck[worker_id] = positions
        return stuck

    def plan_copies(self, starved_ids: list[str], max_count: int) -> tuple[list[Copy], set[Reason]]:
        """Return the copies to lease now to workers without unstarted inputs, and why."""
        starved_ids = [key for key in starved_ids if not self.is_silent(key)]
        idle_ids = [key for key in starved_ids if self._has_idle_capacity(key)]
        costs = self._estimate_row_costs(idle_ids)
        reasons = {
            key: self._diagnose_holder(key, costs)
            for key in self._workers
            if self._leases.get_positions(key)
        }
        if not any(reasons.values()):
            return [], set()
        self._backoffs = [item for item in self._backoffs if self._now_s < item[0]]
        excluded = BitMap.union(
            self.list_finished_positions(),
            self._leases.exclusive,
            *(positions for _, positions in self._backoffs),
            *(self._leases.get_positions(key) for key, reason in reasons.items() if not reason),
        )
        copies: list[Copy] = []
        copied_reasons = set()
        for holder_id, reason in reasons.items():
            if not reason or not (positions := self._leases.get_positions(holder_id) - excluded):
                continue
            if reason == "slow":
                positions -= self.hanging
            # A silent holder will not finish at all, so even a busy worker is faster.
            recipient_ids = starved_ids if reason == "silent" else idle_ids
            recipient_ids = [key for key in recipient_ids if key != holder_id]
            recipient_ids = [key for key in recipient_ids if not reasons.get(key)] or recipient_ids
            for index, key in enumerate(recipient_ids[: len(positions)]):
                share = positions[index :: len(recipient_ids)] - self._leases.get_positions(key)
                if share := share[:max_count]:
                    copies.append(Copy(key, share))
                    copied_reasons.add(reason)
                    self._workers[holder_id].is_stuck |= reason == "stuck"
                    self._delay_copies(share)
                    excluded |= share
        return copies, copied_reasons

    def _delay_copies(self, positions: BitMap) -> None:
        backoff_s = INITIAL_BACKOFF_S * 2 ** self._copy_counts.get_highest_count(positions)
        self._copy_counts.increment_counts(positions)
        self._backoffs.append((self._now_s + backoff_s, positions))

    def _has_timed_out(self, start_s: float) -> bool:
        interval_s = compute_heartbeat_interval(len(self._membership.workers))
        return self._now_s >= start_s + SILENT_INTERVAL_COUNT * interval_s

    def _has_idle_capacity(self, worker_id: str) -> bool:
        """Return whether the worker is idle, and so is a worker of each stage that it lacks."""
        membership = self._membership
        return self.is_idle(worker_id) and all(
            worker_id in workers or any(map(self.is_idle, workers))
            for workers in map(membership.workers_by_stage.__getitem__, membership.needed_indexes)
        )

    def _estimate_row_costs(self, worker_ids: list[str]) -> dict[int, float]:
        """Return the seconds per output row that the workers have needed, by stage index."""
        heartbeats = [item for key in worker_ids if (item := self._workers[key].heartbeat)]
        costs = {}
        for index in self._user_indexes:
            counters = [heartbeat.stages[index].counters for heartbeat in heartbeats]
            if row_count := sum(item.output_rows for item in counters):
                costs[index] = sum(item.busy_s for item in counters) / row_count
        return costs

    def _diagnose_holder(self, worker_id: str, costs: dict[int, float]) -> Reason | None:
        worker = self._workers[worker_id]
        if self.is_silent(worker_id):
            return "silent"
        if (heartbeat := worker.heartbeat) is None:
            return None
        # While any worker makes progress, it may be with the holder's rows.
        if heartbeat.is_writer_stalled or (
            self._has_timed_out(max(self._cluster_progress_s, worker.progress_s))
            and (heartbeat.is_idle or self._now_s > worker.progress_s + STUCK_TIMEOUT_S)
        ):
            return "stuck"
        actual_s = expected_s = 0.0
        for index, cost_s in costs.items():
            first, last = worker.baseline[index], heartbeat.stages[index].counters
            # The calls in flight have taken time, and have no output yet.
            row_count = last.output_rows - first.output_rows
            call_rows = last.output_rows / max(last.batch_count, 1)
            pending_count = heartbeat.stages[index].executor_count * call_rows
            if row_count:
                actual_s += last.busy_s - first.busy_s
                expected_s += cost_s * (row_count + min(pending_count, row_count))
        is_slow = actual_s >= _MIN_COMPARED_S and actual_s > SLOWDOWN_FACTOR * expected_s > 0
        return "slow" if is_slow else None
