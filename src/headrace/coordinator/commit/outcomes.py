"""Gives every input exactly one outcome: a bundle or an error entry."""

from dataclasses import dataclass

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.error_rate import ErrorRateGuard
from headrace.coordinator.attribution.policy import FailurePolicy
from headrace.coordinator.commands import Outbox
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.commit.type_conflicts import TypeConflicts
from headrace.coordinator.logs import LogRing
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.errors import TableError
from headrace.protocol.messages.control import ReportBundle, ResolveBundle
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.storage.uri import redact_text
from headrace.table.schema.table_schema import merge_schemas


@dataclass(kw_only=True)
class OutcomeArbiter:
    """Accepts the first outcome of each input.

    A position leaves `leases.outstanding` when its outcome is accepted, and only outstanding
    positions are accepted. That alone keeps commits disjoint, whoever held the lease.
    """

    schema: str | None
    leases: LeaseTable
    scheduler: Scheduler
    failure_policy: FailurePolicy
    error_guard: ErrorRateGuard
    commits: CommitQueue
    type_conflicts: TypeConflicts
    logs: LogRing
    outbox: Outbox

    def handle_bundle(self, worker_id: str, report: ReportBundle, time_s: float) -> None:
        """Queue the bundle or answer with the positions that must not be committed."""
        bundle = report.bundle
        if self.commits.is_pending(bundle.bundle_id):
            self.commits.acknowledge_if_held(worker_id, bundle)  # The first answer may be lost.
            return
        if conflicts := bundle.positions - self.leases.outstanding:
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

    def handle_failures(self, worker_id: str, reports: list[FailedInput], time_s: float) -> None:
        for report in reports:
            if not report.failure.worker_id:
                report.failure = replace(report.failure, worker_id=worker_id)
            self.logs.add_failure(report.input_id, report.failure)
        held = self.leases.get_positions(worker_id)
        reports = [report for report in reports if report.position in held]
        self.failure_policy.record_failures(worker_id, reports, time_s)

    def reject_proven_inputs(self, time_s: float) -> None:
        """Give an error entry to each input that has been proven invalid, fatal or too large."""
        positions = BitMap()
        for record in self.failure_policy.take_rejected_records(time_s):
            position = record.report.position
            if position in self.leases.outstanding and position not in positions:
                positions.add(position)
                entry = _build_entry(
                    record.report, record.attempt_count, is_retryable=record.is_retryable
                )
                self.error_guard.add_entry(entry)
        if positions:
            self.drop_inputs(positions)

    def reject_conflicting_inputs(self) -> None:
        """Give an error entry to each input of `type_conflicts`, whose check has passed."""
        for report in self.type_conflicts.take_failures():
            self.error_guard.add_entry(_build_entry(report, attempt_count=1))

    def drop_inputs(self, positions: BitMap, writer_id: str | None = None) -> None:
        """Stop all work on `positions`, and accept no bundle that contains one of them."""
        self.failure_policy.forget_positions(positions)
        self.scheduler.complete_inputs(positions, writer_id)

    def _refuse_bundle(self, worker_id: str, report: ReportBundle, message: str) -> None:
        bundle, positions = report.bundle, report.bundle.positions
        self.outbox.send_message(
            worker_id, ResolveBundle(report.run_id, bundle.bundle_id, positions)
        )
        if bundle.schema and bundle.has_exact_schema:
            self.type_conflicts.add_inputs(positions, bundle.schema, message)
            self.drop_inputs(positions, writer_id=worker_id)
        else:  # A writer that knows the table's schema isolates the inputs that conflict with it.
            self.scheduler.return_inputs(worker_id, positions, is_lost=False)


def _build_entry(
    report: FailedInput, attempt_count: int, *, is_retryable: bool = False
) -> ErrorEntry:
    return ErrorEntry(
        position=report.position,
        input_id=report.input_id,
        uri=_redact_urls(report.uri),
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
