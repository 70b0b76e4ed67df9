"""Joined MPEG recordings with different sets of streams, and single ones that look similar."""

import functools
import io

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.media.test_later_parts import count_rows
from tests.media.test_probe import probe_file
from tests.support.media_files import (
    build_noise,
    encode_video,
    make_encoder_deterministic,
    open_output,
)

DURATION_S = 4
SAMPLE_RATE = 48_000


def add_stream(container, codec):
    if codec in ("mp2", "ac3"):
        return container.add_stream(codec, SAMPLE_RATE, layout="mono", bit_rate=64_000)
    stream = container.add_stream(codec, 25, width=64, height=48, max_b_frames=0)
    make_encoder_deterministic(stream)
    return stream


def build_frame(stream, index, picture):
    """Return the picture, or the samples, of the `index`-th interval of 40 ms."""
    if stream.type == "video":
        frame = av.VideoFrame.from_ndarray(picture, "rgb24").reformat(format="yuv420p", threads=1)
        frame.pts = index
        return frame
    samples = np.full((1, SAMPLE_RATE // 25), 1000, np.int16)
    frame = av.AudioFrame.from_ndarray(samples, "s16", "mono")
    frame.sample_rate, frame.pts = SAMPLE_RATE, index * frame.samples
    return frame


@functools.cache
def encode_tracks(container_format, *codecs, first_pid=256, ranges_s=None, start_s=0):
    """`ranges_s` has, for each track, the whole seconds in which it has packets."""
    file = io.BytesIO()
    options = {"mpegts_start_pid": str(first_pid)} if container_format == "mpegts" else {}
    with open_output(file, container_format, options) as container:
        streams = [add_stream(container, codec) for codec in codecs]
        for index, picture in enumerate(build_noise(25 * DURATION_S)):
            for stream in streams:
                packets = stream.encode(build_frame(stream, 25 * start_s + index, picture))
                if ranges_s is None or index // 25 in ranges_s[stream.index]:
                    container.mux(packets)
        for stream in streams:
            if ranges_s is None:
                container.mux(stream.encode())
    return file.getvalue()


def list_audio_times(data, **options):
    return [row["timestamp_s"] for row in AudioDecoder(**options)({"data": data})]


@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=1), AudioDecoder()], ids=repr)
def test_middle_recording_with_other_pids_is_an_error(decoder):
    outer = encode_tracks("mpegts", "mpeg2video", "mp2")
    middle = encode_tracks("mpegts", "mpeg2video", "mp2", first_pid=512)

    with pytest.raises(MediaError, match="joined recording"):
        count_rows(decoder, outer + middle + outer)
    assert count_rows(decoder, outer * 3) > 2 * count_rows(decoder, outer)


@pytest.mark.parametrize("order", ["ab", "ba", "aba", "bab"])
@pytest.mark.parametrize("container_format", ["vob", "mpeg"])
@pytest.mark.parametrize(
    ("decoder", "other_codecs"),
    [(AudioDecoder(), ("mpeg2video", "ac3")), (VideoDecoder(), ("libx264", "mp2"))],
    ids=["audio", "video"],
)
def test_program_stream_recording_with_another_stream_id_is_an_error(
    decoder, other_codecs, container_format, order
):
    recordings = {
        "a": encode_tracks(container_format, "mpeg2video", "mp2"),
        "b": encode_tracks(container_format, *other_codecs),
    }

    with pytest.raises(MediaError, match="joined recording"):
        count_rows(decoder, b"".join(recordings[name] for name in order))


@pytest.mark.parametrize("container_format", ["mpegts", "vob", "mpeg"])
@pytest.mark.parametrize(
    "ranges_s", [((0, 1), (2, 3)), ((2, 3), (0, 1)), ((0, 3), (1, 2))], ids=repr
)
def test_single_recording_with_alternating_audio_tracks_is_decoded(ranges_s, container_format):
    ranges_s = (range(DURATION_S), *ranges_s)
    data = encode_tracks(container_format, "mpeg2video", "mp2", "ac3", ranges_s=ranges_s)

    assert list_audio_times(data)


@pytest.mark.parametrize("container_format", ["mpegts", "vob", "mpeg"])
def test_middle_recording_without_audio_is_a_pause(container_format):
    outer = encode_tracks(container_format, "mpeg2video", "mp2")

    times_s = list_audio_times(outer + encode_tracks(container_format, "mpeg2video") + outer)

    assert not any(4.5 < time_s < 7.5 for time_s in times_s)
    assert times_s[-1] > 10.5


@pytest.mark.parametrize("later_count", [1, 2])
@pytest.mark.parametrize("codec", ["mpeg2video", "libx264"])
@pytest.mark.parametrize("container_format", ["mpegts", "vob"])
def test_audio_after_a_silent_recording_starts_with_its_frames(
    container_format, codec, later_count
):
    silent = encode_tracks(container_format, codec)
    data = silent + encode_tracks(container_format, codec, "mp2") * later_count
    *_, last_row = VideoDecoder()({"data": data})

    assert list_audio_times(data)[0] == pytest.approx(DURATION_S, abs=0.1)
    assert last_row["timestamp_s"] == pytest.approx((1 + later_count) * DURATION_S, abs=0.1)


@pytest.mark.parametrize(
    "later_codecs",
    [("mpeg2video",), ("mp2", "mpeg2video"), ("mpeg2video", "mp2", "mp2")],
    ids="-".join,
)
@pytest.mark.parametrize("step", [1, -1])
def test_duration_of_recordings_with_different_tracks_is_null(later_codecs, step):
    recordings = [
        encode_tracks("mpegts", "mpeg2video", "mp2"),
        encode_tracks("mpegts", *later_codecs),
    ]

    assert probe_file(b"".join(recordings[::step]))["duration_s"] is None


@pytest.mark.parametrize("frame_count", [4, 10, 20, 30])
def test_audio_of_a_short_recording_stays_before_a_silent_one(frame_count):
    options = {"container_format": "mpegts", "codec": "mpeg2video"}
    first = encode_video(build_noise(frame_count), audio_s=frame_count / 25, **options)

    data = first + encode_video(build_noise(50), **options)

    assert list_audio_times(data) == list_audio_times(first)


def test_m2ts_with_alternating_private_audio_tracks_is_decoded():
    file = io.BytesIO()
    with open_output(file, "mpegts", {"mpegts_m2ts_mode": "1"}) as container:
        streams = [add_stream(container, codec) for codec in ("mpeg2video", "mp2", "mp2")]
        # The first audio track pauses while the second one has packets.
        ranges_s = (range(8), (0, 1, 7), range(3, 7))
        for index, picture in enumerate(build_noise(200)):
            for stream in streams:
                packets = stream.encode(build_frame(stream, index, picture))
                if index // 25 in ranges_s[stream.index]:
                    container.mux(packets)

    assert list_audio_times(file.getvalue())


def test_still_picture_of_the_first_recording_keeps_its_timestamp():
    options = {"container_format": "mpegts", "codec": "mpeg2video", "audio_s": DURATION_S}
    data = encode_video(build_noise(1), **options)
    data += encode_video(build_noise(25 * DURATION_S), **options)

    first_row, *_ = VideoDecoder()({"data": data})

    assert first_row["timestamp_s"] == pytest.approx(0, abs=0.1)
