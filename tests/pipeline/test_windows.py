import numpy as np
import pytest

import headrace as hr
from headrace.errors import ConfigurationError, StageOutputError


def take_windows(scenes, *arguments, **options):
    def list_rows(row):
        return [{"index": index, "scene": scene} for index, scene in enumerate(scenes)]

    pipeline = hr.from_items([0]).flat_map(list_rows).window(*arguments, **options)
    return [row["index"].tolist() for row in pipeline.take(100)]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, [[0, 1], [2], [3], [4, 5], [6, 7]]),
        ({"drop_remainder": True}, [[0, 1], [4, 5], [6, 7]]),
        ({"stride": 1, "drop_remainder": True}, [[0, 1], [1, 2], [4, 5], [5, 6], [6, 7]]),
        ({"stride": 3}, [[0, 1], [3], [4, 5], [7]]),
    ],
)
def test_windows_start_again_where_the_column_changes(options, expected):
    assert take_windows("aaabaaaa", 2, by="scene", **options) == expected


@pytest.mark.parametrize(
    "scenes",
    [
        [None, None, 0, 0],
        [float("nan"), np.float32("nan"), 1.0, 1.0],
        [np.array([0, 1]), np.array([0, 1]), np.array([0, 2]), np.array([0, 2])],
    ],
)
def test_nulls_and_arrays_are_compared_by_value(scenes):
    assert take_windows(scenes, 3, by="scene") == [[0, 1], [2, 3]]


def test_missing_column_is_named():
    with pytest.raises(StageOutputError, match=r"by='shot'.*'scene'"):
        take_windows("ab", 2, by="shot")


def test_option_must_be_a_name():
    with pytest.raises(ConfigurationError, match="by must be the name of a column"):
        hr.from_items([0]).window(2, by=["a", "b"])
