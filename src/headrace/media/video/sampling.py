"""Decoding of the selected frames of a video.

A plan decodes only the packets that those frames depend on. If the video allows none, or does not
behave as it predicts, every packet is decoded, and only that full decode reports damage.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import BinaryIO

import av

from headrace.media.container.packet_table import inspect_packets, read_mp4_table, scan_packets
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream, open_stream
from headrace.media.container.timestamps import StreamClock
from headrace.media.rows import Crop, Size
from headrace.media.validation.damage import DamageLog
from headrace.media.video.frames import FrameConverter
from headrace.media.video.plan import DecodingPlan, FrameIndex
from headrace.media.video.selection import Frame, FrameSelection
from headrace.media.video.skipping import PlanDecoder, PlanMismatchError, can_seek, can_skip_packets

# Each part reads the index and the first frame again, which a short video does not repay.
_MIN_SPLIT_DURATION_S = 60
# About 200 frames of 720p, which take ten times as long as opening a long file.
_PART_PIXELS = 200_000_000
_MAX_PART_COUNT = 256


@dataclass(frozen=True)
class VideoSampler:
    """Yields the selected frames of `file`, each with an RGB array as its picture."""

    file: BinaryIO
    selection: FrameSelection
    size: Size | None
    crop: Crop | None
    damage: DamageLog
    trust_index: bool

    def decode_frames(self, plan: DecodingPlan | None = None) -> Iterator[Frame]:
        """Yield all selected frames, or those of `plan`, which comes from `split_video`."""
        is_part, next_index = plan is not None, 0
        if is_part or self.selection != FrameSelection():
            with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
                source = self._open_stream(stack)
                if not plan:
                    source, index = self._build_index(source, stack)
                    self._check_packets(source, index)
                    plan = index.build_plan(index.select_frames(self.selection))
                for frame in self._decode_plan(source, plan):
                    next_index = frame.frame_index + 1
                    yield frame
                return
        # Frames that were already yielded fix the spacing of `frame_count`.
        if plan and (is_part or (next_index and self.selection.frame_count)):
            yield from self._decode_fully(set(plan.selected_indices), next_index)
        else:
            yield from self._decode_fully(self._find_counted_indices(), next_index)

    def split_video(self) -> list[DecodingPlan]:
        """Return plans that together give the selected frames in order, or none."""
        start_s, end_s = max(0, self.selection.start_s), self.selection.end_s
        if end_s - start_s < _MIN_SPLIT_DURATION_S:
            return []
        with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
            source = self._open_stream(stack)
            duration_s = (source.container.duration or math.inf) / av.time_base
            if not can_seek(source) or duration_s - start_s < _MIN_SPLIT_DURATION_S:
                return []
            source, index = self._build_index(source, stack)
            frame_pixels = max(1, source.stream.cctx.width * source.stream.cctx.height)
            frames = index.select_frames(self.selection)
            parts = index.split_frames(frames, _PART_PIXELS / frame_pixels, _MAX_PART_COUNT)
            if len(parts) > 1:
                # A part has no way to withdraw the rows of later ones, so none checks its own.
                self._check_packets(source, index)
                # Otherwise many parts could find a mismatch, and decode the file from its start.
                for _ in self._decode_plan(source, index.build_plan(frames[-1:])):
                    pass
                return [index.build_plan(part) for part in parts]
        return []

    def _open_stream(self, stack: contextlib.ExitStack) -> OpenStream:
        return stack.enter_context(open_stream(self.file, "video", self.damage))

    def _build_index(
        self, source: OpenStream, stack: contextlib.ExitStack
    ) -> tuple[OpenStream, FrameIndex]:
        """Return the stream, at its start, and its index, or raise `PlanMismatchError`."""
        if not can_skip_packets(source) or self.damage.is_damaged:
            raise PlanMismatchError("the format allows no plan")
        table = read_mp4_table(source) or scan_packets(source, self.selection.end_s)
        index = table and FrameIndex(table, StreamClock(source), source.has_declared_size)
        if not index or not index.has_ordered_timestamps():
            raise PlanMismatchError("the packets do not predict the frames")
        if index.table.is_scanned:
            stack.close()
            source = self._open_stream(stack)
        return source, index

    def _check_packets(self, source: OpenStream, index: FrameIndex) -> None:
        """Raise `PlanMismatchError` unless every keyframe gives the frames of a full decode."""
        table, end_s = index.table, self.selection.end_s
        if not (table.is_scanned or self.trust_index or inspect_packets(source, table, end_s)):
            raise PlanMismatchError("a keyframe depends on earlier parameter sets")
        if not index.is_continuous():
            raise PlanMismatchError("the packets after a join give no frames")

    def _decode_plan(self, source: OpenStream, plan: DecodingPlan) -> Iterator[Frame]:
        converter = FrameConverter(source.stream, self.size, self.crop)
        selected_indices = set(plan.selected_indices)
        for run, picture in PlanDecoder(source, plan).decode_pictures():
            converter.track_geometry(picture)
            if (frame := run.frames.get(picture.pts)) and frame.frame_index in selected_indices:
                if self.selection.keyframes_only and not picture.key_frame:
                    raise PlanMismatchError("only the container marks the frame as a keyframe")
                yield frame._replace(picture=converter.convert_picture(picture))

    def _decode_fully(self, indices: set[int] | None, start_index: int) -> Iterator[Frame]:
        """Yield the frames from `start_index` on that are selected, and in `indices` if given."""
        last_index = math.inf if indices is None else max(indices, default=-1)
        with open_stream(self.file, "video", self.damage) as source:
            converter = FrameConverter(source.stream, self.size, self.crop)
            frames = self._decode_all_frames(source, converter.track_geometry)
            for frame in self.selection.filter_frames(frames, float(source.stream.time_base)):
                index = frame.frame_index
                if index > last_index:
                    break
                if index >= start_index and (indices is None or index in indices):
                    yield frame._replace(picture=converter.convert_picture(frame.picture))

    def _find_counted_indices(self) -> set[int] | None:
        """Decode the video to count its frames, and return those that `frame_count` selects."""
        if self.selection.frame_count is None:
            return None
        with open_stream(self.file, "video", self.damage) as source:
            frames = self._decode_all_frames(source, on_picture=lambda _: None)
            labels = (frame._replace(picture=None) for frame in frames)
            selected_frames = self.selection.select_frames(labels, float(source.stream.time_base))
            return {frame.frame_index for frame in selected_frames}

    def _decode_all_frames(
        self, source: OpenStream, on_picture: Callable[[av.VideoFrame], None]
    ) -> Iterator[Frame]:
        decoder = StreamDecoder(source, self.damage)
        for index, (picture, time_s) in enumerate(decoder.decode_frames()):
            on_picture(picture)
            yield Frame(index, time_s, decoder.is_keyframe(picture), picture)
