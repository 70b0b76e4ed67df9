"""Has the workers of a long input compared while it runs, and keeps its parts local until then.

A part's file does not name its workers, and any later coordinator may use it. So none is stored
with rows of a worker on probation that could be compared. See journal/bugs/first-rows.md.
"""

from collections import defaultdict
from dataclasses import dataclass

from headrace.protocol.messages.control import (
    CANARY_ROLES,
    CHECKED_ROW_COUNT,
    ReportFirstRows,
    ResolveFirstRows,
)
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.peer import AttemptResult
from headrace.protocol.messages.segment import Segment
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow

# A replay computes somewhat more than its first rows, and those must not kill its workers. So the
# attempt gets this much of a lead. A shorter one is compared with its bundle.
_LEAD_S = 2.0


@dataclass(slots=True)
class _Entry:
    attempt: Attempt
    missing_row_count: int
    report_s: float = 0.0
    reported_ids: frozenset[int] = frozenset()


class FirstRows:
    """The attempts of which the local writer has rows with producers that are not accepted."""

    def __init__(self, context: RunContext, flow: Dataflow) -> None:
        self._context = context
        self._flow = flow
        # By table index, and then by attempt id.
        self._entries: defaultdict[int, dict[int, _Entry]] = defaultdict(dict)
        # By table index.
        self._accepted_ids: defaultdict[int, set[int]] = defaultdict(set)
        flow.settle_listeners.append(self._forget_attempts)

    def may_store_parts(self, table_index: int) -> bool:
        entries = self._entries[table_index].values()
        return not any(self._find_awaited_ids(item.attempt, table_index) for item in entries)

    def record_segments(self, segments: list[Segment]) -> None:
        """Call it before the writer gets `segments`."""
        context, attempts = self._context, self._flow.attempts
        for segment in segments:
            attempt = attempts[segment.attempt_id]
            if not (attempt.producer_ids or context.admission.unmatched_mask):
                continue
            if not (segment.path and segment.row_count) or attempt.role in CANARY_ROLES:
                continue
            if not self._find_awaited_ids(attempt, segment.table_index):
                continue
            entries = self._entries[segment.table_index]
            if (entry := entries.get(attempt.attempt_id)) is None:
                has_parts = self._has_parts(segment.table_index)
                if self._flow.reorder_queues and not has_parts:
                    continue  # A replay would wait for the ordered stage, and take its memory.
                entry = _Entry(attempt, 1 if has_parts else CHECKED_ROW_COUNT)
                entries[attempt.attempt_id] = entry
            if entry.missing_row_count > 0:
                entry.missing_row_count -= segment.row_count
                entry.report_s = context.now_s + _LEAD_S

    def handle_tick(self) -> None:
        for table_index, entries in self._entries.items():
            for entry in entries.values():
                if entry.missing_row_count <= 0 and self._context.now_s >= entry.report_s:
                    self._report_entry(entry, table_index)

    def handle_resolution(self, message: ResolveFirstRows) -> None:
        if message.accepted_ids:
            self._accepted_ids[message.table_index] |= message.accepted_ids
        elif (attempt := self._flow.attempts.get(message.attempt_id)) and not attempt.is_whole:
            self._flow.settle_attempts([message.attempt_id], "retry")

    def repeat_reports(self) -> None:
        for entries in self._entries.values():
            for entry in entries.values():
                entry.reported_ids = frozenset()

    def _report_entry(self, entry: _Entry, table_index: int) -> None:
        context, attempt = self._context, entry.attempt
        if attempt.whole_mask >> table_index & 1:
            return
        if not (ids := self._find_awaited_ids(attempt, table_index)) <= entry.reported_ids:
            entry.reported_ids = ids
            context.send_to_coordinator(
                ReportFirstRows(
                    context.run_id, table_index, attempt.attempt_id, attempt.position, ids
                )
            )

    def _has_parts(self, table_index: int) -> bool:
        context = self._context
        return any(context.stages[i].is_splittable for i in context.tree.get_path(table_index))

    def _find_awaited_ids(self, attempt: Attempt, table_index: int) -> frozenset[int]:
        """A worker without peers asks only for parts, since another job may have a voter."""
        context, ids = self._context, attempt.producer_ids - self._own_ids
        is_unmatched = context.admission.unmatched_mask >> table_index & 1
        if is_unmatched and (context.has_peers or self._has_parts(table_index)):
            ids |= self._own_ids
        return ids - self._accepted_ids[table_index]

    @property
    def _own_ids(self) -> frozenset[int]:
        return frozenset([self._context.admission.probation_id])

    def _forget_attempts(self, attempts: list[Attempt], result: AttemptResult) -> None:
        """Report one that has failed, or the input's attempts might never store a part."""
        for table_index, entries in self._entries.items():
            for attempt in attempts if entries else ():
                entry, failure = entries.pop(attempt.attempt_id, None), attempt.failure or result
                has_failed = isinstance(failure, Failure) and failure.kind != "oversized"
                if entry and has_failed and self._has_parts(table_index):
                    self._report_entry(entry, table_index)
