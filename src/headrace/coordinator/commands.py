"""The outputs of the coordinator's state machine."""

import math
from typing import Protocol
from weakref import WeakValueDictionary

from msgspec import Struct, field
from pyroaring import BitMap

from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.control import (
    MAX_ROW_SHARE,
    MAX_UNREQUESTED_ROW_SHARE,
    CoordinatorMessage,
)
from headrace.protocol.messages.job import JobSpec, WorkerSpec
from headrace.protocol.messages.observation import Observation
from headrace.protocol.messages.outcome import Bundle, ErrorEntry, OutputFiles, TypeCheck
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.requests import Reply
from headrace.protocol.messages.rewrite import RewriteOutcome
from headrace.protocol.messages.scan import ScanResult
from headrace.protocol.messages.status import JobHistory, JobStatus, LogRecord
from headrace.units import MIB

# The input records of one `GrantLease` stay below this size, unless there is only one.
LEASE_MESSAGE_BYTES = 2 * MIB


class JobRecord(Struct, frozen=True):
    """What `--state` holds for a job: `spec` until it ends, and `final_status` afterwards."""

    sequence_number: int
    job_id: str
    spec: JobSpec | None = None
    final_status: JobStatus | None = None
    history: JobHistory | None = None
    # None once the job has ended, and in the records of releases before 187154c.
    admission: Admission | None = field(default=None, name="position")


class SendMessage(Struct):
    connection_id: int
    message: CoordinatorMessage | Reply


class SendLease(Struct):
    """Send the inputs at `positions` as `GrantLease`, before any later message to the worker."""

    connection_id: int
    run_id: str
    positions: BitMap
    max_row_bytes: float = math.inf
    # For a repeated replay: vary what the table does not know about the inputs' source rows.
    is_repetition: bool = False
    # By position: the `InputRecord.stored_parts` of the inputs that have any.
    stored_parts: dict[int, tuple[PartId, ...]] = {}
    # `positions` by their `InputRecord.table_mask`.
    groups: dict[int, BitMap] = {}


class CloseConnection(Struct):
    connection_id: int


class AdmitJob(Struct):
    """Pin the job's manifest and take its tickets, or wait until `admission` may open the tables.

    It has no result once the job has ended or was deleted.
    """

    sequence_number: int
    job_id: str
    spec: JobSpec
    admission: Admission | None = None
    # Keep the content of small manifest files, and not only their versions.
    may_copy: bool = True


class SaveJob(Struct):
    """Store `record` in place of any record with the same sequence number.

    A final status is written until that succeeds. It is also stored in each table of `epochs`.
    Except for a failure, either `--state` or all of those tables suffice.
    """

    record: JobRecord
    # By table URI: the epoch with which this coordinator has opened the table, or 0.
    epochs: dict[str, int] = {}


class SaveHistory(Struct):
    """Store `history` in place of that of the unfinished job's record. It has no result."""

    sequence_number: int
    history: JobHistory


class LogEvent(Struct):
    """Write an event of a job's history to the coordinator's own log."""

    job_id: str
    record: LogRecord


class DeleteJob(Struct):
    sequence_number: int


class OpenRun(Struct):
    """Open the job's manifest and tables."""

    job_id: str
    spec: JobSpec
    admission: Admission
    # The job has had a run before, or may have had one.
    is_recovered: bool = False


class Commit(Struct):
    """Commit outcomes. An entry with an empty `input_id` takes it from the manifest."""

    job_id: str
    bundles: list[Bundle]
    errors: list[ErrorEntry]
    # These are the last outcomes of the run.
    is_final: bool = False
    # In place of outcomes: copy the files that a later commit of these positions will replace.
    upcoming_positions: BitMap | None = None
    # After the outcomes: decide between the types of these inputs and those of the table.
    type_check: TypeCheck | None = None
    # The files and libraries from which `bundles` were computed.
    observations: list[Observation] = []
    table_index: int = 0


class ExtendManifest(Struct):
    """Append the inputs of `results` in order. No other result follows if `is_last`."""

    job_id: str
    results: list[ScanResult]
    is_last: bool


class PollSource(Struct):
    """List the source of a job with `watch_s`, and append the inputs that a table lacks."""

    job_id: str
    # The positions that a table has yet to commit. No input with one of their ids is appended.
    live_positions: BitMap
    # The number of error entries that the job has committed.
    error_count: int


