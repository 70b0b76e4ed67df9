"""The segments that wait for one stage, and the window that limits them."""

import math
from collections import deque
from collections.abc import Callable, Iterator
from itertools import takewhile

from msgspec.structs import replace

from headrace.batch.sequence import extend_path
from headrace.protocol.messages.segment import Segment, measure_segments
from headrace.units import MIB
from headrace.worker.planning.averages import RateMeter

# A queue holds this much work, which bridges the pauses of its producers between inputs.
WINDOW_S = 1.0
# The cost of a whole input is unknown, so fewer of them are committed to one worker.
INPUT_WINDOW_S = 0.25
# A lost worker discards the rows that are ahead, besides its running parts.
_RUN_AHEAD_S = 12.0
# With less work than this, a consumer could idle before rows from a peer arrive.
_RESERVE_S = 0.1
# More would take longer to fault in than the pauses that it bridges.
_MAX_WINDOW_BYTES = 112 * MIB
# Bounds the supervisor's own memory when rows are tiny.
MAX_SEGMENT_COUNT = 8192
# A quarter of the largest task that has no cost per call to amortize.
_MAX_SEGMENT_BYTES = 3 * MIB
# So that the last rows can be divided evenly, however costly they turn out to be.
_MAX_ENDING_SEGMENT_ROWS = 8
# Cheaper rows may fill this long at the measured rate, or the supervisor would be the bottleneck.
_ENDING_SEGMENT_S = 0.005
# Finished rows wait for this size or age, which halves the wakeups of the supervisor.
_MIN_RESULT_BYTES = 2 * MIB
_MAX_RESULT_DELAY_S = 0.45
# Whole inputs from a peer can move on after this long, because their cost was unknown.
_FORWARDING_INTERVAL_S = 1.0


