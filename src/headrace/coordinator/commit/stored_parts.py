"""The stored parts of the inputs that one table lacks or replays, which their leases carry."""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable

from pyroaring import BitMap

from headrace.coordinator.commands import CheckOwnership, DeleteParts, Outbox
from headrace.protocol.messages.control import REPLAY_ROLES, ReportParts
from headrace.protocol.messages.parts import PartId

_OWNERSHIP_INTERVAL_S = 10.0


class PartRegistry:
    """An entry may name a part that is gone, and a part may lack its entry. Both cost only time."""

    def __init__(
        self,
        job_id: str,
        table_index: int,
        outstanding: BitMap,
        outbox: Outbox,
        *,
        is_replaying: bool = False,
    ) -> None:
        self._is_replaying = is_replaying
        self._job_id = job_id
        self._table_index = table_index
        self._outstanding = outstanding
        self._outbox = outbox
        self._parts: dict[int, set[PartId]] = {}
        # By position: the most units that its parts of one digest have covered.
        self._unit_counts: dict[int, int] = {}
        # Likewise, the most units that were stored without a gap from the first one.
        self._prefix_counts: dict[int, int] = {}
        self._positions = BitMap()
        self._next_check_s = -math.inf

    def add_parts(self, parts: Iterable[PartId]) -> None:
        """The parts of inputs that have an outcome are deleted, except during the job's replay."""
        obsolete_parts = []
        for part in parts:
            if self._is_replaying or part.position in self._outstanding:
                self._parts.setdefault(part.position, set()).add(part)
                self._positions.add(part.position)
            else:
                obsolete_parts.append(part)
        self._delete_parts(obsolete_parts)

    def handle_report(self, report: ReportParts) -> bool:
        """Return whether more of the input is stored than ever before.

        That happens finitely often, also if parts vanish or each attempt splits differently.
        """
        stored_parts, rejected_parts = (
            [part for part in parts if part.table_index == self._table_index]
            for parts in (report.stored_parts, report.rejected_parts)
        )
        self.add_parts(stored_parts)
        self._parts.get(report.position, set()).difference_update(rejected_parts)
        self._delete_parts(rejected_parts)
        # A replay computes the input once for each role, and each has its own digest.
        digest_count = 1 if report.position in self._outstanding else len(REPLAY_ROLES)
        unit_count = sum(heapq.nlargest(digest_count, map(len, self._list_units(report.position))))
        if has_grown := unit_count > self._unit_counts.get(report.position, 0):
            self._unit_counts[report.position] = unit_count
        return has_grown

    def update_prefix(self, position: int) -> bool:
        """Return whether the input's first missing unit is a later one than ever before.

        A fatal unit stops that, while other parts of its input are still being stored.
        """
        gaps = (units.flip(0, len(units) + 1).min() for units in self._list_units(position))
        if has_grown := (count := max(gaps, default=0)) > self._prefix_counts.get(position, 0):
            self._prefix_counts[position] = count
        return has_grown

    def check_ownership_if_due(self, time_s: float) -> None:
        """A job that a deletion has fenced would store parts until its next commit, for hours."""
        if time_s >= self._next_check_s:
            self._next_check_s = time_s + _OWNERSHIP_INTERVAL_S
            self._outbox.add_command(CheckOwnership(self._job_id, self._table_index))

    def find_parts(self, positions: BitMap) -> dict[int, tuple[PartId, ...]]:
        return {key: tuple(sorted(self._parts[key])) for key in positions & self._positions}

    def end_replay(self) -> None:
        if self._is_replaying:
            self._is_replaying = False
            self.remove_outcomes(self._positions - self._outstanding)

    def remove_outcomes(self, positions: BitMap) -> None:
        """Delete the parts of the inputs of a commit."""
        positions = positions & self._positions
        self._positions -= positions
        for position in positions:
            self._unit_counts.pop(position, None)
            self._prefix_counts.pop(position, None)
        self._delete_parts([part for key in positions for part in sorted(self._parts.pop(key))])

    def _delete_parts(self, parts: list[PartId]) -> None:
        if parts:
            self._outbox.add_command(DeleteParts(self._job_id, parts, self._table_index))

    def _list_units(self, position: int) -> list[BitMap]:
        """Return the input's stored units, for each way in which it has been split."""
        units: defaultdict[str, BitMap] = defaultdict(BitMap)
        for part in self._parts.get(position, ()):
            units[part.digest].add_range(part.start, part.stop)
        return list(units.values())
