import io

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, build_tone, encode_audio, encode_video

FRAME_COUNT = 25
SAMPLE_COUNT = 96_000
VIDEO_FORMATS = {
    "mp4": {},
    "mp4-faststart": {"container_options": {"movflags": "faststart"}},
    "mp4-fragmented": {"container_options": {"movflags": "frag_keyframe+empty_moov"}},
    "mp4-hevc": {"codec": "libx265"},
    "matroska": {"container_format": "matroska"},
    "matroska-live": {"container_format": "matroska", "container_options": {"live": "1"}},
    "avi": {"container_format": "avi", "codec": "mpeg4"},
    "asf": {"container_format": "asf", "codec": "wmv2"},
    "flv": {"container_format": "flv"},
    "mxf": {"container_format": "mxf", "codec": "mpeg2video"},
    "mpegts": {"container_format": "mpegts"},
    "gif": {"container_format": "gif", "codec": "gif", "pixel_format": "rgb8"},
}
AUDIO_CODECS = {
    "wav": "pcm_s16le",
    "aiff": "pcm_s16be",
    "flac": "flac",
    "mp3": "libmp3lame",
    "ogg": "libopus",
    "webm": "libopus",
    "ipod": "aac",
}


def encode_file(name):
    if name in VIDEO_FORMATS:
        return encode_video(build_noise(FRAME_COUNT), **VIDEO_FORMATS[name])
    return encode_audio(build_tone(2, 48_000), 48_000, name, AUDIO_CODECS[name])


def measure_length(name, data):
    """Return the number of frames or samples in `data`, or None if the decoder refuses it."""
    try:
        if name in VIDEO_FORMATS:
            return sum(1 for _ in VideoDecoder()({"data": data}))
        return sum(len(row["samples"]) for row in AudioDecoder(48_000)({"data": data}))
    except MediaError:
        return None


@pytest.mark.parametrize("name", [*VIDEO_FORMATS, *AUDIO_CODECS])
def test_truncation_never_gives_a_short_result(name):
    data = encode_file(name)
    expected_length = FRAME_COUNT if name in VIDEO_FORMATS else SAMPLE_COUNT
    offsets = np.linspace(0, len(data), 50, dtype=int)

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None, expected_length}


@pytest.mark.parametrize("name", ["mp4-faststart", "matroska", "avi", "wav", "flac", "mp3", "ogg"])
def test_truncation_between_packets_is_an_error(name):
    data = encode_file(name)
    with av.open(io.BytesIO(data)) as container:
        offsets = {packet.pos for packet in container.demux() if packet.pos}

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None}


@pytest.mark.parametrize(
    "name", ["mp4", "mp4-hevc", "matroska", "avi", "gif", "flac", "mp3", "ogg"]
)
def test_zeroed_range_never_gives_a_short_result(name):
    data = encode_file(name)
    offsets = np.linspace(len(data) * 0.2, len(data) * 0.7, 20, dtype=int)

    lengths = {
        measure_length(name, data[:offset] + bytes(2048) + data[offset + 2048 :])
        for offset in offsets
    }

    assert lengths <= {None, measure_length(name, data)}


def test_lost_transport_packets_never_give_a_short_result():
    data = encode_file("mpegts")

    lengths = {
        measure_length("mpegts", data[:offset] + data[offset + 8 * 188 :])
        for offset in range(20 * 188, len(data) - 20 * 188, 188)
    }

    assert lengths <= {None, FRAME_COUNT}


@pytest.mark.parametrize("name", ["mp4", "matroska", "avi", "wav", "mp3", "ogg"])
def test_appended_tag_is_not_damage(name):
    data = encode_file(name) + b"TAGTitle of the file".ljust(128, b"\0")

    assert measure_length(name, data) in (FRAME_COUNT, SAMPLE_COUNT)
