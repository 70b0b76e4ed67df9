"""The settings of a worker process."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from headrace.errors import ConfigurationError
from headrace.protocol.transport.security import Security
from headrace.units import MIB, format_size

# The supervisor, the fork server, and one executor each to fetch, decode 1080p, embed and write.
MINIMUM_MEMORY_BYTES = 288 * MIB
# Below the 30 s after which service managers usually send SIGKILL.
DEFAULT_DRAIN_TIMEOUT_S = 25.0


@dataclass(frozen=True)
class WorkerOptions:
    # HOST:PORT, or several separated by commas.
    coordinator_address: str
    security: Security
    memory_bytes: int
    cpu_count: int
    resources: dict[str, int] = field(default_factory=dict)
    stage_names: list[str] | None = None
    # By default, any port on the interface that reaches the coordinator.
    listen_address: str | None = None
    memory_enforcement: Literal["gate", "poll"] = "gate"
    scratch_directory: Path | None = None
    # By default, half of the free space in `scratch_directory`, and at most 64 GiB.
    scratch_limit_bytes: int | None = None
    # From SIGTERM to the exit.
    drain_timeout_s: float = DEFAULT_DRAIN_TIMEOUT_S
    # The worker drains after this long without work.
    idle_timeout_s: float = math.inf
    # For a supervisor of a split worker: the `IdleClock` that it shares with the others, and the
    # CPUs to which its parent pins it.
    idle_clock_fd: int | None = None
    cpu_ids: Sequence[int] = ()

    def __post_init__(self) -> None:
        if self.memory_bytes < MINIMUM_MEMORY_BYTES:
            raise ConfigurationError(
                f"a memory budget of {format_size(self.memory_bytes)} is too small to start a "
                f"worker, which needs at least {format_size(MINIMUM_MEMORY_BYTES)}"
            )
        if not self.idle_timeout_s > 0:
            raise ConfigurationError(
                f"--idle-timeout must be a positive number of seconds, not {self.idle_timeout_s:g}"
            )
        if not 0 <= self.drain_timeout_s < math.inf:
            raise ConfigurationError(
                f"--drain-timeout must be a finite number of seconds that is not negative, not "
                f"{self.drain_timeout_s:g}"
            )
