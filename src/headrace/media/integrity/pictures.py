"""Detection of the pictures that a video decoder drops without an error."""

from typing import Any

import av
from av.stream import Stream

from headrace.errors import MediaError

# These decoders ignore a picture whose start code or header is damaged.
_TRACKED_CODECS = ("h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4")
# A packet up to this size may only end a sequence or repeat the previous picture.
_MAX_MARKER_BYTES = 16


class PictureTracker:
    """Matches the packets of a stream with the frames that its decoder returns.

    A valid packet gives no frame if an edit list trims it, or if it refers to pictures from
    before the point at which the stream was cut.
    """

    def __init__(self, stream: Stream) -> None:
        assert stream.cctx is not None
        self._stream = stream
        self._codec_name = stream.cctx.name
        self._is_enabled = stream.cctx.copy_opaque = self._codec_name in _TRACKED_CODECS
        # Maps the index of each packet that must still give a frame to its timestamp.
        self._pending_pts: dict[int, int | None] = {}
        self._keyframe_pts: int | None = None
        self._has_output = False

    def add_packet(self, index: int, packet: "av.Packet[Any]") -> None:
        """Record `packet` before it is decoded."""
        if not self._is_enabled or not packet.size:
            return
        packet.opaque = [index]
        if packet.is_keyframe:
            self._keyframe_pts = packet.pts
        if self._is_frame_expected(index, packet):
            self._pending_pts[index] = packet.pts

    def add_frame(self, frame: Any) -> None:
        """Record a frame that the decoder returned."""
        if not self._is_enabled:
            return
        if frame.opaque:
            self._pending_pts.pop(frame.opaque[0], None)
        if not self._has_output:
            self._has_output = True
            self._pending_pts = {
                index: pts
                for index, pts in self._pending_pts.items()
                if index == 0 or _is_earlier(frame.pts, pts)
            }
        if frame.interlaced_frame and self._codec_name == "h264":
            # Any of its packets may be a second field, which gives no frame.
            self._is_enabled = False

    def check_completeness(self) -> None:
        """Raise `MediaError` if a packet gave no frame. Call it after the decoder is flushed."""
        if self._is_enabled and self._pending_pts:
            raise MediaError(f"the file is corrupt: packet {min(self._pending_pts)} gives no frame")

    def _is_frame_expected(self, index: int, packet: "av.Packet[Any]") -> bool:
        if packet.is_discard or packet.size <= _MAX_MARKER_BYTES:
            return False
        if index == 0:
            return self._is_decodable_start(packet)
        return not _is_earlier(packet.pts, self._keyframe_pts)

    def _is_decodable_start(self, packet: "av.Packet[Any]") -> bool:
        if packet.is_keyframe:
            # With intra refresh, H.264 output starts some frames after the keyframe.
            return self._codec_name != "h264"
        # The flag may come from a damaged picture header, whereas the index is independent of it.
        entries = self._stream.index_entries
        format_name = self._stream.container.format.name
        if format_name == "mpeg" or not entries:
            return format_name == "mxf"  # Its index is not exposed, but it starts at a keyframe.
        return entries[0].is_keyframe and entries[0].timestamp in (packet.pts, packet.dts)


def _is_earlier(left_pts: int | None, right_pts: int | None) -> bool:
    return left_pts is not None and right_pts is not None and left_pts < right_pts
