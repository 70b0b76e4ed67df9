"""The inputs that have failed in one stage, and how many failures an error entry needs."""

import heapq
import math
from collections import Counter

from msgspec import Struct
from pyroaring import BitMap

from headrace.protocol.failure import MIN_OUTAGE_TIMEOUT_S, OUTAGE_TIMEOUT_S, FailedInput, Failure

_MIN_FAILURE_COUNT = 2
# Among this many failed inputs, some succeed in the next round if errors are transient. While there
# are fewer, an exception, which is cheap to repeat, must occur once more.
_MIN_COMPARED_COUNT = 32
# If valid inputs fail n times in a row with probability p, they fail 3n times with about p cubed.
_TRANSIENT_FACTOR = 3
_MAX_REFUSAL_COUNT = 20
# An input that fails at another row each time gets an entry above this many confirmed failures,
# or above the smaller number if they have taken `OUTAGE_TIMEOUT_S`.
MAX_FAILURE_COUNT = 200
_MAX_SLOW_FAILURE_COUNT = 20


class FailureHistory(Struct, gc=False):
    """One input in one stage. A failure is confirmed if controls passed after it."""

    report: FailedInput
    failure_time_s: float = -math.inf
    attempt_count: int = 0
    # Whether the latest failure was at another row than the previous one, and whether its executor
    # has had a successful call between the two.
    has_moved: bool = False
    follows_success: bool = False
    # The error type and `row_key` of each confirmed failure, and the time of the first.
    confirmed: tuple[tuple[str, int], ...] = ()
    confirmed_since_s: float = 0.0


class HeldInputs:
    """Each held input is running, awaits controls, is deferred, or is in one of the bitmaps."""

    def __init__(self) -> None:
        self.histories: dict[int, FailureHistory] = {}
        # Inputs that run again in the next round, and inputs that have failed often enough.
        self.waiting = BitMap()
        self._proven = BitMap()
        # By error type: the most confirmed failures of an input that was valid, and at least 1.
        self.transient_counts: dict[str, int] = {}
        # How long failures must last to rule out an outage that affects only some inputs.
        self.outage_timeout_s = MIN_OUTAGE_TIMEOUT_S
        # By error type. It rises while controls are refused at random, and counts likewise.
        self._refusal_counts: Counter[str] = Counter()
        self._input_count = 0
        # A heap of the inputs that wait for `outage_timeout_s`, by `confirmed_since_s`.
        self._deferred: list[tuple[float, int]] = []

    def record_failure(self, report: FailedInput, time_s: float) -> FailureHistory:
        failure = report.failure
        if (history := self.histories.get(report.position)) is None:
            history = self.histories[report.position] = FailureHistory(report)
            self._input_count += 1
        history.has_moved = failure.row_key != history.report.failure.row_key
        history.follows_success = (
            failure.success_age_s is not None
            and time_s - failure.success_age_s >= history.failure_time_s
        )
        history.report, history.failure_time_s = report, time_s
        history.attempt_count += 1
        return history

    def record_transient_error(self, error_type: str, failure_count: int = 1) -> None:
        self.transient_counts[error_type] = max(
            self.transient_counts.get(error_type, 1), failure_count
        )

    def record_refusals(self, error_types: set[str]) -> None:
        """Take the error types of the controls that failed in one check."""
        for error_type in self._refusal_counts.keys() | error_types:
            count = self._refusal_counts[error_type] + (2 if error_type in error_types else -1)
            self._refusal_counts[error_type] = min(max(count, 0), _MAX_REFUSAL_COUNT)

    def confirm_failure(self, position: int, failure: Failure, failure_time_s: float) -> None:
        """Count a failure that controls did not share, and decide what follows for its input."""
        if (history := self.histories.get(position)) is None:
            return
        if failure.row_key is None or not failure.is_executor_healthy:
            self.waiting.add(position)
            return
        if not history.confirmed:
            history.confirmed_since_s = failure_time_s
        history.confirmed += ((failure.error_type, failure.row_key),)
        duration_s = failure_time_s - history.confirmed_since_s
        if not self._has_enough_failures(history, failure, duration_s):
            self.waiting.add(position)
        elif failure.may_be_outage and duration_s < self.outage_timeout_s:
            heapq.heappush(self._deferred, (history.confirmed_since_s, position))
        else:
            history.report.failure = failure
            self.waiting.discard(position)
            self._proven.add(position)

    def release_deferred(self, time_s: float) -> None:
        while self._deferred and time_s >= self._deferred[0][0] + self.outage_timeout_s:
            _, position = heapq.heappop(self._deferred)
            if position in self.histories:
                self.waiting.add(position)

    def take_proven(self) -> BitMap:
        positions, self._proven = self._proven, BitMap()
        return positions

    def take_invalid(self, positions: BitMap) -> list[FailureHistory]:
        """Return the proven inputs at `positions`, unless valid ones have since failed as often."""
        invalid = []
        for history in filter(None, map(self.histories.get, positions)):
            failure = history.report.failure
            duration_s = history.failure_time_s - history.confirmed_since_s
            if failure.error_type not in self.transient_counts or self._has_enough_failures(
                history, failure, duration_s
            ):
                invalid.append(history)
            else:
                self.waiting.add(history.report.position)
        return invalid

    def record_retry_successes(self, positions: BitMap) -> None:
        for history in filter(None, map(self.histories.get, positions)):
            if history.confirmed:
                self.record_transient_error(history.confirmed[-1][0], len(history.confirmed))

    def forget_positions(self, positions: BitMap) -> None:
        self.waiting -= positions
        for position in positions if self.histories else ():
            self.histories.pop(position, None)

    def _has_enough_failures(
        self, history: FailureHistory, failure: Failure, duration_s: float
    ) -> bool:
        confirmed = history.confirmed
        if len(confirmed) < _MIN_FAILURE_COUNT:
            return False
        row_count = len({key for error_type, key in confirmed if error_type == failure.error_type})
        if row_count > 1:  # A long input meets random faults that short controls miss.
            self.record_transient_error(failure.error_type)
        transient_count = max(
            self.transient_counts.get(failure.error_type, 0),
            self._refusal_counts[failure.error_type],
            row_count - 1,
        )
        is_rare = self._input_count < _MIN_COMPARED_COUNT
        min_count = _MIN_FAILURE_COUNT + (is_rare and failure.kind == "error")
        max_count = MAX_FAILURE_COUNT if duration_s < OUTAGE_TIMEOUT_S else _MAX_SLOW_FAILURE_COUNT
        return (
            confirmed.count(confirmed[-1]) >= min_count + _TRANSIENT_FACTOR * transient_count
            or len(confirmed) > max_count
        )
