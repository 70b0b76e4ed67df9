"""What Pillow does not check in a JPEG file, and the metadata that it fails to ignore."""

import hashlib
import io
import itertools
import re
import warnings
import zlib
from collections.abc import Iterator
from typing import Any, BinaryIO, NamedTuple

import numpy as np
import simplejpeg
from numpy.typing import NDArray
from PIL import JpegImagePlugin

from headrace.errors import MediaError
from headrace.media.rows import Size

JPEG_SIGNATURE = b"\xff\xd8\xff"

_START_MARKER, _END_MARKER = b"\xff\xd8", b"\xff\xd9"
_SEGMENT_HEADER = re.compile(rb"\xff([\xc0-\xcf\xda-\xfe])(..)", re.DOTALL)
_METADATA_TYPES = (*range(0xE0, 0xF0), 0xFE)
# The JFIF header and comments.
_PLAIN_METADATA_TYPES = (0xE0, 0xFE)
_START_OF_SCAN = b"\xda"
_SCAN_HEADER = re.compile(rb"\xff\xda\0.([\1-\4])", re.DOTALL)
_RESTART_MARKER = re.compile(rb"\xff[\xd0-\xd7]")
_PADDED_RESTART_MARKER = re.compile(rb"(?<!\xff)\xff+[\xd0-\xd7]")
# Any other marker, with its padding.
_END_OF_SCAN = re.compile(rb"(?<!\xff)\xff+[^\0\xd0-\xd7\xff]")
# Arbitrary codes without a marker.
_FILLERS = [hashlib.sha512(seed).digest().replace(b"\xff", b"") for seed in (b"0", b"1", b"2")]
# What follows a frame in an MJPEG stream over HTTP.
_MULTIPART_TRAILER = re.compile(rb"\r\n(--[ -~\r\n]*)?\Z")
_SEQUENTIAL_TYPES = (0xC0, 0xC1)
_PROGRESSIVE = 0xC2
_HUFFMAN_TABLES = 0xC4
_ZERO_RUN = bytes(32)
# libjpeg does not warn if arithmetic codes end early.
_HUFFMAN_TYPES = (*_SEQUENTIAL_TYPES, _PROGRESSIVE, 0xC3)
# The bytes that libjpeg may read beyond the last code of a scan.
_LOOKAHEAD = bytes(8)
# After these warnings, libjpeg makes up pixels. It also warns of bytes that it does not need.
_DAMAGE_WARNING = re.compile(r"premature end|bad \w+ code|instead of RST", re.IGNORECASE)
_UNUSED_BYTES_WARNING = re.compile(r"(\d+) extraneous bytes before marker 0xd9")
# Padding may precede a restart marker, a table or another scan.
_OTHER_DATA_WARNING = re.compile(r"extraneous bytes before marker 0x(?!d[0-7abd]|c4)")


class JpegHeader(NamedTuple):
    size: Size
    # As Pillow names it.
    mode: str


