"""The jobs, their records in `--state`, and the clients that wait for a reply about one."""

import math
import re
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from headrace.coordinator.commands import (
    AdmitJob,
    DeleteJob,
    JobRecord,
    LogEvent,
    Outbox,
    SaveHistory,
    SaveJob,
    SendMessage,
)
from headrace.coordinator.history import EventHistory
from headrace.coordinator.logs import LogRing, contains_uri, redact_and_truncate
from headrace.coordinator.saved_progress import copy_progress, has_progressed
from headrace.coordinator.scheduling.electorate import Electorate
from headrace.coordinator.scheduling.exclusions import Exclusions
from headrace.coordinator.silence import describe_silence
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import JobSpec, StageSpec
from headrace.protocol.messages.requests import (
    JobReply,
    RequestRefused,
    SubmissionNotice,
    SubmitJob,
    find_size_error,
)
from headrace.protocol.messages.source import MAX_PINNED_BYTES, ManifestSource
from headrace.protocol.messages.status import (
    ROUTINE_EVENT_KINDS,
    JobState,
    JobStatus,
    LogRecord,
    TableStatus,
)

MAX_ENDED_JOB_COUNT = 100
HISTORY_SAVE_INTERVAL_S = 5.0
# The copies of manifests that all unfinished jobs may keep.
MAX_TOTAL_PINNED_BYTES = 16 * MAX_PINNED_BYTES
# A request for a job's status waits this long for a pending save of the job's record.
SAVE_TIMEOUT_S = 5.0
# When a client first hears why its submission is unconfirmed, and how often it hears that again.
NOTICE_DELAY_S, _NOTICE_INTERVAL_S = 3.0, 60.0
# A job without a ticket fails unless its disconnected client submits it again within this time.
_RETRY_TIMEOUT_S = 5.0
# A job that has lent a worker gets this long to commit. It doubles until an input fits into it.
_MIN_LOAN_INTERVAL_S = 120.0

_SAVING_RESULT = "waiting for --state, to save the job's result"
_INSTALLING = "the workers are installing the job's requirements"
_READING_TABLE = "reading the manifest and the state of the table"


@dataclass(slots=True)
class Waiter:
    """A request that is answered when the job ends, or at `deadline_s`."""

    connection_id: int
    deadline_s: float = math.inf
    log_index: int | None = None
    # It is answered only once the job is saved, and gets a notice at `deadline_s`.
    is_submission: bool = False


