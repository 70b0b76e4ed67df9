"""The audio decoding stage."""

import collections
import itertools
import math
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import KW_ONLY, dataclass
from typing import TYPE_CHECKING, BinaryIO, Literal, NamedTuple

from headrace.errors import ConfigurationError, MediaError
from headrace.media.rows import (
    Decoder,
    Row,
    extract_file,
    read_segment,
    require_library,
    validate_column_name,
)
from headrace.media.validation.damage import DamageLog
from headrace.storage.object_copies import use_copy
from headrace.storage.reader import is_remote_file

if TYPE_CHECKING:
    from av import AudioFrame, AudioLayout

    from headrace.media.container.streams import OpenStream

# The limits bound what the resampler allocates for the rate that a header declares.
MIN_SAMPLE_RATE = 1_000
MAX_SAMPLE_RATE = 768_000

# The addend keeps the rounding errors of sums from deciding about a gap of exactly 0.1 s.
_MAX_GAP_S = 0.1 + 1e-7
# The packets of a burst have almost equal arrival times, so they overlap until the next burst.
_MAX_BURST_S = 10.0
_MIN_LOOKAHEAD_S = 1.0
# No output of the resampler depends on input that is this much later.
_MAX_FILTER_S = 0.1
_SAMPLE_BYTES = 4


