import io
import itertools

import av
import numpy as np
import pytest
from PIL import Image

from headrace.errors import ConfigurationError, MediaError
from headrace.media.audio import AudioDecoder
from headrace.storage.reader import open_version
from tests.support.media_files import (
    build_noise,
    build_tone,
    encode_audio,
    encode_video,
    open_output,
)
from tests.support.media_parts import StoredObject


def decode_segment(data, start_s, end_s, **options):
    decoder = AudioDecoder(start_column="start", end_column="end", **options)
    return list(decoder({"data": data, "start": start_s, "end": end_s}))


def join_samples(rows):
    return np.concatenate([row["samples"] for row in rows])


def encode_noise(duration_s, sample_rate, container_format, codec):
    noise = np.random.default_rng(0).uniform(-0.5, 0.5, (1, duration_s * sample_rate))
    return encode_audio(noise.astype(np.float32), sample_rate, container_format, codec)


@pytest.mark.parametrize(
    ("container_format", "codec", "sample_rate"),
    [
        ("wav", "pcm_s16le", 16_000),
        ("wav", "pcm_s16le", 1_000),
        ("flac", "flac", 44_100),
        ("mp3", "libmp3lame", 44_100),
        ("ogg", "libopus", 48_000),
        ("mp4", "aac", 48_000),
    ],
)
def test_adjacent_segments_have_exactly_the_samples_of_the_file(
    container_format, codec, sample_rate
):
    data = encode_noise(5, sample_rate, container_format, codec)
    bounds_s = [None, 0.07, 0.33333, 2.5, 2.50001, 4.999, None]
    expected = join_samples(AudioDecoder()({"data": data}))

    segments = [join_samples(decode_segment(data, *pair)) for pair in itertools.pairwise(bounds_s)]

    assert [len(samples) for samples in segments[:-1]] == [1120, 4214, 34_666, 1, 39_983]
    np.testing.assert_array_equal(np.concatenate(segments), expected)


def test_windows_start_with_the_segment():
    rows = decode_segment(encode_noise(5, 16_000, "wav", "pcm_s16le"), "1.25", 3.75)

    assert [(row["timestamp_s"], len(row["samples"])) for row in rows] == [
        (1.25, 16_000),
        (2.25, 16_000),
        (3.25, 8000),
    ]


@pytest.mark.parametrize(("start_s", "end_s"), [(5, 6), (1e300, None), (1, 1), (-2, -1)])
def test_segment_without_samples_gives_no_rows(start_s, end_s):
    assert decode_segment(encode_audio(build_tone(2, 8000), 8000), start_s, end_s) == []


def test_segment_spans_a_gap():
    file = io.BytesIO()
    with open_output(file, "matroska") as container:
        stream = container.add_stream("pcm_f32le", rate=16_000, layout="mono")
        for start_s in (0, 100, 200):
            frame = av.AudioFrame.from_ndarray(build_tone(1, 16_000), "flt", "mono")
            frame.sample_rate, frame.pts = 16_000, start_s * 16_000
            container.mux(stream.encode(frame))

    rows = decode_segment(file.getvalue(), 0.5, 100.25)

    assert [(row["timestamp_s"], len(row["samples"])) for row in rows] == [(0.5, 8000), (100, 4000)]


def test_file_is_not_read_far_beyond_the_segment():
    stored = StoredObject(encode_audio(build_tone(600, 16_000), 16_000))

    assert len(decode_segment(open_version(stored), 1, 2)) == 1
    assert sum(stored.read_sizes) < len(stored.data) / 10


@pytest.mark.parametrize(("start_s", "end_s", "message"), [(2, 1, "ends before"), ("a", 1, "'a'")])
def test_invalid_segment_fails_the_input(start_s, end_s, message):
    with pytest.raises(MediaError, match=message):
        decode_segment(encode_audio(build_tone(1, 8000), 8000), start_s, end_s)


def test_segment_that_reaches_a_truncation_fails():
    data = encode_noise(5, 16_000, "flac", "flac")

    with pytest.raises(MediaError, match="truncated"):
        decode_segment(data[: len(data) // 2], 1, 4)


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_file_without_audio_gives_no_rows_only_if_it_is_skipped(container_format):
    row = {"data": encode_video(build_noise(3), container_format=container_format)}

    assert list(AudioDecoder(if_missing="skip")(row)) == []
    with pytest.raises(MediaError, match=r"no audio stream.*if_missing"):
        list(AudioDecoder()(row))


@pytest.mark.parametrize("image_format", ["JPEG", "PNG", "WEBP", "GIF"])
def test_image_is_skipped_like_a_silent_video(image_format):
    file = io.BytesIO()
    Image.fromarray(build_noise(1)[0]).save(file, image_format)

    assert list(AudioDecoder(if_missing="skip")({"data": file.getvalue()})) == []


@pytest.mark.parametrize("size_bytes", [0, 20, -500])
def test_damaged_file_is_not_skipped(size_bytes):
    data = encode_video(build_noise(3), container_options={"movflags": "faststart"})

    with pytest.raises(MediaError):
        list(AudioDecoder(if_missing="skip")({"data": data[:size_bytes]}))


@pytest.mark.parametrize("options", [{"if_missing": "ignore"}, {"start_column": 1.5}])
def test_invalid_option_is_refused(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        AudioDecoder(**options)
