"""Which units of its canaries a check runs, if inputs have parts. See journal/long-canaries.md.

| Check   | Units of each canary                     | Used                                       |
|---------|------------------------------------------|--------------------------------------------|
| sampled | the first, the last or a random one      | while that cannot hide an outage           |
| whole   | all                                      | otherwise                                  |
| sliced  | all, in consecutive ranges and attempts  | once a whole check has been lost           |
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import cycle
from random import Random

from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import TableCanaries
from headrace.protocol.messages.control import CanaryResult
from headrace.protocol.messages.parts import UnitShares

# Each slice costs a round trip, and divides its canaries into units again.
_MAX_SLICE_COUNT = 64


@dataclass(slots=True)
class Check:
    """It resolves the failures that were reported before the check with `index` had started."""

    index: int
    table_mask: int = 0
    positions: BitMap = field(default_factory=BitMap)
    is_sampled: bool = False
    slice_count: int = 1
    # The slice that is running. All of `positions` have passed the earlier ones.
    slice_index: int = 0
    # Those of them that have had output rows.
    done_positions: BitMap = field(default_factory=BitMap)

    def advance_slice(self, results: dict[int, CanaryResult]) -> bool:
        """Go on with the canaries that have finished a slice. Return False if none has another."""
        finished = BitMap(key for key, result in results.items() if result in ("done", "empty"))
        if not finished or self.slice_index + 1 == self.slice_count:
            return False
        self.done_positions |= BitMap(key for key in finished if results[key] == "done")
        self.positions, self.slice_index = finished, self.slice_index + 1
        return True

    def merge_results(self, results: dict[int, CanaryResult]) -> dict[int, CanaryResult]:
        """Return the results for all slices, given those of the latest one."""
        return {
            key: "done" if result == "empty" and key in self.done_positions else result
            for key, result in results.items()
        }


class CheckCoverage:
    """Plans the checks of one stage. Without `has_parts`, all of them are whole."""

    def __init__(self, *, has_parts: bool) -> None:
        self._has_parts = has_parts
        self._random = Random(0)
        self._slice_count = 1
        # The rest of the latest whole check, if that was lost.
        self._interrupted: Check | None = None
        # Whether the latest sample has not reached the stage, as after a selective filter.
        self._needs_whole_check = False

    def plan_check(
        self, index: int, table: TableCanaries, positions: BitMap, may_sample: Callable[[], bool]
    ) -> Check:
        """Return the rest of a lost check, or else a new one with the canaries at `positions`."""
        check, self._interrupted = self._interrupted, None
        if check and check.table_mask == table.table_mask and check.positions <= table.outputs:
            return check
        if self._has_parts and not self._needs_whole_check and may_sample():
            return Check(index, table.table_mask, positions, is_sampled=True)
        return Check(index, table.table_mask, positions, slice_count=self._slice_count)

    def select_units(self, check: Check) -> dict[int, UnitShares]:
        """Return the `AttemptOptions.unit_shares` of the check's next attempts."""
        if check.is_sampled:
            units = dict.fromkeys(check.positions, UnitShares())
            shares = [0.0, 1.0, *(self._random.random() for _ in range(max(1, len(units) - 2)))]
            for position, share in zip(cycle(check.positions), shares):
                units[position] += ((share, share),)
            return units
        start, stop = (i / check.slice_count for i in (check.slice_index, check.slice_index + 1))
        return dict.fromkeys(check.positions, ((start, stop),)) if check.slice_count > 1 else {}

    def record_loss(self, check: Check) -> None:
        """Halve the slices. The next check continues this one if that has passed any."""
        if self._has_parts and not check.is_sampled:
            if check.slice_count < _MAX_SLICE_COUNT:
                check.slice_count, check.slice_index = 2 * check.slice_count, 2 * check.slice_index
            self._slice_count = check.slice_count
            if check.slice_index:
                self._interrupted = check

    def record_result(self, check: Check, *, has_reached: bool) -> None:
        if not check.is_sampled:
            self._interrupted, self._needs_whole_check = None, False
            self._slice_count = max(1, self._slice_count // 2)
        elif not has_reached:
            self._needs_whole_check = True
