"""Compares the losses of each input with the base rate at which workers die.

An input has one loss per attempt that ends with the death of its holder or of a peer that had its
rows. It does not count if the other deaths of the same event explain it. The base rate consists of
the deaths in which no input was lost that has several losses that count. An input is a suspect only
while that rate does not explain its losses. See journal/base-rate.md.

The work for a message depends only on the inputs that it concerns.
"""

import heapq
import itertools
import math
from collections import deque

from pyroaring import BitMap

from headrace.coordinator.attribution.base_rate import (
    CONFIRMATION_S,
    BaseRate,
    list_counted_losses,
)
from headrace.coordinator.attribution.losses import Death, DeathEvent, Loss, LossHistory, LossIndex
from headrace.coordinator.attribution.records import (
    FailureRecord,
    PolicyContext,
    build_loss_report,
)
from headrace.protocol.messages.status import InputLosses, LostAttempts

SMALL_GROUP_SIZE = 8
_GROUPING_LOSS_COUNT, _ISOLATION_LOSS_COUNT = 2, 3
# An entry needs this many losses in isolation, of which the last two came equally long after their
# start, within the tolerance. Without that agreement it needs the larger number. The entry is final
# only within the given share of the tolerance.
_FATAL_LOSS_COUNT, _IRREGULAR_LOSS_COUNT = 2, 6
_TOLERANCE_S, _TOLERANCE_SHARE, _FINAL_SHARE = 1.0, 0.1, 0.25
# A worker that went silent is more likely paused or partitioned than dead.
_SILENT_CONFIRMATION_S = 600.0
# A suspect waits this long for a confirmation that would give it an entry, doubling with each loss.
# It exceeds the age of a bundle.
_DECISION_TIMEOUT_S = 60.0
_UPDATE_INTERVAL_S = 1.0
_MAX_HISTORIES_PER_TICK = 256
_MAX_SAVED_DEATH_COUNT = 1024


