"""`drop_similar_frames` against its definition."""

import numpy as np
import pytest

import headrace as hr
from headrace.errors import StageOutputError
from headrace.media.similarity import SimilarFrameFilter


def select_indexes(frames, threshold, column="frame"):
    rows = [{"frame": frame, "index": index} for index, frame in enumerate(frames)]
    pipeline = hr.from_items(["a"]).flat_map(lambda _: rows).drop_similar_frames(threshold, column)
    return [row["index"] for row in pipeline.map(erase_frame).take(1000)]


def erase_frame(row):
    row["frame"][...] = 0
    return row


@pytest.mark.parametrize("shape", [(5, 3), (301, 401, 3)])
@pytest.mark.parametrize(("dtype", "max_value"), [("u1", 255), ("u2", 65535), ("f4", 1)])
def test_frames_are_compared_with_the_last_kept_one(shape, dtype, max_value):
    steps = np.random.default_rng(0).normal(0, 0.02, (12, *shape))
    frames = (np.clip(0.5 + steps.cumsum(axis=0), 0, 1) * max_value).astype(dtype)

    expected_indexes = [0]
    for index, frame in enumerate(frames.astype(float)):
        if np.abs(frame - frames[expected_indexes[-1]]).mean() / max_value > 0.03:
            expected_indexes.append(index)
    assert 1 < len(expected_indexes) < 6
    assert select_indexes(frames, 0.03) == expected_indexes


@pytest.mark.parametrize(
    ("threshold", "expected_indexes"), [(0, [0, 2, 3]), (0.2, [0, 3]), (0.999, [0, 3]), (1, [0])]
)
def test_difference_must_exceed_the_threshold(threshold, expected_indexes):
    frames = [np.full((600, 600), level, np.uint8) for level in (0, 0, 51, 255)]

    assert select_indexes(frames, threshold) == expected_indexes


@pytest.mark.parametrize("offset", [0, 1])
def test_large_frames_are_compared_exactly_once_ffmpeg_is_loaded(offset):
    pytest.importorskip("av")
    generator, size = np.random.default_rng(0), 721 * 1281 * 3
    frames = [np.frombuffer(generator.bytes(size + 1), np.uint8, size, offset) for _ in range(2)]
    difference = np.abs(frames[0].astype(int) - frames[1]).mean() / 255
    rows = [{"frame": frames[index]} for index in (0, 0, 1, 1, 0)]

    for margin in (1e-9, 1e-7, 3e-6, 0.1):
        assert len(list(SimilarFrameFilter(difference - margin)(iter(rows)))) == 3
        assert len(list(SimilarFrameFilter(difference + margin)(iter(rows)))) == 1


def test_frame_of_another_size_is_kept():
    assert select_indexes([np.zeros(size, np.uint8) for size in (4, 4, 6)], 0.5) == [0, 2]


def test_mistakes_are_refused_with_their_cause():
    with pytest.raises(hr.ConfigurationError, match="from 0 to 1"):
        select_indexes([], 10)
    with pytest.raises(StageOutputError, match="needs the column 'image'"):
        select_indexes([np.zeros(1)], 0.1, "image")
    with pytest.raises(StageOutputError, match="not int16"):
        select_indexes([np.zeros(1, np.int16)], 0.1)
