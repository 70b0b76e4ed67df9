"""Why an attempt at an input failed."""

from typing import Literal

from msgspec import Struct

from headrace.protocol.stage_tree import ALL_TABLES

# error:     an exception of unknown cause, which may be transient whatever its type or text.
# invalid:   the exception is the input's fault by construction, as a `MediaError` is.
# crash:     the executor's process ended while it ran only this input.
# timeout:   a call exceeded the stage's `timeout_s`.
# oversized: the input does not fit in this worker's memory budget.
# killed:    a signal from outside ended the executor, perhaps because of another input.
FailureKind = Literal["error", "invalid", "crash", "timeout", "oversized", "killed"]

# An outage shorter than the first never causes an error entry or stops a job. A job stops once a
# stage has been down for the second.
MIN_OUTAGE_TIMEOUT_S = 15.0
OUTAGE_TIMEOUT_S = 600.0


class Failure(Struct, frozen=True, kw_only=True, tag=True, array_like=True, gc=False):
    """Why one attempt at an input failed."""

    kind: FailureKind = "error"
    stage: str
    error_type: str
    message: str
    traceback: str = ""
    # The worker that ran the stage, which need not be the lease holder.
    worker_id: str = ""
    # The stage uses the network, or the exception is an `OSError`.
    may_be_outage: bool = False
    # False if an earlier failure may have left the executor broken, as a device assertion does.
    is_executor_healthy: bool = True
    # The time since the executor's last successful call of the stage, or None if there was none.
    success_age_s: float | None = None
    # Equal for two failures at the same row of an input, and None if the row is unknown. It is 0
    # if rows need not be compared, because there is only one or no retry in place has ever helped.
    row_key: int | None = 0
    # The storage layer has given up after its own retries.
    is_storage_error: bool = False
    # Like `row_key`, but also if no retry in place has ever helped.
    exact_row_key: int | None = 0
    # The row's index in its input, if known. A random value changes only its keys.
    row_index: int | None = None
    # For a crash of an async stage: the start and stop index of the rows whose calls were running.
    running_rows: tuple[int, int] = (0, 0)
    # For a timeout: the call has used the CPU throughout, so it has not waited for a service.
    is_cpu_bound: bool = False
    # For the write stage: the table whose rows have caused it, if that is known.
    table_mask: int = ALL_TABLES
    # For a shortage: no input has shown that the stages fit the worker, so this one runs later.
    is_provisional: bool = False

    @property
    def may_be_temporary(self) -> bool:
        """Whether an entry needs failures that span `MIN_OUTAGE_TIMEOUT_S`."""
        may_wait = self.may_be_outage or self.is_storage_error or self.kind == "timeout"
        return may_wait and not self.is_cpu_bound

    def format_error(self) -> str:
        return f"{self.error_type}: {self.message}"


class FailedInput(Struct, array_like=True, gc=False):
    position: int
    input_id: str
    uri: str
    failure: Failure
    # Whether the attempt had `AttemptOptions.hosts`.
    has_hosts: bool = False
    # The tables of the attempt that are below the stage.
    table_mask: int = ALL_TABLES
