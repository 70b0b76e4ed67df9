"""The jobs that the benchmark runs, and the output that each must produce."""

import math
import random
import secrets
import time
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial
from statistics import NormalDist

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from headrace.media import synthetic
from headrace.storage.store import open_store

ID_PREFIX = "clip-"
ROW_GROUP_ROWS = 1_000_000
VOLATILE_COLUMNS = ["end_s", "busy_s", "model_id"]


def encode_manifest(input_count: int, clip_count: int, seed: int) -> bytes:
    """Return a Parquet file with "id", "clip_index" and a relative "uri"."""
    sink = pa.BufferOutputStream()
    schema = pa.schema({"id": pa.string(), "uri": pa.string(), "clip_index": pa.int64()})
    with pq.ParquetWriter(sink, schema) as writer:
        for start in range(0, input_count, ROW_GROUP_ROWS):
            positions = np.arange(start, min(start + ROW_GROUP_ROWS, input_count))
            clip_indexes = compute_clip_indexes(positions, clip_count, seed)
            ids, uris = _format_names(ID_PREFIX, positions), _format_names("clips/", clip_indexes)
            writer.write_table(pa.table([ids, uris, clip_indexes], schema=schema))
    return sink.getvalue().to_pybytes()


def compute_clip_indexes(positions: np.ndarray, clip_count: int, seed: int) -> np.ndarray:
    """Hash each manifest position to one of `clip_count` clips."""
    return (hash_integers(positions + np.int64(seed)) % np.uint64(clip_count)).astype(np.int64)


def hash_integers(values: np.ndarray) -> np.ndarray:
    hashes = values.astype(np.uint64) + np.uint64(1)
    for _ in range(2):
        hashes *= np.uint64(0x9E3779B97F4A7C15)
        hashes ^= hashes >> np.uint64(32)
    return hashes


def _format_names(prefix: str, numbers: np.ndarray) -> pa.Array:
    digits = pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 10, "0")
    return pc.binary_join_element_wise(prefix, digits, "")


def spread_values(embeddings: np.ndarray) -> np.ndarray:
    """Scale each dimension, so that the values are as incompressible as a real model's."""
    return embeddings * np.sqrt(np.arange(2, 2 + embeddings.shape[1], dtype=np.float32))


def compute_checksums(embeddings: np.ndarray) -> np.ndarray:
    """Return a 64-bit hash of each row's bits."""
    multipliers = hash_integers(np.arange(embeddings.shape[1])) | np.uint64(1)
    return embeddings.view(np.uint32).astype(np.uint64) @ multipliers


class TimedModel(synthetic.Model):
    """Adds to each row its call's end time, its share of the call's duration, and `model_id`."""

    def __init__(self, **options) -> None:
        super().__init__(**options)
        self._model_id = secrets.randbits(63)

    def __call__(self, batch):
        start_s = time.time()
        embeddings = spread_values(super().__call__(batch)["embedding"])
        end_s, row_count = time.time(), len(embeddings)
        return {
            "embedding": embeddings,
            "end_s": np.full(row_count, end_s),
            "busy_s": np.full(row_count, (end_s - start_s) / row_count),
            "model_id": np.full(row_count, self._model_id),
        }


class LeakingDecoder:
    """Decodes a synthetic clip, and retains `leak_bytes` for each one."""

    def __init__(self, leak_bytes: int) -> None:
        self._leak_bytes = leak_bytes
        self._leaked = []

    def __call__(self, row):
        self._leaked.append(np.ones(self._leak_bytes, np.uint8))
        return synthetic.decode(row)


