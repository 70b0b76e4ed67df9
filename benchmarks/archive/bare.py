"""The cost of decoding alone, with every core busy and without a store, a model or a table.

The speed of a shared host drifts by 20% within minutes. So the decoders run in short slices
throughout a job, which is paused meanwhile.
"""

import io
import itertools
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import av

from benchmarks.archive.recordings import (
    ENCODINGS,
    SAMPLE_FPS,
    SEGMENT_COUNT,
    SEGMENT_S,
    Encoding,
    SegmentLibrary,
)
from benchmarks.video.readers import FRAME_SIZE
from benchmarks.video.references import tune_process
from headrace.media.video import VideoDecoder

Decoder = Callable[[bytes], Iterable[object]]
# The core-seconds per second of video.
BareCosts = dict[Encoding, float]
# A segment's path, the index of one of its frames, and the CPU seconds that the frame took.
_Sample = tuple[Path, int, float]

_SLICE_S = 0.4
_FRAME_COUNT = SEGMENT_S * SAMPLE_FPS

# Where each decoder of this process continues in the next slice.
_sample_iterators: dict[Decoder, Iterator[_Sample]] = {}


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


class BareDecoders:
    """One process per core, each of which cycles through the segments from a different one."""

    def __init__(self, library: SegmentLibrary) -> None:
        segments = itertools.product(range(SEGMENT_COUNT), ENCODINGS)
        self._encodings = {library.get_path(key, index): key for index, key in segments}
        self._pools = [
            ProcessPoolExecutor(1, initializer=_prepare_process, initargs=(core,))
            for core in sorted(os.sched_getaffinity(0))
        ]
        self._times_s: dict[tuple[Path, int], list[float]] = defaultdict(list)

    def close(self) -> None:
        for pool in self._pools:
            pool.shutdown()

    def run_slice(self, decode: Decoder) -> None:
        paths, futures = list(self._encodings), []
        for index, pool in enumerate(self._pools):
            start = index * len(paths) // len(self._pools)
            futures.append(pool.submit(_time_frames, decode, paths[start:] + paths[:start]))
        for future in futures:
            for path, frame_index, time_s in future.result():
                self._times_s[path, frame_index].append(time_s)

    def take_costs(self, decode: Decoder) -> BareCosts:
        """Return the costs in the slices since the last call. Further ones time missing frames."""
        while len(self._times_s) < len(self._encodings) * _FRAME_COUNT:
            self.run_slice(decode)
        costs = dict.fromkeys(ENCODINGS, 0.0)
        for (path, _), times_s in self._times_s.items():
            costs[self._encodings[path]] += statistics.mean(times_s) / SEGMENT_COUNT / SEGMENT_S
        self._times_s.clear()
        return costs


def _prepare_process(core: int) -> None:
    os.sched_setaffinity(0, [core])
    tune_process()


def _time_frames(decode: Decoder, paths: list[Path]) -> list[_Sample]:
    samples = _sample_iterators.setdefault(decode, _iterate_samples(decode, paths))
    end_time, results = time.monotonic() + _SLICE_S, []
    while time.monotonic() < end_time:
        results.append(next(samples))
    return results


def _iterate_samples(decode: Decoder, paths: list[Path]) -> Iterator[_Sample]:
    for path in itertools.cycle(paths):
        data, start_time = path.read_bytes(), time.thread_time()
        for frame_index, _ in zip(range(_FRAME_COUNT), decode(data), strict=True):
            yield path, frame_index, time.thread_time() - start_time
            start_time = time.thread_time()
