"""Generates a workload's clips, its manifest and the expected results."""

import io
import os
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

from benchmarks.clips.spec import ClipGroup, Workload
from benchmarks.clips.stages import HEADER, MAGIC, Behavior, compute_embedding, resize_frame


class Clip(NamedTuple):
    """A file, and what processing it must produce."""

    relative_path: str
    size_bytes: int
    # An invalid clip must have an error entry, and a valid one must have output.
    is_valid: bool
    frame_count: int
    decode_s: float
    # The sum of `compute_row_digest` over its rows.
    digest: int


class ClipShape(NamedTuple):
    height: int
    width: int
    # The incompressible part of each frame.
    random_bytes: int
    frame_count: int


@dataclass(frozen=True)
class Dataset:
    workload: Workload
    directory: Path
    # By input id, in manifest order.
    clips: dict[str, Clip]

    @property
    def manifest_path(self) -> Path:
        return self.directory / "manifest.parquet"

    @property
    def frame_count(self) -> int:
        return sum(clip.frame_count for clip in self.clips.values() if clip.is_valid)

    def encode_manifest(self, root_uri: str) -> bytes:
        """Return the Parquet manifest of a copy of the clips under `root_uri`."""
        uris = [f"{root_uri}/{clip.relative_path}" for clip in self.clips.values()]
        buffer = io.BytesIO()
        pq.write_table(pa.table({"id": list(self.clips), "uri": uris}), buffer)
        return buffer.getvalue()


def compute_row_digest(embedding: np.ndarray, frame_index: int) -> int:
    return zlib.crc32(embedding, frame_index)


def list_clip_groups(workload: Workload, seed: int) -> list[ClipGroup]:
    """Return the group of each file, in manifest order."""
    groups = [group for group in workload.clip_groups for _ in range(group.count)]
    if workload.is_shuffled:
        np.random.default_rng(seed).shuffle(groups)
    return groups


def draw_clip_shape(
    seed: int, index: int, group: ClipGroup
) -> tuple[np.random.Generator, ClipShape]:
    """Return the generator of the clip's content, and its shape."""
    rng = np.random.default_rng([seed, index])
    height, width = group.resolutions[rng.integers(len(group.resolutions))]
    random_bytes = max(8, int(height * width * 3 / _sample_log_uniform(rng, group.expansion)))
    frame_count = max(1, round(_sample_log_uniform(rng, group.compressed_bytes) / random_bytes))
    return rng, ClipShape(height, width, random_bytes, frame_count)


def generate_dataset(workload: Workload, seed: int, directory: Path) -> Dataset:
    groups = list_clip_groups(workload, seed)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        generate = partial(_generate_clip, workload, seed, directory)
        chunk_size = max(1, len(groups) // 1000)
        clips = list(pool.map(generate, range(len(groups)), groups, chunksize=chunk_size))
    clips *= workload.ids_per_file
    clips_by_id = {f"clip-{index:08d}": clip for index, clip in enumerate(clips)}
    dataset = Dataset(workload, directory, clips_by_id)
    dataset.manifest_path.write_bytes(dataset.encode_manifest(str(directory)))
    return dataset


def _generate_clip(
    workload: Workload, seed: int, directory: Path, index: int, group: ClipGroup
) -> Clip:
    rng, (height, width, random_bytes, frame_count) = draw_clip_shape(seed, index, group)
    frame = np.empty(height * width * 3, np.uint8)
    probabilities = group.fault_probabilities.items()
    fault = next((name for name, probability in probabilities if rng.random() < probability), "")
    behavior = Behavior.__members__.get(fault.upper(), Behavior.NORMAL)

    stream = io.BytesIO()
    stream.write(HEADER.pack(MAGIC, frame_count, height, width, behavior, group.allocation_mib))
    digest = 0
    with zstandard.ZstdCompressor(level=1).stream_writer(stream, closefd=False) as writer:
        for frame_index in range(frame_count):
            frame[:random_bytes] = np.frombuffer(rng.bytes(random_bytes), np.uint8)
            frame[random_bytes:] = frame_index % 251
            writer.write(frame)
            resized = resize_frame(frame.reshape(height, width, 3), workload.model_input_size)
            embedding = compute_embedding(resized, workload.embedding_length)
            digest += compute_row_digest(embedding, frame_index)

    blob = stream.getvalue()
    damaged_blobs = {"truncated": blob[: len(blob) // 2], "garbage": rng.bytes(4096), "empty": b""}
    relative_path = f"{index // 1000:05d}/{index:08d}.clip"
    path = directory / relative_path
    path.parent.mkdir(parents=True, exist_ok=True)
    if fault != "missing":
        path.write_bytes(damaged_blobs.get(fault, blob))
    is_valid = not fault and not group.is_oversized
    decode_s = frame_count * workload.compute_decode_cost(height, width)
    return Clip(relative_path, len(blob), is_valid, frame_count, decode_s, digest)


def _sample_log_uniform(rng: np.random.Generator, bounds: tuple[float, float]) -> float:
    return float(np.exp(rng.uniform(*np.log(bounds))))
