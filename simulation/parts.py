"""Models of the splitting of an input, and of the writer's stored parts."""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np

from headrace.batch.sequence import SegmentPath, SegmentTracker
from headrace.executor.runners.unit_ranges import (
    plan_ranges,
    select_omitted_ranges,
    select_stored_ranges,
)
from headrace.protocol.messages.executor import PartsRejected, PartStored, RunTask, SetPartScope
from headrace.protocol.messages.parts import PartId, PartMarker, RejectedParts, SplitOptions
from headrace.protocol.messages.segment import Segment
from simulation.executor import Coroutine, Executor
from simulation.scenario import Row
from simulation.table import Table

if TYPE_CHECKING:
    from simulation.output import SegmentWriter

_DIGEST = "digest"
_PART_ROW_BYTES = 256

# The rows of an attempt's segments, each with its path.
PathRows = list[tuple[SegmentPath, list[Row]]]


def count_parts(executor: Executor, task: RunTask, attempt_id: int, row: Row) -> int:
    """Return into how many parts the stage that gets `row` splits it, or 0."""
    scenario = executor.scenario
    if not scenario.stages[row.stage_index].is_splittable or row.part_index is not None:
        return 0
    options = _get_options(task, attempt_id)
    if options.is_unsplit or (attempt_id in task.replay_ids and not options.replay_role):
        return 0
    part_count = math.ceil(scenario.inputs[row.position].row_count / scenario.part_rows)
    return part_count if part_count > 1 else 0


def queue_parts(
    executor: Executor, output: "SegmentWriter", task: RunTask, attempt_id: int, row: Row
) -> Coroutine[None]:
    """Replace `row` with the parts that are not stored, and with the markers of all."""
    stores_parts = attempt_id not in task.canary_ids
    options = _get_options(task, attempt_id)
    weights = np.ones(count_parts(executor, task, attempt_id, row))
    if options.unit_shares:
        stored_ranges = select_omitted_ranges(options.unit_shares, len(weights), output.source_mask)
    else:
        stored_ranges = select_stored_ranges(options.stored_parts, _DIGEST, output.source_mask)
    output.set_requeue_offset(row.stage_index - executor.stage_index)
    for start, stop, is_stored, table_mask in plan_ranges(
        weights, stored_ranges, output.source_mask
    ):
        output.table_mask = table_mask
        is_replay = attempt_id in task.replay_ids
        assert not (is_replay and is_stored), f"parts: replay {attempt_id} has a stored part"
        first_index = None if is_stored else output.next_index
        if not is_stored:
            yield from output.append_row(row._replace(part_index=start), _PART_ROW_BYTES)
            output.cut_segment(is_last=False)
        if stores_parts:
            output.append_marker(PartMarker(_DIGEST, start, stop, first_index))
    output.table_mask = output.source_mask
    output.set_requeue_offset(None)


def _get_options(task: RunTask, attempt_id: int) -> SplitOptions:
    return (task.split_options or {}).get(attempt_id, SplitOptions())


class PartWriter:
    """Stores each part as soon as it is whole, and reads a stored one without a delay."""

    def __init__(
        self,
        executor: Executor,
        table: Table,
        start_upload: Callable[[Callable[[], PartStored]], None],
    ) -> None:
        self.scope = SetPartScope([], may_store=False)
        self._executor = executor
        self._objects = table.parts
        self._start_upload = start_upload
        # By attempt id: the unstored parts by their child index, and the whole children.
        self._parts: defaultdict[int, dict[int, PartId]] = defaultdict(dict)
        self._whole_indexes: defaultdict[int, set[int]] = defaultdict(set)

    def read_marker(self, segment: Segment, marker: PartMarker) -> list[Row] | None:
        """Return the rows at the marker's path, or None if the attempt must start again."""
        unit_range = marker.digest, marker.start, marker.stop
        part = PartId(segment.position, segment.input_id, *unit_range, segment.table_index)
        if marker.first_child_index is not None:
            self._parts[segment.attempt_id][marker.first_child_index] = part
            return []
        if (rows := self._objects.get((self._executor.host.start.job_id, part))) is None:
            self._executor.send_message(PartsRejected(segment.attempt_id, RejectedParts((part,))))
        return rows

    def store_whole_parts(self, attempt_id: int, tracker: SegmentTracker, rows: PathRows) -> None:
        if not self.scope.may_store:
            return
        parts, whole_indexes = self._parts[attempt_id], self._whole_indexes[attempt_id]
        if len(tracker.whole_path) == 1:
            whole_indexes.add(tracker.whole_path[0] // 2)
        for index in sorted(parts.keys() & whole_indexes):
            part_rows = [r for path, items in sorted(rows) if path[0] // 2 == index for r in items]
            self._upload_part(parts.pop(index), part_rows)

    def discard_attempt(self, attempt_id: int) -> None:
        self._parts.pop(attempt_id, None)
        self._whole_indexes.pop(attempt_id, None)

    def _upload_part(self, part: PartId, rows: list[Row]) -> None:
        def put_object() -> PartStored:
            if self._executor.clock.random.random() >= self._executor.scenario.lost_part_share:
                self._objects[self._executor.host.start.job_id, part] = rows
            return PartStored(part)

        self._start_upload(put_object)
