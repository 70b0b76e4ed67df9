"""Retries an input that exceeded a worker's memory budget on larger workers."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice, takewhile

from pyroaring import BitMap

from headrace.coordinator.attribution.hosts import ExpectedWorkers, StageHosts
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.units import format_size

# Rows cannot leave the fused stages of a reordered pool, nor can those that do not pickle. So this
# many attempts that named a larger host, and failed on a smaller worker, give an entry.
MAX_MISROUTED_COUNT = 5
# So do this many that were lost with that host: the input may kill every worker that it fits.
_MAX_LOSS_COUNT = 6
# Inputs that were lost this often run one at a time, after a delay that doubles with each loss.
# Neither another input nor a burst of unrelated deaths then causes their remaining losses.
_SUSPECT_LOSS_COUNT, _SUSPECT_DELAY_S = 3, 5.0
_LARGER_WORKER_COUNT = 8
# Fewer inputs wait for all others before they move a share of `max_concurrency`.
_SHARE_MOVE_COUNT = 32


@dataclass(slots=True)
class OversizedInput:
    report: FailedInput
    # By stage index: the largest budget that was too small.
    failed_bytes: dict[int, int] = field(default_factory=dict)
    failure_count: int = 0
    misrouted_count: int = 0
    loss_count: int = 0

    @property
    def has_exhausted_retries(self) -> bool:
        return self.misrouted_count >= MAX_MISROUTED_COUNT or self.loss_count >= _MAX_LOSS_COUNT


@dataclass
class OversizeRetries:
    """An entry needs a failure on the largest budget that the stage has, or is expected to get.

    `find_spare_budget` returns the largest budget for a stage among other jobs' workers.
    """

    membership: Membership
    hosts: StageHosts
    leases: LeaseTable
    scheduler: Scheduler
    find_spare_budget: Callable[[StageSpec], int]
    _inputs: dict[int, OversizedInput] = field(default_factory=dict)
    _waiting: BitMap = field(default_factory=BitMap)
    # The inputs that no worker can take now, by the stage index and budget of their latest failure.
    _deferred: dict[tuple[int, int], BitMap] = field(default_factory=dict)
    # By position: when each waiting suspect may run. Then the one suspect that has been released.
    _suspect_times_s: dict[int, float] = field(default_factory=dict)
    _running_suspect: int | None = None
    _time_s: float = -math.inf
    # The stages in which any input has failed.
    _stage_indexes: set[int] = field(default_factory=set)
    # The workers that have left the cluster, also those that never served this run.
    departed: ExpectedWorkers = field(default_factory=ExpectedWorkers)

    def record_failure(self, report: FailedInput, *, was_lost: bool) -> None:
        """Take an input that its holder has released. Call `retry_inputs` afterwards.

        `was_lost` says that it has been lost with a worker since its previous failure.
        """
        item = self._inputs.setdefault(report.position, OversizedInput(report))
        item.report = report
        item.failure_count += 1
        index = self.membership.find_stage_index(report.failure.stage)
        self._stage_indexes.add(index)
        spec = self.membership.workers.get(report.failure.worker_id)
        previous_bytes = item.failed_bytes.get(index, 0)
        item.failed_bytes[index] = max(previous_bytes, spec.memory_bytes if spec else 0)
        if item.failed_bytes[index] == previous_bytes:
            item.misrouted_count += report.has_hosts and not was_lost
            item.loss_count += was_lost
        if item.loss_count < _SUSPECT_LOSS_COUNT or item.has_exhausted_retries:
            self._waiting.add(report.position)
        else:
            delay_s = _SUSPECT_DELAY_S * 2 ** (item.loss_count - _SUSPECT_LOSS_COUNT)
            self._suspect_times_s[report.position] = self._time_s + delay_s

    def forget_positions(self, positions: BitMap) -> None:
        for position in positions & BitMap(self._inputs) if self._inputs else ():
            del self._inputs[position]
            self._waiting.discard(position)
            self._suspect_times_s.pop(position, None)
            for deferred in self._deferred.values():
                deferred.discard(position)

    def handle_tick(self, time_s: float) -> None:
        """Release the deferred inputs whose larger worker is ready, or is no longer expected."""
        self._time_s = time_s
        self._release_suspect()
        self.hosts.prefer_large_workers(self._stage_indexes if self._needs_shares() else set())
        for key, positions in list(self._deferred.items()):
            if not (positions and self.expects_larger_budget(*key)) or self._list_hosts(*key):
                self._waiting |= self._deferred.pop(key)

    def describe_wait(self) -> str:
        """Return the status message if all remaining inputs wait for a larger worker, or ""."""
        positions = BitMap.union(BitMap(), BitMap(), *self._deferred.values())
        if not positions or not self.leases.outstanding <= positions:
            return ""
        index, failed_bytes = max(self._deferred)
        return (
            f"{len(positions)} inputs are waiting for a worker with more than "
            f"{format_size(failed_bytes)} for stage {self.membership.stages[index].name!r}"
        )

    def is_awaited_worker(self, spec: WorkerSpec) -> bool:
        """Return whether a deferred input could be retried on the worker."""
        return any(
            spec.memory_bytes > failed_bytes and spec.can_run(self.membership.stages[index])
            for (index, failed_bytes), positions in self._deferred.items()
            if positions
        )

    def retry_inputs(self) -> list[OversizedInput]:
        """Lease the waiting inputs to larger workers, and return those for which there is none."""
        if not self._waiting:
            return []
        positions, self._waiting = self._waiting, BitMap()
        return [
            item for item in map(self._inputs.__getitem__, positions) if not self._retry_input(item)
        ]

    def _release_suspect(self) -> None:
        times_s = self._suspect_times_s
        is_running = self._running_suspect in self._inputs and self._running_suspect not in times_s
        if times_s and not is_running:
            position = min(times_s, key=times_s.__getitem__)
            if self._time_s >= times_s[position]:
                del times_s[position]
                self._running_suspect = position
                self._waiting.add(position)

    def _needs_shares(self) -> bool:
        """Return whether to move shares to the largest workers, which may be crashing in a loop."""
        if not 0 < len(self._inputs) < _SHARE_MOVE_COUNT:
            return bool(self._inputs)
        return not self.leases.available and self.leases.leased <= BitMap(self._inputs)

    def expects_larger_budget(self, index: int, failed_bytes: int) -> bool:
        workers, stage = self.membership.list_by_budget(index), self.membership.stages[index]
        return (
            not workers
            or workers[0].memory_bytes > failed_bytes
            or self.hosts.get_expected_budget(index, self._time_s) > failed_bytes
            or self.find_spare_budget(stage) > failed_bytes
            or self.departed.find_budget(stage, self._time_s) > failed_bytes
        )

    def _list_hosts(self, index: int, failed_bytes: int) -> list[str]:
        """Return a few larger workers that may run the stage now, the largest first."""
        workers = self.membership.list_by_budget(index)
        larger = takewhile(lambda spec: spec.memory_bytes > failed_bytes, workers)
        host_ids = (spec.worker_id for spec in larger if self.hosts.can_host(spec.worker_id, index))
        return list(islice(host_ids, _LARGER_WORKER_COUNT))

    def _retry_input(self, item: OversizedInput) -> bool:
        position = item.report.position
        index = self.membership.find_stage_index(item.report.failure.stage)
        key = (index, item.failed_bytes[index])
        if not self.expects_larger_budget(*key) or item.has_exhausted_retries:
            return False
        # An exclusive input has since been lost with workers, and belongs to the quarantine.
        if position not in self.leases.exclusive and not self._lease_input(item, index):
            self._deferred.setdefault(key, BitMap()).add(position)
        return True

    def _lease_input(self, item: OversizedInput, failed_index: int) -> bool:
        position = item.report.position
        host_ids = {
            index: candidates[position % len(candidates)]
            for index, failed_bytes in item.failed_bytes.items()
            if (candidates := self._list_hosts(index, failed_bytes))
        }
        if failed_index not in host_ids:
            return False
        holder_ids, options = self.hosts.plan_route(host_ids, host_ids[failed_index])
        for holder_id in holder_ids:
            if position not in self.leases.get_positions(holder_id):
                self.scheduler.lease_oversized_input(holder_id, position, options)
                return True
        return False
