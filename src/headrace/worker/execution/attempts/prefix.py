"""Ends a replay after its first rows, so that a long input is not computed whole.

The rows are cut off in front of the writer. No stage sees a shortened input, so they are exactly
the first rows of the whole output, also after a filter or an ordered stage.
"""

from typing import NamedTuple

from headrace.batch.sequence import SegmentPath, extend_path, is_last_path, is_next_path
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB

# A prefix also ends at this size, which bounds the segments that wait for an earlier one.
_MAX_PREFIX_BYTES = MIB


class PrefixSegments(NamedTuple):
    # The next segments of the prefix, with the paths of an attempt that ends with it.
    ready: list[Segment]
    # They may belong to the prefix, but an earlier segment is missing.
    waiting: list[Segment]
    surplus: list[Segment]


class OutputPrefix:
    """Selects the first segments of one attempt, which arrive in any order.

    Attributes:
        is_truncated: The prefix is complete, and the attempt has further segments.
    """

    def __init__(self, max_row_count: int) -> None:
        self.is_truncated = False
        self._missing_rows, self._missing_bytes = max_row_count, _MAX_PREFIX_BYTES
        self._last_path: SegmentPath | None = None
        self._segment_count = 0

    def select_segments(self, segments: list[Segment]) -> PrefixSegments:
        """Divide `segments`, which are the new ones and those that were `waiting`."""
        result = PrefixSegments([], [], [])
        missing_rows, missing_bytes = self._missing_rows, self._missing_bytes
        for segment in sorted(segments, key=lambda item: item.path):
            if min(missing_rows, missing_bytes) <= 0:
                result.surplus.append(segment)
                continue
            missing_rows -= segment.row_count
            missing_bytes -= segment.size_bytes
            if not is_next_path(self._last_path, segment.path):
                result.waiting.append(segment)
                continue
            self._missing_rows, self._missing_bytes = missing_rows, missing_bytes
            self._last_path, is_last = segment.path, is_last_path(segment.path)
            self.is_truncated = min(missing_rows, missing_bytes) <= 0 and not is_last
            segment.path = extend_path((), self._segment_count, is_last or self.is_truncated)
            self._segment_count += 1
            result.ready.append(segment)
        return result
