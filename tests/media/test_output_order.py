"""HEVC frames that the decoder outputs out of order are damage, unlike irregular timestamps."""

import contextlib
import io

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.video import VideoDecoder
from tests.media.test_removed_ranges import remove_ranges
from tests.support.media_files import build_noise, copy_packets, encode_video


def encode_hevc(parameters, frame_count=40):
    options = {"x265-params": f"log-level=none:pools=none:keyint=10:b-adapt=0:{parameters}"}
    pictures = build_noise(frame_count)
    return encode_video(pictures, codec="libx265", codec_attributes={"options": options})


def list_frames(data, **options):
    return {row["frame_index"]: row["frame"] for row in VideoDecoder(**options)({"data": data})}


@pytest.mark.parametrize("container_format", ["mp4", "matroska"])
@pytest.mark.parametrize("parameters", ["bframes=3", "bframes=2:b-pyramid=0:open-gop=0"])
def test_join_without_the_parameter_sets_for_b_frames_gives_no_wrong_frame(
    container_format, parameters
):
    recordings = [encode_hevc("bframes=0"), encode_hevc(parameters)]

    def append_recording(packets):
        with av.open(io.BytesIO(recordings[1])) as container:
            later_packets = [packet for packet in container.demux() if packet.size]
        for packet in later_packets:
            packet.pts, packet.dts = (t + 42 * packet.duration for t in (packet.pts, packet.dts))
        return [*packets, *later_packets]

    data = copy_packets(recordings[0], container_format, append_recording)
    expected = [frame for recording in recordings for frame in list_frames(recording).values()]

    with pytest.raises(MediaError, match="out of order"):
        list_frames(data)
    assert len(list_frames(data, tolerate_damage=True)) == 80
    for options in ({"keyframes_only": True}, {"fps": 2}, {"fps": 7}, {"frame_count": 30}):
        with contextlib.suppress(MediaError):
            frames = list_frames(data, **options)
            np.testing.assert_equal(frames, {index: expected[index] for index in frames})


@pytest.mark.parametrize("parameters", ["bframes=3", "bframes=3:open-gop=0:radl=2:min-keyint=10"])
def test_timestamps_in_decoding_order_keep_all_frames(parameters):
    original = encode_hevc(f"{parameters}:scenecut=0:log2-max-poc-lsb=4")

    def renumber_packets(packets):
        for index, packet in enumerate(packets):
            packet.pts = packet.dts = index * packet.duration
        return packets

    data = copy_packets(original, "mp4", renumber_packets)

    np.testing.assert_equal(list_frames(data), list_frames(original))


def test_late_timestamp_keeps_all_frames():
    original = encode_hevc("bframes=0")

    def delay_packet(packets):
        packets[13].pts += 3 * packets[13].duration // 2
        return packets

    data = copy_packets(original, "mp4", delay_packet)

    np.testing.assert_equal(list_frames(data), list_frames(original))


@pytest.mark.parametrize("range_s", [(0.5, 1.15), (0.7, 1.55), (0.3, 1.1)])
def test_consecutive_packets_with_one_timestamp_keep_all_frames(range_s):
    original = encode_hevc("bframes=3:open-gop=0:scenecut=0")
    data = remove_ranges(original, "matroska", [range_s])
    with av.open(io.BytesIO(data)) as container:
        frame_count = sum(1 for _ in container.decode(video=0))

    assert len(list_frames(data)) == frame_count


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_leading_pictures_with_a_moved_timestamp_may_lack_references(container_format):
    original = encode_hevc("bframes=3:scenecut=0")
    data = remove_ranges(original, container_format, [(0.3, 1.1)])
    frames = list(list_frames(data).values())
    expected_frames = list(list_frames(original).values())

    np.testing.assert_equal(frames[:6], expected_frames[:6])
    np.testing.assert_equal(frames[-20:], expected_frames[-20:])
    assert len(frames) == 30
