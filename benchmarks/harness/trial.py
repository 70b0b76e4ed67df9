"""The interface between the runner and a benchmark."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Trial:
    """One run of a benchmark, in a process of its own that is pinned to the benchmark's cores."""

    name: str
    seed: int
    engines: list[str]
    # Holds the inputs, outputs and logs. It is kept if the trial fails.
    directory: Path


@dataclass
class Result:
    """The measurements of one case. They count only if `violations` is empty."""

    case: str
    metrics: dict[str, float]
    violations: dict[str, int] = field(default_factory=dict)
    # Series with one value for each second after submission.
    timeline: dict[str, list[int]] = field(default_factory=dict)
    # `CpuAccount.summarize_shares`.
    cpu_shares: dict[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Benchmark:
    """An entry of the catalog."""

    group: str
    description: str
    core_count: int
    run_trial: Callable[[Trial], Iterator[Result]]
    engines: tuple[str, ...] = ("headrace",)
