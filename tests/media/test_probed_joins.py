"""`probe_media` gives no value that describes only one recording of a file, or its fields."""

import functools
import io
from fractions import Fraction
from types import SimpleNamespace

import av
import numpy as np
import pytest

from headrace.media.probe.frame_rate import measure_frame_rate
from tests.media.test_later_parts import join_with_larger_recording
from tests.media.test_probe import probe_file
from tests.support.field_coding import encode_fields
from tests.support.media_files import (
    build_noise,
    copy_packets,
    encode_video,
    make_encoder_deterministic,
    open_output,
)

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


def test_time_lapse_has_a_duration():
    data = encode_video(
        build_noise(10), container_format="mpegts", timestamps=range(0, 10 * 300, 300)
    )

    assert probe_file(data)["duration_s"] is not None


def encode_at_rate(pictures, container_format, codec, rate, b_frame_count):
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        stream = container.add_stream(codec, rate, width=64, height=48, max_b_frames=b_frame_count)
        make_encoder_deterministic(stream)
        for picture in pictures:
            container.mux(stream.encode(av.VideoFrame.from_ndarray(picture, "rgb24")))
        container.mux(stream.encode())
    return file.getvalue()


def build_still_pictures(frame_count):
    """Dozens of these fit in a PES packet of MPEG-PS, and only the first has a timestamp."""
    return [np.full((48, 64, 3), 90, np.uint8)] * frame_count


@pytest.mark.parametrize("b_frame_count", [0, 2])
@pytest.mark.parametrize("container_format", ["mpegts", "mpeg", "vob"])
@pytest.mark.parametrize("rate", [Fraction(1, 30), Fraction(1, 12), 1, 2, 10], ids=str)
def test_slow_video_has_its_duration(rate, container_format, b_frame_count):
    data = encode_at_rate(build_noise(40), container_format, "libx264", rate, b_frame_count)

    assert probe_file(data)["duration_s"] == pytest.approx(40 / rate)


@pytest.mark.parametrize("frame_count", [10, 700])
@pytest.mark.parametrize(
    ("codec", "rate", "b_frame_count"),
    [("libx264", 25, 0), ("libx264", 25, 2), ("libx264", 1, 0), ("mpeg2video", 25, 2)],
)
def test_duration_includes_the_frames_after_the_last_timestamp(
    codec, rate, b_frame_count, frame_count
):
    data = encode_at_rate(build_still_pictures(frame_count), "vob", codec, rate, b_frame_count)

    assert probe_file(data)["duration_s"] == pytest.approx(frame_count / rate)


def test_duration_of_concatenated_recordings_with_one_timestamp_each_is_null():
    data = encode_at_rate(build_still_pictures(10), "vob", "libx264", 25, 0)

    assert probe_file(data * 2)["duration_s"] is None


# The later recording of 400 frames exceeds the range that is read at the end of the file.
@pytest.mark.parametrize("frame_count", [25, 400])
def test_duration_of_recordings_with_other_pids_is_null(frame_count):
    later_data = encode_video(
        build_noise(frame_count),
        container_format="mpegts",
        container_options={"mpegts_start_pid": "512"},
    )

    assert probe_file(encode_recording("mpegts", 100) + later_data)["duration_s"] is None


def test_duration_is_null_if_a_short_recording_precedes_the_selected_one():
    assert probe_file(join_with_larger_recording(10))["duration_s"] is None


def test_duration_is_null_if_the_clock_jumps_before_the_last_frames():
    data = encode_recording("mpegts", 400) + encode_recording("mpegts", 3, 90_000)

    assert probe_file(data)["duration_s"] is None


def test_corrupt_presentation_time_near_the_end_does_not_extend_the_duration():
    def delay_packet(packets):
        packets[-5].pts += 3600 * 90_000
        return packets

    data = copy_packets(encode_recording("mpegts", 100), "mpegts", delay_packet)

    assert probe_file(data)["duration_s"] == pytest.approx(4, abs=0.05)
