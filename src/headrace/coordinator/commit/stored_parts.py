"""The stored parts of the inputs without an outcome, which their leases carry."""

from collections.abc import Iterable

from pyroaring import BitMap

from headrace.coordinator.commands import DeleteParts, Outbox
from headrace.protocol.messages.control import ReportParts
from headrace.protocol.messages.outcome import Bundle, ErrorEntry
from headrace.protocol.messages.parts import PartId


class PartRegistry:
    """An entry may name a part that is gone, and a part may lack its entry. Both cost only time."""

    def __init__(self, job_id: str, outbox: Outbox) -> None:
        self._job_id = job_id
        self._outbox = outbox
        self._parts: dict[int, set[PartId]] = {}
        self._positions = BitMap()

    def add_parts(self, parts: Iterable[PartId], outstanding: BitMap) -> bool:
        """Return whether one is new. Those of inputs that are not `outstanding` are deleted."""
        is_new, obsolete_parts = False, []
        for part in parts:
            if part.position in outstanding:
                known_parts = self._parts.setdefault(part.position, set())
                is_new |= part not in known_parts
                known_parts.add(part)
                self._positions.add(part.position)
            else:
                obsolete_parts.append(part)
        self._delete_parts(obsolete_parts)
        return is_new

    def handle_report(self, report: ReportParts, outstanding: BitMap) -> bool:
        """Return whether the input has new stored progress."""
        self._parts.get(report.position, set()).difference_update(report.rejected_parts)
        self._delete_parts(report.rejected_parts)
        return self.add_parts(report.stored_parts, outstanding)

    def find_parts(self, positions: BitMap) -> dict[int, tuple[PartId, ...]]:
        return {key: tuple(sorted(self._parts[key])) for key in positions & self._positions}

    def remove_outcomes(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> None:
        """Delete the parts of the inputs of a commit."""
        positions = BitMap(entry.position for entry in errors)
        positions = positions.union(BitMap(), *(b.positions for b in bundles)) & self._positions
        self._positions -= positions
        self._delete_parts([part for key in positions for part in sorted(self._parts.pop(key))])

    def _delete_parts(self, parts: list[PartId]) -> None:
        if parts:
            self._outbox.add_command(DeleteParts(self._job_id, parts))
