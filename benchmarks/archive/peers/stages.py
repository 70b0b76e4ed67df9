"""The peers' job, reader and decoder. This imports no engine."""

import functools
import io
import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path

import av
import numpy as np
import pyarrow as pa
import pyarrow.fs

from benchmarks.archive.losses import Loss
from benchmarks.archive.model import EMBEDDING_LENGTH, embed_frames
from benchmarks.comparison.stages import open_bucket
from benchmarks.peers.job import PeerJob
from benchmarks.video.readers import FRAME_RATE, FRAME_SIZE

_BLOCK_BYTES = 4 << 20
_QUEUED_CALL_COUNT = 8


@dataclass(frozen=True)
class Tuning:
    # One call decodes and runs the models, in a process per machine, so the engine sees no frames.
    is_fused: bool = True
    # A task decodes this much of a recording. 0 is the whole recording.
    segment_s: int = 120
    # False is a plain PyAV loop, which decodes every frame.
    skips_frames: bool = True
    # False downloads the whole object first.
    reads_ranges: bool = True
    decoders_per_core: float = 1.5
    batch_rows: int = 64
    # For Ray Data: rows that wait for a larger file are lost with their node. 0 writes each block.
    file_rows: int = 0
    # For Daft: decode in processes instead of threads.
    uses_processes: bool = False


@dataclass(frozen=True, kw_only=True)
class ArchivePeerJob(PeerJob):
    # Each has "number", "uri", "duration_s" and "size_bytes".
    items: list[dict] = field(repr=False)
    table_uri: str
    sample_fps: int
    model_names: tuple[str, ...]
    model_row_s: float
    # The cores of each machine. A machine has one slot of each model.
    machine_cores: list[list[int]]
    tuning: Tuning = field(default_factory=Tuning)
    losses: list[Loss] = field(repr=False)

    @property
    def boots_path(self) -> Path:
        return self.run_directory / "boots"

    def plan_tasks(self) -> pa.Table:
        """Return the segments, the largest first."""
        tasks = []
        for item in self.items:
            duration_s = item["duration_s"]
            step_s = self.tuning.segment_s or duration_s
            for start_s in range(0, duration_s, step_s):
                stop_s = min(duration_s, start_s + step_s)
                cost = item["size_bytes"] * (stop_s - start_s) / duration_s
                tasks.append(item | {"start_s": start_s, "stop_s": stop_s, "cost": cost})
        return pa.Table.from_pylist(tasks).sort_by([("cost", "descending")])

    def decode_batches(self, task: dict) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield the frame indices and the frames of one row of `plan_tasks`."""
        rows = self._decode_frames(task)
        while batch := list(islice(rows, self.tuning.batch_rows)):
            indices, frames = zip(*batch, strict=True)
            yield np.array(indices), np.stack(frames)

    def embed_task(self, task: dict, slot_count: int) -> pa.Table:
        """Decode one row of `plan_tasks`, while the models of this process embed its batches."""
        futures = []
        for indices, frames in self.decode_batches(task):
            if len(futures) >= _QUEUED_CALL_COUNT:
                futures[-_QUEUED_CALL_COUNT][-1].result()
            for name in self.model_names:
                future = _get_model_pool(name, slot_count).submit(
                    embed_frames, frames, self.model_row_s
                )
                futures.append((name, np.full(len(indices), task["number"]), indices, future))
        return pa.concat_tables(
            build_rows(*columns, future.result()) for *columns, future in futures
        )

    def _decode_frames(self, task: dict) -> Iterator[tuple[int, np.ndarray]]:
        bucket, key = task["uri"].removeprefix("s3://").split("/", 1)
        store = open_bucket(bucket, os.getpid())
        if self.tuning.reads_ranges:
            file = RangeReader(store, key, int(task["size_bytes"]))
        else:
            file = io.BytesIO(store.get(key).bytes())
        step, reformatter = FRAME_RATE // self.sample_fps, av.video.reformatter.VideoReformatter()
        selected = range(task["start_s"] * FRAME_RATE, task["stop_s"] * FRAME_RATE, step)
        with file, av.open(file, buffer_size=1 << 16) as container:
            stream = container.streams.video[0]
            stream.cctx.thread_count = 1
            start_pts, frame_ticks = stream.start_time, round(1 / (FRAME_RATE * stream.time_base))
            if selected.start:
                container.seek(start_pts + (selected.start - 1) * frame_ticks, stream=stream)
            for packet in container.demux(stream):
                if self.tuning.skips_frames and packet.pts is not None:
                    is_selected = round((packet.pts - start_pts) / frame_ticks) in selected
                    stream.cctx.skip_frame = "DEFAULT" if is_selected else "NONREF"
                for frame in stream.decode(packet):
                    if (index := round((frame.pts - start_pts) / frame_ticks)) in selected:
                        pixels = reformatter.reformat(frame, *FRAME_SIZE, "rgb24", threads=1)
                        yield index, pixels.to_ndarray()
                        if index == selected[-1]:
                            return


def build_rows(
    model_name: str, numbers: np.ndarray, frame_indices: np.ndarray, embeddings: np.ndarray
) -> pa.Table:
    """The column "model" partitions the output into two tables."""
    column = pa.FixedSizeListArray.from_arrays(embeddings.ravel(), EMBEDDING_LENGTH)
    return pa.table(
        [[model_name] * len(numbers), numbers, frame_indices, column],
        ["model", "number", "frame_index", "embedding"],
    )


def open_filesystem() -> pyarrow.fs.S3FileSystem:
    return pyarrow.fs.S3FileSystem(
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        region=os.environ["AWS_REGION"],
        endpoint_override=os.environ["AWS_ENDPOINT_URL"],
    )


@functools.cache
def _get_model_pool(name: str, slot_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(slot_count, name)


class RangeReader(io.RawIOBase):
    """An object that is read in blocks. A thread requests the next block ahead of time."""

    def __init__(self, store, key: str, size_bytes: int) -> None:
        self._store, self._key, self._size_bytes, self._offset = store, key, size_bytes, 0
        self._pool = ThreadPoolExecutor(2)
        self._blocks: dict[int, Future] = {}

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._size_bytes)[whence]
        return self._offset

    def read(self, size: int) -> bytes:
        if self._offset >= self._size_bytes:
            return b""
        index, start = divmod(self._offset, _BLOCK_BYTES)
        block = self._request_block(index)
        if start > _BLOCK_BYTES // 2 and (index + 1) * _BLOCK_BYTES < self._size_bytes:
            self._request_block(index + 1)
        data = bytes(memoryview(block.result())[start : start + size])
        self._offset += len(data)
        return data

    def close(self) -> None:
        self._pool.shutdown(wait=False)
        self._blocks.clear()

    def _request_block(self, index: int) -> Future:
        if index not in self._blocks:
            if len(self._blocks) > 4:
                del self._blocks[next(iter(self._blocks))]
            start = index * _BLOCK_BYTES
            end = min(self._size_bytes, start + _BLOCK_BYTES)
            self._blocks[index] = self._pool.submit(
                self._store.get_range, self._key, start=start, end=end
            )
        return self._blocks[index]
