"""Both streams keep their declared times after ranges were removed without encoding."""

import functools
import io
import random

import av
import pytest

from headrace.media.video import VideoDecoder
from tests.media.test_timestamps import (
    encode_markers,
    encode_with_late_frames,
    find_last_markers,
    list_times,
)
from tests.support.media_files import build_noise, encode_video, open_output

DURATION_S = 40
encode_source = functools.cache(encode_markers)


def remove_ranges(data, container_format, removed_ranges_s, options=None):
    """Do what FFmpeg's concat demuxer does for `outpoint` and `inpoint`.

    A part starts at the keyframe before its start, and earlier packets get the DTS of the cut.
    """
    bounds_s = [0, *(time_s for item in removed_ranges_s for time_s in item), DURATION_S + 1]
    file, last_dts, shift_s, streams = io.BytesIO(), {}, 0, None
    # Only Matroska and FLV allow equal timestamps.
    min_step_s = {"mp4": 1 / 12_800, "mpegts": 1 / 12_800}.get(container_format, 0)
    with open_output(file, container_format, options) as container:
        for start_s, end_s in zip(bounds_s[::2], bounds_s[1::2], strict=True):
            with av.open(io.BytesIO(data)) as source:
                streams = streams or list(map(container.add_stream_from_template, source.streams))
                source.seek(round(start_s * av.time_base))
                for packet in source.demux():
                    if not packet.size or packet.dts * packet.time_base >= end_s:
                        continue
                    shift = round((shift_s - start_s) / packet.time_base)
                    min_dts = last_dts.get(packet.stream_index, -9999)
                    packet.dts = max(
                        packet.dts + shift, min_dts + round(min_step_s / packet.time_base)
                    )
                    packet.pts = max(packet.pts + shift, packet.dts)
                    last_dts[packet.stream_index] = packet.dts
                    packet.stream = streams[packet.stream_index]
                    container.mux(packet)
            shift_s += end_s - start_s
    return file.getvalue()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("b_frame_count", [0, 1, 3])
@pytest.mark.parametrize("container_format", ["matroska", "flv", "mp4", "mpegts"])
def test_times_after_random_cuts_are_the_declared_ones(container_format, b_frame_count, seed):
    generator = random.Random(seed)
    starts_s = [4 * index + generator.uniform(1, 2) for index in range(9)]
    ranges_s = [(start_s, start_s + generator.uniform(0.5, 2)) for start_s in starts_s]
    source = encode_source("mp4", DURATION_S, b_frame_count=b_frame_count)
    data = remove_ranges(source, container_format, ranges_s)
    with av.open(io.BytesIO(data)) as container:
        (flash,) = (frame for frame in container.decode(video=0) if frame.to_ndarray().max() > 200)
        declared_s = flash.time - container.start_time / av.time_base

    flash_s, tone_s = find_last_markers(data)

    assert flash_s == pytest.approx(declared_s, abs=0.001)
    assert tone_s == pytest.approx(declared_s, abs=0.13)
    times_s = list_times(data)
    assert times_s == sorted(times_s)
    for start_s in (generator.uniform(0, declared_s) for _ in range(3)):
        expected_times_s = [time_s for time_s in times_s if start_s <= time_s < start_s + 2]
        assert list_times(data, (start_s, start_s + 2)) == expected_times_s


@pytest.mark.parametrize("shift_s", [0.3, 50])
@pytest.mark.parametrize("index", range(21, 25))
def test_late_frame_before_a_keyframe_is_no_cut(index, shift_s):
    data = encode_with_late_frames("matroska", [index], shift_s, b_frame_count=2)

    assert list_times(data) == pytest.approx([index / 25 for index in range(100)])


@pytest.mark.parametrize("b_frame_count", [0, 3])
def test_times_after_cuts_hold_with_several_audio_frames_per_pes_packet(b_frame_count):
    source = encode_source("mp4", DURATION_S, b_frame_count=b_frame_count)
    ranges_s = [(4 * index + 1.3, 4 * index + 2.9) for index in range(5)]

    data = remove_ranges(source, "mpegts", ranges_s, options={"max_delay": "700000"})

    assert find_last_markers(data) == pytest.approx((31, 31), abs=0.13)


@pytest.mark.parametrize("codec", ["mpeg4", "mpeg2video"])
def test_times_after_cuts_at_open_gops_are_the_declared_ones(codec):
    attributes = {"max_b_frames": 2, "gop_size": 24, "options": {"sc_threshold": "1000000000"}}
    source = encode_video(build_noise(500, 16, 16), codec=codec, codec_attributes=attributes)
    ranges_s = [(3 * index + 1.2, 3 * index + 2.4) for index in range(5)]

    times_s = list_times(remove_ranges(source, "matroska", ranges_s))

    assert times_s[-1] == pytest.approx(499 / 25 - 6)


@pytest.mark.parametrize("b_frame_count", [0, 1, 3])
@pytest.mark.parametrize("range_s", [(3.9, 5.45), (2.54, 5.4), (4.99, 5.93), (7.48, 8.07)])
def test_selection_after_a_removed_range_has_the_indexes_of_the_full_decode(range_s, b_frame_count):
    source = encode_source("mpegts", DURATION_S, b_frame_count=b_frame_count)
    row = {"data": remove_ranges(source, "mpegts", [range_s]), "start": 30}
    decoders = [VideoDecoder(keyframes_only=True), VideoDecoder(start_column="start")]

    all_frames, keyframes, segment = (
        {(item["frame_index"], item["timestamp_s"]) for item in decoder(row)}
        for decoder in (VideoDecoder(), *decoders)
    )

    assert keyframes <= all_frames and segment <= all_frames
