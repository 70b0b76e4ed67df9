"""The coordinator's state machine: events in, commands out, no I/O and no clock."""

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
from headrace.coordinator.observer import RunObserver, report_outage
from headrace.coordinator.run import Run
from headrace.coordinator.scheduling.allocation import JobDemand, WorkerOffer, allocate_workers
from headrace.coordinator.scheduling.electorate import Electorate, borrow_voters
from headrace.coordinator.scheduling.jobs import (
    NOTICE_DELAY_S,
    Job,
    JobQueue,
    Waiter,
    find_spec_error,
)
from headrace.coordinator.scheduling.membership import describe_unserved_stage
from headrace.coordinator.worker_registry import OpenJob, Worker, WorkerRegistry
from headrace.protocol.messages import requests
from headrace.protocol.messages.control import (
    Heartbeat,
    Register,
    ReportIdle,
    RunMessage,
    WorkerMessage,
)
from headrace.protocol.messages.status import ClusterStatus, JobHistory, JobState, JobStatus

# After a restart, workers get this long to report their leases before any input is leased.
RECOVERY_DELAY_S = 1.5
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
# In a larger cluster, a run acts on its heartbeats at the next tick or request, not after each.
MAX_EAGER_WORKER_COUNT = 64
# Two coordinators with separate copies of `--state` must not take a table from each other for ever.
MAX_REOPEN_COUNT = 3

