"""The frames after a range that an editor has removed without encoding."""

import collections
import itertools
import math
from collections.abc import Iterable, Iterator
from typing import Any

import av
from av.video.frame import PictureType

from headrace.media.container.restarts import MAX_LOOKAHEAD_PACKETS
from headrace.media.container.streams import OpenStream

MAX_REORDER_DEPTH = 16


class CutTracker:
    """Tells the overlap at a cut from a restart of the clock.

    An editor cuts in decoding order, so up to `reorder_depth` frames before the cut have a later
    PTS than the keyframe after it. All later timestamps are right.

    Attributes:
        has_cut: From then on, FFmpeg's best effort is a DTS, which may be late.
    """

    def __init__(self, source: OpenStream) -> None:
        self.has_cut = False
        self._decoder = source.stream.cctx
        # In MPEG-PS, FFmpeg guesses most timestamps.
        self._is_enabled = source.stream.type == "video" and source.format_name != "mpeg"
        self._recent_pts = collections.deque[int](maxlen=MAX_REORDER_DEPTH + 2)
        self._overlap = (math.inf, -math.inf)
        self._follows_b_frame = False

    def record_restart(self) -> None:
        """Record that the demuxer has shifted timestamps, after which an overlap may be a join."""
        self._is_enabled = False

    def is_in_overlap(self, frame: Any) -> bool:
        """Record the next `frame`, and return whether it is no later than one before its cut."""
        if not self._is_enabled or (pts := frame.pts) is None:
            return False
        recent_pts, depth = self._recent_pts, self._decoder.reorder_depth
        # A step back to the first frame of all is a join.
        has_history = 0 < depth < len(recent_pts) - 1
        # The leading B-frames of an open GOP are shown before its keyframe.
        is_b_frame = frame.pict_type == PictureType.B
        may_start = frame.key_frame or (is_b_frame and not self._follows_b_frame)
        self._follows_b_frame = is_b_frame
        if may_start and has_history and recent_pts[0] < pts <= recent_pts[-1]:
            *earlier_pts, start_pts = list(recent_pts)[:-depth]
            # Frames that are further ahead than any B-frames explain have wrong timestamps.
            intervals = (b - a for a, b in itertools.pairwise([*earlier_pts, start_pts]))
            if recent_pts[-1] - start_pts <= MAX_REORDER_DEPTH * max(intervals):
                self._overlap = (start_pts, recent_pts[-1])
        if self._overlap[0] <= pts <= self._overlap[1]:
            self.has_cut = True
            return True
        self._overlap = (math.inf, -math.inf)
        # Timestamps in decoding order step back at other frames too.
        self._is_enabled = (
            self.has_cut or frame.key_frame or not recent_pts or pts >= recent_pts[-1]
        )
        recent_pts.append(pts)
        return False


def limit_audio_timestamps(packets: Iterable["av.Packet[Any]"]) -> Iterator["av.Packet[Any]"]:
    """Limit the audio timestamps that FFmpeg extrapolates in a PES packet to that of the next.

    The PES packets between a cut's keyframe and the cut all have the time of the cut. That is no
    restart, because no declared timestamp steps back. Only a declared one has a `pos`.
    """
    held_packets = collections.deque["av.Packet[Any]"]()
    # By stream, the first DTS, and the packets of the last PES packet with its DTS.
    first_dts: dict[int, int] = {}
    units: dict[int, tuple[int, list[av.Packet[Any]]]] = {}
    for packet in packets:
        if (dts := packet.dts) is not None and packet.stream and packet.stream.type == "audio":
            unit_dts, unit = units.get(index := packet.stream_index, (dts, []))
            if packet.pos is None:
                unit.append(packet)
            else:
                is_continuous = first_dts.setdefault(index, dts) < dts >= unit_dts
                for earlier in unit if is_continuous else ():
                    earlier.pts = earlier.dts = min(earlier.dts or 0, dts)
                units[index] = dts, []
        held_packets.append(packet)
        while held_packets:
            unit = units.get(held_packets[0].stream_index, (0, []))[1]
            if unit and unit[0] is held_packets[0]:
                if len(held_packets) <= MAX_LOOKAHEAD_PACKETS:
                    break
                del unit[0]
            yield held_packets.popleft()
    yield from held_packets
