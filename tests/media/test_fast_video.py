"""`quality="fast"` and `prefer_keyframes` change rows only as documented."""

import numpy as np
import pytest

import headrace as hr
from headrace.errors import ConfigurationError, MediaError
from headrace.media.video import VideoDecoder
from headrace.storage.reader import open_version
from tests.support.media_files import encode_video, join_videos
from tests.support.media_parts import StoredObject, build_parts


def build_waves(frame_count, height, width):
    """Return smooth, colored pictures that move."""
    rows, columns = np.mgrid[:height, :width]
    phases = (rows / 17 + columns / 23)[..., None] + np.arange(3)
    return [(128 + 100 * np.sin(phases + i / 5)).astype(np.uint8) for i in range(frame_count)]


def encode_waves(height=144, width=192, parameters="", frame_count=60, **options):
    parameters = f"keyint=18:scenecut=0:bframes=2:b-adapt=0:qp=28:{parameters}"
    attributes = {"options": {"x264-params": parameters}, **options.pop("attributes", {})}
    pictures = build_waves(frame_count, height, width)
    return encode_video(pictures, codec_attributes=attributes, **options)


def decode_rows(data, **options):
    return list(VideoDecoder(**options)({"data": data}))


@pytest.mark.parametrize(
    ("encoding", "options"),
    [
        ({}, {}),
        ({}, {"size": (32, 32)}),
        ({"height": 146}, {"size": (48, 32), "crop": "center"}),
        ({}, {"size": (16, 64), "crop": "center"}),
        ({"width": 194}, {"size": (30, 31), "crop": "center"}),
        ({"attributes": {"colorspace": 1, "color_range": 2}}, {"size": (32, 32)}),
        ({"attributes": {"colorspace": 1}}, {"size": (32, 32)}),
        ({"pixel_format": "yuv444p10le"}, {"size": (32, 32)}),
    ],
)
def test_fast_pixels_are_near_the_exact_ones(encoding, options):
    data = encode_waves(**encoding)

    fast_rows, exact_rows = (decode_rows(data, quality=q, **options) for q in ("fast", "exact"))

    fast, exact = (np.array([row.pop("frame") for row in rows]) for rows in (fast_rows, exact_rows))
    assert fast_rows == exact_rows
    assert 0 < np.abs(fast.astype(int) - exact).mean((1, 2, 3)).max() < 3


@pytest.mark.parametrize("parameters", ["", "open-gop=1"])
def test_fast_pixels_depend_on_neither_the_selection_nor_the_parts(parameters):
    data = encode_waves(parameters=parameters)
    decoder = VideoDecoder(fps=5, size=(32, 32), quality="fast")

    parts = build_parts(decoder, {"data": open_version(StoredObject(data))})

    expected_rows = decode_rows(data, size=(32, 32), quality="fast")[::5]
    np.testing.assert_equal([row for part in parts for row in decoder(part)], expected_rows)
    np.testing.assert_equal(list(decoder({"data": data})), expected_rows)


def test_fast_decoding_reports_damage():
    data = bytearray(encode_waves())
    data[len(data) // 2 : len(data) // 2 + 500] = bytes(500)

    with pytest.raises(MediaError, match="corrupt"):
        decode_rows(data, quality="fast")


# AVI allows no plan, so its frames are selected during a full decode.
@pytest.mark.parametrize("container_format", ["mp4", "matroska", "avi"])
@pytest.mark.parametrize(
    ("options", "expected_indices"),
    [
        ({"fps": 2.5}, [0, 18, 20, 36, 40, 54]),
        ({"fps": 0.5}, [0, 54]),
        ({"frame_count": 4}, [0, 18, 36, 54]),
        ({"frame_count": 6}, [0, 18, 20, 36, 40, 54]),
    ],
)
def test_keyframe_replaces_the_first_frame_of_its_interval(
    container_format, options, expected_indices
):
    data = encode_waves(container_format=container_format)

    rows = decode_rows(data, prefer_keyframes=True, **options)

    all_rows = decode_rows(data)
    np.testing.assert_equal(rows, [all_rows[index] for index in expected_indices])


def test_frame_that_waits_for_a_keyframe_keeps_its_own_aspect_ratio():
    options = {"container_format": "mpegts", "frame_count": 10}
    parts = [encode_waves(parameters=f"bframes=0:sar={sar}", **options) for sar in ("1/1", "2/1")]
    data = join_videos(parts, "mpegts", repeats_parameters=True)

    rows = decode_rows(data, fps=5, prefer_keyframes=True)

    assert [row["frame"].shape[1] for row in rows] == [192, 192, 384, 384]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"quality": "best"}, "'exact' or 'fast'"),
        ({"prefer_keyframes": True}, "fps or frame_count"),
    ],
)
def test_invalid_option_is_refused(options, message):
    with pytest.raises(ConfigurationError, match=message):
        hr.from_items([{"uri": "/video"}]).fetch().decode_video(**options)