_OTHER_JOBS = "waiting for workers, which serve earlier jobs or jobs with a higher priority"
_RESUBMISSIONS = "waiting for clients to submit the jobs of an earlier coordinator again"
_LATER_JOB = "waiting for a later job, which has opened the table but may still be refused"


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
        self._next_allocation_s = start_time_s
        for job in list(self._queue.unfinished_jobs.values()):
            self._first_move_s = start_time_s + RECOVERY_MOVE_DELAY_S
            job.recovery_end_s = start_time_s + RECOVERY_DELAY_S
            self._expect_reconnections(job)
            job.history.record_event("coordinator_changed", f"{name} took over the job")
            if message := find_spec_error(job.get_spec()):
                self._queue.end_job(job, "failed", message, start_time_s)
            elif job.has_started and job.can_open and not self._find_table_owner(job):
                self._open_job(job)
        self._allocate_workers()

    def count_workers(self) -> tuple[int, int]:
        """Return how many workers are connected, and how many have timed out unreplaced."""
        return len(self._registry.workers), self._registry.timed_out_count

    def count_lost_workers(self) -> int:
        """Return how many workers have left without draining, and are not replaced."""
        return self._registry.lost_count

    def list_ticket_holders(self) -> list[tuple[str, str]]:
        """Return the id and the table URI of each unfinished job that has a ticket."""
        jobs = self._queue.unfinished_jobs.values()
        return [(job.job_id, job.table_uri) for job in jobs if job.ticket]

    def handle_event(self, event: events.Event) -> list[Command]:
        """Apply `event` and return the commands for the I/O layer to execute in order."""
        self._time_s = event.time_s
        if isinstance(event, events.MessageReceived) and isinstance(event.message, RunMessage):
            affected = [self._handle_worker_message(event.connection_id, event.message)]
            is_large = len(self._registry.workers) > MAX_EAGER_WORKER_COUNT
            if is_large and isinstance(event.message, Heartbeat):
                affected = []
        else:
            self._handle_cluster_event(event)
            affected = list(self._open_jobs.values())
        for open_job in affected:
            if open_job and (run := open_job.run) and not open_job.job.result:
                if result := run.issue_due_commands(self._time_s):
                    self._stop_job(open_job.job, *result)
                elif run.replay.has_invalidated_table:
                    self._reopen_job(open_job.job)
        return self._outbox.take_commands()

    def get_status(self) -> ClusterStatus:
        workers = [worker.get_status() for worker in self._registry.workers.values()]
        jobs = [job.get_status(self._time_s) for job in self._queue.jobs.values()]
        return ClusterStatus(workers, jobs)

    def get_history(self, job_id: str) -> JobHistory | None:
        job = self._queue.jobs.get(job_id)
        return job.history.take_snapshot() if job else None

    def check_invariants(self) -> None:
        """Assert that the indexes are consistent. It visits every worker and lease."""
        workers = self._registry.workers
        connection_ids = {worker.spec.worker_id: key for key, worker in workers.items()}
        assert connection_ids == self._outbox.connection_ids
        for open_job in self._open_jobs.values():
            assert self._find_table_owner(open_job.job) is open_job.job
            members = {
                item.spec.worker_id for item in workers.values() if item.open_job is open_job
            }
            assert members == open_job.workers.keys()
            if open_job.run:
                open_job.run.leases.check_invariants()

    def _handle_cluster_event(self, event: events.Event) -> None:
        match event:
            case events.MessageReceived(_, connection_id, message):
                if isinstance(message, Register):
                    self._register_worker(connection_id, message)
                elif isinstance(message, ReportIdle):
                    if worker := self._registry.workers.get(connection_id):
                        worker.idle_bytes, worker.last_message_s = message.used_bytes, self._time_s
                elif not isinstance(message, RunMessage):
                    self._handle_request(connection_id, message)
            case events.ConnectionClosed(_, connection_id):
                if not self._registry.remove_worker(connection_id, self._time_s):
                    self._queue.remove_waiters(connection_id, self._time_s)
            case events.Tick():
                self._handle_tick()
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
            if self._time_s >= open_job.return_deadline_s:
                open_job.return_deadline_s = math.inf
                for worker_id in open_job.job.history.list_active_workers():
                    if worker_id not in open_job.workers:
                        absence_s = self._time_s - open_job.open_time_s
                        open_job.observer.record_absence(worker_id, absence_s)
        if self._time_s >= self._next_allocation_s:
            if self._has_job_without_workers():
                self._registry.release_deferred_workers(self._time_s)
            self._allocate_workers()
        self._queue.handle_tick(self._time_s)

    def _has_job_without_workers(self) -> bool:
        """Return whether a job could use the workers that wait for another job to open."""
        opening_uris = {item.job.table_uri for item in self._open_jobs.values() if not item.run}
        jobs = self._queue.unfinished_jobs.values()
        return bool(opening_uris) and any(job.table_uri not in opening_uris for job in jobs)

    def _handle_job_event(self, job: Job, event: events.JobEvent) -> None:
        match event:
            case events.OperationFailed():
                if job.result:
                    return
                if event.has_retyped_column:
                    job.retype_count += 1
                    job.history.record_event("table_changed", event.message)
                    self._reopen_job(job)
                elif event.is_table_busy:
                    job.history.record_event("table_changed", _LATER_JOB)
                    self._reopen_job(job, is_table_busy=True)
                elif event.is_fenced_by_same_job and job.reopen_count < MAX_REOPEN_COUNT:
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
                self._start_run(self._open_jobs[job.job_id], event.snapshot)
            case events.AuditFinished():
                self._get_run(job).finish_audit(event.duplicates)
            case events.ManifestExtended():
                self._get_run(job).extend_manifest(event.extension, self._time_s)
            case events.SampleSelected() | events.OutputsCompared() | events.VerdictApplied():
                self._get_run(job).handle_replay_event(event)
            case events.LeaseMeasured():
                self._get_run(job).scheduler.set_record_size(event.record_bytes)
            case events.RewritesRequested():
                self._get_run(job).rewrites.set_tasks(event.tasks)
            case events.CommitFinished():
                self._get_run(job).finish_commit(event.errors)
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
        self._outbox.add_command(OpenRun(job.job_id, job.get_spec(), job.admission))
        return open_job

    def _start_run(self, open_job: OpenJob, snapshot: events.RunSnapshot) -> None:
        job = open_job.job
        recovery_end_s = job.recovery_end_s if job.is_recovered else self._time_s
        open_job.run = Run(job, snapshot, self._outbox, self._time_s, recovery_end_s)
        open_job.return_deadline_s = self._time_s + RETURN_TIMEOUT_S
        job.set_state("running")
        job.epoch = 0 if job.get_spec().maintenance else snapshot.epoch
        job.fill_status = partial(_fill_status, open_job)
        for notice in snapshot.notices:
            job.history.record_event("table_changed", notice)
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
        if is_table_busy and job.fill_status:
            job.status = replace(job.fill_status(job.status, self._time_s), worker_count=0)
        job.fill_status, job.epoch = None, 0
        if is_table_busy:
            job.set_state("queued")
            self._queue.request_admission(job)
            self._allocate_workers()
        else:
            job.reopen_count += 1
            self._open_job(job)

    def _expect_reconnections(self, job: Job) -> None:
        """Count the workers that the job had under the previous coordinator as voters."""
        records = job.history.take_snapshot().workers
        worker_ids = [item.worker_id for item in records if item.state in ("active", "excluded")]
        self._registry.expect_reconnections(worker_ids, self._time_s + RETURN_TIMEOUT_S)

    def _stop_job(self, job: Job, state: JobState, message: str) -> None:
        """End a job that has not succeeded, once its table no longer changes."""
        open_job = self._open_jobs.get(job.job_id)
        if not (job.is_recovered or (open_job and open_job.run)):
            self._end_job(job, state, message)
        elif job.result is None:
            job.result, command = (state, message), AbortRun(job.job_id)
            if job.is_recovered and state == "cancelled":
                command = AbortRun(job.job_id, job.table_uri, job.epoch)
            elif job.is_recovered and not (open_job and open_job.run):
                # A failure fences nobody, because the job may go on under a successor.
                command = AbortRun(job.job_id, job.table_uri)
            self._outbox.add_command(command)

    def _finish_abort(self, job: Job, event: events.RunAborted) -> None:
        assert job.result is not None
        (state, message), job.epoch = job.result, max(job.epoch, event.epoch)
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

    def _find_table_owner(self, job: Job) -> Job | None:
        """Return the open job that writes the table of `job`. Opening a second would fence it."""
        jobs = (open_job.job for open_job in self._open_jobs.values())
        return next((item for item in jobs if item.table_uri == job.table_uri), None)

    def _allocate_workers(self) -> None:
        """Open the jobs that get a worker, and move workers to the jobs that they are due to."""
        interval_s = ALLOCATION_INTERVAL_PER_WORKER_S * len(self._registry.workers)
        self._next_allocation_s = self._time_s + max(interval_s, MIN_ALLOCATION_INTERVAL_S)
        if not self._queue.unfinished_jobs:
            return
        offers = self._registry.list_offers()
        if not (jobs := self._select_jobs(offers)):
            return
        demands = list(map(self._describe_demand, jobs))
        allocation, default_id = self._compute_allocation(jobs, demands, offers)
        allocation = self._borrow_voters(jobs, offers, allocation)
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
                self._registry.assign_worker(worker, open_job, self._time_s)

    def _select_jobs(self, offers: list[WorkerOffer]) -> list[Job]:
        """Return the next job of each table, and note for each job why it would get no worker."""
        jobs = [job for job in self._queue.unfinished_jobs.values() if job.admission]
        for job in jobs:
            has_offer = any(job.job_id not in offer.excluded_job_ids for offer in offers)
            job.wait_reason = _OTHER_JOBS if has_offer and len(jobs) > 1 else ""
            if self._time_s < job.earliest_open_s:
                job.wait_reason = _RESUBMISSIONS
            elif job.is_admitting and job.has_started:
                job.wait_reason = _LATER_JOB
            for stage in job.get_spec().stages if offers else ():
                if not any(offer.spec.can_run(stage) for offer in offers):
                    job.wait_reason = describe_unserved_stage(stage)
                    break

        # If the next job opened the table now, a successor would resume the ended one and fail it.
        owner_ids = {uri: job_id for job_id, uri in self._queue.ending_table_uris.items()}
        owner_ids |= {item.job.table_uri: job_id for job_id, item in self._open_jobs.items()}
        priorities: dict[str, int] = {}
        for job in sorted(jobs, key=lambda job: (not job.has_started, job.ticket)):
            if (owner_id := owner_ids.setdefault(job.table_uri, job.job_id)) != job.job_id:
                job.wait_reason = f"waiting for job {owner_id}, which writes the same table"
            priority = job.status.priority
            priorities[job.table_uri] = max(priorities.get(job.table_uri, priority), priority)
        owners = [job for job in jobs if owner_ids[job.table_uri] == job.job_id and job.can_open]
        owners = [job for job in owners if self._time_s >= job.earliest_open_s]
        for job in owners:
            job.effective_priority = priorities[job.table_uri]
        return owners

    def _compute_allocation(
        self, jobs: list[Job], demands: list[JobDemand], offers: list[WorkerOffer]
    ) -> tuple[dict[str, str], str | None]:
        """Return the job id for each allocated worker, and that for the others, if any.

        Jobs that wait for each other's larger workers get them in turn, or none would end. They
        all yield to the first one that can then run.
        """
        demands = [item for item in demands if item.max_worker_count]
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

    def _borrow_voters(
        self, jobs: list[Job], offers: list[WorkerOffer], allocation: dict[str, str]
    ) -> dict[str, str]:
        """Only one job borrows at a time, because two majorities overlap."""
        for job in sorted(jobs, key=lambda job: -job.effective_priority):
            open_job = self._open_jobs.get(job.job_id)
            if open_job and open_job.run and (counts := open_job.run.count_missing_voters()):
                return borrow_voters(job.job_id, job.get_spec().stages, counts, offers, allocation)
        return allocation

    def _list_oversize_runs(self, jobs: list[Job]) -> dict[str, Run]:
        """Return the runs whose remaining inputs are all oversized, by job id and precedence."""
        ordered = sorted(jobs, key=lambda job: -job.effective_priority)
        open_jobs = filter(None, (self._open_jobs.get(job.job_id) for job in ordered))
        return {
            item.job.job_id: item.run
            for item in open_jobs
            if item.run and item.run.has_only_oversized_inputs
        }

    def _describe_demand(self, job: Job) -> JobDemand:
        open_job, spec = self._open_jobs.get(job.job_id), job.get_spec()
        limit = math.inf
        if open_job and open_job.run:
            work_count = open_job.run.count_pending_work()
            # One worker more than inputs, for the copy of an input that hangs.
            limit = (
                min(work_count + 1, open_job.run.worker_limit.max_worker_count) if work_count else 0
            )
        elif open_job and self._time_s > open_job.open_time_s + RESERVATION_TIMEOUT_S:
            limit = 0
        return JobDemand(job.job_id, spec.stages, job.effective_priority, limit)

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
    open_job: OpenJob | None, totals: tuple[int, int, int], status: JobStatus, time_s: float
) -> JobStatus:
    """Count the commits that no run was told of: an aborted one, or those before a restart."""
    if open_job and open_job.run:
        status = _fill_status(open_job, status, time_s)
    committed_count, error_count, row_count = totals
    added_count = committed_count + error_count - status.committed_count - status.error_count
    return replace(
        status,
        committed_count=committed_count,
        error_count=error_count,
        row_count=row_count,
        remaining_count=max(status.remaining_count - added_count, 0),
    )
