"""How many failures in one stage an error entry needs, and how far apart they must be."""

import heapq
import math
from collections import Counter
from random import Random

from pyroaring import BitMap

from headrace.coordinator.attribution.canaries import TableCanaries
from headrace.coordinator.attribution.deadline import MAX_ATTEMPT_COUNT
from headrace.coordinator.attribution.records import CountedFailure, FailureRecord, PolicyContext
from headrace.coordinator.attribution.summaries import (
    FailureSummary,
    SummarizedInputs,
    summarize_failures,
)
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
# Timeouts that span this long need neither, because each costs the job's end so much.
_SLOW_HANG_S = 2 * MIN_OUTAGE_TIMEOUT_S
# If valid inputs fail n times in a row with probability p, they fail 3n times with about p cubed.
_TRANSIENT_FACTOR = 3
_REFUSAL_INCREMENT, _MAX_REFUSAL_COUNT = 2, 20
# An input that fails at another row each time gets an entry above this many counted failures,
# or above the smaller number if they were slow.
MAX_FAILURE_COUNT, _MAX_SLOW_FAILURE_COUNT = 200, 20
# An entry waits at most this long for the other retries of its stage. It exceeds a bundle's age.
_ROUND_TIMEOUT_S = 60.0
# The attempt that decides about an entry must outlast a quota that short canaries miss.
_DECISIVE_TIMEOUT_S = 5.0
# Such attempts may take this long in all, plus this share of the time of each worker. Beyond that,
# the inputs that have waited in vain stand for the others.
_DECISIVE_ALLOWANCE_S, _DECISIVE_SHARE = 40.0, 0.05
_MAX_RETRY_TIMEOUT_S = 150.0
# A record has kilobytes of text. Further deferred inputs keep only a summary, and fail once more.
MAX_DEFERRED_RECORD_COUNT = 10_000
# Summarized inputs run again gradually, so that the stage holds about this many times as many.
_MAX_HELD_FACTOR = 8


