"""The box structure of MP4 and QuickTime files (ISO/IEC 14496-12)."""

import re
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from headrace.errors import MediaError
from headrace.media.integrity.elements import (
    build_corruption_error,
    check_length,
    iterate_elements,
    read_at,
)

FIRST_BOX_TYPES = (b"ftyp", b"moov", b"moof", b"mdat", b"wide", b"free", b"skip")

_TOP_LEVEL_TYPES = (*FIRST_BOX_TYPES, *b"uuid meta udta styp sidx ssix emsg prft mfra".split())
_PARENT_TYPES = b"moov trak edts mdia minf stbl mvex moof traf".split()
_BOX_TYPE = re.compile(rb"[\w \xa9]{4}")
# The flags of a track run for its optional 4-byte fields, and for those of each sample.
_RUN_FIELD_FLAGS = 0x005
_SAMPLE_FIELD_FLAGS = 0xF00


class Box(NamedTuple):
    """A box, without its header."""

    box_type: bytes
    offset: int
    size_bytes: int


def check_mp4(file: BinaryIO, file_bytes: int) -> None:
    """Raise `MediaError` if a top-level box is truncated or a movie fragment is invalid."""
    fragmented_track_ids: set[bytes] = set()
    for offset, header in iterate_elements(file, file_bytes, _get_top_level_size):
        box = _parse_box(offset, header)
        if box.box_type not in _TOP_LEVEL_TYPES:
            # Some cameras append a proprietary trailer to a file without fragments.
            if fragmented_track_ids:
                raise build_corruption_error(offset, "invalid box header")
            return
        check_length(file_bytes, box.offset + box.size_bytes)
        if box.box_type == b"moov":
            fragmented_track_ids = _read_fragmented_track_ids(file, box)
        elif box.box_type == b"moof":
            _check_fragment(file, box, fragmented_track_ids)
        elif box.box_type == b"mfra":  # The index that follows the last fragment.
            fragmented_track_ids = set()


def iterate_movie_boxes(file: BinaryIO, file_bytes: int) -> Iterator[Box]:
    """Yield the descendants of the movie box, each parent before its children."""
    for offset, header in iterate_elements(file, file_bytes, _get_top_level_size):
        if header[4:8] == b"moov":
            movie = _parse_box(offset, header)
            check_length(file_bytes, movie.offset + movie.size_bytes)
            yield from _iterate_descendants(file, movie)
            return


def _parse_box(offset: int, header: bytes) -> Box:
    size_bytes = int.from_bytes(header[:4])
    if size_bytes == 1:
        return Box(header[4:8], offset + 16, int.from_bytes(header[8:16]) - 16)
    return Box(header[4:8], offset + 8, size_bytes - 8)


def _get_top_level_size(header: bytes) -> int | None:
    box = _parse_box(0, header)
    return box.offset + box.size_bytes if box.box_type in _TOP_LEVEL_TYPES else None


def _iterate_descendants(file: BinaryIO, parent: Box) -> Iterator[Box]:
    ranges = [(parent.offset, parent.offset + parent.size_bytes)]
    while ranges:
        offset, end_offset = ranges.pop()
        if end_offset - offset <= 8:  # QuickTime ends a list with up to 8 bytes of terminator.
            continue
        box = _parse_box(offset, read_at(file, offset, 16))
        if not 0 <= box.size_bytes <= end_offset - box.offset or not _BOX_TYPE.match(box.box_type):
            raise build_corruption_error(offset, "invalid box header")
        yield box
        ranges.append((box.offset + box.size_bytes, end_offset))
        if box.box_type in _PARENT_TYPES:
            ranges.append((box.offset, box.offset + box.size_bytes))


def _read_fragmented_track_ids(file: BinaryIO, movie: Box) -> set[bytes]:
    boxes = _iterate_descendants(file, movie)
    try:
        return {read_at(file, box.offset + 4, 4) for box in boxes if box.box_type == b"trex"}
    except MediaError:
        return set()  # An invalid box matters only if the file has fragments or hidden samples.


def _check_fragment(file: BinaryIO, fragment: Box, track_ids: set[bytes]) -> None:
    if fragment.size_bytes <= 0:
        raise build_corruption_error(fragment.offset, "the movie fragment is empty")
    for box in _iterate_descendants(file, fragment):
        header = read_at(file, box.offset, 8)
        if box.box_type == b"tfhd" and header[4:] not in track_ids:
            raise build_corruption_error(box.offset, "invalid track id")
        if box.box_type == b"trun":
            flags, sample_count = int.from_bytes(header[:4]), int.from_bytes(header[4:])
            field_count = (flags & _RUN_FIELD_FLAGS).bit_count()
            field_count += (flags & _SAMPLE_FIELD_FLAGS).bit_count() * sample_count
            if box.size_bytes != len(header) + 4 * field_count:
                raise build_corruption_error(box.offset, "the track run has a wrong size")
