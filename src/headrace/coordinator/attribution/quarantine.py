"""Finds the inputs that kill workers, without blaming the inputs that were lost with them.

An input gets one loss per attempt that ends with the death of its holder or of a peer that had its
rows. After two, inputs are leased in groups, and a lost group is split again. The members of a
small lost group then run in isolation, on a worker that is suspended for them. Only losses in
isolation lead to an error entry, and only if the canaries survive: the other workers, and the other
inputs that the dead worker had rows of. See journal/failure-attribution.md.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import takewhile

from pyroaring import BitMap

from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.attribution.kills import KillHistory
from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.position_counter import PositionCounter
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.status import InputLosses

GROUPING_LOSS_COUNT = 2
ISOLATION_LOSS_COUNT = 3
FATAL_ISOLATED_LOSS_COUNT = 2
SMALL_GROUP_SIZE = 8
SPLIT_FACTOR = 16
# Isolation ends for good once this many inputs that have lost executors are in it. Each kill would
# excuse the others, so canaries must show whether the stage is down.
MAX_ISOLATED_BY_KILLS = 32
# Both ends of a connection notice its loss within this time, and a live worker registers again.
# Losses that are closer together may have one cause.
CONFIRMATION_S = 10.0
# A worker that went silent is more likely paused or partitioned than dead.
SILENT_CONFIRMATION_S = 600.0
# Other suspects wait this long for the inputs that were lost with one, which may need them as
# canaries. It exceeds the age of a bundle.
_MAX_DECISION_S = 60.0
# A loss in isolation is not counted if more than this share of the workers died without the input.
UNRELATED_LOSS_SHARE = 0.05


@dataclass(slots=True)
class _Loss:
    """The attempts that ended with one worker, or with the links to it."""

    time_s: float
    # None while the worker is connected. Then only links were lost, which is no input's fault.
    confirmation_s: float | None = None
    positions: BitMap = field(default_factory=BitMap)
    counted: BitMap = field(default_factory=BitMap)


@dataclass(slots=True)
class _Isolation:
    position: int
    start_s: float
    # Set when the attempt is lost.
    loss: _Loss | None = None
    retry_s: float = math.inf


class Quarantine:
    """Counts losses per input, and leases the suspects, which it marks as `leases.exclusive`."""

    def __init__(
        self,
        run_id: str,
        leases: LeaseTable,
        membership: Membership,
        scheduler: Scheduler,
        history: EventHistory,
        hosts: StageHosts,
        outputs: BitMap,
    ) -> None:
        self.kills = KillHistory(hosts, outputs)
        # The kills of these inputs, or else of all, are left to the failure policy.
        self._delegated = BitMap()
        self._delegates_all_kills = False
        self._run_id = run_id
        self._hosts = hosts
        self._leases = leases
        self._membership = membership
        self._scheduler = scheduler
        self._history = history
        self._loss_counts = PositionCounter()
        self._isolated_attempts = PositionCounter()
        self._isolated_losses = PositionCounter()
        # Inputs that were isolated when another was lost in isolation. That one may have caused
        # their earlier losses, so they need one more of their own.
        self._isolated_concurrently = BitMap()
        # Inputs that have been lost in isolation. They run one at a time in the whole cluster.
        self._serialized = BitMap()
        # By worker id, until the worker cannot be expected back.
        self._losses: dict[str, _Loss] = {}
        # By holder: copies of inputs that were lost elsewhere. Their own loss would not be another.
        self._overlapping: dict[str, BitMap] = {}
        # Inputs that were leased to a worker which had died together with their previous holder.
        # Both deaths were counted although they had one cause, so their next loss is not counted.
        self._counted_early = BitMap()
        # Workers that have joined since the latest death. One may be that machine, restarted.
        self._new_ids: set[str] = set()
        # By stage index: the most workers since the oldest loss without an outcome. 0 if unknown.
        self._peak_worker_counts = [0] * len(membership.stages)
        self._message_times_s: dict[str, float] = {}
        # The deaths of workers and executors since any isolation that is still undecided.
        self._deaths: deque[_Loss] = deque()
        self._queued_groups: deque[BitMap] = deque()
        self._queued = BitMap()
        self._leased_groups: dict[str, BitMap] = {}
        self._suspended_ids: dict[str, None] = {}
        self._isolations: dict[str, _Isolation] = {}
        self._undecided: list[_Isolation] = []
        # By worker id: the inputs whose loss with it an earlier coordinator has counted.
        self._inherited: dict[str, BitMap] = {}
        if (saved := history.input_losses) and saved.run_id == run_id:
            self._restore_losses(saved)

    @property
    def fatal_positions(self) -> BitMap:
        """The inputs that are due an error entry."""
        get_positions, count = self._isolated_losses.get_positions, FATAL_ISOLATED_LOSS_COUNT
        return (get_positions(count) - self._isolated_concurrently) | get_positions(count + 1)

    @property
    def _isolated(self) -> BitMap:
        return self._loss_counts.get_positions(ISOLATION_LOSS_COUNT)

    def accepts_kill(self, position: int) -> bool:
        """Return whether the input's killed executors belong in `record_killed_executor`."""
        return not self._delegates_all_kills and position not in self._delegated

    def count_losses(self, position: int) -> int:
        counters = (self._loss_counts, self._isolated_losses)
        return sum(counter.get_highest_count(BitMap([position])) for counter in counters)

    def record_lost_worker(self, worker_id: str, time_s: float, *, is_silent: bool) -> None:
        """Count a loss for the worker's started inputs. Call it before their lease is released."""
        counts = [len(ids) for ids in self._membership.workers_by_stage]
        if self._loss_counts.get_positions(1) and any(self._peak_worker_counts):
            pairs = zip(self._peak_worker_counts, counts, strict=True)
            # A replacement can register before the death of its predecessor is noticed.
            counts = [max(peak_count, count - 1) for peak_count, count in pairs]
        self._peak_worker_counts = counts
        loss = self._losses.setdefault(worker_id, _Loss(time_s))
        loss.time_s = time_s
        loss.confirmation_s = time_s + (SILENT_CONFIRMATION_S if is_silent else CONFIRMATION_S)
        positions = self._scheduler.list_started_positions(worker_id)
        self._add_attempts(loss, worker_id, positions, time_s)
        message_s = self._message_times_s.pop(worker_id, math.inf)
        for death in takewhile(lambda death: death.time_s > message_s, reversed(self._deaths)):
            self._counted_early |= (loss.counted & death.counted) - self._isolated
        self._deaths.append(loss)
        self._new_ids.clear()

    def record_lost_link(
        self, holder_id: str, peer_id: str, positions: BitMap, time_s: float
    ) -> None:
        """Note that inputs had rows on `peer_id`. Call it before their lease is released."""
        loss = self._losses.setdefault(peer_id, _Loss(time_s))
        self._add_attempts(
            loss, holder_id, positions & self._leases.get_positions(holder_id), time_s
        )

    def record_returned_worker(self, worker_id: str) -> None:
        """Take a worker that has registered. Undo its losses if it was only disconnected."""
        if counted := self._inherited.pop(worker_id, None):
            self._loss_counts.decrement_counts(counted - self._serialized)
            self._update_suspects()
        if loss := self._losses.pop(worker_id, None):
            loss.confirmation_s = None
            self._loss_counts.decrement_counts(loss.counted - self._serialized)
            self._update_suspects()
        elif self._losses:
            self._new_ids.add(worker_id)

    def record_killed_executor(self, holder_id: str, report: FailedInput, time_s: float) -> None:
        """Count a loss for one input of the worker. Call it before its lease is released."""
        self.kills.record_kill(report, time_s)
        position = report.position
        loss = _Loss(time_s, time_s, BitMap([position]))
        isolation = self._isolations.get(holder_id)
        if isolation and isolation.position == position:
            if self.kills.count_kill(position):
                self._confirm_loss(isolation, isolation.start_s, time_s)
            if position in self.fatal_positions:
                self._delegated.add(position)
                self._isolated_losses.clear_counts(loss.positions)
                self.release_positions(loss.positions)
            return
        self._deaths.append(loss)
        self._add_attempts(loss, holder_id, loss.positions, time_s)
        if len(self._isolated & self.kills.positions) >= MAX_ISOLATED_BY_KILLS:
            self._delegates_all_kills = True
            released = self.kills.positions & self._leases.exclusive
            self.kills.forget_positions(self.kills.positions)
            self.release_positions(released)
            self._leases.requeue_positions(self._leases.select_unleased(released))

    def forget_positions(self, positions: BitMap) -> None:
        """Clear inputs that have an outcome."""
        self._isolated_losses.clear_counts(positions)
        self._delegated -= positions
        self.kills.forget_positions(positions)
        self.release_positions(positions)

    def release_positions(self, positions: BitMap) -> None:
        """Let inputs that have raised run normally again.

        Their confirmed losses stay, because a broken executor also makes a fatal input raise.
        """
        self._counted_early -= positions
        for counter in (self._loss_counts, self._isolated_attempts):
            counter.clear_counts(positions)
        for subset in (self._isolated_concurrently, self._serialized, self._queued):
            subset -= positions
        if self._leases.exclusive.intersect(positions):
            self._leases.set_exclusive(self._leases.exclusive - positions)

    def handle_tick(self, time_s: float) -> None:
        self._history.set_input_losses(self._serialize_losses())
        self._undecided = [item for item in self._undecided if not self._decide_loss(item, time_s)]
        for worker_id, loss in list(self._losses.items()):
            expiry_s = CONFIRMATION_S if loss.confirmation_s is None else SILENT_CONFIRMATION_S
            if time_s > loss.time_s + expiry_s:
                del self._losses[worker_id]
        isolations = (*self._isolations.values(), *self._undecided)
        start_s = min((isolation.start_s for isolation in isolations), default=time_s)
        while self._deaths and self._deaths[0].time_s < start_s - CONFIRMATION_S:
            self._deaths.popleft()

    def lease_suspects(self, worker_id: str, time_s: float) -> None:
        """Give the worker suspects, or suspend it for one, if any are waiting.

        Call it after each message of the worker, which shows that the worker is alive.
        """
        self._message_times_s[worker_id] = time_s
        if not (self._leases.exclusive or self._suspended_ids):
            return
        self._release_finished()
        if worker_id in self._isolations or not self._scheduler.can_lease(worker_id):
            return
        is_withheld = self._must_spare_last_worker()
        waiting = BitMap() if is_withheld else self._list_waiting_inputs(time_s)
        waiting = self._select_for_worker(worker_id, waiting)
        # The other half of the workers keeps the job going, and reveals unrelated losses.
        limit = max(1, len(self._membership.workers_by_stage[0]) // 2)
        needed_count = min(len(waiting), limit - len(self._isolations))
        if needed_count > 0 and not self._leases.get_positions(worker_id):
            self._isolate_input(
                worker_id, self._isolated_attempts.find_least_counted(waiting), time_s
            )
        elif len(self._suspended_ids.keys() - self._isolations.keys() - {worker_id}) < needed_count:
            self._suspend_worker(worker_id)
        else:
            if worker_id in self._suspended_ids:
                del self._suspended_ids[worker_id]
                self._scheduler.resume_worker(worker_id, "isolation")
            if not is_withheld:
                self._lease_group(worker_id)

    def _serialize_losses(self) -> InputLosses | None:
        """Return the counts for a successor, without those that need other state to be right."""
        positions = self._loss_counts.get_positions(1) - self.kills.positions
        if not (positions := positions - (self._counted_early - self._isolated)):
            return None
        levels = map(self._loss_counts.get_positions, range(1, ISOLATION_LOSS_COUNT + 1))
        confirmed = self._isolated_losses.get_positions(1) - self._isolated_concurrently
        counted = self._inherited | {key: loss.counted for key, loss in self._losses.items()}
        return InputLosses(
            self._run_id,
            [(level & positions).serialize() for level in levels],
            (confirmed & positions & self._isolated).serialize(),
            {key: lost.serialize() for key, item in counted.items() if (lost := item & positions)},
        )

    def _restore_losses(self, saved: InputLosses) -> None:
        """An entry still needs a loss that this coordinator has seen."""
        outstanding = self._leases.outstanding
        for level in saved.levels:
            self._loss_counts.increment_counts(BitMap.deserialize(level) & outstanding)
        self._serialized = BitMap.deserialize(saved.confirmed) & outstanding
        self._isolated_losses.increment_counts(self._serialized)
        self._inherited = {key: BitMap.deserialize(data) for key, data in saved.revocable.items()}
        self._update_suspects()

    def _must_spare_last_worker(self) -> bool:
        """Return whether a suspect could kill a stage's last worker before it has done the rest.

        Workers that are all being replaced need no such protection.
        """
        leases = self._leases
        if self.kills.positions:  # These inputs may get an outcome only in isolation.
            return False
        pairs = zip(self._membership.workers_by_stage, self._peak_worker_counts, strict=True)
        return any(len(workers) == 1 != count for workers, count in pairs) and (
            bool(leases.available) or not leases.leased <= leases.exclusive
        )

    def _select_for_worker(self, worker_id: str, positions: BitMap) -> BitMap:
        """Return those of `positions` for which no more reliable worker is available."""
        killed = positions & self.kills.positions
        selected = BitMap([key for key in killed if self._may_isolate(worker_id, key)])
        # A machine that crashes whatever it runs must not provide the evidence against an input.
        has_older_worker = worker_id in self._new_ids and any(
            key not in self._new_ids and self._scheduler.can_lease(key)
            for key in self._membership.workers_by_stage[0]
        )
        return selected if has_older_worker else selected | (positions - killed)

    def _may_isolate(self, worker_id: str, position: int) -> bool:
        """Return False if the input awaits another holder, whose executors are more reliable."""
        better = self.kills.find_better_host(position, worker_id)
        return not (better and self._scheduler.can_lease(better[1]))

    def _add_attempts(self, loss: _Loss, holder_id: str, positions: BitMap, time_s: float) -> None:
        isolation = self._isolations.get(holder_id)
        if isolation and isolation.position in positions:
            earlier_count = sum(item.position == isolation.position for item in self._undecided)
            isolation.loss, isolation.retry_s = loss, time_s + CONFIRMATION_S * 2**earlier_count
            self._undecided.append(self._isolations.pop(holder_id))
            self._serialized.add(isolation.position)
            self._isolated_concurrently |= self._isolated - self._serialized
        loss.positions |= positions - self._overlapping.pop(holder_id, BitMap())
        for worker_id, copies in self._leases.find_holders(positions).items():
            if worker_id != holder_id:
                self._overlapping.setdefault(worker_id, BitMap()).update(copies)
        if loss.confirmation_s is not None:
            lost = (loss.positions & self._leases.outstanding) - loss.counted - self._isolated
            # A large group is split again instead.
            if len(lost & self._leases.exclusive) > SMALL_GROUP_SIZE:
                lost -= self._leases.exclusive
            loss.counted |= lost
            lost, self._counted_early = lost - self._counted_early, self._counted_early - lost
            self._loss_counts.increment_counts(lost)
            self._update_suspects()

    def _update_suspects(self) -> None:
        suspects = self._loss_counts.get_positions(GROUPING_LOSS_COUNT)
        cleared = self._leases.exclusive - suspects
        self._leases.set_exclusive(suspects)
        self._queued -= cleared
        self._leases.requeue_positions(self._leases.select_unleased(cleared))

    def _decide_loss(self, isolation: _Isolation, time_s: float) -> bool:
        """Count the loss of an isolated attempt if it is confirmed. Return False to wait."""
        loss = isolation.loss
        assert loss is not None
        if time_s < loss.time_s + CONFIRMATION_S:
            return False
        others = (loss.positions & self._leases.outstanding) - BitMap([isolation.position])
        if loss.confirmation_s is None or others.intersect(self._isolated):
            return True
        if time_s < loss.confirmation_s or others:
            return False
        self._confirm_loss(
            isolation, isolation.start_s - CONFIRMATION_S, loss.time_s + CONFIRMATION_S
        )
        return True

    def _confirm_loss(self, isolation: _Isolation, start_s: float, end_s: float) -> None:
        """Count the loss, unless too many died without the input between the two times."""
        unrelated_count = sum(
            death.confirmation_s is not None
            and start_s < death.time_s <= end_s
            and isolation.position not in death.positions
            for death in self._deaths
        )
        if unrelated_count <= UNRELATED_LOSS_SHARE * len(self._membership.workers):
            self._isolated_losses.increment_counts(BitMap([isolation.position]) & self._isolated)

    def _release_finished(self) -> None:
        for worker_id, isolation in list(self._isolations.items()):
            if isolation.position not in self._leases.get_positions(worker_id):
                del self._isolations[worker_id]
        for worker_id, group in list(self._leased_groups.items()):
            if not group.intersect(self._leases.get_positions(worker_id)):
                del self._leased_groups[worker_id]
        for worker_id in self._suspended_ids.keys() - self._membership.workers.keys():
            del self._suspended_ids[worker_id]

    def _list_waiting_inputs(self, time_s: float) -> BitMap:
        """Return the inputs that may be isolated now."""
        pending = [item for item in self._undecided if self._is_pending(item, time_s)]
        running = BitMap(item.position for item in (*self._isolations.values(), *pending))
        if running.intersect(self._serialized):
            return BitMap()
        waiting = self._isolated - self._leases.leased - self.fatal_positions
        return waiting - self._serialized or (BitMap() if running else waiting)

    def _is_pending(self, isolation: _Isolation, time_s: float) -> bool:
        """Return whether another loss of the input would be too early to be independent."""
        assert isolation.loss is not None
        confirmation_s = isolation.loss.confirmation_s
        is_closed = confirmation_s == isolation.loss.time_s + CONFIRMATION_S
        return time_s < isolation.retry_s + is_closed * _MAX_DECISION_S

    def _suspend_worker(self, worker_id: str) -> None:
        if worker_id not in self._suspended_ids:
            self._suspended_ids[worker_id] = None
            self._scheduler.suspend_worker(worker_id, "isolation")

    def _isolate_input(self, worker_id: str, position: int, time_s: float) -> None:
        positions = BitMap([position])
        if not self._isolated_attempts.get_highest_count(positions):
            text = f"the input at manifest index {position} was lost repeatedly, and runs alone"
            self._history.record_event("input_suspected", text, worker_id=worker_id)
        self._suspend_worker(worker_id)
        self._isolations[worker_id] = _Isolation(position, time_s)
        self._isolated_attempts.increment_counts(positions)
        if better := self.kills.find_better_host(position, worker_id):
            options = self._hosts.build_options(dict([better]))
            self._scheduler.expedite_inputs(worker_id, positions, "urgent", options)
        else:
            self._scheduler.grant_lease(worker_id, positions)

    def _lease_group(self, worker_id: str) -> None:
        ungrouped = self._leases.exclusive - self._isolated - self._leases.leased - self._queued
        group_size = max(SMALL_GROUP_SIZE, math.ceil(len(ungrouped) / SPLIT_FACTOR))
        for start in range(0, len(ungrouped), group_size):
            self._queued_groups.append(ungrouped[start : start + group_size])
        self._queued |= ungrouped
        while self._queued_groups and worker_id not in self._leased_groups:
            group = self._queued_groups.popleft() & self._queued
            self._queued -= group
            if group := self._leases.select_unleased(group) - self._isolated:
                self._leased_groups[worker_id] = group
                self._scheduler.expedite_inputs(worker_id, group)