@dataclass(eq=False)
class AudioDecoder(Decoder):
    """A `flat_map` stage that replaces "data" with "samples" and "timestamp_s".

    "samples" is a mono float32 array of `window_s` seconds at `sample_rate`, with full scale at 1.
    A window is shorter at the end of the file and before a gap or an overlap. A damaged file
    raises `MediaError`, unless `tolerate_damage` keeps what can be decoded and adds "is_damaged".

    Attributes:
        if_missing: "skip" gives no rows for a file without an audio stream, instead of raising.
        start_column, end_column: The columns that bound a segment, in seconds. It has the samples
            of the whole file with start <= time < end, and its first window starts with the first.
    """

    sample_rate: int = 16_000
    window_s: float = 1.0
    _: KW_ONLY
    tolerate_damage: bool = False
    if_missing: Literal["error", "skip"] = "error"
    start_column: str | None = None
    end_column: str | None = None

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
        if self.if_missing not in ("error", "skip"):
            raise ConfigurationError(
                f"if_missing must be 'error' or 'skip', not {self.if_missing!r}"
            )
        validate_column_name("start_column", self.start_column)
        validate_column_name("end_column", self.end_column)
        self.sample_rate = int(self.sample_rate)

    def __call__(self, row: Row) -> Iterator[Row]:
        damage = DamageLog(self.tolerate_damage)
        return damage.mark_rows(self._decode_windows(row, damage))

    def _decode_windows(self, row: Row, damage: DamageLog) -> Iterator[Row]:
        import numpy as np

        from headrace.media.container.audio_runs import AudioRunDecoder

        file, columns = extract_file(row)
        start_s, end_s = read_segment(row, self.start_column, self.end_column)
        window_length = round(self.window_s * self.sample_rate)
        with ExitStack() as cleanup:
            if (source := self._open_source(file, damage, cleanup)) is None:
                return
            timed_frames = AudioRunDecoder(source, damage).decode_frames()
            labeled_frames = _label_with_section(timed_frames, end_s)
            time_s = 0.0
            for (_, section_s), section in itertools.groupby(labeled_frames, lambda pair: pair[1]):
                frames = self._resample_frames(frame for frame, _ in section)
                start, stop = (self._count_samples(t - section_s) for t in (start_s, end_s))
                windows = _cut_windows(_slice_samples(frames, start, stop), window_length)
                for index, window in enumerate(windows):
                    offset_s = (start + index * window_length) / self.sample_rate
                    time_s = max(time_s, section_s + offset_s)
                    samples = np.frombuffer(window, np.float32)
                    yield {**columns, "samples": samples, "timestamp_s": time_s}

    def _open_source(
        self, file: BinaryIO, damage: DamageLog, cleanup: ExitStack
    ) -> "OpenStream | None":
        """Return the audio stream, or None for a video or an image that `if_missing` skips."""
        from headrace.media.container.mp4_header import is_read_on_opening
        from headrace.media.container.streams import open_optional_stream

        if is_remote_file(file) and is_read_on_opening(file):
            use_copy(file, may_create=True)
        try:
            source = cleanup.enter_context(open_optional_stream(file, "audio", damage))
        except MediaError:
            if self.if_missing == "skip" and _is_image(file):
                return None
            raise
        if source is None and self.if_missing == "error":
            raise MediaError(
                "the file has no audio stream. Pass if_missing='skip' to give it no rows."
            )
        if source and source.is_iamf_substream:
            damage.report_damage(
                "the file's IAMF audio has several substreams, which FFmpeg cannot mix"
            )
        return source

    def _count_samples(self, duration_s: float) -> int:
        """Return how many samples of a section precede the time `duration_s` after its start."""
        # The rounding keeps the error of a product such as 0.07 * 16000 from adding a sample.
        return math.ceil(round(min(max(0.0, duration_s * self.sample_rate), sys.maxsize), 3))

    def _resample_frames(self, frames: Iterable["AudioFrame"]) -> Iterator["AudioFrame"]:
        from av import AudioResampler

        from headrace.media.container.audio_runs import BLOCK_LENGTH, join_frames

        for (source_rate, _, layout_name), blocks in itertools.groupby(
            frames if self.tolerate_damage else join_frames(frames, BLOCK_LENGTH // 2),
            key=lambda block: (block.sample_rate, block.format.name, block.layout.name),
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
            has_downmix = None
            for block in blocks:
                if has_downmix is None:
                    has_downmix = layout_name in ("mono", "stereo") or _has_downmix(block.layout)
                yield from resampler.resample(block if has_downmix else _average_channels(block))
            yield from resampler.resample(None)


def _is_image(file: BinaryIO) -> bool:
    from headrace.media.image.pillow import read_image_header

    # FFmpeg reads GIF files, so it has refused this one for damage.
    return (header := read_image_header(file)) is not None and header[0] != "GIF"


def _has_downmix(layout: "AudioLayout") -> bool:
    """Return whether FFmpeg can mix `layout`. For a plain channel count, it assumes a default."""
    import av
    import av.logging

    frame = av.AudioFrame("flt", layout, 1)
    frame.sample_rate = MIN_SAMPLE_RATE
    try:
        with av.logging.Capture():
            av.AudioResampler("flt", "mono", threads=1).resample(frame)
    except av.FFmpegError:
        return False
    return True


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


def _slice_samples(frames: Iterable["AudioFrame"], start: int, stop: int) -> Iterator[memoryview]:
    """Yield the bytes of the samples from index `start` to `stop` of mono `frames`."""
    for frame in frames:
        view = memoryview(frame.planes[0])[: frame.samples * _SAMPLE_BYTES]
        yield view[max(0, start) * _SAMPLE_BYTES : max(0, stop) * _SAMPLE_BYTES]
        start, stop = start - frame.samples, stop - frame.samples


def _cut_windows(chunks: Iterable[memoryview], window_length: int) -> Iterator[bytearray]:
    window_bytes = window_length * _SAMPLE_BYTES
    buffer = bytearray()
    for chunk in chunks:
        buffer += chunk
        while len(buffer) >= window_bytes:
            yield buffer[:window_bytes]
            del buffer[:window_bytes]
    if buffer:
        yield buffer[:]


def _label_with_section(
    timed_frames: Iterable[tuple["AudioFrame", float]], stop_s: float
) -> Iterator[tuple["AudioFrame", tuple[int, float]]]:
    """Pair each frame with the index and the start of its gapless section, as far as `stop_s`.

    Filling a gap with silence instead would let one timestamp cause unbounded output. Samples
    that overlap, as at each join of compressed audio, are kept and also start a section.
    Several sections have one start where a muxer gave all packets before a cut the cut's time.
    """
    section, end_s = (0, -math.inf), -math.inf
    for (frame, time_s, duration_s, preceding_s), later in _add_lookahead(timed_frames):
        is_overlap = end_s - time_s > _MAX_GAP_S and bool(later)
        if is_overlap:  # Unless a later timestamp, as at the end of a burst, leaves room.
            offset_s = max(item.time_s - item.preceding_s for item in later)
            is_overlap = end_s - (preceding_s + offset_s) > _MAX_GAP_S
        if is_overlap or time_s - end_s > _MAX_GAP_S:
            section, end_s = (section[0] + 1, time_s), time_s
        if min(time_s, end_s) > stop_s + _MAX_FILTER_S:
            return
        end_s += duration_s
        yield frame, section


class _TimedFrame(NamedTuple):
    frame: "AudioFrame"
    time_s: float
    duration_s: float
    # The duration of all earlier samples.
    preceding_s: float


def _add_lookahead(
    timed_frames: Iterable[tuple["AudioFrame", float]],
) -> Iterator[tuple[_TimedFrame, Sequence[_TimedFrame]]]:
    """Pair each frame with those that follow it to the end of a burst. The last ones get none."""
    queue, preceding_s, previous_s = collections.deque[_TimedFrame](), 0.0, -math.inf
    for frame, time_s in timed_frames:
        duration_s = frame.samples / frame.sample_rate
        lookahead_s = _MAX_BURST_S if time_s - previous_s < duration_s / 2 else _MIN_LOOKAHEAD_S
        queue.append(_TimedFrame(frame, time_s, duration_s, preceding_s))
        while preceding_s - queue[0].preceding_s > lookahead_s:
            yield queue.popleft(), queue
        preceding_s, previous_s = preceding_s + duration_s, time_s
    yield from ((item, ()) for item in queue)
