"""Chooses the inputs that other workers run again near the end of a job."""

import heapq
import itertools
import math
from collections import OrderedDict
from dataclasses import dataclass, field

from pyroaring import BitMap

from headrace.coordinator.events import TICK_INTERVAL_S
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.position_counter import PositionCounter
from headrace.protocol.reports import StageReport

# The first idle heartbeat covers the 0.5 s before it, so the second one proves 1 s.
IDLE_HEARTBEAT_COUNT = 2
# Applies instead if a copy would compete with the original for a stage on other, busy workers.
COMPETING_IDLE_HEARTBEAT_COUNT = 10
# A worker is silent after this many intervals without a heartbeat.
SILENT_INTERVAL_COUNT = 3
# A longer gap between ticks means that the coordinator was paused, and is no worker's silence.
_MAX_TICK_S = 5 * TICK_INTERVAL_S
# The delay before an input's second copy. It doubles with each further copy.
INITIAL_BACKOFF_S = 5.0
# An exclusive input moves instead, once its holder has made no progress for this long.
STUCK_TIMEOUT_S = 15.0


@dataclass(slots=True)
class _WorkerCopies:
    next_count: int
    progress_s: float
    progress: float = 0.0
    idle_heartbeat_count: int = 0
    positions: BitMap = field(default_factory=BitMap)
    flushing_positions: BitMap = field(default_factory=BitMap)


