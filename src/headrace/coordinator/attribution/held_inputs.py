"""The inputs that have failed in one stage, and how many failures an error entry needs."""

import heapq
import math
from collections import Counter, deque
from random import Random

from msgspec import Struct
from pyroaring import BitMap

from headrace.protocol.messages.failure import (
    MIN_OUTAGE_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    FailedInput,
    Failure,
)

_MIN_FAILURE_COUNT = 2
# Among this many failed inputs, some succeed in the next round if errors are transient. While there
# are fewer, an exception needs the first of these counts, and a possible outage the second.
_MIN_COMPARED_COUNT = 32
_RARE_ERROR_COUNT, _RARE_OUTAGE_COUNT = 3, 6
# If valid inputs fail n times in a row with probability p, they fail 3n times with about p cubed.
_TRANSIENT_FACTOR = 3
_REFUSAL_INCREMENT, _MAX_REFUSAL_COUNT = 2, 20
# An input that fails at another row each time gets an entry above this many counted failures,
# or above the smaller number if they have taken `OUTAGE_TIMEOUT_S`.
MAX_FAILURE_COUNT, _MAX_SLOW_FAILURE_COUNT = 200, 20
# An entry waits at most this long for the other inputs of its round. It exceeds a bundle's age.
_ROUND_TIMEOUT_S = 60.0
_MAX_ROUND_COUNT = 4096
# Each split of the rows that were running at a crash costs a retry the latency of this many calls.
_SPLIT_FACTOR = 8
_MAX_BARRIER_COUNT = 256


class FailureHistory(Struct, gc=False):
    """One input in one stage."""

    report: FailedInput
    attempt_count: int = 0
    # Its latest failures in a row whose executors may have been broken.
    unhealthy_count: int = 0
    # The error type and `row_key` of each counted failure, and the times of the first and last.
    counted: tuple[tuple[str, int | None], ...] = ()
    first_time_s: float = math.inf
    last_time_s: float = -math.inf
    # When the last one began. A call that an outage has interrupted may hang beyond its end.
    last_start_s: float = -math.inf
    # The `exact_row_key` and `row_index` of each counted failure.
    exact_row_keys: tuple[int | None, ...] = ()
    row_indexes: tuple[int | None, ...] = ()
    # Whether its latest attempt must not decide, because its calls could not wait in place.
    lacks_timeout: bool = False
    # When it last lost work while the stage was down, and how long after the time before.
    interruption_s: float = -math.inf
    interruption_interval_s: float = 0.0
    # The `AttemptOptions.row_barriers` of its retries.
    row_barriers: tuple[int, ...] = ()

    def split_running_rows(self, failure: Failure) -> bool:
        """Separate the rows that were running at a crash. Return True if that replaces counting it.

        The thread of any running call can end the process. The call whose step was running is the
        likely cause, until crashes have had different keys.
        """
        start, stop = failure.running_rows
        is_ambiguous = failure.row_index is None or len(set(self.counted)) > 1
        previous = self.row_barriers
        if stop - start > 1 and is_ambiguous and len(previous) < _MAX_BARRIER_COUNT:
            step = math.ceil((stop - start) / _SPLIT_FACTOR)
            self.row_barriers = tuple(sorted({*previous, *range(start, stop, step), stop}))
        return self.row_barriers != previous

    def find_row_key(self, failure: Failure) -> int | None:
        """Return the `row_key` of the first counted failure at the same `row_index`, or its own.

        A row with a random value has another checksum in each attempt. The key 0 names no row.
        """
        if failure.row_key and failure.row_index is not None:
            for (_, row_key), row_index in zip(self.counted, self.row_indexes, strict=True):
                if row_key and row_index == failure.row_index:
                    return row_key
        return failure.row_key

    def has_invalid_row(self, repeat_count: int) -> bool:
        """Return whether one row keeps failing, after `repeat_count` more failures at the latest.

        A row with a random value has another key in each attempt and may have no index, so the
        search is limited.
        """
        keys = self.exact_row_keys + self.exact_row_keys[-1:] * repeat_count
        is_slow = self.last_time_s >= self.first_time_s + MIN_OUTAGE_TIMEOUT_S
        if len(keys) > (_MAX_SLOW_FAILURE_COUNT if is_slow else MAX_FAILURE_COUNT):
            return True
        index = self.row_indexes[-1]
        if index is not None and self.row_indexes.count(index) + repeat_count >= _RARE_ERROR_COUNT:
            return True
        return sum(key in (None, keys[-1]) for key in keys) >= min(len(keys), _RARE_ERROR_COUNT)

    def has_recent_hang(self, time_s: float) -> bool:
        """Return whether its hangs began `MIN_OUTAGE_TIMEOUT_S` apart, and the last is no older."""
        return (
            self.report.failure.kind == "timeout"
            and self.last_start_s >= self.first_time_s + MIN_OUTAGE_TIMEOUT_S
            and time_s <= self.last_time_s + MIN_OUTAGE_TIMEOUT_S
        )

    def record_interruption(self, failure: Failure, time_s: float, *, is_stage_up: bool) -> None:
        """Take a failure at `time_s`, and whether the check after it has passed."""
        if not failure.is_executor_healthy or failure.success_age_s is None:
            return
        if is_stage_up:
            self.interruption_s, self.interruption_interval_s = -math.inf, 0.0
        elif time_s - failure.success_age_s > self.interruption_s:
            if self.interruption_s > -math.inf:
                self.interruption_interval_s = time_s - self.interruption_s
            self.interruption_s = time_s


