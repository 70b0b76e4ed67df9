"""The frames that a full decode would give, predicted without one. Nothing here reads a file."""

import bisect
import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.media.container.packet_table import PacketTable
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.container.timestamps import StreamClock
from headrace.media.video.plan import DecodingPlan, PacketRun
from headrace.media.video.selection import Frame, FrameSelection

# At a keyframe, a frame interval that differs this much from the previous one may be a join.
_MAX_INTERVAL_RATIO = 1.5


class FrameIndex:
    """The frames of a `PacketTable`, in display order.

    Args:
        is_complete: False for a recording whose last packet may be cut off.
    """

    def __init__(self, table: PacketTable, clock: StreamClock, is_complete: bool) -> None:
        self.table = table
        self._is_complete = is_complete
        self._convert_timestamp, self._tick_s = clock.convert_timestamp, clock.tick_s
        self._estimate_times = clock.estimate_times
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
        is_keyframe = self.table.is_keyframe[self._packet_indices]
        indices = selection.find_candidates(self._estimate_times(self._pts), is_keyframe)
        pts = self._pts[indices].tolist()
        start = max(0, bisect.bisect_left(pts, start_s, key=self._convert_timestamp) - 1)
        indices, times_s = indices[start:], map(self._convert_timestamp, pts[start:])
        frames = map(Frame, indices.tolist(), times_s, is_keyframe[indices].tolist())
        return selection.select_frames(frames, self._tick_s)

    def build_plan(self, selection: FrameSelection) -> DecodingPlan:
        table, frames = self.table, self.select_frames(selection)
        starts, stops = self._find_packet_ranges([frame.frame_index for frame in frames])
        bounds = [*np.flatnonzero(np.diff(starts, prepend=-1)).tolist(), len(frames)]
        units = [
            PacketRun(
                int(starts[first]),
                int(stops[first:stop].max()),
                {int(self._pts[frame.frame_index]): frame for frame in frames[first:stop]},
            )
            for first, stop in itertools.pairwise(bounds)
        ]
        last_index = int(np.searchsorted(self._pts, table.pts[-1]))
        # A packet that is cut off gives no frame, which changes the index of later frames.
        if not self._is_complete and frames and last_index < frames[-1].frame_index:
            (start,), (stop,) = self._find_packet_ranges([last_index])
            pts, unit = int(self._pts[last_index]), units[-1]
            is_selected = any(pts in other.frames for other in units[-2:])
            units[-1] = PacketRun(
                min(unit.start, int(start)),
                max(unit.stop, int(stop)),
                unit.frames if is_selected else {pts: None} | unit.frames,
            )
        keyframe_pts = table.pts[table.is_keyframe]
        ranks = np.searchsorted(np.sort(table.pts), keyframe_pts)
        return DecodingPlan(
            table,
            PacketRun(0, int(self._packet_indices[0]) + 1, {int(self._pts[0]): None}),
            units,
            range(self._find_last_packet(selection.end_s) + 1),
            dict(zip(keyframe_pts.tolist(), ranks.tolist(), strict=True)),
            is_reordered=bool((np.diff(table.pts) < 0).any()),
        )

    def _find_last_packet(self, end_s: float) -> int:
        """Return the index of the first keyframe after `end_s`, or else of the last packet."""
        pts, keyframe_indices = self.table.pts, np.flatnonzero(self.table.is_keyframe).tolist()
        late_indices = (i for i in keyframe_indices if self._convert_timestamp(int(pts[i])) > end_s)
        return next(late_indices, len(pts) - 1)

    def _find_packet_ranges(self, frame_indices: list[int]) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the start and the stop of the packets that each frame may depend on.

        A leading picture of an open GOP is shown before its keyframe, and needs the previous GOP.
        """
        entry_pts = self.table.pts[self._entry_indices]
        entries = np.searchsorted(entry_pts, self._pts[frame_indices], "right") - 1
        return self._entry_indices[entries], self._packet_indices[frame_indices] + 1
