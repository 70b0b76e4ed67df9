"""Messages between a worker and the coordinator.

A run is one job on one manifest and table. It survives coordinator restarts, and positions have
a meaning only within it. Leases belong to the connection: after reconnecting, a worker sends
`Register`, then its unanswered `ReportBundle` and `RequestLease` messages again.
"""

import math
from typing import Literal, get_args

from msgspec import Struct
from pyroaring import BitMap

from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import (
    InputRecord,
    Requirements,
    StageSpec,
    TableTarget,
    WorkerSpec,
)
from headrace.protocol.messages.observation import FileIds, Observation, ObservationKey
from headrace.protocol.messages.outcome import Bundle, OutputFiles
from headrace.protocol.messages.parts import PartId, UnitShares
from headrace.protocol.messages.profile import ReportProfile, StartProfile
from headrace.protocol.messages.reports import PlanGains, StageReport
from headrace.protocol.messages.rewrite import RewriteOutcome, RewriteTask
from headrace.protocol.messages.scan import ScanOutcome, ScanTask
from headrace.protocol.messages.status import LogRecord
from headrace.protocol.stage_tree import ALL_TABLES

HEARTBEAT_INTERVAL_S = 0.5
MIN_BUNDLE_AGE_S = 1.0
# Both ends of a connection notice its loss within this time, through the keepalive timeout.
DISCONNECTION_TIMEOUT_S = 10.0
# A worker that is disconnected or paused keeps its shares of `max_concurrency` for this long.
SHARE_GRACE_S = 8.0
# A manifest row takes up to three times its size while it arrives. One above the first share of the
# budget is sent only on request, and one above the second does not fit.
MAX_UNREQUESTED_ROW_SHARE, MAX_ROW_SHARE = 1 / 256, 1 / 8

# Every role but "ordinary" overtakes queued inputs.
# recovered: a lost input. It starts at once, and then waits for older ones like any other.
# isolated: the attempt shares no batch.
# probe:    it is isolated, and starts again if it fails in an executor that may be broken.
# canary:  it starts again like a probe. Its input is committed, so its output is discarded.
# replay:   a canary whose rows are written to a file, which is compared and never committed.
# repeated_replay: a further run of a replay, which shows the columns that are random.
# fresh_replay:    the same in new executors: see `AttemptOptions.renewed_worker_ids`.
CanaryRole = Literal["canary", "replay", "repeated_replay", "fresh_replay"]
AttemptRole = Literal["ordinary", "recovered", "urgent", "isolated", "probe", CanaryRole]
CANARY_ROLES = frozenset(get_args(CanaryRole))
REPLAY_ROLES = CANARY_ROLES - {"canary"}
# About one batch: a check starts with inputs that have this many rows, but with few inputs.
CHECKED_ROW_COUNT = 16
# A canary that is "empty" had no output rows, so it may not have reached the later stages.
CanaryResult = Literal["done", "empty", "lost"] | Failure | OutputFiles


class Peer(Struct, frozen=True, array_like=True):
    """The identity and listening address of a worker."""

    worker_id: str
    address: str


class AttemptOptions(Struct, frozen=True, array_like=True):
    """What the failure policy requires of an attempt, on every worker that gets its rows."""

    # How long a failed call is repeated in place, whatever tokens its executor has.
    retry_timeout_s: float = 0.0
    # By stage index: the only worker that may run the stage for this attempt.
    hosts: dict[int, Peer] = {}
    # The index of a stage in which the input has timed out. Another timeout would prove nothing in
    # an executor whose last call has failed, so such an executor is replaced first.
    timeout_stage_index: int | None = None
    # For a canary: the index of the stage under check, after which its rows are dropped.
    last_stage_index: int | None = None
    # Ascending row indexes. An async executor never overlaps calls from both sides of one.
    row_barriers: tuple[int, ...] = ()
    # For a replay: it ends once the writer has this many of its first rows.
    max_row_count: int | None = None
    # For a fresh replay: the workers that replace their executors, once for each `renewal_id`.
    renewed_worker_ids: tuple[str, ...] = ()
    renewal_id: int = 0
    # The index of a stage that the input has crashed or stalled. Its rows there are suspects:
    # see `worker/execution/pools/suspects.py`. `timeout_stage_index` implies it.
    suspect_stage_index: int | None = None
    # For canaries, by position: the only units that a splittable stage computes.
    unit_shares: dict[int, UnitShares] = {}


class Admission(Struct, frozen=True, array_like=True):
    """The state of a worker's check. The worker keeps it for the run's next coordinator."""

    # If false, the worker runs only replays and the write stage.
    is_admitted: bool = True
    # The stages that the check has omitted, because the worker had no share of their calls or
    # their tables had no work.
    unchecked_indexes: frozenset[int] = frozenset()
    # The tables that had no rows to check it with, and for which it has matched no other worker.
    unmatched_mask: int = 0
    # It is among the `producer_ids` of all rows that the worker has while that mask is not 0.
    probation_id: int = 0

    @property
    def producer_ids(self) -> frozenset[int]:
        return frozenset([self.probation_id] if self.unmatched_mask else ())


