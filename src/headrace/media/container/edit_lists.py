"""MP4 video tracks whose edits FFmpeg misreads. See journal/bugs/edit-lists.md.

FFmpeg's index lists the packets of each edit in turn, from a keyframe before it to one after it,
and hides those outside it. But it starts an edit at the DTS of its first visible packet, which
moves its frames by up to the reorder delay. At a variable frame rate, it can also stop too early.
"""

import itertools
import struct
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO, NamedTuple

import av
import numpy as np

from headrace.media.container.files import preserve_offset
from headrace.media.container.mp4_boxes import (
    find_boxes,
    find_sample_boxes,
    find_track_boxes,
    read_composition_offsets,
)
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.validation.declared_size import read_at

_EMPTY_MEDIA_TIME = -1


class Edit(NamedTuple):
    """Adds `shift` to the times from `media_start` to `media_end`. All are in track ticks."""

    media_start: int
    media_end: int
    shift: int

    def shows_time(self, media_time: Any) -> Any:
        return (self.media_start <= media_time) & (media_time < self.media_end)


class _OmittedSample(NamedTuple):
    """A sample that FFmpeg's index lacks. One that is only a reference has no timestamps."""

    offset: int
    size_bytes: int
    is_keyframe: bool
    pts: int | None
    dts: int | None

    def read_packet(self, file: BinaryIO, previous: "av.Packet[Any]") -> "av.Packet[Any]":
        with preserve_offset(file):
            data = read_at(file, self.offset, self.size_bytes)
        packet: av.Packet[Any] = av.Packet(len(data))
        packet.update(data)
        packet.stream, packet.time_base = previous.stream, previous.time_base
        packet.pts, packet.dts, packet.is_keyframe = self.pts, self.dts, self.is_keyframe
        return packet


class EditedTrack(NamedTuple):
    """How the packets of a track differ from those of FFmpeg's index.

    Attributes:
        jump_indices: The corrected packets that do not follow their predecessor in the track.
        corrections: What the timestamps of each of FFmpeg's packets lack, unless all are right.
        omitted_samples: By the index of FFmpeg's packet that they follow.
    """

    jump_indices: set[int]
    corrections: list[int]
    omitted_samples: dict[int, list[_OmittedSample]]

    def correct_packets(
        self, packets: Iterable["av.Packet[Any]"], file: BinaryIO
    ) -> Iterator["av.Packet[Any]"]:
        """Yield what the edits declare, given FFmpeg's `packets` from the start of the track."""
        for index, packet in enumerate(packets):
            if index < len(self.corrections) and packet.pts is not None and packet.dts is not None:
                packet.pts += self.corrections[index]
                packet.dts += self.corrections[index]
            yield packet
            yield from (
                item.read_packet(file, packet) for item in self.omitted_samples.get(index, ())
            )


def read_edits(file: BinaryIO, stream: Any) -> list[Edit]:
    """Return the edits of `stream` that are not empty."""
    start, stop = find_track_boxes(file, stream.index, b"edts").get(b"elst", (0, 0))
    body = read_at(file, start, max(0, stop - start))
    entry = struct.Struct(">Qq4x" if body.startswith(b"\1") else ">Ii4x")
    count = max(0, min(int.from_bytes(body[4:8]), (len(body) - 8) // entry.size))
    header = read_at(file, find_boxes(file, (b"moov", 0)).get(b"mvhd", (0, 0))[0], 24)
    timescale = int.from_bytes(header[20:] if header.startswith(b"\1") else header[12:16]) or 1
    edits, start = [], 0
    for movie_duration, media_start in entry.iter_unpack(body[8 : 8 + count * entry.size]):
        duration = (movie_duration * stream.time_base.denominator + timescale // 2) // timescale
        if media_start != _EMPTY_MEDIA_TIME:
            edits.append(Edit(media_start, media_start + duration, start - media_start))
        start += duration
    return edits


def build_edited_track(
    file: BinaryIO, stream: Any, unedited_stream: Any, edits: list[Edit]
) -> EditedTrack | None:
    """Compare the index of `stream` with that without its `edits`. None means that it is right."""
    samples = unedited_stream.index_entries
    box_range = find_sample_boxes(file, stream.index).get(b"ctts")
    delays = read_composition_offsets(file, box_range, len(samples))
    dts = np.array([sample.timestamp for sample in samples], np.int64)
    media_times = dts - dts[:1] + (0 if delays is None else delays)
    # The demuxer's packets are those with data.
    indices = {sample.pos: index for index, sample in enumerate(samples) if sample.size}
    entries = [entry for entry in stream.index_entries if entry.size and entry.pos in indices]
    run_starts = _find_jumps(entries, next_offsets=dict(itertools.pairwise(indices)))
    track, omitted_count = EditedTrack(set(), [], {}), 0
    # For each visible frame, its declared time and that of FFmpeg.
    times: list[tuple[int, int]] = []
    remaining_edits, corrections = iter(edits), track.corrections
    for start, stop in itertools.pairwise([0, *run_starts, len(entries)]):
        edit = None
        for index, entry in enumerate(entries[start:stop], start):
            if entry.is_discard:
                continue
            time = int(media_times[indices[entry.pos]])
            while edit is None or not edit.shows_time(time):
                if delays is None or (edit := next(remaining_edits, None)) is None:
                    return EditedTrack(set(run_starts), [], {}) if len(edits) > 1 else None
            shift = entry.timestamp - int(dts[indices[entry.pos]])
            corrections += [edit.shift - shift] * (index + 1 - len(corrections))
            times.append((time + edit.shift, time + shift))
        corrections += (corrections[-1:] or [0]) * (stop - len(corrections))
        if start:
            track.jump_indices.add(start + omitted_count)
        if edit and (
            items := _list_omitted_samples(samples, media_times, indices[entry.pos], edit)
        ):
            track.omitted_samples[stop - 1] = items
            omitted_count += len(items)
    if len(edits) == 1 and not omitted_count:
        return None
    is_right = not omitted_count and _are_times_right(times, float(stream.time_base))
    return track._replace(corrections=[]) if is_right else track


def _find_jumps(entries: list[Any], next_offsets: dict[int, int]) -> list[int]:
    pairs = enumerate(itertools.pairwise(entries), 1)
    return [i for i, (a, b) in pairs if b.is_keyframe and b.pos != next_offsets.get(a.pos)]


def _list_omitted_samples(
    samples: Any, media_times: Any, last_index: int, edit: Edit
) -> list[_OmittedSample]:
    """Return the samples after the one at `last_index`, up to the last that `edit` shows."""
    stop = int(np.flatnonzero(edit.shows_time(media_times))[-1]) + 1
    omitted_samples = []
    for index in range(last_index + 1, stop):
        sample, time = samples[index], int(media_times[index])
        is_shown = edit.shows_time(time)
        pts, dts = (time + edit.shift, sample.timestamp + edit.shift) if is_shown else (None, None)
        omitted_samples.append(
            _OmittedSample(sample.pos, sample.size, sample.is_keyframe, pts, dts)
        )
    return [sample for sample in omitted_samples if sample.size_bytes]


def _are_times_right(times: list[tuple[int, int]], tick_s: float) -> bool:
    """FFmpeg's times stay if they keep the order and differ only by jitter, as in stored rows."""
    declared_times, demuxed_times = np.array(sorted(times), np.int64).reshape(-1, 2).T
    is_jitter = np.abs(demuxed_times - declared_times) <= round(MAX_JITTER_S / tick_s)
    return bool(is_jitter.all() and (np.diff(demuxed_times) > 0).all())
