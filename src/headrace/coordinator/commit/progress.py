"""Which inputs a job has to process, and how many of them have a durable outcome."""

import math
from collections import deque
from typing import TypeVar

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.events import ManifestExtension, RunSnapshot
from headrace.coordinator.scheduling.pending_tables import unite_positions
from headrace.coordinator.statistics import RunStatistics
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import Bundle, ErrorEntry
from headrace.protocol.messages.status import JobStatus, TableStatus
from headrace.protocol.truncation import omit_long_uri
from headrace.storage.uri import redact_input_id

RECENT_ERROR_COUNT = 10

_Status = TypeVar("_Status", JobStatus, TableStatus)


class TableProgress:
    """The counts of a `TableStatus`.

    Attributes:
        remaining: The inputs of the job that have no durable outcome in the table.
        postponed: The inputs that the table lacks too, but that the job's `limit` leaves out.
    """

    def __init__(self, spec: JobSpec, snapshot: RunSnapshot) -> None:
        self.committed_count = snapshot.committed_count
        # With `retry_errors`, the inputs whose entries have moved run again.
        moved_count = max(snapshot.job_error_count - len(snapshot.job_errors), 0)
        moved_count = 0 if spec.retry_errors else moved_count
        self.error_count = len(snapshot.job_errors) + moved_count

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
        self.allowed_count, self.postponed = math.inf, BitMap()
        if spec.limit is not None:
            self.allowed_count = max(spec.limit - self.outcome_count, 0)
        self._apply_limit(positions)
        earlier_errors = (snapshot.errors | snapshot.stale_errors) - snapshot.job_errors
        earlier_errors -= snapshot.duplicates
        self._skipped_error_count = max(len(earlier_errors - positions) - moved_count, 0)
        positions.run_optimize()
        self.remaining = positions

        self._changed_count = snapshot.changed_count
        self._row_count = snapshot.row_count
        self._recent_errors: deque[ErrorEntry] = deque(maxlen=RECENT_ERROR_COUNT)

    @property
    def outcome_count(self) -> int:
        return self.committed_count + self.error_count

    @property
    def unlisted_count(self) -> int:
        """At least so many of the job's outcomes are for versions that the manifest lacks."""
        return max(-self._skipped_count, 0)

    def add_extension(self, extension: ManifestExtension) -> BitMap:
        """Count the appended inputs, and return those that the job must process."""
        positions = extension.list_positions()
        if not self._retries_errors:
            positions -= extension.errors - extension.due_errors
        added_count = extension.stop - extension.start
        self._duplicate_count += len(extension.duplicates)
        self._skipped_count += added_count - len(positions) - len(extension.duplicates)
        self._changed_count += len(extension.stale_outputs | extension.stale_errors)
        self._apply_limit(positions)
        self._skipped_error_count += len((extension.errors | extension.stale_errors) - positions)
        self.remaining |= positions
        return positions

    def record_duplicates(self, duplicates: BitMap) -> None:
        self._duplicate_count += len(duplicates)
        self.remaining -= duplicates

    def record_commit(self, bundles: list[Bundle], errors: list[ErrorEntry]) -> BitMap:
        """Count a commit, and return its positions."""
        positions = unite_positions(bundle.positions for bundle in bundles)
        self.committed_count += len(positions)
        self.error_count += len(errors)
        positions.update(entry.position for entry in errors)
        self.remaining -= positions
        self._row_count += sum(bundle.row_count for bundle in bundles)
        for entry in errors[-RECENT_ERROR_COUNT:]:
            input_id, uri = redact_input_id(entry.input_id), omit_long_uri(entry.uri)
            self._recent_errors.append(replace(entry, input_id=input_id, uri=uri))
        return positions

    def get_status(self) -> TableStatus:
        return TableStatus(
            committed_count=self.committed_count,
            error_count=self.error_count,
            skipped_count=max(self._skipped_count, 0),
            skipped_error_count=self._skipped_error_count,
            changed_count=self._changed_count,
            duplicate_count=self._duplicate_count,
            remaining_count=len(self.remaining),
            row_count=self._row_count,
            recent_errors=list(self._recent_errors),
        )

    def _apply_limit(self, positions: BitMap) -> None:
        if self.allowed_count < len(positions):
            self.postponed |= positions
            positions.remove_range(positions[int(self.allowed_count)], positions.max() + 1)
            self.postponed -= positions
        self.allowed_count -= len(positions)


