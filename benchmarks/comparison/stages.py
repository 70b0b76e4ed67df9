"""The job, the model, and the peers' readers and decoders. This imports no engine."""

import functools
import io
import os
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.peers.job import PeerJob
from benchmarks.video.readers import FRAME_SIZE, Sampling, read_with_pyav

EMBEDDING_LENGTH = 768
SAMPLE_RATE, WINDOW_S = 16_000, 10
_CALL_S, _ROW_S = 0.002, 50e-6
_TAR_BLOCK_BYTES = 512

# The id of each row, and their values.
Batch = tuple[list[str], np.ndarray]


@dataclass(frozen=True)
class MediaWorkload:
    """`task_inputs` and `batch_rows` are the peers' tuning."""

    kind: str
    data_name: str
    inputs_per_core: float
    task_inputs: int
    batch_rows: int
    fps: int | None = None
    is_remote: bool = True


@dataclass(frozen=True, kw_only=True)
class ComparisonJob(PeerJob):
    media: MediaWorkload
    uris: list[str] = field(repr=False)
    # A peer then has Headrace's default output, instead of the fastest usual recipe.
    is_exact: bool = False

    def split_tasks(self) -> list[list[str]]:
        step = self.media.task_inputs
        return [self.uris[start : start + step] for start in range(0, len(self.uris), step)]

    def decode_file(self, data: bytes) -> np.ndarray:
        """Return the rows of one input."""
        if self.media.kind == "video":
            frames = read_with_pyav(io.BytesIO(data), Sampling(self.media.fps))
            return np.stack([frame for _, frame in frames])
        if self.media.kind == "audio":
            samples = _decode_with_pyav(data) if self.is_exact else _decode_with_soundfile(data)
            return samples[None, : WINDOW_S * SAMPLE_RATE]
        is_large = self.media.data_name == "photos"
        pixels = _decode_with_pillow(data) if self.is_exact else _decode_with_opencv(data, is_large)
        return pixels[None]

    def iterate_batches(self, uris: Iterable[str]) -> Iterator[Batch]:
        """Yield at least `batch_rows` rows at a time."""
        ids, parts = [], []
        for input_id, data in (item for uri in uris for item in read_inputs(uri)):
            parts.append(self.decode_file(data))
            ids += [input_id] * len(parts[-1])
            if len(ids) >= self.media.batch_rows:
                yield ids, join_rows(parts)
                ids, parts = [], []
        if ids:
            yield ids, join_rows(parts)


class SleepingModel:
    """Sleeps like an accelerator, and returns samples of its input plus incompressible noise."""

    def __init__(self) -> None:
        self._noise = np.random.default_rng(0).random((8192, EMBEDDING_LENGTH), np.float32) - 0.5

    def embed_rows(self, values: np.ndarray) -> np.ndarray:
        end_time = time.monotonic() + _CALL_S + _ROW_S * len(values)
        is_image = values.ndim == 4
        samples = values[:, ::14, ::14] if is_image else np.abs(values[:, :EMBEDDING_LENGTH]) * 255
        start = int(end_time * 1e6)
        embeddings = self._noise[np.arange(start, start + len(values)) % len(self._noise)]
        embeddings += samples.reshape(len(values), -1)
        time.sleep(max(0, end_time - time.monotonic()))
        return embeddings


def join_rows(parts: list[np.ndarray]) -> np.ndarray:
    return np.concatenate(parts) if len(parts) > 1 else parts[0]


def read_inputs(uri: str) -> Iterator[tuple[str, bytes]]:
    """Yield the id and the bytes of an object, or of each JPEG member of a tar shard."""
    if uri.startswith("s3://"):
        bucket, key = uri.removeprefix("s3://").split("/", 1)
        data = open_bucket(bucket, os.getpid()).get(key).bytes().to_bytes()
    else:
        data = Path(uri).read_bytes()
    if not uri.endswith(".tar"):
        yield uri, data
        return
    # This is several times as fast as `tarfile`.
    offset = 0
    while data[offset]:
        name, size_bytes = (
            data[offset : offset + 100].rstrip(b"\0"),
            data[offset + 124 : offset + 135],
        )
        start = offset + _TAR_BLOCK_BYTES
        stop = start + int(size_bytes, 8)
        if name.endswith(b".jpg"):
            yield name.decode(), data[start:stop]
        offset = stop + -stop % _TAR_BLOCK_BYTES


@functools.cache
def open_bucket(name: str, pid: int) -> Any:
    """A forked process has another `pid`, and so gets a client of its own."""
    from obstore.store import S3Store

    return S3Store(name, endpoint=os.environ["AWS_ENDPOINT_URL"])


def _decode_with_pillow(data: bytes) -> np.ndarray:
    from PIL import Image

    return np.asarray(Image.open(io.BytesIO(data)).resize(FRAME_SIZE, Image.Resampling.BILINEAR))


def _decode_with_opencv(data: bytes, is_large: bool) -> np.ndarray:
    """Reduce a large image in the DCT domain, and scale without antialiasing."""
    import cv2

    cv2.setNumThreads(0)
    flags = cv2.IMREAD_REDUCED_COLOR_8 if is_large else cv2.IMREAD_COLOR
    pixels = cv2.resize(cv2.imdecode(np.frombuffer(data, np.uint8), flags), FRAME_SIZE)
    return cv2.cvtColor(pixels, cv2.COLOR_BGR2RGB)


def _decode_with_pyav(data: bytes) -> np.ndarray:
    import av

    options = {"rematrix_maxval": "1"}
    resampler = av.AudioResampler("flt", "mono", SAMPLE_RATE, options=options, threads=1)
    with av.open(io.BytesIO(data)) as container:
        container.streams.audio[0].cctx.thread_count = 1
        frames = [item for frame in container.decode(audio=0) for item in resampler.resample(frame)]
    return np.concatenate([frame.to_ndarray()[0] for frame in frames + resampler.resample(None)])


def _decode_with_soundfile(data: bytes) -> np.ndarray:
    import soundfile
    import soxr

    samples, sample_rate = soundfile.read(io.BytesIO(data), dtype="float32")
    mono = (samples[:, 0] + samples[:, 1]) * np.float32(0.5)
    return soxr.resample(mono, sample_rate, SAMPLE_RATE)
