"""One job on its open manifest and tables: routes worker messages, and decides when it ends."""

import itertools
import math
import sys
from typing import assert_never

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.coordinator.agreement import Agreement
from headrace.coordinator.attribution.canaries import CanaryLeases
from headrace.coordinator.attribution.hosts import ExpectedWorkers, StageHosts
from headrace.coordinator.attribution.policy import FailurePolicy
from headrace.coordinator.attribution.records import PolicyContext
from headrace.coordinator.commands import FinishRun, Outbox
from headrace.coordinator.commit.progress import JobProgress, TableProgress
from headrace.coordinator.commit.rewrites import RewriteLeases
from headrace.coordinator.events import (
    ManifestExtension,
    PollResult,
    RunSnapshot,
)
from headrace.coordinator.growth.manifest_growth import ManifestGrowth
from headrace.coordinator.growth.source_watch import SourceWatch
from headrace.coordinator.logs import redact_and_truncate
from headrace.coordinator.observer import report_silences
from headrace.coordinator.replay.admissions import Admissions
from headrace.coordinator.scheduling.concurrency import SHARE_EXPIRY_S, CallLimits
from headrace.coordinator.scheduling.delivery import DeliveryMonitor
from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.scheduling.leases import LeaseTable
from headrace.coordinator.scheduling.membership import Membership
from headrace.coordinator.scheduling.needed_tables import NeededTables
from headrace.coordinator.scheduling.network_partitions import NetworkPartitionMonitor
from headrace.coordinator.scheduling.pairing import Pairing
from headrace.coordinator.scheduling.pending_tables import PendingTables, unite_positions
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.coordinator.scheduling.unserved_stages import UnservedStages
from headrace.coordinator.scheduling.worker_limit import WorkerLimit
from headrace.coordinator.table_run import RunServices
from headrace.coordinator.table_set import TableSet
from headrace.protocol.messages import control
from headrace.protocol.messages.failure import FailedInput
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.status import JobState, JobStatus, WorkerStatus

# How long a cancelled or failed run waits for its accepted outcomes to be committed.
STOP_TIMEOUT_S = 3.0
# After a restart, workers get this long to report their leases before any input is leased.
RECOVERY_DELAY_S = 1.5
# A large cluster takes seconds to reconnect. Leasing waits while workers still report their inputs,
# which would otherwise go to other workers and run twice.
RECOVERY_EXTENSION_PER_WORKER_S = 0.002
# The limit of that wait. It grows by more than each worker's handshake and registration take.
MAX_RECOVERY_S, MAX_RECOVERY_PER_WORKER_S = 8.0, 0.01
# A successor continues the saved counts of losses, and takes an unsaved departure for one.
_LOSS_SAVE_DELAY_S = 1.0

_REWRITING = "the workers are rewriting files of the table"
_AUDITING = "checking the manifest for repeated ids before the first commit"
_BORROWING = "waiting for the votes of more workers, because a file, a library or a row differs"
_AWAITING_VOTER = "waiting for a worker of another job, to compare the first rows of a new table"
_REPLAYING = "comparing a sample of the table with this pipeline before the first commit"


