"""A recording without packet lengths gives exactly its complete frames, wherever it stops."""

import io

import av
import pytest

from headrace.media.video import VideoDecoder
from tests.media.test_incomplete_files import truncate_recording
from tests.support.media_files import build_noise, encode_video

HEVC_PARAMETERS = "log-level=none:pools=none:keyint=6:b-adapt=0:scenecut=0"


def list_frames(data, **options):
    return [row["frame"].tobytes() for row in VideoDecoder(**options)({"data": data})]


def encode_hevc(container_format, parameters="bframes=3"):
    attributes = {"options": {"x265-params": f"{HEVC_PARAMETERS}:{parameters}"}}
    return encode_video(
        build_noise(14),
        container_format=container_format,
        codec="libx265",
        codec_attributes=attributes,
    )


def list_packet_ranges(data):
    with av.open(io.BytesIO(data)) as container:
        return [(packet.pos, packet.size) for packet in container.demux() if packet.size]


@pytest.mark.parametrize("percentage", [50, 80])
@pytest.mark.parametrize("options", [{}, {"fps": 25}, {"tolerate_damage": True}], ids=repr)
@pytest.mark.parametrize("container_format", ["mpegts", "hevc"])
def test_truncated_hevc_recording_gives_no_partial_frame(container_format, options, percentage):
    data = encode_hevc(container_format)
    expected_frames = set(list_frames(data))

    for index, (offset, size_bytes) in enumerate(list_packet_ranges(data)[1:], 1):
        frames = list_frames(data[: offset + size_bytes * percentage // 100], **options)

        assert len(frames) == index and set(frames) <= expected_frames


@pytest.mark.parametrize("container_format", ["mpegts", "hevc"])
def test_truncated_hevc_recording_has_only_frames_of_the_whole_one(container_format):
    expected_frames, recordings = truncate_recording("libx265", container_format=container_format)

    for data in recordings:
        assert set(list_frames(data)) <= {frame.tobytes() for frame in expected_frames}


@pytest.mark.parametrize("parameters", ["bframes=3", "hash=1:aud=1", "temporal-layers=2:wpp=0"])
def test_hevc_recording_keeps_a_complete_last_frame(parameters):
    data = encode_hevc("hevc", parameters)

    for index, (offset, _) in enumerate(list_packet_ranges(data)[1:], 1):
        # The first bytes of the next unit belong to no picture.
        for excess_bytes in range(6):
            assert len(list_frames(data[: offset + excess_bytes])) == index


def encode_slices(pictures, pixel_format, parameters):
    attributes = {"options": {"x265-params": f"log-level=none:pools=1:slices=2:{parameters}"}}
    return encode_video(
        pictures,
        container_format="hevc",
        codec="libx265",
        pixel_format=pixel_format,
        codec_attributes=attributes,
    )


@pytest.mark.parametrize("parameters", ["bframes=0", "keyint=1"])
@pytest.mark.parametrize("pixel_format", ["yuv420p", "yuv420p10le"])
def test_hevc_picture_without_its_last_slice_gives_no_frame(pixel_format, parameters):
    data = encode_slices(build_noise(4, 138, 250), pixel_format, parameters)
    expected_frames = list_frames(data)[:3]

    for excess_bytes in range(12):
        assert list_frames(data[: data.rindex(b"\0\0\1") + excess_bytes]) == expected_frames


def test_complete_hevc_picture_may_end_with_zeros():
    pictures = [picture * 0 for picture in build_noise(4, 138, 250)]

    assert len(list_frames(encode_slices(pictures, "gbrp", "keyint=1:lossless=1"))) == 4


@pytest.mark.parametrize("codec", ["mpeg1video", "mpeg2video"])
def test_truncated_mpeg_recording_keeps_its_last_complete_frame(codec):
    _, recordings = truncate_recording(codec, container_format=codec)

    frame_counts = [len(list_frames(data)) for data in recordings]

    assert frame_counts == [count for count in range(4, 10) for _ in range(2)]


def test_hevc_recording_that_stops_between_two_slices_gives_no_partial_frame():
    attributes = {"options": {"x265-params": "log-level=none:pools=1:slices=2:ctu=16"}}
    pictures = build_noise(6, 144, 256)
    data = encode_video(
        pictures, container_format="hevc", codec="libx265", codec_attributes=attributes
    )
    expected_frames = set(list_frames(data))

    frames = list_frames(data[: data.rindex(b"\0\0\1")])

    assert all(frame in expected_frames for frame in frames)
