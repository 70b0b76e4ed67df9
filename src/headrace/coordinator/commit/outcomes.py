"""Gives every input exactly one outcome in a table: a bundle or an error entry."""

from dataclasses import dataclass

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.error_rate import ErrorRateGuard
from headrace.coordinator.attribution.policy import FailurePolicy
from headrace.coordinator.attribution.records import FailureRecord
from headrace.coordinator.commands import Outbox
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.commit.type_conflicts import TypeConflicts
from headrace.coordinator.scheduling.pending_tables import PendingTables
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.errors import TableError
from headrace.protocol.messages.control import ReportBundle, ResolveBundle
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.storage.uri import redact_text, redact_uri
from headrace.table.schema.table_schema import merge_schemas


@dataclass(kw_only=True)
class OutcomeArbiter:
    """Accepts the first outcome of each input.

    A position leaves `outstanding` when its outcome is accepted, and only outstanding
    positions are accepted. That alone keeps commits disjoint, whoever held the lease.
    """

    spec: JobSpec
    table_index: int
    schema: str | None
    pending: PendingTables
    scheduler: Scheduler
    failure_policy: FailurePolicy
    error_guard: ErrorRateGuard
    commits: CommitQueue
    type_conflicts: TypeConflicts
    outbox: Outbox

    @property
    def outstanding(self) -> BitMap:
        return self.pending.outstanding[self.table_index]

    def handle_bundle(self, worker_id: str, report: ReportBundle, time_s: float) -> None:
        """Queue the bundle or answer with the positions that must not be committed."""
        bundle = report.bundle
        if self.commits.is_pending(bundle.bundle_id):
            self.commits.acknowledge_if_held(worker_id, bundle)  # The first answer may be lost.
            return
        if conflicts := bundle.positions - self.outstanding:
            answer = ResolveBundle(report.run_id, bundle.bundle_id, conflicts)
            self.outbox.send_message(worker_id, answer)
            return
        if bundle.schema is not None and bundle.schema != self.schema:
            try:
                self.schema = merge_schemas(self.schema, bundle.schema)
            except TableError as error:
                self._refuse_bundle(worker_id, report, str(error))
                return
        self.commits.add_bundle(worker_id, bundle)
        self.error_guard.success_count += len(bundle.positions)
        self.failure_policy.record_bundle(bundle, time_s)
        self.drop_inputs(bundle.positions, writer_id=worker_id)

    def reject_inputs(self, records: list[FailureRecord]) -> None:
        """Give an error entry to inputs that have been proven invalid, fatal or too large."""
        positions = BitMap()
        for record in records:
            report = record.report
            if report.position in self.outstanding and report.position not in positions:
                positions.add(report.position)
                if report.failure.stage:
                    failure = self.spec.translate_failure(self.table_index, report.failure)
                    report = replace(report, failure=failure)
                entry = _build_entry(report, record.attempt_count, is_retryable=record.is_retryable)
                self.error_guard.add_entry(entry)
        self.drop_inputs(positions)

    def reject_conflicting_inputs(self) -> None:
        """Give an error entry to each input of `type_conflicts`, whose check has passed."""
        for report in self.type_conflicts.take_failures():
            self.error_guard.add_entry(_build_entry(report, attempt_count=1))

    def drop_inputs(self, positions: BitMap, writer_id: str | None = None) -> None:
        """Accept no bundle with one of `positions`, and stop the work that no other table needs."""
        finished, advanced = self.pending.record_outcomes(self.table_index, positions)
        self.failure_policy.forget_positions(finished)
        self.scheduler.complete_inputs(finished, writer_id)
        if advanced:
            self.failure_policy.start_turns(advanced)

    def _refuse_bundle(self, worker_id: str, report: ReportBundle, message: str) -> None:
        bundle, positions = report.bundle, report.bundle.positions
        self.outbox.send_message(
            worker_id, ResolveBundle(report.run_id, bundle.bundle_id, positions)
        )
        if bundle.schema and bundle.has_exact_schema:
            self.type_conflicts.add_inputs(positions, bundle.schema, message)
            self.drop_inputs(positions, writer_id=worker_id)
        else:  # A writer that knows the table's schema isolates the inputs that conflict with it.
            self.scheduler.restart_inputs(positions)


def _build_entry(
    report: FailedInput, attempt_count: int, *, is_retryable: bool = False
) -> ErrorEntry:
    return ErrorEntry(
        position=report.position,
        input_id=report.input_id,
        uri=redact_uri(report.uri) if "://" in report.uri else report.uri,
        stage=report.failure.stage,
        error_type=report.failure.error_type,
        message=_redact_urls(report.failure.message),
        traceback=_redact_urls(report.failure.traceback),
        attempt_count=attempt_count,
        is_retryable=is_retryable,
    )


def _redact_urls(text: str) -> str:
    """An executor has removed its secrets and bounded the length, so most texts need nothing."""
    return redact_text(text) if "://" in text else text
