"""The inputs of the coordinator's state machine."""

from msgspec import Struct, field
from pyroaring import BitMap

from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import WorkerMessage
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.outcome import ErrorEntry
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import Request
from headrace.protocol.messages.rewrite import ReplacementGroup, RewriteTask
from headrace.protocol.messages.scan import ScanTask
from headrace.protocol.messages.status import JobStatus

TICK_INTERVAL_S = 0.1

# The name of a column, followed by the names of nested fields.
FieldPath = tuple[str, ...]
# A description of each field in which two outputs differ.
Differences = dict[FieldPath, str]


class RunSnapshot(Struct, kw_only=True):
    """The state of a job's manifest and of one of its tables when they were opened."""

    # These two, `scan_tasks` and `position_limit` are equal for all tables of a run.
    run_id: str
    input_count: int
    epoch: int
    schema: str | None = None
    outputs: BitMap = field(default_factory=BitMap)
    errors: BitMap = field(default_factory=BitMap)
    # Those of `errors` that are due a retry.
    due_errors: BitMap = field(default_factory=BitMap)
    # Inputs whose error entry is outdated. They are not among `errors`.
    stale_errors: BitMap = field(default_factory=BitMap)
    duplicates: BitMap = field(default_factory=BitMap)
    # Inputs that have an outcome but must be processed again.
    changed_count: int = 0
    # Those of them that have rows, in the order in which they should run.
    replacement_groups: list[ReplacementGroup] = field(default_factory=list)
    # False if `AuditFinished` follows. Nothing is committed until then.
    is_audited: bool = True
    # True if `SampleSelected` follows. Nothing is committed until the sample has been replayed.
    needs_replay: bool = False
    # With `on_change="replay"`: the job's pipeline differs from the table's.
    has_unaccepted_pipeline: bool = False
    # The table's fingerprint is that of an earlier release. A replay lets it adopt the job's.
    has_outdated_fingerprint: bool = False
    # True if `SampleSelected` follows only for the checks of workers, as after a restart.
    needs_sample: bool = False
    # What this job committed before the coordinator restarted.
    committed_count: int = 0
    job_errors: BitMap = field(default_factory=BitMap)
    # It includes the entries that `job_errors` has lost because the manifest's positions moved.
    job_error_count: int = 0
    row_count: int = 0
    # The time since such a job first started, including the outage. It is only displayed.
    elapsed_s: float = 0.0
    # What opening the table changed in it, such as a migration, for the job's history.
    notices: list[str] = field(default_factory=list)
    # The files and libraries that the table has recorded.
    observations: list[Observation] = field(default_factory=list)
    # The manifest grows by the inputs that these tasks and their successors find.
    scan_tasks: list[ScanTask] = field(default_factory=list)
    # If it grows: no input ever has this position or a later one.
    position_limit: int = 0

    @property
    def defers_sample(self) -> bool:
        """Whether `SampleSelected` follows the first appended inputs, which may have outputs."""
        return (
            bool(self.scan_tasks) and not self.outputs and (self.needs_replay or self.needs_sample)
        )


class ManifestExtension(Struct, kw_only=True):
    """The positions from `start` to `stop` that a manifest has gained, and one table's outcomes."""

    start: int
    stop: int
    # Those with a current outcome, and those with one that must be replaced.
    outputs: BitMap = field(default_factory=BitMap)
    errors: BitMap = field(default_factory=BitMap)
    stale_outputs: BitMap = field(default_factory=BitMap)
    stale_errors: BitMap = field(default_factory=BitMap)
    # Those of `errors` that are due a retry.
    due_errors: BitMap = field(default_factory=BitMap)
    # Those that repeat an earlier row.
    duplicates: BitMap = field(default_factory=BitMap)

    def list_positions(self) -> BitMap:
        """Return the positions of the distinct inputs that have no current output."""
        return (self.outputs | self.duplicates).flip(self.start, self.stop)


class PollResult(Struct, kw_only=True):
    """How a watched source differs from its run."""

    # By table index. It is empty if no input was appended.
    extensions: list[ManifestExtension] = field(default_factory=list)
    # The live positions whose input has another version now.
    superseded: BitMap = field(default_factory=BitMap)
    # Other positions whose input has changed, and so no longer gives their stored rows.
    outdated: BitMap = field(default_factory=BitMap)
    # Some new or changed inputs are appended only if the next poll finds them unchanged.
    has_unstable_inputs: bool = False
    must_reopen: bool = False
    # Why the source has no inputs, or could not be read.
    notice: str = ""


class TimedEvent(Struct):
    """The base class. `time_s` is monotonic and has an arbitrary origin."""

    time_s: float


class Tick(TimedEvent):
    """Sent every `TICK_INTERVAL_S`. Only timeouts depend on it."""


