"""The audio decoding stage."""

import collections
import itertools
import math
import re
from collections.abc import Iterable, Iterator
from dataclasses import KW_ONLY, dataclass
from typing import TYPE_CHECKING

from headrace.errors import ConfigurationError, MediaError
from headrace.media.rows import Decoder, Row, extract_file, require_library
from headrace.media.validation.damage import DamageLog

if TYPE_CHECKING:
    from av import AudioFrame

# The limits bound what the resampler allocates for the rate that a header declares.
MIN_SAMPLE_RATE = 1_000
MAX_SAMPLE_RATE = 768_000

_MAX_GAP_S = 0.1
# The packets of a burst have almost equal arrival times, so they overlap until the next burst.
_MAX_BURST_S = 10.0
_MIN_LOOKAHEAD_S = 1.0
_SAMPLE_BYTES = 4
# FFmpeg refuses to mix other layouts, or omits some of their channels.
_DOWNMIXED_LAYOUT = re.compile(r"mono|stereo|[12] channels|(quad|[2-7]\.[01])(\(.*\))?")


@dataclass(eq=False)
class AudioDecoder(Decoder):
    """A `flat_map` stage that replaces "data" with "samples" and "timestamp_s".

    "samples" is a mono float32 array of `window_s` seconds at `sample_rate`, with full scale at 1.
    A window is shorter at the end of the file and before a gap or an overlap. A damaged file
    raises `MediaError`, unless `tolerate_damage` keeps what can be decoded and adds "is_damaged".
    """

    sample_rate: int = 16_000
    window_s: float = 1.0
    _: KW_ONLY
    tolerate_damage: bool = False

    def __post_init__(self) -> None:
        require_library("av")
        if self.sample_rate not in range(MIN_SAMPLE_RATE, MAX_SAMPLE_RATE + 1):
            raise ConfigurationError(
                f"sample_rate must be an integer from {MIN_SAMPLE_RATE} to {MAX_SAMPLE_RATE}, "
                f"not {self.sample_rate!r}"
            )
        if not 1 <= self.window_s * self.sample_rate < math.inf:
            raise ConfigurationError(
                f"window_s must be finite and cover at least one sample, not {self.window_s!r}"
            )
        self.sample_rate = int(self.sample_rate)

    def __call__(self, row: Row) -> Iterator[Row]:
        damage = DamageLog(self.tolerate_damage)
        return damage.mark_rows(self._decode_windows(row, damage))

    def _decode_windows(self, row: Row, damage: DamageLog) -> Iterator[Row]:
        import numpy as np

        from headrace.media.container.packets import StreamDecoder
        from headrace.media.container.streams import open_stream

        file, columns = extract_file(row)
        window_length = round(self.window_s * self.sample_rate)
        with open_stream(file, "audio", damage) as source:
            timed_frames = StreamDecoder(source, damage).decode_frames()
            labeled_frames = _label_with_section_start(timed_frames)
            time_s = 0.0
            for start_s, section in itertools.groupby(labeled_frames, key=lambda pair: pair[1]):
                frames = self._resample_frames(frame for frame, _ in section)
                for index, window in enumerate(_cut_windows(frames, window_length)):
                    time_s = max(time_s, start_s + index * window_length / self.sample_rate)
                    samples = np.frombuffer(window, np.float32)
                    yield {**columns, "samples": samples, "timestamp_s": time_s}

    def _resample_frames(self, frames: Iterable["AudioFrame"]) -> Iterator["AudioFrame"]:
        from av import AudioResampler

        for (source_rate, _, layout_name), same_format_frames in itertools.groupby(
            frames, key=lambda frame: (frame.sample_rate, frame.format.name, frame.layout.name)
        ):
            if not MIN_SAMPLE_RATE <= source_rate <= MAX_SAMPLE_RATE:
                raise MediaError(
                    f"the file's sample rate of {source_rate} Hz is outside the supported range, "
                    f"{MIN_SAMPLE_RATE} to {MAX_SAMPLE_RATE} Hz"
                )
            # Without rematrix_maxval, a floating-point downmix of stereo exceeds full scale.
            resampler = AudioResampler(
                "flt", "mono", self.sample_rate, options={"rematrix_maxval": "1"}, threads=1
            )
            has_downmix = _DOWNMIXED_LAYOUT.fullmatch(layout_name)
            for frame in same_format_frames:
                yield from resampler.resample(frame if has_downmix else _average_channels(frame))
            yield from resampler.resample(None)


def _average_channels(frame: "AudioFrame") -> "AudioFrame":
    import numpy as np
    from av import AudioFrame

    samples = frame.to_ndarray()
    channels = samples if frame.format.is_planar else samples.reshape(frame.samples, -1).T
    mean = channels.mean(axis=0, keepdims=True, dtype=np.float32)
    if samples.dtype.kind != "f":
        mean = mean / 2 ** (frame.format.bits - 1) - (samples.dtype.kind == "u")
    mono_frame = AudioFrame.from_ndarray(mean, "flt", "mono")
    mono_frame.sample_rate = frame.sample_rate
    return mono_frame


def _cut_windows(frames: Iterable["AudioFrame"], window_length: int) -> Iterator[bytearray]:
    window_bytes = window_length * _SAMPLE_BYTES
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

    Filling a gap with silence instead would let one timestamp cause unbounded output. Samples
    that overlap, as at each join of compressed audio, are kept and also start a section.
    """
    start_s = end_s = -math.inf
    for frame, time_s, latest_s in _add_latest_times(timed_frames):
        if time_s - end_s > _MAX_GAP_S or end_s - latest_s > _MAX_GAP_S:
            start_s = end_s = time_s
        end_s += frame.samples / frame.sample_rate
        yield frame, start_s


def _add_latest_times(
    timed_frames: Iterable[tuple["AudioFrame", float]],
) -> Iterator[tuple["AudioFrame", float, float]]:
    """Add the latest time of each frame that the next timestamps imply, to the end of a burst."""
    # Each frame with its time, and that time less the duration of all samples before it.
    queue, duration_s = collections.deque[tuple["AudioFrame", float, float]](), 0.0
    for frame, time_s in timed_frames:
        is_in_burst = bool(queue) and time_s - queue[-1][1] < frame.samples / frame.sample_rate / 2
        lookahead_s = _MAX_BURST_S if is_in_burst else _MIN_LOOKAHEAD_S
        queue.append((frame, time_s, time_s - duration_s))
        while duration_s - (preceding_s := queue[0][1] - queue[0][2]) > lookahead_s:
            latest_s = preceding_s + max(offset_s for _, _, offset_s in queue)
            yield *queue.popleft()[:2], latest_s
        duration_s += frame.samples / frame.sample_rate
    yield from ((frame, time_s, math.inf) for frame, time_s, _ in queue)
