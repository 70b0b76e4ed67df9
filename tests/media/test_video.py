import io
import struct
import sys
from fractions import Fraction

import av
import numpy as np
import psutil
import pytest
from av.video.reformatter import ColorPrimaries, ColorTrc

from headrace.errors import ConfigurationError, MediaError, StorageError
from headrace.media.video import VideoDecoder
from tests.support.media_files import (
    QUADRANT_COLORS,
    build_noise,
    build_quadrants,
    build_tone,
    encode_audio,
    encode_video,
    make_encoder_deterministic,
    open_output,
    sample_quadrants,
)

PICTURE = build_quadrants()


def decode_video(data, **options):
    return list(VideoDecoder(**options)({"data": data}))


def get_timestamps(rows):
    return [row["timestamp_s"] for row in rows]


@pytest.mark.parametrize("data_type", [bytes, bytearray, memoryview, io.BytesIO])
def test_rows_replace_data_and_keep_other_columns(data_type):
    data = data_type(encode_video([PICTURE] * 3, audio_s=1))

    rows = list(VideoDecoder()({"data": data, "label": "a"}))

    frames = [row.pop("frame") for row in rows]
    assert rows == [{"label": "a", "frame_index": i, "timestamp_s": i / 25} for i in range(3)]
    assert {(frame.shape, frame.dtype.name) for frame in frames} == {((48, 64, 3), "uint8")}


def test_frames_equal_those_of_a_plain_pyav_loop():
    data = encode_video(build_noise(10))
    with av.open(io.BytesIO(data)) as container:
        expected_frames = [
            frame.to_ndarray(format="rgb24", height=21, width=35) for frame in container.decode()
        ]

    rows = decode_video(data, size=(21, 35))

    np.testing.assert_array_equal([row["frame"] for row in rows], expected_frames)


