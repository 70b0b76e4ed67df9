"""Which frames of a video become rows. The choice depends on their times, never on their pixels."""

import bisect
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

# Matroska and FLV round timestamps to milliseconds, which a copy in another format keeps.
_MILLISECOND_S = 0.001
# Times are rounded to nanoseconds.
_EPSILON_S = 1e-8
# The number of frames whose times are estimated at once, which bounds the temporary arrays.
_BLOCK_LENGTH = 65_536


class Frame(NamedTuple):
    """A frame of a video. `picture` has its pixels in some form, or is None before decoding."""

    frame_index: int
    timestamp_s: float
    is_keyframe: bool
    picture: Any = None


class FrameTimes(NamedTuple):
    """The times of a video's frames, which never decrease, by the frames' indices.

    Attributes:
        estimate_times: Like `get_time_s` for an array, to within a nanosecond.
        tick_s: The unit of the stream's timestamps.
    """

    get_time_s: Callable[[int], float]
    estimate_times: Callable[[Any], "NDArray[np.float64]"]
    tick_s: float


@dataclass(frozen=True)
class FrameSelection:
    """The options of `VideoDecoder` that select frames, with the segment of one row."""

    fps: float | None = None
    frame_count: int | None = None
    keyframes_only: bool = False
    start_s: float = -math.inf
    end_s: float = math.inf
    prefer_keyframes: bool = False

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

    def select_indices(
        self, times: FrameTimes, is_keyframe: "NDArray[np.bool_]"
    ) -> "NDArray[np.int32]":
        """Apply all options to the frames of a video, up to one after the segment if it has any."""
        import numpy as np  # A client that only builds a pipeline does not need it.

        def count_frames(time_s: float) -> int:
            return bisect.bisect_left(range(len(is_keyframe)), time_s, key=times.get_time_s)

        start, stop = count_frames(self.start_s), count_frames(self.end_s)
        if self.fps is not None:
            # Whether a frame is the first of its interval depends on the earlier ones in it.
            first = count_frames(self.start_s - 2 / self.fps)
            blocks = (
                self._find_candidates(times, is_keyframe, index, min(index + _BLOCK_LENGTH, stop))
                for index in range(first, stop, _BLOCK_LENGTH)
            )
            frames = self.filter_frames(itertools.chain.from_iterable(blocks), times.tick_s)
            return np.fromiter((frame.frame_index for frame in frames), np.int32)
        indices = np.arange(start, stop, dtype=np.int32)
        indices = indices[is_keyframe[start:stop]] if self.keyframes_only else indices
        if self.frame_count is None or len(indices) <= self.frame_count:
            return indices
        # The last frame of the video lasts for the mean interval of the segment's frames.
        last = min(stop, len(is_keyframe) - 1)
        last_s = times.get_time_s(last)
        end_s = min(self.end_s, last_s + (last_s - times.get_time_s(start)) / (last - start))
        span_s = max(self.start_s, times.get_time_s(0)), end_s
        spaced_indices = self._space_indices(times, is_keyframe, indices, span_s, self.frame_count)
        return np.fromiter(spaced_indices, np.int32)

    def _find_candidates(
        self, times: FrameTimes, is_keyframe: "NDArray[np.bool_]", start: int, stop: int
    ) -> Iterator[Frame]:
        """Return frames among which `filter_frames` selects as among all from `start` to `stop`."""
        import numpy as np

        # `_undo_rounding` moves a time by less than this.
        margin_s, fps = 2 * _MILLISECOND_S, float(self.fps or 0)
        times_s = times.estimate_times(np.arange(start, stop))
        previous_intervals = np.floor((np.r_[-np.inf, times_s[:-1]] - margin_s) * fps)
        may_start_interval = previous_intervals != np.floor((times_s + margin_s) * fps)
        indices = (np.flatnonzero(may_start_interval | is_keyframe[start:stop]) + start).tolist()
        return map(Frame, indices, map(times.get_time_s, indices), is_keyframe[indices].tolist())

    def _space_indices(
        self,
        times: FrameTimes,
        is_keyframe: "NDArray[np.bool_]",
        candidates: "NDArray[np.int32]",
        span_s: tuple[float, float],
        count: int,
    ) -> Iterator[int]:
        """Take the first of `candidates` in each of `count` equal intervals of `span_s`.

        An interval without a frame takes the nearest one that is not taken.
        """

        def get_time_s(frame_index: Any) -> float:
            return _undo_rounding(times.get_time_s(frame_index), times.tick_s)

        (first_s, last_s), index = span_s, -1
        starts_s = [first_s + (last_s - first_s) * index / count for index in range(count)]
        for interval_index, (start_s, end_s) in enumerate(
            itertools.pairwise([*starts_s, math.inf])
        ):
            last_index = len(candidates) - count + interval_index
            index = bisect.bisect_left(candidates, start_s, index + 1, last_index, key=get_time_s)
            stop = bisect.bisect_left(candidates, end_s, index + 1, last_index + 1, key=get_time_s)
            interval = candidates[index:stop]
            yield int(interval[is_keyframe[interval].argmax() if self.prefer_keyframes else 0])


def _undo_rounding(timestamp_s: float, tick_s: float) -> float:
    """Return the latest time that a muxer may have rounded to `timestamp_s`."""
    # A longer tick is the frame interval, or close to it.
    tick_s = tick_s if tick_s <= _MILLISECOND_S else 0
    rounded_s = round(timestamp_s, 3)
    if abs(timestamp_s - rounded_s) <= tick_s / 2 + _EPSILON_S:
        return rounded_s + _MILLISECOND_S - _EPSILON_S
    return timestamp_s + max(tick_s - _EPSILON_S, _EPSILON_S)