class JobProgress:
    """The counts of a `JobStatus`, in which an input has an outcome once no table lacks it.

    A table records how many outputs a job has committed, but not which. So after a restart, the
    counts of several tables are lower bounds, and the other finished inputs count as skipped.
    """

    def __init__(
        self,
        spec: JobSpec,
        snapshots: list[RunSnapshot],
        tables: list[TableProgress],
        start_time_s: float,
    ) -> None:
        self.input_count = snapshots[0].input_count
        self.start_time_s = start_time_s
        self._job_start_s = start_time_s - max(snapshot.elapsed_s for snapshot in snapshots)
        self.statistics = RunStatistics(spec.stages, self._job_start_s, start_time_s)
        self._tables = tables
        self._is_watching = spec.watch_s is not None
        # A watching job never appends the versions that it has committed before this run.
        self._unlisted_count = max(t.unlisted_count for t in tables) if self._is_watching else 0
        # The inputs that the job has given an entry in any table.
        self._failed = unite_positions(snapshot.job_errors for snapshot in snapshots)
        remaining = unite_positions(table.remaining for table in tables)
        pairs = list(zip(tables, snapshots, strict=True))
        moved_count = max(table.error_count - len(item.job_errors) for table, item in pairs)
        self.error_count = len(self._failed - remaining) + moved_count
        outcome_count = max(
            table.outcome_count - len((item.outputs | item.job_errors) & remaining)
            for table, item in pairs
        )
        self.outcome_count = max(outcome_count, self.error_count)

    def record_commit(self, positions: BitMap, errors: list[ErrorEntry]) -> None:
        """Take the result of `TableProgress.record_commit`."""
        self._failed.update(entry.position for entry in errors)
        for table in self._tables:
            positions = positions - table.remaining
        self.outcome_count += len(positions)
        self.error_count += positions.intersection_cardinality(self._failed)

    def describe_missing_outcomes(self) -> str:
        """Return why the job must not succeed, or "" if each input has a durable outcome.

        `TableProgress.remaining` follows finished commits, so it depends on no lease and no queue.
        """
        if not (remaining := unite_positions(table.remaining for table in self._tables)):
            return ""
        return (
            f"the coordinator has no work left, but {len(remaining):,} inputs have no committed "
            "outcome. This is a bug in Headrace. Run the job again to process them."
        )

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
        input_count = self.input_count + self._unlisted_count
        tables = [table.get_status() for table in self._tables]
        if self._is_watching:
            tables = [_count_other_inputs_as_skipped(table, input_count) for table in tables]
        remaining = unite_positions(table.remaining for table in self._tables)
        remaining_count = len(remaining)
        unfinished_count = len(
            remaining.union(BitMap(), *(item.postponed for item in self._tables))
        )
        duplicate_count = min(table.duplicate_count for table in tables)
        finished_count = input_count - unfinished_count - duplicate_count
        recent_errors = [entry for table in tables for entry in table.recent_errors]
        recent_errors.sort(key=lambda entry: entry.failure_time_s or 0)
        return replace(
            status,
            table_statuses=dict(zip(status.table_statuses, tables, strict=True)),
            input_count=input_count,
            committed_count=self.outcome_count - self.error_count,
            error_count=self.error_count,
            changed_count=max(table.changed_count for table in tables),
            skipped_count=max(finished_count - self.outcome_count, 0),
            skipped_error_count=max(table.skipped_error_count for table in tables),
            duplicate_count=duplicate_count,
            remaining_count=remaining_count,
            row_count=sum(table.row_count for table in tables),
            elapsed_s=time_s - self._job_start_s,
            inputs_per_s=rate,
            eta_s=remaining_count / rate if rate and not status.has_ended else None,
            stages=stages,
            recent_errors=recent_errors[-RECENT_ERROR_COUNT:],
            bottleneck=bottleneck,
        )


def apply_totals(status: JobStatus, totals: dict[int, tuple[int, int, int]]) -> JobStatus:
    """Return `status` with `RunAborted.totals`, which include commits that no run was told of."""
    tables, added_counts = dict(status.table_statuses), []
    for index, (uri, table) in enumerate(status.table_statuses.items()):
        if index in totals:
            committed_count, error_count, row_count = totals[index]
            added = committed_count - table.committed_count, error_count - table.error_count
            added_counts.append(added)
            tables[uri] = replace(_add_outcomes(table, *added), row_count=row_count)
    # Which inputs they were is unknown, and one counts only when all tables have it.
    status = _add_outcomes(status, *min(added_counts, key=sum, default=(0, 0)))
    row_count = sum(table.row_count for table in tables.values())
    return replace(status, table_statuses=tables, row_count=row_count)


def _count_other_inputs_as_skipped(table: TableStatus, input_count: int) -> TableStatus:
    """They include the versions that were superseded before their commit."""
    counted = table.committed_count + table.error_count + table.duplicate_count
    return replace(table, skipped_count=max(input_count - counted - table.remaining_count, 0))


def _add_outcomes(status: _Status, committed_count: int, error_count: int) -> _Status:
    return replace(
        status,
        committed_count=status.committed_count + committed_count,
        error_count=status.error_count + error_count,
        remaining_count=max(status.remaining_count - committed_count - error_count, 0),
    )
