"""Decoding of only the packets in a plan, with checks that the stream behaves as it predicts."""

import itertools
from collections.abc import Iterator
from typing import Any

import av
import av.logging
from av.video.frame import PictureType

from headrace.media.container.packets import is_frame_damaged
from headrace.media.container.streams import OpenStream
from headrace.media.validation.bitstream import AV1_CODEC, MPEG_CODECS
from headrace.media.video.packet_readers import Packets
from headrace.media.video.plan import DecodingPlan, PacketRun, PlanMismatchError

# These formats store presentation timestamps. FFmpeg guesses those of others.
_TIMED_FORMATS = ("flv", "ivf", "matroska", "mov", "mpeg", "mpegts", "mxf")
# Unlike those of MPEG_CODECS, these decoders cannot omit a picture that no other refers to.
_OTHER_CODECS = (AV1_CODEC, "vp9")
# The first pictures after an open H.264 keyframe release references from before it.
_HARMLESS_MESSAGE = "mmco: unref short failure"


def can_skip_packets(source: OpenStream) -> bool:
    """Return whether the format gives each frame a packet with its own timestamp."""
    decoder = source.stream.cctx
    is_known_codec = decoder.name in (*MPEG_CODECS, *_OTHER_CODECS) or decoder.codec.intra_only
    return is_known_codec and source.format_name in _TIMED_FORMATS


def is_independent_picture(picture: Any) -> bool:
    """With intra refresh, a keyframe only starts a gradual recovery."""
    return bool(picture.key_frame and picture.pict_type == PictureType.I)


class PlanDecoder:
    """Decodes the runs of a plan with the unused decoder of `source`."""

    def __init__(self, source: OpenStream, plan: DecodingPlan, packets: Packets) -> None:
        self._last_pts = int(plan.table.pts[0])
        self._source = source
        self._plan = plan
        self._packets = packets
        self._discarded_pts = set(plan.table.pts[plan.table.is_discarded].tolist())
        self._decoder = source.stream.cctx
        self._can_skip_pictures = self._decoder.name in MPEG_CODECS

    def decode_pictures(self) -> Iterator[Any]:
        """Yield every picture that the runs give, or raise `PlanMismatchError`."""
        try:
            for run in self._plan.merge_runs():
                required_pts = map(int, run.required_pts)
                missing_pts = next(required_pts, None)
                for picture in self._decode_run(run):
                    if missing_pts is not None and picture.pts > missing_pts:
                        break
                    if picture.pts == missing_pts:
                        missing_pts = next(required_pts, None)
                    yield picture
                if missing_pts is not None:
                    cause = f"no frame has the timestamp {missing_pts}"
                    raise PlanMismatchError(cause, self._last_pts)
            next(self._packets, None)  # This inspects the packets after the last run.
        except av.FFmpegError as error:
            raise PlanMismatchError(str(error.strerror), self._last_pts) from error

    def _decode_run(self, run: PacketRun) -> Iterator[Any]:
        """Yield the pictures from the keyframe on. Earlier ones depend on packets before it."""
        keyframe_pts = int(self._plan.table.pts[run.start])
        pictures = itertools.dropwhile(
            lambda picture: picture.pts is not None and picture.pts < keyframe_pts,
            self._decode_packets(run, keyframe_pts),
        )
        for index, picture in enumerate(pictures):
            if index == 0:
                self._check_first_picture(picture, run, keyframe_pts)
            self._check_picture(picture)
            yield picture

    def _decode_packets(self, run: PacketRun, keyframe_pts: int) -> Iterator[Any]:
        self._decoder.flush_buffers()
        for packet in itertools.islice(self._packets, run.stop - run.start):
            pts = self._last_pts = packet.pts or 0
            skipped_frames = "DEFAULT" if run.is_required(pts) or pts == keyframe_pts else "NONREF"
            yield from self._decode_packet(packet, skipped_frames, ignores_log=pts < keyframe_pts)
        yield from self._decode_packet(None, "DEFAULT")

    def _decode_packet(
        self, packet: "av.Packet[Any] | None", skipped_frames: str, ignores_log: bool = False
    ) -> list[Any]:
        if self._can_skip_pictures:
            self._decoder.skip_frame = skipped_frames
        with av.logging.Capture() as log_records:
            pictures: list[Any] = self._source.stream.decode(packet)
        for level, _, text in () if ignores_log else log_records:
            if level <= av.logging.ERROR and _HARMLESS_MESSAGE not in text:
                raise PlanMismatchError(text, self._last_pts)
        return [picture for picture in pictures if picture.pts not in self._discarded_pts]

    def _check_first_picture(self, picture: Any, run: PacketRun, keyframe_pts: int) -> None:
        is_first_run = run.start == 0
        if picture.pts != (run.required_pts[0] if is_first_run else keyframe_pts):
            raise PlanMismatchError(f"a run starts at the timestamp {picture.pts}", self._last_pts)
        if not is_first_run and not is_independent_picture(picture):
            raise PlanMismatchError("a keyframe depends on earlier frames")

    def _check_picture(self, picture: Any) -> None:
        if picture.pts is None or is_frame_damaged(picture):
            raise PlanMismatchError("a frame has errors", self._last_pts)
        name = self._decoder.name
        if name in MPEG_CODECS and self._decoder.has_b_frames and not self._plan.is_reordered:
            raise PlanMismatchError("the timestamps may be in decoding order")