class Run:
    """Call `issue_due_commands` after each event. Leasing starts at `recovery_end_s`."""

    def __init__(
        self,
        job: Job,
        snapshots: list[RunSnapshot],
        outbox: Outbox,
        time_s: float,
        recovery_end_s: float,
    ) -> None:
        self.run_id = run_id = snapshots[0].run_id
        self._job = job
        self._spec = spec = job.get_spec()
        self._outbox = outbox
        self._recovery_end_s = recovery_end_s
        self._recovery_deadline_s = time_s + MAX_RECOVERY_S
        # Until then, a worker that disconnects may have timed out on a pause of the coordinator.
        self._pause_deadline_s = -math.inf
        self._previous_worker_count = len(job.history.list_active_workers()) * job.is_recovered
        progresses = [TableProgress(spec, snapshot) for snapshot in snapshots]
        self._progress = JobProgress(spec, snapshots, progresses, time_s)
        self._progress.statistics.inherit_totals(
            job.status.stages, time_s, self._progress.outcome_count
        )
        self._membership = Membership(spec.stages)
        self._pending = PendingTables(progress.remaining for progress in progresses)
        groups = [group.positions for item in snapshots for group in item.replacement_groups]
        self.leases = LeaseTable(unite_positions(self._pending.outstanding), groups)
        self.scheduler = Scheduler(run_id, self.leases, self._membership, outbox, job.history)
        self._limits = CallLimits(self._membership, time_s + SHARE_EXPIRY_S * job.is_recovered)
        self.worker_limit = WorkerLimit(self._membership)
        self._pairing = Pairing(run_id, self._membership, self._limits, outbox)
        self._network_partitions = NetworkPartitionMonitor(
            self._membership, self.scheduler, self._limits, self._pairing, job
        )
        self._canaries = CanaryLeases(self.scheduler, [item.outputs for item in snapshots])
        self._hosts = StageHosts(
            self._membership, self._limits, self.scheduler, job.find_spare_budget
        )
        if job.is_recovered:
            self._hosts.expect_reconnections(time_s)
        policy_context = PolicyContext(
            run_id=run_id,
            has_spare_worker=job.has_spare_worker,
            hosts=self._hosts,
            leases=self.leases,
            pending=self._pending,
            scheduler=self.scheduler,
            canaries=self._canaries,
            history=job.history,
            stages=spec.stages,
            earlier_errors=[snapshot.errors for snapshot in snapshots],
            retries_errors=spec.retry_errors,
            is_watching=spec.watch_s is not None,
            tolerant_mask=sum(
                (item.max_error_rate == 1) << i for i, item in enumerate(spec.tables)
            ),
            start_s=time_s,
        )
        self._failures = FailurePolicy(policy_context)
        self._escalation = self._failures.escalation
        self._tick_s = time_s
        self.rewrites = RewriteLeases(job.job_id, run_id, outbox, self._expects_larger_writer)
        self._admissions = Admissions(
            self._membership, self._limits, job.history, self._admit_worker, snapshots[0].epoch
        )
        services = RunServices(
            job=job,
            outbox=outbox,
            progress=self._progress,
            leases=self.leases,
            pending=self._pending,
            scheduler=self.scheduler,
            limits=self._limits,
            hosts=self._hosts,
            canaries=self._canaries,
            failures=self._failures,
            admissions=self._admissions,
            exclude_worker=self._exclude_worker,
            restart_worker=self._restart_worker,
            trial_ids=itertools.count(),
        )
        self.tables = TableSet(services, snapshots, progresses, time_s)
        self._growth = ManifestGrowth(
            job.job_id,
            snapshots[0],
            outbox,
            leases=self.leases,
            scheduler=self.scheduler,
            tables=self.tables,
        )
        self._watch = SourceWatch(
            job.job_id, spec.watch_s, outbox, leases=self.leases, tables=self.tables, time_s=time_s
        )
        working = [table for table in self.tables if table.has_work]
        self._admissions.checks.update((table.index, table.checks) for table in working)
        # An attempt that an earlier coordinator has leased may run for a table that is finished.
        resumed_mask = sum(bool(item.outcome_count) << i for i, item in enumerate(progresses))
        self._needed = NeededTables(
            self._membership, self.leases, self.scheduler, self.tables.work_mask | resumed_mask
        )
        self.agreement = Agreement(
            run_id,
            spec,
            [table.record for table in working],
            self._membership,
            outbox,
            electorate=job.electorate,
        )
        # The workers that the job had under an earlier coordinator, and that have not returned.
        self._absent_workers = ExpectedWorkers()
        for record, absence_s in job.history.list_expected_workers():
            self._absent_workers.add_worker(record, time_s - absence_s)
            self._hosts.absent.add_worker(record, time_s - absence_s)
        self._delivery = DeliveryMonitor(self._membership)
        self._unserved = UnservedStages(job, self._membership, self._expects_worker)
        for index, snapshot in enumerate(snapshots):
            if snapshot.committed_count:
                self._unserved.record_output(index, time_s)
        # The drained workers that await `AllowExit`.
        self._exiting_ids: set[str] = set()
        # Every remaining input has waited for a larger worker, and may now be running on one.
        self.has_only_oversized_inputs = False
        self._is_finishing = False
        self._result: tuple[JobState, str] | None = None
        self._stop_deadline_s = math.inf
        if self._previous_worker_count:
            self._extend_recovery(time_s)

    @property
    def awaits_larger_worker(self) -> bool:
        return bool(self._escalation.describe_wait())

    @property
    def must_reopen(self) -> bool:
        return self.tables.must_reopen or self._watch.must_reopen

    @property
    def needed_stages(self) -> list[StageSpec]:
        return self._membership.needed_stages

    @property
    def heartbeats(self) -> dict[str, control.Heartbeat]:
        return self._progress.statistics.heartbeats

    @property
    def _has_inputs_to_run(self) -> bool:
        return not self.leases.is_complete or bool(self.tables.replay_count)

    def add_worker(
        self,
        spec: WorkerSpec,
        registration: control.Register | None,
        time_s: float,
        *,
        has_module_archive: bool,
    ) -> None:
        """Start the run on a worker. One with a `registration` has it, perhaps provisionally."""
        if spec.worker_id in self._job.exclusions:
            self._outbox.send_message(spec.worker_id, control.StopRun(self.run_id))
            return
        positions = registration.positions if registration else BitMap()
        admission = self._admissions.add_worker(
            spec, registration.admission if registration else None
        )
        start = control.StartRun(
            self.run_id,
            self._spec.stages,
            b"" if has_module_archive else self._spec.module_archive,
            [table.target for table in self.tables],
            time_s - self._progress.start_time_s,
            self._job.job_id,
            admission,
            self.tables.work_mask,
            self._spec.requirements,
        )
        self._outbox.send_message(spec.worker_id, start)
        self._membership.add_worker(spec)
        self.agreement.add_worker(spec)
        self._hosts.record_return(spec.worker_id)
        self._absent_workers.remove_worker(spec.worker_id)
        if spec.can_run(self._spec.stages[-1]):
            self.rewrites.add_writer(spec, time_s)
            self._growth.scans.add_worker(spec, time_s)
        self._pairing.reset_worker(spec.worker_id)
        self._failures.record_join(spec.worker_id, time_s)
        self.scheduler.add_worker(spec, positions)
        self._limits.add_worker(spec.worker_id)
        self.scheduler.set_share(spec.worker_id, self._limits.has_share(spec.worker_id, 0))
        if positions:
            self._extend_recovery(time_s)
        self._restart_if_unchecked(spec.worker_id, time_s)

    def refuse_worker(self, spec: WorkerSpec, fault: str, time_s: float) -> None:
        """Exclude a worker before it is added. Unlike other faults, this never fails the job."""
        self._exclude_worker(spec, fault, time_s, len(self._spec.stages) - 1, is_expected=False)

    def expect_worker(self, spec: WorkerSpec, departure_s: float) -> None:
        """Note that a worker has left or is excluded, so that oversized inputs wait for it."""
        self._hosts.absent.add_worker(spec, departure_s)

    def record_pause(self, time_s: float) -> None:
        """Let the workers that now turn out to be disconnected return, as after a takeover."""
        self._pause_deadline_s = time_s + RECOVERY_DELAY_S
        self._recovery_deadline_s = time_s + MAX_RECOVERY_S
        self._previous_worker_count = max(
            self._previous_worker_count, len(self._membership.workers)
        )

    def remove_worker(self, worker_id: str, time_s: float, *, is_silent: bool) -> None:
        """Requeue the inputs of a worker whose connection has closed."""
        if time_s < self._pause_deadline_s and self.leases.get_positions(worker_id):
            self._recovery_end_s = max(self._recovery_end_s, time_s + RECOVERY_DELAY_S)
            self._extend_recovery(time_s)
        self._limits.remove_worker(worker_id, time_s)
        if worker_id in self._membership.workers:
            self._failures.record_lost_worker(worker_id, time_s, is_silent=is_silent)
            self._pairing.loss_rate.record_loss()
        elif not is_silent and not self.leases.get_positions(worker_id):
            self._limits.release_shares(worker_id)
        job = self._job
        job.next_history_save_s = min(job.next_history_save_s, time_s + _LOSS_SAVE_DELAY_S)
        self._evict_worker(worker_id, time_s)

    def handle_message(
        self, spec: WorkerSpec, message: control.WorkerMessage, time_s: float
    ) -> None:
        assert isinstance(message, control.RunMessage)
        worker_id = spec.worker_id
        if message.run_id != self.run_id or worker_id in self._job.exclusions:
            return
        if self._result and not isinstance(message, control.ReportRewrite):
            return
        self._growth.scans.record_message(worker_id, time_s)
        match message:
            case control.Heartbeat():
                self._handle_heartbeat(spec, message, time_s)
            case control.RequestLease():
                self.scheduler.record_request(worker_id, message)
            case control.RequestRow():
                positions = BitMap([message.position])
                self._outbox.send_lease(spec, self.run_id, positions, is_requested=True)
            case control.ReportBundle():
                self._record_upload(worker_id, message.bundle.table_index, time_s)
                self.tables[message.bundle.table_index].handle_bundle(worker_id, message, time_s)
            case control.ReturnInputs():
                if peer_id := message.lost_worker_id:
                    self._failures.record_lost_link(worker_id, peer_id, message.positions, time_s)
                self.scheduler.return_inputs(worker_id, message.positions, is_lost=bool(peer_id))
            case control.ReportRestarts():
                self._failures.record_restarts(worker_id, message.input_ids, time_s)
            case control.ReportDrained():
                return  # Only the history records it.
            case control.ReportFailures():
                self._handle_failures(worker_id, message.inputs, time_s)
            case control.ReportCanaries():
                self._handle_canaries(worker_id, message, time_s)
            case control.ReportParts():
                for table_index in self.tables.handle_parts(worker_id, message, time_s):
                    self._record_upload(worker_id, table_index, time_s)
            case control.ReportFirstRows():
                self.tables[message.table_index].handle_first_rows(worker_id, message)
            case control.ReportRewrite():
                self.rewrites.handle_report(worker_id, message, time_s)
            case control.ReportScan():
                self._growth.handle_report(worker_id, message)
            case control.ReportObservations():
                self.agreement.handle_report(worker_id, self._defer_changed_files(spec, message))
                self._exclude_differing_workers(time_s)
            case control.ReportFault():
                self._handle_fault(spec, message, time_s)
            case control.AnnounceDrain():
                self._pairing.draining_ids.add(worker_id)
                self._retire_worker(worker_id, time_s)
                if self._admissions.is_on_probation(worker_id):
                    self._membership.add_draining_worker(spec)
                else:
                    self._end_replays(worker_id, time_s)
            case control.RequestExit():
                self._exiting_ids.add(worker_id)
                if spec.can_run(self._spec.stages[-1]):
                    self.rewrites.add_writer(spec, time_s)
            case _:
                assert_never(message)
        self.tables.reject_proven_inputs(time_s)
        if time_s >= self._recovery_end_s:
            self._escalation.suspects.lease_suspects(worker_id, time_s)

    def extend_manifest(self, extensions: list[ManifestExtension], time_s: float) -> None:
        self._progress.input_count = extensions[0].stop
        self._growth.add_extensions(extensions, time_s)

    def handle_poll(self, result: PollResult, time_s: float) -> None:
        if result.extensions:
            self._progress.input_count = result.extensions[0].stop
            self.has_only_oversized_inputs = False
        self._watch.handle_result(result, time_s)

    def request_stop(self, state: JobState, message: str, time_s: float) -> None:
        """Accept no more outcomes, and end in `state` once the accepted ones are committed."""
        if self._result is None:
            self._result, self._stop_deadline_s = (state, message), time_s + STOP_TIMEOUT_S

    def handle_tick(self, time_s: float) -> None:
        self.scheduler.handle_tick(time_s)
        self._network_partitions.handle_tick(time_s)
        self.rewrites.handle_tick(time_s)
        self._growth.handle_tick(time_s)
        if self._limits.rebalance_shares(time_s):
            self._pairing.invalidate_routes()
            for worker_id in self._membership.workers_by_stage[0]:
                self.scheduler.set_share(worker_id, self._limits.has_share(worker_id, 0))
            for worker_id in self._admissions.list_partly_checked_workers():
                self._restart_if_unchecked(worker_id, time_s)
        if time_s >= self._recovery_end_s:
            self._release_finished_tables()
        self._admissions.request_advance()
        if self._watch.is_enabled and (wait := self._admissions.describe_wait()) and wait[1]:
            self._watch.record_difference()
        self._tick_s = time_s
        self._failures.handle_tick(time_s)
        self.has_only_oversized_inputs |= self.awaits_larger_worker
        self.tables.reject_proven_inputs(time_s)
        self._exclude_faulty_workers(time_s)
        self._pairing.set_transient_errors(self._failures.list_transient_errors())
        if self._progress.statistics.is_sample_due(time_s):
            totals = self._progress.statistics.take_sample(time_s, self._progress.outcome_count)
            self.worker_limit.record_sample(totals, time_s)
            report_silences(self._job.history, self._progress.statistics.silences)

    def issue_due_commands(self, time_s: float) -> tuple[JobState, str] | None:
        """Issue the commands that are due. Return the state and message if the run has stopped."""
        if time_s >= self._recovery_end_s and self._result is None:
            self._growth.advance_scans(time_s)
        self._growth.release_replacements(time_s, is_stopping=self._result is not None)
        # A watching job loads its models and checks its workers before an input arrives.
        expects_inputs = self._has_inputs_to_run or self._watch.is_enabled
        if expects_inputs and self._result is None and time_s >= self._recovery_end_s:
            self._advance_agreement(time_s)
            self.tables.advance_replays(time_s)
            self._pairing.set_paused(self._admissions.is_awaited)
        for table in self.tables:
            table.release_held_reports(time_s)
        if self._result is None and (message := self._find_job_fault(time_s)):
            self.request_stop("failed", message, time_s)
        if self._exiting_ids and (
            self._membership.workers_by_stage[-1]
            or all(table.commits.is_flushed for table in self.tables)
        ):
            self._allow_exits()
        self.rewrites.grant_leases(time_s)
        elapsed_s = time_s - self._progress.start_time_s
        if self._result is not None:
            are_flushed = [table.flush_outcomes(elapsed_s) for table in self.tables]
            is_settled = all(are_flushed) and not self._is_finishing
            return self._result if is_settled or time_s >= self._stop_deadline_s else None

        if time_s >= self._recovery_end_s:
            self._watch.advance(time_s)
            self._failures.issue_due_leases(time_s)
            if not any(table.commits.is_full for table in self.tables):
                self.scheduler.dispatch_leases(time_s)
            self._pairing.schemas = tuple([table.outcomes.schema for table in self.tables])
            self._pairing.send_assignments(
                time_s, self.scheduler.list_isolated_workers(), is_ending=self.scheduler.is_ending
            )
        are_finished = [
            table.start_commit(
                elapsed_s,
                is_urgent=bool(self._exiting_ids),
                may_check_types=self._growth.may_check_types(table),
            )
            for table in self.tables
        ]
        if all(are_finished) and not self._is_finishing:
            if message := self._progress.describe_missing_outcomes():
                self.request_stop("failed", message, time_s)
                return self._result
            self._is_finishing = True
            self._outbox.add_command(FinishRun(self._job.job_id))
        return None

    def is_recovering(self, time_s: float) -> bool:
        """Return whether the workers of an earlier coordinator may still be reconnecting."""
        return time_s < self._recovery_end_s

    def is_awaited_worker(self, spec: WorkerSpec) -> bool:
        return self._escalation.is_awaited_worker(spec)

    def has_stage_with_only_differing_workers(self, specs: list[WorkerSpec]) -> bool:
        """Return whether the run can make no progress on the workers with `specs`."""
        ids = {key for checks in self._admissions.checks.values() for key in checks.differing_ids}
        return bool(ids) and any(
            all(spec.worker_id in ids for spec in specs if spec.can_run(stage))
            for stage in self.needed_stages
        )

    def has_call_share(self, worker_id: str) -> bool:
        return self._limits.has_any_share(worker_id)

    def count_pending_work(self) -> int:
        """Return the number of inputs, rewrite tasks and replays that need a worker."""
        if self.leases.is_open:
            return sys.maxsize  # One unfinished scan may yield inputs for any number of workers.
        count = len(self.leases.outstanding) + self.rewrites.pending_count
        if self._watch.is_idle:
            return count  # Its replay can wait for an unused worker, or for the first input.
        if self._spec.watch_s and (
            len(self._membership.workers) < 2 or self.count_missing_voters()
        ):
            # Held inputs await a loan. As a demand, they would bypass the lender's interval.
            count = max(count - len(self.tables.list_held_positions()), min(count, 1))
        return count + self.tables.replay_count

    def may_yield_workers(self, time_s: float) -> bool:
        circuits = self._failures.list_open_circuits(time_s)
        return self._watch.may_yield_workers(self._failures.held_positions, circuits)

    @property
    def has_disagreement(self) -> bool:
        """Whether it borrows voters because its workers differ, not because it has only one."""
        return bool(self.agreement.missing_voter_counts) or any(
            checks.missing_voter_counts or checks.probation.has_tie
            for checks in self._admissions.checks.values()
        )

    def count_missing_voters(self) -> dict[int, int]:
        """Return by stage index how many workers a vote must borrow. It keeps the members too."""
        if self._result or not self._has_inputs_to_run or self._watch.is_idle:
            return {}
        counts = dict(self.agreement.missing_voter_counts)
        for checks in self._admissions.checks.values():
            for index, count in checks.count_missing_voters().items():
                counts[index] = max(counts.get(index, 0), count)
        return counts

    def fill_status(self, status: JobStatus, time_s: float) -> JobStatus:
        """Return `status` with the run's progress, and with what the run is waiting for."""
        if not status.has_ended:
            status = replace(status, open_circuits=self._failures.list_open_circuits(time_s))
            status = replace(status, is_waiting=bool(status.open_circuits) or self._is_blocked())
            if stages := self._list_awaited_stages():
                message = self._membership.describe_wait(stages)
                message = self._job.exclusions.describe_wait(stages[0], time_s) or message
                status = replace(status, message=message)
            elif status.open_circuits:
                circuit = status.open_circuits[0]
                message = f"checking whether stage {circuit.stage!r} works, after {circuit.error}"
                status = replace(status, message=redact_and_truncate(message))
            elif self.rewrites.pending_count and not self.leases.outstanding:
                status = replace(status, message=_REWRITING)
            elif self.count_missing_voters() and self.has_disagreement:
                status = replace(status, message=_BORROWING)
            elif any(self.count_missing_voters().values()):
                status = replace(status, message=_AWAITING_VOTER)
            elif not all(table.is_audited for table in self.tables):
                status = replace(status, message=_AUDITING)
            elif self.tables.replay_count:
                status = replace(status, message=_REPLAYING)
            elif not self.leases.is_complete and (wait := self._admissions.describe_wait()):
                status = replace(status, message=wait[0], is_waiting=status.is_waiting or wait[1])
            elif message := self._escalation.describe_wait():
                status = replace(status, message=message, is_waiting=True)
            status = replace(status, message=status.message or self._watch.describe_state())
        held_count = max(table.commits.held_count for table in self.tables)
        status = replace(
            status,
            held_count=0 if status.has_ended else held_count,
            pending_rewrite_count=0 if status.has_ended else self.rewrites.count_pending_files(),
            finished_rewrite_count=self.rewrites.finished_count,
        )
        status = replace(status, message=status.message or self.tables.describe_notices())
        return self._growth.fill_status(self._progress.fill_status(status, time_s))

    def get_worker_status(self, spec: WorkerSpec) -> WorkerStatus:
        heartbeat = self._progress.statistics.heartbeats.get(spec.worker_id)
        return WorkerStatus(
            spec=spec,
            used_bytes=heartbeat.used_bytes if heartbeat else 0,
            peak_bytes=heartbeat.peak_bytes if heartbeat else 0,
            leased_count=len(self.leases.get_positions(spec.worker_id)),
            fault=self._job.exclusions.get_fault(spec.worker_id)
            or self._admissions.get_fault(spec.worker_id),
        )

    def check_invariants(self) -> None:
        self.leases.check_invariants()
        self._failures.check_invariants()

    def _extend_recovery(self, time_s: float) -> None:
        worker_count = len(self._membership.workers)
        expected_count = max(worker_count, self._previous_worker_count)
        end_s = time_s + RECOVERY_EXTENSION_PER_WORKER_S * expected_count
        deadline_s = self._recovery_deadline_s + MAX_RECOVERY_PER_WORKER_S * worker_count
        self._recovery_end_s = max(self._recovery_end_s, min(end_s, deadline_s))

    def _handle_heartbeat(
        self, spec: WorkerSpec, heartbeat: control.Heartbeat, time_s: float
    ) -> None:
        for record in heartbeat.logs:
            self._job.logs.add_record(replace(record, worker_id=record.worker_id or spec.worker_id))
        self._progress.statistics.record_heartbeat(spec, heartbeat)
        self._unserved.record_heartbeat(heartbeat)
        if fault := self._delivery.find_fault(spec.worker_id, heartbeat, time_s):
            self._exclude_worker(spec, fault, time_s)
            return
        if self._network_partitions.check_stall(
            spec.worker_id, heartbeat.is_writer_stalled, time_s
        ):
            heartbeat = replace(heartbeat, is_writer_stalled=True)
            self._limits.avoid_stalled_worker(spec.worker_id, time_s)
        self.scheduler.record_heartbeat(spec.worker_id, heartbeat, time_s)
        self.rewrites.record_heartbeat(spec.worker_id, time_s)
        self._failures.record_heartbeat(spec.worker_id, heartbeat, time_s)
        self._limits.record_reports(spec.worker_id, heartbeat.stages)
        self._pairing.record_heartbeat(spec.worker_id, heartbeat, time_s)
        if heartbeat.unreachable_worker_ids:
            self._handle_network_partition(spec.worker_id, heartbeat, time_s)

    def _handle_network_partition(
        self, worker_id: str, heartbeat: control.Heartbeat, time_s: float
    ) -> None:
        blocking_ids = self._pairing.list_blocking_peers(worker_id, heartbeat)
        if pair := self._network_partitions.record_failed_dials(
            worker_id, heartbeat.unreachable_worker_ids, blocking_ids, time_s
        ):
            spec, fault = self._membership.workers[pair[0]], f"it cannot reach worker {pair[1]}"
            self._exclude_worker(spec, fault, time_s)

    def _handle_canaries(
        self, worker_id: str, report: control.ReportCanaries, time_s: float
    ) -> None:
        self._canaries.handle_report(worker_id, report, time_s)
        self._pairing.set_transient_errors(self._failures.list_transient_errors())
        self._exclude_faulty_workers(time_s)

    def _exclude_faulty_workers(self, time_s: float) -> None:
        for faulty_id, fault in self._failures.take_worker_faults().items():
            if spec := self._membership.workers.get(faulty_id):
                self._exclude_worker(spec, fault, time_s)

    def _advance_agreement(self, time_s: float) -> None:
        self.agreement.advance(time_s)
        self._exclude_differing_workers(time_s)
        if self.agreement.fault:
            self.request_stop("failed", self.agreement.fault, time_s)
        else:
            for table in self.tables:
                table.invalidate_if_changed()

    def _defer_changed_files(
        self, spec: WorkerSpec, report: control.ReportObservations
    ) -> control.ReportObservations:
        """Return `report` without the files that may have changed with the input of a canary.

        Their executor waits until a poll has shown whether that input has changed.
        """
        if not (self._watch.is_enabled and (positions := self._canaries.list_running_positions())):
            return report
        changed = list(filter(self.agreement.contradicts_input_file, report.observed))

        def handle_answer(has_input_changed: bool) -> None:
            if spec.worker_id not in self._membership.workers:
                return
            if has_input_changed:
                self._restart_worker(spec, self._tick_s)
            else:
                deferred = control.ReportObservations(self.run_id, observed=changed)
                self.agreement.handle_report(spec.worker_id, deferred)

        if changed:
            self._watch.query_changes(positions, handle_answer)
        return replace(report, observed=[item for item in report.observed if item not in changed])

    def _exclude_differing_workers(self, time_s: float) -> None:
        for spec, fault in self.agreement.take_worker_faults():
            self._handle_fault(spec, control.ReportFault(self.run_id, fault, None, "unfit"), time_s)

    def _handle_fault(self, spec: WorkerSpec, report: control.ReportFault, time_s: float) -> None:
        index = len(self._spec.stages) - 1 if report.stage_index is None else report.stage_index
        if report.kind == "full_disk":
            self._job.exclusions.working_indexes.add(index)
        has_worked = index in self._job.exclusions.working_indexes
        may_be_outage = has_worked and report.kind in ("unknown", "full_disk")
        self._exclude_worker(spec, report.message, time_s, index, is_expected=may_be_outage)
        if report.kind == "job":
            self._job.exclusions.cancel_expiry(spec.worker_id)
        self._unserved.record_fault(spec, may_be_outage=may_be_outage)

    def _record_upload(self, worker_id: str, table_index: int, time_s: float) -> None:
        self._network_partitions.record_upload(worker_id)
        self._delivery.record_upload(worker_id, table_index, time_s)
        self._unserved.record_output(table_index, time_s)

    def _handle_failures(self, worker_id: str, reports: list[FailedInput], time_s: float) -> None:
        for report in reports:
            if not report.failure.worker_id:
                report.failure = replace(report.failure, worker_id=worker_id)
            self._job.logs.add_failure(report.input_id, report.failure)
        self._failures.record_failures(worker_id, reports, time_s)

    def _release_finished_tables(self) -> None:
        """Need neither workers nor checks for a finished table, while the others go on."""
        if work_mask := self.tables.work_mask:
            for index in [i for i in self._admissions.checks if not work_mask >> i & 1]:
                self._admissions.remove_table(index)
            if self._needed.release_tables(work_mask):
                self._pairing.invalidate_routes()

    def _retire_worker(self, worker_id: str, time_s: float) -> None:
        """Give the worker no new work. It keeps its leases."""
        spec = self._membership.workers.get(worker_id)
        if spec and worker_id not in self._job.exclusions:
            self._hosts.expect_return(spec, time_s)
        self._membership.remove_worker(worker_id)
        self._growth.scans.remove_worker(worker_id)
        self.rewrites.remove_worker(worker_id)
        self._pairing.reset_worker(worker_id)
        self.scheduler.remove_worker(worker_id)
        self._escalation.suspects.remove_worker(worker_id)

    def _end_replays(self, worker_id: str, time_s: float) -> None:
        self._admissions.remove_worker(worker_id)
        self._canaries.remove_worker(worker_id, time_s)

    def _admit_worker(self, worker_id: str, admission: control.Admission) -> None:
        self._outbox.send_message(worker_id, control.AdmitWorker(self.run_id, admission))
        self.scheduler.resume_worker(worker_id, "check")
        self._pairing.invalidate_routes()

    def _restart_if_unchecked(self, worker_id: str, time_s: float) -> None:
        """Let a worker join again before it learns of a share of a stage that it has never run."""
        if self._admissions.has_unchecked_share(worker_id):
            self._restart_worker(self._membership.get_spec(worker_id), time_s)

    def _restart_worker(self, spec: WorkerSpec, time_s: float) -> None:
        is_draining = spec.worker_id in self._membership.draining
        self._evict_worker(spec.worker_id, time_s)
        self._outbox.send_message(spec.worker_id, control.StopRun(self.run_id))
        if not is_draining:
            self.add_worker(spec, None, time_s, has_module_archive=False)

    def _expects_larger_writer(self, memory_bytes: int) -> bool:
        write_index = len(self._spec.stages) - 1
        return self._hosts.expects_larger_budget(write_index, memory_bytes, self._tick_s)

    def _allow_exits(self) -> None:
        """A worker on probation stays while a leased input may have its rows, or need its vote."""
        for worker_id in sorted(self._exiting_ids):
            if not (self.leases.leased and self._admissions.awaits_comparison(worker_id)):
                self._exiting_ids.remove(worker_id)
                self.rewrites.remove_worker(worker_id)
                self._outbox.send_message(worker_id, control.AllowExit(self.run_id))

    def _evict_worker(self, worker_id: str, time_s: float) -> None:
        self._exiting_ids.discard(worker_id)
        self.agreement.remove_worker(worker_id)
        self._delivery.remove_worker(worker_id)
        self._retire_worker(worker_id, time_s)
        self._end_replays(worker_id, time_s)
        self._pairing.draining_ids.discard(worker_id)
        self._progress.statistics.remove_worker(worker_id)
        self.scheduler.return_inputs(worker_id, self.leases.get_positions(worker_id), is_lost=True)

    def _exclude_worker(
        self,
        spec: WorkerSpec,
        fault: str,
        time_s: float,
        stage_index: int | None = None,
        *,
        is_expected: bool = True,
    ) -> None:
        """Exclude a worker with backoff, and until the stage at `stage_index` has worked anywhere.

        With `is_expected`, decisions that the worker could change wait for its return.
        """
        self._limits.remove_worker(spec.worker_id, time_s)
        self.expect_worker(spec, time_s)  # It may be repaired and restarted.
        if is_expected:
            self._hosts.expect_return(spec, time_s)
        fault = redact_and_truncate(fault)
        self._job.exclusions.exclude_worker(spec, fault, time_s, stage_index)
        self._job.history.set_worker_state(spec.worker_id, "excluded")
        text = f"excluded the worker from the job: {fault}"
        self._job.history.record_event("worker_excluded", text, worker_id=spec.worker_id)
        self._evict_worker(spec.worker_id, time_s)
        self._outbox.send_message(spec.worker_id, control.StopRun(self.run_id))

    def _is_blocked(self) -> bool:
        """Return whether a stage has no usable worker, or an incident has stopped all commits."""
        # Before the job's replay has ended, all of its workers are candidates.
        awaits_admission = self._admissions.is_awaited and not self.tables.replay_count
        if self._list_awaited_stages() or (awaits_admission and not self.leases.is_complete):
            return True
        has_incident = bool(self._job.history.list_incidents())
        return has_incident and not self._progress.statistics.has_recent_outcomes()

    def _list_awaited_stages(self) -> list[StageSpec]:
        """Return the stages that have work but no worker."""
        stages = self._membership.list_unserved_stages()
        if self._has_inputs_to_run and not self._watch.is_idle:
            return stages
        return [stage for stage in stages if stage.kind == "write" and self.rewrites.pending_count]

    def _find_job_fault(self, time_s: float) -> str | None:
        if fault := self.tables.find_replay_fault() or self._growth.scans.fault:
            return fault
        has_work = self._has_inputs_to_run or self.rewrites.pending_count
        if has_work and (message := self._find_unserved_stage(time_s)):
            return message
        if not self.leases.is_complete:
            # Held bundles are successes that the error rate does not include yet.
            if any(table.has_held_reports for table in self.tables):
                return None
            if message := self._failures.find_stage_fault(time_s):
                return None if self._growth.defer_stage_fault() else message
        return self.tables.find_error_violation()

    def _find_unserved_stage(self, time_s: float) -> str | None:
        if time_s < self._recovery_end_s:
            return None
        return self._unserved.find_excluded_stage(self._list_awaited_stages(), time_s)

    def _expects_worker(self, stage: StageSpec, time_s: float) -> bool:
        budget = self._hosts.get_expected_budget(self._spec.stages.index(stage), time_s)
        return bool(budget or self._absent_workers.find_budget(stage, time_s))