class JpegFile(NamedTuple):
    """The segments before the first scan, the rest of the file, and any Huffman frame type."""

    metadata: list[bytes]
    tables: bytes
    scans: bytes
    frame_type: int | None

    def open_file(self, metadata: list[bytes]) -> BinaryIO:
        return io.BytesIO(self.join_segments(metadata))

    def join_segments(self, metadata: list[bytes]) -> bytes:
        return b"".join([_START_MARKER, *metadata, self.tables, self.scans])

    def list_valid_metadata(self) -> list[bytes]:
        header = self._replace(scans=self.scans[:256])
        return [segment for segment in self.metadata if _can_parse(header.open_file([segment]))]

    def read_plain_header(self) -> JpegHeader | None:
        """Return the header of a gray or color file whose metadata cannot affect its pixels."""
        if any(segment[1] not in _PLAIN_METADATA_TYPES for segment in self.metadata):
            return None
        try:
            data = self._replace(scans=self.scans[:256]).join_segments([])
            height, width, color_space, _ = simplejpeg.decode_jpeg_header(data, strict=True)
        except (ValueError, KeyError):  # It has no name for some kinds of subsampling.
            return None
        mode = {"Gray": "L", "YCbCr": "RGB"}.get(color_space)
        return JpegHeader((height, width), mode) if mode else None

    def decode_intact_scans(self, header: JpegHeader, reduction: int) -> NDArray[np.uint8] | None:
        """Return the pixels, or None unless libjpeg has no reason for any warning.

        It makes the check of `verify_scans` in the same pass, which then would find nothing.

        Args:
            reduction: Divide the width and the height by 1, 2, 4 or 8 in the DCT domain.
        """
        is_plain = self.frame_type in (*_SEQUENTIAL_TYPES, _PROGRESSIVE) and header.mode != "CMYK"
        if not is_plain or self.scans.rfind(_END_MARKER) < 0:
            return None
        height, width = (-(-length // reduction) for length in header.size)
        limits = {"min_height": height, "min_width": width} if reduction > 1 else {}
        data, color_space = (
            self.join_segments(self.metadata),
            "GRAY" if header.mode == "L" else "RGB",
        )
        try:
            pixels: NDArray[np.uint8] = simplejpeg.decode_jpeg(
                data, color_space, **limits, strict=True
            )
        except ValueError:
            return None
        return pixels if pixels.shape[:2] == (height, width) else None

    def verify_scans(self, image: Any) -> "JpegFile":
        """Return the file with an end at which Pillow raises an error unless it has all pixels.

        Pillow hides libjpeg's warnings, so it notices missing data only without an end marker.

        Raises:
            MediaError: libjpeg warns that the scans of `image` lack blocks.
        """
        scans, end_marker, _ = self.scans.partition(_END_MARKER)
        if not end_marker and (trailer := _MULTIPART_TRAILER.search(scans, len(scans) - 1024)):
            scans = scans[: trailer.start()]
            self = self._replace(scans=scans)
        is_cmyk, terminated = image.mode == "CMYK", self._replace(scans=scans + _END_MARKER)
        if end_marker:
            terminated = self  # Metadata between two scans may contain the bytes of the marker.
        elif scans.endswith(_LOOKAHEAD):
            # The zeros of an interrupted copy to a preallocated file would decode as pixels.
            raise MediaError("the image is truncated: it ends with zeros and has no end marker")
        warning = terminated._find_warning(is_cmyk)
        if not end_marker and _OTHER_DATA_WARNING.search(warning):
            # Such as an error page after a cut, which decodes as pixels.
            raise MediaError("the image is truncated: other data replaces its end marker")
        if match := _UNUSED_BYTES_WARNING.search(warning):
            # The first warning ends the decoding, and hides that restart intervals are missing.
            # Its count can include the padding of earlier intervals.
            restart_ends = (marker.end() for marker in _RESTART_MARKER.finditer(scans))
            used_scans = scans[: max([len(scans) - int(match[1]), *restart_ends])] + _END_MARKER
            if used_scans.endswith(_ZERO_RUN + _END_MARKER) and self._decodes_zeros_as_noise():
                raise MediaError("the image is corrupt: zeros replace the end of its pixel data")
            later_warning = self._replace(scans=used_scans)._find_warning(is_cmyk)
            warning = later_warning if "instead of RST" in later_warning else warning
        if _DAMAGE_WARNING.search(warning):
            raise MediaError(f"the image is truncated or corrupt: {warning}")
        if self.frame_type is None:
            return self
        if not (end_marker or self._has_all_scans(image.layers)):  # Some cameras omit it.
            return self
        if not warning:
            return terminated
        has_one_scan = self.frame_type != _PROGRESSIVE and scans[4:5] == bytes([image.layers])
        is_last_warning = match is not None
        if end_marker and has_one_scan and (is_last_warning or not _RESTART_MARKER.search(scans)):
            return self._replace(scans=scans + _LOOKAHEAD)
        # The first code of a filler may end a last block, or skip the rest of a progressive scan.
        fillers = _FILLERS[:1] if end_marker and has_one_scan else _FILLERS
        if not is_last_warning and terminated._lacks_codes(fillers):
            raise MediaError("the image is truncated or corrupt: a scan ends before its last block")
        if not end_marker and terminated._has_unused_end():
            raise MediaError("the image is truncated: other data replaces its end marker")
        return terminated

    def _has_unused_end(self) -> bool:
        """Return whether the last restart interval or scan is complete without its last bytes."""
        start, stop = list(_find_entropy_ranges(self.scans))[-1]
        end_offset = stop - 2 * len(_LOOKAHEAD)
        if end_offset <= start or _RESTART_MARKER.search(self.scans, end_offset, stop):
            return False
        scans = self.scans[:end_offset].rstrip(b"\xff") + self.scans[stop:]
        return not self._replace(scans=scans)._lacks_codes()

    def _lacks_codes(self, fillers: list[bytes] = _FILLERS) -> bool:
        """Return whether `fillers` after each restart interval and scan change the pixels.

        libjpeg skips those that follow the last block. This needs no warning, which TurboJPEG
        gives neither after a first one nor for unusual sampling factors.
        """
        checksum = self._hash_pixels()
        return any(self._insert_filler(filler)._hash_pixels() != checksum for filler in fillers)

    def _insert_filler(self, filler: bytes) -> "JpegFile":
        parts, offset, scans = [], 0, self.scans
        for start, stop in _find_entropy_ranges(scans):
            scan, marker_count = _PADDED_RESTART_MARKER.subn(
                lambda marker: filler + marker[0], scans[start:stop]
            )
            next_marker = bytes([0xFF, 0xD0 + marker_count % 8])
            parts += [scans[offset:start], scan, filler, next_marker, filler]
            offset = stop
        return self._replace(scans=b"".join([*parts, scans[offset:]]))

    def _hash_pixels(self) -> int:
        return zlib.crc32(JpegImagePlugin.JpegImageFile(self.open_file([])).tobytes())

    def _decodes_zeros_as_noise(self) -> bool:
        """With optimized tables, a flat area is all zeros if each first AC code ends a block."""
        offset = 0
        while self.frame_type in _SEQUENTIAL_TYPES and offset < len(self.tables):
            start, marker = offset + 4, self.tables[offset + 1]
            offset += 2 + max(2, int.from_bytes(self.tables[offset + 2 : start]))
            while marker == _HUFFMAN_TABLES and start + 17 < min(offset, len(self.tables)):
                # A table has its class and id, 16 counts of codes, and their symbols.
                if self.tables[start] >> 4 and self.tables[start + 17]:
                    return True
                start += 17 + sum(self.tables[start + 1 : start + 17])
        return False

    def _has_all_scans(self, component_count: int) -> bool:
        """Return whether a scan has the last bit of each coefficient of each component."""
        coefficients: set[tuple[int, int]] = set()
        for match in _SCAN_HEADER.finditer(self.scans):
            body = self.scans[match.end() : match.end() + 2 * ord(match[1]) + 3].ljust(3, b"\1")
            first, last, bits = body[-3:] if self.frame_type == _PROGRESSIVE else (0, 63, 0)
            if not bits & 0xF:
                coefficients.update(itertools.product(body[:-3:2], range(first, last + 1)))
        return len(coefficients) >= 64 * component_count

    def _find_warning(self, is_cmyk: bool) -> str:
        data, color_space = self.join_segments([]), "CMYK" if is_cmyk else "GRAY"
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
    frame_type = next((table[1] for table in tables if table[1] in _HUFFMAN_TYPES), None)
    return JpegFile(metadata, b"".join(tables), data[match.start() :], frame_type)


def _find_entropy_ranges(scans: bytes) -> Iterator[tuple[int, int]]:
    """Yield the start and the end offset of the codes of each scan before the end marker."""
    offset = 0
    while (header := _SEGMENT_HEADER.search(scans, offset)) and (
        _END_MARKER not in scans[offset : header.start()]
    ):
        offset = header.start(2) + max(2, int.from_bytes(header[2]))
        if header[1] == _START_OF_SCAN:
            marker = _END_OF_SCAN.search(scans, offset)
            start, offset = offset, marker.start() if marker else len(scans)
            yield start, offset


def _can_parse(file: BinaryIO) -> bool:
    try:
        with warnings.catch_warnings(action="ignore"):
            JpegImagePlugin.JpegImageFile(file)
    except (OSError, SyntaxError, ValueError):
        return False
    return True
