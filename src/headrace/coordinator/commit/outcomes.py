"""Gives every input exactly one outcome: a bundle or an error entry."""

from dataclasses import dataclass

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.attribution.error_rate import ErrorRateGuard
from headrace.coordinator.attribution.oversize import OversizeRetries
from headrace.coordinator.attribution.policy import FailurePolicy
from headrace.coordinator.attribution.quarantine import FATAL_ISOLATED_LOSS_COUNT, Quarantine
from headrace.coordinator.commands import Outbox
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.commit.type_conflicts import TypeConflicts
from headrace.coordinator.logs import LogRing
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.errors import TableError
from headrace.protocol.messages.control import ReportBundle, ResolveBundle
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.storage.uri import redact_text
from headrace.table.schema.table_schema import merge_schemas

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
    failure_policy: FailurePolicy
    oversize: OversizeRetries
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
        """Pass each failed attempt to the part that decides about failures of its kind."""
        held = self.leases.get_positions(worker_id)
        failed = []
        for report in reports:
            if not report.failure.worker_id:
                report.failure = replace(report.failure, worker_id=worker_id)
            self.logs.add_failure(report.input_id, report.failure)
            if report.position not in held:
                continue
            if report.failure.kind != "killed" or not self._handle_kill(worker_id, report, time_s):
                failed.append(report)
        positions = BitMap([report.position for report in failed])
        lost = {
            report.position
            for report in failed
            if report.failure.kind == "oversized" and self.quarantine.count_losses(report.position)
        }
        self.quarantine.release_positions(positions)
        self.scheduler.release_inputs(worker_id, positions)
        for report in failed:
            if report.failure.kind != "oversized":
                self.failure_policy.record_failure(worker_id, report, time_s)
            else:
                self.oversize.record_failure(report, was_lost=report.position in lost)

    def reject_proven_inputs(self, time_s: float) -> None:
        """Give an error entry to each input that has been proven invalid or too large."""
        histories = self.failure_policy.take_invalid_inputs(time_s)
        failures = [(history.report, history.attempt_count) for history in histories]
        failures += [(item.report, item.failure_count) for item in self.oversize.retry_inputs()]
        if self.leases.exclusive:
            failures += [
                (FailedInput(key, "", "", _WORKER_LOST), self.quarantine.count_losses(key))
                for key in self.quarantine.fatal_positions
            ]
        if failures:
            self._add_error_entries(failures)

    def reject_conflicting_inputs(self) -> None:
        """Give an error entry to each input of `type_conflicts`, whose check has passed."""
        for report in self.type_conflicts.take_failures():
            self.error_guard.add_entry(_build_entry(report, attempt_count=1))

    def drop_inputs(self, positions: BitMap, writer_id: str | None = None) -> None:
        """Stop all work on `positions`, and accept no bundle that contains one of them."""
        self.failure_policy.forget_positions(positions)
        self.quarantine.forget_positions(positions)
        self.oversize.forget_positions(positions)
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

    def _handle_kill(self, worker_id: str, report: FailedInput, time_s: float) -> bool:
        """Return False if the kill is left to the failure policy, which runs canaries."""
        quarantine = self.quarantine
        if not quarantine.accepts_kill(report.position):
            return False
        quarantine.record_killed_executor(worker_id, report, time_s)
        if is_accepted := quarantine.accepts_kill(report.position):
            self.scheduler.return_inputs(worker_id, BitMap([report.position]), is_lost=True)
        return is_accepted

    def _add_error_entries(self, failures: list[tuple[FailedInput, int]]) -> None:
        """Take the last failure and the number of attempts of each input."""
        positions = BitMap()
        for report, attempt_count in failures:
            if report.position in self.leases.outstanding and report.position not in positions:
                positions.add(report.position)
                self.error_guard.add_entry(_build_entry(report, attempt_count))
        self.drop_inputs(positions)


def _build_entry(report: FailedInput, attempt_count: int) -> ErrorEntry:
    return ErrorEntry(
        position=report.position,
        input_id=report.input_id,
        uri=_redact_urls(report.uri),
        stage=report.failure.stage,
        error_type=report.failure.error_type,
        message=_redact_urls(report.failure.message),
        traceback=_redact_urls(report.failure.traceback),
        attempt_count=attempt_count,
    )


def _redact_urls(text: str) -> str:
    """An executor has removed its secrets and bounded the length, so most texts need nothing."""
    return redact_text(text) if "://" in text else text
