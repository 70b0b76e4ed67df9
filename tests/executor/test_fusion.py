import weakref

import cloudpickle
import numpy as np
import pytest

from headrace.executor.isolation import isolate_consumer
from headrace.executor.stages import fuse_stages
from headrace.protocol.job import StageSpec


def run_fused_maps(factories, rows):
    stages = [StageSpec(name="step", kind="map", factory=cloudpickle.dumps(f)) for f in factories]
    results = []
    push_row = fuse_stages(stages, lambda _: None, results.append)
    for row in rows:
        push_row(row)
    return results


@pytest.mark.parametrize(
    "select_result",
    [lambda row: row, lambda row: dict(row), lambda row: {"x": row["x"][:]}],
    ids=["dict", "array", "view"],
)
def test_stage_may_keep_a_buffer_that_the_previous_map_reuses(select_result):
    class Fill:
        def __init__(self):
            self.row = {"x": np.zeros(1)}

        def __call__(self, row):
            self.row["x"][0] = row["n"]
            return select_result(self.row)

    class Subtract:
        previous = np.zeros(1)

        def __call__(self, row):
            difference, self.previous = row["x"] - self.previous, row["x"]
            return {"difference": difference.item()}

    results = run_fused_maps([Fill, Subtract], [{"n": n} for n in (1, 4, 9)])

    assert [row["difference"] for row in results] == [1, 3, 5]


@pytest.mark.parametrize("allocate", [lambda: np.ones(6), lambda: np.ones(6).reshape(2, 3)])
def test_fresh_array_is_not_copied(allocate):
    def decode(row):
        clip = allocate()
        return {"clip": clip, "address": clip.ctypes.data}

    def compare_addresses(row):
        return {"is_same": row["clip"].ctypes.data == row["address"]}

    results = run_fused_maps([lambda: decode, lambda: compare_addresses], [{}])

    assert results == [{"is_same": True}]


@pytest.mark.parametrize("keeps_view", [False, True])
def test_copy_of_a_large_frame_is_reused_unless_the_next_stage_keeps_it(keeps_view):
    frame = np.zeros(20_000_000, np.uint8)
    views, identities = [], []

    def modify_frame(row):
        row["frame"] += 10
        views.append(row["frame"][:1] if keeps_view else row["frame"][:1].copy())
        identities.append(weakref.ref(row["frame"]))

    push_row = isolate_consumer(modify_frame)
    for _ in range(3):
        frame += 1
        push_row({"frame": frame})

    assert np.concatenate(views).tolist() == [11, 12, 13]
    assert (identities[0]() is identities[2]()) != keeps_view
