"""Which frames of a video become rows. The choice depends on their times, never on their pixels."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

# Matroska and FLV round timestamps to milliseconds.
_TIMESTAMP_TOLERANCE_S = 0.001


class Frame(NamedTuple):
    """A frame of a video. `picture` is the decoded `av.VideoFrame`, or None before decoding."""

    frame_index: int
    timestamp_s: float
    is_keyframe: bool
    picture: Any = None


@dataclass(frozen=True)
class FrameSelection:
    """The options of `VideoDecoder` that select frames, with the segment of one row."""

    fps: float | None = None
    frame_count: int | None = None
    keyframes_only: bool = False
    start_s: float = -math.inf
    end_s: float = math.inf

    def filter_frames(self, frames: Iterable[Frame]) -> Iterator[Frame]:
        """Apply all options but `frame_count`. No frame after the segment is read but the first."""
        previous_interval_index = -1
        for frame in itertools.takewhile(lambda frame: frame.timestamp_s < self.end_s, frames):
            if self.keyframes_only and not frame.is_keyframe:
                continue
            if self.fps is not None:
                interval_index = int((frame.timestamp_s + _TIMESTAMP_TOLERANCE_S) * self.fps)
                if interval_index == previous_interval_index:
                    continue
                previous_interval_index = interval_index
            if frame.timestamp_s >= self.start_s:
                yield frame

    def select_frames(self, frames: Iterable[Frame]) -> list[Frame]:
        """Apply all options.

        `frame_count` takes the first frame of each of that many equal intervals. An interval
        without a frame takes the nearest one that is not taken.
        """
        candidates = list(self.filter_frames(frames))
        if self.frame_count is None or len(candidates) <= self.frame_count:
            return candidates
        times_s = [frame.timestamp_s for frame in candidates]
        duration_s = (times_s[-1] - times_s[0]) * len(times_s) / (len(times_s) - 1)
        selected_frames, index = [], -1
        for interval_index in range(self.frame_count):
            start_s = times_s[0] + duration_s * interval_index / self.frame_count
            last_index = len(times_s) - self.frame_count + interval_index
            index = bisect.bisect_left(
                times_s, start_s - _TIMESTAMP_TOLERANCE_S, index + 1, last_index
            )
            selected_frames.append(candidates[index])
        return selected_frames
