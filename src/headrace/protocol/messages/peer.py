"""Messages between two workers. Either end of a link may send rows to the other."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from headrace.protocol.messages.control import AttemptOptions, AttemptRole, Peer
from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.outcome import OutputFiles
from headrace.protocol.messages.parts import RejectedParts, Sidecars, SplitOptions
from headrace.protocol.messages.segment import Segment

_Count = Annotated[int, Meta(ge=0)]

# How an attempt ends: nothing is left to do, its owner starts it again, or it failed. A canary
# that produced no row ends as "empty", since it says nothing about the later stages. A draining
# worker has "released" an attempt that goes on without it. A replay ends with its files.
AttemptResult = (
    Literal["done", "empty", "retry", "released"] | Failure | OutputFiles | RejectedParts
)
# The result of the attempts of a lost link. Its `worker_id` is set to the worker at the other end.
LINK_LOST = Failure(kind="killed", stage="", error_type="LinkLost", message="")


class _Message(Struct, tag=True, array_like=True):
    pass


class Hello(_Message):
    """The first message in each direction. `stage_indexes` are the stages that `peer` runs."""

    run_id: str
    peer: Peer
    stage_indexes: frozenset[int]


class RequestCredit(_Message):
    """Offer rows for a stage. The request stands until the receiver is short of rows."""

    stage_index: int
    row_count: _Count
    size_bytes: _Count
    # Whether the sender makes these rows on cores that its own models do not need.
    has_spare_cores: bool = False
    # Whether the rows can go to no other worker.
    is_required: bool = False


class ExpediteOffer(_Message):
    """Offered rows hold memory that a later stage of the sender needs.

    The receiver answers the next offer for the stage if it fits, however full its queue is.
    """

    stage_index: int


class GrantCredit(_Message):
    """Arena bytes are reserved for `request`. The receiver's calls take `batch_rows` rows."""

    request: RequestCredit
    credit_id: int
    batch_rows: Annotated[int, Meta(ge=1)]


class RefuseCredit(_Message):
    """`request` does not fit in the receiver's budget even while the receiver is idle."""

    request: RequestCredit
    failure: Failure


class ReturnCredit(_Message):
    """The rows that were offered have been consumed elsewhere."""

    credit_id: int


class RequestParts(_Message):
    """The sender has an idle core, and asks for the rest of the running parts of a stage."""

    stage_index: int


class Transfer(_Message):
    """Spend a credit. The payload is the bytes of `segments`, concatenated."""

    credit_id: int
    segments: list[Segment]
    # The writer of each attempt in `segments`.
    writers: dict[int, Peer]
    # The `Attempt.hosts` of each, if the pipeline has a stage that reorders rows.
    hosts: dict[int, dict[int, Peer]] = {}
    # The roles other than "ordinary".
    roles: dict[int, AttemptRole] = {}
    options: dict[int, AttemptOptions] = {}
    # For the attempts that are not split yet.
    split_options: dict[int, SplitOptions] = {}
    # For the attempts that do not run for all tables.
    table_masks: dict[int, int] = {}
    # For the attempts that have any, including the sender: see `ReportBundle.producer_ids`.
    producer_ids: dict[int, frozenset[int]] = {}
    # The `Attempt.source_row` of those that are new on the link, unless they are only written.
    source_rows: dict[int, bytes] = {}
    # For the attempts that have any which this link has not carried yet.
    sidecars: dict[int, Sidecars] = {}


class Pause(Struct, array_like=True):
    version: int
    # Segments after this one must wait. None resumes the attempt.
    path: tuple[int, ...] | None


class PauseAttempts(_Message):
    """Pause attempts before a stage, or resume them: see `headrace.worker.exchange.pauses`."""

    stage_index: int
    # By attempt id.
    pauses: dict[int, Pause]


class SettleAttempts(_Message):
    """End attempts. Each worker forwards this on every link that carried their rows."""

    attempt_ids: list[int]
    result: AttemptResult


PeerMessage = (
    Hello
    | RequestCredit
    | ExpediteOffer
    | GrantCredit
    | RefuseCredit
    | ReturnCredit
    | RequestParts
    | Transfer
    | PauseAttempts
    | SettleAttempts
)
