"""Long H.264 recordings with audio, joined by stream copy from a few encoded segments."""

import itertools
import json
import math
import os
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import av
import numpy as np

from benchmarks.harness.ffmpeg import run_ffmpeg
from benchmarks.video.readers import FRAME_RATE, Sampling, read_with_pyav
from headrace.storage.store import open_store

SAMPLE_FPS = 2
SEGMENT_S = 10
SEGMENT_COUNT = 3
# The options of FFmpeg's muxer.
CONTAINERS = {
    "mp4": "-f mp4",
    "fragmented": "-f mp4 -movflags frag_keyframe+delay_moov",
    "matroska": "-f matroska",
}
_LOG_SIGMA = 1.0
_DAMAGE_BYTES = 20_000


@dataclass(frozen=True)
class Encoding:
    height: int
    bit_rate: str
    x264_parameters: str

    @property
    def name(self) -> str:
        return f"{self.height}p-{zlib.crc32(repr(self).encode()):08x}"


ENCODINGS = (
    Encoding(1080, "4M", "keyint=60:bframes=3"),
    Encoding(1080, "4M", "keyint=250:bframes=3"),
    Encoding(1080, "4M", "keyint=30:bframes=0"),
    Encoding(720, "2M", "keyint=48:bframes=3:open-gop=1"),
    Encoding(1440, "6M", "keyint=120:bframes=2"),
)


@dataclass(frozen=True)
class Recording:
    """An object that cycles through the segments of `encoding`, from `first_segment` on."""

    uri: str
    encoding: Encoding
    first_segment: int
    duration_s: int
    is_damaged: bool = False
    size_bytes: int = 0

    def list_segments(self) -> list[int]:
        stop = self.first_segment + self.duration_s // SEGMENT_S
        return [index % SEGMENT_COUNT for index in range(self.first_segment, stop)]


class SegmentLibrary:
    """The encoded segments in `directory`, which are generated once, and their frames' checksums.

    `footage_paths` are videos to encode. Without any, FFmpeg's test pattern with grain is used.
    """

    def __init__(self, directory: Path, footage_paths: list[Path], container: str = "mp4") -> None:
        self._container = container
        self._directory = directory / f"{zlib.crc32(repr(footage_paths).encode()):08x}"
        self._footage_paths = footage_paths
        self._audio_path = self._directory / "audio.m4a"
        if not self._audio_path.exists():
            self._directory.mkdir(parents=True, exist_ok=True)
            segments = list(itertools.product(ENCODINGS, range(SEGMENT_COUNT)))
            with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
                list(pool.map(self._encode_segment, *zip(*segments, strict=True)))
            run_ffmpeg("-f lavfi -i anoisesrc=d=60:r=48000 -b:a 96k", self._audio_path)

    def read_checksums(self, recording: Recording) -> list[int]:
        """Return the CRC-32 of each sampled frame, as a plain PyAV loop gives it."""
        paths = [self.get_path(recording.encoding, index) for index in range(SEGMENT_COUNT)]
        checksums = [json.loads(path.with_suffix(".json").read_text()) for path in paths]
        return [value for index in recording.list_segments() for value in checksums[index]]

    def write_recording(self, recording: Recording, path: Path) -> None:
        """An MP4 file with an even `first_segment` has its index at the start."""
        paths = (self.get_path(recording.encoding, index) for index in recording.list_segments())
        list_path = path.with_suffix(".txt")
        list_path.write_text("".join(f"file '{path}'\n" for path in paths))
        run_ffmpeg(
            "-f concat -safe 0 -auto_convert 0 -i",
            list_path,
            f"-stream_loop -1 -t {recording.duration_s} -i",
            self._audio_path,
            f"-c copy {CONTAINERS[self._container]}",
            "-movflags faststart" * (self._container == "mp4" and recording.first_segment % 2 == 0),
            path,
        )
        list_path.unlink()
        if recording.is_damaged:
            _damage_keyframe(path)

    def get_path(self, encoding: Encoding, index: int) -> Path:
        return self._directory / f"{encoding.name}-{index}.mp4"

    def _encode_segment(self, encoding: Encoding, index: int) -> None:
        source: list[str | Path] = ["-f lavfi -i testsrc2=1280x720"]
        if footage := self._footage_paths:
            source = ["-stream_loop -1 -i", footage[index % len(footage)]]
        path, size = (
            self.get_path(encoding, index),
            f"{encoding.height * 16 // 9}:{encoding.height}",
        )
        run_ffmpeg(
            *source,
            f"-ss {index} -an -frames:v {SEGMENT_S * FRAME_RATE}",
            f"-vf fps={FRAME_RATE},scale={size},setsar=1,noise=alls=3:allf=t,format=yuv420p",
            f"-c:v libx264 -preset veryfast -b:v {encoding.bit_rate}",
            f"-x264-params {encoding.x264_parameters}:stitchable=1:threads=1",
            path,
        )
        frames = read_with_pyav(path, Sampling(SAMPLE_FPS))
        checksums = [zlib.crc32(frame.tobytes()) for _, frame in frames]
        path.with_suffix(".json").write_text(json.dumps(checksums))


