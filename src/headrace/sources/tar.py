"""A reader of tar headers (ustar, GNU and pax), several times faster than `tarfile`."""

import zlib
from collections.abc import Iterator
from typing import BinaryIO

from headrace.units import MIB

BLOCK_BYTES = 512
MAX_EXTENDED_HEADER_BYTES = MIB

_END_BLOCK = bytes(BLOCK_BYTES)
_REGULAR_TYPES = b"0\x007"
_PAX_TYPE, _LONG_NAME_TYPE, _DIRECTORY_TYPE, _LABEL_TYPE = b"xL5V"
# Global pax headers and GNU long link names.
_IGNORED_TYPES = b"gK"


def iterate_members(file: BinaryIO, offset: int = 0) -> Iterator[tuple[str, int, int]]:
    """Yield the name, data offset and size of each regular file in the archive `file`.

    `offset` is 0, or the `compute_member_end` of a regular file.

    Raises:
        ValueError: The archive is truncated or corrupt, or holds a link or a special file.
    """
    file.seek(offset)
    overrides: dict[bytes, bytes] = {}
    while (header := file.read(BLOCK_BYTES)) != _END_BLOCK:
        _check_header(header, offset)
        offset += BLOCK_BYTES
        member_type = header[156]
        size_bytes = _parse_size(header, overrides if member_type in _REGULAR_TYPES else {})
        if member_type in _REGULAR_TYPES:
            if (name := _parse_name(header, overrides)).endswith("/") and size_bytes:
                # Readers disagree on whether data follows.
                raise ValueError(f"member {name!r} has a directory's name and {size_bytes} bytes")
            yield name, offset, size_bytes
            overrides = {}
        elif member_type == _DIRECTORY_TYPE:
            size_bytes, overrides = 0, {}  # No data follows, whatever its size is.
        elif member_type in (_PAX_TYPE, _LONG_NAME_TYPE):
            if size_bytes > MAX_EXTENDED_HEADER_BYTES:
                raise ValueError(f"the extended header at byte {offset} has {size_bytes} bytes")
            data = file.read(size_bytes)
            is_pax = member_type == _PAX_TYPE
            overrides |= _parse_pax_records(data) if is_pax else {b"path": data.rstrip(b"\0")}
        elif member_type == _LABEL_TYPE:
            overrides = {}
        elif member_type not in _IGNORED_TYPES:
            raise ValueError(
                f"member {_parse_name(header, overrides)!r} is a link or a special file; "
                "create the shard with tar --dereference --hard-dereference"
            )
        offset = compute_member_end(offset, size_bytes)
        file.seek(offset)
    # Concatenated archives, or a zeroed header, would otherwise hide the remaining members.
    while padding := file.read(MIB):
        if padding.strip(b"\0"):
            raise ValueError(f"there is data after the end of the archive at byte {offset}")


def compute_member_end(offset: int, size_bytes: int) -> int:
    """Return the offset of the header that follows the data at `offset`."""
    return offset + size_bytes + -size_bytes % BLOCK_BYTES


def _check_header(header: bytes, offset: int) -> None:
    if offset and len(header) < BLOCK_BYTES:
        raise ValueError(f"the archive is truncated: expected a header at byte {offset}")
    # The low half of Adler-32 is the sum of the bytes modulo 65521. The checksum is that sum,
    # with its own field counted as eight spaces.
    byte_sum = zlib.adler32(header[156:], zlib.adler32(header[:148], 8 * 32)) & 0xFFFF
    checksum = header[148:156].strip(b" \0")
    if not checksum.isdigit() or int(checksum, 8) % 65521 != byte_sum:
        raise ValueError(f"invalid header at byte {offset}; expected an uncompressed tar archive")


def _parse_size(header: bytes, overrides: dict[bytes, bytes]) -> int:
    if b"size" in overrides:
        size_bytes = int(overrides[b"size"])
    elif header[124] == 0x80:
        size_bytes = int.from_bytes(header[125:136])
    else:
        size_bytes = int(header[124:136].strip(b" \0") or b"0", 8)
    if size_bytes < 0:
        raise ValueError(f"a member has the negative size {size_bytes}")
    return size_bytes


def _parse_name(header: bytes, overrides: dict[bytes, bytes]) -> str:
    name = header[:100].partition(b"\0")[0]
    if header[345] and header[257:263] == b"ustar\0":
        name = header[345:500].partition(b"\0")[0] + b"/" + name
    return overrides.get(b"path", name).decode(errors="backslashreplace")


def _parse_pax_records(data: bytes) -> dict[bytes, bytes]:
    """Parse records of the form "LENGTH KEY=VALUE" plus a newline, all counted in LENGTH."""
    records = {}
    start = 0
    while start < len(data):
        separator = data.find(b" ", start)
        length = data[start:separator]
        stop = start + int(length) if length.isdigit() else start
        if not start < separator < stop <= len(data):
            raise ValueError("a pax header is corrupt")
        key, _, value = data[separator + 1 : stop - 1].partition(b"=")
        if key.startswith(b"GNU.sparse."):
            raise ValueError("a member is sparse; create the shard without tar --sparse")
        records[key] = value
        start = stop
    return records
