"""The pictures after a range that was removed from open GOPs use no references from before it."""

import functools
import math

import pytest

from tests.media.test_output_order import encode_hevc, list_frames
from tests.media.test_removed_ranges import remove_ranges


@functools.cache
def encode_source():
    data = encode_hevc("bframes=3:scenecut=0", 400)
    return data, [frame.tobytes() for frame in list_frames(data).values()]


# The next keyframe repeats a picture order count, or advances by over half of its range.
@pytest.mark.parametrize("range_s", [(3.56, 13.96), (1.08, 11.44), (1.3, 8.1)])
@pytest.mark.parametrize("container_format", ["mp4", "matroska", "mpegts"])
def test_hevc_has_the_frames_of_its_source_after_a_removed_range(container_format, range_s):
    original, expected_frames = encode_source()
    data = remove_ranges(original, container_format, [range_s])

    frames = [frame.tobytes() for frame in list_frames(data).values()]

    assert set(frames) <= set(expected_frames)
    later_frames = expected_frames[10 * math.ceil(range_s[1] * 2.5) :]  # From a keyframe on.
    assert frames[-len(later_frames) :] == later_frames
    for index, frame in list_frames(data, fps=1).items():
        assert frame.tobytes() == frames[index]


@pytest.mark.parametrize(
    "parameters",
    ["bframes=7:keyint=24:temporal-layers=3:log2-max-poc-lsb=4", "bframes=3:keyint=101"],
)
def test_uncut_hevc_keeps_its_leading_pictures(parameters):
    assert len(list_frames(encode_hevc(f"scenecut=0:{parameters}", 320))) == 320
