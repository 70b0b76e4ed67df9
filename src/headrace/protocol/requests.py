"""Messages between a client and the coordinator. Each request is idempotent and has one reply."""

from msgspec import Struct

from headrace.protocol.job import JobSpec
from headrace.protocol.status import ClusterStatus, JobStatus, LogRecord


class SubmitJob(Struct, tag=True):
    """Queue a job under an id that the client chose. The reply is a `JobReply`."""

    job_id: str
    spec: JobSpec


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


class JobReply(Struct, tag=True):
    status: JobStatus
    logs: list[LogRecord] = []
    next_log_index: int = 0


class UnknownJob(Struct, tag=True):
    job_id: str


class RequestRefused(Struct, tag=True):
    message: str


Request = SubmitJob | GetJob | CancelJob | GetCluster
Reply = JobReply | ClusterStatus | UnknownJob | RequestRefused
