"""The client of a running cluster."""

import os
import secrets
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from headrace.client.job import Job
from headrace.client.rpc import RpcClient
from headrace.errors import ConfigurationError, ProtocolError
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.requests import GetCluster, JobReply, SubmitJob, find_size_error
from headrace.protocol.messages.status import ClusterStatus
from headrace.protocol.transport.address import ADDRESS_VARIABLE, DEFAULT_ADDRESS
from headrace.protocol.transport.security import Security, read_token

if TYPE_CHECKING:
    from headrace.pipeline.requirements import RequirementsOption
    from headrace.pipeline.runnable import RunnablePipeline

_MIN_POLL_INTERVAL_S = 0.02
_MAX_POLL_INTERVAL_S = 0.5


class Client:
    """Submits jobs to a coordinator. It is thread-safe and holds no connection between calls.

    Args:
        address: HOST:PORT, or those of a coordinator and its standbys separated by commas.
            Default: HEADRACE_ADDRESS, else 127.0.0.1:7400.
        token: The cluster token. Default: HEADRACE_TOKEN.
        use_tls: False for a cluster that was started with `--no-tls`.
        connect_timeout_s: How long to wait for a coordinator that has never answered.
        reconnect_timeout_s: How long to wait for a coordinator that has answered before, and in
            `submit` for the stores of the job's manifest and table.
        health_check: Called before each attempt at a request; an exception aborts the request.
    """

    def __init__(
        self,
        address: str | None = None,
        *,
        token: str | None = None,
        use_tls: bool = True,
        connect_timeout_s: float = 30.0,
        reconnect_timeout_s: float = 900.0,
        health_check: Callable[[], None] | None = None,
    ) -> None:
        self.address = address or os.environ.get(ADDRESS_VARIABLE) or DEFAULT_ADDRESS
        self._rpc = RpcClient(
            self.address,
            Security(token.strip() if token else read_token(), use_tls),
            connect_timeout_s=connect_timeout_s,
            reconnect_timeout_s=reconnect_timeout_s,
            health_check=health_check,
        )

    def __repr__(self) -> str:
        return f"Client({self.address!r})"

    def submit(
        self,
        pipeline: "RunnablePipeline",
        *,
        limit: int | None = None,
        retry_errors: bool = False,
        priority: int = 0,
        requirements: "RequirementsOption" = None,
        watch_s: float | None = None,
    ) -> Job:
        """Queue `pipeline`. Inputs that already have an outcome in its table are skipped.

        Args:
            limit: Process at most this many inputs.
            retry_errors: Also process the inputs that have an error entry.
            priority: Workers go to the jobs with the highest priority that can use them. Jobs
                with equal priority get equal shares.
            requirements: The path of a requirements file, or its lines. Each worker installs them
                for this job, over its own packages.
            watch_s: Keep the job open until it is cancelled, and look for new and changed inputs
                at this interval in seconds.

        Raises:
            StorageError: The manifest or the table was unavailable for `reconnect_timeout_s`. The
                job does not run.
        """
        spec = pipeline.build_job_spec(
            limit=limit,
            retry_errors=retry_errors,
            priority=priority,
            requirements=requirements,
            watch_s=watch_s,
        )
        return self.submit_spec(spec)

    def submit_spec(self, spec: JobSpec) -> Job:
        """Queue the result of `Pipeline.build_job_spec`."""
        if message := find_size_error(spec):
            raise ConfigurationError(message)
        request = SubmitJob(secrets.token_hex(6), spec, timeout_s=self._rpc.reconnect_timeout_s)
        reply = self._rpc.send_request(request)
        if not isinstance(reply, JobReply):
            raise ProtocolError(f"expected a JobReply, received {type(reply).__name__}")
        submission = replace(request, admission=reply.admission) if reply.admission else None
        return Job(self._rpc, request.job_id, submission)

    def get_job(self, job_id: str) -> Job:
        """Return a handle on a job that any client has submitted. It sends no request."""
        return Job(self._rpc, job_id)

    def get_cluster_status(self) -> ClusterStatus:
        """Return the connected workers, and the jobs in submission order."""
        return self._request_cluster_status(float("inf"))

    def wait_for_workers(self, count: int, timeout_s: float | None = None) -> None:
        """Block until `count` workers are connected, or raise `TimeoutError` after `timeout_s`."""
        start = time.monotonic()
        deadline = float("inf") if timeout_s is None else start + timeout_s
        while (worker_count := len(self._request_cluster_status(deadline).workers)) < count:
            now = time.monotonic()
            if now >= deadline:
                raise TimeoutError(
                    f"{worker_count} of {count} workers are connected after {timeout_s} s"
                )
            time.sleep(min(max((now - start) / 20, _MIN_POLL_INTERVAL_S), _MAX_POLL_INTERVAL_S))

    def _request_cluster_status(self, deadline: float) -> ClusterStatus:
        reply = self._rpc.send_request(GetCluster(), deadline)
        if not isinstance(reply, ClusterStatus):
            raise ProtocolError(f"expected a ClusterStatus, received {type(reply).__name__}")
        return reply
