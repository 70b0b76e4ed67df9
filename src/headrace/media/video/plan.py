"""Which packets the selected frames depend on. Nothing here reads a file.

Ten hours have millions of frames, so a plan has arrays, and no object per frame or GOP.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.media.container.packet_table import PacketTable
from headrace.media.container.timestamps import StreamClock
from headrace.media.video.selection import Frame


class PlanMismatchError(Exception):
    """The stream is damaged or is not as the plan predicts. Only a full decode tells which.

    Attributes:
        suspect_pts: The last packet that was read, if damage is a likely cause.
    """

    def __init__(self, cause: str, suspect_pts: int | None = None) -> None:
        super().__init__(cause)
        self.suspect_pts = suspect_pts


class PacketRun(NamedTuple):
    """Consecutive packets that start with a keyframe, and are decoded without any others.

    Attributes:
        start, stop: The range of the packets in the plan's table.
        required_pts: The frames that the packets must give, in ascending order.
    """

    start: int
    stop: int
    required_pts: NDArray[np.int64]

    def is_required(self, pts: int) -> bool:
        return _find_value(self.required_pts, pts) is not None


class SelectedFrames(NamedTuple):
    """One entry per selected frame, in display order."""

    pts: NDArray[np.int64]
    frame_indices: NDArray[np.integer]
    is_keyframe: NDArray[np.bool_]


class Units(NamedTuple):
    """One entry per GOP that has a selected frame.

    Attributes:
        starts, stops: The packets that those frames depend on. They overlap if GOPs are open.
    """

    starts: NDArray[np.integer]
    stops: NDArray[np.integer]
    frame_counts: NDArray[np.integer]


class DecodingPlan(NamedTuple):
    """The selected frames of a video, or of a part of it, with their share of the packet table.

    Attributes:
        first_run: The run that gives the video's first frames. That shows whether the frames are
            counted from the right one, and gives the decoder what only the first carries.
        cut_pts: The frame of a last packet that may be cut off, which the last unit must give.
        inspected_range: The packets that must pass inspection for the frames to be right.
        ranks: The position of each packet in the display order of the whole video.
    """

    table: PacketTable
    clock: StreamClock
    first_run: PacketRun
    frames: SelectedFrames
    units: Units
    cut_pts: int | None
    inspected_range: range
    ranks: NDArray[np.integer]
    is_reordered: bool

    def find_frame(self, pts: int) -> Frame | None:
        """Return the frame with that timestamp, if it is selected."""
        frames = self.frames
        if (index := _find_value(frames.pts, pts)) is None:
            return None
        time_s = self.clock.convert_timestamp(pts)
        return Frame(int(frames.frame_indices[index]), time_s, bool(frames.is_keyframe[index]))

    def merge_runs(self) -> Iterator[PacketRun]:
        """Yield disjoint runs that give all frames."""
        starts = np.r_[0, self.units.starts]
        stops = np.maximum.accumulate(np.r_[self.first_run.stop, self.units.stops])
        frame_bounds = np.r_[0, 0, self.units.frame_counts].cumsum()
        bounds = np.r_[0, np.flatnonzero(starts[1:] > stops[:-1]) + 1, len(starts)]
        for first, end in itertools.pairwise(bounds):
            pts = self.frames.pts[frame_bounds[first] : frame_bounds[end]]
            for first_pts in self.first_run.required_pts.tolist() if first == 0 else ():
                pts = _insert_value(pts, first_pts)
            if end == len(starts) and self.cut_pts is not None:
                pts = _insert_value(pts, self.cut_pts)
            yield PacketRun(int(starts[first]), int(stops[end - 1]), pts)

    def slice_units(self, start: int, stop: int) -> "DecodingPlan":
        """Return the plan for the units from `start` to `stop`.

        Consecutive slices both inspect the keyframe between them. If that passes, it repeats every
        parameter set that changed since the previous keyframe. So by induction, the slices
        together verify what one pass over the file does.
        """
        starts, stops, frame_counts = (values[start:stop] for values in self.units)
        inspected, is_last = self.inspected_range, stop >= len(self.units.starts)
        first = int(starts[0]) if start else inspected.start
        end = inspected.stop if is_last else int(self.units.starts[stop]) + 1
        # One further packet keeps the first run from merging with the first unit.
        head_count = min(self.first_run.stop + 1, first)
        indices = np.r_[:head_count, first : max(end, self.first_run.stop, int(stops.max()))]
        shift, frame_start = first - head_count, int(self.units.frame_counts[:start].sum())
        frames = slice(frame_start, frame_start + int(frame_counts.sum()))
        pts, frame_indices, is_keyframe = self.frames
        return self._replace(
            table=self.table.select_packets(indices),
            frames=SelectedFrames(pts[frames], frame_indices[frames], is_keyframe[frames]),
            units=Units(starts - shift, stops - shift, frame_counts),
            cut_pts=self.cut_pts if is_last else None,
            inspected_range=range(first - shift, end - shift),
            ranks=self.ranks[indices],
        )


def _find_value(sorted_values: NDArray[np.int64], value: int) -> int | None:
    index = int(sorted_values.searchsorted(value))
    return index if index < len(sorted_values) and sorted_values[index] == value else None


def _insert_value(sorted_values: NDArray[np.int64], value: int) -> NDArray[np.int64]:
    if _find_value(sorted_values, value) is not None:
        return sorted_values
    return np.insert(sorted_values, sorted_values.searchsorted(value), value)
