"""Decoding audio in runs of regular packets. See journal/audio-decoding.md.

A packet takes FFmpeg about 25 µs, and the checks and clocks of a single packet half as much again.
"""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import Any

import av
import av.logging

from headrace.media.container.packets import StreamDecoder, is_frame_damaged
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.container.streams import LogRecords

# The samples per channel that are joined. More would save little, and leave the cache.
BLOCK_LENGTH = 65_536


class AudioRunDecoder(StreamDecoder):
    """Finds the same damage and gives the same samples and gaps as its base, in fewer frames.

    A packet is regular if nothing is wrong with it, and its one frame starts and ends exactly where
    the sample count says. Any other packet ends the run, and passes the checks of the base class.
    """

    # The packet that ended a run, its frames, its error, and how much of the log precedes those.
    _last_result: tuple["av.Packet[Any] | None", list[Any], str | None, int]

    def _decode_packets(self) -> Iterator[Any]:
        # The checks of MPEG streams span packets, and "is_damaged" must start at the same row.
        if self._source.format_name in ("mpeg", "mpegts") or self._damage.is_tolerated:
            yield from super()._decode_packets()
            return
        packets = itertools.chain(self._start_demuxer(), [None])
        while True:
            with av.logging.Capture() as log_records:
                frames = list(self._join_run(self._decode_run(packets, log_records)))
            packet, last_frames, cause, demuxer_record_count = self._last_result
            self._check_log(log_records[:demuxer_record_count])
            decoder_log = log_records[demuxer_record_count:]
            yield from frames + self._check_frames(packet, last_frames, cause, decoder_log)
            if packet is None:
                return
            self._count_packet(packet)

    def _decode_run(
        self, packets: Iterator["av.Packet[Any] | None"], log_records: LogRecords
    ) -> Iterator[Any]:
        """Yield the frames of regular packets, and leave the next packet in `_last_result`."""
        time_base = self._stream.time_base
        numerator, denominator = time_base.numerator, time_base.denominator
        end_pts, sample_count = None, 0
        for packet in packets:
            demuxer_record_count = len(log_records)
            frames, cause = self._call_decoder(packet)
            if (
                len(frames) != 1
                or log_records
                or packet is None
                or packet.is_corrupt
                or self._is_starting
                or self._suspected_cause
                or sample_count >= BLOCK_LENGTH
                or is_frame_damaged(frame := frames[0])
            ):
                break
            pts, duration, length = frame.pts, frame.duration, frame.samples
            if (
                pts is None
                or pts != frame.best_effort_timestamp
                or (sample_count and pts != end_pts)
                or duration * numerator * frame.sample_rate != length * denominator
            ):
                break
            end_pts, sample_count = pts + duration, sample_count + length
            self._count_packet(packet)
            yield frame
        self._last_result = (packet, frames, cause, demuxer_record_count)

    def _join_run(self, run: Iterator[Any]) -> Iterator[Any]:
        """Join the frames of `run` but those at its ends, which a clock compares with others."""
        head_s = 0.0
        # Within this time, a clock has absorbed any small step back at the start.
        while head_s <= MAX_JITTER_S and (frame := next(run, None)):
            head_s += frame.samples / frame.sample_rate
            yield frame
        tail: list[Any] = []
        for block in join_frames(_hold_last(run, tail), math.inf):
            block.pts = block.best_effort_timestamp  # It is that of the block's first frame.
            block.duration = round(
                block.samples / block.sample_rate / float(self._stream.time_base)
            )
            yield block
        yield from tail


def _hold_last(frames: Iterator[Any], tail: list[Any]) -> Iterator[Any]:
    """Yield all `frames` but the last, which remains in `tail`."""
    for frame in frames:
        yield from tail
        tail[:] = [frame]


def join_frames(frames: Iterable[Any], min_length: float) -> Iterator[Any]:
    """Concatenate frames of one format until they have `min_length` samples. PTS are lost."""
    fifo = av.AudioFifo()
    for frame in frames:
        frame.pts = None
        if frame.samples >= min_length:
            yield from filter(None, [fifo.read(), frame])
            continue
        try:
            fifo.write(frame)
        except ValueError:  # The sample rate, the format or the layout has changed.
            yield from filter(None, [fifo.read()])
            fifo = av.AudioFifo()
            fifo.write(frame)
        if fifo.samples >= min_length:
            yield fifo.read()
    yield from filter(None, [fifo.read()])
