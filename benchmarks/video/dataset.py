"""Encodes 720p H.264 files of uneven lengths."""

import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import av
import numpy as np

from benchmarks.video.brightness import FRAME_SIZE, compute_brightness
from benchmarks.video.readers import FRAME_RATE

_HEIGHT, _WIDTH = 720, 1280
_BIT_RATE = 3_000_000
_FRAME_COUNT_RANGE = (30, 300)
# Encoding is far slower than decoding, so each video appears under several names.
_VIDEO_COUNT = 32
_NAMES_PER_VIDEO = 6


def generate_videos(seed: int, directory: Path) -> dict[str, np.ndarray]:
    """Fill `directory`, and return the expected brightness of each frame, by file name."""
    directory.mkdir()
    rng = np.random.default_rng(seed)
    frame_counts = np.geomspace(*_FRAME_COUNT_RANGE, _VIDEO_COUNT, dtype=int)[::-1]
    file_indices = rng.permutation(_VIDEO_COUNT * _NAMES_PER_VIDEO).reshape(_VIDEO_COUNT, -1)
    path_lists = [[directory / f"{index:04d}.mp4" for index in row] for row in file_indices]
    first_paths = [paths[0] for paths in path_lists]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(encode_video, first_paths, frame_counts, rng.spawn(_VIDEO_COUNT)))
        brightness_arrays = list(pool.map(read_brightness, first_paths))
    expected = {}
    for paths, brightness in zip(path_lists, brightness_arrays, strict=True):
        for path in paths[1:]:
            path.hardlink_to(paths[0])
        expected |= {path.name: brightness for path in paths}
    return expected


def read_brightness(path: Path) -> np.ndarray:
    """Decode `path` in a plain PyAV loop on one thread, and return each frame's brightness."""
    height, width = FRAME_SIZE
    # One reformatter keeps its scaler for all frames.
    reformatter = av.video.reformatter.VideoReformatter()
    values = []
    with av.open(path) as container:
        container.streams.video[0].cctx.thread_count = 1
        for frame in container.decode(video=0):
            resized = reformatter.reformat(frame, width, height, "rgb24", threads=1)
            values.append(compute_brightness(resized.to_ndarray()[None]))
    return np.concatenate(values)


def encode_video(
    path: Path, frame_count: int, rng: np.random.Generator, x264_parameters: str = ""
) -> None:
    """Encode two textures that move in different directions under changing brightness."""
    background = rng.integers(0, 64, (_HEIGHT * 3 // 80, _WIDTH // 40), np.uint8)
    background = background.repeat(40, axis=0).repeat(40, axis=1)
    detail = rng.integers(0, 32, (_HEIGHT // 4, _WIDTH // 4), np.uint8)
    detail = detail.repeat(4, axis=0).repeat(4, axis=1)
    phase = rng.uniform(0, 2 * np.pi)
    with av.open(path, "w") as container:
        options = {"preset": "veryfast", "x264-params": str(x264_parameters)}
        stream = container.add_stream("libx264", rate=FRAME_RATE, options=options)
        stream.cctx.height, stream.cctx.width = _HEIGHT, _WIDTH
        stream.cctx.bit_rate = _BIT_RATE
        stream.cctx.thread_count = 1
        for frame_index in range(frame_count):
            planes = np.roll(background, 3 * frame_index, axis=1)
            planes[:_HEIGHT] += np.roll(detail, frame_index, axis=0)
            planes[:_HEIGHT] += round(75 + 50 * np.sin(phase + frame_index / 10))
            planes[_HEIGHT:] += 96
            container.mux(stream.encode(av.VideoFrame.from_ndarray(planes, "yuv420p")))
        container.mux(stream.encode())
