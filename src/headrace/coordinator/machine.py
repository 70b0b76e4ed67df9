"""The coordinator's state machine: events in, commands out, no I/O and no clock."""

import dataclasses
import math
from collections.abc import Iterable
from functools import partial
from typing import assert_never

from msgspec.structs import replace

from headrace.coordinator import events
from headrace.coordinator.commands import (
    AbortRun,
    CloseConnection,
    CloseRun,
    Command,
    JobRecord,
    OpenRun,
    Outbox,
    SendMessage,
)
from headrace.coordinator.commit.progress import apply_totals
from headrace.coordinator.logs import name_table
from headrace.coordinator.observer import RunObserver, report_outage
from headrace.coordinator.profiles import ProfileRelay
from headrace.coordinator.run import RECOVERY_DELAY_S, Run
from headrace.coordinator.scheduling.allocation import JobDemand, WorkerOffer, allocate_workers
from headrace.coordinator.scheduling.desired_workers import DesiredWorkers
from headrace.coordinator.scheduling.electorate import Electorate, select_voters
from headrace.coordinator.scheduling.jobs import (
    NOTICE_DELAY_S,
    Job,
    JobQueue,
    Waiter,
    find_spec_error,
)
from headrace.coordinator.scheduling.membership import describe_unserved_stage
from headrace.coordinator.scheduling.table_queues import build_table_queues, find_circular_wait
from headrace.coordinator.worker_registry import (
    OpenJob,
    Worker,
    WorkerRegistry,
)
from headrace.protocol.messages import requests
from headrace.protocol.messages.control import (
    Register,
    ReportIdle,
    ReportSurvey,
    RunMessage,
    WorkerMessage,
)
from headrace.protocol.messages.job import StageSpec, WorkerSpec
from headrace.protocol.messages.profile import ProfileStage, ReportProfile
from headrace.protocol.messages.status import ClusterStatus, JobHistory, JobState, JobStatus
from headrace.protocol.release import get_release
from headrace.protocol.stage_tree import StageTree
from headrace.protocol.version import get_protocol_version
from headrace.table.commit.job_order import describe_opposite_tickets

# A job that its client submits again waits this long for the clients of lower tickets.
RESUBMISSION_DELAY_S = 3.0
# No worker moves for this long after a restart, when each job's share is not yet known.
RECOVERY_MOVE_DELAY_S = 5.0
# A worker that has not returned this long after a restart is recorded as lost.
RETURN_TIMEOUT_S = 15.0
# A job whose manifest or table is slow to open keeps workers from other jobs for this long.
RESERVATION_TIMEOUT_S = 5.0
# An allocation visits every worker, so a large cluster makes fewer between its changes.
MIN_ALLOCATION_INTERVAL_S = 1.0
ALLOCATION_INTERVAL_PER_WORKER_S = 0.003
# In a larger cluster, a run acts on `_PER_WORKER_EVENTS` at the next tick, not after each.
MAX_EAGER_WORKER_COUNT = 64
_PER_WORKER_EVENTS = (
    events.MessageReceived,
    events.ConnectionClosed,
    events.LeaseMeasured,
    events.PartsClaimed,
    events.OutputsCompared,
)
# Two coordinators with separate copies of `--state` must not take a table from each other for ever.
MAX_REOPEN_COUNT = 3

_OTHER_JOBS = "waiting for workers, which serve earlier jobs or jobs with a higher priority"
_RESUBMISSIONS = "waiting for clients to submit the jobs of an earlier coordinator again"
_LATER_JOB = "waiting for a later job, which has opened the table but may still be refused"
_WATCHED_TABLE = (
    "job {0} writes the same table, and never ends because it has watch_s. Stop it with "
    "`headrace cancel {0}`, run this job, and then submit the watching job again"
)