class Register(Struct, tag=True):
    """The first message of a connection. `positions` are the inputs held for `run_id`."""

    spec: WorkerSpec
    run_id: str | None
    positions: BitMap
    admission: Admission = Admission()


class ReportIdle(Struct, tag=True):
    """The memory of a worker that has no run, and therefore sends no heartbeats."""

    used_bytes: int


class ReportSurvey(Struct, tag=True):
    """Answer `SurveyObservations`: whether each is as on this worker, or None if it lacks that."""

    run_id: str
    answers: list[tuple[ObservationKey, bool | None]]


class RunMessage(Struct, tag=True):
    """A message that the receiver ignores unless `run_id` is its current run."""

    run_id: str


class Heartbeat(RunMessage):
    """A worker's state, sent every `AssignPeers.heartbeat_interval_s` during a run."""

    used_bytes: int
    peak_bytes: int
    unstarted_count: int
    # The worker has no unstarted inputs, and its executors were mostly idle in this interval.
    is_idle: bool
    # The writer has been waiting for the store for a long time.
    is_writer_stalled: bool
    stages: list[StageReport]
    # Workers to which a link failed since the previous heartbeat.
    unreachable_worker_ids: list[str]
    logs: list[LogRecord]
    # All inputs of the worker await only their upload, which is making progress.
    is_flushing: bool = False
    # Inputs whose current call seems to hang on this worker, and the stage index of each.
    stalled_positions: tuple[int, ...] = ()
    stalled_stage_indexes: tuple[int, ...] = ()
    # By stage index: how often rows that were no suspects have recently crashed or stalled a slot.
    crash_counts: dict[int, int] = {}
    gains: PlanGains | None = None
    # Inputs that will not start before the next heartbeat, and so cannot have killed the worker.
    waiting_positions: BitMap | None = None
    # Workers to which a link is open but silent. The answer for lost ones is `CloseLinks`.
    silent_worker_ids: list[str] = []
    # How long the writer has awaited an upload, if that is far longer than usual.
    overdue_upload_s: float = 0.0
    # The same, if that is also a stall which the size of its files does not explain.
    undelivered_s: float = 0.0
    # What delays the writer, if anything does, is its disk and not the store.
    awaits_disk: bool = False
    # Those of `unreachable_worker_ids` for which it had rows that no other worker may take.
    blocking_worker_ids: list[str] = []
    # The cores that the supervisor's event loop has recently used. It cannot use more than one.
    supervisor_busy_share: float = 0.0
    # The share of the writer's recent busy time in which it computed, and did not wait.
    writer_computing_share: float = 0.0
    # It changes when the counters in `stages` start at 0 again, after the worker has left the run.
    counters_id: int = 0


class RequestLease(RunMessage):
    """Ask for up to `count` inputs. It stands until the next request or grant."""

    count: int
    unstarted_count: int


class RequestRow(RunMessage):
    """Ask for a row that a `GrantLease` has omitted. The answer is one with only that input."""

    position: int


class ReturnInputs(RunMessage):
    """Give up inputs: the answer to `RevokeInputs`, a part of draining, or after a lost link.

    It also follows each finished attempt whose `InputRecord.table_mask` lacked a table, because
    the input may need that table by now.
    """

    positions: BitMap
    # The worker that had rows of these inputs when a link to it was lost.
    lost_worker_id: str | None = None


class ReportRestarts(RunMessage):
    """Count started inputs of this worker that lost their rows, and must run again.

    Inputs in a `ReturnInputs` that names a lost worker are not included.
    """

    input_count: int
    # By position.
    input_ids: dict[int, str] = {}


class ReportFailures(RunMessage):
    """Give up inputs whose attempts failed."""

    inputs: list[FailedInput]


class ReportCanaries(RunMessage):
    """Answer `StartCanaries` with the result of each canary, by position."""

    group_id: int
    results: dict[int, CanaryResult]


class ReportBundle(RunMessage):
    """Ask for `bundle` to be committed. Reporting it twice is harmless."""

    bundle: Bundle
    # The `Admission.probation_id` of each unmatched worker that has had rows of its inputs.
    producer_ids: frozenset[int] = frozenset()


class ReportParts(RunMessage):
    """Parts of the input at `position` that are durable, and parts that no attempt may use."""

    position: int
    stored_parts: list[PartId]
    rejected_parts: list[PartId] = []
    # As in `ReportBundle`, for `stored_parts`.
    producer_ids: frozenset[int] = frozenset()