@pytest.mark.parametrize("size", [None, (20, 36)])
@pytest.mark.parametrize("is_mirrored", [False, True])
@pytest.mark.parametrize("degrees", [0, 90, 180, 270])
def test_display_matrix_is_applied(degrees, is_mirrored, size):
    data = encode_video(
        [PICTURE] * 2,
        configure_stream=lambda stream: stream.set_display_rotation(degrees, hflip=is_mirrored),
    )
    expected = np.rot90(PICTURE, degrees // 90)[:, :: -1 if is_mirrored else 1]

    frame = decode_video(data, size=size)[-1]["frame"]

    assert frame.shape[:2] == (size or expected.shape[:2])
    np.testing.assert_allclose(sample_quadrants(frame), sample_quadrants(expected), atol=6)


@pytest.mark.parametrize(("degrees", "expected_shape"), [(0, (48, 96, 3)), (90, (96, 48, 3))])
def test_sample_aspect_ratio_is_applied_before_rotation(degrees, expected_shape):
    def configure_stream(stream):
        stream.cctx.sample_aspect_ratio = Fraction(3, 2)
        stream.set_display_rotation(degrees)

    (row,) = decode_video(encode_video([PICTURE], configure_stream=configure_stream))

    assert row["frame"].shape == expected_shape


def test_sample_aspect_ratio_of_container_overrides_that_of_codec():
    data = encode_video([PICTURE], codec_attributes={"sample_aspect_ratio": Fraction(3, 2)})

    (row,) = decode_video(data.replace(b"pasp\0\0\0\3", b"pasp\0\0\0\4"))

    assert row["frame"].shape == (48, 128, 3)


@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_variable_frame_rate_keeps_timestamps(container_format):
    timestamps = [0, 1, 2, 13, 14, 25, 100, 101]
    data = encode_video([PICTURE] * 8, timestamps=timestamps, container_format=container_format)

    assert get_timestamps(decode_video(data)) == [timestamp / 25 for timestamp in timestamps]
    assert [row["frame_index"] for row in decode_video(data, fps=2)] == [0, 3, 5, 6]


def test_edit_list_hides_leading_frames():
    pictures = [np.full((48, 64, 3), 20 * index, np.uint8) for index in range(10)]

    rows = decode_video(encode_video(pictures, timestamps=range(-4, 6)))

    assert [round(row["frame"].mean() / 20) for row in rows] == [4, 5, 6, 7, 8, 9]
    assert get_timestamps(rows) == [index / 25 for index in range(6)]


@pytest.mark.parametrize("container_format", ["h264", "avi", "flv"])
def test_reordered_frames_are_timed_from_zero(container_format):
    rows = decode_video(encode_video([PICTURE] * 12, container_format=container_format))

    assert get_timestamps(rows) == [index / 25 for index in range(12)]


def test_resolution_and_aspect_ratio_change_in_mid_stream():
    data = encode_video([PICTURE] * 5, container_format="h264") + encode_video(
        [build_quadrants(96, 80)] * 5,
        container_format="h264",
        codec_attributes={"sample_aspect_ratio": Fraction(2)},
    )

    native_rows, scaled_rows = decode_video(data), decode_video(data, size=(32, 32))

    assert [row["frame"].shape[:2] for row in native_rows] == [(48, 64)] * 5 + [(96, 160)] * 5
    assert [row["frame"].shape[:2] for row in scaled_rows] == [(32, 32)] * 10
    for row in native_rows + scaled_rows:
        np.testing.assert_allclose(sample_quadrants(row["frame"]), QUADRANT_COLORS, atol=6)


def test_aspect_ratio_changes_at_the_same_resolution():
    data = b"".join(
        encode_video(
            [PICTURE] * 6,
            container_format="mpegts",
            codec_attributes={"sample_aspect_ratio": Fraction(ratio)},
        )
        for ratio in (1, 2, 1)
    )

    assert [row["frame"].shape[1] for row in decode_video(data)] == [64] * 6 + [128] * 6 + [64] * 6


def test_cropping_of_the_container_is_applied():
    data = encode_video(build_noise(1), pixel_format="yuv444p")
    aperture = struct.pack(">I4s8I", 40, b"clap", 32, 1, 24, 1, 0, 1, 0, 1)
    cropped_data = bytearray(data)
    for box_type in b"moov trak mdia minf stbl stsd avc1".split():
        offset = data.rindex(box_type) - 4
        end_offset = offset + int.from_bytes(data[offset : offset + 4])
        struct.pack_into(">I", cropped_data, offset, end_offset - offset + len(aperture))
    cropped_data[end_offset:end_offset] = aperture

    (row,) = decode_video(cropped_data)

    np.testing.assert_array_equal(row["frame"], decode_video(data)[0]["frame"][12:36, 16:48])


@pytest.mark.parametrize(("degrees", "size"), [(0, (48, 24)), (0, (16, 64)), (90, (64, 24))])
def test_center_crop_keeps_the_aspect_ratio(degrees, size):
    data = encode_video(
        build_noise(1), configure_stream=lambda stream: stream.set_display_rotation(degrees)
    )
    frame = decode_video(data)[0]["frame"]
    top, left = (np.array(frame.shape[:2]) - size) // 2

    (row,) = decode_video(data, size=size, crop="center")

    np.testing.assert_array_equal(row["frame"], frame[top : top + size[0], left : left + size[1]])


@pytest.mark.parametrize(("audio_s", "expected_s"), [(16, 15), (0, 0.2)])
def test_long_gap_in_a_transport_stream_is_kept_if_the_audio_continues(audio_s, expected_s):
    data = encode_video(
        [PICTURE] * 10,
        container_format="mpegts",
        timestamps=[*range(5), *range(375, 380)],
        codec_attributes={"max_b_frames": 0},
        audio_s=audio_s,
    )

    assert get_timestamps(decode_video(data))[5] == pytest.approx(expected_s, abs=0.05)


def test_timestamps_continue_across_concatenated_transport_streams():
    data = b"".join(
        encode_video([picture] * 5, container_format="mpegts")
        for picture in (PICTURE, build_quadrants(96, 80))
    )

    assert get_timestamps(decode_video(data)) == [index / 25 for index in range(10)]


@pytest.mark.parametrize("pixel_format", ["yuv420p", "yuv422p10le", "yuv444p"])
@pytest.mark.parametrize("color_range", [1, 2])
@pytest.mark.parametrize(
    ("matrix_name", "matrix_code"), [("itu601", 6), ("itu709", 1), ("bt2020", 9)]
)
def test_color_matrix_and_range_are_applied(matrix_name, matrix_code, color_range, pixel_format):
    data = encode_video(
        [PICTURE],
        pixel_format=pixel_format,
        conversion={"dst_colorspace": matrix_name, "dst_color_range": color_range},
        codec_attributes={"colorspace": matrix_code, "color_range": color_range},
    )

    (row,) = decode_video(data)

    np.testing.assert_allclose(sample_quadrants(row["frame"]), QUADRANT_COLORS, atol=4)


@pytest.mark.parametrize(
    ("container_format", "codec", "pixel_format"),
    [
        ("mp4", "libx265", "yuv420p10le"),
        ("webm", "libvpx-vp9", "yuv420p"),
        ("avi", "mjpeg", "yuvj422p"),
        ("mov", "prores_ks", "yuva444p10le"),
        ("matroska", "ffv1", "gbrp12le"),
        ("mov", "png", "rgb48be"),
        ("mxf", "mpeg2video", "yuv422p"),
    ],
)
def test_codecs_and_bit_depths_give_the_same_colors(container_format, codec, pixel_format):
    data = encode_video(
        [PICTURE], container_format=container_format, codec=codec, pixel_format=pixel_format
    )

    (row,) = decode_video(data)

    np.testing.assert_allclose(sample_quadrants(row["frame"]), QUADRANT_COLORS, atol=6)


# ITU-R BT.2408 puts reference white at 58% of the PQ signal and 75% of the HLG signal.
@pytest.mark.parametrize(
    ("transfer", "white_level"), [(ColorTrc.SMPTE2084, 148), (ColorTrc.ARIB_STD_B67, 191)]
)
def test_hdr_reference_white_becomes_nearly_white(transfer, white_level):
    picture = np.zeros((48, 64, 3), np.uint8)
    picture[:24] = white_level
    data = encode_video(
        [picture],
        pixel_format="yuv420p10le",
        codec_attributes={
            "color_trc": transfer,
            "color_primaries": ColorPrimaries.BT2020,
            "colorspace": 9,
        },
    )

    white, black = sample_quadrants(decode_video(data)[0]["frame"])

    assert 215 < white.min() <= white.max() < 250
    assert black.max() < 4


def test_modifying_a_frame_does_not_affect_later_frames():
    data = encode_video([PICTURE] * 3, container_format="mov", codec="qtrle", pixel_format="rgb24")

    for row in VideoDecoder()({"data": data}):
        np.testing.assert_array_equal(row["frame"], PICTURE)
        row["frame"][:] = 0


def test_decoding_starts_no_threads():
    rows = VideoDecoder()({"data": encode_video([build_quadrants(720, 1280)] * 2)})
    thread_count = psutil.Process().num_threads()

    next(rows)

    assert psutil.Process().num_threads() <= thread_count


@pytest.mark.parametrize(
    "playlist",
    [
        "ffconcat version 1.0\nfile clip.ts\n",
        "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\nclip.ts\n#EXT-X-ENDLIST\n",
    ],
)
def test_playlist_that_names_another_file_is_refused(playlist, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "clip.ts").write_bytes(encode_video([PICTURE] * 5, container_format="mpegts"))
    (tmp_path / "list.m3u8").write_text(playlist)

    with open("list.m3u8", "rb") as file, pytest.raises(MediaError, match="supported video format"):
        decode_video(file)


def test_implausible_sample_aspect_ratio_is_refused():
    data = encode_video([PICTURE], codec_attributes={"sample_aspect_ratio": Fraction(40)})

    with pytest.raises(MediaError, match="aspect ratio 40"):
        decode_video(data)


def test_largest_of_several_video_streams_is_decoded():
    file = io.BytesIO()
    with open_output(file, "mp4") as container:
        streams = [container.add_stream("mjpeg", rate=25) for _ in range(3)]
        for stream, side in zip(streams, (16, 48, 32), strict=True):
            stream.cctx.width, stream.cctx.height, stream.cctx.pix_fmt = side, side, "yuvj420p"
            stream.disposition = av.stream.Disposition.default
            make_encoder_deterministic(stream)
        for stream in streams:
            container.mux(stream.encode(av.VideoFrame.from_ndarray(PICTURE, "rgb24")))

    assert [row["frame"].shape for row in decode_video(file.getvalue())] == [(48, 48, 3)]


def test_file_without_video_is_an_error():
    with pytest.raises(MediaError, match="no video stream"):
        decode_video(encode_audio(build_tone(1, 8000), 8000))


def test_storage_failure_is_not_reported_as_end_of_file_or_corruption():
    class FailingFile(io.BytesIO):
        is_failing = False

        def read(self, size=-1):
            if self.is_failing:
                raise StorageError("the store failed")
            return super().read(size)

        readinto = None

    file = FailingFile(encode_video(build_noise(60, 96, 128), container_format="matroska"))
    rows = VideoDecoder()({"data": file})
    next(rows)
    file.is_failing = True

    with pytest.raises(StorageError):
        list(rows)


@pytest.mark.parametrize(
    "options",
    [
        {"fps": 0},
        {"size": 224},
        {"size": (0, 4)},
        {"size": "ab"},
        {"frame_count": 0},
        {"frame_count": 8, "fps": 1},
        {"start_column": 2.5},
        {"crop": "center"},
        {"crop": "left", "size": (8, 8)},
    ],
)
def test_invalid_option_is_refused(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        VideoDecoder(**options)


def test_missing_library_names_the_extra(monkeypatch):
    monkeypatch.setitem(sys.modules, "av", None)

    with pytest.raises(ConfigurationError, match=r"headrace\[media\]"):
        VideoDecoder()
