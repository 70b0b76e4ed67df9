"""The workers to which the failure policy can route an attempt, now or once they have returned."""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from itertools import islice, takewhile
from typing import NamedTuple

from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import DISCONNECTION_TIMEOUT_S, AttemptOptions, Peer
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.status import WorkerRecord

# A worker that has left is expected back for this long. The end of a job waits for that.
RETURN_TIMEOUT_S = 240.0
# A stage that has failed on this many workers in turn is down, so its shares stop moving.
_MAX_AVOIDED_COUNT = 4
_LARGER_HOST_COUNT = 8


class _Departure(NamedTuple):
    worker: WorkerSpec | WorkerRecord
    time_s: float

    def has_expired(self, time_s: float) -> bool:
        return time_s >= self.time_s + RETURN_TIMEOUT_S


class ExpectedWorkers:
    """Workers that have left within `RETURN_TIMEOUT_S`. A `WorkerRecord` may run any stage."""

    def __init__(self) -> None:
        self._departures: OrderedDict[str, _Departure] = OrderedDict()
        # By the name of each stage that `find_budget` has been asked about: its largest worker.
        self._largest: dict[str, tuple[StageSpec, _Departure | None]] = {}

    def add_worker(self, worker: WorkerSpec | WorkerRecord, departure_s: float) -> None:
        self.remove_worker(worker.worker_id)
        added = self._departures[worker.worker_id] = _Departure(worker, departure_s)
        while (oldest := next(iter(self._departures.values()))).has_expired(departure_s):
            self.remove_worker(oldest.worker.worker_id)
        for stage, largest in self._largest.values():
            self._largest[stage.name] = stage, _select_largest(stage, [largest, added])

    def remove_worker(self, worker_id: str) -> None:
        if removed := self._departures.pop(worker_id, None):
            self._largest = {k: item for k, item in self._largest.items() if item[1] is not removed}

    def find_budget(self, stage: StageSpec, time_s: float) -> int:
        """Return the largest budget of those that can run `stage`, or 0."""
        largest = self._largest.get(stage.name, (stage, None))[1]
        if stage.name not in self._largest or (largest and largest.has_expired(time_s)):
            departures = (
                item for item in self._departures.values() if not item.has_expired(time_s)
            )
            largest = _select_largest(stage, departures)
            self._largest[stage.name] = stage, largest
        return largest.worker.memory_bytes if largest else 0


def _select_largest(stage: StageSpec, departures: Iterable[_Departure | None]) -> _Departure | None:
    """Among equal budgets, return the worker that is expected for longest."""
    candidates = (
        item
        for item in departures
        if item and (isinstance(item.worker, WorkerRecord) or item.worker.can_run(stage))
    )
    return max(candidates, key=lambda item: (item.worker.memory_bytes, item.time_s), default=None)


class StageHosts:
    """`find_spare_budget` returns the largest budget for a stage among other jobs' workers."""

    def __init__(
        self,
        membership: Membership,
        limits: CallLimits,
        scheduler: Scheduler,
        find_spare_budget: Callable[[StageSpec], int],
    ) -> None:
        self.membership = membership
        # The workers that have left the cluster, also those that never served this run.
        self.absent = ExpectedWorkers()
        self._find_spare_budget = find_spare_budget
        self._limits = limits
        self._scheduler = scheduler
        self._departed = ExpectedWorkers()
        self._reconnection_deadline_s = -math.inf

    def expect_reconnections(self, time_s: float) -> None:
        """Note that an earlier coordinator's workers, whose budgets are unknown, may return."""
        self._reconnection_deadline_s = time_s + DISCONNECTION_TIMEOUT_S

    def expects_reconnections(self, time_s: float) -> bool:
        return time_s < self._reconnection_deadline_s

    def expect_return(self, spec: WorkerSpec, time_s: float) -> None:
        """Note that a worker is leaving the run, and may resume or be replaced."""
        self._departed.add_worker(spec, time_s)

    def record_return(self, worker_id: str) -> None:
        self._departed.remove_worker(worker_id)
        self.absent.remove_worker(worker_id)

    def get_expected_budget(self, stage_index: int, time_s: float) -> float:
        """Return the largest budget of the stage's workers that are expected back, or 0."""
        if self.expects_reconnections(time_s):
            return math.inf
        return self._departed.find_budget(self.membership.stages[stage_index], time_s)

    def expects_larger_budget(self, stage_index: int, size_bytes: int, time_s: float) -> bool:
        """Return whether the stage has, or is expected to get, a budget above `size_bytes`."""
        workers = self.membership.list_by_budget(stage_index)
        stage = self.membership.stages[stage_index]
        return (
            not workers
            or workers[0].memory_bytes > size_bytes
            or self.get_expected_budget(stage_index, time_s) > size_bytes
            or self._find_spare_budget(stage) > size_bytes
            or self.absent.find_budget(stage, time_s) > size_bytes
        )

    def list_larger_hosts(self, stage_index: int, size_bytes: int) -> list[str]:
        """Return a few larger workers that may run the stage now, the largest first."""
        workers = self.membership.list_by_budget(stage_index)
        larger = takewhile(lambda spec: spec.memory_bytes > size_bytes, workers)
        host_ids = (spec.worker_id for spec in larger if self.can_host(spec.worker_id, stage_index))
        return list(islice(host_ids, _LARGER_HOST_COUNT))

    def prefer_large_workers(self, stage_indexes: set[int]) -> None:
        """Move the shares of `max_concurrency` to the largest workers, in only these stages."""
        self._limits.oversized_indexes = stage_indexes

    def has_share(self, worker_id: str, stage_index: int) -> bool:
        return self._limits.has_share(worker_id, stage_index)

    def can_move_share(self, stage_index: int) -> bool:
        """Return whether a worker that has not failed could get a share of `max_concurrency`."""
        avoided_ids = self._limits.get_avoided_ids(stage_index)
        return len(avoided_ids) < _MAX_AVOIDED_COUNT and any(
            not (key in avoided_ids or self.has_share(key, stage_index))
            for key in self.membership.workers_by_stage[stage_index]
        )

    def move_share(self, worker_id: str, stage_index: int, time_s: float) -> None:
        """Prefer other workers for the stage's `max_concurrency`, because it fails on this one."""
        self._limits.avoid_worker(worker_id, stage_index, time_s + RETURN_TIMEOUT_S)

    def can_host(self, worker_id: str, stage_index: int) -> bool:
        return (
            worker_id in self.membership.workers_by_stage[stage_index]
            and self.has_share(worker_id, stage_index)
            and worker_id not in self._scheduler.isolating_ids
            and worker_id not in self.membership.candidate_ids
        )

    def plan_route(
        self, host_ids: dict[int, str], main_id: str
    ) -> tuple[list[str], AttemptOptions]:
        """Return the possible lease holders and the options of an attempt.

        `host_ids` are required, by stage index. `main_id` runs every other stage that it can.
        """
        indexes = self.membership.needed_indexes[:-1]
        host_ids = {index: main_id for index in indexes if self.can_host(main_id, index)} | host_ids
        scheduler = self._scheduler
        holder_ids = [host_ids[0]] if 0 in host_ids else scheduler.list_retry_candidates()
        return list(filter(scheduler.accepts_inputs, holder_ids)), self.build_options(host_ids)

    def build_options(self, host_ids: dict[int, str]) -> AttemptOptions:
        get_spec = self.membership.get_spec
        return AttemptOptions(hosts={i: Peer(k, get_spec(k).address) for i, k in host_ids.items()})