class ReportFirstRows(RunMessage):
    """The writer has the first rows of a running attempt, from workers that may be unmatched."""

    table_index: int
    attempt_id: int
    position: int
    # As in `ReportBundle`.
    producer_ids: frozenset[int]


class ReportRewrite(RunMessage):
    """Answer `GrantRewrite`. `outcome` is None if the writer has exited meanwhile."""

    task_id: str
    outcome: RewriteOutcome | None


class ReportScan(RunMessage):
    """Answer `GrantScan`. `outcome` is None if the writer has exited meanwhile."""

    task_id: str
    outcome: ScanOutcome | None


class ReportObservations(RunMessage):
    """What the worker's stages have read, or would read. Those that wait need an acceptance."""

    observed: list[Observation] = []
    # The queries about which this worker knows nothing.
    abstentions: list[ObservationKey] = []
    # After `Register`, and before any bundle: what the run's earlier coordinators have accepted.
    accepted: list[Observation] = []
    # Files that have changed in the run, and that this worker's stages have not written.
    write_queries: list[FileIds] = []
    # For each of `UpdateObservations.write_queries`: whether they have.
    write_answers: list[tuple[FileIds, bool]] = []
    # The path ids of scratch files that they have written again after reading them, as caches.
    rewritten_ids: list[int] = []


# unknown:   it may be an outage, if the stage has worked on any worker.
# full_disk: it is one. The stage has worked until then, although it may have had no output yet.
# unfit:     the worker's files or memory do not suit the job, which does not wait for a repair.
# job:       the pipeline, manifest or table is at fault. Another try would only delay the failure.
FaultKind = Literal["unknown", "full_disk", "unfit", "job"]


class ReportFault(RunMessage):
    """This worker cannot take part in the run, for a reason that is no input's fault."""

    message: str
    # The stage that has failed, if it is a single one.
    stage_index: int | None = None
    kind: FaultKind = "unknown"


class AnnounceDrain(RunMessage):
    """This worker is leaving: it needs no more leases and is no longer a peer or a writer."""


class RequestExit(RunMessage):
    """Sent after a drain for SIGTERM. The worker runs rewrite tasks until `AllowExit`."""


class AllowExit(RunMessage):
    """The held bundles are committed, or another worker remains for their rewrite tasks."""


class ReportDrained(RunMessage):
    """The last message of a worker that exits after SIGTERM."""


class StartRun(RunMessage):
    """Replace any other run with this one. A worker that already has it carries on.

    While the manifest and table are being opened, a provisional run lets executors start. It has
    epoch 0, `run_id == job_id` and no inputs. The job's actual run takes over its executors.

    `module_archive` is empty if the worker was sent the job's provisional run since it registered.
    """

    stages: list[StageSpec]
    module_archive: bytes
    tables: list[TableTarget]
    elapsed_s: float
    job_id: str
    admission: Admission = Admission()
    # The tables that are known to have work. The stages that only other tables need start no
    # executor before they have rows.
    table_mask: int = ALL_TABLES
    requirements: Requirements | None = None

    @property
    def is_provisional(self) -> bool:
        return not any(table.epoch for table in self.tables)

    def confirms_run(self, run: "StartRun") -> bool:
        return run.is_provisional and run.job_id == self.job_id


class AdmitWorker(RunMessage):
    """End the worker's check, before its first lease, or its probation for a table."""

    admission: Admission


class ResolveFirstRows(RunMessage):
    """Answer `ReportFirstRows`, once its workers have been compared or are alone."""

    table_index: int
    attempt_id: int
    # Its `producer_ids`. Empty if one of those has differed or left, so the attempt must restart.
    accepted_ids: frozenset[int]


class UpdateObservations(RunMessage):
    """Add to what the worker knows about the files and libraries of the job."""

    # The table's record. It follows `StartRun`.
    recorded: list[Observation] = []
    # Rows may be computed from these.
    accepted: list[Observation] = []
    # Another worker has observed these. The answer is this worker's value, or an abstention.
    queries: list[Observation] = []
    # The `ReportObservations.write_queries` of other workers, and the answers to this worker's.
    write_queries: list[FileIds] = []
    write_answers: list[tuple[FileIds, bool]] = []
    # After `StartRun`: the `ReportObservations.rewritten_ids` of the job's workers so far.
    rewritten_ids: list[int] = []


class SurveyObservations(Struct, tag=True):
    """Compare the files and libraries of a run with those of a worker, whichever run it has."""

    run_id: str
    observations: list[Observation]


class StopRun(RunMessage):
    """Discard all work of the run."""


class GrantLease(RunMessage):
    """Lease `inputs` to the worker. It may arrive without a request, as retries do.

    A large row is empty unless it answers a `RequestRow`, and its size is in `size_bytes`.
    """

    inputs: list[InputRecord]


