"""The cost of decoding alone, with every core busy and without a store, a model or a table."""

import io
import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import av
import numpy as np

from benchmarks.archive.recordings import (
    ENCODINGS,
    SAMPLE_FPS,
    SEGMENT_COUNT,
    SEGMENT_S,
    Encoding,
    Recording,
    SegmentLibrary,
)
from benchmarks.video.brightness import FRAME_SIZE
from benchmarks.video.references import tune_process
from headrace.media.video import VideoDecoder

Decoder = Callable[[bytes], Iterable[object]]
# The core-seconds per second of video.
BareCosts = dict[Encoding, float]

_DURATION_S = SEGMENT_COUNT * SEGMENT_S


def decode_with_pyav(data: bytes) -> Iterable[object]:
    """Skip the unselected pictures that no other picture refers to."""
    reformatter = av.video.reformatter.VideoReformatter()
    with av.open(io.BytesIO(data)) as container:
        stream = container.streams.video[0]
        stream.cctx.thread_count = 1
        interval = round(1 / (SAMPLE_FPS * stream.time_base))
        for packet in container.demux(stream):
            is_selected = packet.pts is None or (packet.pts - stream.start_time) % interval == 0
            stream.cctx.skip_frame = "DEFAULT" if is_selected else "NONREF"
            for frame in stream.decode(packet):
                if (frame.pts - stream.start_time) % interval == 0:
                    yield reformatter.reformat(frame, *FRAME_SIZE, "rgb24", threads=1).to_ndarray()


def decode_with_headrace(data: bytes) -> Iterable[object]:
    return VideoDecoder(SAMPLE_FPS, FRAME_SIZE)({"data": data})


def measure_bare_costs(library: SegmentLibrary, directory: Path, decode: Decoder) -> BareCosts:
    paths = [directory / f"{encoding.name}.mp4" for encoding in ENCODINGS]
    for encoding, path in zip(ENCODINGS, paths, strict=True):
        library.write_recording(Recording("", encoding, 0, _DURATION_S), path)
    core_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(core_count, initializer=tune_process) as pool:
        costs = np.mean(
            list(pool.map(partial(_time_decoder, decode), [paths] * core_count)), axis=0
        )
    return dict(zip(ENCODINGS, costs / _DURATION_S, strict=True))


def _time_decoder(decode: Decoder, paths: list[Path]) -> list[float]:
    times_s = []
    for path in paths:
        data, start_time = path.read_bytes(), time.thread_time()
        if (frame_count := sum(1 for _ in decode(data))) != _DURATION_S * SAMPLE_FPS:
            raise AssertionError(f"{decode.__name__} gave {frame_count} frames of {path.name}")
        times_s.append(time.thread_time() - start_time)
    return times_s
