"""Synthetic clips and a fixed-throughput model, for the demo, tests and benchmarks.

The bytes of a frame are one pseudo-random pattern, repeated. A blob stores each frame's pattern
once, so the expansion is exact at any frame size. Everything derives from a seed and the input id:
a worker can generate a clip, and the output can be verified, without storing the clip.

Blob format, little-endian: magic, version, frame count, height, width and pattern length; then,
for each frame, the pattern and the CRC-32 of the header and all patterns so far.
"""

import hashlib
import math
import random
import struct
import time
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import BinaryIO, Literal

import numpy as np
from numpy.typing import NDArray

from headrace.errors import ConfigurationError, MediaError
from headrace.media.rows import Row, Size, extract_file

MAX_EXPANSION = 500
MODEL_INPUT_SIZE = (64, 64)
EMBEDDING_LENGTH = 64

_MAGIC = b"HRSC"
_FORMAT_VERSION = 1
_HEADER = struct.Struct("<4sIIIII")
_CHECKSUM = struct.Struct("<I")


@dataclass(frozen=True, kw_only=True)
class Clip:
    """The parameters that determine every byte of a clip."""

    seed: int
    frame_count: int
    frame_size: Size
    # Decoded bytes per blob byte, not counting the header and the checksums.
    expansion: float

    def __post_init__(self) -> None:
        if not 1 <= self.expansion <= MAX_EXPANSION:
            raise ConfigurationError(
                f"expansion must be between 1 and {MAX_EXPANSION}, not {self.expansion}"
            )

    @property
    def decoded_bytes(self) -> int:
        """The size of all frames together."""
        return self.frame_count * math.prod(self.frame_size) * 3

    def encode(self) -> bytes:
        """Return the blob that `decode` reads."""
        height, width = self.frame_size
        pattern_bytes = math.ceil(height * width * 3 / self.expansion)
        parts = [
            _HEADER.pack(_MAGIC, _FORMAT_VERSION, self.frame_count, height, width, pattern_bytes)
        ]
        checksum = zlib.crc32(parts[0])
        # Unlike the methods of `Generator`, the raw stream is the same in every numpy version.
        bit_generator = np.random.PCG64(self.seed)
        for _ in range(self.frame_count):
            pattern = bit_generator.random_raw(pattern_bytes // 8 + 1).tobytes()[:pattern_bytes]
            checksum = zlib.crc32(pattern, checksum)
            parts += (pattern, _CHECKSUM.pack(checksum))
        return b"".join(parts)

    def compute_expected_embeddings(
        self, size: Size = MODEL_INPUT_SIZE, length: int = EMBEDDING_LENGTH
    ) -> NDArray[np.float32]:
        """Return what `decode`, `resize` and `Model` produce, computed in a serial loop."""
        embeddings = np.empty((self.frame_count, length), np.float32)
        for index, row in enumerate(decode({"data": self.encode()})):
            embeddings[index] = compute_embeddings(resize(row, size)["frame"][None], length)[0]
        return embeddings


@dataclass(frozen=True, kw_only=True)
class ClipGenerator:
    """A collection with one clip for every id. As a `map` stage, it replaces `fetch`.

    The frame count and the expansion are log-uniform within their inclusive ranges, so a few clips
    are much heavier than the rest.
    """

    seed: int = 0
    frame_size: Size = (360, 640)
    frame_count_range: tuple[int, int] = (8, 256)
    expansion_range: tuple[float, float] = (1, MAX_EXPANSION)
    # A clip with a low expansion gets fewer frames (at least one) to stay within this size.
    max_blob_bytes: int = 5_000_000

    def describe_clip(self, input_id: str) -> Clip:
        """Return the parameters of the clip `input_id`."""
        generator = random.Random(f"{self.seed}/{input_id}")
        expansion = _draw_log_uniform(generator, *self.expansion_range)
        frame_count = round(_draw_log_uniform(generator, *self.frame_count_range))
        max_frame_count = int(self.max_blob_bytes * expansion / (math.prod(self.frame_size) * 3))
        return Clip(
            seed=generator.getrandbits(64),
            frame_count=min(frame_count, max(1, max_frame_count)),
            frame_size=self.frame_size,
            expansion=expansion,
        )

    def __call__(self, row: Row) -> Row:
        return {**row, "data": self.describe_clip(row["input_id"]).encode()}


def decode(row: Row) -> Iterator[Row]:
    """Yield "frame" and "frame_index" for each frame of the blob in "data". A `flat_map` stage."""
    file, columns = extract_file(row)
    header = _read_exactly(file, _HEADER.size)
    magic, version, frame_count, height, width, pattern_bytes = _HEADER.unpack(header)
    frame_bytes = height * width * 3
    is_size_valid = 0 < pattern_bytes <= frame_bytes <= pattern_bytes * MAX_EXPANSION
    if (magic, version) != (_MAGIC, _FORMAT_VERSION) or not is_size_valid:
        raise MediaError(f"the data is not a synthetic clip of format version {_FORMAT_VERSION}")
    checksum = zlib.crc32(header)
    for frame_index in range(frame_count):
        pattern = _read_exactly(file, pattern_bytes)
        checksum = zlib.crc32(pattern, checksum)
        if _read_exactly(file, _CHECKSUM.size) != _CHECKSUM.pack(checksum):
            raise MediaError(f"the clip is corrupt: frame {frame_index} has a wrong checksum")
        pixels = np.tile(np.frombuffer(pattern, np.uint8), math.ceil(frame_bytes / pattern_bytes))
        frame = pixels[:frame_bytes].reshape(height, width, 3)
        yield {**columns, "frame": frame, "frame_index": frame_index}


def resize(row: Row, size: Size = MODEL_INPUT_SIZE) -> Row:
    """Scale "frame" to `size` by nearest-neighbor sampling. A `map` stage."""
    height, width, channel_count = row["frame"].shape
    row_offsets = np.arange(size[0]) * height // size[0] * width
    pixel_indices = row_offsets[:, None] + np.arange(size[1]) * width // size[1]
    return {**row, "frame": row["frame"].reshape(-1, channel_count).take(pixel_indices, axis=0)}


class Model:
    """A `map_batches` stage that replaces "frame" with "embedding" at a fixed rate.

    Args:
        frames_per_s: The throughput of one executor, not counting `call_overhead_s`.
        mode: "cpu" consumes that time as CPU time, so it slows down without a core of its own.
            "sleep" leaves the core free, as a model on an accelerator does.
        load_s: The time that construction takes.
        call_overhead_s: The additional time of each call.
        length: The number of float32 values in an embedding.
    """

    def __init__(
        self,
        frames_per_s: float = 1000.0,
        *,
        mode: Literal["cpu", "sleep"] = "cpu",
        load_s: float = 0.0,
        call_overhead_s: float = 0.0,
        length: int = EMBEDDING_LENGTH,
    ) -> None:
        if mode not in ("cpu", "sleep"):
            raise ConfigurationError(f"mode must be 'cpu' or 'sleep', not {mode!r}")
        self._frames_per_s = frames_per_s
        self._mode = mode
        self._call_overhead_s = call_overhead_s
        self._length = length
        time.sleep(load_s)

    def __call__(self, batch: Row) -> Row:
        columns = dict(batch)
        frames = columns.pop("frame")
        clock = time.thread_time if self._mode == "cpu" else time.monotonic
        deadline_s = clock() + self._call_overhead_s + len(frames) / self._frames_per_s
        columns["embedding"] = compute_embeddings(frames, self._length)
        while (remaining_s := deadline_s - clock()) > 0:
            if self._mode == "sleep":
                time.sleep(remaining_s)
            else:
                # Hashing more than 2047 bytes releases the GIL, as a native model does.
                hashlib.sha256(bytes(16384))
        return columns


def compute_embeddings(frames: NDArray[np.uint8], length: int) -> NDArray[np.float32]:
    """Sum each frame in `length` slices. Integer sums are identical in any batch, on any CPU."""
    pixels = frames.reshape(len(frames), -1)
    offsets = np.arange(length) * pixels.shape[1] // length
    embeddings = np.empty((len(frames), length), np.float32)
    # `reduceat` converts all of its input to uint32 first, so it gets one frame at a time.
    for index, frame in enumerate(pixels):
        embeddings[index] = np.add.reduceat(frame, offsets, dtype=np.uint32)
    return embeddings


def _draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return min(maximum, minimum * math.pow(maximum / minimum, generator.random()))


def _read_exactly(file: BinaryIO, size_bytes: int) -> bytes:
    data = file.read(size_bytes)
    if len(data) < size_bytes:
        raise MediaError(f"the clip is truncated: it ends after {file.tell()} bytes")
    return data
