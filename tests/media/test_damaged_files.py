import functools
import io
import random
from contextlib import suppress

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
)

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
# These declare no length, so they may stop anywhere.
RECORDINGS = (
    "mp4-fragmented",
    "mp4-fragments",
    "matroska-live",
    "mpegts",
    "vob",
    "ogg",
    "adts",
    "ac3",
)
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


@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name not in (*RECORDINGS, "ivf")])
def test_truncation_never_gives_a_short_result(name):
    data = encode_file(name)
    expected_length = FRAME_COUNT if name in VIDEO_FORMATS else SAMPLE_COUNT
    offsets = np.linspace(0, len(data), 50, dtype=int)

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None, expected_length}


@pytest.mark.parametrize("name", ["mp4-faststart", "matroska", "avi", "wav", "flac", "mp3"])
def test_truncation_between_packets_is_an_error(name):
    data = encode_file(name)
    offsets = list_packet_offsets(data)

    assert {measure_length(name, data[:offset]) for offset in offsets} == {None}


@pytest.mark.parametrize("name", RECORDINGS)
def test_recording_that_stops_anywhere_gives_its_complete_frames(name):
    data = encode_file(name)

    lengths = [measure_length(name, data[: len(data) * tenths // 10]) for tenths in (6, 8, 10)]

    assert 0.3 * lengths[2] < lengths[0] <= lengths[1] < lengths[2]


@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name not in (*RECORDINGS, "ivf")])
def test_interrupted_copy_to_a_preallocated_file_never_gives_a_short_result(name):
    data = encode_file(name)

    length = measure_length(name, data[: len(data) // 2].ljust(len(data), b"\0"))

    assert length in (None, measure_length(name, data))


# The ADTS demuxer skips to the next valid packet without a message.
@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name != "adts"])
def test_zeroed_range_never_gives_a_short_result(name):
    data = encode_file(name)
    offsets = np.linspace(len(data) * 0.2, len(data) * 0.7, 20, dtype=int)

    lengths = {
        measure_length(name, data[:offset] + bytes(2048) + data[offset + 2048 :])
        for offset in offsets
    }

    assert lengths <= {None, measure_length(name, data)}


@pytest.mark.parametrize("name", ["mp4", "mp4-hevc", "matroska", "avi"])
def test_destroyed_first_keyframe_is_not_taken_for_a_cut(name):
    options = VIDEO_FORMATS[name] | {"codec_attributes": {"gop_size": 5}}
    data = encode_video(build_noise(FRAME_COUNT), **options)
    start, stop = list_packet_offsets(data)[:2]

    assert measure_length(name, overwrite_bytes(data, start + 4, bytes(stop - start - 16))) is None


# The other demuxers can skip such a packet, and have no index that shows it.
@pytest.mark.parametrize(
    "name", ["mp4", "mp4-faststart", "mp4-hevc", "matroska", "avi", "mxf", "mp3", "flac", "ipod"]
)
def test_overwritten_packet_header_never_gives_a_short_result(name):
    data, generator = encode_file(name), random.Random(0)
    assert measure_length(name, data)

    lengths = {
        measure_length(name, overwrite_bytes(data, offset + distance, generator.randbytes(16)))
        for offset in list_packet_offsets(data)[1::6]
        for distance in (-4, 0, 1, 4, 11)
    }

    assert lengths <= {None, measure_length(name, data)}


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


@pytest.mark.parametrize(
    ("options", "marker", "replacement"),
    [
        (VIDEO_FORMATS["mp4-fragments"], b"\x41\x9a", b"\x17"),
        (VIDEO_FORMATS["matroska-live"], b"\x41\x9a", b"\x17"),
        (
            {"codec_attributes": {"options": {"x264-params": "keyint=8:open-gop=1"}}},
            b"\x41\x9b",
            b"\x17",
        ),
        (
            VIDEO_FORMATS["mxf"] | {"codec_attributes": {"max_b_frames": 2}},
            b"\0\0\1\xb3",
            b"\0\0\1\xb3\x03\xf0",
        ),
    ],
)
def test_declared_frame_that_is_lost_without_a_message_is_an_error(options, marker, replacement):
    data = encode_video(build_noise(FRAME_COUNT), **options)

    assert measure_length("mp4", data) == FRAME_COUNT
    assert measure_length("mp4", overwrite_bytes(data, data.rindex(marker), replacement)) is None


def test_overwritten_av1_packet_never_gives_a_short_result(monkeypatch):
    monkeypatch.setenv("SVT_LOG", "1")
    data = encode_video(build_noise(FRAME_COUNT, 64, 64), codec="libsvtav1")
    # The header of a padding unit that extends to the end of its packet.
    files = [overwrite_bytes(data, offset, b"\x78") for offset in list_packet_offsets(data)]

    assert measure_length("mp4", data) == FRAME_COUNT
    assert {measure_length("mp4", file) for file in files} == {None}


def test_ivf_that_is_cut_between_frames_is_an_error():
    data = encode_file("ivf")

    assert measure_length("ivf", data[: list_packet_offsets(data)[-1]]) is None


@pytest.mark.parametrize("name", ["flv", "ipod"], ids=["video", "audio"])
def test_flv_recording_may_stop_within_a_frame(name):
    data = encode_video(
        build_noise(FRAME_COUNT),
        container_format="flv",
        container_options={"flvflags": "no_duration_filesize"},
        audio_s=1,
    )

    lengths = [measure_length(name, data[:size]) for size in range(len(data) // 2, len(data), 997)]

    assert None not in lengths and lengths == sorted(lengths)


def test_damaged_avi_index_never_shortens_the_audio():
    data = encode_audio(build_tone(2, 48_000), 48_000, "avi", "libmp3lame")
    generator = random.Random(0)

    lengths = {
        measure_length("mp3", overwrite_bytes(data, offset, generator.randbytes(16)))
        for offset in range(data.index(b"idx1"), len(data), 67)
    }

    assert lengths <= {None, measure_length("mp3", data)}


def test_lost_transport_packets_never_give_a_short_result():
    data = encode_file("mpegts")

    lengths = {
        measure_length("mpegts", data[:offset] + data[offset + 8 * 188 :])
        for offset in range(20 * 188, len(data) - 20 * 188, 188)
    }

    assert lengths <= {None, FRAME_COUNT}


@pytest.mark.parametrize(
    "trailer", [b"TAGTitle".ljust(128, b"\0"), bytes(1000), b"\r\n--boundary--\r\n"], ids=len
)
@pytest.mark.parametrize("name", [name for name in ALL_FORMATS if name != "ivf"])
def test_trailing_bytes_are_not_damage(name, trailer):
    data = encode_file(name)

    # The AC-3 parser appends the bytes to the last frame, which is then invalid.
    lost_count = 1536 if name == "ac3" else 0

    assert 0 <= measure_length(name, data) - measure_length(name, data + trailer) <= lost_count


def test_fragmented_mp4_with_a_segment_index_declares_its_length():
    options = {"movflags": "dash+global_sidx", "frag_duration": "200000"}
    data = encode_video(build_noise(FRAME_COUNT), container_options=options)

    assert measure_length("mp4", data) == FRAME_COUNT
    assert measure_length("mp4", data[: data.rindex(b"moof") - 4]) is None


def test_destroyed_movie_fragment_is_an_error():
    data = encode_file("mp4-fragments")
    offset = data.index(b"moof", len(data) // 2) - 4

    assert measure_length("mp4", overwrite_bytes(data, offset, bytes(16))) is None


@pytest.mark.parametrize("box_type", [b"traf", b"trun"])
def test_destroyed_box_within_a_movie_fragment_is_an_error(box_type):
    data = encode_file("mp4-fragments")
    offset = data.index(box_type, len(data) // 2) - 4

    assert measure_length("mp4", overwrite_bytes(data, offset, bytes(16))) is None


def decode_tolerantly(name, data):
    decoder = VideoDecoder if name in VIDEO_FORMATS else AudioDecoder
    options = {} if name in VIDEO_FORMATS else {"window_s": 0.1}
    return [row["is_damaged"] for row in decoder(tolerate_damage=True, **options)({"data": data})]


@pytest.mark.parametrize("name", ALL_FORMATS)
def test_tolerating_damage_marks_no_row_of_an_intact_file(name):
    assert set(decode_tolerantly(name, encode_file(name))) == {False}


@pytest.mark.parametrize("name", ["mp4-faststart", "matroska", "avi", "gif", "wav", "flac", "mp3"])
def test_tolerated_truncation_keeps_the_start_and_marks_the_last_row(name):
    data = encode_file(name)

    marks = decode_tolerantly(name, data[: len(data) * 6 // 10])

    assert 8 <= len(marks) <= 17
    assert marks[-1]


@pytest.mark.parametrize("name", ["mp4", "mp4-hevc", "avi", "mpegts", "ipod", "ac3"])
def test_tolerated_corruption_marks_the_rows_from_the_damage_on(name):
    data = encode_file(name)

    marks = decode_tolerantly(name, overwrite_bytes(data, len(data) * 6 // 10, bytes(2048)))

    assert len(marks) >= 17
    assert marks == sorted(marks)
    assert (marks[0], marks[-1]) == (False, True)


def test_overwritten_flv_tag_never_gives_a_short_result():
    data = encode_video(build_noise(50, 32, 32), container_format="flv", codec="flv")
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[13].pos

    with suppress(MediaError):
        assert len(list(VideoDecoder()({"data": data[:offset] + b"\3" + data[offset + 1 :]}))) == 50


def test_damage_in_the_last_ten_packets_never_gives_a_short_result():
    def damage_packets(packets):
        for packet in packets[-10:]:
            packet.update(bytes(packet)[: packet.size // 2].ljust(packet.size, b"\xff"))
        return packets

    data = encode_video(build_noise(20), container_format="mpegts", codec="mpeg2video")

    with suppress(MediaError):
        rows = VideoDecoder()({"data": copy_packets(data, "mpegts", damage_packets)})
        assert len(list(rows)) == 20


@pytest.mark.parametrize("audio_s", [0, 1])
def test_zeroed_asf_payload_headers_never_give_a_short_result(audio_s):
    data = encode_video(build_noise(FRAME_COUNT), audio_s=audio_s, **VIDEO_FORMATS["asf"])
    offsets = [start + shift for start in list_packet_offsets(data) for shift in range(1, 30)]

    lengths = {measure_length("asf", overwrite_bytes(data, item, bytes(2048))) for item in offsets}

    assert measure_length("asf", data) == FRAME_COUNT
    assert lengths <= {None, FRAME_COUNT}


def overwrite_near_packet(container_format, codec, attributes, packet_index, shifts, value=255):
    """Return the frame counts of 50 frames, with one byte at each of `shifts` overwritten."""
    options = {"container_format": container_format, "codec": codec, "codec_attributes": attributes}
    data = encode_video(build_noise(50, 32, 32), **options)
    with av.open(io.BytesIO(data)) as container:
        start = data.index(bytes(list(container.demux())[packet_index])[:40])
    assert measure_length("mp4", data) == 50
    files = (overwrite_bytes(data, start + shift, bytes([value])) for shift in shifts)
    return {measure_length("mp4", item) for item in files}


@pytest.mark.parametrize(
    ("container_format", "codec", "attributes", "packet_index", "shifts"),
    [
        ("asf", "wmv2", {}, 13, range(-17, 0)),
        ("avi", "mpeg4", {"max_b_frames": 2}, 13, range(-17, 5)),
        ("avi", "mpeg4", {"max_b_frames": 2, "options": {"sc_threshold": "9999"}}, 17, range(7)),
        ("avi", "msmpeg4", {}, 11, range(-8, 0)),
        ("flv", "flv", {}, 49, range(-12, 0)),
        ("matroska", "libx264", {}, 13, range(-7, 0)),
        ("matroska", "libx264", {}, 49, range(-7, 0)),
        ("webm", "libvpx-vp9", {}, 13, range(-7, 0)),
        ("mpegts", "libx264", {}, 13, range(-19, -16)),
        ("nut", "mpeg4", {}, 13, range(-3, 0)),
    ],
)
@pytest.mark.parametrize("value", [3, 255])
def test_overwritten_byte_of_a_header_never_gives_a_short_result(
    container_format, codec, attributes, packet_index, shifts, value
):
    lengths = overwrite_near_packet(
        container_format, codec, attributes, packet_index, shifts, value
    )

    assert lengths <= {None, 50}


@pytest.mark.parametrize("audio_s", [0, 9])
@pytest.mark.parametrize("container_format", ["matroska", "flv", "mpegts", "avi"])
def test_gaps_between_frames_are_no_damage(container_format, audio_s):
    timestamps = np.cumsum(random.Random(0).choices([1, 1, 9], k=60)).tolist()
    options = {"container_format": container_format, "codec_attributes": {"gop_size": 10}}
    data = encode_video(build_noise(60), timestamps=timestamps, audio_s=audio_s, **options)

    assert measure_length("mp4", data) == measure_length("mp4", data + b"trailer" * 99) == 60
