"""Decoding of the selected frames of a video.

A plan decodes only the packets that those frames depend on. If the video allows none, or does not
behave as it predicts, every packet is decoded. Damage is reported only where that would find it.
"""

import contextlib
import math
from array import array
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import BinaryIO, NamedTuple

import av
import numpy as np
from numpy.typing import NDArray

from headrace.batch.progress import decoder_progress
from headrace.batch.splits import SplitMismatchError
from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.fragment_scan import FragmentOrderError, scan_fragments
from headrace.media.container.mp4_header import (
    TrackHeader,
    build_track_header,
    is_fragmented,
    is_read_on_opening,
    pin_header,
)
from headrace.media.container.packet_table import (
    PacketTable,
    matches_first_packet,
    read_mp4_table,
    scan_packets,
)
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream, open_stream
from headrace.media.container.timestamps import StreamClock
from headrace.media.rows import Crop, Quality, Size
from headrace.media.validation.bitstream import MPEG2_CODECS
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import ASF_SIGNATURE, EBML_ID, read_at
from headrace.media.validation.order_counts import ORDER_COUNT_CODECS
from headrace.media.video.frame_index import FrameIndex
from headrace.media.video.frames import FrameConverter
from headrace.media.video.local_damage import check_damage
from headrace.media.video.packet_readers import (
    Packets,
    can_seek,
    demux_packets,
    inspect_packets,
    read_packets,
)
from headrace.media.video.plan import DecodingPlan, PlanMismatchError
from headrace.media.video.selection import Frame, FrameSelection, FrameTimes
from headrace.media.video.skipping import PlanDecoder, can_skip_packets
from headrace.storage.object_copies import use_copy
from headrace.storage.reader import is_remote_file

# A full decode outputs a frame after its B-frames and the reorder delay. A join of open GOPs
# before that point can drop the frame.
_LOOKAHEAD_PACKET_COUNT = 3 * MAX_REORDER_DEPTH
# The CPU time of H.264 on a server core. It sizes the parts, so it must not depend on the machine.
_DECODED_PIXEL_S, _CONVERTED_PIXEL_S, _PACKET_S = 1.5e-9, 1e-9, 3e-5


class PartPlan(NamedTuple):
    """The work of a recording, or of a part of it. Without a `header`, it opens the file itself."""

    decoding: DecodingPlan
    header: TrackHeader | None
    pixel_count: int

    def estimate_costs(self) -> NDArray[np.float64]:
        """Return the CPU seconds that each unit takes."""
        starts, stops, frame_counts = self.decoding.units
        packet_s = _PACKET_S + self.pixel_count * _DECODED_PIXEL_S
        return (stops - starts) * packet_s + frame_counts * (self.pixel_count * _CONVERTED_PIXEL_S)


