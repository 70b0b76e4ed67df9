"""Why an attempt at an input failed."""

from typing import Literal

from msgspec import Struct

# error:     the input, running alone, raised an exception, crashed its executor or timed out.
# invalid:   the exception is the input's fault by construction, as a `MediaError` is.
# oversized: the input does not fit in this worker's memory budget.
# killed:    a signal from outside ended the executor; it counts as a lost worker does.
FailureKind = Literal["error", "invalid", "oversized", "killed"]


class Failure(Struct, frozen=True, kw_only=True, array_like=True, gc=False):
    """Why one attempt at an input failed."""

    kind: FailureKind = "error"
    stage: str
    error_type: str
    message: str
    traceback: str = ""
    # The worker that ran the stage, which need not be the lease holder.
    worker_id: str = ""
    # The executor's previous call of the stage succeeded, so the executor was healthy.
    follows_success: bool = False
    # The time since the executor's last successful call of the stage, or None if there was none.
    success_age_s: float | None = None


class FailedInput(Struct, array_like=True, gc=False):
    position: int
    input_id: str
    uri: str
    failure: Failure
