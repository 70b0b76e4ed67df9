"""The offsets that make time continue where the timestamps of a file restart."""

import collections
import copy
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import av

# As in the ffmpeg command, a smaller step back is jitter, and a larger jump of all streams is a
# restart of the clock.
MAX_JITTER_S = 0.1
MAX_GAP_S = 10.0
_MAX_INTERLEAVING_S = 1.0
MAX_LOOKAHEAD_PACKETS = 256
# The demuxer and the parser each hold a packet of a stream until the next one starts.
_MAX_DELAYED_PACKETS = 2
# A restart up to this size may be jitter too, so later gaps reverse it.
MAX_REVERSIBLE_STEP_S = 1.0


@dataclass
class StreamTimeline:
    """The offset of one stream, and the times of its last packet or frame with that offset.

    Attributes:
        restart_count: The restarts of the file that the stream has passed.
        gap_s: The last gap, unless a step back followed it.
        byte_offset: The file offset of the last packet that has both an offset and a DTS.
    """

    restart_count: int = 0
    offset_s: float = 0.0
    start_s: float = -math.inf
    end_s: float = -math.inf
    gap_s: float = 0.0
    byte_offset: int = 0
    _recording_start_s: float = math.inf
    _last_step_s: float = 0.0
    _reversible_s: float = 0.0

    def is_step_back(self, declared_s: float) -> bool:
        """Return whether `declared_s` is earlier than the last time by more than jitter."""
        return declared_s + self.offset_s < min(self.start_s, self.end_s - MAX_JITTER_S)

    def cancel_gap(self, declared_s: float) -> bool:
        """Step back if that returns to the clock before the last gap, which was then no gap."""
        step_s = self.end_s - declared_s - self.offset_s
        if not self.gap_s or abs(step_s - self.gap_s) > MAX_JITTER_S:
            return False
        self.start_s = self.end_s = declared_s + self.offset_s
        self.gap_s = 0.0
        return True

    def may_be_jitter(self, declared_s: float) -> bool:
        """Return whether a step back is short, and does not reach the last recording's start."""
        is_short = 0 < self.end_s - declared_s - self.offset_s <= MAX_REVERSIBLE_STEP_S
        return is_short and declared_s > self._recording_start_s + MAX_JITTER_S

    def restart_clock(self, declared_s: float, offset_s: float) -> None:
        self._last_step_s = offset_s - self.offset_s
        if self.may_be_jitter(declared_s):
            self._reversible_s = min(self._reversible_s + self._last_step_s, MAX_REVERSIBLE_STEP_S)
        else:
            self._reversible_s, self._recording_start_s = 0.0, declared_s
        self.offset_s, self.gap_s = offset_s, 0.0
        self.start_s = self.end_s = -math.inf

    def advance_clock(self, declared_s: float, duration_s: float) -> None:
        """Record the next packet or frame. The gap before it may reverse earlier restarts."""
        self._recording_start_s = min(self._recording_start_s, declared_s)
        gap_s = declared_s + self.offset_s - self.end_s
        if 0 < duration_s / 2 < gap_s < math.inf:
            is_return = abs(gap_s - self._last_step_s) <= MAX_JITTER_S
            reversed_s = min(gap_s, max(self._reversible_s, self._last_step_s * is_return))
            self._reversible_s = max(0.0, self._reversible_s - reversed_s)
            self._last_step_s *= not reversed_s
            self.offset_s -= reversed_s
            gap_s -= reversed_s
        if MAX_JITTER_S < gap_s < math.inf:
            self.gap_s = gap_s
        time_s = declared_s + self.offset_s
        # The end advances during small steps back, so that a series of them becomes a restart.
        self.end_s = (self.end_s if time_s <= self.start_s else time_s) + duration_s
        self.start_s = max(self.start_s, time_s)


class _PacketQueue:
    def __init__(self, packets: Iterable["av.Packet[Any]"]) -> None:
        self._packets = iter(packets)
        self._buffer: collections.deque[av.Packet[Any]] = collections.deque()

    def pop_packets(self) -> Iterator["av.Packet[Any]"]:
        for packet in self._packets:
            yield packet
            while self._buffer:
                yield self._buffer.popleft()

    def peek_packets(self) -> Iterator["av.Packet[Any]"]:
        yield from self._buffer
        for packet in self._packets:
            self._buffer.append(packet)
            yield packet


