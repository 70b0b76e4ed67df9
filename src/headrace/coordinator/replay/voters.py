"""Which workers can vote on a table's first rows. See journal/bugs/first-commit-only-voter.md."""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import chain, filterfalse, islice, product

from headrace.coordinator.history import EventHistory
from headrace.coordinator.replay.election import MAX_VOTER_COUNT, rank_worker
from headrace.coordinator.replay.routes import Route
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.electorate import Electorate
from headrace.protocol.messages.job import WorkerSpec

# After a tie, or once it has excluded a worker, a job asks other jobs for voters for this long.
BORROW_TIMEOUT_S = 120.0


@dataclass(eq=False)
class Producer:
    spec: WorkerSpec
    probation_id: int
    # The stages of the user that it has had a share of, and so may have run.
    stage_indexes: set[int]
    has_failed_check: bool = False
    # Until then, its check may have failed in an outage, so only admitted workers can stand in.
    outage_end_s: float = -math.inf


class Voters:
    """`producers` are the workers that are on probation or have left it unmatched."""

    def __init__(
        self,
        context: TrialContext,
        limits: CallLimits,
        electorate: Electorate,
        history: EventHistory,
        producers: Mapping[int, Producer],
    ) -> None:
        self._context = context
        self._membership = context.hosts.membership
        self._indexes = context.routes.user_indexes
        self._limits = limits
        self._electorate = electorate
        self._producers = producers
        self._history = history
        # An earlier run's workers that have not returned. Any may have run any stage.
        self._earlier_ids = {record.worker_id for record, _ in history.list_expected_workers()}
        # By worker id: those that have matched in an earlier run, whose election is forgotten.
        self._matched_specs: dict[str, WorkerSpec] = {}
        self._borrow_start_s = math.inf

    def add_worker(self, spec: WorkerSpec, *, has_matched: bool) -> None:
        self._earlier_ids.discard(spec.worker_id)
        if has_matched:
            self._matched_specs[spec.worker_id] = spec

    def start_borrowing(self) -> None:
        """Only failed voters start the timeout, or a job would try each worker of the cluster."""
        if self._history.event_counts["worker_excluded"]:
            self._borrow_start_s = min(self._borrow_start_s, self._context.time_s)

    def is_alone(self, producer: Producer, *, is_present: bool) -> bool:
        """One that leaves must never have had a rival, since that may have left first."""
        worker_id = producer.spec.worker_id
        for index in producer.stage_indexes:
            if any(key != worker_id for key in self.list_eligible_ids(index)):
                return False
        if self.awaits_voters(producer.stage_indexes):
            return False
        rival_ids = (key for index in producer.stage_indexes for key in self._list_past_ids(index))
        return is_present or all(key == worker_id for key in rival_ids)

    def _list_past_ids(self, index: int) -> Iterator[str]:
        """Return the workers that may have run the stage so far, also in an earlier run."""
        producers, stage = self._producers.values(), self._membership.stages[index]
        yield from (item.spec.worker_id for item in producers if index in item.stage_indexes)
        yield from (key for key, spec in self._matched_specs.items() if spec.can_run(stage))
        yield from self._earlier_ids

    def blocks_voters(self, producer: Producer) -> bool:
        """Return whether it drains, and a stage's other workers get no share before its exit."""
        worker_id, membership = producer.spec.worker_id, self._membership
        return worker_id in membership.draining and any(
            self._limits.has_share(worker_id, index)
            and (member_ids := membership.workers_by_stage[index])
            and not any(self._limits.has_share(key, index) for key in member_ids)
            for index in producer.stage_indexes
            if membership.stages[index].max_concurrency
        )

    def has_quorum(self, routes: list[Route] | None = None) -> bool:
        """If all workers of a stage drain, those that have left still count as its voters.

        Otherwise the order of their exits would decide. `routes` are those that agree, and None
        stands for all remaining workers.
        """
        membership = self._membership
        for index in self._indexes:
            draining_ids = membership.draining_by_stage[index]
            if not draining_ids or membership.workers_by_stage[index]:
                continue
            voter_count = min(len(set(self._list_past_ids(index))), MAX_VOTER_COUNT)
            agreeing_ids = draining_ids if routes is None else {route[index] for route in routes}
            if voter_count > 1 and 2 * len(agreeing_ids) <= voter_count:
                return False
        return True

    def awaits_voters(self, indexes: Iterable[int]) -> bool:
        """Return whether an earlier coordinator's workers may yet rejoin one of these stages.

        The same holds if those that have matched all drain, and so may yet commit but cannot vote.
        """
        stages, count_voters = self._membership.stages, self._electorate.count_outside_voters
        if self._matched_specs and self._matched_specs.keys().isdisjoint(self._membership.workers):
            specs = filter(None, map(self._matched_specs.get, self._history.list_active_workers()))
            if any(spec.can_run(stages[index]) for spec, index in product(specs, indexes)):
                return True
        return self._context.hosts.expects_reconnections(self._context.time_s) and any(
            count_voters(stages[index]).unassigned_count for index in indexes
        )

    def list_borrowing_indexes(self, indexes: Iterable[int]) -> list[int]:
        """Return the stages with one worker, for which the cluster has a second voter elsewhere."""
        if self._context.time_s >= self._borrow_start_s + BORROW_TIMEOUT_S:
            return []
        membership, count_voters = self._membership, self._electorate.count_outside_voters
        return [
            index
            for index in indexes
            if len(membership.workers_by_stage[index]) + len(membership.draining_by_stage[index])
            < 2
            and membership.scan_workers(
                (self, "voters", index), partial(count_voters, membership.stages[index])
            ).connected_count
        ]

    def list_eligible_ids(self, index: int) -> Iterator[str]:
        """Return the stage's holders, and the workers that a share can move to. Ids may repeat."""
        limits, membership = self._limits, self._membership
        yield from self.list_holder_ids(index)
        if membership.stages[index].max_concurrency:
            yield from (
                key
                for key in membership.workers_by_stage[index]
                if limits.may_get_share(key, index) and not limits.has_share(key, index)
            )

    def needs_move(self) -> bool:
        """Return whether a stage's second voter must come from another job, or get a share."""
        return bool(self.list_borrowing_indexes(self._indexes)) or self._membership.scan_workers(
            (self, "holders"), lambda: any(map(self._has_single_holder, self._indexes))
        )

    def _has_single_holder(self, index: int) -> bool:
        if not self._membership.stages[index].max_concurrency:
            return False
        holder_ids = set(islice(self.list_holder_ids(index), 2))
        return len(holder_ids) < 2 and not holder_ids.issuperset(self.list_eligible_ids(index))

    def list_empty_output_voters(self, index: int) -> Iterable[str]:
        """A single share alternates between two workers, because each move may load a model."""
        if self._has_single_holder(index):
            return heapq.nsmallest(2, set(self.list_eligible_ids(index)), rank_worker)
        return self.list_holder_ids(index)

    def list_confirming_ids(self, index: int) -> list[str]:
        """Return the stage's holders that match the table, or all if none does."""
        worker_ids = list(self.list_holder_ids(index))
        return list(filterfalse(self._context.routes.is_candidate, worker_ids)) or worker_ids

    def list_holder_ids(self, index: int) -> Iterator[str]:
        limits, draining_ids = self._limits, self._membership.draining_by_stage[index]
        # A draining worker keeps its share until its exit, which would wait for the successor.
        is_share_held = any(limits.has_share(key, index) for key in draining_ids)
        return (
            key
            for key in chain(self._membership.workers_by_stage[index], draining_ids)
            if limits.has_share(key, index)
            or (limits.awaits_share(key, index) and not is_share_held)
        )
