import functools
import io
import random
import struct

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.integrity.mp4_tables import check_sample_tables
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
    "mp4-fragments": {"container_options": {"movflags": "empty_moov", "frag_duration": "200000"}},
    "vob": {"container_format": "vob", "codec": "mpeg2video"},
    "ivf": {"container_format": "ivf", "codec": "libvpx"},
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
    "adts": "aac",
    "ac3": "ac3",
}
# These formats declare no length, so a cut between two of their elements gives a valid file.
STREAMED_FORMATS = ("mp4-fragments", "vob", "ivf", "adts", "ac3")
ALL_FORMATS = (*VIDEO_FORMATS, *AUDIO_CODECS)


@functools.cache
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


def overwrite_bytes(data, offset, replacement):
    return (data[:offset] + replacement + data[offset + len(replacement) :])[: len(data)]


def list_packet_offsets(data):
    with av.open(io.BytesIO(data)) as container:
        return sorted({packet.pos for packet in container.demux() if packet.pos})


@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name not in STREAMED_FORMATS])
def test_truncation_never_gives_a_short_result(name):
    data = encode_file(name)
    expected_length = FRAME_COUNT if name in VIDEO_FORMATS else SAMPLE_COUNT
    offsets = np.linspace(0, len(data), 50, dtype=int)

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None, expected_length}


@pytest.mark.parametrize("name", ["mp4-faststart", "matroska", "avi", "wav", "flac", "mp3", "ogg"])
def test_truncation_between_packets_is_an_error(name):
    data = encode_file(name)
    offsets = list_packet_offsets(data)

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None}


@pytest.mark.parametrize("name", ALL_FORMATS)
def test_zeroed_range_never_gives_a_short_result(name):
    data = encode_file(name)
    offsets = np.linspace(len(data) * 0.2, len(data) * 0.7, 20, dtype=int)

    lengths = {
        measure_length(name, data[:offset] + bytes(2048) + data[offset + 2048 :])
        for offset in offsets
    }

    assert lengths <= {None, measure_length(name, data)}


# Any first byte of an Opus packet declares a valid duration, and WebM has no checksum.
@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name != "webm"])
def test_overwritten_packet_header_never_gives_a_short_result(name):
    data, generator = encode_file(name), random.Random(0)
    assert measure_length(name, data)

    lengths = {
        measure_length(name, overwrite_bytes(data, offset + distance, generator.randbytes(16)))
        for offset in list_packet_offsets(data)[1::6]
        for distance in (-4, 0, 1, 4, 11)
    }

    assert lengths <= {None, measure_length(name, data)}


@pytest.mark.parametrize(
    ("name", "markers"),
    [
        ("mp4-hevc", b"mvhd elst mdhd stts ctts stsc stsz"),
        ("ipod", b"mvhd elst mdhd stts stsc stsz"),
        ("mp4-fragments", b"moof mfhd traf tfhd tfdt trun"),
        ("avi", b"movi idx1"),
    ],
)
def test_overwritten_table_never_gives_a_short_result(name, markers):
    data, generator = encode_file(name), random.Random(0)

    lengths = {
        measure_length(name, overwrite_bytes(data, offset + distance, generator.randbytes(16)))
        for offset in map(data.rindex, markers.split())
        for distance in range(-4, 40, 4)
    }

    assert all(length >= measure_length(name, data) for length in lengths - {None})


@pytest.mark.parametrize("packet_index", [0, 1, 12, 24])
@pytest.mark.parametrize(("name", "reserved_type"), [("mp4", b"\x17"), ("mp4-hevc", b"\x56")])
def test_picture_that_the_decoder_ignores_is_an_error(name, reserved_type, packet_index):
    data = encode_video(
        build_noise(FRAME_COUNT), **VIDEO_FORMATS[name], codec_attributes={"gop_size": 1}
    )
    offsets = [*list_packet_offsets(data), data.index(b"moov") - 4]
    # The picture is the last of the packet's length-prefixed units.
    offset, end_offset = offsets[packet_index : packet_index + 2]
    while (next_offset := offset + 4 + int.from_bytes(data[offset : offset + 4])) < end_offset:
        offset = next_offset

    assert measure_length(name, data) == FRAME_COUNT
    assert measure_length(name, overwrite_bytes(data, offset + 4, reserved_type)) is None


def test_changed_byte_fails_the_checksum_of_its_cluster():
    data = bytearray(encode_file("matroska"))
    data[len(data) // 2] ^= 1

    with pytest.raises(MediaError, match="checksum"):
        list(VideoDecoder()({"data": data}))


def test_damaged_avi_index_never_shortens_the_audio():
    data = encode_audio(build_tone(2, 48_000), 48_000, "avi", "libmp3lame")
    generator = random.Random(0)

    lengths = {
        measure_length("mp3", overwrite_bytes(data, offset, generator.randbytes(16)))
        for offset in range(data.index(b"idx1"), len(data), 67)
    }

    assert lengths <= {None, measure_length("mp3", data)}


def test_partial_frame_in_mp3_file_of_undeclared_length_is_an_error():
    data = encode_file("mp3")
    data = data[list_packet_offsets(data)[0] :]

    assert measure_length("mp3", data) >= SAMPLE_COUNT
    assert measure_length("mp3", data[:-50]) is None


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


def test_declared_size_of_a_movie_box_is_not_allocated(tmp_path):
    boxes = struct.pack(">I4sQI4sQ", 1, b"moov", 1 << 50, 1, b"mvhd", 1 << 49)
    (tmp_path / "clip.mp4").write_bytes(b"\0\0\0\x08uuid" + boxes)

    with open(tmp_path / "clip.mp4", "rb") as file, pytest.raises(MediaError, match="truncated"):
        check_sample_tables(file, track_index=0)
