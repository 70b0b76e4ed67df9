"""Whether a file consists of several recordings, whose total duration no header declares."""

import io
import itertools
from typing import Any, BinaryIO

from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.validation.declared_size import EBML_ID, read_at, read_declared_size


def has_later_matroska_file(file: BinaryIO) -> bool:
    """A live recording declares no size, but no duration either."""
    if read_at(file, 0, len(EBML_ID)) != EBML_ID:
        return False
    file_bytes = file.seek(0, io.SEEK_END)
    end_offset = read_declared_size(file, file_bytes) or file_bytes
    return end_offset < file_bytes and read_at(file, end_offset, len(EBML_ID)) == EBML_ID


def has_later_fragments(stream: Any) -> bool:
    """Return whether the index of a fragmented MP4 `stream` steps back in time."""
    pairs = itertools.pairwise(entry.timestamp for entry in stream.index_entries)
    max_step = MAX_JITTER_S / float(stream.time_base)
    return any(earlier - later > max_step for earlier, later in pairs)
