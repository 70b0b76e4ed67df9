"""A model that sleeps like an accelerator. This imports no engine."""

import time
import zlib

import numpy as np

EMBEDDING_LENGTH = 768


def compute_embeddings(checksums: list[int]) -> np.ndarray:
    generators = map(np.random.default_rng, checksums)
    return np.stack([rng.random(EMBEDDING_LENGTH, np.float32) for rng in generators])


def embed_frames(frames: np.ndarray, row_s: float) -> np.ndarray:
    end_time = time.monotonic() + row_s * len(frames)
    embeddings = compute_embeddings(list(map(zlib.crc32, frames)))
    time.sleep(max(0.0, end_time - time.monotonic()))
    return embeddings
