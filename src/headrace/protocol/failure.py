"""Why an attempt at an input failed."""

import re
from typing import Literal

from msgspec import Struct

# error:     the input, running alone, raised an exception, crashed its executor or timed out.
# invalid:   the exception is the input's fault by construction, as a `MediaError` is.
# oversized: the input does not fit in this worker's memory budget.
# killed:    a signal from outside ended the executor; it counts as a lost worker does.
FailureKind = Literal["error", "invalid", "oversized", "killed"]

# How long a stage may be down before the job stops, and how long if it has not yet worked.
OUTAGE_TIMEOUT_S = 600.0
INITIAL_OUTAGE_TIMEOUT_S = 15.0

_SERVICE_ERROR_PATTERN = re.compile(
    r"(Connect|Disconnected|Unavailable|RateLimit|Throttl|URLError|[a-z]Timeout|gaierror)\w*:"
    r"|(HTTP|Status|Response|API)\w*:.*\b(429|50[0234])\b"
)


def is_service_error(text: str) -> bool:
    """Return whether "ErrorType: message" in `text` says that a service is down or overloaded."""
    return _SERVICE_ERROR_PATTERN.search(text) is not None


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
    # How many rows the input had yielded. A fault of the input recurs at the same row.
    yield_count: int = 0


class FailedInput(Struct, array_like=True, gc=False):
    position: int
    input_id: str
    uri: str
    failure: Failure
