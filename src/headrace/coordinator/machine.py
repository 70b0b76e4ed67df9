"""The coordinator's state machine: events in, commands out, no I/O and no clock."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import assert_never

from pyroaring import BitMap

from headrace.coordinator import events
from headrace.coordinator.commands import (
    CloseConnection,
    CloseRun,
    Command,
    JobRecord,
    OpenRun,
    Outbox,
    SendMessage,
)
from headrace.coordinator.run import Run
from headrace.coordinator.scheduling.jobs import Job, JobQueue, Waiter, find_spec_error
from headrace.protocol import requests
from headrace.protocol.control import (
    Heartbeat,
    Register,
    ReportIdle,
    RunMessage,
    StartRun,
    StopRun,
    WorkerMessage,
)
from headrace.protocol.job import JobSpec, WorkerSpec
from headrace.protocol.status import ClusterStatus, JobState, WorkerStatus

# After a restart, workers get this long to report their leases before any input is leased.
RECOVERY_DELAY_S = 1.5
# A connection that closes after this long without a message has timed out, not been reset.
SILENCE_THRESHOLD_S = 3.0


@dataclass(slots=True)
class _Worker:
    spec: WorkerSpec
    last_message_s: float
    # What the worker sent while a job was starting, when the id of its run was not yet known.
    deferred_registration: Register | None = None
    deferred_messages: list[WorkerMessage] = field(default_factory=list)
    idle_bytes: int = 0
    provisional_job_id: str | None = None


class Coordinator:
    """Runs jobs one at a time. Equal sequences of events give equal sequences of commands.

    `records` are the contents of `--state`. The first event starts the oldest unfinished job.
    """

    def __init__(self, start_time_s: float, records: Iterable[JobRecord] = ()) -> None:
        self._time_s = start_time_s
        self._recovery_end_s = start_time_s + RECOVERY_DELAY_S
        self._outbox = Outbox()
        self._queue = JobQueue(records, self._outbox)
        self._workers: dict[int, _Worker] = {}
        self._active_job: Job | None = None
        self._run: Run | None = None
        self._start_next_job()

    def handle_event(self, event: events.Event) -> list[Command]:
        """Apply `event` and return the commands for the I/O layer to execute in order."""
        self._time_s = event.time_s
        match event:
            case events.MessageReceived(_, connection_id, message):
                if isinstance(message, RunMessage):
                    self._handle_worker_message(connection_id, message)
                elif isinstance(message, Register):
                    self._register_worker(connection_id, message)
                elif isinstance(message, ReportIdle):
                    if worker := self._workers.get(connection_id):
                        worker.idle_bytes = message.used_bytes
                else:
                    self._handle_request(connection_id, message)
            case events.ConnectionClosed(_, connection_id):
                self._remove_connection(connection_id)
            case events.Tick():
                self._handle_tick()
            case _:
                job = self._queue.jobs.get(event.job_id)
                if job is not None and not job.status.has_ended:
                    self._handle_job_event(job, event)
        if self._active_job and self._run and (result := self._run.advance(self._time_s)):
            self._end_job(self._active_job, *result)
        return self._outbox.take_commands()

    def get_status(self) -> ClusterStatus:
        workers = [
            self._run.get_worker_status(worker.spec)
            if self._run
            else WorkerStatus(
                spec=worker.spec,
                used_bytes=worker.idle_bytes,
                peak_bytes=worker.idle_bytes,
                leased_count=0,
            )
            for worker in self._workers.values()
        ]
        jobs = [job.get_status(self._time_s) for job in self._queue.jobs.values()]
        return ClusterStatus(workers, jobs)

    def check_invariants(self) -> None:
        """Assert that the indexes are consistent. It visits every worker and lease."""
        connection_ids = {worker.spec.worker_id: key for key, worker in self._workers.items()}
        assert connection_ids == self._outbox.connection_ids
        if self._run:
            self._run.leases.check_invariants()

    def _handle_tick(self) -> None:
        if self._run:
            self._run.handle_tick(self._time_s)
        for job in self._queue.jobs.values():
            self._queue.answer_waiters(job, self._time_s)

    def _handle_job_event(self, job: Job, event: events.JobEvent) -> None:
        match event:
            case events.JobSaved():
                job.is_saved = True
                self._queue.answer_waiters(job, self._time_s)
            case events.OperationFailed():
                self._end_job(job, "failed", event.message)
            case events.RunOpened():
                self._start_run(job, event.snapshot)
            case events.AuditFinished():
                self._get_run().finish_audit(event.duplicates, self._time_s)
            case events.LeaseMeasured():
                self._get_run().scheduler.set_record_size(event.record_bytes)
            case events.CommitFinished():
                self._get_run().finish_commit(event.errors)
            case events.RunFinished():
                self._end_job(job, "succeeded", "")
            case _:
                assert_never(event)

    def _get_run(self) -> Run:
        assert self._run is not None
        return self._run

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
        elif isinstance(request, requests.GetJob):
            waiter = Waiter(connection_id, self._time_s + request.wait_s, request.log_index)
            self._queue.add_waiter(job, waiter, self._time_s)
        else:
            self._cancel_job(connection_id, job)
        if reply is not None:
            self._outbox.add_command(SendMessage(connection_id, reply))

    def _submit_job(self, connection_id: int, request: requests.SubmitJob) -> None:
        job = self._queue.submit_job(request.job_id, request.spec)
        self._start_next_job()
        self._queue.add_waiter(job, Waiter(connection_id, self._time_s), self._time_s)

    def _cancel_job(self, connection_id: int, job: Job) -> None:
        self._queue.add_waiter(job, Waiter(connection_id), self._time_s)
        if job is self._active_job and self._run:
            self._run.request_stop("cancelled", "", self._time_s)
        elif not job.status.has_ended:
            self._end_job(job, "cancelled", "")

    def _start_next_job(self) -> None:
        if self._active_job is None and (job := self._queue.find_next_job()):
            assert job.spec is not None
            self._active_job = job
            job.set_state("starting")
            self._outbox.add_command(OpenRun(job.job_id, job.spec))
            start = _build_provisional_run(job.job_id, job.spec)
            for worker in self._workers.values():
                worker.provisional_job_id = job.job_id
                self._outbox.send_message(worker.spec.worker_id, start)

    def _start_run(self, job: Job, snapshot: events.RunSnapshot) -> None:
        recovery_end_s = self._recovery_end_s if job.is_recovered else self._time_s
        self._run = Run(job, snapshot, self._outbox, self._time_s, recovery_end_s)
        job.set_state("running")
        job.fill_status = self._run.fill_status
        for worker in self._workers.values():
            self._synchronize_worker(worker)

    def _end_job(self, job: Job, state: JobState, message: str) -> None:
        self._queue.end_job(job, state, message, self._time_s)
        if job is not self._active_job:
            return
        run, self._run, self._active_job = self._run, None, None
        self._outbox.add_command(CloseRun(job.job_id))
        stop = StopRun(run.run_id if run else job.job_id)
        for worker in self._workers.values():
            self._outbox.send_message(worker.spec.worker_id, stop)
            self._synchronize_worker(worker)
        self._start_next_job()

    def _register_worker(self, connection_id: int, registration: Register) -> None:
        worker_id = registration.spec.worker_id
        if connection_id in self._workers:
            self._remove_connection(connection_id)
        if (previous_id := self._outbox.connection_ids.get(worker_id)) is not None:
            self._remove_connection(previous_id)
            self._outbox.add_command(CloseConnection(previous_id))
        worker = _Worker(registration.spec, self._time_s, registration)
        self._workers[connection_id] = worker
        self._outbox.connection_ids[worker_id] = connection_id
        if self._run or not self._active_job:
            self._synchronize_worker(worker)

    def _synchronize_worker(self, worker: _Worker) -> None:
        """Stop the run that the worker reported unless it is current, and start the current one."""
        registration, worker.deferred_registration = worker.deferred_registration, None
        messages, worker.deferred_messages = worker.deferred_messages, []
        worker.last_message_s = self._time_s
        positions = BitMap()
        if registration and registration.run_id is not None:
            if self._run and registration.run_id == self._run.run_id:
                positions = registration.positions
            else:
                self._outbox.send_message(worker.spec.worker_id, StopRun(registration.run_id))
        if self._run:
            assert self._active_job is not None
            has_module_archive = worker.provisional_job_id == self._active_job.job_id
            self._run.add_worker(
                worker.spec, positions, self._time_s, has_module_archive=has_module_archive
            )
            for message in messages:
                self._run.handle_message(worker.spec, message, self._time_s)

    def _handle_worker_message(self, connection_id: int, message: WorkerMessage) -> None:
        if (worker := self._workers.get(connection_id)) is None:
            self._outbox.add_command(CloseConnection(connection_id))
            return
        worker.last_message_s = self._time_s
        if self._run:
            self._run.handle_message(worker.spec, message, self._time_s)
        elif worker.deferred_registration and not isinstance(message, Heartbeat):
            worker.deferred_messages.append(message)

    def _remove_connection(self, connection_id: int) -> None:
        if (worker := self._workers.pop(connection_id, None)) is None:
            self._queue.remove_waiters(connection_id)
            return
        del self._outbox.connection_ids[worker.spec.worker_id]
        if self._run:
            is_silent = self._time_s - worker.last_message_s >= SILENCE_THRESHOLD_S
            self._run.remove_worker(worker.spec.worker_id, self._time_s, is_silent=is_silent)


def _build_provisional_run(job_id: str, spec: JobSpec) -> StartRun:
    return StartRun(job_id, spec.stages, spec.module_archive, spec.table_uri, 0, None, 0.0, job_id)