class Resumed(TimedEvent):
    """Precedes all other events after the process was stopped or blocked for `pause_s`."""

    pause_s: float


class TerminationRequested(TimedEvent):
    """The process exits once `Coordinator.is_draining` is false, or after a timeout."""

    has_other_release_installed: bool = False


class MessageReceived(TimedEvent):
    connection_id: int
    message: WorkerMessage | Request


class ConnectionClosed(TimedEvent):
    connection_id: int


class StoreUnavailable(TimedEvent):
    """Sent every few seconds while the coordinator retries an operation on a store."""

    message: str


class JobSaved(TimedEvent):
    """The result of `SaveJob`. An ended job has an `error` only if `CancellationSaved` follows."""

    job_id: str
    error: str | None = None


class CancellationSaved(TimedEvent):
    """A coordinator without `--state` has stored the cancellation in the job's table."""

    job_id: str


class JobAdmitted(TimedEvent):
    """The result of `AdmitJob`."""

    job_id: str
    admission: Admission
    # One of the tables has a lower ticket whose job has not ended.
    follows_unfinished_job: bool = False


class ResultFound(TimedEvent):
    """In place of a command's result: the table holds the final status of the job."""

    job_id: str
    status: JobStatus


class RunOpened(TimedEvent):
    """The result of `OpenRun`."""

    job_id: str
    # By table index.
    snapshots: list[RunSnapshot]


class AuditFinished(TimedEvent):
    """The second result of an `OpenRun` whose snapshot was not audited."""

    job_id: str
    duplicates: BitMap
    table_index: int = 0


class ManifestExtended(TimedEvent):
    """The result of `ExtendManifest`."""

    job_id: str
    # By table index.
    extensions: list[ManifestExtension]


class SourcePolled(TimedEvent):
    """The result of `PollSource`."""

    job_id: str
    result: PollResult


class SampleSelected(TimedEvent):
    """The second result of an `OpenRun` whose snapshot needs a replay or a sample."""

    job_id: str
    positions: list[int]
    # By position: the number of stored rows, if there are any.
    row_counts: dict[int, int] = {}
    table_index: int = 0


class OutputsCompared(TimedEvent):
    """The result of `CompareOutputs`. `differences` is None if a file could not be read."""

    job_id: str
    request_id: int
    differences: Differences | None
    table_index: int = 0


class VerdictApplied(TimedEvent):
    """The result of an `ApplyVerdict` that does not refuse the job."""

    job_id: str
    table_index: int = 0


class PartsClaimed(TimedEvent):
    """An optional result of `SendLease`: the stored parts from before the run that it carries."""

    job_id: str
    parts: list[PartId]


class LeaseMeasured(TimedEvent):
    """The optional result of `SendLease`: the mean size of its input records."""

    job_id: str
    record_bytes: int


class RewritesRequested(TimedEvent):
    """A `Commit` or `FinishRun` awaits `tasks`, by id, and no earlier ones of the table."""

    job_id: str
    tasks: dict[str, RewriteTask]
    table_index: int = 0


class CommitFinished(TimedEvent):
    """The result of `Commit`. `errors` are its entries, each with `input_id` and `uri`."""

    job_id: str
    errors: list[ErrorEntry]
    table_index: int = 0


class RunFinished(TimedEvent):
    """The result of `FinishRun`."""

    job_id: str
    message: str = ""
    unknown_input_ids: list[str] = []


class RunAborted(TimedEvent):
    """The result of `AbortRun`."""

    job_id: str
    # By table index: the outputs, error entries and rows that the job has committed, if known.
    totals: dict[int, tuple[int, int, int]] = {}
    # The message of a cancelled job, if its counts may not describe its effect on the table.
    message: str = ""
    # By table index: the epoch that has fenced the job's earlier coordinators.
    epochs: dict[int, int] = {}


class OperationFailed(TimedEvent):
    """A command for the job failed permanently."""

    job_id: str
    message: str
    # Another coordinator has opened the table for this same job, so opening it again resumes it.
    is_fenced_by_same_job: bool = False
    # A `TypeCheck` has changed the table, which must be opened again.
    has_retyped_column: bool = False
    # A later job has opened the table, which is free again if that one ends without a commit.
    is_table_busy: bool = False
    table_index: int = 0


JobEvent = (
    JobAdmitted
    | ResultFound
    | RunOpened
    | AuditFinished
    | ManifestExtended
    | SourcePolled
    | SampleSelected
    | OutputsCompared
    | VerdictApplied
    | PartsClaimed
    | LeaseMeasured
    | RewritesRequested
    | CommitFinished
    | RunFinished
    | RunAborted
    | OperationFailed
)
Event = (
    Tick
    | Resumed
    | TerminationRequested
    | MessageReceived
    | ConnectionClosed
    | StoreUnavailable
    | JobSaved
    | CancellationSaved
    | JobEvent
)