class Coordinator:
    """Runs several jobs at once. Equal sequences of events give equal sequences of commands.

    Args:
        records: The contents of `--state`. The first event resumes the unfinished jobs.
        unix_offset_s: The Unix time minus the time of events. It is only displayed.
        name: Identifies this coordinator in the history of the jobs that it resumes.
    """

    def __init__(
        self,
        start_time_s: float,
        records: Iterable[JobRecord] = (),
        *,
        unix_offset_s: float = 0.0,
        name: str = "a new coordinator",
    ) -> None:
        # Until then, a new job that follows an unfinished one does not open its table.
        self._first_open_s = start_time_s + RECOVERY_DELAY_S
        self._time_s = self._first_move_s = start_time_s
        self._outbox = Outbox()
        self._queue = JobQueue(records, self._outbox, lambda: self._time_s + unix_offset_s)
        self._open_jobs: dict[str, OpenJob] = {}
        self._registry = WorkerRegistry(self._open_jobs, self._outbox)
        self._profiles = ProfileRelay(self._outbox)
        self._next_allocation_s = start_time_s
        self._desired_workers = DesiredWorkers()
        for job in list(self._queue.unfinished_jobs.values()):
            self._first_move_s = start_time_s + RECOVERY_MOVE_DELAY_S
            job.recovery_end_s = start_time_s + RECOVERY_DELAY_S
            self._expect_reconnections(job)
            job.history.record_event("coordinator_changed", f"{name} took over the job")
            if message := find_spec_error(job.get_spec()):
                self._queue.end_job(job, "failed", message, start_time_s)
            elif job.has_started and job.can_open and not self._list_table_owners(job):
                self._open_job(job)
        self._allocate_workers()

    @property
    def is_draining(self) -> bool:
        """Whether a worker still finishes inputs that a successor's release would discard."""
        return self._registry.is_draining

    def count_workers(self) -> tuple[int, int]:
        """Return how many workers are connected, and how many have timed out unreplaced."""
        return len(self._registry.workers), self._registry.timed_out_count

    def count_lost_workers(self) -> int:
        """Return how many workers have left without draining, and are not replaced."""
        return self._registry.lost_count

    def list_ticket_holders(self) -> list[tuple[str, str]]:
        """Return the id of each unfinished job with the URI of each table that has its ticket."""
        jobs = self._queue.unfinished_jobs.values()
        return [(job.job_id, uri) for job in jobs if job.has_tickets for uri in job.table_uris]

    def handle_event(self, event: events.Event) -> list[Command]:
        """Apply `event` and return the commands for the I/O layer to execute in order."""
        self._time_s = event.time_s
        if isinstance(event, events.MessageReceived) and isinstance(event.message, RunMessage):
            affected = [self._handle_worker_message(event.connection_id, event.message)]
        else:
            self._handle_cluster_event(event)
            affected = list(self._open_jobs.values())
        is_large = len(self._registry.workers) > MAX_EAGER_WORKER_COUNT
        for open_job in () if is_large and isinstance(event, _PER_WORKER_EVENTS) else affected:
            if open_job and (run := open_job.run) and not open_job.job.result:
                if result := run.issue_due_commands(self._time_s):
                    self._stop_job(open_job.job, *result)
                elif run.must_reopen:
                    self._reopen_job(open_job.job)
        return self._outbox.take_commands()

    def get_status(self) -> ClusterStatus:
        workers = [worker.get_status() for worker in self._registry.workers.values()]
        jobs = [job.get_status(self._time_s) for job in self._queue.jobs.values()]
        counts = self._desired_workers.compute_counts(jobs, workers)
        return ClusterStatus(
            workers,
            jobs,
            desired_workers=counts,
            release=get_release(),
            protocol_version=get_protocol_version(),
        )

    def get_history(self, job_id: str) -> JobHistory | None:
        job = self._queue.jobs.get(job_id)
        return job.history.take_snapshot() if job else None

    def check_invariants(self) -> None:
        """Assert that the indexes are consistent. It visits every worker and lease."""
        workers = self._registry.workers
        connection_ids = {worker.spec.worker_id: key for key, worker in workers.items()}
        assert connection_ids == self._outbox.connection_ids
        for open_job in self._open_jobs.values():
            assert self._list_table_owners(open_job.job) == [open_job.job.job_id]
            members = {
                item.spec.worker_id for item in workers.values() if item.open_job is open_job
            }
            assert members == open_job.workers.keys()
            if open_job.run:
                open_job.run.check_invariants()

    def _handle_cluster_event(self, event: events.Event) -> None:
        match event:
            case events.MessageReceived(_, connection_id, message):
                if isinstance(message, Register):
                    self._register_worker(connection_id, message)
                elif isinstance(message, ReportIdle):
                    if worker := self._registry.workers.get(connection_id):
                        worker.idle_bytes, worker.last_message_s = message.used_bytes, self._time_s
                elif isinstance(message, ReportSurvey):
                    if worker := self._registry.workers.get(connection_id):
                        self._registry.handle_survey_report(worker, message)
                elif isinstance(message, ReportProfile):
                    self._profiles.handle_report(message)
                elif not isinstance(message, RunMessage):
                    self._handle_request(connection_id, message)
            case events.ConnectionClosed(_, connection_id):
                if not self._registry.remove_worker(connection_id, self._time_s):
                    self._queue.remove_waiters(connection_id, self._time_s)
            case events.Tick():
                self._handle_tick()
            case events.Resumed(_, pause_s):
                self._registry.record_pause(pause_s, self._time_s)
            case events.TerminationRequested():
                if event.has_other_release_installed or self._registry.has_other_release:
                    self._registry.drain_workers()
            case events.StoreUnavailable(_, message):
                self._report_outage(message)
            case events.JobSaved(_, job_id, error):
                self._queue.confirm_save(job_id, error, self._time_s)
                self._allocate_workers()
            case events.CancellationSaved(_, job_id):
                if job := self._queue.jobs.get(job_id):
                    job.save_error = None
            case _:
                if job := self._queue.unfinished_jobs.get(event.job_id):
                    self._handle_job_event(job, event)

    def _report_outage(self, message: str) -> None:
        """Tell the jobs whose table or manifest `message` names, or else all open ones."""
        jobs = [job for job in self._queue.jobs.values() if job.is_named_in(message)]
        for job in jobs or [open_job.job for open_job in self._open_jobs.values()]:
            if job.job_id in self._open_jobs or (job.spec and job.is_admitting):
                report_outage(job.history, message)

    def _handle_worker_message(self, connection_id: int, message: WorkerMessage) -> OpenJob | None:
        if (worker := self._registry.workers.get(connection_id)) is None:
            self._outbox.add_command(CloseConnection(connection_id))
            return None
        self._registry.handle_message(worker, message, self._time_s)
        return worker.open_job

    def _handle_tick(self) -> None:
        for open_job in self._open_jobs.values():
            if open_job.run:
                open_job.run.handle_tick(self._time_s)
                self._registry.readmit_workers(open_job, self._time_s)
            open_job.observer.handle_tick(self._time_s)
            is_recovering = open_job.run and open_job.run.is_recovering(self._time_s)
            if self._time_s >= open_job.return_deadline_s and not is_recovering:
                open_job.return_deadline_s = math.inf
                for worker_id in open_job.job.history.list_active_workers():
                    if worker_id not in open_job.workers:
                        absence_s = self._time_s - open_job.open_time_s
                        open_job.observer.record_absence(worker_id, absence_s)
        if self._time_s >= self._next_allocation_s:
            if self._has_job_without_workers():
                self._registry.release_deferred_workers(self._time_s)
            self._end_circular_wait()
            self._end_endless_waits()
            self._allocate_workers()
        self._queue.handle_tick(self._time_s)
        self._profiles.handle_tick()

    def _end_circular_wait(self) -> None:
        jobs = self._queue.unfinished_jobs
        if job_ids := find_circular_wait(jobs[key] for key in jobs if key not in self._open_jobs):
            *_, other, job = sorted(map(jobs.__getitem__, job_ids), key=lambda j: j.sequence_number)
            self._stop_job(job, "failed", describe_opposite_tickets(other.job_id))

    def _end_endless_waits(self) -> None:
        """Fail the jobs that wait for the table of a job with `watch_s`."""
        owners = [item.job for item in self._open_jobs.values() if item.run]
        for owner in owners:
            if owner.spec and owner.spec.watch_s and not (owner.is_cancelled or owner.result):
                for job in list(self._queue.unfinished_jobs.values()):
                    is_waiting = job is not owner and job.spec and job.can_open
                    if is_waiting and {*job.table_uris} & {*owner.table_uris}:
                        self._stop_job(job, "failed", _WATCHED_TABLE.format(owner.job_id))

    def _has_job_without_workers(self) -> bool:
        """Return whether a job could use the workers that wait for another job to open."""
        opening_jobs = (item.job for item in self._open_jobs.values() if not item.run)
        opening_uris = {uri for job in opening_jobs for uri in job.table_uris}
        jobs = self._queue.unfinished_jobs.values()
        return bool(opening_uris) and any(opening_uris.isdisjoint(job.table_uris) for job in jobs)

    def _handle_job_event(self, job: Job, event: events.JobEvent) -> None:
        match event:
            case events.OperationFailed():
                if job.result:
                    return
                if event.has_retyped_column:
                    job.retype_counts[event.table_index] += 1
                    job.history.record_event("table_changed", event.message)
                    self._reopen_job(job)
                elif event.is_table_busy:
                    job.history.record_event("table_changed", _LATER_JOB)
                    self._reopen_job(job, is_table_busy=True)
                elif event.is_fenced_by_same_job and job.reopen_count < MAX_REOPEN_COUNT:
                    job.reopen_count += 1
                    text = "a previous coordinator opened the table"
                    job.history.record_event("coordinator_changed", text)
                    self._reopen_job(job)
                else:
                    self._stop_job(job, "failed", event.message)
            case events.JobAdmitted():
                if event.follows_unfinished_job and not job.has_started:
                    delayed_s = job.recovery_end_s + RESUBMISSION_DELAY_S
                    job.earliest_open_s = delayed_s if job.is_recovered else self._first_open_s
                self._queue.admit_job(job, event.admission, self._time_s)
                self._allocate_workers()
            case events.ResultFound():
                job.status, job.fill_status = replace(event.status, state=job.status.state), None
                self._end_job(job, event.status.state, event.status.message)
            case events.RunAborted():
                self._finish_abort(job, event)
            case events.RunOpened():
                self._start_run(self._open_jobs[job.job_id], event.snapshots)
            case events.ManifestExtended():
                self._get_run(job).extend_manifest(event.extensions, self._time_s)
            case events.SourcePolled():
                self._get_run(job).handle_poll(event.result, self._time_s)
            case (
                events.AuditFinished()
                | events.CommitFinished()
                | events.SampleSelected()
                | events.OutputsCompared()
                | events.VerdictApplied()
            ):
                self._get_run(job).tables[event.table_index].handle_event(event)
            case events.PartsClaimed():
                self._get_run(job).tables.add_parts(event.parts)
            case events.LeaseMeasured():
                self._get_run(job).scheduler.set_record_size(event.record_bytes)
            case events.RewritesRequested():
                self._get_run(job).rewrites.set_tasks(event.tasks, event.table_index)
            case events.RunFinished():
                job.status = replace(job.status, unknown_input_ids=event.unknown_input_ids)
                self._end_job(job, "succeeded", event.message)
            case _:
                assert_never(event)

    def _get_run(self, job: Job) -> Run:
        run = self._open_jobs[job.job_id].run
        assert run is not None
        return run

    def _handle_request(self, connection_id: int, request: requests.Request) -> None:
        reply: requests.Reply | None = None
        if isinstance(request, requests.GetCluster):
            reply = self.get_status()
        elif isinstance(request, requests.SubmitJob):
            if message := find_spec_error(request.spec):
                reply = requests.RequestRefused(message)
            else:
                self._submit_job(connection_id, request)
        elif (job := self._queue.jobs.get(request.job_id)) is None:
            reply = requests.UnknownJob(request.job_id)
        elif isinstance(request, requests.GetHistory):
            reply = job.history.take_snapshot()
        elif isinstance(request, ProfileStage):
            open_job = self._open_jobs.get(job.job_id)
            self._profiles.start_profile(connection_id, request, job, open_job)
        elif isinstance(request, requests.GetJob):
            waiter = Waiter(connection_id, self._time_s + request.wait_s, request.log_index)
            self._queue.add_waiter(job, waiter, self._time_s)
        else:
            self._cancel_job(connection_id, job)
        if reply is not None:
            self._outbox.add_command(SendMessage(connection_id, reply))

    def _submit_job(self, connection_id: int, request: requests.SubmitJob) -> None:
        job = self._queue.submit_job(request, self._time_s)
        waiter = Waiter(connection_id, self._time_s + NOTICE_DELAY_S, is_submission=True)
        self._queue.add_waiter(job, waiter, self._time_s)

    def _cancel_job(self, connection_id: int, job: Job) -> None:
        self._queue.add_waiter(job, Waiter(connection_id), self._time_s)
        if (open_job := self._open_jobs.get(job.job_id)) and open_job.run:
            job.is_cancelled = True
            open_job.run.request_stop("cancelled", "", self._time_s)
        elif not job.status.has_ended:
            self._stop_job(job, "cancelled", "")

    def _register_worker(self, connection_id: int, registration: Register) -> None:
        worker = self._registry.register_worker(connection_id, registration, self._time_s)
        if len(self._queue.unfinished_jobs) > 1:
            self._next_allocation_s = self._time_s  # One tick serves a thousand registrations.
        elif worker.is_available:
            self._assign_unused_worker(worker)

    def _open_job(self, job: Job) -> OpenJob:
        open_job = self._open_jobs[job.job_id] = OpenJob(
            job, RunObserver(job.history), self._time_s
        )
        job.find_spare_budget = partial(self._registry.find_spare_budget, job.job_id)
        job.electorate = Electorate(
            lambda stage: self._registry.count_outside_voters(job.job_id, stage, self._time_s),
            self._registry.is_excluded,
        )
        self._queue.start_job(job)
        assert job.admission is not None
        self._outbox.add_command(
            OpenRun(job.job_id, job.get_spec(), job.admission, job.is_recovered)
        )
        return open_job

    def _start_run(self, open_job: OpenJob, snapshots: list[events.RunSnapshot]) -> None:
        job = open_job.job
        recovery_end_s = job.recovery_end_s if job.is_recovered else self._time_s
        open_job.run = Run(job, snapshots, self._outbox, self._time_s, recovery_end_s)
        open_job.return_deadline_s = self._time_s + RETURN_TIMEOUT_S
        job.set_state("running")
        job.fill_status = partial(_fill_status, open_job)
        for index, snapshot in enumerate(snapshots):
            job.epochs[index] = 0 if job.get_spec().maintenance else snapshot.epoch
            for notice in snapshot.notices:
                job.history.record_event("table_changed", name_table(job.get_spec(), index, notice))
        self._registry.start_run(open_job, self._time_s)
        self._allocate_workers()

    def _reopen_job(self, job: Job, *, is_table_busy: bool = False) -> None:
        if job.is_cancelled:
            self._stop_job(job, "cancelled", "")
            return
        open_job = self._open_jobs.pop(job.job_id)
        self._registry.disconnect_workers(open_job)
        self._registry.expect_reconnections(open_job.workers, self._time_s + RETURN_TIMEOUT_S)
        self._outbox.add_command(CloseRun(job.job_id))
        job.is_recovered, job.recovery_end_s = True, self._time_s + RECOVERY_DELAY_S
        job.keep_progress(self._time_s)
        job.fill_status, job.epochs = None, {}
        if is_table_busy:
            job.set_state("queued")
            self._queue.request_admission(job)
            self._allocate_workers()
        else:
            self._open_job(job)

    def _expect_reconnections(self, job: Job) -> None:
        """Count the workers that the job had under the previous coordinator as voters."""
        records = job.history.take_snapshot().workers
        worker_ids = [item.worker_id for item in records if item.state in ("active", "excluded")]
        self._registry.expect_reconnections(worker_ids, self._time_s + RETURN_TIMEOUT_S)

    def _stop_job(self, job: Job, state: JobState, message: str) -> None:
        """End a job that has not succeeded, once its tables no longer change."""
        open_job = self._open_jobs.get(job.job_id)
        if not (job.is_recovered or (open_job and open_job.run)):
            self._end_job(job, state, message)
        elif job.result is None:
            job.result, command = (state, message), AbortRun(job.job_id)
            if job.is_recovered and state == "cancelled":
                command = AbortRun(job.job_id, job.table_uris, job.list_epochs())
            elif job.is_recovered and not (open_job and open_job.run):
                # A failure fences nobody, because the job may go on under a successor.
                command = AbortRun(job.job_id, job.table_uris)
            self._outbox.add_command(command)

    def _finish_abort(self, job: Job, event: events.RunAborted) -> None:
        assert job.result is not None
        state, message = job.result
        job.epochs |= event.epochs
        if event.totals:
            open_job = self._open_jobs.get(job.job_id)
            job.fill_status = partial(_fill_final_status, open_job, event.totals)
        self._end_job(job, state, event.message if state == "cancelled" else message)

    def _end_job(self, job: Job, state: JobState, message: str) -> None:
        self._queue.end_job(job, state, message, self._time_s)
        if open_job := self._open_jobs.pop(job.job_id, None):
            self._outbox.add_command(CloseRun(job.job_id))
            self._registry.release_workers(open_job)
            self._registry.resolve_registrations(self._time_s)
        self._allocate_workers()

    def _list_table_owners(self, job: Job) -> list[str]:
        """Return the open jobs that write a table of `job`. Opening a second would fence one."""
        uris = set(job.table_uris)
        return [key for key, item in self._open_jobs.items() if uris & {*item.job.table_uris}]

    def _allocate_workers(self) -> None:
        """Open the jobs that get a worker, and move workers to the jobs that they are due to."""
        interval_s = ALLOCATION_INTERVAL_PER_WORKER_S * len(self._registry.workers)
        self._next_allocation_s = self._time_s + max(interval_s, MIN_ALLOCATION_INTERVAL_S)
        if not self._queue.unfinished_jobs:
            return
        offers = self._registry.list_offers()
        if not (jobs := self._select_jobs(offers)):
            return
        specs = [offer.spec for offer in offers]
        demands = [self._describe_demand(job, specs) for job in jobs]
        self._desired_workers.set_demands(demands)
        allocation, default_id = self._compute_allocation(jobs, demands, offers)
        fair_allocation, allocation = allocation, self._borrow_voters(jobs, offers, allocation)
        served_ids = {item.job_id for item in demands if not item.max_worker_count}
        served_ids.update(allocation.values())
        if not served_ids and not self._open_jobs:
            # It may have nothing to do. Otherwise its run reports what it lacks.
            served_ids.add(max(demands, key=lambda item: item.priority).job_id)
        opened_ids = served_ids - self._open_jobs.keys()
        allocated_ids = set(allocation.values())
        first = max(jobs, key=lambda job: (job.job_id in allocated_ids, job.effective_priority))
        for job in jobs:
            job.is_first = job is first
            if job.job_id in opened_ids:
                self._open_job(job)
            if job.job_id in served_ids:
                job.wait_reason = ""

        for worker in self._registry.workers.values():
            if not worker.is_available:
                continue
            if (job_id := allocation.get(worker.spec.worker_id, default_id)) is None:
                self._assign_unused_worker(worker)
                continue
            open_job = self._open_jobs[job_id]
            # A job that is still starting may turn out to have no inputs, or to be refused.
            if open_job.run:
                is_due = worker.run is None or self._time_s >= self._first_move_s
            else:
                is_due = worker.open_job is None and job_id in opened_ids
            if is_due:
                is_loan = fair_allocation.get(worker.spec.worker_id, job_id) != job_id
                lender = None if worker.is_moving else worker.open_job
                if is_loan and lender and lender is not open_job:
                    lender.job.record_loan(self._time_s)
                self._registry.assign_worker(worker, open_job, self._time_s)

    def _select_jobs(self, offers: list[WorkerOffer]) -> list[Job]:
        """Return the jobs that are next in all their tables, and note why each would wait."""
        jobs = [job for job in self._queue.unfinished_jobs.values() if job.admission]
        for job in jobs:
            has_offer = any(job.job_id not in offer.excluded_job_ids for offer in offers)
            job.wait_reason = _OTHER_JOBS if has_offer and len(jobs) > 1 else ""
            if self._time_s < job.earliest_open_s:
                job.wait_reason = _RESUBMISSIONS
            elif job.is_admitting and job.has_started:
                job.wait_reason = _LATER_JOB
            for stage in self._list_needed_stages(job) if offers else ():
                if not any(offer.spec.can_run(stage) for offer in offers):
                    job.wait_reason = describe_unserved_stage(stage)
                    break

        # If the next job opened the table now, a successor would resume the ended one and fail it.
        ending_uris = self._queue.ending_table_uris
        owner_ids = {uri: job_id for job_id, uris in ending_uris.items() for uri in uris}
        for job_id, open_job in self._open_jobs.items():
            owner_ids |= dict.fromkeys(open_job.job.table_uris, job_id)
        queues = build_table_queues(jobs)
        owner_ids = {uri: queue[0].job_id for uri, queue in queues.items()} | owner_ids
        owners = []
        for job in jobs:
            if other_ids := [
                owner_ids[uri] for uri in job.table_uris if owner_ids[uri] != job.job_id
            ]:
                job.wait_reason = f"waiting for job {other_ids[0]}, which writes the same table"
            elif job.can_open and self._time_s >= job.earliest_open_s:
                waiting_jobs = (item for uri in job.table_uris for item in queues[uri])
                job.effective_priority = max(item.status.priority for item in waiting_jobs)
                owners.append(job)
        return owners

    def _list_needed_stages(self, job: Job) -> list[StageSpec]:
        """Until a job's tables are open, any of them may turn out to need no worker."""
        if (open_job := self._open_jobs.get(job.job_id)) and open_job.run:
            return open_job.run.needed_stages
        tree = StageTree(stages := job.get_spec().stages)
        return [item for i, item in enumerate(stages) if tree.get_table_mask(i) == tree.table_mask]

    def _compute_allocation(
        self, jobs: list[Job], demands: list[JobDemand], offers: list[WorkerOffer]
    ) -> tuple[dict[str, str], str | None]:
        """Return the job id for each allocated worker, and that for the others, if any.

        Jobs that wait for each other's larger workers get them in turn, or none would end. They
        all yield to the first one that can then run.
        """
        demands = self._demote_demands([item for item in demands if item.max_worker_count])
        runs = self._list_oversize_runs(jobs)
        waiting_ids = {job_id for job_id, run in runs.items() if run.awaits_larger_worker}
        fallback = None
        for job_id, run in runs.items() if waiting_ids else ():
            yielding_ids = waiting_ids - {job_id}
            others = [item for item in demands if item.job_id not in yielding_ids]
            allocation = allocate_workers(others, offers)
            if job_id not in allocation.values():
                continue
            if job_id not in waiting_ids:
                return allocation, None
            # The allocation treats similar budgets alike, so it may leave the larger worker unused.
            if any(
                allocation.get(offer.spec.worker_id, job_id) == job_id
                and job_id not in offer.excluded_job_ids
                and run.is_awaited_worker(offer.spec)
                for offer in offers
            ):
                return allocation, job_id
            # Another job gets the larger worker. It must run, to end and release that worker.
            fallback = fallback or allocation
        return fallback or allocate_workers(demands, offers), None

    def _demote_demands(self, demands: list[JobDemand]) -> list[JobDemand]:
        """A job that only probes a stage, which may never work, follows all others."""
        runs = {job_id: item.run for job_id, item in self._open_jobs.items() if item.run}
        job_ids = {job_id for job_id, run in runs.items() if run.may_yield_workers(self._time_s)}
        priority = min((item.priority for item in demands), default=0)
        return [item for item in demands if item.job_id not in job_ids] + [
            dataclasses.replace(item, priority=priority)
            for item in demands
            if item.job_id in job_ids
        ]

    def _borrow_voters(
        self, jobs: list[Job], offers: list[WorkerOffer], allocation: dict[str, str]
    ) -> dict[str, str]:
        """A job takes no voter of an earlier one, so the first of them always finishes its vote."""
        recovering_ids = {job.job_id for job in jobs if self._is_recovering_from_loan(job)}
        served_ids = set(allocation.values())
        # A job that has lent since its last commit borrows first, or others could starve it.
        for job in sorted(jobs, key=lambda job: (-job.effective_priority, not job.loan_count)):
            run = open_job.run if (open_job := self._open_jobs.get(job.job_id)) else None
            if run is None or not (counts := run.count_missing_voters()):
                continue
            if not (run.has_disagreement or job.job_id in served_ids):
                continue  # Other jobs are due all its workers.
            excluded_ids = set() if run.has_disagreement else recovering_ids - {job.job_id}
            usable = [offer for offer in offers if offer.job_id not in excluded_ids]
            voter_ids = select_voters(job.job_id, job.get_spec().stages, counts, usable, allocation)
            allocation = allocation | dict.fromkeys(voter_ids, job.job_id)
            offers = [offer for offer in offers if offer.spec.worker_id not in voter_ids]
        return allocation

    def _is_recovering_from_loan(self, job: Job) -> bool:
        """A returned worker must commit before the next loan, or a series of those starves it.

        A job that lacks a voter itself cannot commit, so it always lends.
        """
        if job.loan_commit_count is None:
            return False
        open_job = self._open_jobs.get(job.job_id)
        workers = open_job.workers.values() if open_job else ()
        if not any(item.is_moving for item in workers):
            count = job.get_status(self._time_s).committed_count
            if count > job.loan_commit_count:
                job.loan_commit_count, job.loan_count = None, 0
                return False
            job.loan_commit_count = count
        counts = open_job.run.count_missing_voters() if open_job and open_job.run else {}
        return self._time_s < job.next_loan_s and not any(counts.values())

    def _list_oversize_runs(self, jobs: list[Job]) -> dict[str, Run]:
        """Return the runs whose remaining inputs are all oversized, by job id and precedence."""
        ordered = sorted(jobs, key=lambda job: -job.effective_priority)
        open_jobs = filter(None, (self._open_jobs.get(job.job_id) for job in ordered))
        return {
            item.job.job_id: item.run
            for item in open_jobs
            if item.run and item.run.has_only_oversized_inputs
        }

    def _describe_demand(self, job: Job, specs: list[WorkerSpec]) -> JobDemand:
        open_job = self._open_jobs.get(job.job_id)
        priority: float = job.effective_priority
        limit = math.inf
        if open_job and open_job.run:
            if open_job.run.has_stage_with_only_differing_workers(specs):
                priority = -math.inf
            work_count = open_job.run.count_pending_work()
            # One worker more than inputs, for the copy of an input that hangs.
            # A watching job's few inputs would make that worker move and load models each time.
            spare_count = 0 if job.get_spec().watch_s else 1
            limit = (
                min(work_count + spare_count, open_job.run.worker_limit.max_worker_count)
                if work_count
                else 0
            )
        elif open_job and self._time_s > open_job.open_time_s + RESERVATION_TIMEOUT_S:
            limit = 0
        return JobDemand(job.job_id, self._list_needed_stages(job), priority, limit)

    def _assign_unused_worker(self, worker: Worker) -> None:
        """A worker that no job needs joins a running one, which may use it or report it."""
        if worker.open_job is None:
            for open_job in self._open_jobs.values():
                if open_job.run:
                    self._registry.assign_worker(worker, open_job, self._time_s)
                    return


def _fill_status(open_job: OpenJob, status: JobStatus, time_s: float) -> JobStatus:
    assert open_job.run is not None
    return replace(open_job.run.fill_status(status, time_s), worker_count=len(open_job.workers))


def _fill_final_status(
    open_job: OpenJob | None,
    totals: dict[int, tuple[int, int, int]],
    status: JobStatus,
    time_s: float,
) -> JobStatus:
    """Count the commits that no run was told of: an aborted one, or those before a restart."""
    if open_job and open_job.run:
        status = _fill_status(open_job, status, time_s)
    return apply_totals(status, totals)
