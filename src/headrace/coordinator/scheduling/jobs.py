"""The jobs, their records in `--state`, and the clients that wait for a reply about one."""

import math
import re
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import dropwhile

from msgspec.structs import replace

from headrace.coordinator.commands import (
    DeleteJob,
    JobRecord,
    LogEvent,
    Outbox,
    PinManifest,
    ReadPosition,
    SaveHistory,
    SaveJob,
    SendMessage,
)
from headrace.coordinator.history import EventHistory
from headrace.coordinator.logs import LogRing, redact_and_truncate
from headrace.coordinator.scheduling.exclusions import Exclusions
from headrace.protocol.messages.job import JobPosition, JobSpec, StageSpec
from headrace.protocol.messages.requests import JobReply, RequestRefused, find_size_error
from headrace.protocol.messages.source import MAX_PINNED_BYTES, ManifestSource, PinnedFile
from headrace.protocol.messages.status import ROUTINE_EVENT_KINDS, JobState, JobStatus, LogRecord

MAX_ENDED_JOB_COUNT = 100
HISTORY_SAVE_INTERVAL_S = 5.0
# If its table cannot be read for this long, a job is saved without the table's state.
POSITION_TIMEOUT_S = 5.0
# The same for the read of its manifest, unless that store reports an outage.
PINNING_TIMEOUT_S = 600.0
# An HTTP server may send no Last-Modified header, so a later read could fail the job.
HTTP_OUTAGE_TIMEOUT_S = 9.0
# The copies of manifests that all unfinished jobs may keep.
MAX_TOTAL_PINNED_BYTES = 16 * MAX_PINNED_BYTES
# A request for a job's status waits this long for a pending save of the job's record.
SAVE_TIMEOUT_S = 5.0
# A job that its client submits again waits this long for the clients of its predecessors.
RESUBMISSION_DELAY_S = 3.0
# Another URI can name the same table, so this many other jobs count as predecessors too.
_MAX_OTHER_PREDECESSOR_COUNT = 100

_SAVING_RESULT = "waiting for --state, to save the job's result"
_READING_TABLE = "reading the manifest and the state of the table"


@dataclass(slots=True)
class Waiter:
    """A request that is answered when the job ends, or at `deadline_s`."""

    connection_id: int
    deadline_s: float = math.inf
    log_index: int | None = None
    # It is answered only once the job is saved.
    is_submission: bool = False


