"""`probe_media` gives no value that describes only one recording of a file, or its fields."""

import functools
from fractions import Fraction
from types import SimpleNamespace

import pytest

from headrace.media.probe.frame_rate import measure_frame_rate
from tests.media.test_probe import probe_file
from tests.support.field_coding import encode_fields
from tests.support.media_files import build_noise, copy_packets, encode_video

OPTIONS = {
    "mpegts": {},
    "mpeg": {"codec": "mpeg2video"},
    "matroska": {},
    "mp4": {"codec": "mpeg4", "container_options": {"movflags": "frag_keyframe+empty_moov"}},
}


@functools.cache
def encode_recording(container_format, frame_count, start_index=0):
    return encode_video(
        build_noise(frame_count),
        container_format=container_format,
        timestamps=range(start_index, start_index + frame_count),
        codec_attributes={"gop_size": 10},
        **OPTIONS[container_format],
    )


@pytest.mark.parametrize("frame_counts", [(100, 50), (25, 400), (400, 25), (50, 50, 50)])
@pytest.mark.parametrize("container_format", OPTIONS)
def test_duration_of_concatenated_recordings_is_null(container_format, frame_counts):
    recordings = [encode_recording(container_format, count) for count in frame_counts]

    assert probe_file(b"".join(recordings))["duration_s"] is None
    assert probe_file(recordings[0])["duration_s"] == pytest.approx(frame_counts[0] / 25, abs=0.2)


@pytest.mark.parametrize("container_format", ["mpegts", "mpeg"])
def test_duration_of_recordings_with_a_jump_of_the_clock_is_null(container_format):
    data = encode_recording(container_format, 100) + encode_recording(container_format, 50, 90_000)

    assert probe_file(data)["duration_s"] is None


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
@pytest.mark.parametrize("field_indices", [range(25), range(5, 20), range(0)], ids=repr)
def test_two_field_pictures_count_as_one_frame(container_format, field_indices):
    data = encode_fields(100, lambda index: index % 25 in field_indices)

    assert probe_file(copy_packets(data, container_format, list))["fps"] == 25


def test_frame_rate_is_not_that_of_the_clock_if_no_frame_is_read():
    container = SimpleNamespace(format=SimpleNamespace(flags=0), demux=list)
    rates = {"average_rate": None, "guessed_rate": 90_000, "time_base": Fraction(1, 90_000)}

    assert measure_frame_rate(SimpleNamespace(container=container, **rates)) is None


@pytest.mark.xfail(strict=True, reason="an interval counts as a jump", raises=AssertionError)
def test_time_lapse_has_a_duration():
    data = encode_video(
        build_noise(10), container_format="mpegts", timestamps=range(0, 10 * 300, 300)
    )

    assert probe_file(data)["duration_s"] is not None