class StartCanaries(RunMessage):
    """Run the committed inputs at `positions` as canaries. A `GrantLease` of them follows."""

    group_id: int
    positions: BitMap
    role: CanaryRole = "canary"
    options: AttemptOptions | None = None


class GrantRewrite(RunMessage):
    """Lease `task` to a worker that runs the write stage."""

    task_id: str
    task: RewriteTask
    table_index: int = 0


class GrantScan(RunMessage):
    """Lease `task` to a worker that runs the write stage."""

    task_id: str
    task: ScanTask
    # The worker will get the inputs that it finds, so it should cache their bytes.
    keeps_data: bool


class ExpediteInputs(RunMessage):
    """Start `positions` before all other inputs. A `GrantLease` of them follows."""

    positions: BitMap
    role: AttemptRole = "urgent"
    options: AttemptOptions | None = None


class LeaveRun(RunMessage):
    """Drain within `grace_s`, then register again without a run."""

    grace_s: float


class RevokeInputs(RunMessage):
    """Ask for up to `count` unstarted inputs back."""

    count: int


class CancelInputs(RunMessage):
    """Stop work on inputs that have an outcome or belong to another worker."""

    positions: BitMap


class AssignPeers(RunMessage):
    """Name the workers that may be offered this worker's rows, and the writer of its inputs.

    `writer` is the worker itself if it runs the write stage, and None while no worker does.
    A change of `writer` restarts the attempts that were bound to the previous one.
    """

    peers: list[Peer]
    writer: Peer | None
    # Workers are running out of inputs, so writers close their files early.
    is_ending: bool
    # A large cluster lengthens each worker's intervals between heartbeats and between files, which
    # bounds the request rates of the coordinator and the store. See journal/scaling.md.
    heartbeat_interval_s: float = HEARTBEAT_INTERVAL_S
    min_bundle_age_s: float = MIN_BUNDLE_AGE_S
    # Files close sooner while workers are being lost. `min_bundle_age_s` takes precedence.
    max_bundle_age_s: float = math.inf
    # By stage index: the workers that run an ordered stage for this one, each with its slots,
    # unless it runs all its attempts itself. No attempt starts while a list is empty.
    hosts: dict[int, list[tuple[Peer, int]]] = {}
    # How many of their slots this worker must feed, each with an input of its own.
    host_slot_count: int = 0
    # By stage index: this worker's share of `max_concurrency`, or 0 if the stage is disabled.
    call_limits: dict[int, int] = {}
    # The schema of each table, once a bundle of this run has been accepted.
    schemas: tuple[str | None, ...] = ()
    # The previous writer, if it is draining. It still writes the attempts that are bound to it.
    draining_writer_id: str | None = None
    # By stage name: the error types that valid inputs have had, or that may be an outage.
    transient_errors: dict[str, list[str]] = {}
    # The stages whose limit is 0 because the rows that they produce here cannot reach a writer.
    disabled_indexes: frozenset[int] = frozenset()
    # A stage has only workers that await their check. Rows that wait for it would block those
    # checks, so all attempts but replays start again afterwards.
    is_paused: bool = False
    # The stages that have so many `Heartbeat.crash_counts` that each slot needs a spare executor.
    crashing_indexes: frozenset[int] = frozenset()


class CloseLinks(RunMessage):
    """Stop waiting on the silent links to workers that the coordinator has lost too."""

    worker_ids: list[str]


class ResolveBundle(RunMessage):
    """Answer `ReportBundle`.

    The bundle is committed if `conflicts` is empty. Otherwise the inputs at `conflicts` have an
    outcome in its table already, and the writer reports a new bundle with any others.

    With `is_held`, the bundle is accepted, but its commit awaits other inputs and gets a second
    answer. Until then the writer reports it again on each new connection.
    """

    bundle_id: str
    conflicts: BitMap
    is_held: bool = False


WorkerMessage = (
    Register
    | ReportIdle
    | ReportSurvey
    | ReportProfile
    | Heartbeat
    | RequestLease
    | RequestRow
    | ReturnInputs
    | ReportRestarts
    | ReportFailures
    | ReportBundle
    | ReportCanaries
    | ReportParts
    | ReportFirstRows
    | ReportRewrite
    | ReportScan
    | ReportObservations
    | ReportFault
    | AnnounceDrain
    | RequestExit
    | ReportDrained
)
# The messages that a run applies to its state.
RunUpdate = (
    StartRun
    | AdmitWorker
    | ResolveFirstRows
    | LeaveRun
    | AllowExit
    | StartCanaries
    | ExpediteInputs
    | GrantLease
    | GrantRewrite
    | GrantScan
    | RevokeInputs
    | CancelInputs
    | AssignPeers
    | CloseLinks
    | ResolveBundle
    | UpdateObservations
)
CoordinatorMessage = RunUpdate | StopRun | SurveyObservations | StartProfile
