"""Messages between a supervisor and its executors. Rows travel through the arena."""

import math

from msgspec import Struct
from pyroaring import BitMap

from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.job import StageSpec, TableTarget
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.parts import PartId, RejectedParts, Sidecars, SplitOptions
from headrace.protocol.messages.rewrite import RewriteOutcome, RewriteTask
from headrace.protocol.messages.scan import ScanOutcome, ScanTask
from headrace.protocol.messages.segment import Segment
from headrace.protocol.messages.status import LogRecord

# A task above this share of the budget is not stacked while another is in memory.
MAX_OVERLAP_SHARE = 1 / 20
# The time limit of a stage's constructor, unless its `timeout_s` is longer.
MIN_CONSTRUCTION_TIMEOUT_S = 1800.0
# A call is stalled once it has outlasted a short outage, and this multiple of finished calls.
MIN_STALL_S = MIN_OUTAGE_TIMEOUT_S + 1
STALL_FACTOR = 2


class _Message(Struct, tag=True, array_like=True):
    pass


class Configure(_Message):
    """The first message: the fused `stages` to run, and what the built-in stages need.

    A writer that started in a provisional run gets a second one, before its first task.
    """

    stages: list[StageSpec]
    status_offset: int
    module_directory: str
    scratch_directory: str
    scratch_limit_bytes: int
    budget_bytes: int
    job_id: str
    # The tables below the stages, which for the writer are all.
    tables: list[TableTarget]
    # Run at a low CPU priority.
    is_background: bool
    # What the executor reports for the agreement of the workers. A gate sees the opens itself.
    reports_imports: bool = False
    reports_opens: bool = False
    reports_construction_opens: bool = False


class RunTask(_Message):
    """Process `segments`, with at most `batch_rows` rows in one call.

    An executor with an ordered stage must get all segments of an attempt, even those without
    rows, in path order. A segment of another attempt abandons the unfinished one.
    """

    task_id: int
    segments: list[Segment]
    batch_rows: int
    # The threads that each numerical library may use from this task on. 0 changes nothing.
    thread_count: int = 0
    # For fetch: a larger object is left for the next stage to read. 0 means the default.
    max_object_bytes: int = 0
    # Whether an input of the task has failed or been lost before, or is a canary.
    is_retry: bool = False
    # Whether one of the executor's stages is in `AssignPeers.transient_errors`.
    has_transient_errors: bool = False
    # By attempt id: each `AttemptOptions.retry_timeout_s` that is not 0.
    retry_timeouts_s: dict[int, float] | None = None
    # The attempts among `segments` that are canaries or replays.
    canary_ids: tuple[int, ...] = ()
    # Unless 0, it replaces `GrantBlock.stage_count` for all rows of the task.
    stage_count: int = 0
    # By attempt id: each `AttemptOptions.row_barriers` that is not empty.
    row_barriers: dict[int, tuple[int, ...]] | None = None
    # Those of `canary_ids` whose rows are compared.
    replay_ids: tuple[int, ...] = ()
    # For a filter or flat_map: the heap that fits beside one executor of each other pool.
    max_heap_bytes: int = 0
    # For map_batches: another executor checks that the stage keeps the order of its rows.
    skips_order_probe: bool = False
    # By attempt id, for a splittable stage: the options that are not the default.
    split_options: dict[int, SplitOptions] | None = None
    # The rows that one executor of that stage has lately passed on in `PART_S`, or 0 if unknown.
    part_rows: int = 0
    # Few tasks remain, so divide each of these rows into this many, where that is possible.
    min_part_count: int = 1
    # Before a fork: the tables of all `segments`.
    table_mask: int = 0
    # An input that runs on the worker has started again for lack of memory.
    is_memory_short: bool = False
    # For the writer, by attempt id: the `Attempt.sidecars` that a table of the segments lacks.
    sidecars: dict[int, Sidecars] | None = None


class GrantBlock(_Message):
    """Credit for output: arena bytes to fill, in segments of at most `segment_rows` rows."""

    offset: int
    size_bytes: int
    segment_rows: int
    # Unless 0, emit the output of this many fused stages, and leave the rest to other executors.
    stage_count: int = 0
    # Whether the worker's cores are the limit, so that no consumer gains from a partial block.
    is_steady: bool = False


class DiscardAttempts(_Message):
    attempt_ids: list[int]
    # For the writer: a stage has failed, so the next attempts can use the whole parts of these.
    stores_parts: bool = False


class SetConcurrency(_Message):
    """Limit the calls that an async stage has in flight."""

    call_count: int


class QueryOpenCalls(_Message):
    """Ask fetch or an async stage for `OpenCalls`, if that has changed, up to this task."""

    max_task_id: int


class ShareTask(_Message):
    """Other executors lack rows, so queue what remains of the task's part, if that is possible."""

    task_id: int


class MarkUnits(_Message):
    """The worker drains, so append a `PartMarker` after each further unit of the task's part."""

    task_id: int


class TrimHeap(_Message):
    """Return the memory that the allocator keeps for the next rows."""


class AdoptSchema(_Message):
    """The table's schema, which the writer's later files follow."""

    schema: str
    table_index: int = 0


class SetPartScope(_Message):
    """What the rows of the writer's later tasks depend on, besides the job and their input."""

    # The accepted ones.
    observations: list[Observation]
    # The worker has passed its check.
    may_store: bool
    # No part is stored while the writer gets the rows of split inputs faster.
    max_bytes_per_s: float = math.inf
    table_index: int = 0
    # A stage of the table may remember rows, so the parts of concurrent attempts conflict.
    may_remember_rows: bool = False


class CloseBundle(_Message):
    pass


class RewriteBundle(_Message):
    bundle: Bundle
    conflicts: BitMap


