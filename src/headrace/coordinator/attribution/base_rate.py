"""Decides which losses chance explains. See journal/base-rate.md and journal/bugs/mass-loss.md."""

import math
from bisect import bisect_right
from itertools import accumulate

from headrace.coordinator.attribution.losses import Death, Loss, LossHistory

# Both ends of a connection notice its loss within this time, and a live worker registers again.
# Deaths that are closer together may have one cause.
CONFIRMATION_S = 10.0
# Losses are explained if the base rate causes as many with at least this probability.
_SIGNIFICANCE = 0.001
# The number of workers on which an attempt outside of isolation is assumed to have rows.
_EXPOSED_WORKER_COUNT = 2
# Fatal inputs can kill all workers each time. With this bound, they are found all the same.
_MAX_EVENT_SHARE = 1 / 3
_INTERVAL_S, _MAX_INTERVAL_COUNT = 1.0, 1024
# Shares are integers in this unit, so that removing one leaves no rounding error.
_SHARE_UNIT = 1 << 40


class BaseRate:
    """Deaths, each as a share of the other workers. They are summed by interval."""

    def __init__(self, start_s: float) -> None:
        self._start_s = start_s
        # The start of each interval that has a death, and the sum of its shares.
        self._times_s: list[float] = []
        self._shares: list[int] = []
        # The prefix sums of `_shares`, or none after a change.
        self._totals: list[int] = []

    def record_death(self, time_s: float) -> None:
        """Call it in the order of the deaths, before `set_included`."""
        if not self._times_s or time_s >= self._times_s[-1] + _INTERVAL_S:
            self._times_s.append(time_s)
            self._shares.append(0)
            self._totals = []
        if len(self._times_s) > _MAX_INTERVAL_COUNT:
            del self._times_s[0], self._shares[0]
            self._start_s = self._times_s[0]

    def set_included(self, death: Death, is_included: bool) -> None:
        if death.survivor_count is None or is_included == death.is_in_base_rate:
            return
        death.is_in_base_rate = is_included
        if index := bisect_right(self._times_s, death.time_s):
            share = _SHARE_UNIT // max(death.survivor_count, 1)
            self._shares[index - 1] += share if is_included else -share
            self._totals = []

    def explains_losses(self, loss_count: int, attempts: list[Loss], time_s: float) -> bool:
        """Return whether the exposure of `attempts` may have caused `loss_count` losses."""
        if not (mean := self._compute_expected_count(attempts, time_s)):
            return False
        logs = (k * math.log(mean) - mean - math.lgamma(k + 1) for k in range(loss_count))
        return 1 - sum(map(math.exp, logs)) >= _SIGNIFICANCE  # The Poisson distribution's tail.

    def _compute_expected_count(self, attempts: list[Loss], time_s: float) -> float:
        """Deaths come in bursts, so the rate around an attempt applies if it is the higher one.

        `attempts` follow each other, so each death of a burst can have ended only one of them.
        """
        totals = self._totals = self._totals or list(accumulate(self._shares, initial=0))
        rate = totals[-1] / max(time_s - self._start_s, CONFIRMATION_S)
        count, counted_total = 0.0, 0
        for loss in attempts:
            times_s = (loss.start_s - CONFIRMATION_S, loss.death.time_s + CONFIRMATION_S)
            first, last = (totals[bisect_right(self._times_s, item)] for item in times_s)
            worker_count = 1 if loss.is_isolated else _EXPOSED_WORKER_COUNT
            burst_count = last - max(first, counted_total)
            count += max(burst_count, rate * worker_count * loss.duration_s)
            counted_total = max(counted_total, last)
        return count / _SHARE_UNIT


def list_counted_losses(history: LossHistory) -> list[Loss]:
    """Return the first loss, and the later ones that the other deaths of their event leave open.

    If a share p of the workers dies in each event, with n groups of inputs, then n * p ** k groups
    are lost k more times by chance. While that exceeds 1, such a loss is no evidence.
    """
    losses, probability = history.list_losses(), 1.0
    counted = losses[:1]
    for loss in losses[1:]:
        event, survivor_count = loss.death.event, loss.death.survivor_count
        if event and survivor_count and not loss.is_isolated:
            own_deaths = [death for death in history.deaths if death.event is event]
            other_count = min(event.death_count - len(own_deaths), survivor_count)
            attempt_count = event.attempt_count - sum(len(item.positions) for item in own_deaths)
            group_count = other_count
            if 2 * other_count < survivor_count:  # Each death's inputs are spread over the others.
                group_count = max(other_count, min(attempt_count, other_count * survivor_count))
            share = min(other_count / survivor_count, _MAX_EVENT_SHARE)
            if group_count * share * probability > 1:
                probability *= share
                continue
        counted.append(loss)
    return counted
