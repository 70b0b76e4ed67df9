"""Repeating a failed call in place, for every kind of stage.

Without this, one refused row would restart its whole input, and a long input would never finish.
"""

import functools
import sys
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random
from typing import Any, Protocol, TypeVar

from headrace.batch.columns import Row
from headrace.errors import StorageError
from headrace.executor.failures.classification import may_be_transient
from headrace.executor.failures.row_snapshot import (
    RowSnapshot,
    estimate_copy_size,
    is_immutable_row,
)
from headrace.executor.process.forks import exit_if_forked
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.status_cell import NO_ATTEMPT
from headrace.units import KIB, MIB

T = TypeVar("T")

# The tokens of a bucket are seconds. It refills at this share of the time, up to this level.
_REFILL_SHARE = 0.05
_REFILLED_TOKENS_S = 0.5
_MIN_TOKENS_S, _INITIAL_TOKENS_S, _MAX_TOKENS_S = -1.0, 0.05, 300.0
# A call may use half of the tokens, so this lets it outlast twice what an earlier call has.
_DEPOSIT_FACTOR = 4
# An input loses no work by failing at its only row, so that row does not wait out an outage.
_MAX_SINGLE_ROW_S = 2.0
# The retries of one row that need no tokens: before any retry has succeeded, and after.
_INITIAL_FREE_RETRY_COUNT, _FREE_RETRY_COUNT = 2, 5
# A delay is about half of the time for which the call has failed, within these bounds.
_MIN_DELAY_S, _MAX_DELAY_S = 0.001, 1.0
# A stage may modify its row, so a retry needs a copy. Copies may take this long, plus this share of
# the time of the calls.
_COPY_ALLOWANCE_S, _COPY_SHARE = 0.005, 0.01
_MAX_COPIED_ROW_BYTES = 16 * MIB
# Far more than the attempts that an executor runs at once, so only finished ones are forgotten.
_MAX_TIMEOUT_COUNT = 4096


class RetryClock(Protocol):
    """The functions of the module `time` that a simulation replaces."""

    def monotonic(self) -> float: ...

    def time(self) -> float: ...


@dataclass(slots=True)
class _TokenBucket:
    refill_time_s: float
    tokens_s: float = _INITIAL_TOKENS_S
    has_recovered: bool = False

    def refill_tokens(self, now_s: float) -> None:
        tokens_s = self.tokens_s + _REFILL_SHARE * (now_s - self.refill_time_s)
        self.tokens_s = max(self.tokens_s, min(tokens_s, _REFILLED_TOKENS_S))
        self.refill_time_s = now_s

    def deposit_tokens(self, outage_s: float) -> None:
        self.tokens_s = max(self.tokens_s, min(_DEPOSIT_FACTOR * outage_s, _MAX_TOKENS_S))


class RetryBudget:
    """A token bucket per error type. Only retries that end in a failure take tokens.

    Args:
        get_attempt_id: Returns the attempt of the blocking call that is running.
        is_evidence: Takes an error and its attempt id. Returns False if an earlier failure may have
            broken the executor, so that waiting would prove nothing.
        names_written_file: Returns whether a row has the path of a file that its stage has written.
    """

    def __init__(
        self,
        max_copy_bytes: int = _MAX_COPIED_ROW_BYTES,
        get_attempt_id: Callable[[], int] = lambda: NO_ATTEMPT,
        is_evidence: Callable[[BaseException, int], bool] = lambda *_: True,
        clock: RetryClock | None = None,
        random: Random | None = None,
        names_written_file: Callable[[Row], bool] = lambda _: False,
    ) -> None:
        self.names_written_file = names_written_file
        self.clock: RetryClock = clock or time
        self._random = random or Random()
        # The largest row that is copied for an input that has already had to start again.
        self.max_copy_bytes = max_copy_bytes
        self.is_retry = self.has_replay = False
        # Whether a failure is so likely that rows are copied for a retry, whatever that costs.
        self.expects_failures = False
        self._get_attempt_id = get_attempt_id
        self._is_evidence = is_evidence
        self.buckets = defaultdict[str, _TokenBucket](lambda: _TokenBucket(self.clock.monotonic()))
        # By attempt id, oldest first.
        self._timeouts_s: dict[int, float] = {}

    def begin_task(self, task: RunTask) -> None:
        self.is_retry, self.has_replay = task.is_retry, bool(task.replay_ids)
        self.expects_failures = task.is_retry or task.has_transient_errors
        self._timeouts_s.update(task.retry_timeouts_s or {})
        while len(self._timeouts_s) > _MAX_TIMEOUT_COUNT:
            del self._timeouts_s[next(iter(self._timeouts_s))]

    def get_attempt_timeout(self, error: BaseException, attempt_id: int | None) -> float:
        """Return the attempt's `retry_timeout_s`. None means the attempt of the blocking call."""
        if not self._timeouts_s:
            return 0.0
        attempt_id = self._get_attempt_id() if attempt_id is None else attempt_id
        timeout_s = self._timeouts_s.get(attempt_id, 0.0)
        return timeout_s if timeout_s and self._is_evidence(error, attempt_id) else 0.0

    def compute_delay(self, elapsed_s: float) -> float:
        """Return the delay before the next try of a call that has failed for `elapsed_s`."""
        if elapsed_s / 2 < _MAX_DELAY_S:
            return max(elapsed_s / 2, _MIN_DELAY_S) * self._random.uniform(0.5, 1)
        # Long waits end together. With jitter, the first executor would use a quota's whole window.
        return _MAX_DELAY_S - self.clock.time() % _MAX_DELAY_S

    def select_row_key(self, error: BaseException, row_key: int) -> int:
        """Return the `Failure.row_key` of a call that was repeated in place, at `row_key`.

        Rows are compared only if such an error has passed before. Otherwise an input with several
        invalid rows, which concurrent calls reach in any order, would seem to fail at random.
        """
        return row_key if self.buckets[type(error).__name__].has_recovered else 0