@dataclass
class Job:
    sequence_number: int
    # None once the job has ended.
    spec: JobSpec | None
    status: JobStatus
    logs: LogRing
    history: EventHistory
    # None until the job has its ticket.
    admission: Admission | None
    # They outlast `spec`, as a read of the manifest may.
    manifest_uris: list[str] = field(default_factory=list)
    # An `AdmitJob` is in flight.
    is_admitting: bool = False
    # When the job is refused if it still has no ticket.
    admission_deadline_s: float = math.inf
    # The job's first record is saved.
    is_accepted: bool = False
    # What clients see from the job's end until that is saved.
    interim_status: JobStatus | None = None
    is_cancelled: bool = False
    # Why the job's cancellation is not durable yet.
    save_error: str | None = None
    # From `AbortRun` on: the state and message with which the job ends.
    result: tuple[JobState, str] | None = None
    # Until then, the clients of lower tickets may still submit their jobs again.
    earliest_open_s: float = -math.inf
    # The highest priority of this job and of those that wait for it.
    effective_priority: int = 0
    # It is the earliest job of the highest priority that can run, and so gets workers first.
    is_first: bool = True
    # By table index: the epoch with which this coordinator has opened the table.
    epochs: dict[int, int] = field(default_factory=dict)
    # Workers may still be running the job for a previous coordinator.
    is_recovered: bool = False
    recovery_end_s: float = 0.0
    reopen_count: int = 0
    # Its committed inputs when the worker that it last lent had left. None while it may lend one.
    loan_commit_count: int | None = None
    # The loans since its last commit, and when it lends again even without one.
    loan_count: int = 0
    next_loan_s: float = -math.inf
    # By table index: how often a column's type was replaced, which also opens the tables again.
    retype_counts: Counter[int] = field(default_factory=Counter)
    # Why the job gets no worker, or "" if it does.
    wait_reason: str = ""
    exclusions: Exclusions = field(default_factory=Exclusions)
    # The largest budget of a connected worker outside this job that can run the stage, or 0.
    find_spare_budget: Callable[[StageSpec], int] = lambda _: 0
    electorate: Electorate = field(default_factory=Electorate)
    # Set while the job runs. It takes `status` and the time, and adds the progress.
    fill_status: Callable[[JobStatus, float], JobStatus] | None = None
    waiters: list[Waiter] = field(default_factory=list)
    pending_save_count: int = 0
    # No waiter is answered before this time while a save is pending.
    save_deadline_s: float = math.inf
    next_history_save_s: float = -math.inf
    # A save of the progress alone does not delay that of an event.
    next_progress_save_s: float = -math.inf

    @property
    def job_id(self) -> str:
        return self.status.job_id

    @property
    def table_uris(self) -> list[str]:
        return [table.uri for table in self.get_spec().tables]

    @property
    def has_started(self) -> bool:
        return self.history.event_counts["job_started"] > 0

    @property
    def has_tickets(self) -> bool:
        return bool(self.admission and self.admission.ticket)

    @property
    def tickets(self) -> list[int]:
        """By table index. They are 0 if the job has none."""
        return (
            self.admission.tickets
            if self.admission and self.has_tickets
            else [0] * len(self.table_uris)
        )

    @property
    def can_open(self) -> bool:
        return self.is_accepted and not (self.is_admitting or self.result)

    @property
    def pinned_bytes(self) -> int:
        if self.admission:
            return sum(len(file.content or b"") for file in self.admission.manifest_files)
        # An estimate, which lets 64 submissions copy at once.
        return MAX_PINNED_BYTES // 4 if self.manifest_uris else 0

    def get_spec(self) -> JobSpec:
        assert self.spec is not None
        return self.spec

    def list_epochs(self) -> list[int]:
        """Return the epoch of each table, or 0 for one that this coordinator has not opened."""
        return [self.epochs.get(index, 0) for index in range(len(self.table_uris))]

    def is_named_in(self, message: str) -> bool:
        uris = [*self.status.tables, *self.manifest_uris]
        return any(contains_uri(message, uri) for uri in uris)

    def has_spare_worker(self, stage: StageSpec) -> bool:
        return self.find_spare_budget(stage) > 0

    def record_loan(self, time_s: float) -> None:
        self.next_loan_s = time_s + _MIN_LOAN_INTERVAL_S * 2**self.loan_count
        self.loan_commit_count, self.loan_count = sys.maxsize, self.loan_count + 1

    def set_state(self, state: JobState, message: str = "") -> None:
        self.status = replace(self.status, state=state, message=redact_and_truncate(message))

    def keep_progress(self, time_s: float) -> bool:
        """Copy the run's counts to `status`, which outlasts it. Return whether they changed."""
        previous = self.status
        if self.fill_status:
            self.status = copy_progress(previous, self.fill_status(previous, time_s))
        return has_progressed(previous, self.status)

    def get_status(self, time_s: float) -> JobStatus:
        if self.save_error:
            return replace(self.status, message=self.save_error)
        if self.spec is None:
            return self.interim_status or self.status
        status = self.fill_status(self.status, time_s) if self.fill_status else self.status
        incidents = self.history.list_incidents()
        if not status.has_ended:
            wait_reason = self.wait_reason if self.admission else _READING_TABLE
            causes = [item.text for item in incidents if item.kind != "stage_unresponsive"]
            silences = [describe_silence(s.name, s.silent_s) for s in status.stages if s.silent_s]
            message = "; ".join(causes) or wait_reason or status.message
            message = "; ".join(filter(None, [message, *silences]))
            if self.spec.requirements and status.worker_count and not message:
                has_executors = any(stage.executor_count for stage in status.stages)
                message = "" if has_executors or status.committed_count else _INSTALLING
            status = replace(status, message=message)
        return replace(
            status,
            peak_memory_share=self.history.compute_peak_share(),
            ongoing_incidents=[incident.kind for incident in incidents],
            event_counts=dict(self.history.event_counts),
            repeated_count=self.history.repeated_count,
            has_uncounted_repeats=self.history.has_uncounted_repeats,
            unchecked_worker_count=self.history.unchecked_worker_count,
        )


