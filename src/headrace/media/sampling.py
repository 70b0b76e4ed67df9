"""Decoding of the selected frames of a video.

A plan decodes only the packets that those frames depend on. If the video allows none, or does not
behave as it predicts, every packet is decoded, and only that full decode reports damage.
"""

import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import BinaryIO

import av

from headrace.media.container import OpenStream, open_stream
from headrace.media.damage import DamageLog
from headrace.media.frames import FrameConverter
from headrace.media.packet_table import read_mp4_table, scan_packets
from headrace.media.packets import StreamDecoder
from headrace.media.plan import DecodingPlan, FrameIndex
from headrace.media.rows import Crop, Size
from headrace.media.selection import Frame, FrameSelection
from headrace.media.skipping import PlanDecoder, PlanMismatchError, can_seek, can_skip_packets
from headrace.media.timestamps import StreamClock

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

    def decode_frames(self, plan: DecodingPlan | None = None) -> Iterator[Frame]:
        """Yield all selected frames, or those of `plan`, which comes from `split_video`."""
        is_part, last_index = plan is not None, -1
        with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
            source = self._open_stream(stack)
            if not plan and self.selection != FrameSelection():
                source, index = self._build_index(source, stack)
                if index:
                    frames = index.select_frames(self.selection)
                    plan = index.build_plan(frames, verifies_end=not source.has_declared_size)
            if not plan:
                yield from self._decode_fully(source, self._find_counted_indices())
                return
            for frame in self._decode_plan(source, plan):
                last_index = frame.frame_index
                yield frame
            return
        assert plan is not None
        is_bound_to_plan = is_part or (last_index >= 0 and self.selection.frame_count)
        indices = set(plan.selected_indices) if is_bound_to_plan else self._find_counted_indices()
        with open_stream(self.file, "video", self.damage) as source:
            yield from self._decode_fully(source, indices, last_index + 1)

    def split_video(self) -> list[DecodingPlan]:
        """Return plans that together give the selected frames in order, or none."""
        start_s, end_s = max(0, self.selection.start_s), self.selection.end_s
        if end_s - start_s < _MIN_SPLIT_DURATION_S:
            return []
        with contextlib.ExitStack() as stack:
            source = self._open_stream(stack)
            duration_s = (source.container.duration or math.inf) / av.time_base
            if not can_seek(source) or duration_s - start_s < _MIN_SPLIT_DURATION_S:
                return []
            decoder = source.stream.cctx
            packet_count = _PART_PIXELS // max(1, decoder.width * decoder.height) + 1
            source, index = self._build_index(source, stack)
            if not index or not (frames := index.select_frames(self.selection)):
                return []
            parts = list(index.split_frames(frames, packet_count))
            if len(parts) > _MAX_PART_COUNT:
                packet_count *= math.ceil(len(parts) / _MAX_PART_COUNT)
                parts = list(index.split_frames(frames, packet_count))
            if len(parts) < 2:
                return []
            try:
                # Otherwise every part would find the mismatch, and decode the file from its start.
                list(self._decode_plan(source, index.build_plan(parts[-1][:1])))
            except PlanMismatchError:
                return []
            return [index.build_plan(part, not source.has_declared_size) for part in parts]

    def _open_stream(self, stack: contextlib.ExitStack) -> OpenStream:
        return stack.enter_context(open_stream(self.file, "video", self.damage))

    def _build_index(
        self, source: OpenStream, stack: contextlib.ExitStack
    ) -> tuple[OpenStream, FrameIndex | None]:
        """Return a stream that is at its start, and its index if that is reliable."""
        if not can_skip_packets(source) or self.damage.is_damaged:
            return source, None
        if not (table := read_mp4_table(source)):
            table = scan_packets(source, self.selection.end_s)
            stack.close()
            source = self._open_stream(stack)
        index = FrameIndex(table, StreamClock(source).convert_timestamp) if table else None
        return source, index if index and index.is_reliable() else None

    def _decode_plan(self, source: OpenStream, plan: DecodingPlan) -> Iterator[Frame]:
        converter = FrameConverter(source.stream, self.size, self.crop)
        selected_indices = set(plan.selected_indices)
        for run, picture in PlanDecoder(source, plan).decode_pictures():
            converter.track_geometry(picture)
            if (frame := run.frames.get(picture.pts)) and frame.frame_index in selected_indices:
                if self.selection.keyframes_only and not picture.key_frame:
                    raise PlanMismatchError("only the container marks the frame as a keyframe")
                yield frame._replace(picture=converter.convert_picture(picture))

    def _decode_fully(
        self, source: OpenStream, indices: set[int] | None, start_index: int = 0
    ) -> Iterator[Frame]:
        """Yield the frames from `start_index` on that are selected, and in `indices` if given."""
        converter = FrameConverter(source.stream, self.size, self.crop)

        def track_geometry(frame: Frame) -> Frame:
            converter.track_geometry(frame.picture)
            return frame

        frames = map(track_geometry, _decode_all_frames(source, self.damage))
        last_index = math.inf if indices is None else max(indices, default=-1)
        for frame in self.selection.filter_frames(frames):
            index = frame.frame_index
            if index > last_index:
                break
            if index >= start_index and (indices is None or index in indices):
                yield frame._replace(picture=converter.convert_picture(frame.picture))

    def _find_counted_indices(self) -> set[int] | None:
        """Decode the video to count its frames, and return those that `frame_count` selects."""
        if self.selection.frame_count is None:
            return None
        offset, damage = self.file.tell(), DamageLog(self.damage.is_tolerated)
        with open_stream(self.file, "video", damage) as source:
            frames = (frame._replace(picture=None) for frame in _decode_all_frames(source, damage))
            indices = {frame.frame_index for frame in self.selection.select_frames(frames)}
        self.file.seek(offset)  # Another demuxer may have the file open.
        self.damage.is_damaged |= damage.is_damaged
        return indices


def _decode_all_frames(source: OpenStream, damage: DamageLog) -> Iterator[Frame]:
    decoder = StreamDecoder(source, damage)
    for index, (picture, time_s) in enumerate(decoder.decode_frames()):
        yield Frame(index, time_s, decoder.is_keyframe(picture), picture)
