"""What the I/O layer tells the worker's state machine, besides the coordinator's messages."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from headrace.memory.tree import AllocationKind
from headrace.protocol.messages.control import RunUpdate
from headrace.protocol.messages.executor import ExecutorMessage
from headrace.protocol.messages.parts import Sidecars
from headrace.protocol.messages.peer import PeerMessage
from headrace.protocol.status_cell import ExecutorStatus

TICK_INTERVAL_S = 0.1


class ExecutorSample(NamedTuple):
    status: ExecutorStatus
    heap_bytes: int
    process_state: Literal["running", "sleeping", "stopped"]
    # Reserved file mappings that it has made since its stages were constructed.
    mapped_bytes: int = 0
    is_heap_stale: bool = False
    # The CPU time of its process tree so far.
    cpu_s: float = 0.0
    # How much `OvercommitExecutor` could take off `heap_bytes` and its waiting requests.
    sparse_bytes: int = 0
    # It is still growing although it waits for memory, because a system call cannot be stopped.
    is_overrunning: bool = False
    # The part of `heap_bytes` that its own measurements omit: subprocesses and shared mappings.
    external_bytes: int = 0
    # It waits for the digest of a file, or for the other workers to agree on what it has read.
    awaits_agreement: bool = False
    # The offsets of its stages of which a call has returned since the previous sample.
    returned_offsets: tuple[int, ...] = ()


@dataclass(slots=True)
class Tick:
    """Periodic measurements. `samples` has every executor whose process exists."""

    overhead_bytes: int
    samples: dict[int, ExecutorSample]
    silent_link_ids: tuple[int, ...] = ()
    # The CPU time of the supervisor's event loop since the previous tick.
    supervisor_cpu_s: float = 0.0
    # The heap that a new executor has before its first request.
    inherited_bytes: int = 0


@dataclass(slots=True)
class MemoryMeasured:
    """Measurements between ticks. Heaps are measured only while a request waits for memory."""

    overhead_bytes: int
    unpolled_bytes: int
    heap_bytes: dict[int, int]
    headroom_bytes: int = 0


@dataclass(slots=True)
class AllocationRequested:
    """A system call is suspended at the gate. `heap_bytes` excludes `size_bytes`."""

    executor_id: int
    request_id: int
    size_bytes: int
    heap_bytes: int
    kind: AllocationKind = "heap"
    library_bytes: int = 0


@dataclass(slots=True)
class MappingReserved:
    """The file that a request maps has been charged for another process, so it costs nothing."""

    executor_id: int
    request_id: int


@dataclass(slots=True)
class ExecutorMessageReceived:
    executor_id: int
    message: ExecutorMessage


@dataclass(slots=True)
class ExecutorExited:
    """The executor's memory is released. A negative `exit_code` is a signal."""

    executor_id: int
    exit_code: int
    status: ExecutorStatus


@dataclass(slots=True)
class LinkOpened:
    """`dialed_worker_id` is None if the peer opened the link."""

    link_id: int
    dialed_worker_id: str | None


@dataclass(slots=True)
class DialFailed:
    worker_id: str


@dataclass(slots=True)
class PeerMessageReceived:
    """For a `Transfer`, the payload is in the block that `WorkerState.get_credit_offset` gave."""

    link_id: int
    message: PeerMessage


@dataclass(slots=True)
class TransferFinished:
    """The payload of a `SendTransfer` is no longer read, whether or not it was delivered."""

    transfer_id: int


@dataclass(slots=True)
class LinkClosed:
    link_id: int


@dataclass(slots=True)
class CoordinatorLost:
    pass


@dataclass(slots=True)
class CoordinatorReconnected:
    pass


@dataclass(slots=True)
class LeaseOverdue:
    """The coordinator's lease has been due for renewal for `overdue_s`, or 0 if it is renewed."""

    overdue_s: float


@dataclass(slots=True)
class SidecarsRead:
    """It precedes the output of the calls that have read them."""

    attempt_ids: list[int]
    sidecars: Sidecars


@dataclass(slots=True)
class ConstructionRequested:
    """The other workers need to know which files the constructor of a stage reads on this one."""

    stage_index: int


@dataclass(slots=True)
class DrainRequested:
    """The worker must have exited within `timeout_s`."""

    timeout_s: float


Event = (
    Tick
    | MemoryMeasured
    | AllocationRequested
    | MappingReserved
    | ExecutorMessageReceived
    | ExecutorExited
    | LinkOpened
    | DialFailed
    | PeerMessageReceived
    | TransferFinished
    | LinkClosed
    | CoordinatorLost
    | CoordinatorReconnected
    | LeaseOverdue
    | ConstructionRequested
    | SidecarsRead
    | DrainRequested
    | RunUpdate
)
