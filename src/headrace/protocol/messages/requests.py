"""Messages between a client and the coordinator. Each request is idempotent and has one reply."""

import math

from msgspec import Struct

from headrace.protocol.codec import encode_message
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.profile import ProfileStage, StackSamples
from headrace.protocol.messages.status import ClusterStatus, JobHistory, JobStatus, LogRecord
from headrace.protocol.transport.framing import MAX_MESSAGE_BYTES
from headrace.units import MIB, format_size

# The rest of a frame is left for what `StartRun` adds to a job, such as the table's schema.
MAX_JOB_BYTES = MAX_MESSAGE_BYTES - 6 * MIB


class SubmitJob(Struct, tag=True):
    """Queue a job under an id that the client chose. The reply is a `JobReply`."""

    job_id: str
    spec: JobSpec
    # For a job that a coordinator has forgotten: the `admission` in the reply to its submission.
    admission: Admission | None = None
    # The job is refused unless it has its manifest and its ticket within this time.
    timeout_s: float = math.inf


class GetJob(Struct, tag=True):
    """Ask for a `JobReply`, sent when the job has ended or after `wait_s`.

    The reply has the retained log records from `log_index` on, or none if that is None.
    """

    job_id: str
    wait_s: float = 0.0
    log_index: int | None = None


class CancelJob(Struct, tag=True):
    """Stop a job and keep what it has committed. The reply is a `JobReply`."""

    job_id: str


class GetCluster(Struct, tag=True):
    """Ask for a `ClusterStatus`."""


class GetHistory(Struct, tag=True):
    """Ask for a `JobHistory`."""

    job_id: str


class Term(Struct, frozen=True, tag=True):
    """A coordinator's rank among those that have used one `--state`.

    A worker sends that of another coordinator which it has reached, or the default. The
    coordinator answers with its own.
    """

    state_id: str = ""
    number: int = 0

    def supersedes(self, other: "Term") -> bool:
        return self.state_id == other.state_id and self.number > other.number


class AwaitUpgrade(Struct, tag=True):
    """Takes the place of `Register` if the coordinator has another protocol version.

    The worker is then listed with a fault, and gets only `Term` and `LeaseNotice`.
    """

    worker_id: str
    release: str
    protocol_version: int
    memory_bytes: int
    cpu_count: int
    resources: dict[str, int]


class LeaseNotice(Struct, tag=True):
    """Tells clients and workers that a standby may have taken over, or that this is over.

    A coordinator that cannot reach `--state` cannot know. It sends this before its replies, and
    about once a second.
    """

    term: Term
    # For how long its lease has been due for renewal, or 0 once it is renewed.
    overdue_s: float


class JobReply(Struct, tag=True):
    status: JobStatus
    logs: list[LogRecord] = []
    next_log_index: int = 0
    # Only in the reply to `SubmitJob`.
    admission: Admission | None = None
    # The job is cancelled, but only the coordinator's memory records that.
    is_cancellation_unsaved: bool = False


class SubmissionNotice(Struct, tag=True):
    """Precedes the reply to a slow `SubmitJob`, and says what that is waiting for."""

    message: str


class UnknownJob(Struct, tag=True):
    job_id: str


class RequestRefused(Struct, tag=True):
    message: str
    is_store_unavailable: bool = False


Request = SubmitJob | GetJob | CancelJob | GetCluster | GetHistory | ProfileStage
Reply = (
    JobReply
    | ClusterStatus
    | JobHistory
    | StackSamples
    | UnknownJob
    | RequestRefused
    | SubmissionNotice
)


def find_size_error(spec: JobSpec) -> str | None:
    """Return why `spec` is too large to be sent to workers, or None if it fits."""
    if (size_bytes := len(encode_message(spec))) <= MAX_JOB_BYTES:
        return None
    return (
        f"the pipeline takes {format_size(size_bytes)}, which exceeds the limit of "
        f"{format_size(MAX_JOB_BYTES)}. Load models in the constructor of a stage class, and "
        "list many inputs in a manifest instead of from_items()."
    )
