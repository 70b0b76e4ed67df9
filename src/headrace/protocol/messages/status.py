"""Measurements that workers report, and the views of them that the coordinator serves."""

import os
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Literal, TypeVar

from msgspec import Struct, field

from headrace.errors import ConfigurationError
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.protocol.messages.reports import StageCounters
from headrace.storage.uri import normalize_uri, redact_text

T = TypeVar("T")

EventKind = Literal[
    "job_submitted",
    "job_started",
    "job_ended",
    "coordinator_changed",
    "coordinator_paused",
    "worker_joined",
    "worker_moved",
    "worker_drained",
    "worker_lost",
    "worker_excluded",
    "input_suspected",
    "inputs_copied",
    "table_changed",
    "replay",
    "store_outage",
    "partition",
    "circuit_open",
    "stage_unresponsive",
]
# These have a duration.
INCIDENT_KINDS: tuple[EventKind, ...] = (
    "store_outage",
    "partition",
    "circuit_open",
    "stage_unresponsive",
)
# These occur in a job without any fault.
ROUTINE_EVENT_KINDS = (
    "job_submitted",
    "job_started",
    "job_ended",
    "worker_joined",
    "worker_moved",
    "inputs_copied",
)


class HistoryEvent(Struct, kw_only=True, omit_defaults=True):
    """An entry of a job's event history. Times are Unix times of the coordinator."""

    time_s: float
    kind: EventKind
    text: str
    worker_id: str = ""
    stage: str = ""
    # Started inputs that must run again because of this event, or None if that is unknown.
    repeated_count: int | None = 0
    # For an incident, its duration so far, and whether it continues.
    duration_s: float | None = None
    is_ongoing: bool = False


WorkerLifecycle = Literal["active", "moved", "drained", "lost", "excluded", "finished"]


class WorkerRecord(Struct, kw_only=True):
    """One worker's part in a job."""

    worker_id: str
    state: WorkerLifecycle
    memory_bytes: int
    peak_bytes: int = 0


class LostAttempts(Struct, frozen=True):
    """The inputs without an outcome that were lost with one worker."""

    worker_id: str
    # A serialized bitmap.
    positions: bytes
    # By position: for how long it had run in isolation, if that loss is confirmed.
    isolated_durations_s: dict[int, float]


class InputLosses(Struct, frozen=True):
    # The positions are valid only in this run.
    run_id: str
    deaths: list[LostAttempts] = []


class InputFailures(Struct, frozen=True):
    """The evidence against one input, in its turn for the tables of `table_mask`."""

    table_mask: int
    attempt_count: int
    # Each failure without its texts, and how long before the last one's end it began and ended.
    counted: list[tuple[Failure, float, float]]


class JobFailures(Struct, frozen=True):
    # The positions are valid only in this run.
    run_id: str
    inputs: dict[int, InputFailures]
    # For each stage of the failure policy, by error type: the counts of valid inputs and canaries.
    error_counts: list[tuple[dict[str, int], dict[str, int]]]


class JobHistory(Struct, frozen=True, kw_only=True, tag=True):
    """The newest events of each kind, oldest first, and the workers that have served the job."""

    events: list[HistoryEvent] = []
    workers: list[WorkerRecord] = []
    # These also count the events that were dropped.
    event_counts: dict[EventKind, int] = {}
    repeated_count: int = 0
    # An event has repeated an unknown number of inputs, so `repeated_count` is a lower bound.
    has_uncounted_repeats: bool = False
    input_losses: InputLosses | None = None
    failures: JobFailures | None = None
    # The workers that have joined when their rows could be compared with none of the table.
    unchecked_worker_count: int = 0
    # Only in `--state`: the counts from which a successor's status starts.
    progress: "JobStatus | None" = None


class LogRecord(Struct, frozen=True, kw_only=True):
    """Text that a stage printed, the traceback of a failed attempt, or a notice of the engine."""

    worker_id: str = ""
    stage: str = ""
    input_id: str = ""
    text: str
    # The Unix time at which the coordinator received the record.
    time_s: float = 0.0
    # Set if the record reports an event of the job's history.
    event_kind: EventKind | None = None


class StageStatus(Struct, frozen=True, kw_only=True):
    """One stage on all workers. Shares cover the last seconds, or all of a job that has ended."""

    name: str
    resources: dict[str, int | float]
    executor_count: int
    busy_share: float
    starved_share: float
    blocked_share: float
    memory_limited_share: float = 0.0
    queued_bytes: int
    expansion: float
    mean_batch_rows: float
    counters: StageCounters
    # Stages are in preorder. These are the forks above the stage, and whether one is its parent.
    fork_count: int = 0
    starts_branch: bool = False
    # With several tables: the index in `JobStatus.tables` of each that gets the stage's output.
    table_indexes: tuple[int, ...] = ()
    # How long calls have run without one that has returned or yielded, from 15 s on.
    silent_s: float = 0.0


class OpenCircuit(Struct, frozen=True, kw_only=True):
    """A stage that is down: it fails even for inputs that it has processed, or has never worked."""

    stage: str
    # The inputs that have failed in the stage and have no outcome yet.
    held_input_count: int
    duration_s: float
    # The type and message of its latest error.
    error: str


