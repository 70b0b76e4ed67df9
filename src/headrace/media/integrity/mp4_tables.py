"""The sample tables of MP4 and QuickTime files (ISO/IEC 14496-12).

FFmpeg omits the samples that a damaged table places outside the edit list or the file, exactly as
it omits those that an editor trimmed. The tables are redundant, so damage makes them disagree.
"""

import io
import struct
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from headrace.errors import MediaError
from headrace.media.integrity.elements import read_at
from headrace.media.integrity.mp4_boxes import iterate_movie_boxes

_TRACK_TABLE_TYPES = b"tkhd elst mdhd stts ctts stsz stsc stco co64".split()
# Writers disagree about rounding and codec delays. Damage changes a value by orders of magnitude.
_MAX_RATIO = 2
_NORMAL_RATE = 1 << 16

_Tables = dict[bytes, bytes]


def check_sample_tables(file: BinaryIO, track_index: int) -> None:
    """Raise `MediaError` if the tables of the track `track_index` contradict each other."""
    file_bytes = file.seek(0, io.SEEK_END)
    tables = _read_tables(file, file_bytes, track_index)
    if b"stsz" not in tables:  # The movie box or the sample sizes are compressed.
        return
    try:
        (sample_count,) = struct.unpack_from(">8xI", tables[b"stsz"])
        is_valid = (
            _are_sizes_valid(tables, sample_count, file_bytes)
            and _are_chunks_valid(tables, sample_count)
            and _are_times_valid(tables, sample_count)
            and _are_edits_valid(tables, _find_longest_track_duration(file, file_bytes))
        )
    except (KeyError, ValueError, struct.error):
        is_valid = False
    if not is_valid:
        raise MediaError("the file is corrupt: its sample tables contradict each other")


def _read_tables(file: BinaryIO, file_bytes: int, track_index: int) -> _Tables:
    tables: _Tables = {}
    current_index = -1
    for box_type, offset, size_bytes in iterate_movie_boxes(file, file_bytes):
        current_index += box_type == b"trak"
        if box_type == b"mvhd" or (box_type in _TRACK_TABLE_TYPES and current_index == track_index):
            tables[box_type] = read_at(file, offset, size_bytes)
    return tables


def _find_longest_track_duration(file: BinaryIO, file_bytes: int) -> int:
    return max(
        _unpack_track_duration(read_at(file, box.offset, box.size_bytes))
        for box in iterate_movie_boxes(file, file_bytes)
        if box.box_type == b"tkhd"
    )


def _are_sizes_valid(tables: _Tables, sample_count: int, file_bytes: int) -> bool:
    if constant_bytes := int.from_bytes(tables[b"stsz"][4:8]):
        # QuickTime declares a size of 1 for the samples of compressed audio too.
        return constant_bytes == 1 or constant_bytes * sample_count <= file_bytes
    return bool(np.frombuffer(tables[b"stsz"], ">u4", sample_count, offset=12).sum() <= file_bytes)


def _are_chunks_valid(tables: _Tables, sample_count: int) -> bool:
    chunk_count = int.from_bytes((tables.get(b"co64") or tables[b"stco"])[4:8])
    first_chunks, samples_per_chunk, _ = _unpack_columns(tables[b"stsc"], column_count=3)
    run_lengths = np.diff(first_chunks, append=chunk_count + 1)
    return bool(
        run_lengths.min() >= 0
        and samples_per_chunk.min() > 0
        and run_lengths @ samples_per_chunk >= sample_count
    )


def _are_times_valid(tables: _Tables, sample_count: int) -> bool:
    _, media_duration = _unpack_clock(tables[b"mdhd"])
    counts, durations = _unpack_columns(tables[b"stts"], column_count=2)
    if counts.sum() != sample_count or counts @ abs(durations) > _MAX_RATIO * media_duration:
        return False
    if not tables.get(b"ctts", b"")[8:]:
        return True
    counts, offsets = _unpack_columns(tables[b"ctts"], column_count=2)
    return bool(counts.sum() == sample_count and np.ptp(offsets) <= _MAX_RATIO * media_duration)


def _are_edits_valid(tables: _Tables, longest_track_duration: int) -> bool:
    if b"elst" not in tables:
        return True
    movie_timescale, movie_duration = _unpack_clock(tables[b"mvhd"])
    media_timescale, media_duration = _unpack_clock(tables[b"mdhd"])
    edit_format = ">Qqi" if _has_64_bit_times(tables[b"elst"]) else ">Iii"
    total_duration = 0
    for duration, media_start, rate in struct.iter_unpack(edit_format, tables[b"elst"][8:]):
        total_duration += duration
        media_length = duration * media_timescale / movie_timescale * abs(rate) / _NORMAL_RATE
        is_empty = media_start == -1
        if not is_empty and not 0 <= media_start <= _MAX_RATIO * media_duration - media_length:
            return False
    return (
        _unpack_track_duration(tables[b"tkhd"]) <= _MAX_RATIO * total_duration
        and movie_duration <= _MAX_RATIO * longest_track_duration
    )


def _has_64_bit_times(body: bytes) -> bool:
    return body.startswith(b"\1")


def _unpack_track_duration(body: bytes) -> int:
    return int.from_bytes(body[28:36] if _has_64_bit_times(body) else body[20:24])


def _unpack_clock(body: bytes) -> tuple[int, int]:
    """Return the timescale and the duration in a movie header or a media header."""
    timescale, duration = struct.unpack_from(
        ">20xiQ" if _has_64_bit_times(body) else ">12xiI", body
    )
    if timescale <= 0:
        raise ValueError(f"invalid timescale {timescale}")
    return timescale, duration


def _unpack_columns(body: bytes, column_count: int) -> NDArray[np.float64]:
    entry_count = int.from_bytes(body[4:8])
    values = np.frombuffer(body, ">i4", column_count * entry_count, offset=8)
    return values.reshape(entry_count, column_count).T.astype(np.float64)
