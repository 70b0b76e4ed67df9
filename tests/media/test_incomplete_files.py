"""Files whose structure shows that data is missing, and complete ones that look similar."""

import contextlib
import io
from contextlib import suppress

import av
import numpy as np
import pytest

from headrace.errors import MediaError
from headrace.media.audio import AudioDecoder
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.support.media_files import (
    build_noise,
    build_tone,
    copy_packets,
    encode_audio,
    encode_video,
    make_encoder_deterministic,
    open_output,
)
from tests.support.media_parts import StoredObject

TRAILERS = [b"TAGTitle".ljust(128, b"\0"), bytes(1000), b"\r\n--boundary--\r\n" * 9]
DASH_OPTIONS = {"movflags": "dash+global_sidx", "frag_duration": "200000"}


def decode_rows(decoder, data):
    return list(decoder({"data": data}))


def encode_with_pcm(container_format, codec, pixel_format="yuv420p", amplitude=1):
    file = io.BytesIO()
    with open_output(file, container_format) as container:
        video = container.add_stream(codec, rate=25)
        video.cctx.width, video.cctx.height, video.cctx.pix_fmt = 64, 48, pixel_format
        make_encoder_deterministic(video)
        audio = container.add_stream("pcm_s16le", rate=48_000, layout="mono")
        for index, picture in enumerate(build_noise(50)):
            container.mux(video.encode(av.VideoFrame.from_ndarray(picture, "rgb24")))
            frame = av.AudioFrame.from_ndarray(build_tone(0.04, 48_000) * amplitude, "fltp", "mono")
            frame.sample_rate, frame.pts = 48_000, index * 1920
            container.mux(audio.encode(frame))
        container.mux([*video.encode(), *audio.encode()])
    return file.getvalue()


def build_id3_tag(size_bytes):
    size_field = bytes(size_bytes >> shift & 127 for shift in (21, 14, 7, 0))
    return b"ID3\3\0\0" + size_field + bytes(size_bytes)


@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=1), AudioDecoder()], ids=repr)
@pytest.mark.parametrize(
    "encode",
    [
        lambda: encode_with_pcm("avi", "mjpeg", "yuvj420p"),
        lambda: encode_with_pcm("mxf", "mpeg2video"),
        lambda: encode_video(build_noise(50), container_options=DASH_OPTIONS, audio_s=2),
    ],
    ids=["avi", "mxf", "dash"],
)
def test_interrupted_download_to_a_preallocated_file_is_an_error(encode, decoder):
    data = encode()
    offsets = [*np.linspace(len(data) * 0.3, len(data) * 0.8, 20, dtype=int)]
    offsets += [data.rindex(b"moof") - 4] if b"sidx" in data else []
    assert decode_rows(decoder, data)

    for offset in offsets:
        with pytest.raises(MediaError):
            decode_rows(decoder, data[:offset].ljust(len(data), b"\0"))


