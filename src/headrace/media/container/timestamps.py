"""The time of each frame, in seconds since the start of the file."""

import itertools
import math
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Any

import av
import numpy as np
from numpy.typing import NDArray

from headrace.media.container.cuts import MAX_REORDER_DEPTH, CutTracker
from headrace.media.container.demuxing import demux_program, demux_stream
from headrace.media.container.restarts import (
    MAX_JITTER_S,
    MAX_REVERSIBLE_STEP_S,
    StreamTimeline,
    measure_restart_steps,
)
from headrace.media.container.streams import AUDIO_FORMATS, OpenStream
from headrace.media.validation.damage import DamageLog

# These formats store only the decoding timestamps of reordered video.
_DECODING_ORDER_FORMATS = ("asf", "avi")
# FFmpeg computes the timestamps of these formats from one sample rate.
_RAW_AUDIO_FORMATS = ("aac", "ac3", "amr", "dts", "eac3", "loas")


class StreamClock:
    """Converts the timestamps of one stream."""

    def __init__(self, source: OpenStream) -> None:
        self.tick_s = float(source.stream.time_base)
        self._offset_s = -round(_find_start_s(source) / self.tick_s) * self.tick_s

    def convert_timestamp(self, timestamp: int) -> float:
        """Return `timestamp` in seconds, and 0 for a time before the start of the file."""
        return _round_time(timestamp * self.tick_s + self._offset_s)

    def estimate_times(self, timestamps: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return `convert_timestamp` of each, without its rounding to nanoseconds."""
        return np.maximum(0.0, timestamps * self.tick_s + self._offset_s)


class FrameClock(StreamClock):
    """Gives all frames of a stream times that never decrease."""

    def __init__(self, source: OpenStream, damage: DamageLog) -> None:
        super().__init__(source)
        self._source = source
        self._damage = damage
        # FFmpeg computes their timestamps from byte offsets, which is wrong for ADPCM.
        self._counts_samples = source.format_name in AUDIO_FORMATS
        self._is_audio = source.stream.type == "audio"
        self._is_mpeg_video = source.has_discontinuities and source.stream.type == "video"
        self._timeline = StreamTimeline()
        self.cuts = CutTracker(source)
        self._time_s = self._expected_time_s = 0.0
        self._has_frame = False
        # After one wrong presentation timestamp, FFmpeg's best effort is the decoding timestamp.
        self._prefers_pts = False
        self._sample_rate = 0
        # The duration of the last frame's samples.
        self._samples_s = 0.0
        # In these formats, a frame's duration is one tick, which may be much shorter.
        self._frame_interval_s = 0.0
        if source.format_name in _DECODING_ORDER_FORMATS and source.stream.type == "video":
            self._frame_interval_s = 1 / float(source.stream.guessed_rate or math.inf)

    def time_frames(self, frames: Iterable[Any]) -> Iterator[tuple[Any, float]]:
        """Yield each frame with its time. One that follows a gap waits for the next frame."""
        held_frame, held_s = None, 0.0
        for frame in frames:
            if held_frame is not None:
                held_s = self._correct_late_time(held_frame, held_s, frame)
                yield held_frame, self._advance_clock(held_frame, held_s)
                held_frame = None
            is_in_overlap = self.cuts.is_in_overlap(frame)
            declared_s = self._read_declared_time(frame)
            lead_s = (declared_s or 0) + self._timeline.offset_s - self._time_s
            if is_in_overlap and lead_s < self.tick_s / 2:
                yield frame, self._time_s
            elif declared_s is not None and self._measure_gap(declared_s) > MAX_JITTER_S:
                held_frame, held_s = frame, declared_s
            else:
                yield frame, self._advance_clock(frame, declared_s)
        if held_frame is not None:
            yield held_frame, self._advance_clock(held_frame, held_s)

    def _correct_late_time(self, frame: Any, declared_s: float, next_frame: Any) -> float:
        """The timestamp of `frame` is wrong if that of `next_frame` lies in the gap before it."""
        timeline, has_pts = self._timeline, next_frame.pts is not None
        timestamp = next_frame.pts if has_pts else next_frame.best_effort_timestamp
        if timestamp is None:
            return declared_s
        next_s: float = timestamp * self.tick_s + self._offset_s
        earliest_s = timeline.start_s - timeline.offset_s - MAX_JITTER_S
        # Timestamps that are in decoding order step back by a frame, and FFmpeg replaces them.
        if not earliest_s <= next_s < declared_s - 1.5 * frame.duration * self.tick_s:
            return declared_s
        self._prefers_pts |= frame.pts == frame.best_effort_timestamp
        return min(next_s, timeline.end_s - timeline.offset_s)

    def _read_declared_time(self, frame: Any) -> float | None:
        timestamp, is_first = frame.best_effort_timestamp, not self._has_frame
        self._has_frame = True
        if (self._prefers_pts or self.cuts.has_cut) and frame.pts is not None:
            timestamp = frame.pts
        if self._source.format_name in _RAW_AUDIO_FORMATS:
            self._sample_rate = self._sample_rate or frame.sample_rate
            self._counts_samples |= frame.sample_rate != self._sample_rate
        if timestamp is None or self._counts_samples:
            return None
        time_s: float = timestamp * self.tick_s
        if self._is_mpeg_video and frame.pts is None and not is_first:
            # FFmpeg's best effort is the DTS of a later packet, which may follow a restart.
            gap_s = self._measure_gap(time_s + self._offset_s)
            if gap_s < -frame.duration * self.tick_s / 2:
                return None
        if is_first and frame.pts is None:
            # The frame has only a decoding timestamp, which is late by the decoder's delay.
            self._offset_s = self._estimate_start_s(time_s + self._offset_s) - time_s
        return time_s + self._offset_s

    def _estimate_start_s(self, decoding_time_s: float) -> float:
        """Return how much later than the other streams the first frame is shown."""
        if not self._frame_interval_s or len(self._source.list_program_streams()) < 2:
            return 0.0
        delay_s: float = self._source.stream.cctx.reorder_depth * self._frame_interval_s
        return decoding_time_s - delay_s if decoding_time_s - delay_s > MAX_JITTER_S else 0.0

    def _measure_gap(self, declared_s: float) -> float:
        return declared_s + self._timeline.offset_s - self._expected_time_s

    def _advance_clock(self, frame: Any, declared_s: float | None) -> float:
        timeline, time_s = self._timeline, self._expected_time_s
        duration_s = frame.duration * self.tick_s
        if frame.pts is None and frame.duration == 1:
            duration_s = max(duration_s, self._frame_interval_s)
        if declared_s is None:
            if self._is_audio and not self._counts_samples:
                # Each of several frames in one packet, as in ALS, has the duration of the packet.
                time_s, duration_s = (
                    self._time_s + self._samples_s,
                    frame.samples / frame.sample_rate,
                )
            timeline.advance_clock(time_s - timeline.offset_s, duration_s)
        else:
            if self._is_mpeg_video and self._repeats_time(frame, declared_s, duration_s):
                self._prefers_pts |= frame.key_frame and frame.pts == frame.best_effort_timestamp
                self._step_back(declared_s)
            elif timeline.is_step_back(declared_s):
                if self._may_be_reordered(frame, declared_s, duration_s):
                    return self._time_s
                self._step_back(declared_s)
            timeline.advance_clock(declared_s, duration_s)
            time_s = _round_time(declared_s + timeline.offset_s)
        self._time_s = max(self._time_s, time_s)
        if self._is_audio:
            self._samples_s = frame.samples / frame.sample_rate
        if self._counts_samples:
            self._expected_time_s += self._samples_s
        else:
            self._expected_time_s = _round_time(self._time_s + duration_s)
        return self._time_s

    def _repeats_time(self, frame: Any, declared_s: float, duration_s: float) -> bool:
        """Return whether `frame` has the exact time of the last frame, or of any if a keyframe.

        The keyframe after a join has such a time, however short the recording before it was.
        """
        step_s = self._timeline.start_s - self._timeline.offset_s - declared_s
        is_earlier = step_s > -self.tick_s / 2 and duration_s > 0
        if is_earlier and frame.key_frame:
            step_s = math.remainder(step_s, duration_s)
        return is_earlier and abs(step_s) < 2 * self.tick_s

    def _may_be_reordered(self, frame: Any, declared_s: float, duration_s: float) -> bool:
        """A file that was remuxed from AVI has timestamps in decoding order, which step back."""
        stream, timeline = self._source.stream, self._timeline
        if stream.type != "video" or not stream.cctx.reorder_depth or frame.pts is None:
            return False
        step_s = timeline.start_s - timeline.offset_s - declared_s
        may_be_restart = frame.key_frame and frame.dts is not None
        return not may_be_restart and step_s <= MAX_REORDER_DEPTH * duration_s

    def _step_back(self, declared_s: float) -> None:
        timeline = self._timeline
        step_s = timeline.end_s - declared_s - timeline.offset_s
        if timeline.cancel_gap(declared_s):
            if step_s <= MAX_REVERSIBLE_STEP_S:
                return
            self._damage.report_damage(
                f"the file is corrupt: the timestamps of several frames are {step_s:.3f} s late"
            )
        elif step_s > MAX_REVERSIBLE_STEP_S:
            step_s = max(step_s, next(self._restart_steps, 0.0))
        timeline.restart_clock(declared_s, timeline.offset_s + step_s)

    @cached_property
    def _restart_steps(self) -> Iterator[float]:
        """All streams take the same steps, which keeps them in sync."""
        stream_count = len(self._source.list_program_streams())
        is_alone = stream_count < 2 and self._source.hidden_start_time is None
        if self._source.has_discontinuities or is_alone:
            return iter([])
        with self._source.reopen_stream(self._source.stream.index) as source:
            return iter(measure_restart_steps(demux_program(source, on_error=lambda _: None)))


def _round_time(time_s: float) -> float:
    return max(0.0, round(time_s, 9))


def _find_start_s(source: OpenStream) -> float:
    """Return the earliest timestamp of the streams that have the clock of the stream."""
    container, streams = source.container, source.list_program_streams()
    start_s = (source.start_time or 0) / av.time_base
    if len(container.programs) > 1:
        starts_s = [float(s.start_time * s.time_base) for s in streams if s.start_time is not None]
        return min(starts_s, default=start_s)
    if container.start_time is None and source.has_discontinuities:
        # FFmpeg finds no start time if no packet has a DTS, as in MPEG-2 video of one frame.
        with source.reopen_stream(source.stream.index) as copy:
            packet = next(demux_stream(copy, on_error=lambda _: None), None)
            return float((packet.pts or 0) * packet.time_base) if packet is not None else 0.0
    video = next((stream for stream in streams if stream.type == "video" and stream.cctx), None)
    if source.format_name == "asf" and start_s and video and video.cctx.reorder_depth:
        # FFmpeg's start time ignores a stream without presentation timestamps.
        with source.reopen_stream(video.index) as copy:
            packets = demux_stream(copy, on_error=lambda _: None)
            packet = next(itertools.islice(packets, video.cctx.reorder_depth, None), None)
            if packet is not None and packet.dts is not None:
                return min(start_s, float(packet.dts * packet.time_base))
    return start_s
