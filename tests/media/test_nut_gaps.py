"""A NUT file whose frame header is invalid gives an error, although FFmpeg reports none."""

import contextlib
import io

import av
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, copy_packets, encode_video


def count_frames(data):
    return len(list(VideoDecoder()({"data": data})))


def count_samples(data):
    return sum(len(row["samples"]) for row in AudioDecoder()({"data": data}))


def encode_nut(audio_s=0):
    return encode_video(build_noise(50), container_format="nut", codec="mpeg4", audio_s=audio_s)


@pytest.mark.parametrize("value", [3, 255])
@pytest.mark.parametrize(
    ("count_items", "audio_s"), [(count_frames, 0), (count_frames, 2), (count_samples, 2)]
)
def test_overwritten_frame_header_never_gives_a_short_result(count_items, audio_s, value):
    data = encode_nut(audio_s)
    with av.open(io.BytesIO(data)) as container:
        offsets = [packet.pos for packet in container.demux() if packet.size]
    expected_count = count_items(data)

    for offset in (item - shift for item in offsets[5:40:4] for shift in (1, 2, 3)):
        with contextlib.suppress(MediaError):
            assert (
                count_items(data[:offset] + bytes([value]) + data[offset + 1 :]) >= expected_count
            )


def test_empty_frames_before_a_start_code_are_no_gap():
    def append_empty_packets(packets):
        last_packet = packets[-1]
        for index in range(1, 20):
            packet = av.Packet(0)
            packet.pts = packet.dts = last_packet.pts + index * 2048
            packet.time_base = last_packet.time_base
            packets.append(packet)
        return packets

    assert count_frames(copy_packets(encode_nut(), "nut", append_empty_packets)) == 50
