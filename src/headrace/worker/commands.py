"""What the worker's state machine asks of the I/O layer. Commands are executed in order."""

from dataclasses import dataclass

from headrace.protocol.messages.control import Peer, WorkerMessage
from headrace.protocol.messages.executor import SupervisorMessage
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.messages.peer import PeerMessage, Transfer


@dataclass(slots=True)
class SendToCoordinator:
    """The message is dropped while there is no connection."""

    message: WorkerMessage


@dataclass(slots=True)
class StartExecutor:
    """Answered by exactly one `ExecutorExited`."""

    executor_id: int
    stages: list[StageSpec]
    # For each resource of the stage, the indexes of the units that the executor occupies.
    slots: dict[str, range]
    thread_count: int
    is_background: bool = False


@dataclass(slots=True)
class SendToExecutor:
    executor_id: int
    message: SupervisorMessage


@dataclass(slots=True)
class GrantAllocation:
    executor_id: int
    request_id: int


@dataclass(slots=True)
class OvercommitExecutor:
    """Charge the executor's thread stacks and forks by use from now on, instead of in full."""

    executor_id: int


@dataclass(slots=True)
class LowerPriority:
    """Give the executor only the CPU time that others leave. This cannot be undone."""

    executor_id: int


@dataclass(slots=True)
class KillExecutor:
    executor_id: int


@dataclass(slots=True)
class WriteArena:
    offset: int
    data: bytes


@dataclass(slots=True)
class ReleasePages:
    offset: int
    size_bytes: int


@dataclass(slots=True)
class DialPeer:
    """Answered by `LinkOpened` or `DialFailed`."""

    peer: Peer


@dataclass(slots=True)
class SendToPeer:
    link_id: int
    message: PeerMessage


@dataclass(slots=True)
class SendTransfer:
    """Send `message` with the bytes of its segments. Answered by `TransferFinished`."""

    link_id: int
    transfer_id: int
    message: Transfer


@dataclass(slots=True)
class CloseLink:
    """Answered by `LinkClosed`."""

    link_id: int


Command = (
    SendToCoordinator
    | StartExecutor
    | SendToExecutor
    | GrantAllocation
    | OvercommitExecutor
    | LowerPriority
    | KillExecutor
    | WriteArena
    | ReleasePages
    | DialPeer
    | SendToPeer
    | SendTransfer
    | CloseLink
)
