"""The same job in a tuned process pool."""

import ctypes
import functools
import itertools
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.peers.job import PeerJob
from benchmarks.video.models import MODELS
from benchmarks.video.readers import READERS, Sampling

# Larger batches leave the CPU's cache and are slower.
_BATCH_ROWS = 8
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


@dataclass(frozen=True)
class ReferenceJob(PeerJob):
    reader: str = "pyav"
    model: str = "trivial"
    sampling: Sampling = Sampling()  # noqa: RUF009

    def list_paths(self) -> list[Path]:
        """Return the inputs, the largest first."""
        return sorted(self.input_path.iterdir(), key=lambda path: -path.stat().st_size)

    def embed_file(self, path: Path | str) -> pa.Table:
        frames = READERS[self.reader](Path(path), self.sampling)
        indices, embeddings = [], []
        while batch := list(itertools.islice(frames, _BATCH_ROWS)):
            indices += (index for index, _ in batch)
            embeddings += list(_load_model(self.model)(np.stack([frame for _, frame in batch])))
        uris = [str(path)] * len(indices)
        return pa.table({"uri": uris, "frame_index": indices, "embedding": embeddings})


def run_pool(job: ReferenceJob) -> None:
    """Give each core one process, with a decoder and a model of one thread."""
    job.output_directory.mkdir()
    with job.record_wall_time():
        with ProcessPoolExecutor(job.cpu_count, initializer=tune_process) as pool:
            table = pa.concat_tables(pool.map(job.embed_file, job.list_paths()))
        pq.write_table(table, job.output_directory / "rows.parquet")


def tune_process() -> None:
    os.environ["OMP_NUM_THREADS"] = "1"
    # glibc then reuses the buffers of frames and activations instead of mapping new ones.
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 256 << 20)


@functools.cache
def _load_model(name: str):
    return MODELS[name]()
