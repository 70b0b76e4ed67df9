"""The audio decoding stage."""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from headrace.errors import ConfigurationError, MediaError
from headrace.media.rows import Row, require_library, split_row

if TYPE_CHECKING:
    from av import AudioFrame

# The limits bound what the resampler allocates for the rate that a header declares.
MIN_SAMPLE_RATE = 1_000
MAX_SAMPLE_RATE = 768_000

_MAX_GAP_S = 0.1
_SAMPLE_BYTES = 4


class AudioDecoder:
    """A `flat_map` stage that replaces "data" with "samples" and "timestamp_s".

    "samples" is a mono float32 array of `window_s` seconds at `sample_rate`, with full scale at 1.
    A window is shorter at the end of the file and before a gap in the recording. A truncated or
    corrupt file raises `MediaError`.
    """

    def __init__(self, sample_rate: int = 16_000, window_s: float = 1.0) -> None:
        require_library("av")
        if sample_rate not in range(MIN_SAMPLE_RATE, MAX_SAMPLE_RATE + 1):
            raise ConfigurationError(
                f"sample_rate must be an integer from {MIN_SAMPLE_RATE} to {MAX_SAMPLE_RATE}, "
                f"not {sample_rate!r}"
            )
        if not 1 <= window_s * sample_rate < math.inf:
            raise ConfigurationError(
                f"window_s must be finite and cover at least one sample, not {window_s!r}"
            )
        self._sample_rate = int(sample_rate)
        self._window_length = round(window_s * sample_rate)

    def __call__(self, row: Row) -> Iterator[Row]:
        import numpy as np

        from headrace.media.container import open_stream

        file, columns = split_row(row)
        with open_stream(file, "audio") as (_, timed_frames):
            labeled_frames = _label_with_section_start(timed_frames)
            for start_s, section in itertools.groupby(labeled_frames, key=lambda pair: pair[1]):
                frames = self._resample_frames(frame for frame, _ in section)
                for index, window in enumerate(self._cut_windows(frames)):
                    yield {
                        **columns,
                        "samples": np.frombuffer(window, np.float32),
                        "timestamp_s": start_s + index * self._window_length / self._sample_rate,
                    }

    def _resample_frames(self, frames: Iterable["AudioFrame"]) -> Iterator["AudioFrame"]:
        from av import AudioResampler

        for (source_rate, _, _), same_format_frames in itertools.groupby(
            frames, key=lambda frame: (frame.sample_rate, frame.format.name, frame.layout.name)
        ):
            if not MIN_SAMPLE_RATE <= source_rate <= MAX_SAMPLE_RATE:
                raise MediaError(
                    f"the file's sample rate of {source_rate} Hz is outside the supported range, "
                    f"{MIN_SAMPLE_RATE} to {MAX_SAMPLE_RATE} Hz"
                )
            # Without rematrix_maxval, a floating-point downmix of stereo exceeds full scale.
            resampler = AudioResampler(
                "flt", "mono", self._sample_rate, options={"rematrix_maxval": "1"}, threads=1
            )
            for frame in same_format_frames:
                yield from resampler.resample(frame)
            yield from resampler.resample(None)

    def _cut_windows(self, frames: Iterable["AudioFrame"]) -> Iterator[bytearray]:
        window_bytes = self._window_length * _SAMPLE_BYTES
        buffer = bytearray()
        for frame in frames:
            buffer += memoryview(frame.planes[0])[: frame.samples * _SAMPLE_BYTES]
            while len(buffer) >= window_bytes:
                yield buffer[:window_bytes]
                del buffer[:window_bytes]
        if buffer:
            yield buffer[:]


def _label_with_section_start(
    timed_frames: Iterable[tuple["AudioFrame", float]],
) -> Iterator[tuple["AudioFrame", float]]:
    """Pair each frame with the start time of the gapless section that contains it.

    Filling a gap with silence instead would let one timestamp cause unbounded output.
    """
    start_s = end_s = -math.inf
    for frame, time_s in timed_frames:
        if time_s > end_s + _MAX_GAP_S:
            start_s = end_s = time_s
        end_s += frame.samples / frame.sample_rate
        yield frame, start_s
