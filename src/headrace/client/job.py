"""The client's handle on one job."""

import math
import re
import time
from collections.abc import Callable
from typing import TypeVar

from headrace.client.output import escape_control_characters, print_log_record, print_notice
from headrace.client.rpc import RpcClient
from headrace.errors import (
    ConfigurationError,
    CoordinatorUnreachableError,
    JobFailedError,
    StorageError,
)
from headrace.protocol.fingerprint_components import reveal_keys
from headrace.protocol.messages.profile import ProfileStage, StackSamples
from headrace.protocol.messages.requests import (
    CancelJob,
    GetHistory,
    GetJob,
    JobReply,
    Reply,
    SubmitJob,
    UnknownJob,
)
from headrace.protocol.messages.status import JobHistory, JobStatus, LogRecord

_POLL_INTERVAL_S = 0.5
_CANCELLATION_TIMEOUT_S = 20.0

T = TypeVar("T")


class Job:
    """A submitted job. It keeps running if the client exits."""

    def __init__(self, rpc: RpcClient, job_id: str, submission: SubmitJob | None = None) -> None:
        self.job_id = job_id
        self._rpc = rpc
        # `wait` sends it to a coordinator that has forgotten the job, unless that has ended.
        self._submission = submission
        self._is_submitter = submission is not None
        self._final_status: JobStatus | None = None
        self._log_index = 0

    def __repr__(self) -> str:
        return f"Job({self.job_id!r})"

    def wait(
        self,
        timeout_s: float | None = None,
        *,
        on_status: Callable[[JobStatus], None] | None = None,
        on_log: Callable[[LogRecord], None] = print_log_record,
    ) -> JobStatus:
        """Block until every input has an output or an error entry, and return the final status.

        Args:
            on_status: Called with the current status about twice a second, and with the last one.
            on_log: Called with stage output, tracebacks and what the job is waiting for. The
                default writes to stderr.

        Raises:
            JobFailedError: The job failed or was cancelled. Submitting it again resumes it.
            TimeoutError: The job is still running after `timeout_s`.
            CoordinatorUnreachableError: The coordinator did not come back in time.
        """
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        previous_message = ""
        while True:
            wait_s = min(max(deadline - time.monotonic(), 0.0), _POLL_INTERVAL_S)
            request = GetJob(self.job_id, wait_s, self._log_index)
            try:
                reply = self._request_status(request, deadline, may_resubmit=True)
            except CoordinatorUnreachableError as error:
                if time.monotonic() < deadline:
                    raise
                raise TimeoutError(f"job {self.job_id} has no status yet: {error}") from error
            status, self._log_index = reply.status, reply.next_log_index
            for record in reply.logs:
                on_log(record)
            if on_status is not None:
                on_status(status)
            if status.state == "succeeded":
                return status
            if status.has_ended:
                raise JobFailedError(_describe_failure(status))
            is_logged = any(status.message in record.text for record in reply.logs)
            message = re.sub(r"\d+ s\b", "", status.message)  # Ignore a duration that grows.
            if message and message != previous_message and not is_logged:
                on_log(LogRecord(text=status.message))
            previous_message = message
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {self.job_id} is still {status.state} after {timeout_s} s")

    def get_status(self) -> JobStatus:
        """Return the current progress, or the result of a job that has ended."""
        return self._request_status(GetJob(self.job_id)).status

    def get_logs(self) -> list[LogRecord]:
        """Return the log records that the coordinator retains, oldest first."""
        return self._request_status(GetJob(self.job_id, log_index=0)).logs

    def get_history(self) -> JobHistory:
        """Return the job's events, and each worker's peak memory."""
        return self._check_reply(self._rpc.send_request(GetHistory(self.job_id)), JobHistory)

    def sample_stacks(self, stage_name: str, duration_s: int, worker_id: str = "") -> StackSamples:
        """Return what `headrace profile` draws, or raise `ConfigurationError` with the obstacle."""
        request = ProfileStage(self.job_id, stage_name, duration_s, worker_id)
        return self._check_reply(self._rpc.send_request(request), StackSamples)

    def cancel(self) -> JobStatus:
        """Stop the job. What it has committed stays in the table.

        Raises:
            StorageError: The job has stopped, but neither `--state` nor its table records that.
        """
        self._submission = None
        reply = self._request_status(request := CancelJob(self.job_id))
        # Only the handle that has submitted a job can submit it again.
        if self._is_submitter or not reply.is_cancellation_unsaved:
            return reply.status
        print_notice(reply.status.message)
        deadline = time.monotonic() + _CANCELLATION_TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_S)
            update = self._rpc.send_request(request, deadline)
            if isinstance(update, JobReply) and not update.is_cancellation_unsaved:
                self._final_status = update.status
                return update.status
        raise StorageError(
            f"job {self.job_id} has stopped, but {reply.status.message}. If the coordinator "
            "restarts before it is saved, the client that submitted the job can run it again."
        )

    def _request_status(
        self, request: GetJob | CancelJob, deadline: float = math.inf, *, may_resubmit: bool = False
    ) -> JobReply:
        reply = self._rpc.send_request(request, deadline)
        while isinstance(reply, UnknownJob) and may_resubmit and (submission := self._submission):
            self._rpc.send_request(submission, deadline)
            reply = self._rpc.send_request(request, deadline)
        if isinstance(reply, UnknownJob) and self._final_status:
            return JobReply(self._final_status)
        job_reply = self._check_reply(reply, JobReply)
        if job_reply.status.has_ended:
            self._submission, self._final_status = None, job_reply.status
        return job_reply

    def _check_reply(self, reply: Reply, reply_type: type[T]) -> T:
        if not isinstance(reply, reply_type):
            raise ConfigurationError(f"the coordinator has no job with the id {self.job_id!r}")
        return reply


def _describe_failure(status: JobStatus) -> str:
    outcome = "was cancelled" if status.state == "cancelled" else "failed"
    cause = f": {reveal_keys(status.message)}" if status.message else ""
    return escape_control_characters(f"job {status.job_id} {outcome}{cause}")
