"""The plan of a long video has no Python object per frame."""

import tracemalloc

import av
import numpy as np
import pytest

from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.support.media_files import copy_packets, encode_video
from tests.support.media_parts import StoredObject

FRAME_COUNT = 60_000
# Ten hours at 60 frames/s then take 250 MiB. An object per frame takes over 250 bytes.
MAX_BYTES_PER_FRAME = 120


def repeat_packets(packets):
    for index in range(FRAME_COUNT):
        packet = packets[index % len(packets)]
        copy = av.Packet(bytes(packet))
        copy.pts = copy.dts = index * packet.duration
        copy.duration, copy.time_base = packet.duration, packet.time_base
        copy.is_keyframe = packet.is_keyframe
        yield copy


@pytest.fixture(scope="module", params=[("mp4", 50), ("mp4", 1), ("matroska", 50), ("matroska", 1)])
def data(request):
    container_format, gop_length = request.param
    source = encode_video(
        [np.zeros((16, 16, 3), np.uint8)] * 50,
        codec_attributes={"options": {"x264-params": f"bframes=0:keyint={gop_length}"}},
    )
    return copy_packets(source, container_format, repeat_packets)


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, {"frame_count": 8}])
def test_plan_takes_few_bytes_per_frame(data, options):
    decoder = VideoDecoder(**options)
    row = {"data": open_version(StoredObject(data, "/video"))}
    decoder.plan_split(row)  # It imports modules.
    tracemalloc.start()
    try:
        split = decoder.plan_split(row)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()

    assert sum(split.row_counts) == options.get("frame_count", FRAME_COUNT)
    assert peak_bytes < MAX_BYTES_PER_FRAME * FRAME_COUNT, peak_bytes / FRAME_COUNT