class DeathLog:
    """Derives the suspects from the deaths, and rejects those that are proven fatal.

    The caller keeps `oversized`, the inputs with `FailureRecord.failed_bytes`, up to date.
    """

    def __init__(self, context: PolicyContext, oversized: BitMap) -> None:
        # The suspects, those that must run alone, and those that await a confirmation first.
        self.suspects, self.isolated, self.delayed = BitMap(), BitMap(), BitMap()
        # Workers that have joined since the latest death. One may be that machine, restarted.
        self.new_ids: set[str] = set()
        # By stage index: the most workers since the oldest loss without an outcome.
        self.peak_worker_counts = [0] * len(context.stages)
        self.index = LossIndex()
        self._context = context
        self._oversized = oversized
        self._base_rate = BaseRate(context.start_s)
        self._event = DeathEvent(-math.inf)
        self._latest_deaths: deque[Death] = deque(maxlen=_MAX_SAVED_DEATH_COUNT)
        # By worker id, until the worker cannot be expected back. The heap has the times to check.
        self._revocable: dict[str, Death] = {}
        self._expiry_heap: list[tuple[float, str]] = []
        self._join_times_s: dict[str, float] = {}
        # The inputs that were lost, and those of them that are classified regularly.
        self._lost, self._tracked = BitMap(), BitMap()
        # Those with several losses that count, and those with several that are no suspects.
        self._repeated, self._explained = BitMap(), BitMap()
        # The suspects that have been lost in isolation, and those that had not been when another
        # one was, which may have caused their losses.
        self._lost_alone, self._with_shared_losses = BitMap(), BitMap()
        # What the current pass over `_tracked` has yet to classify.
        self._unvisited = BitMap()
        self._next_update_s = -math.inf
        if (saved := context.history.input_losses) and saved.run_id == context.run_id:
            self._restore_deaths(saved.deaths)

    def record_death(self, worker_id: str, time_s: float, *, is_silent: bool) -> Death:
        """Call `add_attempts` next."""
        membership = self._context.hosts.membership
        counts = [len(ids) for ids in membership.workers_by_stage]
        if self._lost and any(self.peak_worker_counts):
            pairs = zip(self.peak_worker_counts, counts, strict=True)
            # A replacement can register before the death of its predecessor is noticed.
            counts = [max(peak_count, count - 1) for peak_count, count in pairs]
        self.peak_worker_counts = counts
        self.new_ids.clear()
        death = self.open_death(worker_id, time_s)
        death.time_s, death.survivor_count = time_s, len(membership.workers) - 1
        death.confirmation_s = time_s + (_SILENT_CONFIRMATION_S if is_silent else CONFIRMATION_S)
        if time_s >= self._event.start_s + CONFIRMATION_S:
            self._event = DeathEvent(time_s)
        death.event = self._event
        death.event.death_count += 1
        death.event.attempt_count += len(death.positions)
        self._base_rate.record_death(time_s)
        return death

    def open_death(self, worker_id: str, time_s: float) -> Death:
        """Return the worker's death, which counts only from `record_death` on."""
        if worker_id not in self._revocable:
            self._revocable[worker_id] = Death(worker_id, time_s)
            self._latest_deaths.append(self._revocable[worker_id])
            heapq.heappush(self._expiry_heap, (time_s + CONFIRMATION_S, worker_id))
        return self._revocable[worker_id]

    def record_join(self, worker_id: str, time_s: float) -> None:
        """Take a worker that has registered. Undo its death if it was only disconnected."""
        self._join_times_s[worker_id] = time_s
        if death := self._revocable.pop(worker_id, None):
            if death.event:
                death.event.death_count -= 1
                death.event.attempt_count -= len(death.positions)
            death.confirmation_s = death.event = None
            self._update_base_rate(death)
            self._classify_inputs(death.lost & self._tracked, time_s)
        elif self._revocable:
            self.new_ids.add(worker_id)

    def record_lease(self, positions: BitMap, time_s: float) -> None:
        """Take suspects whose next attempt starts now."""
        for history, group in self.index.group_positions(positions):
            self.index.update_history(history, group, lease_s=time_s)

    def add_attempts(
        self, death: Death, holder_id: str, positions: BitMap, isolated: BitMap, time_s: float
    ) -> None:
        """Take the holder's attempts at `positions`, of which `isolated` have run alone."""
        context, added = self._context, positions - death.positions
        lost = added.copy()
        for worker_id, copies in context.leases.find_holders(added).items():
            if worker_id != holder_id:
                lost -= copies
        repeated = lost & self._lost
        death.positions |= positions
        if death.event:
            death.event.attempt_count += len(added)
        death.lost |= lost
        self._lost |= positions
        self._tracked |= repeated
        start_s = self._join_times_s.get(death.worker_id, -math.inf)
        for history, group in self.index.group_positions(added - lost):
            self.index.update_history(history, group, deaths=(*history.deaths, death))
        for subset, is_isolated in ((lost - isolated, False), (lost & isolated, True)):
            for history, group in self.index.group_positions(subset):
                previous_s = history.losses[-1].death.time_s if history.losses else context.start_s
                loss = Loss(
                    death, max(start_s, previous_s, history.lease_s), len(repeated), is_isolated
                )
                deaths, losses = (*history.deaths, death), (*history.losses, loss)
                self.index.update_history(history, group, deaths=deaths, losses=losses)
        if lost.intersect(isolated):
            self._lost_alone |= lost & isolated
            self._with_shared_losses |= self.isolated - self._lost_alone
        self._next_update_s = time_s
        self._update_base_rate(death)
        self._classify_inputs(death.lost & self._tracked, time_s)

    def clear_losses(self, positions: BitMap) -> None:
        """Take inputs that have their outcomes, and so have not caused the deaths so far."""
        if cleared := positions & self._lost:
            self._remove_from_deaths(cleared)
            self._lost -= cleared
            self._tracked -= cleared
        self.index.remove_positions(positions)

    def forget_shared_losses(self, positions: BitMap) -> None:
        self._lost_alone -= positions
        self._with_shared_losses -= positions

    def discount_losses(self, positions: BitMap, *, keeps_isolated: bool = False) -> None:
        """Forget the losses of inputs whose attempt has ended otherwise, or has got further.

        Such an input may yet prove fatal, so those deaths remain no part of the base rate for it.
        """
        if not (positions := positions & self._lost):
            return
        self._remove_from_deaths(positions)
        for history, group in self.index.group_positions(positions):
            losses = tuple(loss for loss in history.losses if keeps_isolated and loss.is_isolated)
            self.index.update_history(history, group, losses=losses)
            if not losses:
                self._tracked -= group
                self._lost_alone -= group

    def record_progress(self, position: int) -> None:
        """Take an input that has got further. If it runs alone, it goes on so."""
        if position in self.isolated:
            self._remove_isolated_losses(position)
        else:
            self.discount_losses(BitMap([position]))

    def restart_isolation(self, position: int) -> None:
        """Let a suspect run alone for its next table, which its losses there do not concern."""
        self._remove_isolated_losses(position)
        for subset in (self._lost, self._tracked, self.isolated):
            subset.add(position)
        self.delayed.discard(position)

    def handle_tick(self, time_s: float) -> None:
        self._expire_deaths(time_s)
        self._unvisited &= self._tracked
        if is_due := time_s >= self._next_update_s and not self._unvisited:
            self._next_update_s, self._unvisited = time_s + _UPDATE_INTERVAL_S, self._tracked.copy()
        groups = self.index.group_positions(self._unvisited)
        batch = BitMap()
        for _, group in itertools.islice(groups, _MAX_HISTORIES_PER_TICK):
            batch |= group
        self._unvisited -= batch
        self._classify_inputs(batch, time_s)
        if is_due:
            self._context.history.set_input_losses(self._serialize_deaths(time_s))

    def _expire_deaths(self, time_s: float) -> None:
        while self._expiry_heap and time_s > self._expiry_heap[0][0]:
            _, worker_id = heapq.heappop(self._expiry_heap)
            if (death := self._revocable.get(worker_id)) is None:
                continue
            is_connected = death.confirmation_s is None
            expiry_s = death.time_s + (CONFIRMATION_S if is_connected else _SILENT_CONFIRMATION_S)
            if time_s <= expiry_s:
                heapq.heappush(self._expiry_heap, (expiry_s, worker_id))
                continue
            del self._revocable[worker_id]
            if not is_connected:
                self._join_times_s.pop(worker_id, None)

    def _remove_isolated_losses(self, position: int) -> None:
        history = self.index.get_history(position)
        losses = tuple(loss for loss in history.losses if not loss.is_isolated)
        self.index.update_history(history, BitMap([position]), losses=losses)
        self._lost_alone.discard(position)

    def _remove_from_deaths(self, positions: BitMap) -> None:
        for subset in (self.suspects, self.isolated, self.delayed, self._explained):
            subset -= positions
        for history, group in self.index.group_positions(positions):
            for death in history.deaths:
                death.lost -= group
            self._set_repeated(history, group, is_repeated=False)

    def _set_repeated(self, history: LossHistory, positions: BitMap, *, is_repeated: bool) -> None:
        if changed := positions - self._repeated if is_repeated else positions & self._repeated:
            self._repeated ^= changed
            for death in history.deaths:
                self._update_base_rate(death)

    def _update_base_rate(self, death: Death) -> None:
        is_related = death.positions.intersect(self._repeated)
        self._base_rate.set_included(death, death.confirmation_s is not None and not is_related)

    def _classify_inputs(self, positions: BitMap, time_s: float) -> None:
        if not positions:
            return
        for subset in (self.suspects, self.isolated, self.delayed, self._explained):
            subset -= positions
        groups = [
            (history, group, list_counted_losses(history))
            for history, group in self.index.group_positions(positions)
        ]
        for history, group, losses in groups:
            self._set_repeated(history, group, is_repeated=len(losses) > 1)
        for history, group, losses in groups:
            # The first loss is the reason for the comparison, and so no part of it.
            if len(losses) >= _GROUPING_LOSS_COUNT and not self._base_rate.explains_losses(
                len(losses) - 1, losses[1:], time_s
            ):
                self._add_suspects(group, losses)
            if len(all_losses := history.list_losses()) <= 1:
                continue
            self._explained |= group - self.suspects
            # After earlier events, the latest death may be only the first of another.
            latest = all_losses[-1]
            is_recent = time_s < latest.death.time_s + CONFIRMATION_S and not latest.is_isolated
            if is_recent and len(losses) < len(all_losses):
                self.delayed |= group & self.isolated
        for position in positions & self.isolated & self._lost_alone:
            self._decide_suspect(self._context.open_record(position), time_s)

    def _add_suspects(self, positions: BitMap, losses: list[Loss]) -> None:
        # Only one worker may fit an oversized input, so a group would not be spread.
        self.suspects |= positions - self._oversized
        if sizes := [loss.group_size for loss in losses[_ISOLATION_LOSS_COUNT - 1 :]]:
            self.suspects |= positions
            is_small = min(sizes) <= SMALL_GROUP_SIZE
            self.isolated |= positions if is_small else positions & self._oversized

    def _decide_suspect(self, record: FailureRecord, time_s: float) -> None:
        position = record.report.position
        losses = self.index.get_history(position).list_losses()
        attempts = [loss for loss in losses if loss.is_isolated]
        confirmed = [loss for loss in attempts if _is_confirmed(loss, record, time_s)]
        durations_s = [loss.duration_s for loss in confirmed[-2:]] or [0.0]
        spread = (max(durations_s) - min(durations_s)) / (
            _TOLERANCE_S + _TOLERANCE_SHARE * max(durations_s)
        )
        has_shared_losses = position in self._with_shared_losses
        min_count = _FATAL_LOSS_COUNT + bool(has_shared_losses or record.failed_bytes)
        min_count += record.has_used_new_worker
        if (
            len(confirmed) >= (min_count if spread <= 1 else _IRREGULAR_LOSS_COUNT)
            and confirmed[-1].death.survivor_count is not None
            and not self._base_rate.explains_losses(len(confirmed), attempts, time_s)
        ):
            record.report, record.attempt_count = build_loss_report(position), len(losses)
            has_survivors = bool(confirmed[-1].death.survivor_count) and not record.failed_bytes
            record.is_retryable = spread > _FINAL_SHARE or not has_survivors
            self._context.rejected.append(record)
            # It stays in `_repeated` and in its deaths, so that they never join the base rate.
            for subset in (self._lost, self._tracked, self.isolated):
                subset.discard(position)
            self.delayed.add(position)
            return
        # A death that another suspect may have caused will never be confirmed.
        pending_count = sum(
            time_s < loss.death.time_s + CONFIRMATION_S
            or loss.death.lost.intersection_cardinality(self._repeated) <= 1
            for loss in attempts
            if loss not in confirmed
        )
        surplus_count = len(confirmed) + pending_count - min_count
        timeout_s = min(_DECISION_TIMEOUT_S * 2**surplus_count, _SILENT_CONFIRMATION_S)
        timeout_s = timeout_s if surplus_count >= 0 else CONFIRMATION_S
        if pending_count and time_s < attempts[-1].death.time_s + timeout_s:
            self.delayed.add(position)

    def _serialize_deaths(self, time_s: float) -> InputLosses | None:
        """Return the losses for a successor, without those that only the base rate explains."""
        durations_s: dict[Death, dict[int, float]] = {}
        for position in self.isolated & self._lost_alone:
            record = self._context.open_record(position)
            for loss in self.index.get_history(position).list_losses():
                if loss.is_isolated and _is_confirmed(loss, record, time_s):
                    durations_s.setdefault(loss.death, {})[position] = loss.duration_s
        positions = self._lost - self._explained
        deaths = [
            LostAttempts(death.worker_id, lost.serialize(), durations_s.get(death, {}))
            for death in (self._latest_deaths if positions else ())
            if death.confirmation_s is not None and (lost := death.lost & positions)
        ]
        return InputLosses(self._context.run_id, deaths) if deaths else None

    def _restore_deaths(self, saved: list[LostAttempts]) -> None:
        context, time_s = self._context, self._context.start_s
        for item in saved:
            death = self.open_death(item.worker_id, time_s)
            death.confirmation_s = time_s
            positions = BitMap.deserialize(item.positions) & context.leases.outstanding
            self.add_attempts(death, "", positions, BitMap(), time_s)
            for position in BitMap(item.isolated_durations_s) & positions & self._tracked:
                history = self.index.get_history(position)
                loss = Loss(death, time_s - item.isolated_durations_s[position], is_isolated=True)
                losses = (*history.losses[:-1], loss)
                self.index.update_history(history, BitMap([position]), losses=losses)
                self._lost_alone.add(position)


def _is_confirmed(loss: Loss, record: FailureRecord, time_s: float) -> bool:
    """Return whether the worker stayed away, and its other inputs have since been cleared.

    An oversized input waits for a silent worker for less than `_SILENT_CONFIRMATION_S` anyway.
    """
    death = loss.death
    due_s = death.time_s + CONFIRMATION_S if record.failed_bytes else death.confirmation_s
    has_others = len(death.lost) > (record.report.position in death.lost)
    return due_s is not None and time_s >= due_s and not has_others