class CallRetries:
    """The retries of one call.

    Args:
        has_other_rows: A failure would discard the results of other rows of the call's inputs.
        row_count: A call with several rows gets no free retry, because it is bisected next.
        may_wait: If False, the call gets only its free retries.
        attempt_id: Needed only if calls overlap.
    """

    def __init__(
        self,
        budget: RetryBudget,
        *,
        has_other_rows: bool,
        row_count: int = 1,
        may_wait: bool = True,
        attempt_id: int | None = None,
    ) -> None:
        self.retry_count = 0
        self._budget = budget
        self._has_other_rows = has_other_rows
        self._row_count = row_count
        self._attempt_id = attempt_id
        self._max_timeout_s = may_wait * (_MAX_TOKENS_S if has_other_rows else _MAX_SINGLE_ROW_S)
        self._bucket: _TokenBucket | None = None
        self._start_s = self._timeout_s = self._granted_s = 0.0

    def plan_retry(self, error: BaseException, *, is_timed_out: bool = False) -> float | None:
        """Return the delay before the next try of the call, or None if it has failed for good."""
        exit_if_forked(error)
        if not may_be_transient(error) or (isinstance(error, StorageError) and error.is_exhausted):
            return None
        now_s, bucket = self._budget.clock.monotonic(), self._budget.buckets[type(error).__name__]
        if bucket is not self._bucket:
            bucket.refill_tokens(now_s)
            self._start_s = self._start_s if self._bucket else now_s
            self._bucket = bucket
            if self._has_other_rows:
                timeout_s = self._budget.get_attempt_timeout(error, self._attempt_id)
                self._granted_s = max(self._granted_s, timeout_s)
        # The grant measures a quota's window before this attempt, and a recovery only the rest of
        # it. A concurrent call that recovers deposits tokens, so the others wait for the next one.
        timeout_s = max(self._timeout_s, self._granted_s + max(bucket.tokens_s, 0.0) / 2)
        self._timeout_s = min(timeout_s, self._max_timeout_s)
        elapsed_s = now_s - self._start_s
        if elapsed_s < self._timeout_s:
            delay_s = self._budget.compute_delay(elapsed_s)
        elif self.retry_count < self._count_free_retries(bucket, is_timed_out=is_timed_out):
            delay_s = 0.0
        else:
            bucket.tokens_s = max(bucket.tokens_s - elapsed_s, _MIN_TOKENS_S)
            return None
        self.retry_count += 1
        return delay_s

    def record_success(self) -> None:
        if self._bucket:
            self._bucket.deposit_tokens(self._budget.clock.monotonic() - self._start_s)
            self._bucket.has_recovered = True

    def repeat_call(
        self,
        call: Callable[[], T],
        delay_s: float,
        sleep: Callable[[float], None],
        may_repeat: Callable[[], bool] = lambda: True,
    ) -> T:
        """Retry a blocking call for which `plan_retry` has returned `delay_s`."""
        while True:
            sleep(delay_s)
            try:
                result = call()
            except Exception as error:
                if (next_delay_s := self.plan_retry(error)) is None or not may_repeat():
                    raise
                delay_s = next_delay_s
            else:
                self.record_success()
                return result

    def _count_free_retries(self, bucket: _TokenBucket, *, is_timed_out: bool) -> int:
        if self._row_count > 1:
            return 0
        if bucket.has_recovered:
            return _FREE_RETRY_COUNT
        # Each try of a call that always hangs delays the job's end by `timeout_s`.
        return (1 if is_timed_out else _INITIAL_FREE_RETRY_COUNT) * self._has_other_rows


