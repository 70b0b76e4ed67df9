"""Which packets of a video must give a frame."""

import re
from typing import Any

import av
from av.video.frame import PictureType

from headrace.media.validation.bitstream import (
    AV1_CODEC,
    H264_NON_IDR_SLICE,
    MPEG2_CODECS,
    MPEG4_CODEC,
)

# These decoders ignore a picture whose start code or header is damaged.
_TRACKED_CODECS = ("h264", "hevc", AV1_CODEC, "mpeg1video", "mpeg2video", "mpeg4", "flv")
# A packet up to this size may only end a sequence or repeat the previous picture, except in AV1.
_MAX_MARKER_BYTES = 16
# The unit types of an open GOP's keyframe, its leading pictures, and those that a cut breaks.
_HEVC_CRA, _HEVC_LEADING_TYPES, HEVC_RASL_TYPES = 21, (6, 7, 8, 9), (8, 9)
# The start code of an MPEG-4 picture, and the byte whose first two bits are its type.
_MPEG4_PICTURE = re.compile(rb"\0\0\x01\xb6(.)", re.DOTALL)
_MPEG4_I_TYPE, _MPEG4_B_TYPE = 0, 2
# The same for MPEG-1 and MPEG-2, whose type follows the 10 bits of the temporal reference.
_MPEG2_PICTURE, _MPEG2_B_TYPE = re.compile(rb"\0\0\x01\0.(.)", re.DOTALL), 3


class _Mpeg4Counter:
    """Counts pictures and frames, except the B-frames before an I-frame, which a cut can lose."""

    def __init__(self) -> None:
        self.has_untimed_packet = False
        # Pictures less frames, by whether they are B-frames.
        self._differences = {False: 0, True: 0}
        self._is_leading = False
        self._b_frame_count = 0

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        self.has_untimed_packet |= packet.pts is None
        picture_type = _find_mpeg4_type(packet)
        if not (is_b_frame := picture_type == _MPEG4_B_TYPE):
            self._is_leading = picture_type == _MPEG4_I_TYPE
        if packet.size > _MAX_MARKER_BYTES and not packet.is_corrupt:
            self._differences[is_b_frame] += not (is_b_frame and self._is_leading)

    def add_frame(self, frame: Any) -> None:
        if frame.pict_type == PictureType.B:
            self._b_frame_count += 1
            return
        self._differences[False] -= 1
        self._differences[True] -= self._b_frame_count * (frame.pict_type != PictureType.I)
        self._b_frame_count = 0

    def count_missing_frames(self) -> int:
        return sum(max(0, difference) for difference in self._differences.values())


class PictureTracker:
    """Finds the pictures that a decoder drops without an error.

    It gives up where a valid packet may give no frame. H.264 may have one field per packet, and
    after a cut or a join at a keyframe without an IDR picture, the decoder drops that keyframe and
    any number of other frames.
    """

    def __init__(self, codec_name: str) -> None:
        self._is_h264 = codec_name == "h264"
        self._decodes_leading_pictures = codec_name in MPEG2_CODECS
        self._max_marker_bytes = 0 if codec_name == AV1_CODEC else _MAX_MARKER_BYTES
        self._keyframe_count = 0
        # Whether the next packet can be the first HEVC keyframe or one of its leading pictures.
        self.is_at_hevc_start = codec_name == "hevc"
        # The same for the B-pictures of MPEG-1, 2 and 4.
        self._is_at_mpeg_start = codec_name in (*MPEG2_CODECS, MPEG4_CODEC)
        self.is_enabled = codec_name in _TRACKED_CODECS
        self._pending_pts: set[int] = set()
        # The pending keyframes without an IDR picture.
        self._open_keyframe_pts: set[int] = set()
        # AVI and ASF have no timestamps to match, so pictures are counted while GOPs are closed.
        self._untimed_count = 0
        self._counts_pictures = self._is_h264
        self._mpeg4_counter = _Mpeg4Counter() if codec_name == MPEG4_CODEC else None

    def add_packet(
        self, packet: "av.Packet[Any]", keyframe_pts: int | None, slice_type: int | None
    ) -> None:
        """Record a `packet` of the GOP that starts at `keyframe_pts`, before it is decoded.

        `slice_type` is None unless the packet is a keyframe or `is_at_hevc_start` is set.
        """
        if self.is_at_hevc_start:
            expected_types = _HEVC_LEADING_TYPES if self._keyframe_count else (_HEVC_CRA,)
            self.is_at_hevc_start = slice_type in expected_types
            # A muxer may have given the keyframe a PTS below those of its leading pictures.
            if self.is_at_hevc_start and slice_type in HEVC_RASL_TYPES:
                return
        if self._mpeg4_counter:
            self._mpeg4_counter.add_packet(packet)
        if self._is_at_mpeg_start and self._keyframe_count:
            self._is_at_mpeg_start = self._is_mpeg_b_picture(packet)
            if self._is_at_mpeg_start:
                return
        self._counts_pictures &= slice_type != H264_NON_IDR_SLICE
        if packet.pts is None and not packet.is_corrupt and packet.size > self._max_marker_bytes:
            self._untimed_count += 1
        if not self.is_enabled or packet.pts is None:
            return
        self._keyframe_count += packet.is_keyframe
        if self._is_h264 and slice_type == H264_NON_IDR_SLICE:
            self._open_keyframe_pts.add(packet.pts)
        if packet.is_discard or packet.is_corrupt or packet.size <= self._max_marker_bytes:
            return
        # A leading picture loses its references at a cut. After a join, only MPEG-1 and MPEG-2
        # decode it with the pictures of the previous recording.
        has_references = self._decodes_leading_pictures and self._keyframe_count > 1
        if keyframe_pts is not None and (packet.pts >= keyframe_pts or has_references):
            self._pending_pts.add(packet.pts)

    def restart_hevc_stream(self) -> None:
        """Record that the decoder is flushed, so it skips the next keyframe's leading pictures."""
        self.is_at_hevc_start, self._keyframe_count = True, 0

    def _is_mpeg_b_picture(self, packet: "av.Packet[Any]") -> bool:
        if self._mpeg4_counter:
            return _find_mpeg4_type(packet) == _MPEG4_B_TYPE
        header = _MPEG2_PICTURE.search(memoryview(packet))
        return header is not None and ord(header[1]) >> 3 & 7 == _MPEG2_B_TYPE

    def discard_packet(self, packet: "av.Packet[Any]") -> None:
        """Expect no frame for `packet`, whose references a cut or a join has removed."""
        self._pending_pts -= {packet.pts}

    def add_frame(self, frame: Any) -> None:
        self._untimed_count -= frame.pts is None
        if self._mpeg4_counter:
            self._mpeg4_counter.add_frame(frame)
        self._pending_pts.discard(frame.pts)
        self._open_keyframe_pts.discard(frame.pts)
        if self._is_h264 and frame.interlaced_frame:
            self.is_enabled = False

    def count_missing_frames(self) -> int:
        """Call it after the decoder is flushed."""
        if not self.is_enabled or self._open_keyframe_pts:
            return 0
        if self._mpeg4_counter and self._mpeg4_counter.has_untimed_packet:
            return max(len(self._pending_pts), self._mpeg4_counter.count_missing_frames())
        return len(self._pending_pts) + self._counts_pictures * max(0, self._untimed_count)


def _find_mpeg4_type(packet: "av.Packet[Any]") -> int | None:
    header = _MPEG4_PICTURE.search(memoryview(packet))
    return ord(header[1]) >> 6 if header else None
