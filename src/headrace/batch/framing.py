"""The framing of a record in the arena, for processes that do not import numpy.

    header | pickled values | buffer descriptors | padding | buffer | padding | buffer ...

Arrays and large byte strings are stored as raw buffers, and are None in the pickled values.
A segment is a sequence of records.
"""

import struct

# Whether the record is `Columns`, the size of the pickled values, the size of the descriptors.
RECORD_HEADER = struct.Struct("<?xxxQI")
ALIGNMENT = 16


def align_size(size_bytes: int) -> int:
    return (size_bytes + ALIGNMENT - 1) & -ALIGNMENT


def frame_values(values: bytes, descriptors: bytes = b"", *, is_columns: bool = False) -> bytes:
    """Return the part of a record that precedes its buffers."""
    head = RECORD_HEADER.pack(is_columns, len(values), len(descriptors)) + values + descriptors
    return head.ljust(align_size(len(head)), b"\0")
