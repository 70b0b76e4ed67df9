"""The decoder, the resize step and the model, which every engine runs unchanged."""

import enum
import os
import signal
import struct
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import zstandard

from benchmarks.clips.spec import ModelSpec, Size, Workload
from benchmarks.harness.spin import spin_until

MAGIC = b"CLIP"
# magic, frame_count, height, width, behavior, allocation_mib; a zstd stream of frames follows.
HEADER = struct.Struct("<4sIIIII")


class Behavior(enum.IntEnum):
    """What the decoder does halfway through a clip."""

    NORMAL = 0
    CRASH = 1
    HANG = 2


def decode_frames(blob: bytes | memoryview, workload: Workload) -> Iterator[np.ndarray]:
    """Yield the frames of `blob`, each at the CPU cost that `workload` specifies."""
    magic, frame_count, height, width, behavior, allocation_mib = HEADER.unpack_from(blob)
    if magic != MAGIC:
        raise ValueError(f"bad magic {magic!r}, expected {MAGIC!r}")
    frame_cost_s = workload.compute_decode_cost(height, width)
    reader = zstandard.ZstdDecompressor().stream_reader(memoryview(blob)[HEADER.size :])
    for frame_index in range(frame_count):
        deadline = time.thread_time() + frame_cost_s
        if frame_index == frame_count // 2:
            np.ones(allocation_mib << 20, np.uint8)
            if behavior == Behavior.CRASH:
                os.kill(os.getpid(), signal.SIGSEGV)
            if behavior == Behavior.HANG:
                time.sleep(3600)
        frame = np.empty((height, width, 3), np.uint8)
        remaining = memoryview(frame).cast("B")
        while remaining.nbytes:
            byte_count = reader.readinto(remaining)
            if not byte_count:
                raise ValueError(f"clip truncated at frame {frame_index} of {frame_count}")
            remaining = remaining[byte_count:]
        spin_until(deadline)
        yield frame


def resize_frame(frame: np.ndarray, size: Size) -> np.ndarray:
    """Sample rows evenly and crop columns to `size`, which is (height, width)."""
    height, width = size
    return frame[np.arange(height) * frame.shape[0] // height, :width]


def compute_embedding(frame: np.ndarray, length: int) -> np.ndarray:
    """Return a vector that depends on every byte of `frame`."""
    checksum = zlib.crc32(np.ascontiguousarray(frame))
    return np.random.default_rng(checksum).random(length, np.float32)


class CpuMeter:
    """Adds up the CPU time and the rows of one stage in one process, in a file."""

    _FLUSH_INTERVAL_S = 0.02

    def __init__(self, stage_name: str, run_directory: Path) -> None:
        self._prefix = run_directory / stage_name
        self._fd: int | None = None
        self._cpu_s = self._flushed_s = 0.0
        self._row_count = 0

    def record_rows(self, row_count: int, start_thread_time: float) -> None:
        self._cpu_s += time.thread_time() - start_thread_time
        self._row_count += row_count
        if self._fd is None:
            self._fd = os.open(f"{self._prefix}-{os.getpid()}.cpu", os.O_WRONLY | os.O_CREAT, 0o600)
        if self._cpu_s > self._flushed_s + self._FLUSH_INTERVAL_S:
            self._flushed_s = self._cpu_s
            os.pwrite(self._fd, struct.pack("<2d", self._cpu_s, self._row_count), 0)


class Model:
    """A fixed-throughput model that logs the start, end and row count of each call."""

    def __init__(self, spec: ModelSpec, embedding_length: int, run_directory: Path) -> None:
        loaded_time = time.monotonic() + spec.load_s
        self._spec = spec
        self._embedding_length = embedding_length
        self._weights = np.ones(spec.weights_mib << 20, np.uint8)
        self._cpu_meter = CpuMeter(spec.resource, run_directory)
        trace_path = run_directory / f"{spec.resource}-{os.getpid()}.trace"
        self._trace_fd = os.open(trace_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        time.sleep(max(0.0, loaded_time - time.monotonic()))

    def embed_frames(self, frames: np.ndarray) -> np.ndarray:
        start_time, start_thread_time = time.monotonic(), time.thread_time()
        cost_s = (self._spec.call_ms + self._spec.row_ms * len(frames)) / 1000
        embeddings = np.stack(
            [compute_embedding(frame, self._embedding_length) for frame in frames]
        )
        if self._spec.mode == "cpu":
            spin_until(start_thread_time + cost_s)
        else:
            time.sleep(max(0.0, start_time + cost_s - time.monotonic()))
        call_cpu_s = self._spec.call_ms / 1000 if self._spec.mode == "cpu" else 0
        self._cpu_meter.record_rows(len(frames), start_thread_time + call_cpu_s)
        os.write(self._trace_fd, f"{start_time} {time.monotonic()} {len(frames)}\n".encode())
        return embeddings
