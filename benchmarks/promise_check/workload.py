"""Seeded inputs and their expected outcomes, computed without the engine or the stages."""

import json
import os
import random
import zlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from benchmarks.promise_check.stages import RESIZED_LENGTH, compute_frame_key

WORKLOADS = ("clips", "one-row", "large-batches")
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
DUPLICATE_COUNT = 7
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
    def expected_row_count(self) -> int:
        return 0 if self.kind in (*ERROR_STAGES, "filtered") else self.frame_count

    def compute_embeddings(self, input_index: int, row_indexes: np.ndarray) -> np.ndarray:
        """Return the expected embeddings from the closed forms of the model's two sums."""
        length = RESIZED_LENGTH
        index_sum = length * (length - 1) // 2
        square_sum = length * (length - 1) * (2 * length - 1) // 6
        factors = [self.stride * index_sum + length, self.stride * square_sum + index_sum]
        return np.outer(compute_frame_key(self.checksum, input_index, row_indexes), factors)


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


def write_inputs(root_uri: str, inputs: list[Clip]) -> None:
    """Write the clips, and a manifest whose last `DUPLICATE_COUNT` rows repeat earlier rows."""
    if root_uri.startswith("s3://"):
        file_system = pyarrow.fs.S3FileSystem(
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            access_key=os.environ["AWS_ACCESS_KEY_ID"],
            secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
            region=os.environ["AWS_REGION"],
            allow_bucket_creation=True,
        )
    else:
        file_system = pyarrow.fs.LocalFileSystem()
    root_path = root_uri.removeprefix("s3://")
    file_system.create_dir(f"{root_path}/clips")
    for clip in set(inputs):
        if clip.kind != "missing":
            with file_system.open_output_stream(f"{root_path}/clips/{clip.name}") as stream:
                stream.write(clip.content)
    rows = [
        {"id": str(index), "uri": f"{root_uri}/clips/{clip.name}"}
        for index, clip in enumerate(inputs)
    ]
    manifest = pa.Table.from_pylist(rows + rows[:DUPLICATE_COUNT])
    pq.write_table(manifest, f"{root_path}/manifest.parquet", filesystem=file_system)
