"""Which packets the selected frames depend on. Nothing here reads a file."""

from typing import NamedTuple

import numpy as np

from headrace.media.container.packet_table import PacketTable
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
        frames: The frames that the packets must give, by timestamp. None is an unselected one.
    """

    start: int
    stop: int
    frames: dict[int, Frame | None]

    def list_selected_frames(self) -> list[Frame]:
        return [frame for frame in self.frames.values() if frame]


class DecodingPlan(NamedTuple):
    """The selected frames of a video, or of a part of it, with their share of the packet table.

    Attributes:
        first_run: The run that gives the video's first frame. That shows whether the frames are
            counted from the right one, and gives the decoder what only that frame carries.
        units: One run for each GOP that has a selected frame. Those of open GOPs overlap.
        inspected_range: The packets that must pass inspection for the frames to be right.
        keyframe_ranks: By timestamp, the position of each keyframe in display order.
    """

    table: PacketTable
    first_run: PacketRun
    units: list[PacketRun]
    inspected_range: range
    keyframe_ranks: dict[int, int]
    is_reordered: bool

    def merge_runs(self) -> list[PacketRun]:
        """Return disjoint runs that give all frames."""
        runs: list[PacketRun] = []
        for unit in [self.first_run, *self.units]:
            if not runs or unit.start > runs[-1].stop:
                runs.append(PacketRun(unit.start, unit.stop, {}))
            runs[-1] = runs[-1]._replace(stop=max(runs[-1].stop, unit.stop))
            runs[-1].frames.update(unit.frames)
        return runs

    def slice_units(self, start: int, stop: int) -> "DecodingPlan":
        """Return the plan for the units from `start` to `stop`.

        Consecutive slices both inspect the keyframe between them. If that passes, it repeats every
        parameter set that changed since the previous keyframe. So by induction, the slices
        together verify what one pass over the file does.
        """
        units, inspected = self.units[start:stop], self.inspected_range
        first = units[0].start if start else inspected.start
        end = self.units[stop].start + 1 if stop < len(self.units) else inspected.stop
        # One further packet keeps the first run from merging with the first unit.
        head_count = min(self.first_run.stop + 1, first)
        packet_stop = max(end, self.first_run.stop, *(unit.stop for unit in units))
        table = self.table.select_packets(np.r_[:head_count, first:packet_stop])
        shift, keyframe_pts = first - head_count, table.pts[table.is_keyframe].tolist()
        return self._replace(
            table=table,
            units=[PacketRun(unit.start - shift, unit.stop - shift, unit.frames) for unit in units],
            inspected_range=range(first - shift, end - shift),
            keyframe_ranks={pts: self.keyframe_ranks[pts] for pts in keyframe_pts},
        )
