"""Finds the inputs that kill workers, without blaming the inputs that were leased beside them.

Every input of a lost worker gets one loss. After two, inputs are leased in groups, one group per
worker, and a lost group is split again. The members of a small lost group then run in isolation.
Only losses in isolation lead to an error entry. See journal/failure-attribution.md.

An input may also kill a peer of its holder. Peers run the rows of many holders, so an isolated
input that is lost on one is deferred until it can be the only input in the whole cluster.
"""

import math
from collections import Counter, deque
from dataclasses import dataclass

from pyroaring import BitMap

from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.position_counter import PositionCounter

GROUPING_LOSS_COUNT = 2
ISOLATION_LOSS_COUNT = 3
FATAL_ISOLATED_LOSS_COUNT = 2
SMALL_GROUP_SIZE = 8
SPLIT_FACTOR = 16
# Killed executors send no more inputs into isolation while this many are there.
MAX_ISOLATED_BY_KILLS = 32
# How long a worker may take to register again before it counts as dead. A worker that went silent
# is more likely paused or partitioned than one whose connection was closed.
CLOSED_CONFIRMATION_S = 10.0
SILENT_CONFIRMATION_S = 600.0
# A loss in isolation is not counted if this share of the workers was lost without holding the
# input, between `UNRELATED_LOSS_WINDOW_S` before the attempt and the confirmation.
UNRELATED_LOSS_SHARE = 0.05
UNRELATED_LOSS_WINDOW_S = 10.0
# Longer than the window, so that the loss of a peer does not seem unrelated to the next attempt.
PEER_CONFIRMATION_S = UNRELATED_LOSS_WINDOW_S + 1.0


@dataclass(slots=True)
class _Isolation:
    position: int
    initial_unrelated_loss_count: int


@dataclass(slots=True)
class _IsolatedLoss:
    isolation: _Isolation
    confirmation_time_s: float
    is_silent: bool


@dataclass(slots=True)
class _ReversibleLoss:
    expiry_time_s: float
    positions: BitMap
    is_silent: bool


@dataclass(slots=True)
class _PeerLoss:
    isolation: _Isolation
    peer_id: str
    time_s: float


