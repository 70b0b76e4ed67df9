"""Measurements that workers report, and the views of them that the coordinator serves."""

from typing import Literal

from msgspec import Struct

from headrace.protocol.job import WorkerSpec
from headrace.protocol.outcome import ErrorEntry
from headrace.protocol.reports import StageCounters


class LogRecord(Struct, frozen=True, kw_only=True):
    """Text that a stage printed, the traceback of a failed attempt, or a notice of the engine."""

    worker_id: str = ""
    stage: str = ""
    input_id: str = ""
    text: str


class StageStatus(Struct, frozen=True, kw_only=True):
    """One stage on all workers. Shares cover the last seconds, or all of a job that has ended."""

    name: str
    resources: dict[str, int]
    executor_count: int
    busy_share: float
    starved_share: float
    blocked_share: float
    memory_limited_share: float = 0.0
    queued_bytes: int
    expansion: float
    mean_batch_rows: float
    counters: StageCounters


class WorkerStatus(Struct, frozen=True, kw_only=True):
    """A connected worker. Memory is what its ledger charges, an upper bound on resident bytes."""

    spec: WorkerSpec
    used_bytes: int
    peak_bytes: int
    leased_count: int
    fault: str | None = None


JobState = Literal["queued", "starting", "running", "succeeded", "failed", "cancelled"]


class JobStatus(Struct, frozen=True, kw_only=True):
    """The progress of a job, or its result once `has_ended`."""

    job_id: str
    state: JobState
    table_uri: str
    # The cause of a failure, or what a job that makes no progress is waiting for.
    message: str = ""
    # Rows in the manifest. The next five counts add up to it, unless the job has a limit.
    input_count: int = 0
    committed_count: int = 0
    error_count: int = 0
    # Inputs that had an outcome before this job was submitted, and those with an error entry.
    skipped_count: int = 0
    skipped_error_count: int = 0
    # Manifest rows that repeat an earlier row.
    duplicate_count: int = 0
    remaining_count: int = 0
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

    @property
    def has_ended(self) -> bool:
        return self.state in ("succeeded", "failed", "cancelled")


class ClusterStatus(Struct, frozen=True, tag=True):
    """All connected workers, and the jobs in submission order."""

    workers: list[WorkerStatus]
    jobs: list[JobStatus]