class SegmentQueue:
    def __init__(self, window_s: float = WINDOW_S) -> None:
        self._window_s = window_s
        # Set by the plan of its consumers.
        self.limit_bytes = math.inf
        # What its producer may add beyond the window.
        self.run_ahead_bytes = 0
        # Until then, a peer is expected to supply it with rows that it makes on spare cores.
        self.supplied_until_s = -math.inf
        # The rows that peers offer, and that have no credit yet.
        self.offered_rows = 0
        self._segments: deque[Segment] = deque()
        self.row_count = 0
        self.size_bytes = 0
        self.forwarded_rows = 0
        # The rows in one task of the consumers, how many consumers there are, and how many of them
        # already have their next task.
        self.batch_rows = 1
        self.consumer_count = 1
        self._prefetched_count = 0
        # Whether any rows have been taken. Until then, a model may be loading.
        self.has_consumer = False
        self._row_bytes = 1.0
        self._waiting_s = 0.0
        self._forwarded_age_s = 0.0
        self.local_drain = RateMeter(0.5)
        self.remote_drain = RateMeter(0.5)
        self.remote_fill = RateMeter(0.5)

    def __len__(self) -> int:
        return len(self._segments)

    def __iter__(self) -> Iterator[Segment]:
        return iter(self._segments)

    @property
    def is_starved(self) -> bool:
        """Whether a consumer needs rows that are not queued, however many others are."""
        return False

    def has_ready_segment(self, open_segment: Segment | None) -> bool:
        """Return whether there is a task for an executor with this `open_segment`."""
        return bool(self._segments)

    @property
    def window_rows(self) -> float:
        if not self.has_consumer and self._window_s == WINDOW_S and self.size_bytes:
            # While a model loads, the cores are idle. Most memory is left for the model.
            return (
                self.row_count * min(_MAX_WINDOW_BYTES, 1 + self.limit_bytes / 4) / self.size_bytes
            )
        drain_rate = self.local_drain.rate + self.remote_drain.rate
        task_count = max(1, self.consumer_count - self._prefetched_count) + 1
        return max(task_count * self.batch_rows, self._limit_rows(drain_rate * self._window_s))

    @property
    def run_ahead_rows(self) -> float:
        return min(self.run_ahead_bytes / self._row_bytes, self.local_drain.rate * _RUN_AHEAD_S)

    @property
    def row_level(self) -> float:
        """The filled share of the window, without the rows by which a producer may run ahead."""
        return max(0.0, self.row_count - self.run_ahead_rows) / self.window_rows

    @property
    def reserve_rows(self) -> int:
        """What a worker keeps for its own executors. With fewer, it accepts rows from peers."""
        return int(self._limit_rows(self.local_drain.rate * _RESERVE_S))

    @property
    def is_result_due(self) -> bool:
        """Whether these finished rows are many or old enough to be worth waking their writer."""
        return self._waiting_s >= _MAX_RESULT_DELAY_S or self.size_bytes >= _MIN_RESULT_BYTES

    def mark_result_due(self) -> None:
        if self._segments:
            self._waiting_s = _MAX_RESULT_DELAY_S

    def compute_capacity(self, limit_bytes: float) -> float:
        """Return how many rows of the size of the queued ones fill the queue."""
        return min(self.window_rows, limit_bytes * self.row_count / max(1, self.size_bytes))

    def compute_segment_rows(self, *, is_ending: bool) -> int:
        """Not every segment can be split, so a batch is made of several."""
        row_count = min(self.batch_rows / 4, _MAX_SEGMENT_BYTES / self._row_bytes)
        ending_rows = max(_MAX_ENDING_SEGMENT_ROWS, self.local_drain.rate * _ENDING_SEGMENT_S)
        return math.ceil(min(row_count, ending_rows) if is_ending else row_count)

    def compute_refill_rows(self, consumer_count: int) -> int:
        """Return the rows that `consumer_count` executors take while a transfer is on its way."""
        return self.batch_rows * math.ceil(consumer_count / 4)

    def handle_tick(self, elapsed_s: float) -> None:
        self.local_drain.decay(elapsed_s)
        self.remote_drain.decay(elapsed_s)
        self.remote_fill.decay(elapsed_s)
        self._waiting_s += elapsed_s if self._segments else 0.0
        self._forwarded_age_s = self._forwarded_age_s + elapsed_s if self.forwarded_rows else 0.0
        if self._forwarded_age_s > _FORWARDING_INTERVAL_S:
            self._forwarded_age_s = 0.0
            for segment in self._segments:
                if segment.is_forwarded and not segment.path:
                    segment.is_forwarded = False
                    self.forwarded_rows -= segment.row_count

    def clear_forwarded(self) -> None:
        """Let all rows from peers move on, because no local executor may take them."""
        for segment in self._segments if self.forwarded_rows else ():
            segment.is_forwarded = False
        self.forwarded_rows = 0

    def extend(self, segments: list[Segment]) -> None:
        self._segments.extend(segments)
        self._count(segments, 1)

    def prepend(self, segments: list[Segment]) -> None:
        self._segments.extendleft(reversed(segments))
        self._count(segments, 1)

    def insert_after(self, segments: list[Segment], precedes: Callable[[Segment], bool]) -> None:
        """Insert `segments` after the leading segments for which `precedes` is true."""
        leading_count = sum(1 for _ in takewhile(precedes, self._segments))
        self._segments.rotate(-leading_count)
        self._segments.extendleft(reversed(segments))
        self._segments.rotate(leading_count)
        self._count(segments, 1)

    def set_consumers(
        self, batch_rows: int, consumer_count: int, prefetched_count: int = 0
    ) -> None:
        self.batch_rows, self.consumer_count = batch_rows, consumer_count
        self._prefetched_count = prefetched_count

    def split_segment(self, row_count: int) -> Segment | None:
        """Split the segment that crosses `row_count` rows, if any, and return its second part.

        A segment of many times `row_count` is halved, because each split lengthens its path.
        """
        if len(self._segments) >= self.row_count:
            return None
        max_rows = 4 * row_count
        for index, segment in enumerate(self._segments):
            if row_count < segment.row_count:
                if not (row_count and segment.is_divisible):
                    return None
                row_count = row_count if segment.row_count <= max_rows else segment.row_count // 2
                self._segments[index], rest = _split_rows(segment, row_count)
                self._segments.insert(index + 1, rest)
                return rest
            row_count -= segment.row_count
        return None

    def take_batch(
        self,
        max_rows: int,
        max_bytes: int,
        isolated_positions: set[int],
        open_segment: Segment | None = None,
    ) -> list[Segment]:
        """Remove at least one segment. An input in `isolated_positions` shares no batch."""
        segments = self._segments
        batch = [segments.popleft()]
        row_count, size_bytes = batch[0].row_count, batch[0].size_bytes
        while segments:
            head = segments[0]
            row_count += head.row_count
            size_bytes += head.size_bytes
            if row_count > max_rows or size_bytes > max_bytes:
                break
            positions = head.position, batch[0].position
            if positions[0] != positions[1] and not isolated_positions.isdisjoint(positions):
                break
            batch.append(segments.popleft())
        self._count_taken(batch, self.local_drain)
        self._row_bytes = max(1, size_bytes) / max(1, row_count)
        return batch

    def peek_for_peer(self) -> Segment | None:
        return next((segment for segment in self._segments if not segment.is_forwarded), None)

    def take_for_peer(self, min_rows: int, max_bytes: int) -> list[Segment]:
        """Remove local segments that fit in `max_bytes`, until they have `min_rows` rows."""
        taken: list[Segment] = []
        skipped: list[Segment] = []
        while self._segments and min_rows > 0:
            segment = self._segments.popleft()
            if segment.is_forwarded or segment.size_bytes > max_bytes:
                skipped.append(segment)
                if taken and not segment.is_forwarded:
                    break
            else:
                taken.append(segment)
                min_rows -= segment.row_count
                max_bytes -= segment.size_bytes
        self._segments.extendleft(reversed(skipped))
        self._count_taken(taken, self.remote_drain)
        return taken

    def remove_attempts(self, attempt_ids: set[int]) -> list[Segment]:
        removed = [segment for segment in self._segments if segment.attempt_id in attempt_ids]
        if removed:
            self._segments = deque(s for s in self._segments if s.attempt_id not in attempt_ids)
            self._count(removed, -1)
        return removed

    def _limit_rows(self, rows: float) -> float:
        return min(rows, _MAX_WINDOW_BYTES / self._row_bytes)

    def _count_taken(self, segments: list[Segment], drain: RateMeter) -> None:
        previous_row_count, self.has_consumer = self.row_count, True
        self._count(segments, -1)
        drain.add(previous_row_count - self.row_count)
        if not self._segments:
            self._waiting_s = 0.0

    def _count(self, segments: list[Segment], sign: int) -> None:
        row_count, size_bytes = measure_segments(segments)
        self.row_count += sign * row_count
        self.size_bytes += sign * size_bytes
        self.forwarded_rows += sign * sum([s.row_count for s in segments if s.is_forwarded])


def _split_rows(segment: Segment, row_count: int) -> tuple[Segment, Segment]:
    size_bytes = segment.size_bytes // segment.row_count * row_count
    first_path, rest_path = extend_path(segment.path, 0, False), extend_path(segment.path, 1, True)
    rest = replace(
        segment,
        path=rest_path,
        row_count=segment.row_count - row_count,
        offset=segment.offset + size_bytes,
        size_bytes=segment.size_bytes - size_bytes,
        first_row_index=segment.get_row_index(row_count),
    )
    return replace(segment, path=first_path, row_count=row_count, size_bytes=size_bytes), rest
