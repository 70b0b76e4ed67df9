"""Pictures that are reordered further than their parameters or their timestamps declare."""

from collections import deque
from typing import Any, NamedTuple

import av

from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.validation.bitstream import H264_NON_IDR_SLICE, PacketHeaders
from headrace.media.validation.order_counts import HEVC_CRA_SLICE, OrderCount
from headrace.media.validation.parameter_sets import ParameterTracker

_H264_REFERENCE_MASK = 0x60
# The counts of later pictures continue from these unit types, in the lowest temporal layer.
_HEVC_ANCHOR_TYPES = (1, 3, 5, *range(16, 22))
_HEVC_LAYER_MASK, _HEVC_LOWEST_LAYER = 7, 1


class _Picture(NamedTuple):
    pts: int
    gop_index: int
    headers: PacketHeaders


class OutputOrderTracker:
    """Finds the pictures that the HEVC decoder outputs too early, without an error.

    That happens if a recording with more B-frames was joined without its parameter sets. Timestamps
    can also step back in a valid stream, so the picture order counts decide.
    """

    def __init__(self, decoder: Any) -> None:
        self._is_enabled = decoder.name == "hevc"
        self._parameters = ParameterTracker(decoder)
        self._gop_index = 0
        # By PTS, the number of packets without a frame, and their picture unless it is ambiguous.
        self._pending_pictures: dict[int, tuple[int, _Picture | None]] = {}
        self._last_picture: _Picture | None = None
        # The last pictures since the last keyframe, among which is the one that is shown last.
        self._recent_headers = deque[PacketHeaders](maxlen=4 * MAX_REORDER_DEPTH)

    def add_packet(self, packet: "av.Packet[Any]") -> bool:
        """Record `packet` before it is decoded. Return False for an open keyframe after a join."""
        if not self._is_enabled:
            return True
        headers = self._parameters.inspect_packet(packet)
        is_continuous = headers.slice_type != HEVC_CRA_SLICE or self._is_shown_last(headers)
        if packet.is_keyframe:
            self._gop_index += 1
            self._recent_headers.clear()
        self._recent_headers.append(headers)
        if (pts := packet.pts) is not None:
            picture = _Picture(pts, self._gop_index, headers)
            pending_count, _ = self._pending_pictures.get(pts, (0, None))
            self._pending_pictures[pts] = pending_count + 1, None if pending_count else picture
        return is_continuous

    def _is_shown_last(self, keyframe: PacketHeaders) -> bool:
        """In one stream, `keyframe` has a higher count than all pictures before (H.265, 8.3.1)."""
        if not self._parameters.has_independent_keyframes:
            return True
        values: list[int] = []
        anchor_value = None
        for headers in (*self._recent_headers, keyframe):
            count = self._parameters.parse_order_count(headers)
            if count is None or count.value is None:
                return True
            value = count.value if anchor_value is None else count.unwrap_value(anchor_value)
            layer = int.from_bytes(headers.slice_head[1:2]) & _HEVC_LAYER_MASK
            if headers.slice_type in _HEVC_ANCHOR_TYPES and layer == _HEVC_LOWEST_LAYER:
                anchor_value = value
            if anchor_value is not None:
                values.append(value)
        return all(value < values[-1] for value in values[:-1])

    def check_frame(self, frame: Any) -> bool:
        """Record the decoder's next `frame`, and return False if it belongs before the last one."""
        pending_count, picture = self._pending_pictures.pop(frame.pts, (0, None))
        if pending_count > 1:
            self._pending_pictures[frame.pts] = pending_count - 1, None
        previous, self._last_picture = self._last_picture, picture
        if not (previous and picture and self._parameters.has_independent_keyframes):
            return True
        if picture.pts > previous.pts or picture.gop_index != previous.gop_index:
            return True
        count, previous_count = (
            self._parameters.parse_order_count(item.headers) for item in (picture, previous)
        )
        return not (count and previous_count and count.is_before(previous_count))


class CountOrderTracker:
    """Finds the H.264 pictures whose order counts contradict their timestamps.

    That is so if a range was removed and the stream continues within a GOP. The decoder then drops
    the pictures that seem late, without an error.
    """

    def __init__(self, parameters: ParameterTracker) -> None:
        self._parameters = parameters
        # The picture of the current GOP that is shown last.
        self._latest: tuple[int, OrderCount] | None = None
        self._next_frame_number: int | None = None

    def check_picture(self, pts: int, is_keyframe: bool, headers: PacketHeaders) -> bool:
        """Record the next inspected packet, and return False if it contradicts an earlier one."""
        count = self._parameters.parse_order_count(headers)
        if is_keyframe:
            self._latest = self._next_frame_number = None
        if count is None or count.value is None:
            return True
        if count.step == 1:  # It is a frame number, which grows after each reference picture.
            is_expected = self._next_frame_number in (None, count.value)
            is_reference = headers.slice_head[0] & _H264_REFERENCE_MASK > 0
            self._next_frame_number = (count.value + is_reference) % (1 << count.bit_count)
            return is_expected
        if self._latest and pts < self._latest[0]:
            return count.is_before(self._latest[1])
        latest, self._latest = self._latest, (pts, count)
        return latest is None or latest[1].is_before(count)


class LeadingPictureTracker:
    """Finds the H.264 pictures that are shown before the open keyframe at which a file starts.

    They have no unit type of their own, and a muxer may have moved their PTS behind the keyframe's.
    """

    def __init__(self, decoder: Any) -> None:
        self._is_at_start: bool = decoder.name == "h264"
        self._parameters = ParameterTracker(decoder)
        self._keyframe_count: OrderCount | None = None

    def is_leading(self, packet: "av.Packet[Any]") -> bool:
        """Record the next `packet`, from the first keyframe on."""
        if not self._is_at_start:
            return False
        count = self._parameters.parse_order_count(self._parameters.inspect_packet(packet))
        if count is None or count.step == 1 or not count.is_open:
            self._is_at_start = False
        elif self._keyframe_count is None:
            self._is_at_start, self._keyframe_count = packet.is_keyframe, count
            return False
        else:
            self._is_at_start = count.is_before(self._keyframe_count)
        return self._is_at_start


def is_h264_reordered(
    parameters: ParameterTracker, previous: PacketHeaders, headers: PacketHeaders
) -> bool:
    """Return whether an H.264 picture is a B-frame that is shown before the `previous` packet's.

    Without a declared reorder depth, a decoder learns that only from decoding both.
    """
    # The first slice starts with the numbers 0 and its type, which is 1 or 6 for B.
    first_bits = int.from_bytes(headers.slice_head[1:2])
    if headers.slice_type != H264_NON_IDR_SLICE or (
        first_bits >> 4 != 0b1010 and first_bits >> 2 != 0b100111
    ):
        return False
    count, previous_count = map(parameters.parse_order_count, (headers, previous))
    return bool(count and previous_count and count.is_before(previous_count))
