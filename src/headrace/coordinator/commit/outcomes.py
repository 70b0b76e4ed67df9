"""Gives every input exactly one outcome: a bundle or an error entry."""

from dataclasses import dataclass

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.error_rate import ErrorRateGuard
from headrace.coordinator.attribution.failures import FailureTracker, Retry
from headrace.coordinator.attribution.quarantine import FATAL_ISOLATED_LOSS_COUNT, Quarantine
from headrace.coordinator.commands import Outbox
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.logs import LogRing, redact_and_truncate
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.control import ReportBundle, ReportFailure, ResolveBundle
from headrace.protocol.failure import Failure
from headrace.protocol.outcome import ErrorEntry
from headrace.storage.uri import redact_text
from headrace.table.schema import merge_schemas

_WORKER_LOST = Failure(
    kind="killed",
    stage="",
    error_type="WorkerLost",
    message=f"at least {FATAL_ISOLATED_LOSS_COUNT} workers were lost while running only this input",
)


@dataclass(kw_only=True)
class OutcomeArbiter:
    """Accepts the first outcome of each input.

    A position leaves `leases.outstanding` when its outcome is accepted, and only outstanding
    positions are accepted. That alone keeps commits disjoint, whoever held the lease.
    """

    schema: str | None
    leases: LeaseTable
    scheduler: Scheduler
    quarantine: Quarantine
    failures: FailureTracker
    error_guard: ErrorRateGuard
    commits: CommitQueue
    logs: LogRing
    outbox: Outbox

    def handle_bundle(self, worker_id: str, report: ReportBundle, time_s: float) -> None:
        """Queue the bundle or answer with its conflicts. Raise TableError for a wrong schema."""
        bundle = report.bundle
        if self.commits.is_pending(bundle.bundle_id):
            return
        if conflicts := bundle.positions - self.leases.outstanding:
            answer = ResolveBundle(report.run_id, bundle.bundle_id, conflicts)
            self.outbox.send_message(worker_id, answer)
            return
        if bundle.schema is not None and bundle.schema != self.schema:
            self.schema = merge_schemas(self.schema, bundle.schema)
        self.commits.add_bundle(worker_id, bundle)
        self.error_guard.record_successes(bundle.positions, time_s)
        holder_ids = self.scheduler.complete_inputs(bundle.positions, writer_id=worker_id)
        for suspect_id in self.failures.record_successes(bundle.positions, holder_ids):
            self.leases.requeue_positions(self.error_guard.withdraw_entries(suspect_id))

    def handle_failure(self, worker_id: str, report: ReportFailure, time_s: float) -> None:
        """Retry the input or give it an error entry."""
        position = report.position
        failure = replace(
            report.failure,
            worker_id=report.failure.worker_id or worker_id,
            message=redact_and_truncate(report.failure.message),
            traceback=redact_and_truncate(report.failure.traceback),
        )
        self.logs.add_failure(report.input_id, failure)
        if position not in self.leases.get_positions(worker_id):
            return
        if failure.kind == "killed":
            self.quarantine.record_killed_executor(worker_id, position)
        has_copy = not self.scheduler.release_inputs(worker_id, BitMap([position]))
        if failure.kind == "killed":
            retry = None if position in self.quarantine.fatal_positions else Retry()
        else:
            retry = self.failures.record_failure(
                position, failure, worker_id, time_s, has_copy=has_copy
            )
        if retry is None:
            self._add_error_entry(position, failure, report.input_id, report.uri, time_s)
        elif not has_copy or retry.may_overlap:
            self.scheduler.retry_input(position, retry)

    def reject_fatal_inputs(self, time_s: float) -> None:
        """Give an error entry to each input that has been confirmed to kill workers."""
        for position in list(self.quarantine.fatal_positions):
            self._add_error_entry(position, _WORKER_LOST, input_id="", uri="", time_s=time_s)

    def drop_inputs(self, positions: BitMap) -> None:
        """Stop all work on `positions`, and accept no bundle that contains one of them."""
        self.scheduler.complete_inputs(positions)
        self.failures.forget_positions(positions)

    def _add_error_entry(
        self, position: int, failure: Failure, input_id: str, uri: str, time_s: float
    ) -> None:
        failed_worker_ids = self.failures.list_failed_workers(position)
        entry = ErrorEntry(
            position=position,
            input_id=input_id,
            uri=redact_text(uri),
            stage=failure.stage,
            error_type=failure.error_type,
            message=failure.message,
            traceback=failure.traceback,
            attempt_count=len(failed_worker_ids) + self.quarantine.count_losses(position),
        )
        is_verified = failure.kind == "oversized"
        self.error_guard.add_entry(entry, failed_worker_ids, time_s, is_verified=is_verified)
        self.drop_inputs(BitMap([position]))
