"""The module path in the pickles of jobs that release 187154c or earlier has saved."""

from headrace.protocol.messages.status import ClusterStatus, JobStatus

__all__ = ["ClusterStatus", "JobStatus"]
