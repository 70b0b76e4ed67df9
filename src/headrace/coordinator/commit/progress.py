"""Which inputs a job has to process, and how many of them have a durable outcome."""

import math
from collections import deque

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.events import ManifestExtension, RunSnapshot
from headrace.coordinator.statistics import RunStatistics
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import Bundle, ErrorEntry
from headrace.protocol.messages.status import JobStatus
from headrace.protocol.truncation import omit_long_uri
from headrace.storage.uri import redact_input_id

RECENT_ERROR_COUNT = 10


class JobProgress:
    """The counts of a `JobStatus`. `initial_positions` are the inputs left at the run's start."""

    def __init__(self, spec: JobSpec, snapshot: RunSnapshot, start_time_s: float) -> None:
        self.committed_count = snapshot.committed_count
        # With `retry_errors`, the inputs whose entries have moved run again.
        moved_count = max(snapshot.job_error_count - len(snapshot.job_errors), 0)
        moved_count = 0 if spec.retry_errors else moved_count
        self.error_count = len(snapshot.job_errors) + moved_count
        self.start_time_s = start_time_s
        self._job_start_s = start_time_s - snapshot.elapsed_s
        self.statistics = RunStatistics(spec.stages, self._job_start_s, start_time_s)

        positions = BitMap()
        positions.add_range(0, snapshot.input_count)
        positions -= snapshot.outputs
        positions -= snapshot.duplicates
        positions -= (
            snapshot.job_errors if spec.retry_errors else snapshot.errors - snapshot.due_errors
        )
        self._duplicate_count = len(snapshot.duplicates)
        finished_count = snapshot.input_count - len(positions) - self._duplicate_count
        # It is negative while the manifest lacks inputs that the job committed before a restart.
        self._skipped_count = finished_count - self.outcome_count
        self._retries_errors = spec.retry_errors
        # How many more inputs the job's `limit` admits.
        self.allowed_count = math.inf
        if spec.limit is not None:
            self.allowed_count = max(spec.limit - self.outcome_count, 0)
        self._apply_limit(positions)
        earlier_errors = (snapshot.errors | snapshot.stale_errors) - snapshot.job_errors
        earlier_errors -= snapshot.duplicates
        self._skipped_error_count = max(len(earlier_errors - positions) - moved_count, 0)
        positions.run_optimize()
        self.initial_positions = positions

        self._changed_count = snapshot.changed_count
        self._input_count = snapshot.input_count
        self._row_count = snapshot.row_count
        self._remaining_count = len(positions)
        self._recent_errors: deque[ErrorEntry] = deque(maxlen=RECENT_ERROR_COUNT)

    @property
    def outcome_count(self) -> int:
        return self.committed_count + self.error_count

    def add_extension(self, extension: ManifestExtension) -> BitMap:
        """Count the appended inputs, and return those that the job must process."""
        positions = extension.list_positions()
        if not self._retries_errors:
            positions -= extension.errors - extension.due_errors
        added_count = extension.stop - extension.start
        self._input_count += added_count
        self._duplicate_count += len(extension.duplicates)
        self._skipped_count += added_count - len(positions) - len(extension.duplicates)
        self._changed_count += len(extension.stale_outputs | extension.stale_errors)
        self._apply_limit(positions)
        self._skipped_error_count += len((extension.errors | extension.stale_errors) - positions)
        self._remaining_count += len(positions)
        return positions

    def record_duplicates(self, duplicate_count: int) -> None:
        self._duplicate_count += duplicate_count
        self._remaining_count -= duplicate_count

    def record_commit(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> None:
        output_count = sum(len(bundle.positions) for bundle in bundles)
        self.committed_count += output_count
        self.error_count += len(errors)
        self._remaining_count -= output_count + len(errors)
        self._row_count += sum(bundle.row_count for bundle in bundles)
        for entry in errors[-RECENT_ERROR_COUNT:]:
            input_id, uri = redact_input_id(entry.input_id), omit_long_uri(entry.uri)
            self._recent_errors.append(replace(entry, input_id=input_id, uri=uri))

    def fill_status(self, status: JobStatus, time_s: float) -> JobStatus:
        """Return `status` with all counts and statistics.

        A job that is waiting has no rate. It gets no advice, and neither does one that has failed,
        because their measurements describe the fault.
        """
        if status.has_ended:
            self.statistics.take_sample(time_s, self.outcome_count)
        rate = 0.0 if status.is_waiting else self.statistics.compute_rate(is_final=status.has_ended)
        stages = self.statistics.summarize_stages(is_final=status.has_ended)
        bottleneck = ""
        if not status.is_waiting and status.state != "failed":
            bottleneck = self.statistics.describe_bottleneck(is_final=status.has_ended)
        return replace(
            status,
            input_count=self._input_count,
            committed_count=self.committed_count,
            error_count=self.error_count,
            changed_count=self._changed_count,
            skipped_count=max(self._skipped_count, 0),
            skipped_error_count=self._skipped_error_count,
            duplicate_count=self._duplicate_count,
            remaining_count=self._remaining_count,
            row_count=self._row_count,
            elapsed_s=time_s - self._job_start_s,
            inputs_per_s=rate,
            eta_s=self._remaining_count / rate if rate and not status.has_ended else None,
            stages=stages,
            recent_errors=list(self._recent_errors),
            bottleneck=bottleneck,
        )

    def _apply_limit(self, positions: BitMap) -> None:
        if self.allowed_count < len(positions):
            positions.remove_range(positions[int(self.allowed_count)], positions.max() + 1)
        self.allowed_count -= len(positions)