@dataclass
class Job:
    sequence_number: int
    # None once the job has ended.
    spec: JobSpec | None
    status: JobStatus
    logs: LogRing
    history: EventHistory
    position: JobPosition
    # They outlast `spec`, as a read of the manifest may.
    manifest_uris: list[str] = field(default_factory=list)
    is_position_requested: bool = False
    # When the job's first record is saved even without the table's state. None once it is issued.
    position_deadline_s: float | None = None
    # While its manifest is being read: until when that delays the first record.
    pinning_deadline_s: float | None = None
    # The job's first record is saved.
    is_accepted: bool = False
    # What clients see from the job's end until that is saved.
    interim_status: JobStatus | None = None
    is_cancelled: bool = False
    # Why the job's cancellation is not durable yet.
    save_error: str | None = None
    # From `AbortRun` on: the state and message with which the job ends.
    result: tuple[JobState, str] | None = None
    earliest_open_s: float = -math.inf
    # The highest priority of this job and of those that wait for it.
    effective_priority: int = 0
    # It is the earliest job of the highest priority that can run, and so gets workers first.
    is_first: bool = True
    # The epoch with which this coordinator has opened the table.
    epoch: int = 0
    # Workers may still be running the job for a previous coordinator.
    is_recovered: bool = False
    recovery_end_s: float = 0.0
    reopen_count: int = 0
    # How many of those followed the replacement of a column's type.
    retype_count: int = 0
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

    @property
    def has_started(self) -> bool:
        return self.history.event_counts["job_started"] > 0

    @property
    def is_position_pending(self) -> bool:
        return self.position.epoch is None

    @property
    def is_reading(self) -> bool:
        return self.is_position_pending or self.pinning_deadline_s is not None

    @property
    def can_open(self) -> bool:
        return self.is_accepted and not (self.is_reading or self.result)

    @property
    def pinned_bytes(self) -> int:
        if self.pinning_deadline_s is not None:
            return MAX_PINNED_BYTES // 4  # An estimate, which lets 64 submissions copy at once.
        return sum(len(file.content or b"") for file in self.position.manifest_files)

    def get_spec(self) -> JobSpec:
        assert self.spec is not None
        return self.spec

    def is_named_in(self, message: str) -> bool:
        return _contains_uri(message, [self.status.table_uri, *self.manifest_uris])

    def has_spare_worker(self, stage: StageSpec) -> bool:
        return self.find_spare_budget(stage) > 0

    def set_state(self, state: JobState, message: str = "") -> None:
        self.status = replace(self.status, state=state, message=redact_and_truncate(message))

    def get_status(self, time_s: float) -> JobStatus:
        if self.save_error:
            return replace(self.status, message=self.save_error)
        if self.spec is None:
            return self.interim_status or self.status
        status = self.fill_status(self.status, time_s) if self.fill_status else self.status
        incidents = self.history.list_incidents()
        if not status.has_ended:
            wait_reason = _READING_TABLE if self.is_reading else self.wait_reason
            message = "; ".join(item.text for item in incidents) or wait_reason or status.message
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
        # The table URIs of the jobs whose end is not saved yet, by job id.
        self.ending_table_uris: dict[str, str] = {}
        # The ids of the other ended jobs, in the order of their end.
        self._ended_ids: deque[str] = deque()
        self._outbox = outbox
        self._get_unix_time_s = get_unix_time_s
        self._next_sequence_number = 0
        predecessor_ids: set[str] = set()
        for record in sorted(records, key=lambda record: record.sequence_number):
            job = self._add_record(record)
            job.is_recovered = job.is_accepted = True
            if record.spec is None:
                self._ended_ids.append(job.job_id)
            elif job.job_id in predecessor_ids:
                self._move_successors(job)
            predecessor_ids.update(job.position.predecessor_ids)
        for job in self.unfinished_jobs.values():
            self._pin_manifest(job, -math.inf)

    def submit_job(
        self, job_id: str, spec: JobSpec, position: JobPosition | None, time_s: float
    ) -> Job:
        """Queue a job, unless `job_id` is known, and return it."""
        if job_id not in self.jobs:
            is_resubmitted = position is not None
            position = position or self._build_position(spec, self._get_unix_time_s())
            number = self._next_sequence_number
            job = self._add_record(JobRecord(number, job_id, spec, position=position))
            if is_resubmitted:
                job.is_recovered, job.recovery_end_s = True, time_s
                self._restore_order(job, time_s)
            job.history.record_event("job_submitted", f"submitted with priority {spec.priority}")
            self._pin_manifest(job, time_s + PINNING_TIMEOUT_S)
            if position.epoch is None:
                job.position_deadline_s = time_s + POSITION_TIMEOUT_S
            else:
                self._save_definition(job, time_s)
        return self.jobs[job_id]

    def request_positions(self) -> None:
        """Read one position per table at a time, so that they are in the order of submission."""
        table_uris = set()
        for job in self.unfinished_jobs.values():
            if job.is_position_pending and job.table_uri not in table_uris:
                table_uris.add(job.table_uri)
                if not job.is_position_requested:
                    job.is_position_requested = True
                    self._outbox.add_command(ReadPosition(job.job_id, job.get_spec(), job.position))

    def set_position(self, job: Job, position: JobPosition, time_s: float) -> None:
        job.position = replace(position, manifest_files=job.position.manifest_files)
        if job.pinning_deadline_s is None or job.position_deadline_s is None:
            self._save_definition(job, time_s)

    def set_manifest_files(self, job: Job, files: list[PinnedFile], time_s: float) -> None:
        job.position, job.pinning_deadline_s = replace(job.position, manifest_files=files), None
        if not job.is_position_pending or job.position_deadline_s is None:
            self._save_definition(job, time_s)

    def stop_awaiting_manifests(self, outage_message: str, time_s: float) -> None:
        """Confirm the submissions whose manifest `outage_message` names."""
        for job in self.unfinished_jobs.values():
            if job.pinning_deadline_s and _contains_uri(outage_message, job.manifest_uris):
                is_http = any(uri.startswith(("http://", "https://")) for uri in job.manifest_uris)
                deadline_s = time_s + HTTP_OUTAGE_TIMEOUT_S if is_http else -math.inf
                job.pinning_deadline_s = min(job.pinning_deadline_s, deadline_s)

    def start_job(self, job: Job) -> None:
        job.set_state("starting")
        if not job.has_started:
            job.history.record_event("job_started", "the job started")
            job.next_history_save_s = -math.inf  # A successor opens started jobs first.

    def end_job(self, job: Job, state: JobState, message: str, time_s: float) -> None:
        """End the job. Clients see that once it is saved."""
        previous_state, table_uri = job.status.state, job.table_uri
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
        job.position = replace(job.position, manifest_files=[])
        del self.unfinished_jobs[job.job_id]
        self.ending_table_uris[job.job_id] = table_uri
        history = job.history.take_snapshot()
        record = JobRecord(job.sequence_number, job.job_id, None, job.status, history)
        # A superseded coordinator's job fails, and must still be able to run on its successor.
        command = SaveJob(record, None if state == "failed" else table_uri, job.epoch)
        self._save_record(job, command, time_s)

    def confirm_save(self, job_id: str, error: str | None, time_s: float) -> None:
        if (job := self.jobs.get(job_id)) is None:
            return
        job.pending_save_count -= 1
        if error and job.spec and not job.is_accepted:
            if not job.pending_save_count:
                self._refuse_job(job, error)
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
        for job in self.unfinished_jobs.values():
            job.history.expire_incidents()
            if job.position_deadline_s is not None:
                if time_s >= max(job.position_deadline_s, job.pinning_deadline_s or -math.inf):
                    self._save_definition(job, time_s)
            elif job.history.has_unsaved_changes and time_s >= job.next_history_save_s:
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

    def _pin_manifest(self, job: Job, deadline_s: float) -> None:
        source = job.get_spec().source
        if isinstance(source, ManifestSource) and not job.position.manifest_files:
            job.pinning_deadline_s = deadline_s
            total_bytes = sum(item.pinned_bytes for item in self.unfinished_jobs.values())
            may_copy = total_bytes <= MAX_TOTAL_PINNED_BYTES
            command = PinManifest(job.job_id, source, may_copy, job.position.submit_time_s)
            self._outbox.add_command(command)

    def _restore_order(self, job: Job, time_s: float) -> None:
        """Move a job that was submitted again before the jobs that were first submitted later."""
        if not self.jobs.keys() >= set(job.position.predecessor_ids):
            job.earliest_open_s = time_s + RESUBMISSION_DELAY_S
        self._move_successors(job, time_s)

    def _move_successors(self, job: Job, time_s: float = math.inf) -> None:
        """Queue behind `job` the first job of its table that is later, and all after that."""

        def is_earlier(other: Job) -> bool:
            own_time_s, other_time_s = job.position.submit_time_s, other.position.submit_time_s
            is_delayed = not other.is_recovered and time_s < other.earliest_open_s
            is_newer = is_delayed and (other_time_s or 0) > (own_time_s or 0)
            return not is_newer and job.job_id not in other.position.predecessor_ids

        others = [item for item in self.unfinished_jobs.values() if item.table_uri == job.table_uri]
        for other in dropwhile(is_earlier, others):
            if other is not job:
                self.unfinished_jobs[other.job_id] = self.unfinished_jobs.pop(other.job_id)

    def _answer_waiters(self, job: Job, time_s: float) -> None:
        if not job.waiters or (job.pending_save_count and time_s < job.save_deadline_s):
            return
        has_ended = job.spec is None and job.interim_status is None
        waiters, job.waiters = job.waiters, []
        for waiter in waiters:
            is_due = job.is_accepted if waiter.is_submission else time_s >= waiter.deadline_s
            if has_ended or is_due:
                logs = [] if waiter.log_index is None else job.logs.read_records(waiter.log_index)
                position = job.position if waiter.is_submission else None
                reply = JobReply(job.get_status(time_s), logs, job.logs.next_index, position)
                reply.is_cancellation_unsaved = job.save_error is not None
                self._outbox.add_command(SendMessage(waiter.connection_id, reply))
            else:
                job.waiters.append(waiter)

    def _refuse_job(self, job: Job, error: str) -> None:
        for waiter in job.waiters:
            refusal = RequestRefused(f"job {job.job_id} was not accepted: {error}")
            self._outbox.add_command(SendMessage(waiter.connection_id, refusal))
        del self.unfinished_jobs[job.job_id]
        self._delete_job(job)

    def _delete_job(self, job: Job) -> None:
        del self.jobs[job.job_id]
        self._outbox.add_command(DeleteJob(job.sequence_number))

    def _save_definition(self, job: Job, time_s: float) -> None:
        if job.position_deadline_s is not None and job.pinning_deadline_s is not None:
            job.position = replace(job.position, is_manifest_late=True)
        job.position_deadline_s = None
        history = job.history.take_snapshot()
        record = JobRecord(job.sequence_number, job.job_id, job.spec, None, history, job.position)
        self._save_record(job, SaveJob(record), time_s)

    def _save_record(self, job: Job, command: SaveJob, time_s: float) -> None:
        job.pending_save_count += 1
        job.save_deadline_s = time_s + SAVE_TIMEOUT_S
        self._outbox.add_command(command)

    def _build_position(self, spec: JobSpec, submit_time_s: float | None) -> JobPosition:
        """Ended jobs are predecessors too, because a request of theirs may still be in flight."""
        uri, first_index = redact_and_truncate(spec.table_uri), -_MAX_OTHER_PREDECESSOR_COUNT
        job_ids = list(self.jobs)
        older_ids = [key for key in job_ids[:first_index] if self.jobs[key].status.table_uri == uri]
        predecessor_ids = older_ids + job_ids[first_index:]
        return JobPosition(submit_time_s=submit_time_s, predecessor_ids=predecessor_ids)

    def _add_record(self, record: JobRecord) -> Job:
        job_id, spec, status = record.job_id, record.spec, record.final_status
        if status is None:
            assert spec is not None
            uri = redact_and_truncate(spec.table_uri)
            status = JobStatus(job_id=job_id, state="queued", table_uri=uri, priority=spec.priority)
        logs = LogRing(self._get_unix_time_s)
        emit_log = partial(self._log_event, job_id, logs)
        history = EventHistory(self._get_unix_time_s, emit_log, record.history)
        position = record.position or JobPosition(submit_time_s=None)
        if spec and record.position is None:
            events = history.take_snapshot().events
            times_s = (event.time_s for event in events if event.kind == "job_submitted")
            position = self._build_position(spec, next(times_s, None))
        job = Job(record.sequence_number, spec, status, logs, history, position)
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


def _contains_uri(message: str, uris: Iterable[str]) -> bool:
    return any(re.search(re.escape(uri) + r"(?![\w.-])", message) for uri in uris)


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
