"""The chain of blocks in a GIF file (GIF89a specification, appendix B)."""

import re
from typing import BinaryIO

from headrace.errors import MediaError
from headrace.media.integrity.elements import build_corruption_error, read_at

_EXTENSION, _IMAGE, _TRAILER = b"!,;"
# An image; a plain text, comment or application extension; or a graphic control extension.
_VALID_BLOCK = re.compile(rb",|![\x01\xfe\xff]|!\xf9\x04....\0", re.DOTALL)
_IMAGE_BOUNDARY = re.compile(rb"\0!\xf9\x04....\0,", re.DOTALL)


def check_gif(file: BinaryIO) -> None:
    """Raise `MediaError` unless valid blocks lead to the trailer and pass over no image."""
    file.seek(10)  # The flags of the screen descriptor, which has two more bytes.
    introducer = _read_byte(file, _get_palette_size(_read_byte(file)) + 2)
    while introducer in (_EXTENSION, _IMAGE):
        offset = file.tell() - 1
        # Skip an extension's label, or an image's descriptor, palette and code size.
        _read_byte(file, _get_palette_size(_read_byte(file, 8)) if introducer == _IMAGE else 0)
        sub_block_bytes = _read_byte(file)
        while sub_block_bytes:
            sub_block_bytes = _read_byte(file, sub_block_bytes)
        block = read_at(file, offset, file.tell() - offset)
        # After a damaged length, the chain usually rejoins the sub-blocks of a later image.
        if not _VALID_BLOCK.match(block) or _IMAGE_BOUNDARY.search(block):
            raise build_corruption_error(offset, "invalid block")
        introducer = _read_byte(file)
    offset = file.tell() - 1
    if introducer != _TRAILER or _IMAGE_BOUNDARY.search(file.read()):
        raise build_corruption_error(offset, "invalid block")


def _read_byte(file: BinaryIO, skipped_bytes: int = 0) -> int:
    data = file.read(skipped_bytes + 1)
    if len(data) <= skipped_bytes:
        raise MediaError(f"the file is truncated or corrupt: no trailer in {file.tell()} bytes")
    return data[-1]


def _get_palette_size(flags: int) -> int:
    return 6 << (flags & 7) if flags & 0x80 else 0
