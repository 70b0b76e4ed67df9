"""Scans: tasks in which workers find the inputs of a source while the job runs."""

from typing import Literal

from msgspec import Struct

from headrace.units import GIB, MIB

# never:             the shard's identity does not depend on its content.
# without_validator: only if the server sends neither an ETag nor a modification time.
# if_changed:        also if the validator differs from `ScanTask.known_validator`.
DigestRule = Literal["never", "without_validator", "if_changed"]


class ScanTask(Struct, frozen=True):
    """Find the inputs of one range of the object at `uri`, which starts at `offset`.

    A task has no effect, so it may run any number of times, anywhere.
    """

    uri: str
    offset: int = 0
    # The size and tag that the object must have, or None for those that it has now.
    version: tuple[int, str] | None = None
    # A task that digests the content covers the whole object.
    digest_rule: DigestRule = "never"
    known_validator: str = ""


class ScanResult(Struct, frozen=True, tag=True):
    """The inputs of a range of `size_bytes`. Only the source interprets `packed_inputs`."""

    packed_inputs: bytes
    input_count: int
    size_bytes: int
    # The rest of the object. No outcome of its inputs is committed until there is none.
    next_task: ScanTask | None = None


class ScanFailure(Struct, frozen=True, tag=True):
    message: str
    # The object is damaged or has changed, so no other worker would succeed.
    is_permanent: bool = False
    # How long the failure may last on all workers and still be an outage.
    outage_timeout_s: float = 0.0


ScanOutcome = ScanResult | ScanFailure


def count_scan_slots(budget_bytes: int) -> int:
    """Return how many tasks a worker with `budget_bytes` runs at once."""
    return 2 if budget_bytes < GIB else 4


def compute_range_size(budget_bytes: int) -> int:
    """Return the bytes that one task reads on a worker with `budget_bytes`."""
    return max(2 * MIB, min(budget_bytes // 128, 32 * MIB))


def compute_scan_window(budget_bytes: int) -> int:
    """Return the bytes that a worker scans ahead of the inputs that it has started."""
    return min(budget_bytes // 16, 2 * GIB)
