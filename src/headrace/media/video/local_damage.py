"""Proof that a full decode finds damage, without decoding from the file's start.

A decoder that has given every frame of a GOP from its keyframe on has all references of the later
packets. If the earlier packets change no parameter set, it then fails where a full decode does.
That GOP is the warm-up. See journal/bugs/damaged-open-gop.md.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any

import av
import av.logging
import numpy as np

from headrace.errors import MediaError
from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream
from headrace.media.validation.damage import DamageLog
from headrace.media.video.packet_readers import demux_range, inspect_packets
from headrace.media.video.plan import DecodingPlan, PlanMismatchError
from headrace.media.video.skipping import is_independent_picture

# The decoder reports a damaged frame when it outputs it, which is within this many packets.
_REPORT_DELAY_PACKETS = 3 * MAX_REORDER_DEPTH


def check_damage(
    open_source: Callable[[], AbstractContextManager[OpenStream]],
    plan: DecodingPlan,
    suspect_pts: int,
) -> None:
    """Raise `MediaError` if the packets around or before `suspect_pts` are provably damaged.

    Args:
        open_source: Opens the stream with an unused decoder.
        plan: That of the whole file.

    Raises:
        PlanMismatchError: Only a full decode can tell.
    """
    table = plan.table
    gop_starts = np.r_[np.flatnonzero(table.is_keyframe), len(table.pts)]

    def find_gop(packet_index: int) -> int:
        return int(np.searchsorted(gop_starts[1:-1], packet_index, "right"))

    def check_gops(first_gop: int, last_gop: int) -> bool:
        start, warmup_stop = gop_starts[first_gop : first_gop + 2].tolist()
        stop = int(gop_starts[min(last_gop + 1, len(gop_starts) - 1)]) + _REPORT_DELAY_PACKETS
        # Damage after the last selected frame may be beyond a segment.
        packet_range = range(start, min(stop, int(plan.units.stops[-1])))
        with open_source() as source:
            return _check_range(source, plan, packet_range, warmup_stop if start else 0)

    suspect_index = int(np.argmax(table.pts == suspect_pts))
    failed_gop = max(0, find_gop(suspect_index - 2 * _REPORT_DELAY_PACKETS) - 1)
    if check_gops(failed_gop, find_gop(suspect_index)):
        return
    # The damage may span many GOPs. It starts after one that decodes, as the first does.
    clean_gop = -1
    while failed_gop - clean_gop > 1:
        gop = (clean_gop + failed_gop) // 2
        clean_gop, failed_gop = (gop, failed_gop) if check_gops(gop, gop + 1) else (clean_gop, gop)


def _check_range(
    source: OpenStream, plan: DecodingPlan, packet_range: range, warmup_stop: int
) -> bool:
    """Return whether the warm-up gives its frames, and raise `MediaError` for later damage."""
    table, decoder = plan.table, source.stream.cctx
    warmup = slice(packet_range.start, warmup_stop)
    keyframe_pts = int(table.pts[packet_range.start])
    is_expected = (table.pts[warmup] >= keyframe_pts) & ~table.is_discarded[warmup]
    pending_pts = set(table.pts[warmup][is_expected].tolist())
    if warmup_stop and keyframe_pts not in pending_pts:
        raise PlanMismatchError("an edit list hides the keyframe of the warm-up")
    reader = StreamDecoder(source, DamageLog(is_tolerated=False))
    reorder_depths = set()
    try:
        for picture in reader.decode_range(_seek_range(source, plan, packet_range), warmup.start):
            if warmup_stop and picture.pts == keyframe_pts and not is_independent_picture(picture):
                raise PlanMismatchError("a keyframe depends on earlier frames")
            pending_pts.discard(picture.pts)
            reorder_depths.add(decoder.reorder_depth)
    except MediaError:
        if pending_pts:
            return False
        _inspect_prefix(source, plan, packet_range.start + 1)
        raise
    if pending_pts:
        return False
    # A decoder may validly drop frames when it learns of a deeper reordering, and after a join.
    if (missing_count := reader.count_missing_frames()) and len(reorder_depths) == 1:
        _inspect_prefix(source, plan, packet_range.stop)
        DamageLog(is_tolerated=False).report_damage(
            f"the file is truncated or corrupt: {missing_count} of its packets from "
            f"{packet_range.start} to {packet_range.stop} give no frame"
        )
    return True


def _seek_range(
    source: OpenStream, plan: DecodingPlan, packet_range: range
) -> Iterator["av.Packet[Any]"]:
    try:
        if packet_range.start:
            # The first packet may have parameter sets that replace those of the codec record.
            (packet,) = demux_range(source, plan, range(1))
            with av.logging.Capture():
                source.stream.decode(packet)
                source.stream.cctx.flush_buffers()
                source.container.seek(int(plan.table.pts[packet_range.start]), stream=source.stream)
    except av.FFmpegError as error:
        raise PlanMismatchError(str(error.strerror)) from error
    return demux_range(source, plan, packet_range)


def _inspect_prefix(source: OpenStream, plan: DecodingPlan, stop: int) -> None:
    """Raise `PlanMismatchError` for a join or a changed parameter set before packet `stop`."""
    if not plan.table.is_scanned:
        inspect_packets(source.file, source.stream.cctx, plan._replace(inspected_range=range(stop)))