class Speculator:
    """Copies never stop for good, because any holder may be cut off from the store for ever."""

    def __init__(self, leases: LeaseTable, membership: Membership) -> None:
        self._membership = membership
        self._leases = leases
        self._workers: dict[str, _WorkerCopies] = {}
        self._busy_ids_by_stage: list[set[str]] = [set() for _ in membership.stages]
        self._last_tick_s = -math.inf
        # A clock that excludes pauses of the coordinator.
        self._running_s = 0.0
        # Each worker's last heartbeat on that clock, oldest first.
        self._heartbeat_times_s: OrderedDict[str, float] = OrderedDict()
        # What silent workers held at the last tick.
        self._silent_positions = BitMap()
        self._copy_counts = PositionCounter()
        self._move_counts = PositionCounter()
        self._in_backoff = BitMap()
        self._flushing_positions = BitMap()
        self._backoff_heap: list[tuple[float, int, BitMap]] = []
        self._sequence_numbers = itertools.count()

    def add_worker(self, worker_id: str, cpu_count: int) -> None:
        self._workers[worker_id] = _WorkerCopies(max(cpu_count, 1), self._running_s)
        self._set_busy(worker_id, True)

    def remove_worker(self, worker_id: str) -> None:
        self._set_busy(worker_id, False)
        self._heartbeat_times_s.pop(worker_id, None)
        if worker := self._workers.pop(worker_id, None):
            self._flushing_positions -= worker.flushing_positions

    def set_flushing(self, worker_id: str, is_flushing: bool) -> None:
        """Make no copy of inputs that await upload: it would compete for the store's bandwidth."""
        worker = self._workers[worker_id]
        if is_flushing or worker.flushing_positions:
            self._flushing_positions -= worker.flushing_positions
            worker.flushing_positions = BitMap(
                self._leases.get_positions(worker_id) if is_flushing else ()
            )
            self._flushing_positions |= worker.flushing_positions

    def handle_tick(self, time_s: float) -> None:
        self._running_s += min(time_s - self._last_tick_s, _MAX_TICK_S)
        self._last_tick_s = time_s
        interval_s = compute_heartbeat_interval(len(self._membership.workers))
        self._silent_positions.clear()
        for worker_id, heartbeat_s in self._heartbeat_times_s.items():
            if self._running_s - heartbeat_s < SILENT_INTERVAL_COUNT * interval_s:
                break
            self._silent_positions |= self._leases.get_positions(worker_id)

    def take_stuck_suspects(self) -> dict[str, BitMap]:
        """Return the exclusive inputs that the caller must take from holders without progress."""
        stuck = {}
        for worker_id, positions in self._leases.find_holders(self._leases.exclusive).items():
            worker = self._workers.get(worker_id)
            timeout_s = STUCK_TIMEOUT_S * 2 ** self._move_counts.get_highest_count(positions)
            if worker and self._running_s > worker.progress_s + timeout_s:
                self._move_counts.increment_counts(positions)
                stuck[worker_id] = positions
        return stuck

    def record_heartbeat(self, worker_id: str, reports: list[StageReport]) -> None:
        worker = self._workers[worker_id]
        # Time in fetch and write is also spent waiting for a store that is out of reach.
        progress = sum(
            report.counters.output_rows
            + report.counters.busy_s * (stage.kind not in ("fetch", "write"))
            for stage, report in zip(self._membership.stages, reports, strict=False)
        )
        if progress != worker.progress or not self._leases.get_positions(worker_id):
            worker.progress, worker.progress_s = progress, self._running_s
        self._heartbeat_times_s[worker_id] = self._running_s
        self._heartbeat_times_s.move_to_end(worker_id)

    def record_activity(self, worker_id: str, *, is_idle: bool) -> None:
        worker = self._workers[worker_id]
        worker.idle_heartbeat_count = worker.idle_heartbeat_count + 1 if is_idle else 0
        self._set_busy(worker_id, not is_idle)

    def is_idle(self, worker_id: str) -> bool:
        return self._workers[worker_id].idle_heartbeat_count > 0

    def take_copies(self, worker_id: str, time_s: float, max_count: int) -> BitMap | None:
        """Return inputs of other workers that the caller must now lease to this one as well."""
        worker, held = self._workers[worker_id], self._leases.get_positions(worker_id)
        if worker.idle_heartbeat_count < IDLE_HEARTBEAT_COUNT or held.intersect(worker.positions):
            return None
        is_recently_idle = worker.idle_heartbeat_count < COMPETING_IDLE_HEARTBEAT_COUNT
        if is_recently_idle and self._depends_on_busy_workers(worker_id):
            return None
        self._expire_backoffs(time_s)
        candidates = self._leases.leased - self._in_backoff - self._flushing_positions - held
        if not (
            copies := (candidates - self._leases.exclusive)[: min(worker.next_count, max_count)]
        ):
            return None
        # A worker that finishes its copies gets twice as many, so a large stuck lease moves fast.
        worker.positions, worker.next_count = copies, max(worker.next_count, 2 * len(copies))
        self._record_copies(copies, time_s)
        return copies

    def take_silent_copies(self, worker_id: str, time_s: float, max_count: int) -> BitMap | None:
        """Return a share of the silent workers' inputs. `worker_id` need not be idle."""
        if not (candidates := self._silent_positions & self._leases.leased):
            return None
        fair_share = math.ceil(len(candidates) / max(1, len(self._workers) - 1))
        self._expire_backoffs(time_s)
        held = self._leases.get_positions(worker_id)
        if not (candidates := candidates - self._in_backoff - self._leases.exclusive - held):
            return None
        copies = candidates[: min(fair_share, max_count)]
        self._record_copies(copies, time_s)
        return copies

    def take_first_copy(self, position: int, time_s: float) -> bool:
        """Return whether the input has never been copied, in which case the caller now must."""
        positions = BitMap([position])
        if is_first := not self._copy_counts.get_highest_count(positions):
            self._record_copies(positions, time_s)
        return is_first

    def delay_copies(self, positions: BitMap, end_s: float) -> None:
        """Make no copy of `positions` before `end_s`."""
        self._in_backoff |= positions
        heapq.heappush(self._backoff_heap, (end_s, next(self._sequence_numbers), positions))

    def _set_busy(self, worker_id: str, is_busy: bool) -> None:
        for stage_index, busy_ids in enumerate(self._busy_ids_by_stage):
            if is_busy and worker_id in self._membership.workers_by_stage[stage_index]:
                busy_ids.add(worker_id)
            else:
                busy_ids.discard(worker_id)

    def _depends_on_busy_workers(self, worker_id: str) -> bool:
        """Return whether all workers of a stage that `worker_id` cannot run are busy."""
        return any(
            worker_id not in workers and len(workers) == len(self._busy_ids_by_stage[stage_index])
            for stage_index, workers in enumerate(self._membership.workers_by_stage)
        )

    def _expire_backoffs(self, time_s: float) -> None:
        while self._backoff_heap and self._backoff_heap[0][0] <= time_s:
            self._in_backoff -= heapq.heappop(self._backoff_heap)[2]

    def _record_copies(self, positions: BitMap, time_s: float) -> None:
        backoff_s = INITIAL_BACKOFF_S * 2 ** self._copy_counts.get_highest_count(positions)
        self._copy_counts.increment_counts(positions)
        self.delay_copies(positions, time_s + backoff_s)
