"""Retries an input that exceeded a worker's memory budget on larger workers."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice, takewhile

from pyroaring import BitMap

from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.failure import FailedInput
from headrace.protocol.job import StageSpec

# The coordinator chooses the lease holder, not the worker that runs a later stage. So it stops
# trying to reach a larger worker after this many failures.
MAX_FAILURE_COUNT = 6
_LARGER_WORKER_COUNT = 8


@dataclass(slots=True)
class OversizedInput:
    report: FailedInput
    holder_id: str
    # The largest budget that was too small.
    failed_bytes: int = 0
    failure_count: int = 0


@dataclass
class OversizeRetries:
    """`find_spare_budget` returns the largest budget for a stage among other jobs' workers."""

    membership: Membership
    limits: CallLimits
    scheduler: Scheduler
    find_spare_budget: Callable[[StageSpec], int]
    _inputs: dict[int, OversizedInput] = field(default_factory=dict)
    _waiting: BitMap = field(default_factory=BitMap)
    # The inputs that only another job's worker fits, by stage index and failed budget.
    _deferred: dict[tuple[int, int], BitMap] = field(default_factory=dict)

    def record_failure(self, holder_id: str, report: FailedInput) -> None:
        """Take an input that `holder_id` has released. Call `retry_inputs` afterwards."""
        item = self._inputs.setdefault(report.position, OversizedInput(report, holder_id))
        item.report, item.holder_id = report, holder_id
        item.failure_count += 1
        if spec := self.membership.workers.get(report.failure.worker_id):
            item.failed_bytes = max(item.failed_bytes, spec.memory_bytes)
        self._waiting.add(report.position)

    def forget_positions(self, positions: BitMap) -> None:
        for position in positions & BitMap(self._inputs) if self._inputs else ():
            del self._inputs[position]
            self._waiting.discard(position)

    def handle_tick(self) -> None:
        """Release the deferred inputs whose larger worker has joined this job or has gone."""
        for index, failed_bytes in list(self._deferred):
            workers = self.membership.list_by_budget(index)
            has_joined = bool(workers) and workers[0].memory_bytes > failed_bytes
            if has_joined or self.find_spare_budget(self.membership.stages[index]) <= failed_bytes:
                self._waiting |= self._deferred.pop((index, failed_bytes)) & BitMap(self._inputs)

    def retry_inputs(self) -> list[OversizedInput]:
        """Lease the waiting inputs to larger workers, and return those for which there is none."""
        if not self._waiting:
            return []
        positions, self._waiting = self._waiting, BitMap()
        return [
            item for item in map(self._inputs.__getitem__, positions) if not self._retry_input(item)
        ]

    def _retry_input(self, item: OversizedInput) -> bool:
        position = item.report.position
        index = self.membership.find_stage_index(item.report.failure.stage)
        workers = self.membership.list_by_budget(index)
        larger = takewhile(lambda spec: spec.memory_bytes > item.failed_bytes, workers)
        larger_ids = [s.worker_id for s in larger if self.limits.has_share(s.worker_id, index)]
        if workers and not larger_ids:
            if self.find_spare_budget(self.membership.stages[index]) <= item.failed_bytes:
                return False
            self._deferred.setdefault((index, item.failed_bytes), BitMap()).add(position)
            return True
        holder_ids = list(
            islice(filter(self.scheduler.can_lease, larger_ids), _LARGER_WORKER_COUNT)
        )
        if item.failure_count >= MAX_FAILURE_COUNT and item.holder_id in (
            holder_ids or [item.holder_id]
        ):
            return False
        offset = position % max(len(holder_ids), 1)
        self.scheduler.lease_oversized_input(position, holder_ids[offset:] + holder_ids[:offset])
        return True
