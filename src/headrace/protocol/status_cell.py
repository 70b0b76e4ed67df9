"""Words of shared memory in which an executor says what it is doing.

Writing them costs no system call, so it happens before every call of a stage. The supervisor
samples them to detect timeouts and measure busy shares, and reads them after a crash to learn
which input and stage caused it.
"""

from typing import NamedTuple

from headrace.protocol.job import StageSpec

STATUS_CELL_BYTES = 64

# Values of `ExecutorStatus.activity` other than an index into the executor's stages.
IDLE = 0xFFFF
BLOCKED = 0xFFFE
# The `attempt_id` while the executor works on no input, or on several at once.
NO_ATTEMPT = 0

_ACTIVITY_BITS = 16


class ExecutorStatus(NamedTuple):
    step: int = 0
    activity: int = IDLE
    attempt_id: int = NO_ATTEMPT
    row_count: int = 0

    def select_stage(self, stages: list[StageSpec]) -> StageSpec:
        """Return the one of the executor's `stages` that is running, or else the first."""
        return stages[self.activity if self.activity < len(stages) else 0]


class StatusCell:
    def __init__(self, memory: memoryview, offset: int) -> None:
        self._words = memory[offset : offset + STATUS_CELL_BYTES].cast("q")
        self._step = 0

    def begin_step(self, activity: int) -> None:
        """Record the start of a call, a generator step or a wait. This restarts the timeout."""
        self._step += 1 << _ACTIVITY_BITS
        self._words[0] = self._step | activity

    def set_input(self, attempt_id: int, row_count: int = 1) -> None:
        self._words[1] = attempt_id
        self._words[2] = row_count

    def set_idle(self) -> None:
        self.set_input(NO_ATTEMPT, 0)
        self.begin_step(IDLE)

    def read_status(self) -> ExecutorStatus:
        step, activity = divmod(self._words[0], 1 << _ACTIVITY_BITS)
        return ExecutorStatus(step, activity, self._words[1], self._words[2])
