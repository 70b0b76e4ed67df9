"""Leases canaries: attempts at committed inputs, whose output is not committed again."""

import itertools
from collections import deque
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from pyroaring import BitMap

from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import (
    AttemptOptions,
    CanaryResult,
    CanaryRole,
    ReportCanaries,
)
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.stage_tree import iterate_tables

# Takes the result of each canary by position, and the time.
ResultHandler = Callable[[dict[int, CanaryResult], float], None]

_RECENT_OUTPUT_COUNT = 64
# A search for canaries runs up to this many at once, and ends after this many in all.
_MAX_GROUP_COUNT, _MAX_SEARCHED_COUNT = 256, 4096


class _Group(NamedTuple):
    positions: BitMap
    handle_results: ResultHandler


class TableCanaries:
    """`outputs` are the positions that this job or an earlier one has committed to one table.

    Attributes:
        prefers_newest: The objects of older outputs may have been deleted.
    """

    def __init__(self, table_index: int, earlier_outputs: BitMap) -> None:
        self.table_mask = 1 << table_index
        self.outputs = earlier_outputs.copy()
        self.prefers_newest = False
        # The row counts and positions of recent outputs with rows, which have passed every stage.
        self._recent_outputs: deque[tuple[int, int]] = deque(maxlen=_RECENT_OUTPUT_COUNT)
        self._random = Random(0)

    def record_bundle(self, bundle: Bundle) -> None:
        self.outputs |= bundle.positions
        row_counts = map(sum, zip(*bundle.row_counts, strict=True))
        outputs = (item for item in zip(row_counts, bundle.positions, strict=False) if item[0])
        self._recent_outputs.extend(itertools.islice(outputs, _RECENT_OUTPUT_COUNT))

    def remove_inputs(self, positions: BitMap) -> None:
        """Forget inputs that have changed since their output, and so may fail now."""
        self.outputs -= positions
        outputs = (item for item in self._recent_outputs if item[1] not in positions)
        self._recent_outputs = deque(outputs, _RECENT_OUTPUT_COUNT)

    @property
    def has_recent_outputs(self) -> bool:
        return bool(self._recent_outputs)

    def select_canaries(self, count: int, fallback: BitMap) -> BitMap:
        """Return up to `count` random outputs: the smallest recent ones, or else of `fallback`."""
        recent = list(self._recent_outputs)
        preferred = recent[-count:] if self.prefers_newest else sorted(recent)[: 2 * count]
        candidates = BitMap(position for _, position in preferred) or fallback
        ranks = self._random.sample(range(len(candidates)), min(count, len(candidates)))
        return BitMap(candidates[rank] for rank in ranks)


class CanaryLeases:
    """`earlier_outputs` has the positions that each table had when the run started."""

    def __init__(self, scheduler: Scheduler, earlier_outputs: list[BitMap]) -> None:
        self.tables = list(itertools.starmap(TableCanaries, enumerate(earlier_outputs)))
        self._scheduler = scheduler
        # By worker id and group id.
        self._groups: dict[str, dict[int, _Group]] = {}
        self._group_ids = itertools.count()

    def select_table(self, table_mask: int) -> TableCanaries:
        """Return the table of `table_mask` whose outputs most likely reach all stages."""
        tables = (self.tables[index] for index in iterate_tables(table_mask))
        return max(tables, key=lambda table: (table.has_recent_outputs, bool(table.outputs)))

    def lease_canaries(
        self,
        worker_id: str,
        positions: BitMap,
        table_mask: int,
        handle_results: ResultHandler,
        role: CanaryRole = "canary",
        options: AttemptOptions | None = None,
    ) -> None:
        """Run the inputs at `positions` on the worker, and call `handle_results` exactly once."""
        group_id = next(self._group_ids)
        self._groups.setdefault(worker_id, {})[group_id] = _Group(positions, handle_results)
        self._scheduler.grant_canaries(worker_id, group_id, positions, table_mask, role, options)

    def has_groups(self, worker_id: str) -> bool:
        """Return whether the worker holds canaries or replays that it has not reported."""
        return bool(self._groups.get(worker_id))

    def list_running_positions(self) -> BitMap:
        groups = (group for groups in self._groups.values() for group in groups.values())
        return BitMap().union(*(group.positions for group in groups))

    def handle_report(self, worker_id: str, report: ReportCanaries, time_s: float) -> None:
        if group := self._groups.get(worker_id, {}).pop(report.group_id, None):
            group.handle_results(report.results, time_s)

    def remove_worker(self, worker_id: str, time_s: float) -> None:
        for group in self._groups.pop(worker_id, {}).values():
            group.handle_results(dict.fromkeys(group.positions, "lost"), time_s)


class CanarySearch:
    """Finds canaries that reach one stage, while the run has committed no rows of its own.

    An earlier output may have no rows, or its source may have been deleted.
    """

    def __init__(self, canaries: TableCanaries) -> None:
        self._canaries = canaries
        self._reaching, self._unreaching = BitMap(), BitMap()

    @property
    def is_running(self) -> bool:
        canaries = self._canaries
        return not (
            canaries.has_recent_outputs
            or self._reaching
            or len(self._unreaching) >= _MAX_SEARCHED_COUNT
            or canaries.outputs <= self._unreaching
        )

    def select_canaries(self, count: int) -> BitMap:
        """Return `count` canaries or, during the search, as many as it has tried."""
        canaries = self._canaries
        self._reaching &= canaries.outputs
        if self.is_running:
            count = min(max(count, len(self._unreaching)), _MAX_GROUP_COUNT)
        positions = canaries.select_canaries(count, self._reaching)
        if len(positions) < count and not canaries.has_recent_outputs:
            untried = canaries.outputs - self._unreaching - self._reaching
            fallback = untried if untried or positions else canaries.outputs
            positions |= canaries.select_canaries(count - len(positions), fallback)
        return positions

    def record_result(self, position: int, *, has_reached: bool) -> None:
        if has_reached:
            self._reaching.add(position)
            self._unreaching.discard(position)
        else:
            self._reaching.discard(position)
            self._unreaching.add(position)