class RunRewrite(_Message):
    task_id: str
    task: RewriteTask
    table_index: int = 0


class RunScan(_Message):
    task_id: str
    task: ScanTask
    keeps_data: bool


class Ready(_Message):
    """The stages are constructed."""

    heap_bytes: int


class ModulesImported(_Message):
    """The top-level modules of libraries that the executor's later messages depend on."""

    names: list[str]
    # By their description: the digests of code and seeds that the fingerprint does not reach.
    code_digests: dict[str, str] = {}
    # The modules of the job itself.
    sent_names: list[str] = []


class FileOpened(_Message):
    """Python code has opened a file. The last fields are from the executor's status cell."""

    # Empty if `name` is absolute.
    directory: bytes
    name: bytes
    flags: int
    activity: int
    attempt_id: int


class ConstructionOpens(_Message):
    """Precedes `Ready`. The gate cannot tell these opens from those of native code."""

    opens: list[FileOpened]
    # Those whose path comes from the job's own code.
    passed_opens: list[FileOpened] = []


class RequestBlock(_Message):
    """Ask for a `GrantBlock`. An executor has at most one block or request at a time."""

    min_bytes: int


class EmitBlock(_Message):
    """Hand over `segments`, and the unused rest of the executor's block if `returns_block`."""

    segments: list[Segment]
    returns_block: bool
    # How many fused stages the rows have passed. 0 means all.
    stage_count: int = 0
    # If set, the rows are no output, but unstarted work for the fused stage at this offset.
    requeue_offset: int | None = None


class TrimTask(_Message):
    """Hand back all but the first `segment_count` segments of a task. They were not started."""

    task_id: int
    segment_count: int


class TaskDone(_Message):
    task_id: int
    busy_s: float = 0.0
    # The executor's own measurement, taken while it holds at most one small batch.
    heap_bytes: int = 0
    # How many successful calls of a map_batches or async stage `busy_s` covers.
    call_count: int = 1
    # The rows of those calls. None if they are all rows of the task.
    row_count: int | None = None
    # The CPU time of the process and its children since the previous `TaskDone` or `Ready`.
    cpu_s: float = 0.0
    # How many of an async stage's successful calls had failed before.
    repeated_count: int = 0
    # The `Failure.success_age_s` of each of the executor's stages, for the case of a crash.
    success_ages_s: tuple[float | None, ...] = ()
    # A map_batches stage has kept the order of its rows in the first probes.
    is_order_checked: bool = False
    # The rows that a splittable stage has passed on.
    split_row_count: int = 0


class ConcurrencyReached(_Message):
    """The answer to `SetConcurrency`: at most `call_count` calls are in flight from now on."""

    call_count: int


class OpenCalls(_Message):
    """What is left of a task whose calls have all started. It follows the other rows' output."""

    task_id: int
    attempt_ids: set[int]
    # The calls that count against the limit on calls in flight.
    row_count: int
    # Those of `attempt_ids` with a call that seems to hang.
    stalled_ids: set[int]


class BatchFailed(_Message):
    """A call with `row_count` rows failed, and was bisected. It had taken `duration_s`."""

    row_count: int
    duration_s: float
    # Whether all its rows succeeded in the smaller calls.
    is_too_large: bool


class AttemptsFailed(_Message):
    # By attempt id, in the order in which they failed.
    failures: dict[int, Failure]


class AttemptDropped(_Message):
    """The writer has discarded an attempt to make room for another. It must start again."""

    attempt_id: int


class PartStored(_Message):
    part: PartId


class PartsRejected(_Message):
    attempt_id: int
    result: RejectedParts


class ExecutorFault(_Message):
    """The executor cannot go on, for a reason that is no input's fault."""

    message: str
    may_be_outage: bool = False
    # The supervisor sets this for a process that ended without a message.
    is_crash: bool = False
    # A stage has broken its contract, so another executor would not help.
    is_permanent: bool = False
    is_disk_full: bool = False


class ReplaceExecutor(_Message):
    """The executor's next segment needs a new process. The supervisor ends this one."""


class EmitLog(_Message):
    record: LogRecord


class BundleWritten(_Message):
    bundle: Bundle
    attempt_ids: list[int]
    # The bundle holds one replay and no other rows, and is never committed.
    is_replay: bool = False
    # For a replay: the SHA-256 of each file.
    file_digests: tuple[bytes, ...] = ()


class BundleReplaced(_Message):
    """The answer to `RewriteBundle`. `bundle` is None if the old files were unreadable."""

    previous_bundle_id: str
    bundle: Bundle | None


class RewriteDone(_Message):
    task_id: str
    outcome: RewriteOutcome


class ScanDone(_Message):
    task_id: str
    outcome: ScanOutcome


SupervisorMessage = (
    Configure
    | RunTask
    | GrantBlock
    | DiscardAttempts
    | SetConcurrency
    | QueryOpenCalls
    | ShareTask
    | MarkUnits
    | TrimHeap
    | AdoptSchema
    | SetPartScope
    | CloseBundle
    | RewriteBundle
    | RunRewrite
    | RunScan
)
ExecutorMessage = (
    Ready
    | RequestBlock
    | EmitBlock
    | TrimTask
    | TaskDone
    | ConcurrencyReached
    | OpenCalls
    | BatchFailed
    | AttemptsFailed
    | AttemptDropped
    | PartStored
    | PartsRejected
    | ExecutorFault
    | ReplaceExecutor
    | EmitLog
    | BundleWritten
    | BundleReplaced
    | RewriteDone
    | ScanDone
)
# These end in the supervisor's I/O layer, which delays later messages for them.
ObservationMessage = ModulesImported | FileOpened | ConstructionOpens
