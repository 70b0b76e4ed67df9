"""MP4 recordings of up to five hours that take almost no disk space.

A recording repeats the encoded segments of `benchmarks.archive`, so only the bytes before and
after its packets are stored. Every machine can then hold the whole archive.
"""

import io
import itertools
import os
import pickle
import zlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import av
import numpy as np

from benchmarks.archive.recordings import (
    ENCODINGS,
    SEGMENT_COUNT,
    SEGMENT_S,
    Encoding,
    Recording,
    SegmentLibrary,
    draw_durations,
)

_MAX_DURATION_S, _DURATION_RATIO, _DAMAGE_BYTES = 5 * 3600, 1.15, 4000


@dataclass(frozen=True)
class StoredRecording:
    """The file is `header`, the segments' packets in a cycle, and `trailer`."""

    recording: Recording
    header: bytes
    trailer: bytes
    first_packet_bytes: int


class Catalog:
    """The recordings in `directory`, which `create` has filled, by ascending duration."""

    def __init__(self, directory: Path) -> None:
        footage, self.items = pickle.loads(zlib.decompress((directory / "catalog").read_bytes()))
        self.library = SegmentLibrary(directory, footage)
        self._cycles: dict[Encoding, bytes] = {}

    @staticmethod
    def create(directory: Path, footage: list[Path]) -> None:
        library = SegmentLibrary(directory, footage)
        exponents = np.arange(np.log(_MAX_DURATION_S / SEGMENT_S) / np.log(_DURATION_RATIO))
        counts = np.unique(np.round(_MAX_DURATION_S / SEGMENT_S / _DURATION_RATIO**exponents))
        recordings = [
            Recording(str(index), ENCODINGS[index % len(ENCODINGS)], 0, int(count) * SEGMENT_S)
            for index, count in enumerate(counts)
        ]
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            items = list(pool.map(partial(_mux_recording, library), recordings[::-1]))[::-1]
        (directory / "catalog").write_bytes(zlib.compress(pickle.dumps((footage, items))))

    def draw_indexes(self, total_s: float, mean_s: float, rng: np.random.Generator) -> np.ndarray:
        """Return the index of the recording that is nearest to each log-normal duration."""
        stored = np.log([item.recording.duration_s for item in self.items])
        drawn = np.log(draw_durations(total_s, mean_s, rng))
        return np.abs(drawn[:, None] - stored).argmin(axis=1)

    def load_packets(self) -> None:
        for encoding in ENCODINGS:
            packets = itertools.chain(*_read_segments(self.library, encoding))
            self._cycles[encoding] = b"".join(map(bytes, packets))

    def read_range(self, index: int, is_damaged: bool, start: int, stop: int) -> Iterator[bytes]:
        """A damaged recording has zeros at the end of a keyframe near its middle."""
        item = self.items[index]
        cycle = memoryview(self._cycles[item.recording.encoding])
        trailer_start = item.recording.size_bytes - len(item.trailer)
        middle_cycle = (trailer_start - len(item.header)) // len(cycle) // 2
        while start < stop:
            cycle_index, offset = divmod(start - len(item.header), len(cycle))
            if start < len(item.header):
                chunk = item.header[start:stop]
            elif start >= trailer_start:
                chunk = item.trailer[start - trailer_start : stop - trailer_start]
            else:
                source = cycle
                if is_damaged and cycle_index == middle_cycle:
                    source, end = bytearray(cycle), item.first_packet_bytes
                    source[end - _DAMAGE_BYTES : end] = bytes(_DAMAGE_BYTES)
                chunk = source[offset : offset + min(stop, trailer_start) - start]
            yield chunk
            start += len(chunk)


class _PacketDiscardingFile(io.RawIOBase):
    """Keeps what an MP4 muxer writes before and after the `packet_bytes` of its `mdat` box."""

    def __init__(self, packet_bytes: int) -> None:
        self.header, self.trailer = bytearray(), bytearray()
        self._packet_bytes, self._position = packet_bytes, 0

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, position: int, whence: int = os.SEEK_SET) -> int:
        self._position = position
        return position

    def write(self, data: bytes) -> int:
        if not self.header:
            self.header += data[: data.index(b"mdat") + 4]
        if self._position < len(self.header):
            patch = data[: len(self.header) - self._position]
            self.header[self._position : self._position + len(patch)] = patch
        offset = self._position - len(self.header) - self._packet_bytes
        if offset + len(data) > 0:
            self.trailer[max(0, offset) : offset + len(data)] = data[max(0, -offset) :]
        self._position += len(data)
        return len(data)


def _read_segments(library: SegmentLibrary, encoding: Encoding) -> list[list[av.Packet]]:
    segments = []
    for index in range(SEGMENT_COUNT):
        with av.open(library.get_path(encoding, index)) as container:
            segments.append([packet for packet in container.demux(video=0) if packet.size])
    return segments


def _mux_recording(library: SegmentLibrary, recording: Recording) -> StoredRecording:
    segments, indexes = _read_segments(library, recording.encoding), recording.list_segments()
    sizes = [sum(packet.size for packet in packets) for packets in segments]
    times = [[(packet.pts, packet.dts) for packet in packets] for packets in segments]
    packet_bytes = sum(sizes[index] for index in indexes)
    file = _PacketDiscardingFile(packet_bytes)
    with (
        av.open(library.get_path(recording.encoding, 0)) as template,
        av.open(file, "w", "mp4", buffer_size=1 << 20) as output,
    ):
        stream = output.add_stream_from_template(template.streams.video[0])
        segment_ticks = int(SEGMENT_S / template.streams.video[0].time_base)
        for number, index in enumerate(indexes):
            for packet, (pts, dts) in zip(segments[index], times[index], strict=True):
                packet.stream = stream
                packet.pts, packet.dts = pts + number * segment_ticks, dts + number * segment_ticks
                output.mux_one(packet)
    size_bytes = len(file.header) + packet_bytes + len(file.trailer)
    return StoredRecording(
        Recording(recording.uri, recording.encoding, 0, recording.duration_s, False, size_bytes),
        bytes(file.header),
        bytes(file.trailer),
        segments[0][0].size,
    )
