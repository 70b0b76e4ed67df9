"""Joined files of which FFmpeg reads only the first part, and complete ones that look similar."""

import io

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_tone,
    encode_audio,
    encode_video,
    open_output,
)


def encode_transport_stream(**options):
    return encode_video(build_noise(25), container_format="mpegts", audio_s=1, **options)


def encode_opus(channel_count):
    channels = np.repeat(build_tone(3, 48_000), channel_count, axis=0)
    return encode_audio(channels, 48_000, "ogg", "libopus")


def count_rows(decoder, data):
    return len(list(decoder({"data": data})))


@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=1), AudioDecoder()])
def test_transport_stream_that_continues_with_other_pids_is_an_error(decoder):
    later_part = encode_transport_stream(container_options={"mpegts_start_pid": "512"})

    with pytest.raises(MediaError, match="later recording"):
        count_rows(decoder, encode_transport_stream() + later_part)


def join_with_larger_recording(first_frame_count):
    """The recordings have other PIDs, and FFmpeg lists the streams of both."""
    options = {"container_format": "mpegts", "codec": "mpeg2video"}
    return encode_video(build_noise(first_frame_count), **options) + encode_video(
        build_noise(25, 96, 128), container_options={"mpegts_start_pid": "512"}, **options
    )


@pytest.mark.parametrize("frame_count", [1, 10])
@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=1)], ids=repr)
def test_short_recording_before_a_larger_one_with_other_pids_is_an_error(decoder, frame_count):
    with pytest.raises(MediaError, match=r"(earlier|later) recording"):
        count_rows(decoder, join_with_larger_recording(frame_count))


def test_transport_stream_that_continues_with_another_codec_is_an_error():
    data = encode_transport_stream() + encode_transport_stream(codec="libx265")

    with pytest.raises(MediaError):
        count_rows(VideoDecoder(), data)


def test_chained_ogg_with_other_channels_is_damaged():
    data = encode_opus(channel_count=1) + encode_opus(channel_count=2)

    with pytest.raises(MediaError, match="later recording"):
        count_rows(AudioDecoder(), data)
    assert list(AudioDecoder(tolerate_damage=True)({"data": data}))[-1]["is_damaged"]


@pytest.mark.parametrize(("size_bytes", "expected_count"), [(50, 3), (1000, 3), (None, 6)])
def test_chained_ogg_may_stop_anywhere(size_bytes, expected_count):
    data = encode_opus(channel_count=1) + encode_opus(channel_count=1)[:size_bytes]

    assert count_rows(AudioDecoder(), data) == expected_count


def test_longer_second_stream_is_no_later_part():
    file = io.BytesIO()
    with open_output(file, "mpegts") as container:
        streams = [container.add_stream("mpeg2video", 25, width=w, height=48) for w in (64, 32)]
        for index, picture in enumerate(build_noise(100)):
            for stream in streams if index < 25 else streams[1:]:
                container.mux(stream.encode(av.VideoFrame.from_ndarray(picture, "rgb24")))
            if index in (24, 99):
                container.mux(streams[index == 99].encode())

    assert count_rows(VideoDecoder(), file.getvalue()) == 25


@pytest.mark.parametrize("smaller_indices", [range(3), range(30)], ids=repr)
def test_stream_that_starts_after_a_smaller_one_is_no_later_part(smaller_indices):
    file = io.BytesIO()
    with open_output(file, "mpegts") as container:
        streams = [container.add_stream("mpeg2video", 25, width=w, height=48) for w in (32, 64)]
        for stream, indices in zip(streams, (smaller_indices, range(5, 30)), strict=True):
            for index, picture in zip(indices, build_noise(30), strict=False):
                frame = av.VideoFrame.from_ndarray(picture, "rgb24")
                frame.pts = index
                container.mux(stream.encode(frame))
            container.mux(stream.encode())

    assert count_rows(VideoDecoder(), file.getvalue()) == 25