class JobQueue:
    """Unfinished jobs and the most recent ended ones, both in submission order."""

    def __init__(
        self, records: Iterable[JobRecord], outbox: Outbox, get_unix_time_s: Callable[[], float]
    ) -> None:
        self.jobs: dict[str, Job] = {}
        self.unfinished_jobs: dict[str, Job] = {}
        # The table URIs of the jobs whose end is not saved yet, by job id.
        self.ending_table_uris: dict[str, list[str]] = {}
        # The ids of the other ended jobs, in the order of their end.
        self._ended_ids: deque[str] = deque()
        self._outbox = outbox
        self._get_unix_time_s = get_unix_time_s
        self._next_sequence_number = 0
        for record in sorted(records, key=lambda record: record.sequence_number):
            job = self._add_record(replace(record, admission=record.admission or Admission()))
            job.is_recovered = job.is_accepted = True
            if record.spec is None:
                self._ended_ids.append(job.job_id)

    def submit_job(self, request: SubmitJob, time_s: float) -> Job:
        """Queue a job, unless its id is known, and return it."""
        job_id, spec, admission = request.job_id, request.spec, request.admission
        if job_id not in self.jobs:
            record = JobRecord(self._next_sequence_number, job_id, spec, admission=admission)
            job = self._add_record(record)
            job.history.record_event("job_submitted", f"submitted with priority {spec.priority}")
            if admission:
                job.is_recovered, job.recovery_end_s = True, time_s
                self._save_definition(job, time_s)
            self.request_admission(job)
        self.jobs[job_id].admission_deadline_s = time_s + request.timeout_s
        return self.jobs[job_id]

    def request_admission(self, job: Job) -> None:
        job.is_admitting = True
        total_bytes = sum(item.pinned_bytes for item in self.unfinished_jobs.values())
        may_copy = total_bytes <= MAX_TOTAL_PINNED_BYTES
        command = AdmitJob(job.sequence_number, job.job_id, job.get_spec(), job.admission, may_copy)
        self._outbox.add_command(command)

    def admit_job(self, job: Job, admission: Admission, time_s: float) -> None:
        job.is_admitting = False
        if job.admission is None:
            job.admission = admission
            self._save_definition(job, time_s)

    def start_job(self, job: Job) -> None:
        job.set_state("starting")
        if not job.has_started:
            job.history.record_event("job_started", "the job started")
            job.next_history_save_s = -math.inf  # A successor opens started jobs first.

    def end_job(self, job: Job, state: JobState, message: str, time_s: float) -> None:
        """End the job. Clients see that once it is saved."""
        previous_state = job.status.state
        epochs = dict(zip(job.table_uris, job.list_epochs(), strict=True))
        job.set_state(state, message)
        job.history.close()
        job.history.record_event(
            "job_ended", ": ".join(filter(None, [f"the job {state}", message]))
        )
        job.status = job.get_status(time_s)
        job.interim_status = replace(
            job.status, state=previous_state, message=_SAVING_RESULT, is_waiting=True
        )
        job.spec = job.fill_status = None
        del self.unfinished_jobs[job.job_id]
        self.ending_table_uris[job.job_id] = list(epochs)
        history = job.history.take_snapshot()
        record = JobRecord(job.sequence_number, job.job_id, None, job.status, history)
        is_stored = job.has_tickets or (job.admission and state != "failed")
        command = SaveJob(record, epochs if is_stored else {})
        job.admission = job.admission and replace(job.admission, manifest_files=[])
        self._save_record(job, command, time_s)

    def confirm_save(self, job_id: str, error: str | None, time_s: float) -> None:
        if (job := self.jobs.get(job_id)) is None:
            return
        job.pending_save_count -= 1
        if error and job.spec and not job.is_accepted:
            if not job.pending_save_count:
                self._refuse_waiters(job, error)
                del self.unfinished_jobs[job_id]
                self._delete_job(job)
            return
        job.is_accepted |= error is None
        if job.interim_status and not job.pending_save_count:
            job.interim_status, job.save_error = None, error
            del self.ending_table_uris[job_id]
            self._ended_ids.append(job_id)
        self._answer_waiters(job, time_s)
        while len(self._ended_ids) > MAX_ENDED_JOB_COUNT:
            self._delete_job(self.jobs[self._ended_ids.popleft()])

    def handle_tick(self, time_s: float) -> None:
        for job in list(self.unfinished_jobs.values()):
            job.history.expire_incidents()
            if job.admission is None:
                if time_s >= job.admission_deadline_s:
                    cause = f"its client has stopped waiting ({job.get_status(time_s).message})"
                    self._refuse_waiters(job, cause, is_outage=True)
                    self.end_job(job, "failed", cause, time_s)
            elif job.history.has_unsaved_changes and time_s >= job.next_history_save_s:
                job.history.has_unsaved_changes = False
                job.next_history_save_s = time_s + HISTORY_SAVE_INTERVAL_S
                job.keep_progress(time_s)
                self._save_history(job, time_s)
            elif time_s >= job.next_progress_save_s:
                job.next_progress_save_s = time_s + HISTORY_SAVE_INTERVAL_S
                if job.keep_progress(time_s):
                    self._save_history(job, time_s)
        for job in self.jobs.values():
            self._answer_waiters(job, time_s)

    def add_waiter(self, job: Job, waiter: Waiter, time_s: float) -> None:
        job.waiters.append(waiter)
        self._answer_waiters(job, time_s)

    def remove_waiters(self, connection_id: int, time_s: float) -> None:
        for job in self.jobs.values():
            job.waiters = [item for item in job.waiters if item.connection_id != connection_id]
            if not any(item.is_submission for item in job.waiters):
                job.admission_deadline_s = min(job.admission_deadline_s, time_s + _RETRY_TIMEOUT_S)

    def _answer_waiters(self, job: Job, time_s: float) -> None:
        if not job.waiters or (job.pending_save_count and time_s < job.save_deadline_s):
            return
        has_ended = job.spec is None and job.interim_status is None
        waiters, job.waiters = job.waiters, []
        for waiter in waiters:
            is_due = job.is_accepted if waiter.is_submission else time_s >= waiter.deadline_s
            if has_ended or is_due:
                logs = [] if waiter.log_index is None else job.logs.read_records(waiter.log_index)
                admission = job.admission if waiter.is_submission else None
                reply = JobReply(job.get_status(time_s), logs, job.logs.next_index, admission)
                reply.is_cancellation_unsaved = job.save_error is not None
                self._outbox.add_command(SendMessage(waiter.connection_id, reply))
            else:
                job.waiters.append(waiter)
                if job.admission is None and time_s >= waiter.deadline_s:
                    waiter.deadline_s = time_s + _NOTICE_INTERVAL_S
                    notice = SubmissionNotice(f"submitting: {job.get_status(time_s).message}")
                    self._outbox.add_command(SendMessage(waiter.connection_id, notice))

    def _refuse_waiters(self, job: Job, error: str, *, is_outage: bool = False) -> None:
        refusal = RequestRefused(f"job {job.job_id} was not accepted: {error}", is_outage)
        for waiter in job.waiters:
            self._outbox.add_command(SendMessage(waiter.connection_id, refusal))
        job.waiters = []

    def _delete_job(self, job: Job) -> None:
        del self.jobs[job.job_id]
        self._outbox.add_command(DeleteJob(job.sequence_number))

    def _save_history(self, job: Job, time_s: float) -> None:
        job.next_progress_save_s = time_s + HISTORY_SAVE_INTERVAL_S
        history = replace(job.history.take_snapshot(), progress=job.status)
        self._outbox.add_command(SaveHistory(job.sequence_number, history))

    def _save_definition(self, job: Job, time_s: float) -> None:
        history = job.history.take_snapshot()
        record = JobRecord(job.sequence_number, job.job_id, job.spec, None, history, job.admission)
        self._save_record(job, SaveJob(record), time_s)

    def _save_record(self, job: Job, command: SaveJob, time_s: float) -> None:
        job.pending_save_count += 1
        job.save_deadline_s = time_s + SAVE_TIMEOUT_S
        self._outbox.add_command(command)

    def _add_record(self, record: JobRecord) -> Job:
        job_id, spec, status = record.job_id, record.spec, record.final_status
        if status is None:
            assert spec is not None
            uris = [redact_and_truncate(table.uri) for table in spec.tables]
            status = JobStatus(
                job_id=job_id,
                state="queued",
                table_uri=uris[0],
                table_statuses=dict.fromkeys(uris, TableStatus()),
                priority=spec.priority,
            )
            if record.history and record.history.progress:
                status = copy_progress(status, record.history.progress)
        logs = LogRing(self._get_unix_time_s)
        emit_log = partial(self._log_event, job_id, logs)
        history = EventHistory(self._get_unix_time_s, emit_log, record.history)
        job = Job(record.sequence_number, spec, status, logs, history, record.admission)
        if spec and isinstance(spec.source, ManifestSource):
            job.manifest_uris = list(map(_get_literal_prefix, spec.source.uris))
        self.jobs[job_id] = job
        if spec is not None:
            self.unfinished_jobs[job_id] = job
        self._next_sequence_number = record.sequence_number + 1
        return job

    def _log_event(self, job_id: str, logs: LogRing, record: LogRecord) -> None:
        self._outbox.add_command(LogEvent(job_id, record))
        if record.event_kind not in ROUTINE_EVENT_KINDS:
            logs.add_record(record)


def _get_literal_prefix(pattern: str) -> str:
    """Return the redacted `pattern` up to its first component with a wildcard or a query."""
    return re.sub(r"(?<!:/)/[^/]*[*?[{].*", "", redact_and_truncate(pattern))


def find_spec_error(spec: JobSpec) -> str | None:
    """Return why `spec` cannot run, or None if it is valid."""
    names = [stage.name for stage in spec.stages]
    if not spec.stages or spec.stages[-1].kind != "write":
        return f"the last stage must be a write stage, but the stages are {names}"
    if len(set(names)) < len(names):
        return f"stage names must be unique, but they are {names}"
    if spec.limit is not None and spec.limit < 0:
        return f"limit={spec.limit} must not be negative"
    uris = [redact_and_truncate(table.uri) for table in spec.tables]
    if len(set(uris)) != max(len(spec.stages[-1].leaf_indexes), 1) or len(set(uris)) < len(uris):
        return f"each branch needs a table of its own, but the tables are {uris}"
    for table in spec.tables:
        if table.max_error_rate is not None and not 0 <= table.max_error_rate <= 1:
            return f"max_error_rate={table.max_error_rate} must be between 0 and 1"
    return spec.find_watch_error() or find_size_error(spec)
