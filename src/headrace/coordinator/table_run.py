"""One table of a run: its outcomes, commits, stored parts and replay."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import CanaryLeases
from headrace.coordinator.attribution.error_rate import ErrorRateGuard
from headrace.coordinator.attribution.hosts import StageHosts
from headrace.coordinator.attribution.policy import FailurePolicy
from headrace.coordinator.commands import Outbox
from headrace.coordinator.commit.outcomes import OutcomeArbiter
from headrace.coordinator.commit.progress import JobProgress, TableProgress
from headrace.coordinator.commit.queue import CommitQueue
from headrace.coordinator.commit.replacements import ReplacementBuffer
from headrace.coordinator.commit.stored_parts import PartRegistry
from headrace.coordinator.commit.type_conflicts import TypeConflicts
from headrace.coordinator.events import (
    AuditFinished,
    CommitFinished,
    ManifestExtension,
    OutputsCompared,
    RunSnapshot,
    SampleSelected,
    VerdictApplied,
)
from headrace.coordinator.logs import name_table
from headrace.coordinator.observation_records import ObservationRecord
from headrace.coordinator.replay.admissions import Admissions
from headrace.coordinator.replay.job_replay import JobReplay
from headrace.coordinator.replay.probation import Report
from headrace.coordinator.replay.routes import RoutePlanner
from headrace.coordinator.replay.runner import TrialContext
from headrace.coordinator.replay.samples import Sample
from headrace.coordinator.replay.trial import Verdict
from headrace.coordinator.replay.worker_checks import WorkerChecks
from headrace.coordinator.scheduling.concurrency import CallLimits
from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.pending_tables import PendingTables
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import (
    ReportBundle,
    ReportFirstRows,
    ReportParts,
    ResolveBundle,
    ResolveFirstRows,
)
from headrace.protocol.messages.job import TableTarget, WorkerSpec
from headrace.protocol.messages.outcome import TypeCheck

TableEvent = AuditFinished | CommitFinished | SampleSelected | OutputsCompared | VerdictApplied


@dataclass(kw_only=True)
class RunServices:
    """What all tables of a run share."""

    job: Job
    outbox: Outbox
    progress: JobProgress
    leases: LeaseTable
    pending: PendingTables
    scheduler: Scheduler
    limits: CallLimits
    hosts: StageHosts
    canaries: CanaryLeases
    failures: FailurePolicy
    admissions: Admissions
    exclude_worker: Callable[[WorkerSpec, str, float], None]
    restart_worker: Callable[[WorkerSpec, float], None]
    trial_ids: "itertools.count[int]"


class TableRun:
    """It commits whatever the other tables do. Only its final commit waits for them.

    That commit ends the table's generation, and so changes the id of the run, on which the stored
    parts and the uncommitted files of the other tables depend.
    """

    def __init__(
        self,
        services: RunServices,
        index: int,
        snapshot: RunSnapshot,
        progress: TableProgress,
        time_s: float,
    ) -> None:
        job, outbox = services.job, services.outbox
        self.index = index
        self.progress = progress
        self.is_audited = snapshot.is_audited
        self._services = services
        self._spec = spec = job.get_spec()
        self._snapshot = snapshot
        self._outstanding = services.pending.outstanding[index]
        self._is_invalidating = False
        self._is_watching = spec.watch_s is not None
        # Bundles that await the audit, with their workers' ids.
        self.held_reports: dict[str, tuple[str, ReportBundle]] = {}
        self.record = ObservationRecord(spec, index, snapshot.observations, job.job_id)
        replacements = ReplacementBuffer(
            snapshot.replacement_groups, self._outstanding, is_recovered=job.is_recovered
        )
        self.commits = CommitQueue(
            job.job_id, snapshot.run_id, outbox, replacements, self.record.list_observations, index
        )
        self.parts = PartRegistry(
            job.job_id, index, self._outstanding, outbox, is_replaying=snapshot.needs_replay
        )
        max_error_rate = spec.tables[index].max_error_rate
        # The rate counts earlier jobs' outputs, because a job that it has stopped leaves mostly
        # failing inputs to the next one.
        self._error_guard = ErrorRateGuard(
            max_error_rate, snapshot.errors, len(snapshot.outputs), progress.error_count
        )
        self._type_conflicts = TypeConflicts(
            self.record.stages[len(spec.stages) - 1].name,
            accepts_all_errors=max_error_rate == 1,
            retype_count=job.retype_counts[index],
            is_watching=self._is_watching,
        )
        self.outcomes = OutcomeArbiter(
            spec=spec,
            table_index=index,
            schema=snapshot.schema,
            pending=services.pending,
            scheduler=services.scheduler,
            failure_policy=services.failures,
            error_guard=self._error_guard,
            commits=self.commits,
            type_conflicts=self._type_conflicts,
            outbox=outbox,
        )
        self.trials = TrialContext(
            job.job_id,
            index,
            max(snapshot.input_count, snapshot.position_limit),
            services.hosts,
            RoutePlanner(services.hosts, services.scheduler, index),
            services.canaries,
            outbox,
            self.record,
            services.progress.statistics.heartbeats,
            services.trial_ids,
            time_s,
        )
        self.replay = JobReplay(job, self.trials, snapshot, len(self._outstanding))
        self.checks = WorkerChecks(
            job,
            self.trials,
            services.limits,
            self.replay,
            snapshot,
            self._outstanding,
            finish_check=partial(services.admissions.finish_check, index),
            exclude_worker=services.exclude_worker,
            restart_worker=services.restart_worker,
        )

    @property
    def target(self) -> TableTarget:
        uri = self._spec.tables[self.index].uri
        return TableTarget(uri, self._snapshot.epoch, self.outcomes.schema)

    @property
    def is_complete(self) -> bool:
        """Whether every input has an accepted outcome."""
        return not (self._outstanding or self._services.leases.is_open)

    @property
    def has_work(self) -> bool:
        """Whether an input may have to run for it, if only after a restart. It never turns true."""
        has_inputs = bool(self.progress.remaining) or not self.is_complete
        return has_inputs or self.replay.is_running or self._is_watching

    @property
    def awaits_first_input(self) -> bool:
        return self._is_watching and not (self.progress.remaining or self.progress.outcome_count)

    @property
    def may_commit(self) -> bool:
        return self.is_audited and not (self.replay.is_running or self._is_invalidating)

    @property
    def has_held_reports(self) -> bool:
        return bool(self.held_reports) or self.checks.probation.has_held_reports

    @property
    def awaits_sample(self) -> bool:
        """Whether the sample for its replay awaits the first inputs of a growing manifest."""
        return self._snapshot.defers_sample and self.replay.sample is None

    def handle_event(self, event: TableEvent) -> None:
        if isinstance(event, CommitFinished):
            self._finish_commit(event)
        elif isinstance(event, AuditFinished):
            self.is_audited = True
            self.progress.record_duplicates(event.duplicates)
            self.outcomes.drop_inputs(event.duplicates)
            self._error_guard.discard_entries(event.duplicates)
        elif isinstance(event, SampleSelected):
            self.replay.sample = Sample(event.positions, event.row_counts)
            self.replay.sample.remove_inputs(self.checks.recent_outputs.outdated_positions)
            self._services.admissions.request_advance()
        elif isinstance(event, OutputsCompared):
            self.trials.handle_comparison(event)
        else:
            self.replay.finish_verdict()

    def add_extension(self, extension: ManifestExtension) -> BitMap:
        """Take appended inputs, and return those that the table needs."""
        # The error guard and the failure policy share this bitmap.
        self._snapshot.errors |= extension.errors
        self._error_guard.success_count += len(extension.outputs)
        self._services.canaries.tables[self.index].outputs |= extension.outputs
        positions = self.progress.add_extension(extension)
        self._outstanding |= positions
        return positions

    def withdraw_inputs(self, superseded: BitMap, outdated: BitMap) -> None:
        """Accept no outcome for `superseded`, and run none of `outdated` as a sample or canary."""
        if positions := superseded & self._outstanding:
            self.outcomes.drop_inputs(positions)
            self.progress.remaining -= positions
            self.parts.remove_outcomes(positions)
        if outdated:
            self._services.canaries.tables[self.index].remove_inputs(outdated)
            self.checks.remove_inputs(outdated)

    def handle_bundle(self, worker_id: str, report: ReportBundle, time_s: float) -> None:
        self.replay.record_bundle(report.bundle, time_s)
        if not self.checks.probation.hold_report(worker_id, report):
            self._accept_bundle(worker_id, report, time_s)
        else:  # It shows that the stages work, whether or not its values are right.
            self._services.failures.record_bundle(report.bundle, time_s)

    def handle_parts(self, worker_id: str, report: ReportParts, time_s: float) -> bool:
        """Return whether the table has more of the input than ever before, or may soon have."""
        if not self.is_complete and self.commits.is_flushed:
            self.parts.check_ownership_if_due(time_s)
        is_new = bool(report.stored_parts) and report.position in self._outstanding
        if is_new and self.checks.probation.hold_report(worker_id, report):
            return True
        return self._accept_parts(report, time_s)

    def handle_first_rows(self, worker_id: str, report: ReportFirstRows) -> None:
        if not self.checks.probation.hold_report(worker_id, report):
            self._resolve_first_rows(worker_id, report, report.producer_ids)

    def release_held_reports(self, time_s: float) -> None:
        probation = self.checks.probation
        for worker_id, report, _ in probation.take_rejected_reports():
            self._reject_report(worker_id, report)
        for worker_id, report, _ in probation.take_released_reports(is_complete=self.is_complete):
            if isinstance(report, ReportBundle):
                self._accept_bundle(worker_id, report, time_s)
            elif isinstance(report, ReportFirstRows):
                self._resolve_first_rows(worker_id, report, report.producer_ids)
            else:
                self._accept_parts(report, time_s)
        if self.held_reports and self.may_commit:
            reports, self.held_reports = self.held_reports, {}
            for worker_id, report in reports.values():
                self._accept_bundle(worker_id, report, time_s)

    def invalidate_if_changed(self) -> None:
        """Have all outcomes replaced if the workers have agreed on a changed file."""
        if self.record.change and not self._is_invalidating:
            self._is_invalidating = True
            self.replay.reject_pipeline(Verdict("different", {}, (self.record.change,)))

    def build_type_check(self) -> TypeCheck | None:
        success_count = self._error_guard.success_count
        return self._type_conflicts.build_check(success_count, is_complete=self.is_complete)

    def has_mostly_type_conflicts(self, positions: BitMap) -> bool:
        return 2 * self._type_conflicts.count_inputs(positions) > len(positions)

    def start_commit(self, elapsed_s: float, *, is_urgent: bool, may_check_types: bool) -> bool:
        """Start a commit if one is due, and return whether the last one has finished."""
        if not self.may_commit:
            return False
        is_complete, is_run_complete = self.is_complete, self._services.leases.is_complete
        self.commits.add_errors(self._error_guard.release_entries(is_complete=is_run_complete))
        type_check = self.build_type_check()
        is_final = is_run_complete and self._error_guard.is_empty and type_check is None
        is_final &= not self._is_watching
        self.commits.start_commit(
            elapsed_s,
            is_urgent=is_complete or is_urgent,
            final_positions=self.progress.remaining if is_final else None,
            type_check=type_check if may_check_types else None,
        )
        return is_final and self.commits.is_empty

    def flush_outcomes(self, elapsed_s: float) -> bool:
        """For a run that stops: commit what has been accepted, and return whether that is done."""
        if not self.may_commit:
            return True
        self.commits.add_errors(self._error_guard.release_entries(is_complete=False))
        self.commits.start_commit(elapsed_s, is_urgent=True)
        return self.commits.is_flushed

    def name_table(self, text: str) -> str:
        return name_table(self._spec, self.index, text)

    def find_error_violation(self) -> str | None:
        """With few outcomes, `max_error_rate` stops the job only when all tables are complete."""
        is_complete = self.is_audited and self._services.leases.is_complete
        return self._error_guard.find_violation(is_complete=is_complete and not self._is_watching)

    def _accept_bundle(self, worker_id: str, report: ReportBundle, time_s: float) -> None:
        if self.is_audited:
            self.outcomes.handle_bundle(worker_id, report, time_s)
        else:
            self.held_reports[report.bundle.bundle_id] = (worker_id, report)

    def _accept_parts(self, report: ReportParts, time_s: float) -> bool:
        if has_grown := self.parts.handle_report(report):
            self.replay.record_progress(report.position, time_s)
        if self.parts.update_prefix(report.position):
            self._services.failures.record_progress(report.position)
        return has_grown

    def _resolve_first_rows(
        self, worker_id: str, report: ReportFirstRows, accepted_ids: frozenset[int]
    ) -> None:
        answer = ResolveFirstRows(report.run_id, self.index, report.attempt_id, accepted_ids)
        self._services.outbox.send_message(worker_id, answer)

    def _reject_report(self, worker_id: str, report: Report) -> None:
        """Discard rows of a worker that has differed, or has left before it was compared."""
        if isinstance(report, ReportFirstRows):
            self._resolve_first_rows(worker_id, report, frozenset())
            return
        if isinstance(report, ReportParts):
            rejection = ReportParts(report.run_id, report.position, [], report.stored_parts)
            self.parts.handle_report(rejection)
            return
        bundle = report.bundle
        answer = ResolveBundle(report.run_id, bundle.bundle_id, bundle.positions)
        self._services.outbox.send_message(worker_id, answer)
        self._services.scheduler.restart_inputs(bundle.positions & self._outstanding)

    def _finish_commit(self, event: CommitFinished) -> None:
        if self.commits.is_checking_types:
            self.outcomes.reject_conflicting_inputs()
        bundles = self.commits.finish_commit()
        positions = self.progress.record_commit(bundles, event.errors)
        self._services.progress.record_commit(positions, event.errors)
        self.parts.remove_outcomes(positions)
        self.checks.recent_outputs.record_commit(bundles)
        if bundles:
            self._services.failures.requeue_postponed_inputs()
        self.checks.probation.remove_outcomes(positions)
