"""Compares the losses of each input with the base rate at which workers die.

An input has one loss per attempt that ends with the death of its holder or of a peer that had its
rows. The base rate consists of the deaths in which no input was lost that has several losses. An
input is a suspect only while that rate does not explain its losses. See journal/base-rate.md.
"""

import math
from bisect import bisect_right
from collections import deque
from itertools import accumulate

from pyroaring import BitMap

from headrace.coordinator.attribution.records import (
    Death,
    FailureRecord,
    Loss,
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
# Losses are explained if the base rate causes as many with at least this probability.
_SIGNIFICANCE = 0.001
# The number of workers on which an attempt outside of isolation is assumed to have rows.
_EXPOSED_WORKER_COUNT = 2
# Both ends of a connection notice its loss within this time, and a live worker registers again.
# Deaths that are closer together may have one cause.
_CONFIRMATION_S = 10.0
# A worker that went silent is more likely paused or partitioned than dead.
_SILENT_CONFIRMATION_S = 600.0
# A suspect waits this long for a confirmation that would give it an entry, doubling with each loss.
# It exceeds the age of a bundle.
_DECISION_TIMEOUT_S = 60.0
_UPDATE_INTERVAL_S = 1.0
_MAX_DEATH_COUNT = 1024


class _BaseRate:
    """The `deaths` between `start_s` and `end_s`, each as a share of the other workers."""

    def __init__(self, deaths: list[Death], start_s: float, end_s: float) -> None:
        deaths.sort(key=lambda death: death.time_s)
        shares = (1 / max(death.survivor_count or 1, 1) for death in deaths)
        self._times_s = [death.time_s for death in deaths]
        self._totals = list(accumulate(shares, initial=0.0))
        self._rate = self._totals[-1] / max(end_s - start_s, _CONFIRMATION_S)

    def explains_losses(self, loss_count: int, attempts: list[Loss]) -> bool:
        """Return whether the exposure of `attempts` may have caused `loss_count` losses."""
        if not (mean := self._compute_expected_count(attempts)):
            return False
        logs = (k * math.log(mean) - mean - math.lgamma(k + 1) for k in range(loss_count))
        return 1 - sum(map(math.exp, logs)) >= _SIGNIFICANCE  # The Poisson distribution's tail.

    def _compute_expected_count(self, attempts: list[Loss]) -> float:
        """Deaths come in bursts, so the rate around an attempt applies if it is the higher one.

        `attempts` follow each other, so each death of a burst can have ended only one of them.
        """
        count = counted_total = 0.0
        for loss in attempts:
            times_s = (loss.start_s - _CONFIRMATION_S, loss.death.time_s + _CONFIRMATION_S)
            first, last = (self._totals[bisect_right(self._times_s, time_s)] for time_s in times_s)
            worker_count = 1 if loss.is_isolated else _EXPOSED_WORKER_COUNT
            burst_count = last - max(first, counted_total)
            count += max(burst_count, self._rate * worker_count * loss.duration_s)
            counted_total = max(counted_total, last)
        return count


class DeathLog:
    """Derives the suspects from the deaths, and rejects those that are proven fatal."""

    def __init__(self, context: PolicyContext) -> None:
        # The suspects, those that must run alone, and those that await a confirmation first.
        self.suspects, self.isolated, self.delayed = BitMap(), BitMap(), BitMap()
        # Workers that have joined since the latest death. One may be that machine, restarted.
        self.new_ids: set[str] = set()
        # By stage index: the most workers since the oldest loss without an outcome.
        self.peak_worker_counts = [0] * len(context.stages)
        self._context = context
        self._deaths: deque[Death] = deque(maxlen=_MAX_DEATH_COUNT)
        # By worker id, until the worker cannot be expected back.
        self._revocable: dict[str, Death] = {}
        self._join_times_s: dict[str, float] = {}
        # The inputs that were lost, that have `FailureRecord.losses`, and that have several.
        self._lost, self._tracked, self._repeated = BitMap(), BitMap(), BitMap()
        self._next_update_s = -math.inf
        if (saved := context.history.input_losses) and saved.run_id == context.run_id:
            self._restore_deaths(saved.deaths)

    def record_death(self, worker_id: str, time_s: float, *, is_silent: bool) -> Death:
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
        death.confirmation_s = time_s + (_SILENT_CONFIRMATION_S if is_silent else _CONFIRMATION_S)
        return death

    def open_death(self, worker_id: str, time_s: float) -> Death:
        """Return the worker's death, which counts only from `record_death` on."""
        if worker_id not in self._revocable:
            self._revocable[worker_id] = Death(worker_id, time_s)
            self._deaths.append(self._revocable[worker_id])
        return self._revocable[worker_id]

    def record_join(self, worker_id: str, time_s: float) -> None:
        """Take a worker that has registered. Undo its death if it was only disconnected."""
        self._join_times_s[worker_id] = time_s
        if death := self._revocable.pop(worker_id, None):
            death.confirmation_s = None
            self._classify_inputs(death.lost & self._tracked, time_s)
        elif self._revocable:
            self.new_ids.add(worker_id)

    def add_attempts(
        self, death: Death, holder_id: str, positions: BitMap, isolated: BitMap, time_s: float
    ) -> None:
        """Take the holder's attempts at `positions`, of which `isolated` have run alone."""
        context, lost = self._context, positions - death.positions
        for worker_id, copies in context.leases.find_holders(lost).items():
            if worker_id != holder_id:
                lost -= copies
        repeated = lost & self._lost
        if untracked := repeated - self._tracked:
            for earlier in self._deaths:
                for position in earlier.lost & untracked:
                    context.open_record(position).losses = (Loss(earlier, earlier.time_s),)
        death.positions |= positions
        death.lost |= lost
        self._lost |= positions
        self._tracked |= (tracked := repeated | (lost & isolated))
        join_s = self._join_times_s.get(death.worker_id, -math.inf)
        for position in tracked:
            record = context.open_record(position)
            previous_s = record.losses[-1].death.time_s if record.losses else context.start_s
            start_s = max(previous_s, record.lease_s, join_s)
            record.losses += (Loss(death, start_s, len(repeated), position in isolated),)
        if lost.intersect(isolated):
            for record in map(context.records.__getitem__, self.isolated):
                record.has_shared_losses |= not any(loss.is_isolated for loss in record.losses)
        self._next_update_s = time_s
        self._classify_inputs(death.lost & self._tracked, time_s)

    def clear_losses(self, positions: BitMap) -> None:
        """Take inputs that have their outcomes, and so have not caused the deaths so far."""
        if positions := positions & self._lost:
            self.discount_losses(positions)
            self._lost -= positions
            for death in self._deaths:
                death.positions -= positions

    def discount_losses(self, positions: BitMap, *, keeps_isolated: bool = False) -> None:
        """Forget the losses of inputs whose attempt has ended otherwise, or has got further.

        Such an input may yet prove fatal, so those deaths remain no part of the base rate for it.
        """
        if not (positions := positions & self._lost):
            return
        for death in self._deaths:
            death.lost -= positions
        for subset in (self._repeated, self.suspects, self.isolated, self.delayed):
            subset -= positions
        for position in positions & self._tracked:
            record = self._context.records[position]
            record.losses = tuple(i for i in record.losses if keeps_isolated and i.is_isolated)
            if not record.losses:
                self._tracked.remove(position)

    def record_progress(self, position: int) -> None:
        """Take an input that has got further. If it runs alone, it goes on so."""
        if position in self.isolated:
            record = self._context.records[position]
            record.losses = tuple(loss for loss in record.losses if not loss.is_isolated)
        else:
            self.discount_losses(BitMap([position]))

    def restart_isolation(self, position: int, earlier: FailureRecord) -> None:
        """Let a suspect run alone for its next table, which its losses there do not concern."""
        losses = tuple(loss for loss in earlier.losses if not loss.is_isolated)
        self._context.open_record(position).losses = losses
        for subset in (self._lost, self._tracked, self.isolated):
            subset.add(position)
        self.delayed.discard(position)

    def handle_tick(self, time_s: float) -> None:
        if time_s < self._next_update_s:
            return
        self._next_update_s = time_s + _UPDATE_INTERVAL_S
        for worker_id, death in list(self._revocable.items()):
            is_connected = death.confirmation_s is None
            if time_s > death.time_s + (
                _CONFIRMATION_S if is_connected else _SILENT_CONFIRMATION_S
            ):
                del self._revocable[worker_id]
                if not is_connected:
                    self._join_times_s.pop(worker_id, None)
        self._classify_inputs(self._tracked.copy(), time_s)
        self._context.history.set_input_losses(self._serialize_deaths(time_s))

    def _classify_inputs(self, positions: BitMap, time_s: float) -> None:
        if not positions:
            return
        records, deaths = self._context.records, self._deaths
        losses_by_position = {position: records[position].list_losses() for position in positions}
        for subset in (self._repeated, self.suspects, self.delayed):
            subset -= positions
        self._repeated.update(key for key, losses in losses_by_position.items() if len(losses) > 1)
        unrelated = [
            death
            for death in deaths
            if None not in (death.confirmation_s, death.survivor_count)
            and not death.positions.intersect(self._repeated)
        ]
        start_s = deaths[0].time_s if len(deaths) == deaths.maxlen else self._context.start_s
        base_rate, isolated = _BaseRate(unrelated, start_s, time_s), BitMap()
        for position, losses in losses_by_position.items():
            # Only one worker may fit an oversized input, so a group would not be spread.
            is_oversized = bool(records[position].failed_bytes)
            min_count = _ISOLATION_LOSS_COUNT if is_oversized else _GROUPING_LOSS_COUNT
            # The first loss is the reason for the comparison, and so no part of it.
            if len(losses) >= min_count and not base_rate.explains_losses(
                len(losses) - 1, losses[1:]
            ):
                self.suspects.add(position)
                sizes = (loss.group_size for loss in losses[_ISOLATION_LOSS_COUNT - 1 :])
                if is_oversized or any(size <= SMALL_GROUP_SIZE for size in sizes):
                    isolated.add(position)
        self.isolated = (self.isolated - positions) | isolated
        for position in isolated:
            self._decide_suspect(records[position], base_rate, time_s)

    def _decide_suspect(self, record: FailureRecord, base_rate: _BaseRate, time_s: float) -> None:
        position, losses = record.report.position, record.list_losses()
        attempts = [loss for loss in losses if loss.is_isolated]
        confirmed = [loss for loss in attempts if _is_confirmed(loss, record, time_s)]
        durations_s = [loss.duration_s for loss in confirmed[-2:]] or [0.0]
        spread = (max(durations_s) - min(durations_s)) / (
            _TOLERANCE_S + _TOLERANCE_SHARE * max(durations_s)
        )
        min_count = _FATAL_LOSS_COUNT + bool(record.has_shared_losses or record.failed_bytes)
        min_count += record.has_used_new_worker
        if (
            len(confirmed) >= (min_count if spread <= 1 else _IRREGULAR_LOSS_COUNT)
            and confirmed[-1].death.survivor_count is not None
            and not base_rate.explains_losses(len(confirmed), attempts)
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
            time_s < loss.death.time_s + _CONFIRMATION_S
            or loss.death.lost.intersection_cardinality(self._repeated) <= 1
            for loss in attempts
            if loss not in confirmed
        )
        surplus_count = len(confirmed) + pending_count - min_count
        timeout_s = min(_DECISION_TIMEOUT_S * 2**surplus_count, _SILENT_CONFIRMATION_S)
        timeout_s = timeout_s if surplus_count >= 0 else _CONFIRMATION_S
        if pending_count and time_s < attempts[-1].death.time_s + timeout_s:
            self.delayed.add(position)

    def _serialize_deaths(self, time_s: float) -> InputLosses | None:
        """Return the losses for a successor, without those that only the base rate explains."""
        durations_s: dict[Death, dict[int, float]] = {}
        for position in self.isolated:
            record = self._context.records[position]
            for loss in record.list_losses():
                if loss.is_isolated and _is_confirmed(loss, record, time_s):
                    durations_s.setdefault(loss.death, {})[position] = loss.duration_s
        positions = self._lost - (self._repeated - self.suspects)
        deaths = [
            LostAttempts(death.worker_id, lost.serialize(), durations_s.get(death, {}))
            for death in (self._deaths if positions else ())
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
                record, duration_s = context.records[position], item.isolated_durations_s[position]
                loss = Loss(death, time_s - duration_s, is_isolated=True)
                record.losses = (*record.losses[:-1], loss)


def _is_confirmed(loss: Loss, record: FailureRecord, time_s: float) -> bool:
    """Return whether the worker stayed away, and its other inputs have since been cleared.

    An oversized input waits for a silent worker for less than `_SILENT_CONFIRMATION_S` anyway.
    """
    death = loss.death
    due_s = death.time_s + _CONFIRMATION_S if record.failed_bytes else death.confirmation_s
    has_others = len(death.lost) > (record.report.position in death.lost)
    return due_s is not None and time_s >= due_s and not has_others
