"""Chooses the workers of a replay. Each stage is pinned, so a result has known producers."""

import zlib
from collections.abc import Iterator
from functools import partial
from itertools import filterfalse

from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.scheduling.scheduler import Scheduler

# The id of the worker for each stage before the write stage, by index. The first holds the inputs.
Route = dict[int, str]


class RoutePlanner:
    """Plans the routes of one table.

    Attributes:
        indexes: The stages before the table.
        user_indexes: Those that compute values for it.
        unmatched_ids: The workers on probation whose check is running. They count as candidates.
    """

    def __init__(self, hosts: StageHosts, scheduler: Scheduler, table_index: int) -> None:
        self._hosts = hosts
        self._membership = hosts.membership
        self._scheduler = scheduler
        self.indexes = hosts.membership.tree.get_path(table_index)[:-1] or (0,)
        stages = ((index, hosts.membership.stages[index]) for index in self.indexes)
        self.user_indexes = [
            i for i, stage in stages if not (stage.kind in ("fetch", "write") or stage.is_implicit)
        ]
        self.unmatched_ids: set[str] = set()

    def is_candidate(self, worker_id: str) -> bool:
        return worker_id in self._membership.candidate_ids or worker_id in self.unmatched_ids

    def plan_route(self, main_id: str, variant: int, *, may_use_candidates: bool) -> Route | None:
        """Return a route on which `main_id` runs each stage that it can, or None if there is none.

        Admitted workers run the others, and `variant` selects among them. Candidates are used only
        for a stage without an admitted worker.
        """
        route: Route = {}
        rank = zlib.crc32(main_id.encode()) + variant
        for index in self.indexes:
            used_ids = [key for key in reversed(route.values()) if self._can_help(key, index)]
            if self._can_run(main_id, index):
                route[index] = main_id
            elif used_ids:
                route[index] = used_ids[0]
            elif helper_id := self._select_helper(index, rank, may_use_candidates):
                route[index] = helper_id
            else:
                return None
        return route

    def plan_admitted_route(self, variant: int) -> Route | None:
        """Return a route without candidates. A new coordinator chooses the same for `variant` 0."""
        holder_id = self._select_helper(0, variant, may_use_candidates=False)
        return self.plan_route(holder_id, 0, may_use_candidates=False) if holder_id else None

    def plan_control_route(self, route: Route, variant: int) -> Route | None:
        """Return `route` with admitted workers in place of its candidates."""
        control: Route = {}
        for index, worker_id in route.items():
            if not self.is_candidate(worker_id):
                control[index] = worker_id
            elif helper_id := self._select_helper(index, variant, may_use_candidates=False):
                control[index] = helper_id
            else:
                return None
        return None if control == route else control

    def is_usable(self, route: Route) -> bool:
        return all(self._can_run(worker_id, index) for index, worker_id in route.items())

    def list_unserved_indexes(self) -> list[int]:
        """Return the stages that no admitted worker has a share of."""
        return [
            index
            for index in self.indexes
            if not any(self._hosts.has_share(key, index) for key in self._list_admitted_ids(index))
        ]

    def _list_admitted_ids(self, index: int) -> Iterator[str]:
        return filterfalse(self.is_candidate, self._membership.workers_by_stage[index])

    def _select_helper(self, index: int, rank: int, may_use_candidates: bool) -> str | None:
        """Prefer an admitted worker that takes ordinary inputs, and then any admitted one."""
        groups = self._membership.scan_workers((self, index), partial(self._group_helpers, index))
        for worker_ids in groups if may_use_candidates else groups[:2]:
            for offset in range(rank, rank + len(worker_ids)):
                if self._can_run(worker_id := worker_ids[offset % len(worker_ids)], index):
                    return worker_id
        return None

    def _group_helpers(self, index: int) -> list[list[str]]:
        """Return the workers that can run a stage, in the order of `_select_helper`."""
        admitted_ids = sorted(self._list_admitted_ids(index))
        membership = self._membership
        groups = (
            filter(partial(self._can_help, index=index), admitted_ids),
            admitted_ids,
            sorted(membership.workers_by_stage[index]),
            sorted(membership.draining_by_stage[index]),
        )
        return [[key for key in group if self._can_run(key, index)] for group in groups]

    def _can_run(self, worker_id: str, index: int) -> bool:
        membership = self._membership
        return (
            worker_id in membership.workers_by_stage[index]
            or worker_id in membership.draining_by_stage[index]
        ) and self._hosts.has_share(worker_id, index)

    def _can_help(self, worker_id: str, index: int) -> bool:
        is_available = index > 0 or self._scheduler.accepts_inputs(worker_id)
        return is_available and self._hosts.can_host(worker_id, index)
