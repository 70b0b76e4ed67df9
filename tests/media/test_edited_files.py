"""Valid files in which some packets give no frame, or whose packets are not consecutive."""

import io

import av
import numpy as np
import pytest

from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
    join_videos,
    open_output,
)

PICTURES = build_noise(36)
FIXED_GOP = "keyint=12:min-keyint=12:scenecut=0:bframes=2:b-adapt=0:repeat-headers=1"


def count_frames(data):
    return sum(1 for _ in VideoDecoder()({"data": data}))


def count_samples(data):
    return sum(len(row["samples"]) for row in AudioDecoder(48_000)({"data": data}))


def encode_h264(parameter):
    options = {"x264-params": f"{FIXED_GOP}:{parameter}"}
    return encode_video(PICTURES, container_format="mpegts", codec_attributes={"options": options})


def cut_at_second_keyframe(packets):
    return packets[[index for index, packet in enumerate(packets) if packet.is_keyframe][1] :]


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "flv", "mpegts"])
def test_cut_at_open_gop_starts_at_its_keyframe(container_format):
    data = copy_packets(encode_h264("open-gop=1"), container_format, cut_at_second_keyframe)

    assert count_frames(data) == 24


def test_cut_with_intra_refresh_starts_at_the_first_complete_picture():
    data = copy_packets(encode_h264("intra-refresh=1"), "mp4", cut_at_second_keyframe)

    assert 12 <= count_frames(data) < 24


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_recording_that_starts_within_a_gop_starts_at_the_next_keyframe(container_format):
    data = copy_packets(encode_h264("open-gop=0"), container_format, lambda packets: packets[5:])

    assert count_frames(data) == 24


def encode_hevc():
    options = {"x265-params": f"log-level=none:pools=none:frame-threads=1:{FIXED_GOP}"}
    return encode_video(
        PICTURES, container_format="mpegts", codec="libx265", codec_attributes={"options": options}
    )


@pytest.mark.parametrize("container_format", ["mp4", "mpegts"])
def test_hevc_that_starts_within_a_gop_starts_at_the_next_keyframe(container_format):
    data = copy_packets(encode_hevc(), container_format, lambda packets: packets[5:])

    assert count_frames(data) == 24


@pytest.mark.parametrize("encode", [encode_hevc, lambda: encode_h264("open-gop=1")])
def test_joined_open_gops_give_the_frames_of_a_plain_pyav_loop(encode):
    def remove_second_gop(packets):
        _, start, stop = [index for index, packet in enumerate(packets) if packet.is_keyframe]
        return packets[:start] + packets[stop:]

    data = copy_packets(encode(), "mp4", remove_second_gop)

    with av.open(io.BytesIO(data)) as container:
        assert count_frames(data) == sum(1 for _ in container.decode())


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
@pytest.mark.parametrize("codec", ["libx264", "libx265", "mpeg2video"])
@pytest.mark.parametrize(
    ("width", "attributes"), [(96, {}), (64, {"colorspace": 1, "color_range": 2})]
)
def test_joined_video_gives_the_frames_of_its_parts(container_format, codec, width, attributes):
    options = {"container_format": "mpegts", "codec": codec}
    original = encode_video(PICTURES[:10], **options)
    changed = encode_video(build_noise(10, width=width), codec_attributes=attributes, **options)
    parts = [original, changed, original]

    rows = VideoDecoder()({"data": join_videos(parts, container_format, repeats_parameters=True)})

    expected_frames = [row["frame"] for part in parts for row in VideoDecoder()({"data": part})]
    np.testing.assert_equal([row["frame"] for row in rows], expected_frames)


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_joined_mpeg4_video_keeps_the_frame_before_each_resolution_change(container_format):
    options = {"container_format": "mpegts", "codec_attributes": {"max_b_frames": 2}}
    parts = [
        encode_video(build_noise(10, width=width), codec="mpeg4", **options)
        for width in (64, 96, 64)
    ]

    rows = VideoDecoder()({"data": join_videos(parts, container_format, repeats_parameters=True)})

    expected_frames = [row["frame"] for part in parts for row in VideoDecoder()({"data": part})]
    np.testing.assert_equal([row["frame"] for row in rows], expected_frames)


def test_av1_part_without_color_tags_does_not_inherit_them(monkeypatch):
    monkeypatch.setenv("SVT_LOG", "1")
    options = {"container_format": "obu", "codec": "libsvtav1"}
    parts = [
        encode_video(build_noise(3, 64, 64), codec_attributes=attributes, **options)
        for attributes in ({}, {"colorspace": 1}, {})
    ]

    rows = VideoDecoder()({"data": b"".join(parts)})

    expected_frames = [row["frame"] for part in parts for row in VideoDecoder()({"data": part})]
    np.testing.assert_equal([row["frame"] for row in rows], expected_frames)


def test_audio_track_without_a_decoder_is_ignored():
    file = io.BytesIO()
    with open_output(file, "mov") as container:
        for stream in [container.add_stream("aac", rate=48_000, layout="mono") for _ in range(2)]:
            frame = av.AudioFrame.from_ndarray(build_tone(1, 48_000), "fltp", "mono")
            frame.sample_rate, frame.pts = 48_000, 0
            container.mux([*stream.encode(frame), *stream.encode()])
    data = file.getvalue()

    spatial_data = data.replace(b"mp4a", b"apac", 3).replace(b"esds", b"dapa", 1)

    assert count_samples(spatial_data) == count_samples(data)


def test_flac_excerpt_with_the_header_of_the_whole_file_is_decoded():
    data = encode_audio(build_tone(2, 48_000), 48_000, "flac", "flac")
    with av.open(io.BytesIO(data)) as container:
        packets = list(container.demux())

    excerpt = data[: packets[0].pos] + data[packets[3].pos : packets[6].pos]

    assert count_samples(excerpt) == 3 * packets[0].duration


def test_gif_ends_at_its_trailer():
    data = encode_video(PICTURES[:3], container_format="gif", codec="gif", pixel_format="rgb8")

    assert count_frames(data + data[len(data) // 2 :]) == 3


def test_edit_list_hides_trailing_frames():
    data = bytearray(encode_video(PICTURES))
    for box_type, distance in ((b"mvhd", 20), (b"tkhd", 24), (b"elst", 12)):
        offset = data.index(box_type) + distance
        data[offset : offset + 4] = (200).to_bytes(4)  # The duration in milliseconds.

    assert count_frames(data) == 5


def test_concatenated_transport_streams_may_have_a_gap():
    data = b"".join(
        encode_video(PICTURES[:5], container_format="mpegts", timestamps=range(start, start + 5))
        for start in (0, 50)
    )

    assert count_frames(data) == 10


def test_transport_stream_may_start_within_a_packet():
    assert count_frames(encode_h264("open-gop=0")[100:]) == len(PICTURES)


def test_concatenated_mp3_files_are_decoded_in_full():
    data = encode_audio(build_tone(1, 48_000), 48_000, "mp3", "libmp3lame")

    assert count_samples(data + data) >= 96_000


def test_program_stream_may_start_within_an_audio_frame():
    data = encode_audio(build_tone(2, 48_000), 48_000, "vob", "mp2")

    assert 90_000 < count_samples(data[2048:]) < count_samples(data)
