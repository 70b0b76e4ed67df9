"""The deaths of workers, and the losses of each input. Inputs with equal losses share them."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from pyroaring import BitMap


@dataclass(slots=True, eq=False)
class DeathEvent:
    """Deaths that are so close together that they may have one cause."""

    start_s: float
    death_count: int = 0
    # The attempts that have ended with them.
    attempt_count: int = 0


@dataclass(slots=True, eq=False)
class Death:
    """The attempts that ended with one worker, or with the links to it."""

    worker_id: str
    time_s: float
    # None while the worker is connected. Then only links were lost, which is no input's fault.
    confirmation_s: float | None = None
    # The size of the cluster without the worker. None if an earlier coordinator saw the death.
    survivor_count: int | None = None
    event: DeathEvent | None = None
    is_in_base_rate: bool = False
    # The inputs that may have caused it, and those of them that had no other holder. Only `lost`
    # omits the inputs that have since been cleared.
    positions: BitMap = field(default_factory=BitMap)
    lost: BitMap = field(default_factory=BitMap)


class Loss(NamedTuple):
    death: Death
    # The attempt was exposed to deaths from this time on.
    start_s: float
    # The number of inputs that were lost with it, and not for the first time.
    group_size: int = 1
    is_isolated: bool = False

    @property
    def duration_s(self) -> float:
        return max(self.death.time_s - self.start_s, 0.0)


@dataclass(frozen=True, slots=True, eq=False)
class LossHistory:
    """What has happened to each of `positions`."""

    positions: BitMap
    # The deaths whose `positions` have them, even if their losses have been discounted.
    deaths: tuple[Death, ...] = ()
    losses: tuple[Loss, ...] = ()
    # When they were last leased as suspects.
    lease_s: float = -math.inf

    def list_losses(self) -> list[Loss]:
        """Return the losses whose worker has died and not returned."""
        return [loss for loss in self.losses if loss.death.confirmation_s is not None]


class LossIndex:
    """A worker with short inputs loses thousands at once, which then cost as much as one."""

    def __init__(self) -> None:
        self._histories: dict[int, LossHistory] = {}
        self._positions = BitMap()

    def get_history(self, position: int) -> LossHistory:
        return self._histories.get(position) or LossHistory(BitMap([position]))

    def group_positions(self, positions: BitMap) -> Iterator[tuple[LossHistory, BitMap]]:
        """Yield each history with those of `positions` that have it. The caller may update it."""
        remaining = positions & self._positions
        if unindexed := positions - remaining:
            yield LossHistory(BitMap()), unindexed
        while remaining:
            history = self._histories[remaining.min()]
            group = history.positions & remaining
            remaining -= group
            yield history, group

    def update_history(self, history: LossHistory, positions: BitMap, **changes: Any) -> None:
        """Give `positions`, which have `history`, a copy of it with other values in its fields."""
        updated = replace(history, positions=positions.copy(), **changes)
        history.positions.difference_update(updated.positions)
        self._histories.update(dict.fromkeys(updated.positions, updated))
        self._positions |= updated.positions

    def remove_positions(self, positions: BitMap) -> None:
        if positions := positions & self._positions:
            for history, group in self.group_positions(positions):
                history.positions.difference_update(group)
            for position in positions:
                del self._histories[position]
            self._positions -= positions
