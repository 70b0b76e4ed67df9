"""The jobs, their records in `--state`, and the clients that wait for a reply about one."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from headrace.coordinator.commands import (
    DeleteJob,
    JobRecord,
    LogEvent,
    Outbox,
    SaveHistory,
    SaveJob,
    SendMessage,
)
from headrace.coordinator.history import EventHistory
from headrace.coordinator.logs import LogRing, redact_and_truncate
from headrace.coordinator.scheduling.exclusions import Exclusions
from headrace.protocol.job import JobSpec, StageSpec
from headrace.protocol.requests import JobReply, find_size_error
from headrace.protocol.status import ROUTINE_EVENT_KINDS, JobState, JobStatus, LogRecord

MAX_ENDED_JOB_COUNT = 100
HISTORY_SAVE_INTERVAL_S = 5.0
# A failure or cancellation is reported once it is saved, which a superseded coordinator cannot do.
# During an outage of `--state`, it is reported after this long.
RESULT_SAVE_TIMEOUT_S = 3.0


@dataclass(slots=True)
class Waiter:
    """A request that is answered when the job ends, or at `deadline_s` once the job is saved."""

    connection_id: int
    deadline_s: float = math.inf
    log_index: int | None = None


@dataclass
class Job:
    sequence_number: int
    # None once the job has ended.
    spec: JobSpec | None
    status: JobStatus
    logs: LogRing
    history: EventHistory
    # Workers may still be running the job for a previous coordinator.
    is_recovered: bool = False
    recovery_end_s: float = 0.0
    reopen_count: int = 0
    # Why the job gets no worker, or "" if it does.
    wait_reason: str = ""
    exclusions: Exclusions = field(default_factory=Exclusions)
    # The largest budget of a connected worker outside this job that can run the stage, or 0.
    find_spare_budget: Callable[[StageSpec], int] = lambda _: 0
    # Set while the job runs. It takes `status` and the time, and adds the progress.
    fill_status: Callable[[JobStatus, float], JobStatus] | None = None
    waiters: list[Waiter] = field(default_factory=list)
    pending_save_count: int = 0
    # No waiter is answered before this time while a save is pending.
    save_deadline_s: float = math.inf
    next_history_save_s: float = -math.inf

    @property
    def job_id(self) -> str:
        return self.status.job_id

    @property
    def table_uri(self) -> str:
        return self.get_spec().table_uri

    def get_spec(self) -> JobSpec:
        assert self.spec is not None
        return self.spec

    def has_spare_worker(self, stage: StageSpec) -> bool:
        return self.find_spare_budget(stage) > 0

    def set_state(self, state: JobState, message: str = "") -> None:
        self.status = replace(self.status, state=state, message=redact_and_truncate(message))

    def get_status(self, time_s: float) -> JobStatus:
        if self.spec is None:
            return self.status
        status = self.fill_status(self.status, time_s) if self.fill_status else self.status
        incidents = self.history.list_incidents()
        if not status.has_ended:
            message = (
                "; ".join(item.text for item in incidents) or self.wait_reason or status.message
            )
            status = replace(status, message=message)
        return replace(
            status,
            peak_memory_share=self.history.compute_peak_share(),
            ongoing_incidents=[incident.kind for incident in incidents],
            event_counts=dict(self.history.event_counts),
            repeated_count=self.history.repeated_count,
            has_uncounted_repeats=self.history.has_uncounted_repeats,
        )


class JobQueue:
    """Unfinished jobs and the most recent ended ones, both in submission order."""

    def __init__(
        self, records: Iterable[JobRecord], outbox: Outbox, get_unix_time_s: Callable[[], float]
    ) -> None:
        self.jobs: dict[str, Job] = {}
        self.unfinished_jobs: dict[str, Job] = {}
        self._outbox = outbox
        self._get_unix_time_s = get_unix_time_s
        self._next_sequence_number = 0
        for record in sorted(records, key=lambda record: record.sequence_number):
            self._add_record(record).is_recovered = True

    def submit_job(self, job_id: str, spec: JobSpec) -> Job:
        """Queue a job, unless `job_id` is known, and return it."""
        if job_id not in self.jobs:
            record = JobRecord(self._next_sequence_number, job_id, spec)
            job = self._add_record(record)
            job.history.record_event("job_submitted", f"submitted with priority {spec.priority}")
            self._save_record(job, record)
        return self.jobs[job_id]

    def start_job(self, job: Job) -> None:
        job.set_state("starting")
        if not job.history.event_counts["job_started"]:
            job.history.record_event("job_started", "the job started")
            job.next_history_save_s = -math.inf  # A successor opens started jobs first.

    def end_job(self, job: Job, state: JobState, message: str, time_s: float) -> None:
        job.set_state(state, message)
        job.history.close()
        job.history.record_event(
            "job_ended", ": ".join(filter(None, [f"the job {state}", message]))
        )
        job.status = job.get_status(time_s)
        job.spec = job.fill_status = None
        del self.unfinished_jobs[job.job_id]
        history = job.history.take_snapshot()
        self._save_record(
            job, JobRecord(job.sequence_number, job.job_id, None, job.status, history)
        )
        job.save_deadline_s = time_s + (0 if state == "succeeded" else RESULT_SAVE_TIMEOUT_S)
        self._answer_waiters(job, time_s)
        ended_jobs = [item for item in self.jobs.values() if item.spec is None and item is not job]
        for expired_job in ended_jobs[: 1 - MAX_ENDED_JOB_COUNT]:
            del self.jobs[expired_job.job_id]
            self._outbox.add_command(DeleteJob(expired_job.sequence_number))

    def confirm_save(self, job_id: str, time_s: float) -> None:
        if job := self.jobs.get(job_id):
            job.pending_save_count -= 1
            self._answer_waiters(job, time_s)

    def handle_tick(self, time_s: float) -> None:
        for job in self.unfinished_jobs.values():
            job.history.expire_incidents()
            if job.history.has_unsaved_changes and time_s >= job.next_history_save_s:
                job.history.has_unsaved_changes = False
                job.next_history_save_s = time_s + HISTORY_SAVE_INTERVAL_S
                history = job.history.take_snapshot()
                self._outbox.add_command(SaveHistory(job.sequence_number, history))
        for job in self.jobs.values():
            self._answer_waiters(job, time_s)

    def add_waiter(self, job: Job, waiter: Waiter, time_s: float) -> None:
        job.waiters.append(waiter)
        self._answer_waiters(job, time_s)

    def remove_waiters(self, connection_id: int) -> None:
        for job in self.jobs.values():
            job.waiters = [item for item in job.waiters if item.connection_id != connection_id]

    def _answer_waiters(self, job: Job, time_s: float) -> None:
        if not job.waiters or (job.pending_save_count and time_s < job.save_deadline_s):
            return
        waiters, job.waiters = job.waiters, []
        for waiter in waiters:
            if job.status.has_ended or time_s >= waiter.deadline_s:
                logs = [] if waiter.log_index is None else job.logs.read_records(waiter.log_index)
                reply = JobReply(job.get_status(time_s), logs, job.logs.next_index)
                self._outbox.add_command(SendMessage(waiter.connection_id, reply))
            else:
                job.waiters.append(waiter)

    def _save_record(self, job: Job, record: JobRecord) -> None:
        job.pending_save_count += 1
        self._outbox.add_command(SaveJob(record))

    def _add_record(self, record: JobRecord) -> Job:
        job_id, spec, status = record.job_id, record.spec, record.final_status
        if status is None:
            assert spec is not None
            uri = redact_and_truncate(spec.table_uri)
            status = JobStatus(job_id=job_id, state="queued", table_uri=uri, priority=spec.priority)
        logs = LogRing(self._get_unix_time_s)
        emit_log = partial(self._log_event, job_id, logs)
        history = EventHistory(self._get_unix_time_s, emit_log, record.history)
        job = self.jobs[job_id] = Job(record.sequence_number, spec, status, logs, history)
        if spec is not None:
            self.unfinished_jobs[job_id] = job
        self._next_sequence_number = record.sequence_number + 1
        return job

    def _log_event(self, job_id: str, logs: LogRing, record: LogRecord) -> None:
        self._outbox.add_command(LogEvent(job_id, record))
        if record.event_kind not in ROUTINE_EVENT_KINDS:
            logs.add_record(record)


def find_spec_error(spec: JobSpec) -> str | None:
    """Return why `spec` cannot run, or None if it is valid."""
    names = [stage.name for stage in spec.stages]
    if not spec.stages or spec.stages[-1].kind != "write":
        return f"the last stage must be a write stage, but the stages are {names}"
    if len(set(names)) < len(names):
        return f"stage names must be unique, but they are {names}"
    if spec.limit is not None and spec.limit < 0:
        return f"limit={spec.limit} must not be negative"
    if spec.max_error_rate is not None and not 0 <= spec.max_error_rate <= 1:
        return f"max_error_rate={spec.max_error_rate} must be between 0 and 1"
    return find_size_error(spec)