@dataclass(frozen=True)
class VideoSampler:
    """Yields the selected frames of `file`, each with an RGB array as its picture."""

    file: BinaryIO
    selection: FrameSelection
    size: Size | None
    crop: Crop | None
    quality: Quality
    damage: DamageLog
    trust_index: bool

    def decode_frames(self) -> Iterator[Frame]:
        """Yield all selected frames."""
        self._prepare_file(is_planned=self.selection != FrameSelection())
        plan, next_index = None, 0
        if self.selection != FrameSelection():
            with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
                source, plan, packets = self._prepare_whole_file(stack)
                for frame in self._decode_plan(source, plan, packets):
                    next_index = frame.frame_index + 1
                    yield frame
                return
        # Frames that were already yielded fix the spacing of `frame_count`. A preferred keyframe
        # does not affect it, and only a full decode shows which frames are keyframes.
        is_fixed = self.selection.frame_count and not self.selection.prefer_keyframes
        if plan and next_index and is_fixed:
            yield from self._decode_fully(set(plan.frames.frame_indices.tolist()), next_index)
        else:
            yield from self._decode_fully(self._find_counted_indices(), next_index)

    def plan_recording(self) -> PartPlan | None:
        """Return a plan that can be sliced, if any. Of an MP4 file, only the header is read."""
        self._prepare_file(is_planned=True)
        with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
            source, table = self._open_table(stack, needs_seeking=True)
            build_plan = self._prepare_plan(source, table)
            header = build_track_header(source) if table.has_exact_ranges else None
            # Otherwise each part would visit every fragment, or seek without cues from the start.
            has_cues = source.format_name == "matroska" and source.has_declared_size
            if header or has_cues or not table.is_scanned:
                pixel_count = source.stream.cctx.width * source.stream.cctx.height
                stack.close()
                return PartPlan(build_plan(), header, pixel_count)
        return None

    def decode_part(self, part: PartPlan) -> Iterator[Frame]:
        """Yield the frames of `part`, which are right unless some part raises an exception."""
        if is_scanned := part.decoding.table.is_scanned:
            use_copy(self.file, may_create=False)
        with contextlib.ExitStack() as stack:
            if part.header:
                source = stack.enter_context(part.header.open_stream())
            else:
                self._prepare_file(is_planned=False)
                source = self._open_stream(stack)
            if is_scanned and not part.header:
                packets = demux_packets(source, part.decoding)
            else:
                is_trusted = self.trust_index or is_scanned
                packets = read_packets(self.file, source.stream.cctx, part.decoding, is_trusted)
            try:
                yield from self._decode_plan(source, part.decoding, packets)
                return
            except PlanMismatchError as error:
                cause, suspect_pts = str(error), error.suspect_pts
        if suspect_pts is not None:
            self._check_damage(suspect_pts)
        raise SplitMismatchError(cause)

    def _prepare_file(self, *, is_planned: bool) -> None:
        """Load the header of a remote file, or copy it if all of it would be read twice."""
        if not is_remote_file(self.file):
            return
        pin_header(self.file)
        # A plan scans a Matroska file.
        is_scanned_fully = is_planned and self.selection.end_s == math.inf
        is_matroska = read_at(self.file, 0, len(EBML_ID)) == EBML_ID
        if is_read_on_opening(self.file) or (is_scanned_fully and is_matroska):
            use_copy(self.file, may_create=True)

    def _check_damage(self, suspect_pts: int) -> None:
        """Raise `MediaError` if that spares the file an unsplit decode that would end with one."""
        self._prepare_file(is_planned=True)
        with contextlib.ExitStack() as stack, contextlib.suppress(PlanMismatchError):
            build_plan = self._prepare_plan(*self._open_table(stack))
            stack.close()
            plan = build_plan()
            check_damage(lambda: open_stream(self.file, "video", self.damage), plan, suspect_pts)

    def _open_stream(self, stack: contextlib.ExitStack) -> OpenStream:
        return stack.enter_context(open_stream(self.file, "video", self.damage))

    def _open_table(
        self, stack: contextlib.ExitStack, *, needs_seeking: bool = False
    ) -> tuple[OpenStream, PacketTable]:
        """Return the stream and its packets, or raise `PlanMismatchError`. A scan consumes it."""

        def check_stream(source: OpenStream) -> None:
            is_usable = can_skip_packets(source) and (can_seek(source) or not needs_seeking)
            if not is_usable or self.damage.is_damaged:
                raise PlanMismatchError("the format allows no plan")

        if read_at(self.file, 0, len(ASF_SIGNATURE)) == ASF_SIGNATURE:
            raise PlanMismatchError("ASF allows no plan, and opening it reads all of it")
        source = table = None
        if self._needs_sequential_scan():
            with contextlib.suppress(FragmentOrderError):
                source, table = stack.enter_context(scan_fragments(self.file, check_stream))
        if source is None:
            check_stream(source := self._open_stream(stack))
            end_s = self.selection.end_s
            table = read_mp4_table(source) or scan_packets(source, end_s, self.damage)
        if not table:
            raise PlanMismatchError("the packets do not predict the frames")
        return source, table

    def _needs_sequential_scan(self) -> bool:
        is_whole = self.selection.end_s == math.inf and not self.damage.is_tolerated
        file = self.file
        return (
            is_whole
            and is_remote_file(file)
            and is_fragmented(file)
            and not use_copy(file, may_create=False)
        )

    def _prepare_plan(self, source: OpenStream, table: PacketTable) -> Callable[[], DecodingPlan]:
        """Return a function that builds the plan, also once `source` has released its index.

        Either raises `PlanMismatchError` if there is no plan.
        """
        if not (table.is_scanned or matches_first_packet(source, table)):
            raise PlanMismatchError("the demuxer does not give the packets in the index")
        clock, is_complete = StreamClock(source), source.has_declared_size
        # `read_packets` compares the picture order counts instead.
        has_counts = source.stream.cctx.name in ORDER_COUNT_CODECS and not self.trust_index
        # A muxer may have moved the leading pictures of a cut, which give no frames, behind it.
        first_count = 2 if source.stream.cctx.name in MPEG2_CODECS or self.trust_index else 1

        def build_plan() -> DecodingPlan:
            index = FrameIndex(table, clock, is_complete)
            if not index.has_ordered_timestamps():
                raise PlanMismatchError("the packets do not predict the frames")
            if (table.is_scanned or not has_counts) and not index.is_continuous():
                raise PlanMismatchError("the packets after a join give no frames")
            return index.build_plan(self.selection, first_count)

        return build_plan

    def _prepare_whole_file(
        self, stack: contextlib.ExitStack
    ) -> tuple[OpenStream, DecodingPlan, Packets]:
        """Return a stream with an unused decoder, the plan and its packets."""
        source, table = self._open_table(stack)
        build_plan = self._prepare_plan(source, table)
        if not table.is_scanned:
            return source, (plan := build_plan()), self._read_whole_file(source, plan)
        header = build_track_header(source) if table.has_exact_ranges else None
        stack.close()
        plan = build_plan()
        if header is None:
            return (source := self._open_stream(stack)), plan, demux_packets(source, plan)
        source = stack.enter_context(header.open_stream())
        return source, plan, read_packets(self.file, source.stream.cctx, plan, trust_index=True)

    def _read_whole_file(self, source: OpenStream, plan: DecodingPlan) -> Packets:
        """Unlike those of a part, these frames cannot be withdrawn, so inspection runs ahead."""
        decoder = source.stream.cctx
        # The frames that `frame_count` selects depend on all packets.
        if self.selection.frame_count and not self.trust_index:
            inspect_packets(self.file, decoder, plan)
            return read_packets(self.file, decoder, plan, trust_index=True)
        lookahead_count = _LOOKAHEAD_PACKET_COUNT if plan.is_reordered else 0
        return read_packets(self.file, decoder, plan, self.trust_index, lookahead_count)

    def _decode_plan(
        self, source: OpenStream, plan: DecodingPlan, packets: Packets
    ) -> Iterator[Frame]:
        converter = FrameConverter(source.stream, self.size, self.crop, self.quality)
        selects_keyframes = self.selection.keyframes_only or self.selection.prefer_keyframes
        for picture in PlanDecoder(source, plan, packets).decode_pictures():
            converter.track_geometry(picture)
            if frame := plan.find_frame(picture.pts):
                if selects_keyframes and frame.is_keyframe and not picture.key_frame:
                    raise PlanMismatchError("only the container marks the frame as a keyframe")
                yield frame._replace(picture=converter.convert_picture(picture))

    def _decode_fully(self, indices: set[int] | None, start_index: int) -> Iterator[Frame]:
        """Yield the frames from `start_index` on that are selected, and in `indices` if given."""
        last_index = math.inf if indices is None else max(indices, default=-1)
        with open_stream(self.file, "video", self.damage) as source:
            converter = FrameConverter(source.stream, self.size, self.crop, self.quality)
            frames = self._decode_all_frames(source, converter.defer_conversion)
            for frame in self.selection.filter_frames(frames, float(source.stream.time_base)):
                index = frame.frame_index
                if index > last_index:
                    break
                if index >= start_index and (indices is None or index in indices):
                    yield frame._replace(picture=frame.picture())

    def _find_counted_indices(self) -> set[int] | None:
        """Decode the video to count its frames, and return those that `frame_count` selects."""
        if self.selection.frame_count is None:
            return None
        if self.selection.end_s == math.inf:
            use_copy(self.file, may_create=True)
        with open_stream(self.file, "video", self.damage) as source:
            times_s, keyframe_flags = array("d"), bytearray()
            for frame in self._decode_all_frames(source, wrap_picture=lambda _: None):
                times_s.append(frame.timestamp_s)
                keyframe_flags.append(frame.is_keyframe)
                if frame.timestamp_s >= self.selection.end_s:
                    break
            tick_s = float(source.stream.time_base)
        times = FrameTimes(times_s.__getitem__, np.frombuffer(times_s).take, tick_s)
        indices = self.selection.select_indices(times, np.frombuffer(keyframe_flags, bool))
        return set(indices.tolist())

    def _decode_all_frames(
        self, source: OpenStream, wrap_picture: Callable[[av.VideoFrame], object]
    ) -> Iterator[Frame]:
        decoder = StreamDecoder(source, self.damage)
        for index, (picture, time_s) in enumerate(decoder.decode_frames()):
            decoder_progress.report_frame()
            yield Frame(index, time_s, decoder.is_keyframe(picture), wrap_picture(picture))
