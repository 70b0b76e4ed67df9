"""Seeded inputs and their expected outcomes, computed without the engine or the stages."""

import hashlib
import json
import random
import zlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from benchmarks.promise_check import stages

# The stage that the error entry of each invalid kind must name.
ERROR_STAGES = {
    "missing": "fetch",
    "corrupt": "decode",
    "truncated": "decode",
    "oversized": "decode",
    "crashing": "decode",
    "hanging": "decode",
    "model_error": "embed",
}
_RARE_KINDS = ("oversized", "crashing", "hanging", "large_heap", "large_frames", "long")
_COMMON_KIND_COUNTS = {
    "normal": 280,
    "empty": 8,
    "filtered": 4,
    "missing": 2,
    "corrupt": 2,
    "truncated": 2,
    "model_error": 1,
}
_INPUTS_PER_RARE_INPUT = 800
_ONE_ROW_INPUTS_PER_RARE_INPUT = 25_000


@dataclass(frozen=True)
class Clip:
    """An object that inputs refer to. A frame is `stride` times as large as a resized frame."""

    name: str
    kind: str
    frame_count: int
    stride: int
    padding: bytes

    @cached_property
    def content(self) -> bytes:
        header = json.dumps([self.kind, self.frame_count, self.stride])
        return header.encode() + b"\n" + self.padding

    @cached_property
    def checksum(self) -> int:
        return zlib.crc32(self.content)

    @property
    def is_valid(self) -> bool:
        return self.kind not in ERROR_STAGES

    def compute_embeddings(
        self, input_index: int, model_version: int, is_ordered: bool
    ) -> np.ndarray:
        """Return the expected rows from the closed forms of the model's two sums."""
        has_rows = self.is_valid and self.kind != "filtered"
        frame_indexes = np.arange(self.frame_count if has_rows else 0)
        length = stages.RESIZED_LENGTH
        index_sum = length * (length - 1) // 2
        square_sum = length * (length - 1) * (2 * length - 1) // 6
        factors = [self.stride * index_sum + length, self.stride * square_sum + index_sum]
        keys = stages.compute_frame_key(self.checksum, input_index, frame_indexes)
        embeddings = np.outer(keys, factors) + model_version
        if is_ordered:
            return compute_window_hashes(embeddings + np.outer(frame_indexes, [length, index_sum]))
        return embeddings


def compute_window_hashes(embeddings: np.ndarray) -> np.ndarray:
    hashes = [np.zeros(2, np.int64)]
    for start in range(0, len(embeddings), stages.WINDOW_STRIDE):
        terms = np.vstack([hashes[-1], embeddings[start : start + stages.WINDOW_SIZE]])
        powers = stages.HASH_BASE ** np.arange(len(terms))[::-1]
        hashes.append(powers @ (terms % stages.HASH_MODULUS) % stages.HASH_MODULUS)
    return np.array(hashes)[1:]


def compute_digest(row_indexes: np.ndarray, embeddings: np.ndarray) -> str:
    rows = np.column_stack([row_indexes, embeddings]).astype(np.int64)
    return hashlib.blake2b(rows.tobytes(), digest_size=8).hexdigest()


def generate_inputs(seed: int, input_count: int, workload: str) -> list[Clip]:
    """Return the clip of each input. An input's id is its index.

    If `workload` is "one-row", only the kinds "long" and "large_frames" have several frames.
    """
    is_one_row = workload == "one-row"
    generator = random.Random(seed)

    def generate_clip(kind: str, number: int) -> Clip:
        frame_count = min(1 + int(generator.lognormvariate(3, 1)), 600)
        stride = generator.choice([1, 2, 4, 8, 32])
        overrides = {"empty": (0, 1), "long": (2000, 64), "large_frames": (12, 3072)}
        frame_count, stride = overrides.get(kind, (1, 1) if is_one_row else (frame_count, stride))
        padding = generator.randbytes(generator.randrange(8000 if is_one_row else 100_000))
        return Clip(f"{kind}-{number}", kind, frame_count, stride, padding)

    clips = [
        generate_clip(kind, number)
        for kind, count in _COMMON_KIND_COUNTS.items()
        for number in range(count)
    ]
    inputs = generator.choices(clips, k=input_count)
    rare_clips = [generate_clip(kind, 0) for kind in _RARE_KINDS]
    rare_interval = _ONE_ROW_INPUTS_PER_RARE_INPUT if is_one_row else _INPUTS_PER_RARE_INPUT
    rare_clips *= max(1, input_count // rare_interval)
    indexes = generator.sample(range(input_count), len(rare_clips))
    for index, clip in zip(indexes, rare_clips, strict=True):
        inputs[index] = clip
    return inputs
