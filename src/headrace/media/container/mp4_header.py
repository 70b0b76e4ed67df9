"""Reading an MP4 header in few requests, and a copy of a track's header without its samples."""

import io
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO, NamedTuple

from headrace.errors import MediaError
from headrace.media.container.files import preserve_offset
from headrace.media.container.matroska_header import copy_matroska_header
from headrace.media.container.streams import OpenStream, get_container_ratio, open_stream
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import ASF_SIGNATURE, iterate_boxes, read_at
from headrace.media.validation.sequences import COLOR_TAGS
from headrace.storage.reader import is_remote_file, pin_range
from headrace.units import KIB, MIB

# FFmpeg reads the first packets when it opens a file.
_FIRST_PACKETS_BYTES = 512 * KIB
# The index of about 4 hours. A larger one is read in sequence, beside FFmpeg's far larger copy.
_MAX_PINNED_BYTES = 16 * MIB
# By parent box, the children that describe a track's codec and geometry.
_COPIED_BOXES = {
    b"moov": (b"mvhd", b"trak"),
    b"trak": (b"tkhd", b"tapt", b"mdia"),
    b"mdia": (b"mdhd", b"hdlr", b"minf"),
    b"minf": (b"vmhd", b"dinf", b"stbl"),
    b"stbl": (b"stsd",),
}
# What FFmpeg may take from the first samples when it opens a file.
_PROBED_ATTRIBUTES = ("sample_aspect_ratio", "chroma_sample_location", *COLOR_TAGS)
# What FFmpeg passes from the container to a decoder, except that which each bitstream replaces.
_DECODER_ATTRIBUTES = (
    *("name", "codec_tag", "extradata", "coded_side_data", "bits_per_coded_sample"),
    *("width", "height", *_PROBED_ATTRIBUTES),
)


class TrackHeader(NamedTuple):
    """About 1 KB that gives the decoder of a video track.

    Attributes:
        data: An MP4 or Matroska file with that track, and without samples.
        decoder_values: What FFmpeg has learned from the timestamps or from the first samples.
    """

    data: bytes
    decoder_values: dict[str, Any]

    @contextmanager
    def open_stream(self) -> Iterator[OpenStream]:
        damage = DamageLog(is_tolerated=False)
        with open_stream(io.BytesIO(self.data), "video", damage, is_header=True) as source:
            for name, value in self.decoder_values.items():
                setattr(source.stream.cctx, name, value)
            yield source


def pin_header(file: BinaryIO) -> None:
    """Load what opening a remote `file` reads, which takes two requests if it is an MP4 file."""
    if not is_remote_file(file):
        return
    pin_range(file, 0, _FIRST_PACKETS_BYTES)
    if read_at(file, 4, 4) != b"ftyp":
        return
    file_bytes = file.seek(0, io.SEEK_END)
    for box_type, offset, end_offset in iterate_boxes(file, 0, file_bytes):
        if box_type == b"mdat" and file_bytes - end_offset <= _MAX_PINNED_BYTES:
            pin_range(file, end_offset, file_bytes - end_offset)
        elif box_type == b"moov" and end_offset - offset <= _MAX_PINNED_BYTES:
            pin_range(file, offset, end_offset - offset + _FIRST_PACKETS_BYTES)
        if box_type in (b"mdat", b"moov"):
            return


def is_read_on_opening(file: BinaryIO) -> bool:
    """Return whether each open of `file` visits all of it: every fragment, or every ASF packet."""
    return is_fragmented(file) or read_at(file, 0, len(ASF_SIGNATURE)) == ASF_SIGNATURE


def is_fragmented(file: BinaryIO) -> bool:
    """Return whether `file` is an MP4 file whose header announces movie fragments."""
    file_bytes = file.seek(0, io.SEEK_END) if read_at(file, 4, 4) == b"ftyp" else 0
    for box_type, offset, end_offset in iterate_boxes(file, 0, file_bytes):
        if box_type in (b"mdat", b"moov"):
            children = iterate_boxes(file, offset, min(end_offset, file_bytes))
            return box_type == b"moov" and any(child[0] == b"mvex" for child in children)
    return False


def build_track_header(source: OpenStream) -> TrackHeader | None:
    """Return the header of `source`, or None if its decoder also depends on the first packets."""
    with preserve_offset(source.file):
        if source.format_name == "matroska":
            data = copy_matroska_header(source.file)
        else:
            file_range = (0, source.file.seek(0, io.SEEK_END))
            data = _copy_boxes(source.file, file_range, (b"ftyp", b"moov"), source.stream.index)
    names = ("reorder_depth", "extradata", *_PROBED_ATTRIBUTES)
    header = TrackHeader(data, {name: getattr(source.stream.cctx, name) for name in names})
    try:
        with header.open_stream() as copy:
            return header if _describe_stream(copy) == _describe_stream(source) else None
    except MediaError:
        return None


def _copy_boxes(
    file: BinaryIO, box_range: tuple[int, int], box_types: tuple[bytes, ...], track_index: int
) -> bytes:
    boxes, track_count = [], 0
    for box_type, offset, end_offset in iterate_boxes(file, *box_range):
        track_count += box_type == b"trak"
        if box_type not in box_types or (box_type == b"trak" and track_count != track_index + 1):
            continue
        end_offset = min(end_offset, box_range[1])
        if child_types := _COPIED_BOXES.get(box_type):
            body = _copy_boxes(file, (offset, end_offset), child_types, track_index)
        else:
            body = read_at(file, offset, max(0, end_offset - offset))
        boxes.append((8 + len(body)).to_bytes(4) + box_type + body)
        if box_type == b"moov":
            break
    return b"".join(boxes)


def _describe_stream(source: OpenStream) -> list[Any]:
    stream = source.stream
    values = [getattr(stream.cctx, name) for name in _DECODER_ATTRIBUTES]
    return [*values, get_container_ratio(stream), stream.time_base]
