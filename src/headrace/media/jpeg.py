"""What Pillow does not check in a JPEG file, and the metadata that it fails to ignore."""

import io
import re
import warnings
from typing import BinaryIO, NamedTuple

import simplejpeg
from PIL import JpegImagePlugin

from headrace.errors import MediaError

JPEG_SIGNATURE = b"\xff\xd8\xff"

_START_MARKER, _END_MARKER = b"\xff\xd8", b"\xff\xd9"
_SEGMENT_HEADER = re.compile(rb"\xff([\xc0-\xcf\xda-\xfe])(..)", re.DOTALL)
_METADATA_TYPES = (*range(0xE0, 0xF0), 0xFE)
_START_OF_SCAN = b"\xda"
_ZERO_TAIL = bytes(8)
# After these warnings, libjpeg makes up pixels. It also warns of bytes that it does not need.
_DAMAGE_WARNING = re.compile(r"premature end|bad \w+ code|instead of RST", re.IGNORECASE)
_UNUSED_BYTES_WARNING = re.compile(r"(\d+) extraneous bytes before marker 0xd9")


class JpegFile(NamedTuple):
    """The segments before the first scan, and the rest of the file with an end marker."""

    metadata: list[bytes]
    tables: bytes
    scans: bytes

    def open_file(self, metadata: list[bytes]) -> BinaryIO:
        return io.BytesIO(b"".join([_START_MARKER, *metadata, self.tables, self.scans]))

    def list_valid_metadata(self) -> list[bytes]:
        header = self._replace(scans=self.scans[:256])
        return [segment for segment in self.metadata if _can_parse(header.open_file([segment]))]

    def check_pixel_data(self, is_cmyk: bool) -> None:
        """Raise `MediaError` unless the scans have all blocks. Pillow hides libjpeg's warnings."""
        warning = self._find_warning(is_cmyk)
        if match := _UNUSED_BYTES_WARNING.search(warning):
            # The first warning ends the decoding, and hides that restart intervals are missing.
            scans = self.scans[: self.scans.index(_END_MARKER) - int(match[1])] + _END_MARKER
            warning = self._replace(scans=scans)._find_warning(is_cmyk)
        if _DAMAGE_WARNING.search(warning):
            raise MediaError(f"the image is truncated or corrupt: {warning}")

    def _find_warning(self, is_cmyk: bool) -> str:
        data, color_space = self.open_file([]).read(), "CMYK" if is_cmyk else "GRAY"
        try:
            simplejpeg.decode_jpeg(data, color_space, min_height=1, min_width=1, strict=True)
        except ValueError as error:
            return str(error)
        return ""


def split_jpeg(data: bytes) -> JpegFile:
    """Divide a JPEG file. Bytes between its segments are skipped, as by libjpeg."""
    metadata, tables, offset = list[bytes](), list[bytes](), len(_START_MARKER)
    while (match := _SEGMENT_HEADER.search(data, offset)) and match[1] != _START_OF_SCAN:
        offset = match.start(2) + max(2, int.from_bytes(match[2]))
        segments = metadata if ord(match[1]) in _METADATA_TYPES else tables
        segments.append(data[match.start() : offset])
    if match is None:
        raise MediaError("the image is truncated or corrupt: it has no pixel data")
    scans = data[match.start() :]
    if _END_MARKER not in scans:
        # The zeros of an interrupted copy to a preallocated file would decode as pixels.
        if scans.endswith(_ZERO_TAIL):
            raise MediaError("the image is truncated: it ends with zeros and has no end marker")
        scans += _END_MARKER  # Some cameras omit it.
    return JpegFile(metadata, b"".join(tables), scans)


def _can_parse(file: BinaryIO) -> bool:
    try:
        with warnings.catch_warnings(action="ignore"):
            JpegImagePlugin.JpegImageFile(file)
    except (OSError, SyntaxError, ValueError):
        return False
    return True
