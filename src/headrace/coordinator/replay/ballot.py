"""One worker's rows in an election. If they do not decide it, they serve for the worker's check."""

from dataclasses import dataclass
from itertools import takewhile

from headrace.coordinator.events import FieldPath
from headrace.coordinator.replay.runner import ReplayLostError, RouteRunner, Steps
from headrace.coordinator.replay.samples import Outputs
from headrace.protocol.messages.control import CanaryRole
from headrace.protocol.messages.failure import Failure

# While the ballots differ. A random field with few values can repeat its value a few times.
REPETITION_ROLES: list[CanaryRole] = ["repeated_replay", "fresh_replay"] * 3


@dataclass(kw_only=True)
class Ballot(RouteRunner):
    """The first rows that one route computes for the sample.

    Attributes:
        outputs: Empty until they are complete.
        varying_paths: The fields that have differed in its repetitions.
    """

    def __post_init__(self) -> None:
        super().__post_init__()
        self.ballot_id = next(self.context.ids)
        self.outputs = Outputs()
        self.varying_paths: set[FieldPath] = set()
        self.repetition_count = self._due_count = 0
        self._steps = self._run_ballot()
        self._start_row_counts = {index: self._get_row_count(index) for index in self.route}

    @property
    def failure(self) -> Failure | None:
        return self._failure

    def advance(self, repetition_count: int) -> bool:
        """Return False if its inputs have failed or were lost."""
        self._due_count = repetition_count
        try:
            next(self._steps)
        except (StopIteration, ReplayLostError):
            return False
        return True

    def has_idle_helper(self, voter_id: str) -> bool:
        """Return whether a stage before those of `voter_id` has emitted no row since the start."""
        indexes = takewhile(lambda index: self.route[index] != voter_id, self.route)
        return any(self._get_row_count(index) == self._start_row_counts[index] for index in indexes)

    def wait_for_outputs(self) -> Steps[Outputs]:
        """Return none if its inputs have failed or were lost."""
        while not self.outputs and self.advance(0):
            if not self.outputs:
                yield
        return self.outputs

    def _get_row_count(self, index: int) -> int:
        heartbeat = self.context.heartbeats.get(self.route[index])
        return heartbeat.stages[index].counters.output_rows if heartbeat else 0

    def _run_ballot(self) -> Steps[None]:
        outputs = yield from self._run_first_inputs()
        if self._has_only_failed(outputs) or not outputs:
            return
        self.outputs = outputs
        while True:
            while self.repetition_count >= self._due_count:
                yield
            role = REPETITION_ROLES[self.repetition_count]
            if repeated := (yield from self._repeat_inputs(self.route, outputs, role)):
                self.varying_paths.update((yield from self._compare_outputs(outputs, repeated)))
            self.repetition_count += 1
