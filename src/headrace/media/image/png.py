"""What Pillow does not check in a PNG file, and the metadata that it fails to ignore."""

import io
import struct
import zlib
from typing import BinaryIO

from PIL import PngImagePlugin

from headrace.errors import MediaError
from headrace.units import MIB

PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"

_END_CHUNK = b"\0\0\0\0IEND\xaeB`\x82"
_TEXT_TYPES = (b"tEXt", b"zTXt", b"iTXt")
# The metadata that affects the pixels. Pillow takes other text for its own settings of that name.
_APPLIED_TYPES = (b"tRNS", b"iCCP", b"eXIf")
_ORIENTATION_KEYWORDS = (b"XML:com.adobe.xmp\0", b"Raw profile type exif\0", b"exif\0")
_CHANNELS_BY_COLOR_TYPE = {0: 1, 2: 3, 3: 1, 4: 2, 6: 4}
# The first column and row of each pass, and its steps.
_ADAM7_PASSES = (
    (0, 0, 8, 8),
    (4, 0, 8, 8),
    (0, 4, 4, 8),
    (2, 0, 4, 4),
    (0, 2, 2, 4),
    (1, 0, 2, 2),
    (0, 1, 1, 2),
)


def read_chunks(file: BinaryIO) -> list[memoryview]:
    """Verify the chunks that follow the signature, and omit unused and invalid ancillary ones.

    Pillow ignores the checksums of the pixel data, and refuses a file for errors in its metadata.
    """
    data, offset, chunks = memoryview(file.read()), 0, list[memoryview]()
    while offset + 8 <= len(data) and bytes(data[offset + 4 : offset + 8]) != b"IEND":
        chunk = data[offset : offset + 12 + int.from_bytes(data[offset : offset + 4])]
        is_intact = zlib.crc32(chunk[4:-4]) == int.from_bytes(chunk[-4:])
        is_critical = bytes(chunk[4:5]).isupper()
        if is_critical and not is_intact:
            raise MediaError(
                f"the image is truncated or corrupt: its {bytes(chunk[4:8])!r} chunk has a wrong "
                "checksum"
            )
        if is_critical or (is_intact and _is_applied(chunk) and _can_parse([*chunks[:1], chunk])):
            chunks.append(chunk)
        offset += len(chunk)
    return chunks


def join_chunks(chunks: list[memoryview]) -> BinaryIO:
    return io.BytesIO(b"".join([PNG_SIGNATURE, *chunks, _END_CHUNK]))


def check_pixel_data(chunks: list[memoryview]) -> None:
    """Raise `MediaError` unless the data has all rows. Pillow leaves the missing ones black."""
    header = next(chunk for chunk in chunks if bytes(chunk[4:8]) == b"IHDR")
    width, height, depth, color_type, is_interlaced = struct.unpack_from(">IIBB2xB", header, 8)
    pixel_bits, expected_bytes = depth * _CHANNELS_BY_COLOR_TYPE[color_type], 0
    for left, top, column_step, row_step in _ADAM7_PASSES if is_interlaced else [(0, 0, 1, 1)]:
        if column_count := len(range(left, width, column_step)):
            row_bytes = 1 + (column_count * pixel_bits + 7) // 8
            expected_bytes += row_bytes * len(range(top, height, row_step))
    decompressor, size_bytes = zlib.decompressobj(), 0
    for body in (chunk[8:-4] for chunk in chunks if bytes(chunk[4:8]) == b"IDAT"):
        # Each slice expands to at most 4 MiB.
        for offset in range(0, len(body), MIB // 256):
            if size_bytes < expected_bytes:
                data = body[offset : offset + MIB // 256]
                size_bytes += len(decompressor.decompress(data, expected_bytes - size_bytes))
    if size_bytes < expected_bytes:
        raise MediaError(
            f"the image is truncated: its pixel data has {size_bytes} of {expected_bytes} bytes"
        )


def _is_applied(chunk: memoryview) -> bool:
    if (chunk_type := bytes(chunk[4:8])) in _TEXT_TYPES:
        return bytes(chunk[8:40]).startswith(_ORIENTATION_KEYWORDS)
    return chunk_type in _APPLIED_TYPES


def _can_parse(chunks: list[memoryview]) -> bool:
    try:
        PngImagePlugin.PngImageFile(join_chunks(chunks))
    except (OSError, SyntaxError, ValueError) as error:
        if "MAX_TEXT" in str(error) or "Too much memory" in str(error):
            raise
        return False
    return True
