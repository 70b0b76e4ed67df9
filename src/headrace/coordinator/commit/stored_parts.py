"""The stored parts of the inputs without an outcome, which their leases carry."""

import math
from collections import defaultdict
from collections.abc import Iterable

from pyroaring import BitMap

from headrace.coordinator.commands import CheckOwnership, DeleteParts, Outbox
from headrace.protocol.messages.control import ReportParts
from headrace.protocol.messages.outcome import Bundle, ErrorEntry
from headrace.protocol.messages.parts import PartId

_OWNERSHIP_INTERVAL_S = 10.0


class PartRegistry:
    """An entry may name a part that is gone, and a part may lack its entry. Both cost only time."""

    def __init__(self, job_id: str, outbox: Outbox) -> None:
        self._job_id = job_id
        self._outbox = outbox
        self._parts: dict[int, set[PartId]] = {}
        # By position: the most units that its parts of one digest have covered.
        self._unit_counts: dict[int, int] = {}
        # Likewise, the most units that were stored without a gap from the first one.
        self._prefix_counts: dict[int, int] = {}
        self._positions = BitMap()
        self._next_check_s = -math.inf

    def add_parts(self, parts: Iterable[PartId], outstanding: BitMap) -> None:
        """The parts of inputs that are not `outstanding` are deleted."""
        obsolete_parts = []
        for part in parts:
            if part.position in outstanding:
                self._parts.setdefault(part.position, set()).add(part)
                self._positions.add(part.position)
            else:
                obsolete_parts.append(part)
        self._delete_parts(obsolete_parts)

    def handle_report(self, report: ReportParts, outstanding: BitMap) -> bool:
        """Return whether more of the input is stored than ever before.

        That happens finitely often, also if parts vanish or each attempt splits differently.
        """
        self.add_parts(report.stored_parts, outstanding)
        parts = self._parts.get(report.position, set())
        parts.difference_update(report.rejected_parts)
        self._delete_parts(report.rejected_parts)
        unit_count = max(map(len, self._list_units(report.position)), default=0)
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
            self._outbox.add_command(CheckOwnership(self._job_id))

    def find_parts(self, positions: BitMap) -> dict[int, tuple[PartId, ...]]:
        return {key: tuple(sorted(self._parts[key])) for key in positions & self._positions}

    def remove_outcomes(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> None:
        """Delete the parts of the inputs of a commit."""
        positions = BitMap(entry.position for entry in errors)
        positions = positions.union(BitMap(), *(b.positions for b in bundles)) & self._positions
        self._positions -= positions
        for position in positions:
            self._unit_counts.pop(position, None)
            self._prefix_counts.pop(position, None)
        self._delete_parts([part for key in positions for part in sorted(self._parts.pop(key))])

    def _delete_parts(self, parts: list[PartId]) -> None:
        if parts:
            self._outbox.add_command(DeleteParts(self._job_id, parts))

    def _list_units(self, position: int) -> list[BitMap]:
        """Return the input's stored units, for each way in which it has been split."""
        units: defaultdict[str, BitMap] = defaultdict(BitMap)
        for part in self._parts.get(position, ()):
            units[part.digest].add_range(part.start, part.stop)
        return list(units.values())
