"""The reference readers: what a user would write without Headrace, each on one thread."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import numpy as np

FRAME_RATE = 30
FRAME_SIZE = (224, 224)


@dataclass(frozen=True)
class Sampling:
    fps: float | None = None
    frame_count: int | None = None

    def select_indices(self, total_count: int) -> list[int]:
        """Return the frames that `decode_video` selects from a video of constant frame rate."""
        if self.frame_count:
            step = total_count / self.frame_count
            return [math.ceil(index * step - 0.03) for index in range(self.frame_count)]
        return list(range(0, total_count, round(FRAME_RATE / self.fps) if self.fps else 1))


def read_with_pyav(file: Path | BinaryIO, sampling: Sampling) -> Iterator[tuple[int, np.ndarray]]:
    """Decode up to the last selected frame, and convert only the selected ones."""
    import av

    reformatter = av.video.reformatter.VideoReformatter()
    with av.open(file) as container:
        stream = container.streams.video[0]
        stream.cctx.thread_count = 1
        indices = set(sampling.select_indices(stream.frames))
        for index, frame in zip(range(max(indices) + 1), container.decode(stream), strict=False):
            if index in indices:
                resized = reformatter.reformat(frame, *FRAME_SIZE[::-1], "rgb24", threads=1)
                yield index, resized.to_ndarray()


def read_with_pillow(path: Path, _: Sampling) -> Iterator[tuple[int, np.ndarray]]:
    """Decode the whole image, and then scale it."""
    from PIL import Image

    yield 0, np.asarray(Image.open(path).resize(FRAME_SIZE[::-1], Image.Resampling.BILINEAR))


READERS = {"pyav": read_with_pyav, "pillow": read_with_pillow}
