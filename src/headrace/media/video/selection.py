"""Which frames of a video become rows. The choice depends on their times, never on their pixels."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

# Matroska and FLV round timestamps to milliseconds, which a copy in another format keeps.
_MILLISECOND_S = 0.001
# Times are rounded to nanoseconds.
_EPSILON_S = 1e-8


class Frame(NamedTuple):
    """A frame of a video. `picture` has its pixels in some form, or is None before decoding."""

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
    prefer_keyframes: bool = False

    def find_candidates(
        self, times_s: "NDArray[np.float64]", is_keyframe: "NDArray[np.bool_]"
    ) -> "NDArray[np.int64]":
        """Return the indices of frames among which `select_frames` selects as it does among all."""
        import numpy as np  # A client that only builds a pipeline does not need it.

        if self.fps is None:
            return np.arange(len(times_s))
        # `_undo_rounding` moves a time by less than this.
        margin_s, fps = 2 * _MILLISECOND_S, float(self.fps)
        previous_intervals = np.floor((np.r_[-np.inf, times_s[:-1]] - margin_s) * fps)
        may_start_interval = previous_intervals != np.floor((times_s + margin_s) * fps)
        return np.flatnonzero(may_start_interval | is_keyframe)

    def filter_frames(self, frames: Iterable[Frame], tick_s: float = 0) -> Iterator[Frame]:
        """Apply all options but `frame_count`. No frame after the segment is read but the first.

        `tick_s` is the unit of the stream's timestamps.
        """
        frames = itertools.takewhile(lambda frame: frame.timestamp_s < self.end_s, frames)
        if self.keyframes_only:
            frames = (frame for frame in frames if frame.is_keyframe)
        if (fps := self.fps) is not None:
            intervals = itertools.groupby(
                frames, lambda frame: int(_undo_rounding(frame.timestamp_s, tick_s) * fps)
            )
            frames = (self._select_frame(interval) for _, interval in intervals)
        return (frame for frame in frames if frame.timestamp_s >= self.start_s)

    def _select_frame(self, interval: Iterator[Frame]) -> Frame:
        first_frame = next(interval)
        if first_frame.is_keyframe or not self.prefer_keyframes:
            return first_frame
        return next((frame for frame in interval if frame.is_keyframe), first_frame)

    def select_frames(self, frames: Iterable[Frame], tick_s: float = 0) -> list[Frame]:
        """Apply all options. `frames` include one before the segment, if the video has any.

        `frame_count` takes the first frame of each of that many equal intervals. An interval
        without a frame takes the nearest one that is not taken.
        """
        frames, video_frames = itertools.tee(frames)
        candidates = list(self.filter_frames(frames, tick_s))
        if self.frame_count is None or len(candidates) <= self.frame_count:
            return candidates
        first_s, last_s = self._measure_span(video_frames)
        times_s = [_undo_rounding(frame.timestamp_s, tick_s) for frame in candidates]
        selected_frames, index = [], -1
        count = self.frame_count
        starts_s = [first_s + (last_s - first_s) * index / count for index in range(count)]
        for interval_index, (start_s, end_s) in enumerate(
            itertools.pairwise([*starts_s, math.inf])
        ):
            last_index = len(times_s) - count + interval_index
            index = bisect.bisect_left(times_s, start_s, index + 1, last_index)
            stop = bisect.bisect_left(times_s, end_s, index + 1, last_index + 1)
            selected_frames.append(self._select_frame(iter(candidates[index:stop])))
        return selected_frames

    def _measure_span(self, frames: Iterable[Frame]) -> tuple[float, float]:
        """Return the part of the segment that the video covers, which has two frames or more."""
        times_s = []
        for frame in frames:
            times_s.append(frame.timestamp_s)
            if frame.timestamp_s >= self.end_s:
                break
        start_s = max(self.start_s, times_s[0])
        # The last frame of the video lasts for the mean interval of the segment's frames.
        times_s = times_s[bisect.bisect_left(times_s, start_s) :]
        end_s = times_s[-1] + (times_s[-1] - times_s[0]) / (len(times_s) - 1)
        return start_s, min(self.end_s, end_s)


def _undo_rounding(timestamp_s: float, tick_s: float) -> float:
    """Return the latest time that a muxer may have rounded to `timestamp_s`."""
    # A longer tick is the frame interval, or close to it.
    tick_s = tick_s if tick_s <= _MILLISECOND_S else 0
    rounded_s = round(timestamp_s, 3)
    if abs(timestamp_s - rounded_s) <= tick_s / 2 + _EPSILON_S:
        return rounded_s + _MILLISECOND_S - _EPSILON_S
    return timestamp_s + max(tick_s - _EPSILON_S, _EPSILON_S)