class DeleteParts(Struct):
    """Delete stored parts of the job's run. It has no result."""

    job_id: str
    parts: list[PartId]
    table_index: int = 0


class CheckOwnership(Struct):
    """Fail as a commit would if another writer has opened the table. It has no other result."""

    job_id: str
    table_index: int = 0


class FinishRewrite(Struct):
    """Pass on the outcome of one task of `RewritesRequested`."""

    job_id: str
    task_id: str
    outcome: RewriteOutcome
    table_index: int = 0


class CompareOutputs(Struct):
    """Compare two outputs of each position. None stands for that of the table's sample."""

    job_id: str
    request_id: int
    old: dict[int, OutputFiles | None]
    new: dict[int, OutputFiles]
    # Also omit the columns that may hold the day on which they were computed.
    ignores_calendar: bool
    # Omit nothing but the job's volatile columns.
    is_strict: bool = False
    table_index: int = 0


class CancelComparison(Struct):
    """Skip a `CompareOutputs` that has not started. Its `OutputsCompared` then has no result."""

    job_id: str
    request_id: int


class ApplyVerdict(Struct):
    """Apply a table's `on_change` to the differences that its replay or its files have shown.

    Without `differences`, the job's pipeline and `observations` become the table's.
    """

    job_id: str
    differences: tuple[str, ...]
    observations: list[Observation] = []
    table_index: int = 0


class FinishRun(Struct):
    """Make the final commit of each table whose last `Commit` was not final."""

    job_id: str


class AbortRun(Struct):
    """Start no further commit, and wait only for a log entry that is being written."""

    job_id: str
    # If an earlier coordinator may have run the job: its tables, which then have the job's counts.
    table_uris: list[str] = []
    # To fence those coordinators too: the epoch with which this one has opened each table, or 0.
    epochs: list[int] | None = None


class CloseRun(Struct):
    """Abandon the run's operations, and close its manifest and tables."""

    job_id: str


Command = (
    SendMessage
    | SendLease
    | CloseConnection
    | AdmitJob
    | SaveJob
    | SaveHistory
    | LogEvent
    | DeleteJob
    | OpenRun
    | Commit
    | ExtendManifest
    | PollSource
    | DeleteParts
    | CheckOwnership
    | FinishRewrite
    | CompareOutputs
    | CancelComparison
    | ApplyVerdict
    | FinishRun
    | AbortRun
    | CloseRun
)


class _LeaseSource(Protocol):
    def fill_lease(self, lease: SendLease) -> None:
        """Set `stored_parts`, and `groups` if it is empty."""


class Outbox:
    """Collects the commands that one event causes, and addresses those for workers."""

    def __init__(self) -> None:
        self.connection_ids: dict[str, int] = {}
        # By the id of each open run.
        self.lease_sources: WeakValueDictionary[str, _LeaseSource] = WeakValueDictionary()
        self._commands: list[Command] = []

    def add_command(self, command: Command) -> None:
        self._commands.append(command)

    def send_message(self, worker_id: str, message: CoordinatorMessage) -> None:
        """Send `message` on the worker's current connection, if it has one."""
        if worker_id in self.connection_ids:
            self.add_command(SendMessage(self.connection_ids[worker_id], message))

    def send_lease(
        self,
        worker: WorkerSpec,
        run_id: str,
        positions: BitMap,
        *,
        table_mask: int = 0,
        is_requested: bool = False,
        is_repetition: bool = False,
    ) -> None:
        """Send inputs. Their large rows are included only if the worker has requested them.

        Without `table_mask`, each input runs for the tables that lack it.
        """
        connection_id = self.connection_ids[worker.worker_id]
        share = MAX_ROW_SHARE if is_requested else MAX_UNREQUESTED_ROW_SHARE
        max_row_bytes = max(share * worker.memory_bytes, LEASE_MESSAGE_BYTES)
        lease = SendLease(connection_id, run_id, positions.copy(), max_row_bytes, is_repetition)
        if table_mask:
            lease.groups = {table_mask: lease.positions}
        if source := self.lease_sources.get(run_id):
            source.fill_lease(lease)
        self.add_command(lease)

    def take_commands(self) -> list[Command]:
        commands, self._commands = self._commands, []
        return commands