class Quarantine:
    """Counts losses per input, and withholds suspect inputs from ordinary leases."""

    def __init__(self, leases: LeaseTable, membership: Membership) -> None:
        self._leases = leases
        self._membership = membership
        self._losses = PositionCounter()
        self._isolated_attempts = PositionCounter()
        self._isolated_losses = PositionCounter()
        # Inputs that were isolated when another was lost in isolation. That one may have caused
        # their earlier losses, so they need one more of their own.
        self._contested = BitMap()
        self._unrelated_loss_count = 0
        self._recent_losses: deque[tuple[float, BitMap]] = deque()
        self._queued_groups: deque[BitMap] = deque()
        self._leased_groups: dict[str, BitMap] = {}
        self._isolations: dict[str, _Isolation] = {}
        self._reversible_losses: dict[str, _ReversibleLoss] = {}
        self._unconfirmed_losses: dict[str, _IsolatedLoss] = {}
        self._deferred = BitMap()
        self._unconfirmed_peer_loss: _PeerLoss | None = None

    @property
    def isolated_positions(self) -> BitMap:
        """The inputs that may only run alone."""
        return self._losses.get_positions(ISOLATION_LOSS_COUNT)

    @property
    def fatal_positions(self) -> BitMap:
        """The inputs that are due an error entry."""
        get_positions, count = self._isolated_losses.get_positions, FATAL_ISOLATED_LOSS_COUNT
        return (get_positions(count) - self._contested) | get_positions(count + 1)

    def is_isolating(self, worker_id: str) -> bool:
        return worker_id in self._isolations

    def count_losses(self, position: int) -> int:
        counters = (self._losses, self._isolated_losses)
        return sum(counter.get_highest_count(BitMap([position])) for counter in counters)

    def record_lost_worker(self, worker_id: str, time_s: float, *, is_silent: bool) -> None:
        """Count a loss for the worker's inputs. Call it before their lease is released."""
        if isolation := self._isolations.get(worker_id):
            self._contested |= self.isolated_positions - BitMap([isolation.position])
            delay_s = SILENT_CONFIRMATION_S if is_silent else CLOSED_CONFIRMATION_S
            self._unconfirmed_losses[worker_id] = _IsolatedLoss(
                isolation, time_s + delay_s, is_silent
            )
            return
        self._unrelated_loss_count += 1
        positions = self._leases.get_positions(worker_id) - self.isolated_positions
        self._recent_losses.append((time_s + UNRELATED_LOSS_WINDOW_S, positions.copy()))
        self._reversible_losses[worker_id] = _ReversibleLoss(
            time_s + SILENT_CONFIRMATION_S, self._add_losses(positions), is_silent
        )

    def record_lost_link(
        self, holder_id: str, peer_id: str, positions: BitMap, time_s: float
    ) -> None:
        """Count a loss for inputs with rows on `peer_id`. Call it before they are released."""
        positions = positions & self._leases.get_positions(holder_id)
        isolation = self._isolations.get(holder_id)
        if isolation is None or isolation.position not in positions:
            self._add_losses(positions - self.isolated_positions)
        elif isolation.position in self._deferred:
            self._unconfirmed_peer_loss = _PeerLoss(isolation, peer_id, time_s)
        else:
            self._deferred.add(isolation.position)

    def record_returned_worker(self, worker_id: str) -> None:
        """Undo `record_lost_worker`, because the worker was only disconnected."""
        self._unconfirmed_losses.pop(worker_id, None)
        if worker_id in self._reversible_losses:
            positions = self._reversible_losses.pop(worker_id).positions
            withheld = self._leases.select_unleased(positions & self.isolated_positions)
            self._losses.decrement_counts(positions)
            self.requeue_positions(withheld)

    def record_killed_executor(self, worker_id: str, position: int) -> None:
        """Count a loss for one input of the worker. Call it before its lease is released."""
        if isolation := self._isolations.get(worker_id):
            self._confirm_loss(isolation)
            return
        self._unrelated_loss_count += 1
        if len(self.isolated_positions) < MAX_ISOLATED_BY_KILLS:
            self._losses.increment_counts(BitMap([position]) - self.isolated_positions)

    def expire_timeouts(self, time_s: float) -> None:
        for worker_id, loss in list(self._unconfirmed_losses.items()):
            if time_s >= loss.confirmation_time_s:
                self._confirm_loss(self._unconfirmed_losses.pop(worker_id).isolation)
        self._confirm_peer_loss(time_s)
        while self._recent_losses and time_s >= self._recent_losses[0][0]:
            self._recent_losses.popleft()
        while self._reversible_losses:
            worker_id, oldest_loss = next(iter(self._reversible_losses.items()))
            if time_s < oldest_loss.expiry_time_s:
                break
            del self._reversible_losses[worker_id]

    def requeue_positions(self, positions: BitMap) -> None:
        """Make withheld `positions` available, except the suspects, which `take_suspects` gets."""
        suspects = positions & self._losses.get_positions(GROUPING_LOSS_COUNT)
        self._leases.requeue_positions(positions - suspects)
        grouped = suspects - self.isolated_positions
        group_size = max(SMALL_GROUP_SIZE, math.ceil(len(grouped) / SPLIT_FACTOR))
        for start in range(0, len(grouped), group_size):
            self._queued_groups.append(grouped[start : start + group_size])

    def take_suspects(self, worker_id: str) -> BitMap | None:
        """Return withheld inputs that the caller must now lease to the worker, if it suits any."""
        if self.isolated_positions and self._can_isolate(worker_id):
            waiting = self.isolated_positions - self._leases.leased - self._list_nearly_fatal()
            if not self._can_run_deferred():
                waiting -= self._deferred
            if waiting:
                return BitMap([self._isolated_attempts.find_least_counted(waiting)])
        while self._queued_groups and worker_id not in self._leased_groups:
            group = self._leases.select_unleased(self._queued_groups.popleft())
            if group := group - self.isolated_positions:
                return group
        return None

    def record_lease(self, worker_id: str, positions: BitMap) -> None:
        """Note a new lease. An isolated input must be all that the worker holds."""
        if suspects := positions & self._losses.get_positions(GROUPING_LOSS_COUNT):
            self._leased_groups[worker_id] = suspects
        if positions.intersect(self.isolated_positions):
            position = positions.min()
            recent_count = sum(position not in held for _, held in self._recent_losses)
            initial_count = self._unrelated_loss_count - recent_count
            self._isolations[worker_id] = _Isolation(position, initial_count)
            self._isolated_attempts.increment_counts(positions)

    def record_release(self, worker_id: str) -> None:
        """Note that the worker holds fewer inputs than before."""
        group = self._leased_groups.get(worker_id)
        if group and not group.intersect(self._leases.get_positions(worker_id)):
            del self._leased_groups[worker_id]
            self._isolations.pop(worker_id, None)

    def forget_positions(self, positions: BitMap) -> None:
        for counter in (self._losses, self._isolated_attempts, self._isolated_losses):
            counter.clear_counts(positions)
        self._deferred -= positions
        self._contested -= positions

    def _add_losses(self, positions: BitMap) -> BitMap:
        """Count and return `positions`, except a large group, which is split again instead."""
        grouped = positions & self._losses.get_positions(GROUPING_LOSS_COUNT)
        counted = positions - grouped if len(grouped) > SMALL_GROUP_SIZE else positions
        self._losses.increment_counts(counted)
        return counted

    def _can_run_deferred(self) -> bool:
        is_busy = self._leases.leased or self._unconfirmed_peer_loss
        return not is_busy and self._leases.outstanding <= self._deferred

    def _can_isolate(self, worker_id: str) -> bool:
        # The other half of the workers keeps the job going, and reveals unrelated losses.
        limit = max(1, len(self._membership.workers_by_stage[0]) // 2)
        return len(self._isolations) < limit and not self._leases.get_positions(worker_id)

    def _list_nearly_fatal(self) -> BitMap:
        """Return the inputs that become fatal in seconds unless a lost worker returns."""
        losses = self._unconfirmed_losses.values()
        counts = Counter(loss.isolation.position for loss in losses if not loss.is_silent)
        return BitMap(
            position
            for position, count in counts.items()
            if count + self._isolated_losses.get_highest_count(BitMap([position]))
            >= FATAL_ISOLATED_LOSS_COUNT + (position in self._contested)
        )

    def _confirm_peer_loss(self, time_s: float) -> None:
        if (loss := self._unconfirmed_peer_loss) is None:
            return
        lost_peer = self._reversible_losses.get(loss.peer_id)
        if lost_peer and lost_peer.is_silent and time_s < lost_peer.expiry_time_s:
            return
        if time_s >= loss.time_s + PEER_CONFIRMATION_S:
            self._unconfirmed_peer_loss = None
            if lost_peer:
                # `record_lost_worker` counted the peer as an unrelated loss.
                loss.isolation.initial_unrelated_loss_count += 1
                self._confirm_loss(loss.isolation)

    def _confirm_loss(self, isolation: _Isolation) -> None:
        unrelated_count = self._unrelated_loss_count - isolation.initial_unrelated_loss_count
        if unrelated_count <= UNRELATED_LOSS_SHARE * len(self._membership.workers):
            position = BitMap([isolation.position])
            self._isolated_losses.increment_counts(position & self.isolated_positions)
