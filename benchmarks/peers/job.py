"""What the launcher and a peer's driver process exchange."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmarks.clips.spec import Workload


@dataclass(frozen=True)
class PeerJob:
    """The argument of a driver function."""

    name: str
    # A manifest of clips, or a directory of videos.
    input_path: Path
    run_directory: Path
    cpu_count: int
    memory_bytes: int
    workload: Workload | None = None

    @property
    def output_directory(self) -> Path:
        return self.run_directory / "output"

    @contextlib.contextmanager
    def record_wall_time(self) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        (self.run_directory / "times").write_text(f"{start_time} {time.monotonic() - start_time}")

    def read_wall_time(self) -> tuple[float, float]:
        """Return the monotonic time of submission, and the seconds from then to completion."""
        start_time, wall_s = map(float, (self.run_directory / "times").read_text().split())
        return start_time, wall_s
