"""The frames of a NUT file that FFmpeg skips without a message, and concatenated NUT files.

After an invalid frame header, the demuxer continues at the next start code. In a valid file, a
start code lies within no frame, and directly follows a frame or another packet that has one.
"""

import bisect
import re
from array import array
from typing import Any, BinaryIO

import av

from headrace.media.container.files import find_matches, preserve_offset
from headrace.media.validation.declared_size import read_at
from headrace.media.validation.nut_index import NUT_SIGNATURE

# Those of a main header, a stream header, a sync point, an index and an info packet.
_START_CODE = re.compile(
    rb"N(?:MzV\x1f_\x04\xad|S\x11@\[\xf2\xf9\xdb|K\xe4\xad\xee\xcaEi"
    rb"|X\xddg/#\xe6N|I\xabh\xb5\x96\xbax)"
)
_MAIN_HEADER_PREFIX = b"NM"
# The size of a main header, and its version. Later versions have side data in their frames.
_VERSION_3_HEADER = re.compile(NUT_SIGNATURE + rb".{8}[\x80-\xff]?[\0-\x7f][\2\3]", re.DOTALL)
_HEAD_BYTES = 64


class NutGapTracker:
    """Records where the frames of all streams are."""

    def __init__(self) -> None:
        self._offsets, self._ends = array("q"), array("q")
        self._invalid_offset: int | None = None

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        if packet.pos is None or self._invalid_offset:
            return
        if packet.size and _START_CODE.search(memoryview(packet)):
            self._invalid_offset = packet.pos
        self._offsets.append(packet.pos)
        # This is too far for a frame whose first bytes are stored only in the main header.
        self._ends.append(packet.pos + packet.size)

    def find_loss(self, file: BinaryIO) -> str | None:
        """Describe the first part of `file` that has given no packets."""
        previous_count, invalid_offset = 0, self._invalid_offset
        with preserve_offset(file):
            has_exact_sizes = _VERSION_3_HEADER.match(read_at(file, 0, _HEAD_BYTES))
            for offset, start_code in find_matches(file, _START_CODE, len(NUT_SIGNATURE) + 1):
                # FFmpeg takes the header of another file for frames, or stops at it.
                if start_code.startswith(_MAIN_HEADER_PREFIX) and _follows_signature(file, offset):
                    return "FFmpeg cannot continue with the streams of a later recording"
                count = bisect.bisect(self._offsets, offset)
                if has_exact_sizes and count > previous_count and self._ends[count - 1] < offset:
                    invalid_offset = invalid_offset or self._ends[count - 1]
                previous_count = count
        return f"a header near byte {invalid_offset} is invalid" if invalid_offset else None


def _follows_signature(file: BinaryIO, offset: int) -> bool:
    return read_at(file, offset - len(NUT_SIGNATURE), len(NUT_SIGNATURE)) == NUT_SIGNATURE
