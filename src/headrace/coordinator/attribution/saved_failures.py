"""Saves counted failures for the next coordinator. See journal/bugs/saved-failures.md."""

from itertools import islice

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.evidence import StageEvidence
from headrace.coordinator.attribution.records import CountedFailure, FailureRecord, PolicyContext
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.status import InputFailures, JobFailures

# Further inputs are saved once these have their outcomes.
_MAX_INPUT_COUNT = 64
_SAVE_INTERVAL_S = 1.0


class SavedFailures:
    """An input's saved failures count only once it fails again, so they give no entry alone."""

    def __init__(self, context: PolicyContext, stages: list[StageEvidence]) -> None:
        self._context = context
        self._stages = stages
        self._next_save_s = context.start_s
        # By position: those of the inputs that have not failed under this coordinator.
        self._unclaimed: dict[int, InputFailures] = {}
        if (saved := context.history.failures) and saved.run_id == context.run_id:
            outstanding = context.leases.outstanding
            self._unclaimed = {k: item for k, item in saved.inputs.items() if k in outstanding}
            for stage, counts in zip(stages, saved.error_counts, strict=True):
                stage.transient_counts.update(counts[0])
                stage.refusal_counts.update(counts[1])

    @property
    def positions(self) -> BitMap:
        return BitMap(self._unclaimed)

    def restore_record(self, record: FailureRecord, spec: StageSpec, failure: Failure) -> None:
        """Give a record the saved failures, as if the last had ended when this run was opened."""
        position, start_s = record.report.position, self._context.start_s
        saved = self._unclaimed.pop(position, None)
        if saved and saved.table_mask == self._context.pending.get_mask(position):
            record.attempt_count += saved.attempt_count
            # This coordinator has granted the attempt no wait in place.
            record.lacks_timeout = spec.is_retried and failure.kind == "error"
            record.counted = tuple(
                CountedFailure(earlier, start_s - start_age_s, start_s - end_age_s)
                for earlier, start_age_s, end_age_s in saved.counted
            )

    def forget_positions(self, positions: BitMap) -> None:
        for position in [key for key in self._unclaimed if key in positions]:
            del self._unclaimed[position]

    def handle_tick(self, time_s: float) -> None:
        context = self._context
        if time_s < self._next_save_s:
            return
        self._next_save_s, inputs = time_s + _SAVE_INTERVAL_S, self._unclaimed.copy()
        for position in islice(context.held, max(0, _MAX_INPUT_COUNT - len(inputs))):
            if item := self._serialize_record(context.records[position]):
                inputs[position] = item
        counts = [(dict(s.transient_counts), dict(s.refusal_counts)) for s in self._stages]
        context.history.set_failures(
            JobFailures(context.run_id, inputs, counts) if inputs else None
        )

    def _serialize_record(self, record: FailureRecord) -> InputFailures | None:
        """Omit the failures that name no row, if a part may be stored after this save."""
        context = self._context
        has_parts = any(stage.is_splittable for stage in context.stages)
        counted = [
            item
            for item in record.counted
            if not has_parts or item.failure.row_key or item.failure.row_index is not None
        ]
        if not counted:
            return None
        end_s = counted[-1].end_s
        return InputFailures(
            context.pending.get_mask(record.report.position),
            record.attempt_count,
            [
                (replace(i.failure, message="", traceback=""), end_s - i.start_s, end_s - i.end_s)
                for i in counted
            ],
        )