def remove_restarts(
    packets: Iterable["av.Packet[Any]"], on_shift: Callable[[], None] = lambda: None
) -> Iterator["av.Packet[Any]"]:
    """Shift the timestamps after a restart. A gap that another stream covers is not a restart.

    The PTS of reordered video passes a pause before the DTS does. So a packet whose PTS is far
    ahead waits until the DTS reaches it, and then takes the offset of that time.
    """
    held_packets: list[av.Packet[Any]] = []
    # Those of `held_packets` that are ahead, with their declared DTS and PTS.
    early_packets: list[tuple[av.Packet[Any], int, int]] = []
    # By stream. Times count from the first declared PTS, so that one must not move.
    starts_early: dict[int, bool] = {}
    for packet, offset in _pair_with_offsets(packets):
        dts, pts = packet.dts, packet.pts
        if offset:
            on_shift()
            packet.dts = None if dts is None else dts + offset
            packet.pts = None if pts is None else pts + offset
        for item in list(early_packets):
            early_packet, early_dts, early_pts = item
            if dts is not None and early_packet.stream_index == packet.stream_index:
                if early_dts < dts <= early_pts:
                    early_packet.pts = early_pts + offset
                if not early_dts < dts < early_pts:
                    early_packets.remove(item)
        if dts is not None and pts is not None:
            is_early = (pts - dts) * float(packet.time_base) > MAX_GAP_S / 2
            if not starts_early.setdefault(packet.stream_index, is_early) and is_early:
                early_packets.append((packet, dts, pts))
        held_packets.append(packet)
        if not early_packets or len(held_packets) >= MAX_LOOKAHEAD_PACKETS:
            yield from held_packets
            held_packets, early_packets = [], []
    yield from held_packets


def _pair_with_offsets(
    packets: Iterable["av.Packet[Any]"],
) -> Iterator[tuple["av.Packet[Any]", int]]:
    """Yield each packet with the number of ticks to add to its DTS."""
    timelines: dict[int, StreamTimeline] = {}
    # The stream that restarted first sets the offset, which keeps the others in sync.
    leader, file_end_s = StreamTimeline(), None
    queue = _PacketQueue(packets)
    for packet in queue.pop_packets():
        if packet.stream_index not in timelines:
            recording = _find_recording(packet, leader, timelines, queue.peek_packets())
            timelines[packet.stream_index] = StreamTimeline(*recording)
        timeline, tick_s = timelines[packet.stream_index], float(packet.time_base)
        if packet.dts is not None:
            if packet.pts is not None and packet.pts < packet.dts:
                # FFmpeg derives a missing DTS from earlier packets, also across a restart.
                packet.dts = packet.pts
            declared_s = packet.dts * tick_s
            file_end_s = declared_s if file_end_s is None else file_end_s
            if declared_s + timeline.offset_s > file_end_s + MAX_GAP_S or (
                timeline.is_step_back(declared_s) and not timeline.cancel_gap(declared_s)
            ):
                offset_s = max(timeline.end_s, file_end_s - _MAX_INTERLEAVING_S) - declared_s
                is_first = timeline.restart_count == leader.restart_count
                if timeline.may_be_jitter(declared_s):
                    offset_s = timeline.end_s - declared_s
                elif is_first or abs(offset_s - leader.offset_s) > MAX_GAP_S:
                    waiting = {
                        index: item
                        for index, item in timelines.items()
                        if item.restart_count <= leader.restart_count or item is timeline
                    }
                    offset_s = _align_offset(offset_s, waiting, packet, queue.peek_packets())
                    timeline.restart_count, leader = leader.restart_count + 1, timeline
                else:
                    recording = _find_recording(packet, leader, timelines, queue.peek_packets())
                    timeline.restart_count, offset_s = recording
                    offset_s = max(offset_s, timeline.end_s - declared_s)
                timeline.restart_clock(declared_s, offset_s)
            timeline.advance_clock(declared_s, (packet.duration or 0) * tick_s)
            timeline.byte_offset = packet.pos or timeline.byte_offset
            file_end_s = max(file_end_s, timeline.end_s)
        else:
            # In MPEG-PS, only the first packet that starts in a PES packet has timestamps.
            timeline.end_s += (packet.duration or 0) * tick_s
        yield packet, round(timeline.offset_s / tick_s)


