"""Which packets the selected frames depend on. Nothing here reads a file."""

import bisect
import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.media.container.packet_table import PacketTable
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.container.timestamps import StreamClock
from headrace.media.video.selection import Frame, FrameSelection

# At a keyframe, a frame interval that differs this much from the previous one may be a join.
_MAX_INTERVAL_RATIO = 1.5


class PacketRun(NamedTuple):
    """Consecutive packets that start with a keyframe, and are decoded without any others.

    Attributes:
        offset: Where the first packet is in the file.
        pts: The timestamp of each packet, in decoding order.
        frames: The frames that the packets must give, by timestamp.
    """

    offset: int
    pts: list[int]
    frames: dict[int, Frame]


class DecodingPlan(NamedTuple):
    """The runs that give the frames with `selected_indices`.

    The first run starts with the stream, and its first frame is the video's. That shows whether
    the frames are counted from the right one, and gives the decoder what only that frame carries.
    """

    runs: list[PacketRun]
    selected_indices: list[int]
    is_reordered: bool


class FrameIndex:
    """The frames that a full decode would give, predicted from a `PacketTable`.

    Args:
        is_complete: False for a recording whose last packet may be cut off.
    """

    def __init__(self, table: PacketTable, clock: StreamClock, is_complete: bool) -> None:
        self.table = table
        self._is_complete = is_complete
        self._convert_timestamp, self._tick_s = clock.convert_timestamp, clock.tick_s
        order = np.argsort(table.pts)
        # The index of each frame's packet.
        self._packet_indices = order[~table.is_discarded[order]]
        self._pts = table.pts[self._packet_indices]
        # Decoding can start at a visible keyframe, and at the first packet.
        is_entry = table.is_keyframe & ~table.is_discarded
        is_entry[0] = True
        self._entry_indices = np.flatnonzero(is_entry)

    def has_ordered_timestamps(self) -> bool:
        """Return whether the timestamps identify the frames, and those of each GOP are later."""
        pts, entry_indices = self.table.pts, self._entry_indices
        if not self.table.is_keyframe[0] or not len(self._pts) or self._pts[0] < pts[0]:
            return False
        earliest_pts = np.minimum.reduceat(pts, entry_indices)
        latest_pts = np.maximum.reduceat(pts, entry_indices)
        if len(np.unique(pts)) < len(pts) or (earliest_pts[1:] <= latest_pts[:-1]).any():
            return False
        intervals = np.diff(self._pts)
        # One late timestamp makes its frame seem the last one, which only decoding it corrects.
        is_last_reordered = len(intervals) and self._packet_indices[-1] < self._packet_indices[-2]
        return not (
            is_last_reordered and intervals[-1] - intervals.min() > MAX_JITTER_S / self._tick_s
        )

    def is_continuous(self) -> bool:
        """Return whether each packet gives one frame. At a join of open GOPs, some give none."""
        if self.table.order_counts:
            return self._has_continuous_order_counts()
        pts, entry_indices, intervals = self.table.pts, self._entry_indices, np.diff(self._pts)
        earliest_pts = np.minimum.reduceat(pts, entry_indices)
        latest_pts = np.maximum.reduceat(pts, entry_indices)
        # After a join, leading pictures refer to a GOP that is lost.
        is_uneven = np.abs(np.log(intervals[1:] / intervals[:-1])) >= np.log(_MAX_INTERVAL_RATIO)
        uneven_pts = self._pts[1:-1][is_uneven]
        starts = np.searchsorted(uneven_pts, latest_pts[:-1])
        stops = np.searchsorted(uneven_pts, pts[entry_indices[1:]], "right")
        return not ((earliest_pts < pts[entry_indices])[1:].any() and (starts < stops).any())

    def _has_continuous_order_counts(self) -> bool:
        table = self.table
        ranks = np.searchsorted(np.sort(table.pts), table.pts[list(table.order_counts)]).tolist()
        pairs = itertools.pairwise(zip(ranks, table.order_counts.values(), strict=True))
        return all(
            count.continues_from(previous_count, rank - previous_rank)
            for (previous_rank, previous_count), (rank, count) in pairs
        )

    def select_frames(self, selection: FrameSelection) -> list[Frame]:
        """Return what `selection` takes from the frames."""
        # Whether a frame is the first of its interval depends on the earlier ones in the interval.
        start_s = selection.start_s - (2 / selection.fps if selection.fps else 0)
        pts = self._pts.tolist()
        start = max(0, bisect.bisect_left(pts, start_s, key=self._convert_timestamp) - 1)
        times_s = map(self._convert_timestamp, pts[start:])
        keyframe_flags = self.table.is_keyframe[self._packet_indices[start:]].tolist()
        frames = map(Frame, itertools.count(start), times_s, keyframe_flags)
        return selection.select_frames(frames, self._tick_s)

    def get_frame(self, frame_index: int) -> Frame:
        is_keyframe = bool(self.table.is_keyframe[self._packet_indices[frame_index]])
        return Frame(frame_index, self._convert_timestamp(int(self._pts[frame_index])), is_keyframe)

    def build_plan(self, frames: list[Frame]) -> DecodingPlan:
        """Return the plan for `frames`, which are in order."""
        table = self.table
        required_frames = {0: self.get_frame(0)} | {frame.frame_index: frame for frame in frames}
        last_index = int(np.searchsorted(self._pts, table.pts[-1]))
        # A packet that is cut off gives no frame, which changes the index of later frames.
        if not self._is_complete and last_index < max(required_frames):
            required_frames.setdefault(last_index, self.get_frame(last_index))
        indices = sorted(required_frames)
        starts, stops = self._find_packet_ranges(indices)
        starts[0], stops = 0, np.maximum.accumulate(stops)
        bounds = [0, *(np.flatnonzero(starts[1:] > stops[:-1]) + 1), len(indices)]
        runs = [
            PacketRun(
                int(table.offsets[starts[first]]),
                table.pts[starts[first] : stops[last - 1]].tolist(),
                {int(self._pts[index]): required_frames[index] for index in indices[first:last]},
            )
            for first, last in itertools.pairwise(bounds)
        ]
        is_reordered = bool((np.diff(table.pts) < 0).any())
        selected_indices = [frame.frame_index for frame in frames]
        return DecodingPlan(runs, selected_indices, is_reordered)

    def split_frames(
        self, frames: list[Frame], min_packet_count: float, max_part_count: int
    ) -> list[list[Frame]]:
        """Divide `frames` between GOPs, into parts that depend on equally many packets."""
        if not frames:
            return []
        starts, stops = self._find_packet_ranges([frame.frame_index for frame in frames])
        # The first frame of each GOP, and the packets to decode before it.
        first_indices = np.flatnonzero(np.diff(starts, prepend=-1))
        packet_counts = np.maximum.reduceat(stops - starts, first_indices)
        part_packet_count = max(min_packet_count, packet_counts.sum() / max_part_count)
        part_indices = (packet_counts.cumsum() - packet_counts) // part_packet_count
        bounds = [*first_indices[np.diff(part_indices, prepend=-1) > 0], len(frames)]
        return [frames[start:stop] for start, stop in itertools.pairwise(bounds)]

    def _find_packet_ranges(self, frame_indices: list[int]) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the start and the stop of the packets that each frame may depend on.

        A leading picture of an open GOP is shown before its keyframe, and needs the previous GOP.
        """
        entry_pts = self.table.pts[self._entry_indices]
        entries = np.searchsorted(entry_pts, self._pts[frame_indices], "right") - 1
        return self._entry_indices[entries], self._packet_indices[frame_indices] + 1
