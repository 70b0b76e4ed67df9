"""Whether a recording stops within its last picture, in a format without packet lengths.

Neither codec needs its reference pictures to parse a slice, so a new decoder can test the packet.
"""

import operator
import random
import re
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import av
import av.logging

from headrace.media.container.streams import MAX_FRAME_PIXELS, OpenStream
from headrace.media.validation.bitstream import HeaderParser, PacketHeaders
from headrace.media.validation.trailers import build_packet

UNFRAMED_FORMATS = ("hevc", "mpeg", "mpegts", "mpegvideo")

_START_CODE = b"\0\0\1"
# A new decoder skips leading pictures. Their slices have the syntax of trailing ones.
_RASL_HEADER, _TRAILING_HEADER = re.compile(rb"\0\0\x01[\x10\x12]"), _START_CODE + b"\2"
# The start of the next unit, which the parser leaves in the packet until it has a slice's flag.
_PARTIAL_HEADER = re.compile(rb"\0\0\x01.{0,2}\Z", re.DOTALL)
_MAX_SEQUENCE_SET_COUNT = 32
_SUFFIXES = [random.Random(seed).randbytes(4096).replace(b"\0", b"\1") for seed in range(3)]


def find_partial_packet(
    source: OpenStream,
    packets: Iterator["av.Packet[Any]"],
    on_partial: Callable[["av.Packet[Any]"], None],
) -> Iterator["av.Packet[Any]"]:
    """Yield `packets` of HEVC, MPEG-1 or MPEG-2. A partial last one first goes to `on_partial`."""
    decoder = source.stream.cctx
    tester = _HevcTester(decoder) if decoder.name == "hevc" else _Mpeg2Tester(decoder)
    if (packet := next(packets, None)) is None:
        return
    for next_packet in packets:
        tester.add_packet(packet)
        yield packet
        packet = next_packet
    with av.logging.Capture():
        if tester.is_partial(bytes(packet)):
            on_partial(packet)
    yield packet


class _HevcTester:
    """A slice has no length, but a whole one gives the same pixels whatever bytes follow it."""

    def __init__(self, decoder: Any) -> None:
        self._parser = HeaderParser(decoder)
        # In the order of their last occurrence.
        self._sequence_sets: list[bytes] = []
        self._picture_sets: dict[int, bytes] = {}
        self._add_headers(self._parser.parse_record())

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        self._add_headers(self._parser.parse_headers(memoryview(packet)))

    def is_partial(self, data: bytes) -> bool:
        units = (*self._sequence_sets, *self._picture_sets.values())
        data = _RASL_HEADER.sub(_TRAILING_HEADER, _PARTIAL_HEADER.sub(b"", data)).rstrip(b"\0")
        data = b"".join(_START_CODE + unit for unit in units) + data
        if _lacks_slice(data):
            return True
        checksums = _compute_checksums(data)
        return any(_compute_checksums(data + suffix) != checksums for suffix in _SUFFIXES)

    def _add_headers(self, headers: PacketHeaders) -> None:
        if units := headers.sequence_parameters:
            earlier_units = [unit for unit in self._sequence_sets if unit not in units]
            self._sequence_sets = earlier_units[-_MAX_SEQUENCE_SET_COUNT:] + units
        self._picture_sets |= headers.picture_parameters


class _Mpeg2Tester:
    """The decoder rejects a partial picture. The last keyframe stands for its references."""

    def __init__(self, decoder: Any) -> None:
        self._decoder = _create_decoder(decoder.name, err_detect="explode")
        self._decoder.extradata = decoder.extradata
        self._keyframe: av.Packet[Any] | None = None

    def add_packet(self, packet: "av.Packet[Any]") -> None:
        self._keyframe = packet if packet.is_keyframe else self._keyframe

    def is_partial(self, data: bytes) -> bool:
        keyframe = self._keyframe
        return keyframe is not None and self._accepts(bytes(keyframe)) and not self._accepts(data)

    def _accepts(self, data: bytes) -> bool:
        try:
            self._decoder.decode(build_packet(data))
        except av.FFmpegError:
            return False
        return True


def _lacks_slice(data: bytes) -> bool:
    """Return whether the last sample of an HEVC picture keeps the content of its buffer.

    A new decoder's buffers are zero. In the second pass, each is marked or was a gray reference.
    """
    decoder = _create_hevc_decoder()
    first_values = _mark_last_samples(_decode_alone(decoder, data))
    if all(first_values):
        return False
    decoder.flush_buffers()
    return any(map(operator.lt, first_values, _mark_last_samples(_decode_alone(decoder, data))))


def _mark_last_samples(frames: list[Any]) -> list[int]:
    """Overwrite the last luma sample of each frame, and return the previous values."""
    values = []
    for frame in frames:
        plane, sample_bytes = frame.planes[0], (frame.format.components[0].bits + 7) // 8
        end = (plane.height - 1) * plane.line_size + plane.width * sample_bytes
        sample = memoryview(plane)[end - sample_bytes : end]
        values.append(int.from_bytes(sample))
        sample[:] = b"\1" * sample_bytes
    return values


def _compute_checksums(data: bytes) -> list[int]:
    frames = _decode_alone(_create_hevc_decoder(), data)
    return [zlib.crc32(plane) for frame in frames for plane in frame.planes]


def _decode_alone(decoder: Any, data: bytes) -> list[Any]:
    try:
        return [*decoder.decode(build_packet(data)), *decoder.decode(None)]
    except av.FFmpegError:
        return []


def _create_hevc_decoder() -> Any:
    return _create_decoder("hevc", flags="output_corrupt", skip_loop_filter="all")


def _create_decoder(codec_name: str, **options: str) -> Any:
    decoder = av.CodecContext.create(codec_name, "r")
    decoder.thread_count, decoder.options = 1, {"max_pixels": str(MAX_FRAME_PIXELS), **options}
    return decoder
