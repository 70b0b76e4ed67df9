"""The units of a worker's named resources that the executors of each stage occupy."""

import math

from headrace.protocol.messages.job import StageSpec, WorkerSpec

# Sums of fractions such as 0.1 are inexact.
_TOLERANCE = 1e-9


class SlotLayout:
    """Maps the slot indexes of one stage to units.

    Stages with a fraction of a resource divide each unit: as many sets of one executor per stage
    as fit in it. Stages that need more than a unit together take turns on it.
    """

    def __init__(self, spec: WorkerSpec, stage: StageSpec, stages: list[StageSpec]) -> None:
        self._amounts = stage.resources
        self._unit_counts = spec.resources
        runnable = [other for other in stages if spec.can_run(other)]
        slot_counts = []
        for name, amount in stage.resources.items():
            amounts = [other.resources.get(name, 0) for other in runnable]
            if amount < 1:
                set_count = math.floor(1 / sum(a for a in amounts if a < 1) + _TOLERANCE)
                slot_counts.append(spec.resources[name] * max(1, set_count))
            else:
                slot_counts.append(spec.resources[name] // int(amount))
        self.slot_count = min(slot_counts, default=None)

    def get_units(self, slot_index: int) -> dict[str, range]:
        units = {}
        for name, amount in self._amounts.items():
            start = slot_index % self._unit_counts[name] if amount < 1 else slot_index * int(amount)
            units[name] = range(start, start + math.ceil(amount))
        return units

    def has_room(self, slot_index: int, occupants: list[tuple["SlotLayout", int]]) -> bool:
        """Return whether `slot_index` can run beside the slots of other stages in `occupants`."""
        for name, units in self.get_units(slot_index).items():
            for unit in units:
                load = min(1, self._amounts[name]) + sum(
                    min(1, layout._amounts[name])
                    for layout, index in occupants
                    if unit in layout.get_units(index).get(name, ())
                )
                if load > 1 + _TOLERANCE:
                    return False
        return True
