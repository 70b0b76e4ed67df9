"""The video decoding stage."""

import math
from collections.abc import Iterator
from dataclasses import KW_ONLY, dataclass
from numbers import Integral, Real
from typing import TYPE_CHECKING, BinaryIO

from headrace.batch.splits import RowSplit
from headrace.errors import ConfigurationError
from headrace.media.rows import (
    Crop,
    Decoder,
    Quality,
    Row,
    Size,
    extract_file,
    read_segment,
    require_library,
    validate_column_name,
    validate_geometry,
    validate_quality,
)
from headrace.media.validation.damage import DamageLog
from headrace.media.video.selection import FrameSelection
from headrace.storage.reader import is_object_file

if TYPE_CHECKING:
    from headrace.media.video.sampling import PartPlan, VideoSampler


@dataclass(frozen=True)
class VideoPart:
    """The "data" of a row that stands for some of the frames of a long recording."""

    file: BinaryIO
    plan: "PartPlan"

    def slice_units(self, start: int, stop: int) -> "VideoPart":
        return VideoPart(
            self.file, self.plan._replace(decoding=self.plan.decoding.slice_units(start, stop))
        )


@dataclass(eq=False)
class VideoDecoder(Decoder):
    """A `flat_map` stage that replaces "data" with "frame", "frame_index" and "timestamp_s".

    "frame" is an upright RGB uint8 array. "frame_index" counts all frames of the video, including
    those that are not selected. No frame is repeated. A damaged file raises `MediaError`.

    Attributes:
        fps: Keep only the first frame in each interval of 1/fps seconds.
        size: The (height, width) of the output, or None for each frame's display size.
        frame_count: Keep this many frames, evenly spaced over the video or the segment.
        keyframes_only: Select among the keyframes only.
        start_column, end_column: The columns that bound a segment, in seconds. The frames with
            start <= timestamp_s < end are kept. A null is no bound.
        crop: "center" cuts the frame to the aspect ratio of `size` before scaling it.
        tolerate_damage: Keep what can be decoded of a damaged file, and add "is_damaged".
        trust_index: Seek in an MP4 file without inspecting the packets that are skipped.
        quality: "fast" omits H.264's deblocking, and scales from every third line.
        prefer_keyframes: Keep an interval's first keyframe, if it has one, not its first frame.
    """

    fps: float | None = None
    size: Size | None = None
    _: KW_ONLY
    frame_count: int | None = None
    keyframes_only: bool = False
    start_column: str | None = None
    end_column: str | None = None
    crop: Crop | None = None
    tolerate_damage: bool = False
    # True reads only the index and the needed GOPs of an MP4 file: 1% of a 10-minute file for 8
    # frames, instead of all of it. It is off because a file that was joined from several encodes
    # can then give wrong pixels or frame indexes without an error. Turn it on to take segments or
    # few frames from long remote files that each come from one encode. See journal/remote-mp4.md.
    trust_index: bool = False
    # For H.264 at 1 frame/s, "fast" saves a sixth of the CPU time and keyframes up to two fifths.
    # They are off because they change the pixels and the selected frames. Turn them on where
    # decoding is the limit, and the model tolerates that. See journal/fast-video.md.
    quality: Quality = "exact"
    prefer_keyframes: bool = False

    def __post_init__(self) -> None:
        require_library("av")
        fps: object = self.fps
        if fps is not None and not (isinstance(fps, Real) and 0 < float(fps) < math.inf):
            raise ConfigurationError(f"fps must be a positive number or None, not {fps!r}")
        count: object = self.frame_count
        if count is not None and not (isinstance(count, Integral) and int(count) > 0):
            raise ConfigurationError(f"frame_count must be a positive integer, not {count!r}")
        if fps is not None and count is not None:
            raise ConfigurationError(f"pass either fps={fps!r} or frame_count={count!r}, not both")
        if self.prefer_keyframes and fps is None and count is None:
            raise ConfigurationError(
                "prefer_keyframes=True needs the intervals of fps or frame_count"
            )
        validate_quality(self.quality)
        validate_column_name("start_column", self.start_column)
        validate_column_name("end_column", self.end_column)
        self.size = validate_geometry(self.size, self.crop)

    def __call__(self, row: Row) -> Iterator[Row]:
        plan = None
        if isinstance(part := row.get("data"), VideoPart):
            row, plan = {**row, "data": part.file}, part.plan
        sampler, columns = self._build_sampler(row)
        frames = sampler.decode_part(plan) if plan else sampler.decode_frames()
        return sampler.damage.mark_rows(
            {**columns, "frame": pixels, "frame_index": frame_index, "timestamp_s": timestamp_s}
            for frame_index, timestamp_s, _, pixels in frames
        )

    def plan_split(self, row: Row) -> RowSplit | None:
        """Return how `row` can be decoded in parts, if it can. A part is divided without I/O."""
        part = row.get("data")
        # With `tolerate_damage`, a part could not know whether an earlier one is damaged.
        if is_object_file(part) and not self.tolerate_damage:
            whole = self._build_sampler(row)[0].plan_recording()
            part = whole and VideoPart(row["data"], whole)
        if not isinstance(part, VideoPart) or not len(part.plan.decoding.frames.pts):
            return None
        return RowSplit(
            part.plan.estimate_costs(),
            part.plan.decoding.units.frame_counts,
            lambda start, stop: {**row, "data": part.slice_units(start, stop)},
            can_stop_early=True,
        )

    def _build_sampler(self, row: Row) -> tuple["VideoSampler", Row]:
        from headrace.media.video.sampling import VideoSampler

        file, columns = extract_file(row)
        selection, damage = self._build_selection(row), DamageLog(self.tolerate_damage)
        sampler = VideoSampler(
            file, selection, self.size, self.crop, self.quality, damage, self.trust_index
        )
        return sampler, columns

    def _build_selection(self, row: Row) -> FrameSelection:
        start_s, end_s = read_segment(row, self.start_column, self.end_column)
        return FrameSelection(
            self.fps, self.frame_count, self.keyframes_only, start_s, end_s, self.prefer_keyframes
        )