class WorkerStatus(Struct, frozen=True, kw_only=True):
    """A connected worker. Memory is what its ledger charges, an upper bound on resident bytes."""

    spec: WorkerSpec
    used_bytes: int
    peak_bytes: int
    leased_count: int
    fault: str | None = None
    job_id: str | None = None
    is_draining: bool = False


JobState = Literal["queued", "starting", "running", "succeeded", "failed", "cancelled"]


class TableStatus(Struct, frozen=True, kw_only=True):
    """One table of a job. Each count is that of a `JobStatus` whose job writes only this table."""

    committed_count: int = 0
    error_count: int = 0
    skipped_count: int = 0
    skipped_error_count: int = 0
    changed_count: int = 0
    duplicate_count: int = 0
    remaining_count: int = 0
    row_count: int = 0
    recent_errors: list[ErrorEntry] = []


class TableMapping(Mapping[str, T]):
    """A value for each table of a job. A key may be any spelling of the table's URI, or a path."""

    def __init__(self, values: dict[str, T]) -> None:
        self._values = values

    def __getitem__(self, uri: str | os.PathLike[str]) -> T:
        if (key := os.fspath(uri)) not in self._values:
            with suppress(ConfigurationError):
                key = redact_text(normalize_uri(key).rstrip("/"))
        return self._values[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __repr__(self) -> str:
        return repr(self._values)


class JobStatus(Struct, frozen=True, kw_only=True):
    """The progress of a job, or its result once `has_ended`.

    With several tables, each input still counts once: as remaining while any table lacks it, then
    as an error if the job has given it an entry in any table, and as skipped if no table needed it.
    `row_count` is the sum over the tables.
    """

    job_id: str
    state: JobState
    # The first of `tables`.
    table_uri: str
    # By URI, in the order of the job's tables. Empty in a status that an earlier release has saved.
    table_statuses: dict[str, TableStatus] = field(default_factory=dict, name="tables")
    priority: int = 0
    worker_count: int = 0
    # The cause of a failure, what the job is waiting for, or the result of a maintenance job.
    message: str = ""
    # The job is "running", but makes no progress until the cause in `message` ends.
    is_waiting: bool = False
    # For a deletion, the first of the ids that had no outcome.
    unknown_input_ids: list[str] = []
    # Rows in the manifest. The next five counts add up to it, unless the job has a limit.
    input_count: int = 0
    committed_count: int = 0
    error_count: int = 0
    # Inputs that had an outcome before this job was submitted, and those with an error entry.
    skipped_count: int = 0
    skipped_error_count: int = 0
    # Inputs that are processed again because they or the pipeline changed. They are not skipped.
    changed_count: int = 0
    # Manifest rows that repeat an earlier row, or whose `unique_by` key belongs to another input.
    duplicate_count: int = 0
    remaining_count: int = 0
    # Those of the remaining inputs whose new outcome awaits the rest of their file or shard.
    held_count: int = 0
    # The shards whose samples `input_count` lacks in part or in whole. There is no `eta_s` then.
    unscanned_count: int = 0
    # Meanwhile, the shards that this run has scanned to their end.
    scanned_count: int = 0
    # The tasks that rewrite files of the table, as far as they are known.
    pending_rewrite_count: int = 0
    finished_rewrite_count: int = 0
    row_count: int = 0
    elapsed_s: float = 0.0
    inputs_per_s: float = 0.0
    eta_s: float | None = None
    # The highest ratio of memory to budget on any worker.
    peak_memory_share: float = 0.0
    stages: list[StageStatus] = []
    recent_errors: list[ErrorEntry] = []
    # One sentence that names the slowest stage and what to add.
    bottleneck: str = ""
    ongoing_incidents: list[EventKind] = []
    open_circuits: list[OpenCircuit] = []
    # The totals of the job's `JobHistory`.
    event_counts: dict[EventKind, int] = {}
    repeated_count: int = 0
    has_uncounted_repeats: bool = False
    unchecked_worker_count: int = 0

    @property
    def tables(self) -> TableMapping[TableStatus]:
        """The counts of each table, by the URI that `write_delta` was given."""
        return TableMapping(self.table_statuses or {self.table_uri: self.extract_counts()})

    def extract_counts(self) -> TableStatus:
        """Return the counts of the whole job, which are those of its table if it has only one."""
        return TableStatus(**{name: getattr(self, name) for name in TableStatus.__struct_fields__})

    @property
    def has_ended(self) -> bool:
        return self.state in ("succeeded", "failed", "cancelled")

    @property
    def displayed_state(self) -> str:
        return "waiting" if self.is_waiting else self.state


class DashboardLink(Struct, frozen=True):
    """The dashboard of another coordinator with the same `--state`."""

    address: str
    is_active: bool


class ClusterStatus(Struct, frozen=True, tag=True):
    """All connected workers, and the jobs in submission order."""

    workers: list[WorkerStatus]
    jobs: list[JobStatus]
    # Only the dashboard of a standby reports this. It has no workers and no jobs.
    is_standby: bool = False
    # Only a dashboard reports these.
    other_dashboards: list[DashboardLink] = []
    # By resource, with "cpu" for the stages that name none: how many workers the jobs can use.
    desired_workers: dict[str, int] = {}
    # Those of the coordinator, as in `WorkerSpec`.
    release: str = ""
    protocol_version: int = 0
