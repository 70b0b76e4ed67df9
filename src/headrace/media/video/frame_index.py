"""The frames that a full decode would give, predicted without one. Nothing here reads a file."""

import itertools

import numpy as np

from headrace.media.container.packet_table import PacketTable
from headrace.media.container.restarts import MAX_JITTER_S
from headrace.media.container.timestamps import StreamClock
from headrace.media.video.plan import DecodingPlan, PacketRun, SelectedFrames, Units
from headrace.media.video.selection import FrameSelection, FrameTimes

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
        self._clock = clock
        order = np.argsort(table.pts).astype(np.int32)
        self._ranks = np.empty_like(order)
        self._ranks[order] = np.arange(len(order), dtype=np.int32)
        # The index of each frame's packet.
        self._packet_indices = order[~table.is_discarded[order]]
        self._pts = table.pts[self._packet_indices]
        # Decoding can start at a visible keyframe, and at the first packet.
        is_entry = table.is_keyframe & ~table.is_discarded
        is_entry[0] = True
        self._entry_indices = np.flatnonzero(is_entry).astype(np.int32)

    def has_ordered_timestamps(self) -> bool:
        """Return whether the timestamps identify the frames, and those of each GOP are later."""
        pts, entry_indices = self.table.pts, self._entry_indices
        if not self.table.is_keyframe[0] or not len(self._pts) or self._pts[0] < pts[0]:
            return False
        earliest_pts = np.minimum.reduceat(pts, entry_indices)
        latest_pts = np.maximum.reduceat(pts, entry_indices)
        if (earliest_pts[1:] <= latest_pts[:-1]).any() or not np.diff(np.sort(pts)).all():
            return False
        intervals = np.diff(self._pts)
        # One late timestamp makes its frame seem the last one, which only decoding it corrects.
        is_last_reordered = len(intervals) and self._packet_indices[-1] < self._packet_indices[-2]
        max_jitter = MAX_JITTER_S / self._clock.tick_s
        return not (is_last_reordered and intervals[-1] - intervals.min() > max_jitter)

    def is_continuous(self) -> bool:
        """Return whether each packet gives one frame. At a join of open GOPs, some give none."""
        if self.table.order_counts:
            return self._has_continuous_order_counts()
        pts, entry_indices, intervals = self.table.pts, self._entry_indices, np.diff(self._pts)
        earliest_pts = np.minimum.reduceat(pts, entry_indices)
        latest_pts = np.maximum.reduceat(pts, entry_indices)
        # After a join, leading pictures refer to a GOP that is lost.
        ratios = intervals[1:] / intervals[:-1]
        is_uneven = (ratios >= _MAX_INTERVAL_RATIO) | (ratios <= 1 / _MAX_INTERVAL_RATIO)
        uneven_pts = self._pts[1:-1][is_uneven]
        starts = np.searchsorted(uneven_pts, latest_pts[:-1])
        stops = np.searchsorted(uneven_pts, pts[entry_indices[1:]], "right")
        return not ((earliest_pts < pts[entry_indices])[1:].any() and (starts < stops).any())

    def _has_continuous_order_counts(self) -> bool:
        table = self.table
        ranks = self._ranks[list(table.order_counts)].tolist()
        pairs = itertools.pairwise(zip(ranks, table.order_counts.values(), strict=True))
        return all(
            count.continues_from(previous_count, rank - previous_rank)
            for (previous_rank, previous_count), (rank, count) in pairs
        )

    def build_plan(self, selection: FrameSelection, first_count: int = 1) -> DecodingPlan:
        """The plan decodes the video's first `first_count` frames, whether selected or not."""
        first_pts = self._pts[:first_count].copy()
        table, frames = self.table, self._select_frames(selection)
        units, cut_pts = self._build_units(frames), None
        last_index = int(np.searchsorted(self._pts, table.pts[-1]))
        # A packet that is cut off gives no frame, which changes the index of later frames.
        if not self._is_complete and len(frames.pts) and last_index < frames.frame_indices[-1]:
            cut_pts = int(self._pts[last_index])
            gop = np.searchsorted(table.pts[self._entry_indices], cut_pts, "right") - 1
            units.starts[-1] = min(units.starts[-1], self._entry_indices[gop])
            units.stops[-1] = max(units.stops[-1], self._packet_indices[last_index] + 1)
        return DecodingPlan(
            table,
            self._clock,
            PacketRun(0, int(self._packet_indices[:first_count].max()) + 1, first_pts),
            frames,
            units,
            cut_pts,
            range(self._find_last_packet(selection.end_s) + 1),
            self._ranks,
            is_reordered=bool((table.pts[1:] < table.pts[:-1]).any()),
        )

    def _select_frames(self, selection: FrameSelection) -> SelectedFrames:
        pts, clock = self._pts, self._clock
        is_keyframe = self.table.is_keyframe[self._packet_indices]
        times = FrameTimes(
            lambda index: clock.convert_timestamp(int(pts[index])),
            lambda indices: clock.estimate_times(pts[indices]),
            clock.tick_s,
        )
        indices = selection.select_indices(times, is_keyframe)
        if len(indices) == len(pts):
            return SelectedFrames(pts, indices, is_keyframe)
        return SelectedFrames(pts[indices], indices, is_keyframe[indices])

    def _build_units(self, frames: SelectedFrames) -> Units:
        """A leading picture of an open GOP is shown before its keyframe, and needs the last GOP."""
        bounds = np.searchsorted(frames.pts, self.table.pts[self._entry_indices])
        frame_counts = np.diff(bounds, append=len(frames.pts)).astype(np.int32)
        is_unit = frame_counts > 0
        stops = np.maximum.reduceat(self._packet_indices[frames.frame_indices], bounds[is_unit])
        return Units(self._entry_indices[is_unit], stops + 1, frame_counts[is_unit])

    def _find_last_packet(self, end_s: float) -> int:
        """Return the index of the first keyframe after `end_s`, or else of the last packet."""
        pts, indices = self.table.pts, np.flatnonzero(self.table.is_keyframe)
        late_indices = (i for i in indices if self._clock.convert_timestamp(int(pts[i])) > end_s)
        return int(next(late_indices, len(pts) - 1))
