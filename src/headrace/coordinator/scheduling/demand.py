"""Lease requests and backlogs, indexed so that no decision scans the workers."""

import itertools
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

# isolation:  the worker runs one suspect input alone, or is finishing its other inputs for that.
# failures:   the worker's inputs fail in a stage whose circuit is open, so it gets only retries.
# revocation: the worker is about to return inputs, or to receive returned ones.
# oversized:  the worker holds inputs that smaller ones must not take. It still gets leases.
# concurrency: the worker has no share of the first stage's `max_concurrency`.
# check:      the worker has yet to match the table's rows.
SuspensionReason = Literal[
    "check", "concurrency", "isolation", "failures", "revocation", "oversized", "partition", "stall"
]

_MAX_IGNORED_COUNT = 32


@dataclass(slots=True)
class _WorkerDemand:
    index: int
    requested_count: int = 0
    unstarted_count: int = 0
    suspensions: set[SuspensionReason] = field(default_factory=set)


class DemandIndex:
    """The workers that may get leases. Updates for any other worker are ignored."""

    def __init__(self) -> None:
        self._workers: OrderedDict[str, _WorkerDemand] = OrderedDict()
        self._indexes = itertools.count()
        self._requesters: OrderedDict[str, None] = OrderedDict()
        self._starved: OrderedDict[str, None] = OrderedDict()
        self._recently_successful: OrderedDict[str, None] = OrderedDict()
        self._workers_by_backlog: dict[int, dict[str, None]] = {}

    def __len__(self) -> int:
        return len(self._workers)

    def __contains__(self, worker_id: str) -> bool:
        return worker_id in self._workers

    @property
    def has_empty_backlog(self) -> bool:
        """Whether some worker has no unstarted inputs."""
        return 0 in self._workers_by_backlog

    def add_worker(self, worker_id: str, unstarted_count: int) -> None:
        self._workers[worker_id] = _WorkerDemand(next(self._indexes))
        self.update_worker(worker_id, unstarted_count)

    def remove_worker(self, worker_id: str) -> None:
        if worker_id in self._workers:
            self._remove_backlog(worker_id)
            del self._workers[worker_id]
            for index in (self._requesters, self._starved, self._recently_successful):
                index.pop(worker_id, None)

    def update_worker(
        self, worker_id: str, unstarted_count: int, requested_count: int | None = None
    ) -> None:
        """Set the worker's backlog and, unless `requested_count` is None, its standing request."""
        if (demand := self._workers.get(worker_id)) is None:
            return
        self._remove_backlog(worker_id)
        demand.unstarted_count = max(unstarted_count, 0)
        if requested_count is not None:
            demand.requested_count = requested_count
        if not (demand.unstarted_count and demand.suspensions):
            self._workers_by_backlog.setdefault(demand.unstarted_count, {})[worker_id] = None
        is_requesting = demand.requested_count > 0 and demand.suspensions <= {"oversized"}
        _set_member(self._requesters, worker_id, is_requesting)
        _set_member(self._starved, worker_id, is_requesting and not demand.unstarted_count)

    def set_suspended(self, worker_id: str, reason: SuspensionReason, is_suspended: bool) -> None:
        """Ignore the worker's request for as long as any `reason` is set."""
        demand = self._workers.get(worker_id)
        if demand is not None and (reason in demand.suspensions) != is_suspended:
            demand.suspensions ^= {reason}
            self.update_worker(worker_id, demand.unstarted_count)

    def is_suspended(self, worker_id: str, reason: SuspensionReason) -> bool:
        return reason in self._workers[worker_id].suspensions

    def record_success(self, worker_id: str) -> None:
        if worker_id in self._workers:
            self._recently_successful[worker_id] = None
            self._recently_successful.move_to_end(worker_id, last=False)

    def record_retry(self, worker_id: str) -> None:
        """Put the worker last among the retry candidates, which spreads retries."""
        for workers in (self._workers, self._recently_successful):
            if worker_id in workers:
                workers.move_to_end(worker_id)

    def list_candidates(self, count: int) -> list[str]:
        """Return `count` workers with recent successes, and then `count` of all workers."""
        return [
            *itertools.islice(self._recently_successful, count),
            *itertools.islice(self._workers, count),
        ]

    def list_successful_workers(self, max_count: int) -> list[str]:
        """Return the workers that succeeded most recently, except suspended ones."""
        worker_ids = itertools.islice(self._recently_successful, max_count)
        return [key for key in worker_ids if self._workers[key].suspensions <= {"revocation"}]

    def list_starved_workers(self) -> list[str]:
        """Return the workers without unstarted inputs, except suspended ones."""
        worker_ids = self._workers_by_backlog.get(0, ())
        return [key for key in worker_ids if self._workers[key].suspensions <= {"oversized"}]

    def get_index(self, worker_id: str) -> int:
        """Return the worker's number in the order of joining."""
        return self._workers[worker_id].index

    def get_requested_count(self, worker_id: str) -> int:
        return self._workers[worker_id].requested_count

    def get_unstarted_count(self, worker_id: str) -> int:
        return self._workers[worker_id].unstarted_count

    def find_starved_worker(self, is_ignored: Callable[[str], bool]) -> str | None:
        """Return the oldest requester that has no unstarted inputs, if it is among the first."""
        first_ids = itertools.islice(self._starved, _MAX_IGNORED_COUNT)
        return next(itertools.filterfalse(is_ignored, first_ids), None)

    def find_requester(self) -> str | None:
        """Return the next worker to serve: a starved one, or else the oldest requester."""
        return next(iter(self._starved or self._requesters), None)

    def find_largest_backlog(self) -> str | None:
        """Return the worker with the most unstarted inputs that can be revoked, if any has one."""
        unstarted_count = max(self._workers_by_backlog, default=0)
        return next(iter(self._workers_by_backlog[unstarted_count])) if unstarted_count else None

    def _remove_backlog(self, worker_id: str) -> None:
        unstarted_count = self._workers[worker_id].unstarted_count
        if (workers := self._workers_by_backlog.get(unstarted_count)) is not None:
            workers.pop(worker_id, None)
            if not workers:
                del self._workers_by_backlog[unstarted_count]


def _set_member(index: OrderedDict[str, None], worker_id: str, is_member: bool) -> None:
    if is_member:
        index[worker_id] = None
    else:
        index.pop(worker_id, None)