class RetryingFunction:
    """A row-wise stage function, which is repeated with the row as it was before the call.

    Args:
        repeat_function: Replaces `function` in a repeated call.
        prepare_call: Called before the first repetition. If it returns False, there is none.
    """

    def __init__(
        self,
        function: Callable[[Row], Any],
        budget: RetryBudget,
        sleep: Callable[[float], None],
        *,
        has_other_rows: bool,
        repeat_function: Callable[[Row], Any] | None = None,
        prepare_call: Callable[[Row], bool] = lambda _: True,
    ) -> None:
        self._function = function
        self._repeat_function = repeat_function or function
        self._prepare_call = prepare_call
        self._budget = budget
        self._sleep = sleep
        self._has_other_rows = has_other_rows
        self._copy_allowance_s = _COPY_ALLOWANCE_S

    def call_function(self, row: Row) -> Any:
        may_copy = self._copy_allowance_s > 0 or self._budget.expects_failures
        snapshot = self._take_snapshot(row) if may_copy else None
        if not (snapshot or self._has_other_rows):
            return self._function(row)
        original, start_s = ({}, time.monotonic()) if snapshot else (row.copy(), None)
        try:
            return self._function(row)
        except Exception as error:
            if not (snapshot or is_immutable_row(original)):
                raise
            snapshot = snapshot or RowSnapshot(original)
            retries = CallRetries(self._budget, has_other_rows=self._has_other_rows)
            delay_s = retries.plan_retry(error)
            if delay_s is None or not snapshot.rewind_values():
                raise
            if not self._prepare_call(snapshot.row):
                raise
        finally:
            if start_s is not None:
                self._copy_allowance_s += _COPY_SHARE * (time.monotonic() - start_s)
        call = functools.partial(self._restore_and_call, row, snapshot)
        return retries.repeat_call(call, delay_s, self._sleep, snapshot.rewind_values)

    def _take_snapshot(self, row: Row) -> RowSnapshot | None:
        start_s = time.thread_time()
        is_needed = self._budget.is_retry and self._has_other_rows
        max_bytes = self._budget.max_copy_bytes if is_needed else _MAX_COPIED_ROW_BYTES
        snapshot = RowSnapshot(row) if estimate_copy_size(row) <= max_bytes else None
        self._copy_allowance_s -= time.thread_time() - start_s
        return snapshot

    def _restore_and_call(self, row: Row, snapshot: RowSnapshot) -> Any:
        row.clear()  # A filter passes this very dict on.
        row.update(snapshot.build_row())
        return self._repeat_function(row)


class HeldRows(deque[Any]):
    """The first rows of a generator. Its call can be repeated until they are passed on."""

    def __init__(self, budget: RetryBudget, *, may_hold: bool = True) -> None:
        super().__init__()
        self._budget = budget
        self._free_bytes = _MAX_COPIED_ROW_BYTES if budget.is_retry and may_hold else 0.0

    def hold_row(self, row: Any) -> bool:
        """Add a copy of `row` and return True, if there is room. Usually there is none."""
        # The generator's next step may overwrite a file before a fused stage has read it.
        if self._free_bytes > 0 and type(row) is dict and not self._budget.names_written_file(row):
            # The allowance for each row bounds their number.
            self._free_bytes -= estimate_copy_size(row) + KIB
            self._free_bytes -= sum(map(sys.getsizeof, row.values()))
            if self._free_bytes > 0 and (snapshot := RowSnapshot(row)).is_independent:
                self.append(snapshot.row)  # The generator may reuse `row`.
                return True
        return False


def start_generator(
    function: Callable[[Row], Any],
    budget: RetryBudget,
    begin_step: Callable[[], None],
    row: Row,
    record_yield_count: Callable[[int], None] = lambda _: None,
    *,
    is_splittable: bool = False,
) -> Any:
    """Call a flat_map function, and run it for as long as its rows can be held.

    A part can take long, and a worker's check waits for its first rows, so a replay holds none.
    """
    record_yield_count(0)
    rows = function(row)
    if not isinstance(rows, Iterator):
        return rows
    held_rows = HeldRows(budget, may_hold=not (is_splittable and budget.has_replay))
    for output_row in rows:
        if not held_rows.hold_row(output_row):
            held_rows.append(output_row)
            break
        record_yield_count(len(held_rows))
        begin_step()
    return _resume_generator(held_rows, rows)


def _resume_generator(held_rows: HeldRows, rows: Iterator[Any]) -> Iterator[Any]:
    while held_rows:
        yield held_rows.popleft()
    yield from rows
