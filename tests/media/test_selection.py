import numpy as np
import pytest

from headrace.errors import ConfigurationError, MediaError
from headrace.media.video import VideoDecoder
from tests.support.media_files import build_noise, encode_video

FIXED_GOP = {"options": {"x264-params": "keyint=20:min-keyint=20:scenecut=0"}}
SEGMENT = {"start_column": "start", "end_column": "end"}


@pytest.fixture(scope="module")
def data():
    """Four seconds at 25 frames per second."""
    return encode_video(build_noise(100, 16, 16), codec_attributes=FIXED_GOP)


@pytest.mark.parametrize(
    ("options", "bounds", "expected_indices"),
    [
        ({"fps": 1}, None, [0, 25, 50, 75]),
        ({"frame_count": 1}, None, [0]),
        ({"frame_count": 8}, None, [0, 13, 25, 38, 50, 63, 75, 88]),
        ({"frame_count": 500}, None, range(100)),
        ({"keyframes_only": True}, None, [0, 20, 40, 60, 80]),
        ({"keyframes_only": True, "fps": 0.5}, None, [0, 60]),
        ({}, (1, 1.2), range(25, 30)),
        ({}, (None, "0.1"), range(3)),
        ({}, (3.9, np.nan), [98, 99]),
        ({}, (9, 10), []),
        ({"fps": 1}, (0.5, 3), [25, 50]),
        ({"frame_count": 2}, (2, 100), [50, 75]),
        ({"keyframes_only": True}, (1, 3), [40, 60]),
    ],
)
def test_selected_rows_equal_those_of_a_full_decode(data, options, bounds, expected_indices):
    row = {"data": data} | dict(zip(("start", "end"), bounds or (None, None), strict=True))
    all_rows = list(VideoDecoder()(row))

    rows = list(VideoDecoder(**options, **SEGMENT)(row))

    np.testing.assert_equal(rows, [all_rows[index] for index in expected_indices])


def test_frame_count_is_reached_across_a_gap():
    data = encode_video(build_noise(6, 16, 16), timestamps=[0, 1, 2, 3, 4, 100])

    rows = list(VideoDecoder(frame_count=4)({"data": data}))

    assert [row["frame_index"] for row in rows] == [0, 3, 4, 5]


@pytest.mark.parametrize(("start", "end"), [(2, 1), ("1:30", None)])
def test_invalid_segment_is_an_error_of_its_input(data, start, end):
    with pytest.raises(MediaError, match="start"):
        list(VideoDecoder(**SEGMENT)({"data": data, "start": start, "end": end}))


def test_missing_segment_column_is_named(data):
    with pytest.raises(ConfigurationError, match="'end'"):
        list(VideoDecoder(**SEGMENT)({"data": data, "start": 0}))