def test_avi_without_an_index_may_end_with_silence():
    data = bytearray(encode_with_pcm("avi", "mpeg4", amplitude=0))
    data[44] &= ~0x10
    data = data[: data.rindex(b"idx1")]

    assert len(decode_rows(VideoDecoder(), data + bytes(100))) == 50
    with pytest.raises(MediaError, match="a chunk is missing"):
        decode_rows(AudioDecoder(), data[: len(data) // 2].ljust(len(data), b"\0"))


def test_zeroed_range_never_shortens_the_audio_of_mxf():
    data = encode_with_pcm("mxf", "mpeg2video")
    offset = len(data) // 2

    with pytest.raises(MediaError, match="no valid element"):
        decode_rows(AudioDecoder(), data[:offset] + bytes(30_000) + data[offset + 30_000 :])


@pytest.mark.parametrize("tag_count", [1, 2])
def test_id3_tag_does_not_hide_a_truncation(tag_count):
    data = build_id3_tag(2000) * tag_count + encode_audio(build_tone(2, 8000), 8000)
    assert len(decode_rows(AudioDecoder(), data)) == 2

    with pytest.raises(MediaError, match="truncated"):
        decode_rows(AudioDecoder(), data[:-8000])


@pytest.mark.parametrize(
    ("container_format", "codec"),
    [("adts", "aac"), ("flac", "flac"), ("ac3", "ac3"), ("mp3", "libmp3lame")],
)
def test_audio_may_follow_a_large_id3_tag(container_format, codec):
    data = encode_audio(build_tone(2, 48_000), 48_000, container_format, codec)

    rows = decode_rows(AudioDecoder(), build_id3_tag(1_500_000) + data)

    expected_samples = [row["samples"] for row in decode_rows(AudioDecoder(), data)]
    np.testing.assert_equal([row["samples"] for row in rows], expected_samples)


@pytest.mark.parametrize("trailer", TRAILERS, ids=len)
@pytest.mark.parametrize("sample_rate", [44_100, 48_000])
@pytest.mark.parametrize("codec", ["ac3", "eac3"])
def test_raw_ac3_keeps_its_last_frame_before_other_bytes(codec, sample_rate, trailer):
    data = encode_audio(build_tone(1, sample_rate), sample_rate, codec, codec)

    rows = decode_rows(AudioDecoder(), data + trailer)

    np.testing.assert_equal(rows, decode_rows(AudioDecoder(), data))


@pytest.mark.parametrize("trailer", TRAILERS, ids=len)
@pytest.mark.parametrize("frame_count", [1, 10, 13, 14])
@pytest.mark.parametrize("b_frame_count", [0, 2])
def test_raw_mpeg2_keeps_its_last_frame_before_other_bytes(b_frame_count, frame_count, trailer):
    data = encode_video(
        build_noise(frame_count),
        container_format="mpeg2video",
        codec="mpeg2video",
        codec_attributes={"max_b_frames": b_frame_count, "options": {"sc_threshold": "99999999"}},
    )

    rows = decode_rows(VideoDecoder(), data + trailer)

    assert len(rows) == frame_count
    np.testing.assert_equal(rows, decode_rows(VideoDecoder(), data))


@pytest.mark.parametrize("name", ["live-matroska", "ivf"])
def test_valid_file_before_other_data_is_decoded(name):
    if name == "ivf":
        data = encode_video(build_noise(5), container_format="ivf", codec="libvpx") + TRAILERS[0]
    else:
        options = {"container_format": "matroska", "container_options": {"live": "1"}}
        data = encode_video(build_noise(5), **options) * 2

    assert len(decode_rows(VideoDecoder(), data)) == (5 if name == "ivf" else 10)


def test_overwritten_packet_header_of_raw_aac_never_gives_a_short_result():
    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[40].pos
    lengths = []

    for item in (data, data[:offset] + bytes(7) + data[offset + 7 :]):
        with contextlib.suppress(MediaError):
            lengths.append(sum(len(row["samples"]) for row in decode_rows(AudioDecoder(), item)))

    assert set(lengths) == {lengths[0]}


def test_ignored_picture_without_a_timestamp_is_an_error():
    attributes = {"options": {"x264-params": "bframes=2:b-adapt=0:scenecut=0:keyint=12"}}
    data = encode_video(build_noise(25), container_format="avi", codec_attributes=attributes)
    with av.open(io.BytesIO(data)) as container:
        offset = data.index(bytes(list(container.demux())[8])) + 5
    assert len(decode_rows(VideoDecoder(), data)) == 25

    with pytest.raises(MediaError, match="no frame"):
        decode_rows(VideoDecoder(), data[:offset] + b"\x19" + data[offset + 1 :])


@pytest.mark.parametrize("codec", ["flv", "libx264"])
@pytest.mark.parametrize(("field_offset", "value"), [(0, 3), (11, 0x57)], ids=["type", "flags"])
def test_flv_tag_that_ffmpeg_skips_is_an_error(codec, field_offset, value):
    timestamps = [*range(20), *range(30, 50, 2)]
    data = encode_video(
        build_noise(30), container_format="flv", codec=codec, timestamps=timestamps, audio_s=2
    )
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux(video=0))[14].pos + field_offset
    assert len(decode_rows(VideoDecoder(), data)) == 30

    with pytest.raises(MediaError):
        decode_rows(VideoDecoder(), data[:offset] + bytes([value]) + data[offset + 1 :])


def test_live_matroska_that_continues_with_other_parameters_is_an_error():
    options = {"container_format": "matroska", "container_options": {"live": "1"}}
    parts = [
        encode_video(build_noise(5), codec_attributes={"options": {"x264-params": text}}, **options)
        for text in ("chroma-qp-offset=0", "chroma-qp-offset=6")
    ]

    with pytest.raises(MediaError):
        decode_rows(VideoDecoder(), b"".join(parts))


def test_tiff_frames_are_decoded():
    pictures = build_noise(3)
    data = encode_video(pictures, container_format="mov", codec="tiff", pixel_format="rgb24")

    assert np.array_equal([row["frame"] for row in decode_rows(VideoDecoder(), data)], pictures)


def test_damaged_tiff_frame_is_an_error():
    options = {"codec": "tiff", "codec_attributes": {"options": {"compression_algo": "deflate"}}}
    data = encode_video(build_noise(3), container_format="mov", pixel_format="rgb24", **options)

    with pytest.raises(MediaError):
        decode_rows(VideoDecoder(), data[:200] + bytes(300) + data[500:])


def test_later_part_of_raw_aac_may_start_within_a_frame():
    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")

    for offset in range(1000, 1100, 10):
        rows = decode_rows(AudioDecoder(), data + data[offset:])

        assert sum(len(row["samples"]) for row in rows) > 3.8 * 16_000


@pytest.mark.parametrize(
    "names", ["live sized", "live live sized", "live sized live", "live range"]
)
def test_matroska_part_that_ffmpeg_skips_or_misreads_is_an_error(names):
    live_options = {"container_options": {"live": "1"}}
    options = {
        "live": live_options,
        "sized": {},
        "range": live_options | {"codec_attributes": {"color_range": 2}},
    }
    parts = [
        encode_video(build_noise(5), container_format="matroska", codec="ffv1", **options[name])
        for name in names.split()
    ]
    assert len(decode_rows(VideoDecoder(), parts[0] * 3)) == 15

    with pytest.raises(MediaError):
        decode_rows(VideoDecoder(), b"".join(parts))


def test_ivf_before_padding_and_another_file_is_an_error():
    data = encode_video(build_noise(5), container_format="ivf", codec="libvpx")

    with pytest.raises(MediaError):
        decode_rows(VideoDecoder(), data + b"x" * 100_000 + data)


def test_gap_in_raw_aac_that_exceeds_a_frame_is_an_error():
    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")
    with av.open(io.BytesIO(data)) as container:
        offset = list(container.demux())[40].pos

    with pytest.raises(MediaError):
        decode_rows(AudioDecoder(), data[:offset] + b"x" * 512 + data[offset + 512 :])


def test_live_matroska_between_sized_parts_never_gives_a_short_result():
    sized, live = (
        encode_video(build_noise(5), container_format="matroska", container_options=options)
        for options in ({}, {"live": "1"})
    )

    with suppress(MediaError):
        assert len(decode_rows(VideoDecoder(), sized + live + sized)) == 15


@pytest.mark.parametrize("container_format", ["mpegts", "hevc"])
@pytest.mark.parametrize("valid_count", [1, 8])
def test_rejected_packets_up_to_the_end_of_a_video_recording_are_no_cut(
    container_format, valid_count
):
    data = encode_video(build_noise(12), container_format="hevc", codec="libx265")
    with av.open(io.BytesIO(data)) as container:
        for packet in list(container.demux())[valid_count:-1]:
            # The slice header names a picture parameter set that does not exist.
            data = data.replace(bytes(packet), b"\0\0\0\1\2\1\x84".ljust(packet.size, b"x"))

    def set_timestamps(packets):
        for index, packet in enumerate(packets):
            packet.pts = packet.dts = index * packet.duration
        return packets

    data = copy_packets(data, container_format, set_timestamps)

    with pytest.raises(MediaError, match="corrupt"):
        decode_rows(VideoDecoder(), data)
    assert decode_rows(VideoDecoder(tolerate_damage=True), data)[-1]["is_damaged"]


def test_rejected_packets_up_to_the_end_of_an_audio_recording_are_no_cut():
    def overwrite_payloads(packets):
        for packet in packets[40:]:
            packet.update(bytes(packet)[:7].ljust(packet.size, b"\x01"))
        return packets

    data = encode_audio(build_tone(2, 48_000), 48_000, "adts", "aac")

    with pytest.raises(MediaError, match="corrupt"):
        decode_rows(AudioDecoder(), copy_packets(data, "mpegts", overwrite_payloads))


@pytest.mark.parametrize("is_video", [False, True], ids=["audio", "video"])
def test_program_stream_that_stops_in_a_unit_of_several_packets_is_no_error(is_video):
    if is_video:
        pictures = np.zeros((300, 32, 32, 3), np.uint8)
        data = encode_video(pictures, container_format="mpeg", codec="mpeg1video")
    else:
        data = encode_audio(build_tone(2, 48_000), 48_000, "mpeg", "mp2")
    decoder = VideoDecoder() if is_video else AudioDecoder(window_s=0.024)
    sizes = range(len(data) // 2, len(data) // 2 + 3000, 250)

    row_counts = [len(decode_rows(decoder, data[:size])) for size in sizes]

    assert row_counts == sorted(row_counts)
    assert 0.4 * len(decode_rows(decoder, data)) < row_counts[0] < row_counts[-1]


@pytest.mark.parametrize("container_format", ["wav", "caf"])
def test_padding_of_a_preallocated_audio_file_is_not_read(container_format):
    data = encode_audio(build_tone(1, 16_000), 16_000, container_format)
    stored = StoredObject(data + bytes(50_000_000))

    rows = list(AudioDecoder()({"data": open_version(stored)}))

    np.testing.assert_equal(rows, list(AudioDecoder()({"data": data})))
    assert sum(stored.read_sizes) < 5_000_000


def test_segment_before_the_truncated_last_matroska_recording_is_decoded():
    recording = encode_video(build_noise(25), container_format="matroska")
    decoder = VideoDecoder(fps=5, start_column="start", end_column="end")
    row = {"data": 5 * recording + recording[: len(recording) // 2], "start": 1.2, "end": 2.9}

    assert [item["frame_index"] for item in decoder(row)] == list(range(30, 71, 5))
    with pytest.raises(MediaError, match="prematurely"):
        list(decoder({**row, "end": 7}))


FRAGMENTED = {"container_options": {"movflags": "frag_keyframe+empty_moov"}}


def truncate_recording(codec, **options):
    """Return the frames of a recording, and copies of it that stop within a frame."""
    data = encode_video(build_noise(10), codec=codec, **options)
    with av.open(io.BytesIO(data)) as container:
        packets = [packet for packet in container.demux() if packet.size]
    sizes = [packet.pos + packet.size * tenths // 10 for packet in packets[4:] for tenths in (5, 8)]
    frames = [row["frame"] for row in decode_rows(VideoDecoder(), data)]
    return frames, [data[:size] for size in sizes]


@pytest.mark.parametrize("decoder", [VideoDecoder(), VideoDecoder(fps=25)], ids=repr)
@pytest.mark.parametrize(
    ("codec", "options"),
    [
        ("libvpx-vp9", FRAGMENTED),
        ("mpeg2video", {"container_format": "mpegts"}),
        ("mpeg2video", {"container_format": "mpeg2video"}),
    ],
)
def test_truncated_recording_gives_no_partial_frame(codec, options, decoder):
    expected_frames, recordings = truncate_recording(codec, **options)

    for data in recordings:
        frames = [row["frame"] for row in decode_rows(decoder, data)]

        assert len(frames) >= 3
        np.testing.assert_equal(frames, expected_frames[: len(frames)])


def test_tolerated_partial_frame_is_marked_as_damaged():
    expected_frames, recordings = truncate_recording("libvpx-vp9", **FRAGMENTED)

    for data in recordings:
        for row in decode_rows(VideoDecoder(tolerate_damage=True), data):
            expected_frame = expected_frames[row["frame_index"]]
            assert row["is_damaged"] or np.array_equal(row["frame"], expected_frame)


def test_later_mp4_recording_with_samples_in_its_header_is_an_error():
    def encode_fragments(flags):
        options = {"container_options": {"movflags": flags}, "codec_attributes": {"gop_size": 5}}
        return encode_video(build_noise(20), **options)

    data = encode_fragments("frag_keyframe")

    assert len(decode_rows(VideoDecoder(), data)) == 20
    assert len(decode_rows(VideoDecoder(), data + encode_video(build_noise(5)))) == 20
    assert len(decode_rows(VideoDecoder(), 2 * encode_fragments("frag_keyframe+empty_moov"))) == 40
    for row_data in (2 * data, open_version(StoredObject(2 * data))):
        with pytest.raises(MediaError, match="samples of a later recording"):
            decode_rows(VideoDecoder(fps=5), row_data)