@dataclass(frozen=True, kw_only=True)
class ClipWorkload:
    """Fetch or generate, decode, resize and embed. Inputs share `clip_count` distinct clips."""

    seed: int = 0
    clip_count: int
    frame_size: tuple[int, int]
    model_input_size: tuple[int, int]
    frame_count_range: tuple[int, int]
    blob_bytes: int
    is_fetched: bool
    frames_per_s: float
    model_mode: str
    embedding_length: int = synthetic.EMBEDDING_LENGTH
    leak_bytes: int = 0

    def describe_clip(self, clip_index: int) -> synthetic.Clip:
        """All blobs have one size, so nothing predicts the log-uniform frame count."""
        generator = random.Random(f"{self.seed}/{clip_index}")
        minimum, maximum = self.frame_count_range
        frame_count = round(minimum * (maximum / minimum) ** generator.random())
        height, width = self.frame_size
        return synthetic.Clip(
            seed=generator.getrandbits(64),
            frame_count=frame_count,
            frame_size=self.frame_size,
            expansion=frame_count * height * width * 3 / self.blob_bytes,
        )

    def prepare_clips(self, root_uri: str, pool: Executor) -> list[np.ndarray]:
        """Upload the clips if the job fetches them, and return the row checksums of each."""
        prepare_clip = partial(self._prepare_clip, root_uri)
        return list(pool.map(prepare_clip, range(self.clip_count), chunksize=8))

    def add_stages(self, pipeline):
        if self.is_fetched:
            pipeline = pipeline.fetch()
        else:
            pipeline = pipeline.map(self._generate_blob, name="fetch")
        if self.leak_bytes:
            arguments = [self.leak_bytes]
            pipeline = pipeline.flat_map(
                LeakingDecoder, name="decode", fn_constructor_args=arguments
            )
        else:
            pipeline = pipeline.flat_map(synthetic.decode)
        return pipeline.map(
            partial(synthetic.resize, size=self.model_input_size), name="resize"
        ).map_batches(
            TimedModel,
            name="embed",
            resources={"model": 1},
            fn_constructor_kwargs={
                "frames_per_s": self.frames_per_s,
                "mode": self.model_mode,
                "length": self.embedding_length,
            },
        )

    def _generate_blob(self, row):
        return {"data": self.describe_clip(row["clip_index"]).encode()}

    def _prepare_clip(self, root_uri: str, clip_index: int) -> np.ndarray:
        clip = self.describe_clip(clip_index)
        if self.is_fetched:
            open_store(root_uri).put(f"clips/{clip_index:010}", clip.encode())
        embeddings = clip.compute_expected_embeddings(self.model_input_size, self.embedding_length)
        return compute_checksums(spread_values(embeddings))


@dataclass(frozen=True, kw_only=True)
class StudioWorkload(ClipWorkload):
    """Blob sizes are log-normal with a mean of `blob_bytes`, and expansions are log-uniform."""

    def describe_clip(self, clip_index: int) -> synthetic.Clip:
        # Evenly spaced quantiles give every seed the same sizes, up to 16 times the mean.
        deviation = NormalDist().inv_cdf((clip_index + 0.5) / self.clip_count)
        blob_bytes = self.blob_bytes * math.exp(deviation - 0.5)
        generator = random.Random(f"{self.seed}/{clip_index}")
        frame_bytes = 3 * math.prod(self.frame_size)
        decoded_bytes = blob_bytes * synthetic.MAX_EXPANSION ** generator.random()
        minimum, maximum = self.frame_count_range
        frame_count = min(max(round(decoded_bytes / frame_bytes), minimum), maximum)
        return synthetic.Clip(
            seed=generator.getrandbits(64),
            frame_count=frame_count,
            frame_size=self.frame_size,
            expansion=min(max(frame_count * frame_bytes / blob_bytes, 1), synthetic.MAX_EXPANSION),
        )


@dataclass(frozen=True, kw_only=True)
class TrivialWorkload:
    """One `map` that outputs one number per input, so that only the engine costs time."""

    seed: int = 0
    clip_count: int = 10**10
    frames_per_s: None = None

    def prepare_clips(self, root_uri: str, pool: Executor) -> None:
        """No clip is read: the expected output is the clip index."""

    def add_stages(self, pipeline):
        return pipeline.map(
            lambda row: {"value": row["clip_index"], "end_s": time.time()}, name="copy"
        )


WORKLOADS = {
    "trivial": TrivialWorkload(),
    "small-clips": ClipWorkload(
        clip_count=1024,
        frame_size=(90, 160),
        model_input_size=(64, 64),
        frame_count_range=(8, 256),
        blob_bytes=25_000,
        is_fetched=True,
        frames_per_s=60,
        model_mode="sleep",
    ),
    "studio": StudioWorkload(
        clip_count=1024,
        frame_size=(540, 960),
        model_input_size=(64, 64),
        frame_count_range=(1, 3000),
        blob_bytes=2_000_000,
        is_fetched=True,
        frames_per_s=165,
        model_mode="sleep",
        embedding_length=512,
    ),
    "large-clips": ClipWorkload(
        clip_count=256,
        frame_size=(720, 1280),
        model_input_size=(224, 224),
        frame_count_range=(72, 724),
        blob_bytes=5_000_000,
        is_fetched=False,
        frames_per_s=100,
        model_mode="cpu",
    ),
}
WORKLOADS["generated-clips"] = replace(WORKLOADS["small-clips"], is_fetched=False)
WORKLOADS["tiny-clips"] = replace(
    WORKLOADS["generated-clips"],
    frame_size=(18, 32),
    model_input_size=(16, 16),
    blob_bytes=2500,
    frames_per_s=7,
    embedding_length=8,
)
WORKLOADS["leaking-decoder"] = replace(WORKLOADS["small-clips"], leak_bytes=4_000_000)