class HeldInputs:
    """Each held input is running, awaits a check, is `waiting` for a round, deferred or proven."""

    def __init__(self) -> None:
        self.histories: dict[int, FailureHistory] = {}
        self.waiting = BitMap()
        # By error type: the most counted failures of an input that was valid.
        self.transient_counts: Counter[str] = Counter()
        # By error type. It rises while canaries are refused at random, and counts likewise.
        self._refusal_counts: Counter[str] = Counter()
        self._input_count = 0
        self._random = Random(0)
        # How long failures must last to rule out an outage that affects only some inputs, and a
        # heap of the inputs that wait for that, by `first_time_s`.
        self._outage_timeout_s = MIN_OUTAGE_TIMEOUT_S
        self._deferred: list[tuple[float, int]] = []
        # The same for hanging inputs that have yet to run beside the job's last inputs.
        self._deferred_hangs: list[tuple[float, int]] = []
        self._is_ending = False
        # Inputs with enough failures. The closing ones await the results of the rest of the round.
        self._proven, self._closing, self._awaited = BitMap(), BitMap(), BitMap()
        self._closing_deadline_s = 0.0
        # The inputs of each recent round, oldest first.
        self.rounds: deque[BitMap] = deque([BitMap()], _MAX_ROUND_COUNT)

    @property
    def is_throttled(self) -> bool:
        """Whether several recent checks have had failed canaries."""
        return self._refusal_counts.total() > _REFUSAL_INCREMENT

    def record_failure(self, report: FailedInput) -> FailureHistory:
        if (history := self.histories.get(report.position)) is None:
            history = self.histories[report.position] = FailureHistory(report)
            self._input_count += 1
        history.report = report
        history.attempt_count += 1
        is_healthy = report.failure.is_executor_healthy
        history.unhealthy_count = 0 if is_healthy else history.unhealthy_count + 1
        return history

    def record_refusals(self, error_types: set[str]) -> None:
        """Take the error types of the canaries that failed in one check."""
        self.transient_counts |= Counter(error_types)
        for error_type in self._refusal_counts.keys() | error_types:
            count = self._refusal_counts[error_type]
            count += _REFUSAL_INCREMENT if error_type in error_types else -1
            self._refusal_counts[error_type] = min(max(count, 0), _MAX_REFUSAL_COUNT)

    def record_outputs(self, positions: BitMap) -> None:
        for history in filter(None, map(self.histories.get, positions)):
            self.transient_counts |= Counter([error_type for error_type, _ in history.counted])

    def count_failure(
        self, history: FailureHistory, failure: Failure, time_s: float, call_s: float = 0.0
    ) -> None:
        """Count a failure against its input, which has hung for `call_s`, and decide the rest."""
        position = history.report.position
        history.report.failure = failure
        history.counted += ((failure.error_type, failure.row_key),)
        history.exact_row_keys += (failure.exact_row_key,)
        history.row_indexes += (failure.row_index,)
        history.first_time_s = min(history.first_time_s, time_s - call_s)
        history.last_time_s, history.last_start_s = time_s, time_s - call_s
        self.waiting.discard(position)
        outage_end_s = history.first_time_s + self._outage_timeout_s
        is_early = history.lacks_timeout or history.last_start_s < outage_end_s
        history.lacks_timeout = False
        if not self._has_enough_failures(history):
            self.waiting.add(position)
        elif failure.may_be_temporary and is_early:
            is_due_early = call_s and not (self._is_ending and history.has_recent_hang(time_s))
            heap = self._deferred_hangs if is_due_early else self._deferred
            heapq.heappush(heap, (history.first_time_s, position))
        else:
            self._proven.add(position)

    def is_next_failure_decisive(self, history: FailureHistory, time_s: float) -> bool:
        is_late = time_s >= history.first_time_s + self._outage_timeout_s
        return is_late and self._has_enough_failures(history, repeat_count=1)

    def select_round(self) -> BitMap:
        """Return the waiting inputs. Under repeated refusals, half of the rounds are subsets.

        A full round could use up each window of a quota before it reaches its last inputs.
        """
        positions = self.waiting.copy()
        if positions and self.is_throttled:
            count = round(len(positions) ** min(1, 2 * self._random.random()))
            positions = BitMap(self._random.sample(positions.to_array(), count))
        self.rounds.append(positions)
        return positions

    def release_deferred(self, time_s: float, *, has_work: bool, is_ending: bool) -> None:
        """Release the inputs whose next failure decides. Waiting costs nothing with `has_work`.

        A hang takes long to repeat, so its last attempt starts once the job `is_ending`.
        """
        self._is_ending = is_ending
        self._outage_timeout_s = OUTAGE_TIMEOUT_S if has_work else MIN_OUTAGE_TIMEOUT_S
        for heap, timeout_s in (
            (self._deferred, self._outage_timeout_s),
            (self._deferred_hangs, MIN_OUTAGE_TIMEOUT_S if is_ending else self._outage_timeout_s),
        ):
            while heap and time_s >= heap[0][0] + timeout_s:
                _, position = heapq.heappop(heap)
                if history := self.histories.get(position):
                    is_proven = not has_work and history.has_recent_hang(time_s)
                    (self._proven if is_proven else self.waiting).add(position)

    def take_invalid(self, leased: BitMap, time_s: float) -> list[FailureHistory]:
        """Return proven inputs, unless a success in their rounds shows that their errors pass."""
        if self._proven and not self._closing:
            self._closing, self._proven = self._proven, BitMap()
            rounds = filter(self._closing.intersect, self.rounds)
            self._awaited = BitMap.union(BitMap(), BitMap(), *rounds) - self._closing
            self._closing_deadline_s = time_s + _ROUND_TIMEOUT_S
        self._awaited &= leased
        if not self._closing or (
            self._awaited - self._proven and time_s < self._closing_deadline_s
        ):
            return []
        invalid, positions, self._closing = [], self._closing, BitMap()
        for history in filter(None, map(self.histories.get, positions)):
            if not self.transient_counts or self._has_enough_failures(history):
                invalid.append(history)
            else:
                self.waiting.add(history.report.position)
        return invalid + self.take_invalid(leased, time_s)

    def forget_positions(self, positions: BitMap) -> None:
        self.waiting -= positions
        for position in positions if self.histories else ():
            self.histories.pop(position, None)

    def _has_enough_failures(self, history: FailureHistory, repeat_count: int = 0) -> bool:
        """Return the verdict after `repeat_count` more failures like the latest counted one."""
        if (
            len(counted := history.counted + history.counted[-1:] * repeat_count)
            < _MIN_FAILURE_COUNT
        ):
            return False
        failure, error_type = history.report.failure, counted[-1][0]
        is_slow = history.last_time_s >= history.first_time_s + OUTAGE_TIMEOUT_S
        min_count = _MIN_FAILURE_COUNT
        if self._input_count < _MIN_COMPARED_COUNT:
            if failure.may_be_outage and not is_slow:
                min_count = _RARE_OUTAGE_COUNT
            elif failure.kind == "error":
                min_count = _RARE_ERROR_COUNT
        if (
            failure.kind == "killed"
        ):  # The signal may be due to any input on the worker, or to none.
            min_count = _RARE_OUTAGE_COUNT
        # A long input meets random faults that short canaries miss, each time at another row.
        if other_row_count := len({item for item in counted if item[0] == error_type}) - 1:
            self.transient_counts |= Counter([error_type])
        if transient_count := self.transient_counts.get(error_type):
            refusal_count = self._refusal_counts[error_type]
            min_count += _TRANSIENT_FACTOR * max(transient_count, refusal_count, other_row_count)
        max_count = _MAX_SLOW_FAILURE_COUNT if is_slow else MAX_FAILURE_COUNT
        is_exhausted = other_row_count > 0 and len(counted) > max_count
        # If many inputs have failed and none has recovered, their rows need no comparison.
        may_move = self._input_count < _MIN_COMPARED_COUNT or bool(transient_count)
        return is_exhausted or (
            counted.count(counted[-1]) >= min_count
            and (not may_move or history.has_invalid_row(repeat_count))
        )
