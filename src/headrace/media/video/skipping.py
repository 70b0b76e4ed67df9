"""Decoding of only the packets in a plan, with checks that the stream behaves as it predicts."""

import itertools
from collections.abc import Iterator
from typing import Any

import av
import av.logging
from av.video.frame import PictureType

from headrace.media.container.demuxing import demux_stream
from headrace.media.container.packets import is_frame_damaged
from headrace.media.container.streams import OpenStream
from headrace.media.validation.bitstream import AV1_CODEC, MPEG_CODECS
from headrace.media.validation.parameter_sets import ParameterTracker
from headrace.media.video.plan import DecodingPlan, PacketRun
from headrace.units import MIB

# These formats store presentation timestamps. FFmpeg guesses those of others.
_TIMED_FORMATS = ("flv", "ivf", "matroska", "mov", "mpeg", "mpegts", "mxf")
_SEEKABLE_FORMATS = ("matroska", "mov")
# Unlike those of MPEG_CODECS, these decoders cannot omit a picture that no other refers to.
_OTHER_CODECS = (AV1_CODEC, "vp9")
_MIN_SEEK_BYTES = MIB
# The first pictures after an open H.264 keyframe release references from before it.
_HARMLESS_MESSAGE = "mmco: unref short failure"


class PlanMismatchError(Exception):
    """The stream is damaged or is not as the plan predicts. Only a full decode tells which."""


def can_skip_packets(source: OpenStream) -> bool:
    """Return whether the format gives each frame a packet with its own timestamp."""
    decoder = source.stream.cctx
    is_known_codec = decoder.name in (*MPEG_CODECS, *_OTHER_CODECS) or decoder.codec.intra_only
    return is_known_codec and source.format_name in _TIMED_FORMATS


def can_seek(source: OpenStream) -> bool:
    """Return whether the demuxer gives the same packets after a seek as it does in sequence."""
    return source.format_name in _SEEKABLE_FORMATS


class PlanDecoder:
    """Decodes the runs of a plan from a stream whose demuxer is at the start."""

    def __init__(self, source: OpenStream, plan: DecodingPlan) -> None:
        self._source = source
        self._plan = plan
        self._decoder = source.stream.cctx
        self._can_skip_pictures = self._decoder.name in MPEG_CODECS
        self._parameters = ParameterTracker(self._decoder)
        self._packets = demux_stream(source, _raise_mismatch)
        self._is_mp4 = source.format_name == "mov"
        self._offset = 0

    def decode_pictures(self) -> Iterator[tuple[PacketRun, Any]]:
        """Yield every picture that the runs give, or raise `PlanMismatchError`."""
        try:
            for run in self._plan.runs:
                missing_pts = sorted(run.frames, reverse=True)
                for picture in self._decode_run(run):
                    if missing_pts and picture.pts >= missing_pts[-1] != picture.pts:
                        break
                    if missing_pts and picture.pts == missing_pts[-1]:
                        missing_pts.pop()
                    yield run, picture
                if missing_pts:
                    raise PlanMismatchError(f"no frame has the timestamp {missing_pts[-1]}")
        except av.FFmpegError as error:
            raise PlanMismatchError(error.strerror) from error

    def _decode_run(self, run: PacketRun) -> Iterator[Any]:
        """Yield the pictures from the keyframe on. Earlier ones depend on packets before it."""
        pictures = itertools.dropwhile(
            lambda picture: picture.pts is not None and picture.pts < run.pts[0],
            self._decode_packets(run),
        )
        for index, picture in enumerate(pictures):
            if index == 0:
                self._check_first_picture(picture, run)
            self._check_picture(picture)
            yield picture

    def _decode_packets(self, run: PacketRun) -> Iterator[Any]:
        yield from self._decode_packet(self._find_packet(run), "DEFAULT")
        for pts in run.pts[1:]:
            if (packet := self._read_packet()).pts != pts:
                raise PlanMismatchError(f"expected the timestamp {pts}, not {packet.pts}")
            skipped_frames = "DEFAULT" if pts in run.frames else "NONREF"
            yield from self._decode_packet(packet, skipped_frames, ignores_log=pts < run.pts[0])
        yield from self._decode_packet(None, "DEFAULT")

    def _find_packet(self, run: PacketRun) -> "av.Packet[Any]":
        """Return the first packet of `run`, with the decoder ready for it."""
        source = self._source
        if run.offset - self._offset > _MIN_SEEK_BYTES and can_seek(source) and self._offset:
            source.container.seek(run.pts[0], stream=source.stream)
            self._packets = demux_stream(source, _raise_mismatch)
        self._decoder.flush_buffers()
        while (packet := self._read_packet()).pts != run.pts[0]:
            pass
        return packet

    def _read_packet(self) -> "av.Packet[Any]":
        with av.logging.Capture():
            packet = next(self._packets, None)
        if packet is None or packet.is_corrupt:
            raise PlanMismatchError("a packet is missing or incomplete")
        # A plan for MP4 is made from the heads of its packets, or from its index alone.
        if self._is_mp4:
            self._parameters.inspect_packet(packet)
            if not self._parameters.has_independent_keyframes:
                raise PlanMismatchError("a keyframe may depend on skipped parameter sets")
        self._offset = packet.pos or self._offset
        return packet

    def _decode_packet(
        self, packet: "av.Packet[Any] | None", skipped_frames: str, ignores_log: bool = False
    ) -> list[Any]:
        if self._can_skip_pictures:
            self._decoder.skip_frame = skipped_frames
        with av.logging.Capture() as log_records:
            pictures: list[Any] = self._source.stream.decode(packet)
        for level, _, text in () if ignores_log else log_records:
            if level <= av.logging.ERROR and _HARMLESS_MESSAGE not in text:
                raise PlanMismatchError(text)
        return pictures

    def _check_first_picture(self, picture: Any, run: PacketRun) -> None:
        is_first_run = run is self._plan.runs[0]
        if picture.pts != (min(run.frames) if is_first_run else run.pts[0]):
            raise PlanMismatchError(f"a run starts at the timestamp {picture.pts}")
        # With intra refresh, a keyframe only starts a gradual recovery.
        if not is_first_run and not (picture.key_frame and picture.pict_type == PictureType.I):
            raise PlanMismatchError("a keyframe depends on earlier frames")

    def _check_picture(self, picture: Any) -> None:
        if picture.pts is None or is_frame_damaged(picture):
            raise PlanMismatchError("a frame has errors")
        name = self._decoder.name
        if name == "h264" and picture.interlaced_frame:
            raise PlanMismatchError("a packet may be a single field")
        if name in MPEG_CODECS and self._decoder.has_b_frames and not self._plan.is_reordered:
            raise PlanMismatchError("the timestamps may be in decoding order")


def _raise_mismatch(cause: str) -> None:
    raise PlanMismatchError(cause)
