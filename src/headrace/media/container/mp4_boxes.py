"""The boxes of an MP4 track that FFmpeg does not expose."""

import io
import itertools
from typing import Any, BinaryIO

import numpy as np

from headrace.media.validation.declared_size import iterate_boxes, read_at

# The start and the end offset of a box's body.
BoxRange = tuple[int, int]


def find_boxes(file: BinaryIO, *path: tuple[bytes, int]) -> dict[bytes, BoxRange]:
    """Return the children of a box by type. `path` has each ancestor's type and index."""
    box_range = (0, file.seek(0, io.SEEK_END))
    for box_type, index in path:
        boxes = (box for box in iterate_boxes(file, *box_range) if box[0] == box_type)
        box = next(itertools.islice(boxes, index, None), None)
        if box is None:
            return {}
        box_range = box[1:]
    return {
        box_type: (offset, min(end_offset, box_range[1]))
        for box_type, offset, end_offset in iterate_boxes(file, *box_range)
    }


def find_track_boxes(file: BinaryIO, track_index: int, *path: bytes) -> dict[bytes, BoxRange]:
    """Return the children of the box at `path` in a track, by type."""
    return find_boxes(file, (b"moov", 0), (b"trak", track_index), *((item, 0) for item in path))


def find_sample_boxes(file: BinaryIO, track_index: int) -> dict[bytes, BoxRange]:
    return find_track_boxes(file, track_index, b"mdia", b"minf", b"stbl")


def read_sample_format(file: BinaryIO, track_index: int) -> bytes | None:
    """Return the type of the track's first sample entry."""
    box_range = find_sample_boxes(file, track_index).get(b"stsd")
    return read_at(file, box_range[0] + 12, 4) if box_range else None


def read_composition_offsets(file: BinaryIO, box_range: BoxRange | None, sample_count: int) -> Any:
    """Return each sample's presentation time less its decoding time, which FFmpeg's index omits."""
    if box_range is None:
        return 0
    offset, end_offset = box_range
    body = read_at(file, offset + 8, max(0, end_offset - offset - 8))
    counts, delays = np.frombuffer(body, ">i4", len(body) // 8 * 2).reshape(-1, 2).T
    is_valid = counts.sum() == sample_count and counts.min() >= 0
    return np.repeat(delays, counts) if is_valid else None
