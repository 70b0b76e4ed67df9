"""Encodes 720p H.264 files."""

from pathlib import Path

import av
import numpy as np

from benchmarks.video.readers import FRAME_RATE

_HEIGHT, _WIDTH = 720, 1280
_BIT_RATE = 3_000_000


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
