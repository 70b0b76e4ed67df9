"""Views of a long MP4 file without some of its tracks, so that FFmpeg does not index those.

Its index takes about 50 bytes per packet. See journal/bugs/long-video-plans.md.
"""

import io
from typing import BinaryIO, NamedTuple

from headrace.media.container.files import open_ranges
from headrace.media.container.mp4_boxes import find_track_boxes
from headrace.media.validation.declared_size import iterate_boxes, read_at
from headrace.units import MIB

# The index of about 2 hours. Below it, a second open would cost more than the memory is worth.
_MIN_HEADER_BYTES = 8 * MIB


class TrackViews(NamedTuple):
    """`video` lacks the audio tracks after the last video track, and `audio` all video tracks."""

    video: BinaryIO
    audio: BinaryIO


def split_tracks(file: BinaryIO) -> TrackViews | None:
    """Return None unless `file` is unfragmented MP4 with a large header and such audio tracks."""
    file_bytes = file.seek(0, io.SEEK_END)
    if file_bytes <= _MIN_HEADER_BYTES or read_at(file, 4, 4) != b"ftyp":
        return None
    movies = (box[1:] for box in iterate_boxes(file, 0, file_bytes) if box[0] == b"moov")
    start, stop = next(movies, (0, 0))
    if stop - start <= _MIN_HEADER_BYTES:
        return None
    boxes = list(iterate_boxes(file, start, min(stop, file_bytes)))
    # The offset of each track's box type.
    offsets = [offset - 4 for box_type, offset, _ in boxes if box_type == b"trak"]
    has_long_sizes = any(read_at(file, offset, 4) != b"trak" for offset in offsets)
    if has_long_sizes or any(box[0] == b"mvex" for box in boxes):
        return None
    video_offsets: list[int] = []
    audio_offsets: list[int] = []
    for index, offset in enumerate(offsets):
        handler = find_track_boxes(file, index, b"mdia").get(b"hdlr")
        handler_type = handler and read_at(file, handler[0] + 8, 4)
        if handler_type == b"vide":
            video_offsets.append(offset)
            audio_offsets.clear()  # Hiding them would change the index of this stream.
        elif handler_type == b"soun":
            audio_offsets.append(offset)
    if not (video_offsets and audio_offsets):
        return None
    return TrackViews(_hide_boxes(file, audio_offsets), _hide_boxes(file, video_offsets))


def _hide_boxes(file: BinaryIO, type_offsets: list[int]) -> BinaryIO:
    """Return a view in which the boxes whose types are at `type_offsets` are `free` boxes."""
    bytes_by_offset = {
        offset + index: value for offset in type_offsets for index, value in enumerate(b"free")
    }

    def read_range(start: int, max_bytes: int) -> bytearray:
        data = bytearray(read_at(file, start, max_bytes))
        for offset, value in bytes_by_offset.items():
            if 0 <= offset - start < len(data):
                data[offset - start] = value
        return data

    return open_ranges(read_range, file.seek(0, io.SEEK_END))
