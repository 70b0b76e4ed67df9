"""Relays stored parts between the local writer, the attempts and the coordinator."""

import math
from itertools import dropwhile

from headrace.protocol.messages.control import ReportParts
from headrace.protocol.messages.executor import SetPartScope
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.observation import Observation, ObservationKey
from headrace.protocol.messages.parts import PartId, RejectedParts
from headrace.protocol.messages.peer import AttemptResult
from headrace.worker.commands import SendToExecutor
from headrace.worker.context import RunContext
from headrace.worker.execution.attempts.attempt import Attempt
from headrace.worker.execution.attempts.dataflow import Dataflow
from headrace.worker.execution.attempts.first_rows import FirstRows
from headrace.worker.execution.attempts.producers import ProducerLog

# Storing takes about 4 ms of CPU time per MB, so this rate per core costs 1% of a job that loses no
# worker. See journal/stored-parts.md.
_MAX_BYTES_PER_CORE_S = 2.5e6


def _has_remembering_stage(stages: list[StageSpec]) -> bool:
    """Return whether a user's `filter` or `flat_map` gets the rows of several parts of an input."""
    return any(
        stage.kind in ("filter", "flat_map") and stage.observes_files and not stage.is_grouped
        for stage in dropwhile(lambda stage: not stage.is_splittable, stages)
    )


class PartRelay:
    def __init__(self, context: RunContext, flow: Dataflow, producers: ProducerLog) -> None:
        self.first_rows = FirstRows(context, flow)
        self._producers = producers
        self._context = context
        self._flow = flow
        self._is_used = any(stage.is_splittable for stage in context.stages)
        self._observations: dict[ObservationKey, Observation] = {}
        self._version = 0
        # The writer's id, and what it knows of the observations, the admission and the losses.
        self._sent_scope: tuple[int, int, list[bool], bool] | None = None
        # What the local writer has stored, by position, for as long as an attempt has that.
        self._local_parts: dict[int, list[PartId]] = {}
        # The inputs of which an attempt has failed to read a part.
        self._rejected_positions: set[int] = set()
        flow.settle_listeners.append(self._handle_settled)

    @property
    def is_storing_due(self) -> bool:
        """Whether the writer has been told to store no parts of a table, and now may."""
        sent_flags = self._sent_scope[2] if self._sent_scope else []
        return not all(sent_flags) and sent_flags != self._list_storing_flags()

    def accept_observations(self, observations: list[Observation]) -> None:
        if self._is_used and observations:
            self._observations.update({item.key: item for item in observations})
            self._version += 1

    def update_writer(self, executor_id: int, *, expects_losses: bool) -> None:
        """Call it before each task of the writer, whose rows depend on nothing later."""
        if not self._is_used:
            return
        context, flags = self._context, self._list_storing_flags()
        if (scope := (executor_id, self._version, flags, expects_losses)) != self._sent_scope:
            self._sent_scope = scope
            rate = math.inf if expects_losses else _MAX_BYTES_PER_CORE_S * context.spec.cpu_count
            for table_index, may_store in enumerate(flags):
                path = context.tree.get_path(table_index)
                observations = [o for o in self._observations.values() if o.stage_index in path]
                may_remember_rows = _has_remembering_stage([context.stages[i] for i in path])
                message = SetPartScope(
                    observations, may_store, rate, table_index, may_remember_rows
                )
                context.emit(SendToExecutor(executor_id, message))

    def record_part(self, part: PartId) -> None:
        """Report a durable part, and keep it for a retry on this worker."""
        producer_ids = self._report_parts(part.position, [part])
        attempts = [a for a in self._flow.attempts.values() if a.position == part.position]
        if attempts:
            self._local_parts.setdefault(part.position, []).append(part)
        for attempt in attempts:
            # A retry would not know that the part has rows of peers on probation.
            if attempt.record and producer_ids <= self._context.admission.producer_ids:
                attempt.record.stored_parts += (part,)

    def repeat_reports(self) -> None:
        """A new coordinator may have listed the store before these parts were written."""
        self.first_rows.repeat_reports()
        for position, parts in self._local_parts.items():
            self._report_parts(position, parts)

    def _list_storing_flags(self) -> list[bool]:
        """Return `SetPartScope.may_store` for each table."""
        is_admitted, indexes = (
            self._context.admission.is_admitted,
            range(self._context.tree.table_count),
        )
        return [is_admitted and self.first_rows.may_store_parts(index) for index in indexes]

    def _report_parts(self, position: int, parts: list[PartId]) -> frozenset[int]:
        """Return their `producer_ids`."""
        context, producer_ids = self._context, self._producers.list_part_producers(position)
        context.send_to_coordinator(
            ReportParts(context.run_id, position, list(parts), producer_ids=producer_ids)
        )
        return producer_ids

    def _handle_settled(self, attempts: list[Attempt], result: AttemptResult) -> None:
        for attempt in attempts if self._local_parts else ():
            self._local_parts.pop(attempt.position, None)
        if not isinstance(result, RejectedParts):
            return
        for attempt in attempts:
            if (record := attempt.record) is None:
                continue
            if not result.parts:
                self._flow.unsplit_positions.add(attempt.position)
            elif not result.is_conflict:  # An attempt without parts would conflict with all.
                if attempt.position in self._rejected_positions:
                    self._flow.uncached_positions.add(attempt.position)
                self._rejected_positions.add(attempt.position)
            if result.may_be_intact:
                continue
            rejected_parts = result.parts or record.stored_parts
            record.stored_parts = tuple(p for p in record.stored_parts if p not in rejected_parts)
            if rejected_parts:
                report = ReportParts(self._context.run_id, attempt.position, [], [*rejected_parts])
                self._context.send_to_coordinator(report)
