"""Words of shared memory in which an executor says what it is doing.

Writing them costs no system call, so it happens before every call of a stage. The supervisor
samples them to detect timeouts and measure busy shares, and reads them after a crash to learn
which input and stage caused it.
"""

import operator
from collections.abc import Callable, Container
from functools import partial
from typing import NamedTuple

from headrace.protocol.messages.job import StageSpec
from headrace.protocol.truncated_paths import TRUNCATED_PATHS_BYTES, TruncatedPaths

_STATUS_BYTES = 128
STATUS_CELL_BYTES = _STATUS_BYTES + TRUNCATED_PATHS_BYTES

# Values of `ExecutorStatus.activity` other than an index into the executor's stages.
IDLE = 0xFFFF
BLOCKED = 0xFFFE
# This plus the index of a stage that waits to repeat a failed call.
BACKOFF = 0x8000
# The `attempt_id` while the executor works on no input, or on several at once.
NO_ATTEMPT = 0
# The `row_key` while the executor does not track its row. Other values are a `Failure.row_key`.
UNKNOWN_ROW = -1
# The `failed_attempt_id` after a failed batch of several inputs.
UNKNOWN_ATTEMPT = -1

_ACTIVITY_BITS = 16
_STAGE_WAITS, _WRITER_WAITS = 1, 2
# The status ends with one byte per stage. In a longer chain of fused stages, several share one.
_RETURN_FLAG_COUNT = 16


class ExecutorStatus(NamedTuple):
    step: int = 0
    activity: int = IDLE
    attempt_id: int = NO_ATTEMPT
    row_count: int = 0
    row_key: int = 0
    uses_network: bool = False
    # The first attempt that has failed in a stage since that stage's last success, if any.
    failed_attempt_id: int = NO_ATTEMPT
    # The `Failure.exact_row_key` of a crash.
    exact_row_key: int = 0
    # The `Failure.row_index` and `Failure.running_rows` of a crash.
    row_index: int | None = None
    running_rows: tuple[int, int] = (0, 0)
    # The writer's step waits for earlier files to be uploaded, or a stage's read for a store that
    # is down or throttling.
    awaits_store: bool = False

    def select_stage(self, stages: list[StageSpec]) -> StageSpec:
        """Return the one of the executor's `stages` that is running, or else the first."""
        return stages[self.activity if self.activity < len(stages) else 0]


class StatusCell:
    def __init__(self, memory: memoryview, offset: int) -> None:
        end = offset + _STATUS_BYTES
        self._words = memory[offset:end].cast("q")
        self.truncated_paths = TruncatedPaths(memory[end : offset + STATUS_CELL_BYTES])
        self._return_flags = memory[end - _RETURN_FLAG_COUNT : end]
        self._step = 0
        # A decoder calls this for each row, so it avoids the cost of a Python frame.
        self.set_row_key: Callable[[int], None] = partial(operator.setitem, self._words, 5)

    def begin_step(self, activity: int) -> None:
        """Record the start of a call or a generator step. This restarts the timeout."""
        self._step += 1 << _ACTIVITY_BITS
        self._words[0] = self._step | activity

    def restart_step(self, activities: Container[int]) -> None:
        """Restart the timeout if the current activity is one of `activities`."""
        if (activity := self._words[0] % (1 << _ACTIVITY_BITS)) in activities:
            self.begin_step(activity)

    def record_return(self, stage_offset: int = 0) -> None:
        """Record that a call has returned, or a generator has yielded, without an error."""
        self._return_flags[stage_offset % _RETURN_FLAG_COUNT] = 1

    def take_returns(self, stage_count: int) -> tuple[int, ...]:
        """Return the offsets that `record_return` has got since the previous call."""
        flags = self._return_flags
        offsets = tuple(i for i in range(stage_count) if flags[i % _RETURN_FLAG_COUNT])
        for offset in offsets:
            flags[offset % _RETURN_FLAG_COUNT] = 0
        return offsets

    def set_input(self, attempt_id: int, row_count: int = 1) -> None:
        self._words[1] = attempt_id
        self._words[2] = row_count

    def set_uses_network(self) -> None:
        self._words[6] = True

    def set_failed_attempt(self, attempt_id: int) -> None:
        self._words[7] = attempt_id

    def set_exact_row_key(self, row_key: int) -> None:
        self._words[9] = row_key

    def set_row_index(self, row_index: int | None) -> None:
        self._words[10] = 0 if row_index is None else row_index + 1

    def set_running_rows(self, start: int, stop: int) -> None:
        self._words[11], self._words[12] = start, stop

    def set_awaits_store(self, is_waiting: bool) -> None:
        self._words[13] = is_waiting

    def set_supervisor_time(self, time_s: float) -> None:
        """Record the monotonic time at which the supervisor ran. Only it writes this word."""
        self._words[8] = int(1000 * time_s)

    def get_supervisor_time(self) -> float:
        return self._words[8] / 1000

    def set_idle(self) -> None:
        self.set_input(NO_ATTEMPT, 0)
        self.begin_step(IDLE)

    def begin_output_wait(self, *, is_stage_waiting: bool) -> None:
        """Record a wait for credit, on the stage's thread or on one that writes its output."""
        self._words[3] = _STAGE_WAITS if is_stage_waiting else _WRITER_WAITS

    def end_output_wait(self) -> None:
        self._words[4] += self._words[3] == _STAGE_WAITS
        self._words[3] = 0

    def clear(self) -> None:
        self._words[5] = self._words[6] = self._words[7] = self._words[9] = 0
        self._return_flags[:] = bytes(_RETURN_FLAG_COUNT)
        self.truncated_paths.clear()
        self.set_row_index(None)
        self.set_running_rows(0, 0)
        self.set_awaits_store(False)
        self.end_output_wait()
        self.set_idle()

    def read_status(self) -> ExecutorStatus:
        step_word, attempt_id, row_count, wait, wait_count, row_key, uses_network, failed_id = (
            self._words[:8]
        )
        step, activity = divmod(step_word, 1 << _ACTIVITY_BITS)
        if wait == _STAGE_WAITS or (wait == _WRITER_WAITS and activity == IDLE):
            activity = BLOCKED
        return ExecutorStatus(
            step + wait_count,
            activity,
            attempt_id,
            row_count,
            row_key,
            bool(uses_network),
            failed_id,
            self._words[9],
            self._words[10] - 1 if self._words[10] else None,
            (self._words[11], self._words[12]),
            bool(self._words[13]),
        )
