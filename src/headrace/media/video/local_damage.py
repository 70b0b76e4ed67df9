"""Proof that a full decode of an MP4 file finds damage, without decoding from the file's start.

A decoder keeps nothing across an IDR picture but its parameter sets. If those pass inspection up
to that picture, decoding from it fails where a full decode does. See journal/remote-mp4.md.
"""

import av
import av.logging
import numpy as np

from headrace.media.container.cuts import MAX_REORDER_DEPTH
from headrace.media.container.files import preserve_offset
from headrace.media.container.packets import StreamDecoder
from headrace.media.container.streams import OpenStream
from headrace.media.validation.damage import DamageLog
from headrace.media.validation.declared_size import read_at
from headrace.media.validation.parameter_sets import ParameterTracker
from headrace.media.video.packet_readers import inspect_packets
from headrace.media.video.plan import DecodingPlan, PlanMismatchError

# The decoder reports a damaged frame when it outputs it, which is within this many packets.
_REPORT_DELAY_PACKETS = 3 * MAX_REORDER_DEPTH


def check_damage(source: OpenStream, plan: DecodingPlan, last_pts: int) -> None:
    """Raise `MediaError` if the GOPs up to the packet with `last_pts` are provably damaged.

    `plan` is that of the whole file, and the decoder of `source` is unused.

    Raises:
        PlanMismatchError: Only a full decode can tell.
    """
    table, decoder = plan.table, source.stream.cctx
    last_index = int(np.flatnonzero(table.pts == last_pts)[0])
    earlier_flags = table.is_keyframe[: max(0, last_index - _REPORT_DELAY_PACKETS) + 1]
    start = int(np.flatnonzero(earlier_flags)[-1])
    with preserve_offset(source.file):
        keyframe = read_at(source.file, int(table.offsets[start]), int(table.sizes[start]))
        parameters = ParameterTracker(decoder)
        headers = parameters.inspect_data(keyframe, is_keyframe=True, is_discarded=False)
        order_count = parameters.parse_order_count(headers)
        if not order_count or order_count.is_open:
            raise PlanMismatchError(f"packet {start} is no IDR picture")
        inspect_packets(source.file, decoder, plan._replace(inspected_range=range(start + 1)))
    try:
        with av.logging.Capture():
            # The first packet may have parameter sets that replace those of the codec record.
            source.stream.decode(_seek_packet(source, plan, 0))
            decoder.flush_buffers()
            _seek_packet(source, plan, start)
            source.container.seek(int(table.pts[start]), stream=source.stream)
    except av.FFmpegError as error:
        raise PlanMismatchError(error.strerror) from error
    StreamDecoder(source, DamageLog(is_tolerated=False)).check_packets(start, last_index + 1)


def _seek_packet(source: OpenStream, plan: DecodingPlan, index: int) -> "av.Packet[av.VideoStream]":
    """Return the keyframe at `index`, or raise `PlanMismatchError` if a seek gives another."""
    source.container.seek(int(plan.table.pts[index]), stream=source.stream)
    packet: av.Packet[av.VideoStream] = next(source.container.demux(source.stream))
    if packet.pos != plan.table.offsets[index]:
        raise PlanMismatchError(f"a seek does not lead to packet {index}")
    return packet
