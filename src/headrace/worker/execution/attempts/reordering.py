"""The queue of a stage that gets each attempt's segments in one executor, in path order."""

import heapq
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from headrace.batch.sequence import SegmentPath, is_last_path, is_next_path
from headrace.protocol.messages.segment import Segment
from headrace.worker.execution.attempts.queue import MAX_SEGMENT_COUNT, SegmentQueue

# The limit is half of the arena, so a quarter of that remains for other rows.
_WHOLE_INPUT_LOAD = 1.5


@dataclass(slots=True)
class _Stream:
    """The queued segments of one attempt."""

    # Segments with no gap before them, in order, and the path of the latest one that was added.
    ready: deque[Segment] = field(default_factory=deque)
    ready_path: SegmentPath | None = None
    # A heap of the segments after a gap.
    early: list[tuple[SegmentPath, Segment]] = field(default_factory=list)
    size_bytes: int = 0

    @property
    def first_path(self) -> SegmentPath:
        return self.ready[0].path if self.ready else self.early[0][0]

    @property
    def has_last_segment(self) -> bool:
        return bool(self.ready) and is_last_path(self.ready[-1].path)

    def add_segment(self, segment: Segment) -> None:
        self.size_bytes += segment.size_bytes
        heapq.heappush(self.early, (segment.path, segment))
        while self.early and is_next_path(self.ready_path, self.early[0][0]):
            self.ready_path, segment = heapq.heappop(self.early)
            self.ready.append(segment)

    def list_segments(self) -> list[Segment]:
        return [*self.ready, *(segment for _, segment in self.early)]

    def measure_load(self, limit_bytes: float) -> float:
        """Return its share of `limit_bytes` plus its share of `MAX_SEGMENT_COUNT`."""
        segment_count = len(self.ready) + len(self.early)
        return self.size_bytes / limit_bytes + segment_count / MAX_SEGMENT_COUNT


class ReorderQueue(SegmentQueue):
    """An attempt is *open* from the dispatch of its first segment to that of its last.

    Its executor takes no other attempt meanwhile. The segment that it awaits may be upstream,
    behind rows of other attempts, so a full queue must not block the stages before it then.
    The queue is bounded instead by pausing the attempts in `find_excess_attempts` upstream.
    """

    def __init__(self, is_replay: Callable[[int], bool] = lambda _: False) -> None:
        """`is_replay` takes an attempt id. A commit may await such attempts, so they open first."""
        super().__init__()
        self._is_replay = is_replay
        self._streams: dict[int, _Stream] = {}
        self._segment_count = 0
        self._open_ids: set[int] = set()
        # The attempts that a later stage has paused, and those whose rows executors are emitting.
        self.paused_ids: set[int] = set()
        self.emitting_ids: list[int | None] = []
        # Whether an executor idles although a source has further inputs, and whether that source
        # can start one only after it has emitted the rest of another.
        self.awaits_input = self.takes_whole_inputs = False

    def __len__(self) -> int:
        return self._segment_count

    def __iter__(self) -> Iterator[Segment]:
        return (segment for stream in self._streams.values() for segment in stream.list_segments())

    @property
    def is_starved(self) -> bool:
        if not self.paused_ids.isdisjoint([*self._open_ids, *self.emitting_ids]):
            return True
        if (self.awaits_input or not self._open_ids) and not self.has_ready_segment(None):
            return True
        return any(not self._streams[key].ready for key in self._open_ids)

    def has_ready_segment(self, open_segment: Segment | None) -> bool:
        if open_segment:
            return bool(self._streams[open_segment.attempt_id].ready)
        return any(s.ready for key, s in self._streams.items() if key not in self._open_ids)

    def extend(self, segments: list[Segment]) -> None:
        for segment in segments:
            self._streams.setdefault(segment.attempt_id, _Stream()).add_segment(segment)
        self._count(segments, 1)

    def prepend(self, segments: list[Segment]) -> None:
        for segment in reversed(segments):
            stream = self._streams.setdefault(segment.attempt_id, _Stream())
            stream.ready.appendleft(segment)
            stream.size_bytes += segment.size_bytes
            if is_next_path(None, segment.path):
                self._open_ids.discard(segment.attempt_id)
            else:
                self._open_ids.add(segment.attempt_id)
        self._count(segments, 1)

    def take_batch(
        self,
        max_rows: int,
        max_bytes: int,
        isolated_positions: set[int],
        open_segment: Segment | None = None,
    ) -> list[Segment]:
        attempt_ids = (
            [open_segment.attempt_id]
            if open_segment
            else [key for key, s in self._streams.items() if s.ready and key not in self._open_ids]
        )
        batch: list[Segment] = []
        for attempt_id in sorted(attempt_ids, key=self._is_replay, reverse=True):
            stream = self._streams[attempt_id]
            if batch and {batch[0].position, stream.ready[0].position} & isolated_positions:
                break
            while stream.ready and (not batch or (max_rows > 0 and max_bytes > 0)):
                batch.append(segment := stream.ready.popleft())
                stream.size_bytes -= segment.size_bytes
                max_rows -= segment.row_count
                max_bytes -= segment.size_bytes
            if batch[-1].attempt_id != attempt_id:
                break
            if not is_last_path(batch[-1].path):
                self._open_ids.add(attempt_id)
                break
            self._open_ids.discard(attempt_id)
            del self._streams[attempt_id]
        self._count_taken(batch, self.local_drain)
        return batch

    def remove_attempts(self, attempt_ids: set[int]) -> list[Segment]:
        self._open_ids -= attempt_ids
        streams = [self._streams.pop(key) for key in attempt_ids if key in self._streams]
        removed = [segment for stream in streams for segment in stream.list_segments()]
        self._count(removed, -1)
        return removed

    def find_excess_attempts(self, limit_bytes: float) -> dict[int, SegmentPath]:
        """Return the attempts that must pause, each with the path of its first queued segment.

        Half of the limit is for the attempts that are open. With `takes_whole_inputs`, the oldest
        one goes on until all have `_WHOLE_INPUT_LOAD` times the limit, so that its source ends.
        """
        open_share = 1 / (2 * max(1, len(self._open_ids)))
        if self.size_bytes / limit_bytes + len(self) / MAX_SEGMENT_COUNT <= open_share:
            return {}
        loads = {key: stream.measure_load(limit_bytes) for key, stream in self._streams.items()}
        excess_ids = {key for key in self._open_ids if loads[key] > open_share}
        if self.takes_whole_inputs and sum(loads.values()) < _WHOLE_INPUT_LOAD:
            unfinished_ids = (k for k, s in self._streams.items() if not s.has_last_segment)
            excess_ids.discard(next(filter(self._open_ids.__contains__, unfinished_ids), -1))
        waiting_ids = loads.keys() - self._open_ids
        if sum([loads[key] for key in waiting_ids]) > 1 / 2:
            excess_ids |= waiting_ids
        return {key: self._streams[key].first_path for key in sorted(excess_ids)}

    def _count(self, segments: list[Segment], sign: int) -> None:
        super()._count(segments, sign)
        self._segment_count += sign * len(segments)
