"""The rows of a returned list keep their values, with as few copies as possible."""

import numpy as np
import pytest

from headrace.executor.state_checks.isolation import copy_reusable_values


@pytest.mark.parametrize("length", [1, 50])
def test_views_of_a_reused_buffer_are_copied_within_its_size(length):
    buffer, labels = np.arange(100), [1]
    rows = [{"view": buffer[i : i + length][::-1], "labels": labels} for i in range(10)]
    expected = [(row["view"].tolist(), [1]) for row in rows]

    copy_reusable_values(rows)
    buffer[:], labels[0] = -1, -1

    assert [(row["view"].tolist(), row["labels"]) for row in rows] == expected
    assert np.shares_memory(rows[0]["view"], rows[1]["view"]) == (length > 1)


@pytest.mark.parametrize("is_view_kept", [False, True])
def test_array_is_copied_only_if_the_stage_can_reach_it(is_view_kept):
    clip = np.zeros((3, 2))
    address, rows = clip.ctypes.data, [{"frame": frame, "clip": clip} for frame in clip]
    kept_views = [rows[1]["frame"]] * is_view_kept
    del clip

    copy_reusable_values(rows)

    assert (rows[0]["frame"].ctypes.data != address) == bool(kept_views)
