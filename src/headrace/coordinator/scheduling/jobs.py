"""The job queue, and the clients that wait for a reply about a job."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from headrace.coordinator.commands import DeleteJob, JobRecord, Outbox, SaveJob, SendMessage
from headrace.coordinator.history import EventHistory
from headrace.coordinator.logs import LogRing, redact_and_truncate
from headrace.protocol.job import JobSpec, StageSpec
from headrace.protocol.requests import JobReply, find_size_error
from headrace.protocol.status import JobState, JobStatus

MAX_ENDED_JOB_COUNT = 100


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
    # The job was loaded from `--state`, so workers may still be running it.
    is_recovered: bool = False
    is_saved: bool = False
    logs: LogRing = field(default_factory=LogRing)
    history: EventHistory = field(default_factory=lambda: EventHistory(float, lambda _: None))
    # Whether a connected worker that serves another job, or none, can run the stage for this one.
    has_spare_worker: Callable[[StageSpec], bool] = lambda _: False
    waiters: list[Waiter] = field(default_factory=list)
    # Set while the job runs. It takes `status` and the time, and adds the progress.
    fill_status: Callable[[JobStatus, float], JobStatus] | None = None

    @property
    def job_id(self) -> str:
        return self.status.job_id

    def set_state(self, state: JobState, message: str = "") -> None:
        self.status = replace(self.status, state=state, message=redact_and_truncate(message))

    def get_status(self, time_s: float) -> JobStatus:
        return self.fill_status(self.status, time_s) if self.fill_status else self.status


class JobQueue:
    """Unfinished jobs in submission order, and the most recent ended ones."""

    def __init__(self, records: Iterable[JobRecord], outbox: Outbox) -> None:
        self.jobs: dict[str, Job] = {}
        self._outbox = outbox
        self._next_sequence_number = 0
        for record in sorted(records, key=lambda record: record.sequence_number):
            job = self._add_record(record)
            job.is_recovered = job.is_saved = True

    def submit_job(self, job_id: str, spec: JobSpec) -> Job:
        """Queue a job, unless `job_id` is known, and return it."""
        if job_id not in self.jobs:
            record = JobRecord(self._next_sequence_number, job_id, spec)
            self._add_record(record)
            self._outbox.add_command(SaveJob(record))
        return self.jobs[job_id]

    def find_next_job(self) -> Job | None:
        return next((job for job in self.jobs.values() if not job.status.has_ended), None)

    def end_job(self, job: Job, state: JobState, message: str, time_s: float) -> None:
        job.set_state(state, message)
        job.status = job.get_status(time_s)
        job.spec = job.fill_status = None
        self.answer_waiters(job, time_s)
        record = JobRecord(job.sequence_number, job.job_id, final_status=job.status)
        self._outbox.add_command(SaveJob(record))
        ended_jobs = [job for job in self.jobs.values() if job.status.has_ended]
        for expired_job in ended_jobs[:-MAX_ENDED_JOB_COUNT]:
            del self.jobs[expired_job.job_id]
            self._outbox.add_command(DeleteJob(expired_job.sequence_number))

    def add_waiter(self, job: Job, waiter: Waiter, time_s: float) -> None:
        job.waiters.append(waiter)
        self.answer_waiters(job, time_s)

    def remove_waiters(self, connection_id: int) -> None:
        for job in self.jobs.values():
            job.waiters = [item for item in job.waiters if item.connection_id != connection_id]

    def answer_waiters(self, job: Job, time_s: float) -> None:
        """Send the replies about `job` that are due."""
        waiters, job.waiters = job.waiters, []
        for waiter in waiters:
            if job.status.has_ended or (job.is_saved and time_s >= waiter.deadline_s):
                logs = [] if waiter.log_index is None else job.logs.read_records(waiter.log_index)
                reply = JobReply(job.get_status(time_s), logs, job.logs.next_index)
                self._outbox.add_command(SendMessage(waiter.connection_id, reply))
            else:
                job.waiters.append(waiter)

    def _add_record(self, record: JobRecord) -> Job:
        status = record.final_status
        if status is None:
            assert record.spec is not None
            table_uri = redact_and_truncate(record.spec.table_uri)
            status = JobStatus(job_id=record.job_id, state="queued", table_uri=table_uri)
        job = self.jobs[record.job_id] = Job(record.sequence_number, record.spec, status)
        self._next_sequence_number = record.sequence_number + 1
        return job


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
