"""The inputs of the embedding jobs. A seed's files are generated once per directory."""

import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import av
import numpy as np
from PIL import Image

from benchmarks.video.dataset import encode_video
from benchmarks.video.readers import FRAME_RATE

# As written by a phone, for streaming, for broadcast, and by x264 with its defaults.
GOP_STRUCTURES = (
    "keyint=30:bframes=0",
    "keyint=60:bframes=3",
    "keyint=48:bframes=3:open-gop=1",
    "keyint=250:bframes=3",
)
_CLIP_COUNT = 16
_CLIP_DURATION_RANGE_S = (4, 40)
_PART_DURATION_S = 10
_PHOTO_COUNT = 8
_PHOTO_SIZE = (3000, 4000)


def generate_sources(kind: str, seed: int, directory: Path) -> list[Path]:
    """Return "clips" of uneven lengths, "parts" of 10 s with closed GOPs, or "photos"."""
    directory = directory / f"{kind}-{seed}"
    if not directory.exists():
        partial_directory = directory.with_suffix(".partial")
        partial_directory.mkdir(parents=True, exist_ok=True)
        _encode_sources(kind, np.random.default_rng(seed), partial_directory)
        partial_directory.rename(directory)
    return sorted(directory.iterdir())


def link_inputs(sources: list[Path], input_count: int, seed: int, directory: Path) -> None:
    """Give each source several names, since encoding is far slower than decoding."""
    directory.mkdir()
    for name_index, index in enumerate(np.random.default_rng(seed).permutation(input_count)):
        source = sources[index % len(sources)]
        (directory / f"{name_index:06d}{source.suffix}").hardlink_to(source)


def join_videos(paths: list[Path], output_path: Path) -> None:
    """Concatenate `paths` into one recording without encoding them again."""
    with av.open(output_path, "w", "mp4") as output:
        stream, offset = None, 0
        for path in paths:
            with av.open(path) as source:
                stream = stream or output.add_stream_from_template(source.streams[0])
                for packet in source.demux(0):
                    if packet.size:
                        packet.pts, packet.dts = packet.pts + offset, packet.dts + offset
                        packet.stream = stream
                        output.mux(packet)
                offset += source.streams[0].duration


def _encode_sources(kind: str, rng: np.random.Generator, directory: Path) -> None:
    if kind == "photos":
        paths = [directory / f"{index}.jpg" for index in range(_PHOTO_COUNT)]
        encode, arguments = _encode_photo, [paths, rng.spawn(len(paths))]
    else:
        durations_s = np.geomspace(*_CLIP_DURATION_RANGE_S[::-1], _CLIP_COUNT)
        # Each structure gets one clip of each quartile of the durations.
        structures = [
            item for _ in range(_CLIP_COUNT // 4) for item in rng.permutation(GOP_STRUCTURES)
        ]
        if kind == "parts":
            durations_s, structures = np.full(4, _PART_DURATION_S), [GOP_STRUCTURES[1]] * 4
        paths = [directory / f"{index:02d}.mp4" for index in range(len(durations_s))]
        frame_counts = (durations_s * FRAME_RATE).astype(int)
        encode, arguments = encode_video, [paths, frame_counts, rng.spawn(len(paths)), structures]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(encode, *arguments))


def _encode_photo(path: Path, rng: np.random.Generator) -> None:
    """Sum noise of several scales, which compresses to about the 4 MB of a phone's photo."""
    height, width = _PHOTO_SIZE
    pixels = np.zeros((height, width, 3), np.uint8)
    for scale, amplitude in ((500, 120), (50, 60), (8, 40), (1, 24)):
        layer = rng.integers(0, amplitude, (height // scale, width // scale, 3), np.uint8)
        pixels += np.asarray(Image.fromarray(layer).resize((width, height), Image.BILINEAR))
    Image.fromarray(pixels).save(path, quality=90)
