"""Encodes the inputs of the comparison: about 2 GB, once per directory."""

import io
import json
import os
import tarfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from PIL import ExifTags, Image, ImageCms

from benchmarks.harness.ffmpeg import run_ffmpeg

SAMPLES_PER_SHARD = 2500
_GOP_OPTIONS = ("keyint=30:bframes=0", "keyint=60:bframes=3", "keyint=120:bframes=2", "keyint=250")
_DISTINCT_IMAGE_COUNT = 500
_AUDIO_OPTIONS = {
    "mp3": "-ar 44100 -c:a libmp3lame -b:a 128k",
    "flac": "-ar 44100 -sample_fmt s16 -c:a flac",
    "opus": "-ar 48000 -c:a libopus -b:a 64k",
}


def generate_inputs(name: str, data_directory: Path, sources: list[Path]) -> list[Path]:
    """Return the files of the set `name`. Without natural `sources`, they show test patterns."""
    directory = data_directory / name
    if not directory.exists():
        write_file, file_count = _WRITERS[name]
        partial_directory = directory.with_suffix(".partial")
        partial_directory.mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(partial(write_file, partial_directory, sources), range(file_count)))
        partial_directory.rename(directory)
    return sorted(directory.iterdir())


def _write_clip(codec: str, directory: Path, sources: list[Path], index: int) -> None:
    """Write about 2 MB with an AAC track: 8 s of 720p or 4 s of 1080p."""
    size, duration_s, bit_rate = (
        ("1280:720", 8, "1900k") if index % 2 else ("1920:1080", 4, "3900k")
    )
    source: list[str | Path] = ["-f lavfi -i testsrc2=1280x720:30"]
    if videos := [path for path in sources if path.suffix == ".mp4"]:
        path = videos[(index // 8 + index // 2) % len(videos)]
        source = [f"-stream_loop 3 -ss {index % 3} -i", path]
    parameters = _GOP_OPTIONS[index // 2 % len(_GOP_OPTIONS)]
    encoders = {
        "h264": f"libx264 -preset fast -x264-params {parameters}:threads=1",
        "hevc": f"libx265 -preset veryfast -x265-params {parameters}:log-level=none:pools=2",
    }
    run_ffmpeg(
        *source,
        f"-f lavfi -i anoisesrc=color=pink:amplitude=0.1 -map 0:v -map 1:a -t {duration_s}",
        f"-vf fps=30,scale={size},setsar=1,noise=alls=3:allf=t,format=yuv420p",
        f"-c:v {encoders[codec]} -b:v {bit_rate} -c:a aac -b:a 96k -movflags +faststart",
        directory / f"{index:02}.mp4",
    )


def _write_shard(directory: Path, sources: list[Path], shard_index: int) -> None:
    """Write samples of a JPEG file with sides of 256 to 512 pixels, its metadata and a caption."""
    photos, rng = _load_photos(sources), np.random.default_rng(shard_index)
    images = [
        _encode_jpeg(photos[index % len(photos)], rng.integers(256, 513, 2), 2, rng, quality=88)
        for index in range(_DISTINCT_IMAGE_COUNT)
    ]
    with tarfile.open(directory / f"{shard_index:03}.tar", "w", format=tarfile.USTAR_FORMAT) as tar:
        for index in range(SAMPLES_PER_SHARD):
            key, caption = f"{shard_index:03}{index:06}", "a photo " * 8
            members = {
                "jpg": images[index % len(images)],
                "json": json.dumps({"key": key, "caption": caption}).encode(),
                "txt": caption.encode(),
            }
            for suffix, data in members.items():
                header = tarfile.TarInfo(f"{key}.{suffix}")
                header.size = len(data)
                tar.addfile(header, io.BytesIO(data))


def _write_photo(directory: Path, sources: list[Path], index: int) -> None:
    """Write 12 megapixels with EXIF and ICC segments."""
    photos, exif = _load_photos(sources), Image.Exif()
    exif[ExifTags.Base.Orientation] = 1
    profile = ImageCms.ImageCmsProfile(ImageCms.createProfile("sRGB")).tobytes()
    options = {"quality": 92, "exif": exif, "icc_profile": profile}
    photo, rng = photos[index % len(photos)], np.random.default_rng(index)
    data = _encode_jpeg(photo, np.array([4000, 3000]), 4, rng, **options)
    (directory / f"{index:02}.jpg").write_bytes(data)


def _write_audio(directory: Path, _: list[Path], index: int) -> None:
    suffix, options = list(_AUDIO_OPTIONS.items())[index % len(_AUDIO_OPTIONS)]
    tones = f"0.3*sin({200 + 20 * index}*2*PI*t*(1+0.05*sin(3*t)))|0.2*sin(880*2*PI*t)"
    run_ffmpeg(
        f"-f lavfi -i aevalsrc={tones}:d=10",
        f"-f lavfi -i anoisesrc=d=10:color=pink:amplitude=0.1:seed={index}",
        f"-filter_complex amix -ac 2 {options}",
        directory / f"{index:02}.{suffix}",
    )


def _load_photos(sources: list[Path]) -> list[Image.Image]:
    photos = [Image.open(path) for path in sources if path.suffix in (".jpg", ".png")]
    photos = photos or [Image.effect_mandelbrot((640, 480), (-1, -0.5, 0, 0.3), 100)]
    return [photo.convert("RGB") for photo in photos]


def _encode_jpeg(
    photo: Image.Image, size: np.ndarray, noise: float, rng: np.random.Generator, **options: object
) -> bytes:
    """Scale a random region of `photo` to `size`, and add grain."""
    left, top = rng.uniform(0, 0.15, 2) * photo.size
    image = photo.resize(size.tolist(), Image.Resampling.BICUBIC, (left, top, *photo.size))
    pixels = np.asarray(image) + noise * rng.standard_normal((*size[::-1], 1), np.float32)
    file = io.BytesIO()
    Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(file, "JPEG", **options)
    return file.getvalue()


# The function that writes one file of each set, and the number of its files.
_WRITERS: dict[str, tuple[Callable[[Path, list[Path], int], None], int]] = {
    "h264": (partial(_write_clip, "h264"), 16),
    "hevc": (partial(_write_clip, "hevc"), 8),
    "shards": (_write_shard, 16),
    "photos": (_write_photo, 9),
    "audio": (_write_audio, 12),
}
