"""Stages whose output depends on every fetched byte and every element of a resized frame."""

import json
import os
import secrets
import signal
import tempfile
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import aiohttp
import numpy as np

from benchmarks.promise_check.events import append_event

RECORD_VARIABLE = "PROMISE_CHECK_RECORD_DIRECTORY"
# While a file of this name is in a process's record directory, its model or service fails.
OUTAGE_FILE_NAME = "outage"
WINDOW_SIZE = 4
WINDOW_STRIDE = 3
HASH_BASE = 31
HASH_MODULUS = 1_000_000_007
RESIZED_LENGTH = 2048
MODEL_ROW_S = 0.003
_MIB = 1 << 20
_TILE_COUNT = 64
_LARGE_BATCH_CALL_S = 0.2
_WEIGHT_BYTES = 256 * _MIB
_HEAP_BLOCK_COUNTS = {"large_heap": 8, "oversized": 64}


def compute_frame_key(checksum: int, input_index: int, frame_index):
    """Return a positive multiplier for `frame_index`, an integer or an array of them."""
    return (checksum + input_index * 7919 + frame_index * 104_729) % 499_979 + 1


def decode_clip(row: dict) -> Iterator[dict]:
    """Yield the frames of a clip, or fail as its kind specifies."""
    content = bytes(row["data"])
    kind, frame_count, stride = json.loads(content.partition(b"\n")[0])
    if kind == "corrupt":
        raise ValueError("the clip's header is corrupt")
    checksum = zlib.crc32(content)
    # Differs between attempts, which reveals a commit that was lost and computed again.
    attempt_nonce = secrets.randbits(62)
    heap = [np.ones(32 * _MIB, np.uint8) for _ in range(_HEAP_BLOCK_COUNTS.get(kind, 0))]
    ramp = np.arange(1, RESIZED_LENGTH * stride + 1)
    for frame_index in range(frame_count):
        yield {
            "frame": ramp * compute_frame_key(checksum, int(row["input_id"]), frame_index),
            "input_index": int(row["input_id"]),
            "attempt_nonce": attempt_nonce,
            "is_selected": kind != "filtered",
            "is_invalid": kind == "model_error" and frame_index == frame_count // 2,
        }
    del heap
    if kind == "truncated":
        raise ValueError(f"the clip is truncated after {frame_count} frames")
    if kind == "crashing":
        os.kill(os.getpid(), signal.SIGKILL)
    if kind == "hanging":
        time.sleep(3600)


def select_frame(row: dict) -> bool:
    return row["is_selected"]


def resize_frame(row: dict) -> dict:
    frame = row["frame"]
    return {**row, "frame": frame[:: len(frame) // RESIZED_LENGTH].copy()}


def tile_frame(row: dict) -> dict:
    """Resize the frame and repeat it `_TILE_COUNT` times, which makes a row of 1 MiB."""
    return {**row, "frame": np.tile(resize_frame(row)["frame"], (_TILE_COUNT, 1))}


class FrameCounter:
    """Adds to each frame the number of frames of its input that this instance has seen."""

    def __init__(self) -> None:
        self._input_index = None
        self._frame_count = 0

    def __call__(self, row: dict) -> Iterator[dict]:
        if row["input_index"] != self._input_index:
            self._input_index, self._frame_count = row["input_index"], 0
        row["frame"] += self._frame_count
        self._frame_count += 1
        yield row


def hash_windows(windows: Iterator[dict]) -> Iterator[dict]:
    """Yield a running hash, which depends on the order of the windows and of their rows."""
    state = np.zeros(2, np.int64)
    for window in windows:
        for embedding in window["embedding"]:
            state = (state * HASH_BASE + embedding) % HASH_MODULUS
        # A window that mixes attempts yields additional rows.
        for attempt_nonce in set(window["attempt_nonce"].tolist()):
            yield {"embedding": state, "attempt_nonce": attempt_nonce}


class ServiceCaller:
    """Replaces each row's `attempt_nonce` with the copy that the service returns."""

    def __init__(self, service_url: str) -> None:
        connector = aiohttp.TCPConnector(limit=0)
        self._session = aiohttp.ClientSession(service_url, connector=connector)

    async def __call__(self, row: dict) -> dict:
        async with self._session.get(f"/{row['attempt_nonce']}", raise_for_status=True) as reply:
            return {**row, "attempt_nonce": int(await reply.text())}


class Embedder:
    """Sleeps `MODEL_ROW_S` per row, like a call to an accelerator, and records each call."""

    def __init__(self, table_name: str, model_version: int) -> None:
        self._record_path = Path(os.environ[RECORD_VARIABLE]) / "model.jsonl"
        self._table_name = table_name
        self._model_version = model_version

    def __call__(self, batch: dict) -> dict:
        start_s = time.monotonic()
        if self._record_path.with_name(OUTAGE_FILE_NAME).exists():
            append_event(self._record_path, "rejected")
            raise RuntimeError("the model is unavailable")
        if batch["is_invalid"].any():
            raise ValueError("the batch contains an invalid frame")
        frames = batch["frame"]
        time.sleep(MODEL_ROW_S * len(frames))
        embeddings = np.stack([frames.sum(axis=1), frames @ np.arange(RESIZED_LENGTH)], axis=1)
        append_event(
            self._record_path,
            "call",
            table_name=self._table_name,
            duration_s=time.monotonic() - start_s,
            row_count=len(frames),
        )
        return {
            "embedding": embeddings + self._model_version,
            "attempt_nonce": batch["attempt_nonce"],
        }


class LargeBatchEmbedder(Embedder):
    """Has memory-mapped weights and a cost per call, and retains a view of every second batch."""

    def __init__(self, table_name: str, model_version: int) -> None:
        super().__init__(table_name, model_version)
        with tempfile.TemporaryFile(dir=self._record_path.parent) as file:
            file.truncate(_WEIGHT_BYTES)
            self._weights = np.memmap(file, mode="r")
        self._weights.max()  # Makes every page resident.
        self._view_and_copy = None

    def __call__(self, batch: dict) -> dict:
        time.sleep(_LARGE_BATCH_CALL_S)
        tiles = batch["frame"]
        if self._view_and_copy and not np.array_equal(*self._view_and_copy):
            append_event(self._record_path, "overwritten")
        self._view_and_copy = None if self._view_and_copy else (tiles[0], tiles[0].copy())
        return super().__call__({**batch, "frame": tiles.sum(axis=1) // _TILE_COUNT})
