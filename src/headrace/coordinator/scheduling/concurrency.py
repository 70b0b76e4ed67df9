"""Divides each stage's `max_concurrency` among the workers."""

import math
from dataclasses import dataclass

from headrace.coordinator.scheduling.membership import Membership
from headrace.protocol.messages.control import DISCONNECTION_TIMEOUT_S, SHARE_GRACE_S
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.reports import StageReport

# A worker that has lost its coordinator may use its shares for this long.
SHARE_EXPIRY_S = DISCONNECTION_TIMEOUT_S + SHARE_GRACE_S
# Each heartbeat of a stalled worker renews this.
_STALL_AVOIDANCE_S = 10.0


@dataclass(slots=True)
class _Share:
    granted_count: int = 0
    # The worker's last `StageReport.call_bound`.
    reported_count: int = 0
    # False from a raise until a report shows it. A report from before would confirm a reduction.
    is_confirmed: bool = True

    @property
    def reserved_count(self) -> int:
        return max(self.granted_count, self.reported_count)


class CallLimits:
    """The sum of the calls that may be in flight never exceeds a stage's `max_concurrency`.

    A share grows only by what other workers have confirmed to have given up.

    Args:
        start_s: Until then, workers may hold shares of a predecessor, and get only those.
    """

    def __init__(self, membership: Membership, start_s: float) -> None:
        self._membership = membership
        self._start_s = start_s
        self._shares: dict[int, dict[str, _Share]] = {
            index: {} for index, stage in enumerate(membership.stages) if stage.max_concurrency
        }
        # The stage index, size and expiry time of each share of a lost worker, by worker id.
        self._lost_shares: dict[str, list[tuple[int, int, float]]] = {}
        # The indexes of the stages in which an input needs a larger budget than it has had.
        self.oversized_indexes: set[int] = set()
        # By stage index and worker id: the `expiry_s` of `avoid_worker`.
        self._avoided: dict[tuple[int, str], float] = {}
        # By worker id: the indexes of the stages that it must not run.
        self._disabled_indexes: dict[str, set[int]] = {}
        self._has_disabled_changed = False
        # By stage index: the workers that get a share as soon as one is free.
        self._due_ids: dict[int, set[str]] = {index: set() for index in self._shares}
        # By table index: the stage indexes and worker ids that its election needs a share for.
        self.voter_shares: dict[int, set[tuple[int, str]]] = {}

    def has_share(self, worker_id: str, stage_index: int) -> bool:
        """Return whether the worker may run the stage, given that it is able to."""
        if (shares := self._shares.get(stage_index)) is None:
            return stage_index not in self._disabled_indexes.get(worker_id, ())
        return worker_id in shares and shares[worker_id].granted_count > 0

    def awaits_share(self, worker_id: str, stage_index: int) -> bool:
        is_due = worker_id in self._due_ids.get(stage_index, ())
        return is_due and not self.has_share(worker_id, stage_index)

    def may_get_share(self, worker_id: str, stage_index: int) -> bool:
        """Return whether nothing speaks against moving a share of the stage to the worker."""
        is_disabled = stage_index in self._disabled_indexes.get(worker_id, ())
        return not (is_disabled or (stage_index, worker_id) in self._avoided)

    def has_any_share(self, worker_id: str) -> bool:
        return any(self.has_share(worker_id, index) for index in self._shares)

    def set_disabled_stages(self, worker_id: str, stage_indexes: set[int]) -> None:
        self._disabled_indexes[worker_id] = stage_indexes
        self._has_disabled_changed = True

    def get_disabled_indexes(self, worker_id: str) -> frozenset[int]:
        """Return the worker's disabled stages, except those whose share it has yet to lose."""
        indexes = self._disabled_indexes.get(worker_id, ())
        return frozenset(index for index in indexes if not self.has_share(worker_id, index))

    def avoid_worker(self, worker_id: str, stage_index: int, expiry_s: float) -> None:
        """Give the worker a share of the stage only after all others, until `expiry_s`."""
        self._avoided[stage_index, worker_id] = expiry_s

    def avoid_stalled_worker(self, worker_id: str, time_s: float) -> None:
        """Prefer other workers for all stages, because this one cannot reach the store."""
        for index in self._shares:
            expiry_s = self._avoided.get((index, worker_id), 0.0)
            self.avoid_worker(worker_id, index, max(expiry_s, time_s + _STALL_AVOIDANCE_S))

    def clear_avoided_workers(self, stage_indexes: list[int]) -> None:
        items = self._avoided.items()
        self._avoided = {key: end_s for key, end_s in items if key[0] not in stage_indexes}

    def get_avoided_ids(self, stage_index: int) -> set[str]:
        return {worker_id for index, worker_id in self._avoided if index == stage_index}

    def get_limits(self, worker_id: str) -> dict[int, int]:
        return dict.fromkeys(sorted(self._disabled_indexes.get(worker_id, ())), 0) | {
            index: shares[worker_id].granted_count if worker_id in shares else 0
            for index, shares in self._shares.items()
        }

    def add_worker(self, worker_id: str) -> None:
        """Give a worker that was only disconnected its shares back."""
        for worker_ids in self._due_ids.values():
            worker_ids.add(worker_id)  # The next rebalancing decides.
        for index, count, _ in self._lost_shares.pop(worker_id, ()):
            self._shares[index][worker_id] = _Share(count, count, is_confirmed=False)

    def remove_worker(self, worker_id: str, time_s: float) -> None:
        """Keep the worker's shares reserved for as long as it may still be using them.

        A closed connection may be half-open, in which case the worker notices only by timeout.
        """
        for index, shares in self._shares.items():
            if share := shares.pop(worker_id, None):
                entry = (index, share.reserved_count, time_s + SHARE_EXPIRY_S)
                self._lost_shares.setdefault(worker_id, []).append(entry)

    def release_shares(self, worker_id: str) -> None:
        """Free the shares of a removed worker that is known to have stopped."""
        self._lost_shares.pop(worker_id, None)

    def record_reports(self, worker_id: str, reports: list[StageReport]) -> None:
        for index, report in enumerate(reports):
            if index in self._shares:
                share = self._shares[index].setdefault(worker_id, _Share())
                share.reported_count = report.call_bound
                share.is_confirmed |= report.call_bound >= share.granted_count

    def rebalance_shares(self, time_s: float) -> bool:
        """Move the shares toward their targets. Return whether any has changed."""
        for worker_id, entries in list(self._lost_shares.items()):
            if all(time_s >= expiry_s for _, _, expiry_s in entries):
                del self._lost_shares[worker_id]
        self._avoided = {key: end_s for key, end_s in self._avoided.items() if time_s < end_s}
        has_changed, self._has_disabled_changed = self._has_disabled_changed, False
        return sum(self._rebalance_stage(index, time_s) for index in self._shares) + has_changed > 0

    def _rebalance_stage(self, index: int, time_s: float) -> bool:
        stage, shares = self._membership.stages[index], self._shares[index]
        assert stage.max_concurrency is not None
        lost = (entry for entries in self._lost_shares.values() for entry in entries)
        free_count = stage.max_concurrency - sum(count for i, count, _ in lost if i == index)
        free_count -= sum(share.reserved_count for share in shares.values())
        # It is negative while a worker that has returned reports calls of a share that was reused.
        if time_s < self._start_s:
            free_count = min(free_count, 0)
        workers = self._membership.workers_by_stage[index].values()
        # If there are more workers than calls, those that have a share keep it, unless a vote needs
        # another, or an input the largest. Free shares go to the workers that joined first.
        elections = sorted(self.voter_shares.items(), reverse=True)
        voter_ranks = {key: rank for rank, pairs in elections for i, key in pairs if i == index}
        specs = sorted(
            workers,
            key=lambda spec: (
                (index, spec.worker_id) in self._avoided,
                voter_ranks.get(spec.worker_id, math.inf),
                -spec.memory_bytes if index in self.oversized_indexes else 0,
                not self.has_share(spec.worker_id, index),
            ),
        )
        has_changed = False
        counts = {spec.worker_id: 0 for spec in specs if spec.worker_id in shares}
        specs = [s for s in specs if index not in self._disabled_indexes.get(s.worker_id, ())]
        counts |= _divide_calls(stage, specs[: stage.max_concurrency])
        self._due_ids[index] = {worker_id for worker_id, count in counts.items() if count}
        for worker_id, count in counts.items():
            share = shares.setdefault(worker_id, _Share())
            count = min(count, max(share.granted_count, share.reserved_count + free_count))
            if count > share.granted_count:
                free_count -= max(count - share.reserved_count, 0)
                share.is_confirmed = False
            elif count == share.granted_count or not share.is_confirmed:
                continue
            share.granted_count, has_changed = count, True
        return has_changed


def count_slots(stage: StageSpec, spec: WorkerSpec) -> float:
    """Return how many executors of `stage` the worker's resources, or else its cores, can run."""
    slot_counts = (spec.resources[name] / amount for name, amount in stage.resources.items())
    return min(slot_counts, default=spec.cpu_count)


def _divide_calls(stage: StageSpec, specs: list[WorkerSpec]) -> dict[str, int]:
    """Give each worker one call, and the others in proportion to its slots or cores."""
    assert stage.max_concurrency is not None
    weights = {spec.worker_id: count_slots(stage, spec) for spec in specs}
    remaining_count, remaining_weight = stage.max_concurrency - len(specs), sum(weights.values())
    counts = {}
    for worker_id, weight in sorted(weights.items()):
        extra_count = round(remaining_count * weight / max(remaining_weight, weight))
        counts[worker_id] = 1 + extra_count
        remaining_count -= extra_count
        remaining_weight -= weight
    return counts