def draw_durations(total_s: float, mean_s: float, rng: np.random.Generator) -> list[int]:
    """Return log-normal durations of whole segments that add up to about `total_s`."""
    durations_s: list[int] = []
    while (remaining_s := total_s - sum(durations_s)) > 0:
        duration_s = rng.lognormal(math.log(mean_s) - _LOG_SIGMA**2 / 2, _LOG_SIGMA)
        durations_s.append(SEGMENT_S * math.ceil(min(duration_s, remaining_s) / SEGMENT_S))
    return durations_s


def upload_recordings(
    library: SegmentLibrary,
    durations_s: list[int],
    damaged_count: int,
    max_stored_bytes: float,
    bucket_uri: str,
    scratch_directory: Path,
    rng: np.random.Generator,
) -> list[Recording]:
    """Return shuffled inputs of the total duration of `durations_s`, and damaged ones besides.

    Beyond `max_stored_bytes`, further inputs repeat the objects that are stored already.
    """
    store, encodings = open_store(bucket_uri), rng.permutation(np.array(ENCODINGS))

    def upload_recording(index: int, duration_s: int, is_damaged: bool) -> Recording:
        key, first_segment = f"inputs/{index}", int(rng.integers(SEGMENT_COUNT))
        encoding = encodings[index % len(encodings)]
        recording = Recording(
            f"{bucket_uri}/{key}", encoding, first_segment, duration_s, is_damaged
        )
        writer = store.open_writer(key, scratch_directory)
        library.write_recording(recording, writer.local_path)
        recording = replace(recording, size_bytes=writer.local_path.stat().st_size)
        writer.commit()
        return recording

    stored: list[Recording] = []
    for index, duration_s in enumerate(durations_s):
        if sum(recording.size_bytes for recording in stored) < max_stored_bytes:
            stored.append(upload_recording(index, duration_s, is_damaged=False))
    inputs = list(stored)
    while sum(recording.duration_s for recording in inputs) < sum(durations_s):
        inputs.append(stored[rng.integers(len(stored))])
    for index in range(len(stored), len(stored) + damaged_count):
        inputs.append(upload_recording(index, int(rng.choice(durations_s)), is_damaged=True))
    return [inputs[index] for index in rng.permutation(len(inputs))]


def _damage_keyframe(path: Path) -> None:
    """Zero the end of the first frame of the middle segment. A selection could skip another."""
    with av.open(path) as container:
        entries, frame_count = container.streams.video[0].index_entries, SEGMENT_S * FRAME_RATE
        entry = entries[len(entries) // frame_count // 2 * frame_count]
        offset, size_bytes = entry.pos, entry.size
    damage_bytes = min(_DAMAGE_BYTES, size_bytes // 2)
    with path.open("r+b") as file:
        file.seek(offset + size_bytes - damage_bytes)
        file.write(bytes(damage_bytes))
