"""The events that all machines wrote during a run, arranged by table and step."""

from dataclasses import dataclass
from pathlib import Path

from benchmarks.promise_check.events import read_events
from benchmarks.promise_check.scenarios import Scenario, Step


@dataclass
class StepRecord:
    """What the client and the reader observed from the start of a step to that of the next."""

    index: int
    step: Step
    previous_step: Step
    statuses: list[dict]
    snapshots: list[dict]

    def __post_init__(self) -> None:
        self.affected_ids = self.step.find_affected_ids(self.previous_step)

    def is_final(self, snapshot: dict) -> bool:
        """Return whether the read of `snapshot` began after the step had ended."""
        return snapshot["ended_count"] > self.index


class TableRecord:
    def __init__(self, record: "Record", name: str, steps: list[Step]) -> None:
        self.name = name
        self.statuses = record.collect_events(f"{name}/client", "status")
        self.exceptions = record.collect_events(f"{name}/client", "exception")
        self.snapshots = record.collect_events(f"{name}/reader", "snapshot")
        self.read_errors = record.collect_events(f"{name}/reader", "read_error")
        self.steps = [
            StepRecord(
                index,
                step,
                steps[index - 1] if index else Step(),
                [status for status in self.statuses if status["step_index"] == index],
                [snapshot for snapshot in self.snapshots if snapshot["step_index"] == index],
            )
            for index, step in enumerate(steps)
        ]


class Record:
    """The events in all record directories under `directory`."""

    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self._directory = directory
        self.tables = [TableRecord(self, name, steps) for name, steps in scenario.items()]
        self.memory_samples = self.collect_events("worker", "memory")
        self.model_calls = self.collect_events("model", "call")
        for name in ("memory_samples", "model_calls"):
            if not getattr(self, name):
                raise ValueError(f"the record under {directory} has no {name}")

    def collect_events(self, role: str, kind: str) -> list[dict]:
        return [
            {**event, "source": str(path.relative_to(self._directory))}
            for path in sorted(self._directory.rglob(f"{role}.jsonl"))
            for event in read_events(path, kind)
        ]
