"""The workers to which the failure policy can route an attempt, now or once they have returned."""

import math
from collections.abc import Callable
from itertools import islice, takewhile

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


class ExpectedWorkers:
    """Workers that have left within `RETURN_TIMEOUT_S`. A `WorkerRecord` may run any stage."""

    def __init__(self) -> None:
        self._departures: dict[str, tuple[WorkerSpec | WorkerRecord, float]] = {}

    def add_worker(self, worker: WorkerSpec | WorkerRecord, departure_s: float) -> None:
        self._departures[worker.worker_id] = (worker, departure_s)

    def remove_worker(self, worker_id: str) -> None:
        self._departures.pop(worker_id, None)

    def find_budget(self, stage: StageSpec, time_s: float) -> int:
        """Return the largest budget of those that can run `stage`, or 0."""
        budget_bytes = 0
        for worker, departure_s in list(self._departures.values()):
            if time_s >= departure_s + RETURN_TIMEOUT_S:
                self.remove_worker(worker.worker_id)
            elif isinstance(worker, WorkerRecord) or worker.can_run(stage):
                budget_bytes = max(budget_bytes, worker.memory_bytes)
        return budget_bytes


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

    def expect_return(self, spec: WorkerSpec, time_s: float) -> None:
        """Note that a worker is leaving the run, and may resume or be replaced."""
        self._departed.add_worker(spec, time_s)

    def record_return(self, worker_id: str) -> None:
        self._departed.remove_worker(worker_id)
        self.absent.remove_worker(worker_id)

    def get_expected_budget(self, stage_index: int, time_s: float) -> float:
        """Return the largest budget of the stage's workers that are expected back, or 0."""
        if time_s < self._reconnection_deadline_s:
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
        workers = self.membership.workers
        return AttemptOptions(hosts={i: Peer(k, workers[k].address) for i, k in host_ids.items()})