class StageEvidence:
    """Each `held` input runs, awaits a check, is `waiting` for a round, deferred or proven."""

    def __init__(self, context: PolicyContext, index: int, table_mask: int) -> None:
        self.index, self.spec = index, context.stages[index]
        self._table_mask = table_mask
        self.held, self.waiting, self.last_round = BitMap(), BitMap(), BitMap()
        # Those that have timed out. Their retries are too slow to be awaited.
        self.hanging = BitMap()
        # By error type: the most counted failures of an input that was valid.
        self.transient_counts: Counter[str] = Counter()
        self._context = context
        # By error type. It rises while canaries are refused at random, and counts likewise.
        self.refusal_counts: Counter[str] = Counter()
        self._input_count = 0
        self._random = Random(0)
        # The size of a round under refusals, and that of the latest round until its check.
        self._max_round_count, self._unchecked_round_count = 1, 0
        # How long failures must last to rule out an outage that affects only some inputs, and a
        # heap of the inputs that wait for that, by the start of their first failure.
        self._outage_timeout_s = MIN_OUTAGE_TIMEOUT_S
        self._deferred: list[tuple[float, int]] = []
        # The same for hanging inputs that have yet to run beside the job's last inputs.
        self._deferred_hangs: list[tuple[float, int]] = []
        # The deferred inputs beyond that heap, which are not `held`. The caller moves those of
        # `overflow` there, once it has removed their records.
        self.summarized = SummarizedInputs()
        self.overflow: dict[int, FailureSummary] = {}
        self._is_ending = False
        # Inputs with enough failures. The closing ones await the results of the other retries.
        self._proven, self._closing, self._awaited = BitMap(), BitMap(), BitMap()
        self._closing_deadline_s = 0.0
        self._granted_s = 0.0
        # The last success before the latest outage, and the end of that outage so far.
        self.outage_start_s = self._outage_end_s = -math.inf
        self._period_s = self._quota_timeout_s = 0.0

    @property
    def table_mask(self) -> int:
        """The tables below the stage that have work, or all of those if none has."""
        return self._table_mask & self._context.hosts.membership.table_mask or self._table_mask

    @property
    def canaries(self) -> TableCanaries:
        return self._context.canaries.select_table(self.table_mask)

    @property
    def is_throttled(self) -> bool:
        """Whether several recent checks have had failed canaries."""
        return self.refusal_counts.total() > _REFUSAL_INCREMENT

    def hold_input(self, report: FailedInput) -> None:
        record = self._context.records[report.position]
        row_key, record.retained_row_key = record.retained_row_key, None
        if row_key and row_key != report.failure.exact_row_key:
            record.counted = tuple(i for i in record.counted if i.failure.exact_row_key != row_key)
        if report.position in self.summarized.positions:
            [summary] = self.summarized.take_summaries(BitMap([report.position]))
            record.attempt_count += summary.attempt_count
            record.first_failure = self.spec.name, summary.first_failure_s
        self._input_count += report.position not in self.held
        self.held.add(report.position)
        self._context.held.add(report.position)
        if report.failure.kind == "timeout":
            self.hanging.add(report.position)

    def record_refusals(self, error_types: set[str]) -> None:
        """Take the error types of the canaries that failed in one check."""
        self.transient_counts |= Counter(error_types)
        for error_type in self.refusal_counts.keys() | error_types:
            count = self.refusal_counts[error_type]
            count += _REFUSAL_INCREMENT if error_type in error_types else -1
            self.refusal_counts[error_type] = min(max(count, 0), _MAX_REFUSAL_COUNT)

    def record_outage(self, success_time_s: float, time_s: float, *, may_be_quota: bool) -> None:
        """Note that the stage is down, and has last worked at `success_time_s`.

        Only a second outage shows a quota, but before the first commit a wait delays no input.
        """
        if success_time_s == -math.inf:
            return
        period_s = success_time_s - self.outage_start_s
        if time_s > self._outage_end_s + OUTAGE_TIMEOUT_S:
            self._period_s = 0.0
        elif may_be_quota and period_s < _MAX_RETRY_TIMEOUT_S:
            self._period_s = max(self._period_s, period_s)
        self.outage_start_s, self._outage_end_s = success_time_s, time_s
        outage_s = 0.0 if self.canaries.outputs else time_s - success_time_s
        self._quota_timeout_s = min(2 * max(self._period_s, outage_s), _MAX_RETRY_TIMEOUT_S)

    def get_quota_timeout(self, time_s: float) -> float:
        """Return how long a call must wait if its input is too long for one window of a quota."""
        is_recent = time_s <= self._outage_end_s + OUTAGE_TIMEOUT_S
        return self._quota_timeout_s if is_recent and self.spec.is_retried else 0.0

    def is_due_to_quota(self, record: FailureRecord, time_s: float) -> bool:
        """Return whether the latest attempt has failed without waiting for the next window."""
        failure, timeout_s = record.report.failure, self.get_quota_timeout(time_s)
        has_waited = failure.is_executor_healthy and 2 * record.quota_timeout_s > timeout_s
        is_refusal = failure.kind == "error" and failure.may_be_outage
        is_granted = bool(
            timeout_s and self.canaries.outputs and (self._period_s or not record.counted)
        )
        return is_granted and is_refusal and not has_waited

    def record_outputs(self, positions: BitMap) -> None:
        for summary in self.summarized.take_summaries(positions):
            self.transient_counts |= Counter({summary.error_type: summary.counted_count})
            self._granted_s = 0.0
        for position in positions & self.held:
            if counted := self._context.records[position].list_counted(self.spec.name):
                self.transient_counts |= Counter([item.failure.error_type for item in counted])
                self._granted_s = 0.0

    def count_failure(self, record: FailureRecord, item: CountedFailure) -> None:
        """Count a failure against its input, and decide what the input waits for."""
        position = record.report.position
        record.counted += (item,)
        if len(record.counted) <= MAX_ATTEMPT_COUNT:
            self._context.deadline.record_progress()
        counted = record.list_counted(self.spec.name)
        first_s = record.find_first_failure_time(self.spec.name)
        is_early = record.lacks_timeout or item.start_s < first_s + self._outage_timeout_s
        record.lacks_timeout = False
        self.waiting.discard(position)
        if not self._is_proven(record, counted):
            self.waiting.add(position)
        elif item.failure.may_be_temporary and is_early:
            is_final_hang = self._is_ending and _has_recent_hang(counted, item.end_s)
            is_due_early = item.start_s < item.end_s and not is_final_hang
            heap = self._deferred_hangs if is_due_early else self._deferred
            is_plain_error = item.failure.kind == "error" and not record.failed_bytes
            if is_plain_error and len(heap) >= MAX_DEFERRED_RECORD_COUNT:
                self.overflow[position] = summarize_failures(record, counted, first_s)
            else:
                heapq.heappush(heap, (first_s, position))
        else:
            self._proven.add(position)

    def discount_failures(self, record: FailureRecord, kept_count: int) -> None:
        """Remove all but the last `kept_count` counted failures, unless the input is at fault."""
        position, counted = record.report.position, record.list_counted(self.spec.name)
        removed = [i for i in counted[: len(counted) - kept_count] if i.failure.kind != "invalid"]
        latest = record.report.failure
        if latest.kind == "error" and latest.exact_row_key:  # The parts may precede its row.
            retained = [i for i in removed if i.failure.exact_row_key == latest.exact_row_key]
            removed = [item for item in removed if item not in retained]
            record.retained_row_key = latest.exact_row_key if retained else record.retained_row_key
        if not removed:
            return
        record.counted = tuple(item for item in record.counted if item not in removed)
        # As in `_has_enough_failures`, which will not see both rows.
        row_keys = {i.failure.row_key for i in removed if i.failure.error_type == latest.error_type}
        if latest.row_key and row_keys - {latest.row_key, None, 0}:
            self.transient_counts |= Counter([latest.error_type])
        if position in self._proven or position in self._closing:
            self._proven.discard(position)
            self._closing.discard(position)
            self.waiting.add(position)

    def needs_one_failure(self, record: FailureRecord) -> bool:
        """Return whether one more failure like the latest counted one is enough for an entry."""
        counted = record.list_counted(self.spec.name)
        return self._has_enough_failures(counted + counted[-1:])

    def may_decide(self, record: FailureRecord, failure: Failure, time_s: float) -> bool:
        """Return whether counting `failure` could give an entry without a further attempt."""
        first_s = record.find_first_failure_time(self.spec.name)
        is_early = failure.may_be_temporary and time_s < first_s + MIN_OUTAGE_TIMEOUT_S
        if is_early and failure.kind == "error":
            return False
        item = CountedFailure(failure, time_s, time_s)
        return self._has_enough_failures([*record.list_counted(self.spec.name), item])

    def grant_timeout(self, record: FailureRecord, time_s: float) -> float:
        """Return the `AttemptOptions.retry_timeout_s` of the next attempt, which is usually 0.

        A wait in place occupies an executor, so without a quota only the deciding attempt has one.
        """
        context, failure = self._context, record.report.failure
        if not (failure.may_be_outage and failure.kind == "error"):
            return 0.0
        timeout_s = self.get_quota_timeout(time_s) if self._period_s or not record.counted else 0.0
        record.quota_timeout_s = timeout_s
        worker_s = context.scheduler.holder_count * (time_s - context.start_s)
        is_affordable = self._granted_s < _DECISIVE_ALLOWANCE_S + _DECISIVE_SHARE * worker_s
        first_s = record.find_first_failure_time(self.spec.name)
        is_decisive = time_s >= first_s + self._outage_timeout_s and self.needs_one_failure(record)
        record.lacks_timeout = is_affordable and not is_decisive
        if is_affordable and is_decisive:
            self._granted_s += _DECISIVE_TIMEOUT_S
            return max(timeout_s, _DECISIVE_TIMEOUT_S)
        return timeout_s

    def select_round(self) -> BitMap:
        """Return the waiting inputs, or under repeated refusals a random subset of them.

        A full round could use up each window of a quota before it reaches its last inputs, or the
        check that must pass after it.
        """
        self.last_round = positions = self.waiting.copy()
        if self.is_throttled and len(positions) > self._max_round_count:
            self.last_round = BitMap(
                self._random.sample(positions.to_array(), self._max_round_count)
            )
        self._unchecked_round_count = len(self.last_round)
        return self.last_round

    def resize_rounds(self, *, is_stage_up: bool) -> None:
        """Take a check. The next round is half as large if the latest has had no result."""
        if count := self._unchecked_round_count:
            has_result = is_stage_up or not self.last_round <= self.held
            self._max_round_count = 2 * count if has_result else max(1, count // 2)
            self._unchecked_round_count = 0

    def release_deferred(self, time_s: float, outcome_s: float, *, has_work: bool) -> None:
        """Release the inputs whose next failure decides. Waiting costs nothing with `has_work`.

        A hang takes long to repeat, so its last attempt starts once the job is ending. It is
        repeated only if it ended long before `outcome_s`, the time of the job's latest outcome.
        """
        self._is_ending = is_ending = self._context.scheduler.is_ending
        self._outage_timeout_s = OUTAGE_TIMEOUT_S if has_work else MIN_OUTAGE_TIMEOUT_S
        max_count = _MAX_HELD_FACTOR * MAX_DEFERRED_RECORD_COUNT - len(self.held)
        if released := self.summarized.release_inputs(time_s - self._outage_timeout_s, max_count):
            leases = self._context.leases
            leases.requeue_positions(leases.select_unleased(released) - self._context.held)
        for heap, timeout_s in (
            (self._deferred, self._outage_timeout_s),
            (self._deferred_hangs, MIN_OUTAGE_TIMEOUT_S if is_ending else self._outage_timeout_s),
        ):
            while heap and time_s >= heap[0][0] + timeout_s:
                if (position := heapq.heappop(heap)[1]) in self.held:
                    counted = self._context.records[position].list_counted(self.spec.name)
                    is_proven = counted and not has_work and _has_recent_hang(counted, outcome_s)
                    (self._proven if is_proven else self.waiting).add(position)

    def reject_proven_inputs(self, time_s: float) -> None:
        """Reject them, unless a success among the other retries shows that their errors pass."""
        context = self._context
        while self._proven or self._closing:
            if not self._closing:
                self._closing, self._proven = self._proven, BitMap()
                self._awaited = self.held - self.hanging - self._closing
                self._closing_deadline_s = time_s + _ROUND_TIMEOUT_S
            self._awaited &= context.leases.leased
            if self._awaited - self._proven and time_s < self._closing_deadline_s:
                return
            positions, self._closing = self._closing & self.held, BitMap()
            for record in map(context.records.__getitem__, positions):
                counted = record.list_counted(self.spec.name)
                if not counted or (self.transient_counts and not self._is_proven(record, counted)):
                    self.waiting.add(record.report.position)
                    continue
                record.report.failure = failure = counted[-1].failure
                record.is_retryable |= failure.may_be_temporary or (
                    failure.kind == "error" and failure.error_type in self.transient_counts
                )
                context.rejected.append(record)

    def list_scheduled_positions(self) -> BitMap:
        """Return the inputs for which a round, a timer or an entry is due."""
        deferred = BitMap([position for _, position in self._deferred + self._deferred_hangs])
        summarized = self.summarized.positions | BitMap(self.overflow)
        return self.waiting | self._proven | self._closing | deferred | summarized

    def forget_positions(self, positions: BitMap) -> None:
        for subset in (self.held, self.waiting, self.hanging):
            subset -= positions

    def _is_proven(self, record: FailureRecord, counted: list[CountedFailure]) -> bool:
        """A signal that kills an executor may be due to any input on the worker."""
        is_ambiguous = counted[-1].failure.kind == "killed" and not record.has_failed_in_isolation
        return self._has_enough_failures(counted) and not is_ambiguous

    def _has_enough_failures(self, counted: list[CountedFailure]) -> bool:
        if len(counted) < _MIN_FAILURE_COUNT:
            return False
        failure, duration_s = counted[-1].failure, counted[-1].end_s - counted[0].start_s
        error_type, is_slow = failure.error_type, duration_s >= OUTAGE_TIMEOUT_S
        is_rare = self._input_count < _MIN_COMPARED_COUNT
        min_count = _MIN_FAILURE_COUNT
        is_slow_hang = failure.kind == "timeout" and duration_s >= _SLOW_HANG_S
        may_be_outage = failure.may_be_outage and not (
            is_slow or is_slow_hang or failure.is_cpu_bound
        )
        if failure.kind == "killed" or (is_rare and may_be_outage):
            min_count = _RARE_OUTAGE_COUNT
        elif is_rare and failure.kind == "error":
            min_count = _RARE_ERROR_COUNT
        row_keys = [i.failure.row_key for i in counted if i.failure.error_type == error_type]
        # The row of a first timeout is unknown, and may be any of the others.
        known_keys = [key for key in row_keys if key is not None] or [0]
        # A long input meets random faults that short canaries miss, each time at another row.
        if other_row_count := len(set(known_keys)) - 1:
            self.transient_counts |= Counter([error_type])
            if len(counted) > (_MAX_SLOW_FAILURE_COUNT if is_slow else MAX_FAILURE_COUNT):
                return True
        if transient_count := self.transient_counts.get(error_type):
            refusal_count = self.refusal_counts[error_type]
            min_count += _TRANSIENT_FACTOR * max(transient_count, refusal_count, other_row_count)
        # If many inputs have failed and none has recovered, their rows need no comparison.
        return row_keys.count(known_keys[-1]) + row_keys.count(None) >= min_count and (
            not (is_rare or transient_count) or _has_invalid_row(counted, duration_s)
        )


def _has_invalid_row(counted: list[CountedFailure], duration_s: float) -> bool:
    """Return whether one row keeps failing.

    A row with a random value has another key in each attempt and may have no index, so the search
    is limited.
    """
    is_slow, last = duration_s >= MIN_OUTAGE_TIMEOUT_S, counted[-1].failure
    indexes = [item.failure.row_index for item in counted]
    same_count = sum(item.failure.exact_row_key in (None, last.exact_row_key) for item in counted)
    return (
        len(counted) > (_MAX_SLOW_FAILURE_COUNT if is_slow else MAX_FAILURE_COUNT)
        or (last.row_index is not None and indexes.count(last.row_index) >= _RARE_ERROR_COUNT)
        or same_count >= min(len(counted), _RARE_ERROR_COUNT)
    )


def _has_recent_hang(counted: list[CountedFailure], time_s: float) -> bool:
    """Return whether the hangs began `MIN_OUTAGE_TIMEOUT_S` apart, and the last is no older."""
    first_s, last = min(item.start_s for item in counted), counted[-1]
    return (
        last.failure.kind == "timeout"
        and last.start_s >= first_s + MIN_OUTAGE_TIMEOUT_S
        and time_s <= last.end_s + MIN_OUTAGE_TIMEOUT_S
    )
