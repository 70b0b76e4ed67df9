"""Which packets of a video must give a frame."""

from typing import Any

import av

from headrace.units import KIB

PACKET_HEAD_BYTES = 16 * KIB
H264_NON_IDR_SLICE, H264_IDR_SLICE = 1, 5

# These decoders ignore a picture whose start code or header is damaged.
_TRACKED_CODECS = ("h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4")
# A packet up to this size may only end a sequence or repeat the previous picture.
_MAX_MARKER_BYTES = 16


def find_h264_unit_types(data: bytes | memoryview) -> set[int]:
    """Return the types of the first units of a packet. They follow start codes or their sizes."""
    data = bytes(data[:PACKET_HEAD_BYTES])
    if data.startswith(b"\0\0\0\1"):
        return {unit[0] & 0x1F for unit in data.split(b"\0\0\1") if unit}
    unit_types, offset = set(), 0
    while offset + 4 < len(data):
        unit_types.add(data[offset + 4] & 0x1F)
        offset += 4 + int.from_bytes(data[offset : offset + 4])
    return unit_types


class PictureTracker:
    """Finds the pictures that a decoder drops without an error.

    It gives up where a valid packet may give no frame: H.264 may have one field per packet, and
    after a cut at a keyframe without an IDR picture, the decoder drops any number of frames.
    """

    def __init__(self, codec_name: str) -> None:
        self._is_h264 = codec_name == "h264"
        self.is_enabled = codec_name in _TRACKED_CODECS
        self._pending_pts: set[int] = set()

    def add_packet(self, packet: "av.Packet[Any]", keyframe_pts: int | None) -> None:
        """Record a `packet` of the GOP that starts at `keyframe_pts`, before it is decoded."""
        if self._is_h264 and packet.is_keyframe:
            self.is_enabled &= H264_NON_IDR_SLICE not in find_h264_unit_types(memoryview(packet))
        if packet.pts is None or packet.is_discard or packet.size <= _MAX_MARKER_BYTES:
            return
        # A leading picture loses its references at a cut.
        if self.is_enabled and keyframe_pts is not None and packet.pts >= keyframe_pts:
            self._pending_pts.add(packet.pts)

    def add_frame(self, frame: Any) -> None:
        self._pending_pts.discard(frame.pts)
        if self._is_h264 and frame.interlaced_frame:
            self.is_enabled = False

    def count_missing_frames(self) -> int:
        """Call it after the decoder is flushed."""
        return len(self._pending_pts) if self.is_enabled else 0
