"""The nodes of a cluster, and the faults that are injected into them."""

from dataclasses import dataclass, field
from typing import Literal


@dataclass(frozen=True)
class Worker:
    cpu_count: int
    memory_mib: int
    # The amount of each named resource.
    slots: dict[str, int] = field(default_factory=dict)


@dataclass(frozen=True)
class FaultStep:
    # The time after submission, as a share of the workload's lower bound.
    time_share: float
    action: Literal["kill", "start", "pause", "resume"]
    node: str