def _find_recording(
    first_packet: "av.Packet[Any]",
    leader: StreamTimeline,
    timelines: dict[int, StreamTimeline],
    packets: Iterator["av.Packet[Any]"],
) -> tuple[int, float]:
    """Return the restart count and the offset for a stream's first packet in a recording.

    They are those of `leader`, unless the packet has overtaken the next restart of another stream.
    """
    first_s = math.inf
    if first_packet.dts is not None:
        first_s = float(first_packet.dts * first_packet.time_base)
    pending = {
        index: copy.copy(timeline)
        for index, timeline in timelines.items()
        if timeline.restart_count == leader.restart_count
        and first_s + leader.offset_s < timeline.start_s - MAX_JITTER_S
        # The demuxer holds a still picture until the next recording, but it is stored earlier.
        and (first_packet.pos is None or first_packet.pos >= timeline.byte_offset)
    }
    packet_counts: collections.Counter[int] = collections.Counter()
    for packet in itertools.islice(packets, MAX_LOOKAHEAD_PACKETS if pending else 0):
        if not (timeline := pending.get(packet.stream_index)):
            continue
        packet_counts[packet.stream_index] += 1
        if packet.dts is not None:
            declared_s = float(min(packet.dts, packet.pts or packet.dts) * packet.time_base)
            if timeline.is_step_back(declared_s) and not timeline.may_be_jitter(declared_s):
                lag_s = timeline.start_s - timeline.offset_s - first_s
                # Otherwise it may be the only audio of a short recording, which is stored last.
                is_later = lag_s > _MAX_INTERLEAVING_S or (
                    packet.pos is not None and packet.pos < (first_packet.pos or 0)
                )
                if is_later and abs(declared_s - first_s) < lag_s:
                    return leader.restart_count + 1, timeline.end_s - declared_s
                break
            timeline.advance_clock(declared_s, float((packet.duration or 0) * packet.time_base))
        else:
            timeline.end_s += float((packet.duration or 0) * packet.time_base)
        if packet_counts[packet.stream_index] > _MAX_DELAYED_PACKETS:
            break
    return leader.restart_count, leader.offset_s


def _align_offset(
    offset_s: float,
    timelines: dict[int, StreamTimeline],
    first_packet: "av.Packet[Any]",
    packets: Iterator["av.Packet[Any]"],
) -> float:
    """Return `offset_s`, or a larger one if another stream that restarts needs it to continue."""
    pending = {index: copy.copy(timeline) for index, timeline in timelines.items()}
    del pending[first_packet.stream_index]
    required_s = offset_s
    for packet in itertools.islice(packets, MAX_LOOKAHEAD_PACKETS if pending else 0):
        if packet.dts is None or not (timeline := pending.get(packet.stream_index)):
            continue
        declared_s = float(packet.dts * packet.time_base)
        is_near = declared_s + timeline.offset_s <= timeline.end_s + MAX_GAP_S
        if is_near and (
            timeline.may_be_jitter(declared_s) or not timeline.is_step_back(declared_s)
        ):
            timeline.advance_clock(declared_s, float((packet.duration or 0) * packet.time_base))
            continue
        if timeline.end_s - declared_s <= offset_s + MAX_GAP_S:
            required_s = max(required_s, timeline.end_s - declared_s)
        del pending[packet.stream_index]
        if not pending:
            break
    return required_s if required_s - offset_s > MAX_JITTER_S else offset_s


def measure_restart_steps(packets: Iterable["av.Packet[Any]"]) -> list[float]:
    """Return, for each restart of all streams, its step to the end of the previous recording."""
    # The start and the end of each recording of each stream.
    spans: dict[int, list[list[float]]] = {}
    for packet in packets:
        if packet.pts is None:
            continue
        start_s = float(packet.pts * packet.time_base)
        recordings = spans.setdefault(packet.stream_index, [[start_s, start_s]])
        if packet.is_keyframe and start_s < recordings[-1][1] - MAX_REVERSIBLE_STEP_S:
            recordings.append([start_s, start_s])
        recordings[-1][1] = max(
            recordings[-1][1], start_s + float((packet.duration or 0) * packet.time_base)
        )
    if len({len(recordings) for recordings in spans.values()}) != 1:
        return []
    return [
        max(end_s for _, end_s in previous) - min(start_s for start_s, _ in following)
        for previous, following in itertools.pairwise(zip(*spans.values(), strict=True))
    ]
