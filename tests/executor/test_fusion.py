import dataclasses
import io
import types

import cloudpickle
import numpy as np
import pytest

from headrace.executor.stages import StageChain
from headrace.protocol.messages.job import StageSpec


def run_fused_maps(factories, rows, first_kind="map"):
    kinds = [first_kind] + ["map"] * (len(factories) - 1)
    stages = [
        StageSpec(name="step", kind=kind, factory=cloudpickle.dumps(factory))
        for kind, factory in zip(kinds, factories, strict=True)
    ]
    return list(StageChain(stages).transform_rows(iter(rows)))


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
def test_next_stage_may_modify_and_keep_the_copy_of_a_large_frame(keeps_view):
    def generate_frames(row):
        frame = np.zeros(20_000_000, np.uint8)
        for _ in range(3):
            frame += 1
            yield {"frame": frame}

    def modify_frame(row):
        row["frame"] += 10
        view = row["frame"][:1] if keeps_view else row["frame"][:1].copy()
        return {"view": view}

    results = run_fused_maps([lambda: generate_frames, lambda: modify_frame], [{}], "flat_map")

    assert [row["view"].item() for row in results] == [11, 12, 13]


def test_fresh_array_that_a_map_passes_on_is_not_copied():
    def decode(row):
        clip = np.ones(6)
        return {"clip": clip, "address": clip.ctypes.data}

    def compare_addresses(row):
        return {"is_same": row["clip"].ctypes.data == row["address"]}

    factories = [lambda: decode, lambda: lambda row: row | {"n": 1}, lambda: compare_addresses]

    assert run_fused_maps(factories, [{}]) == [{"is_same": True}]


@pytest.mark.parametrize(
    ("create_value", "get_values"),
    [
        (lambda: dataclasses.make_dataclass("Region", ["values"])([0]), lambda value: value.values),
        (lambda: types.SimpleNamespace(values=np.zeros(1)), lambda value: value.values),
        (lambda: {"inner": ([0],)}, lambda value: value["inner"][0]),
        (lambda: np.array([[0], None], object), lambda value: value[0]),
        (lambda: np.ma.zeros(1), lambda value: value),
        (lambda: np.frombuffer(bytes(8)), lambda value: value),
    ],
    ids=["class", "namespace", "nested", "object_array", "masked", "read_only"],
)
def test_rows_share_no_mutable_object(create_value, get_values):
    def repeat_value(row):
        value = create_value()
        yield from [{"value": value}] * 2

    def add_ten(row):
        get_values(row["value"])[0] += 10
        return {"total": get_values(row["value"])[0]}

    results = run_fused_maps([lambda: repeat_value, lambda: add_ten], [{}], "flat_map")

    assert results == [{"total": 10}] * 2


def test_rows_do_not_share_the_position_of_a_file():
    def repeat_file(row):
        yield from [{"data": io.BytesIO(b"content")}] * 2

    factories = [lambda: repeat_file, lambda: lambda row: {"text": row["data"].read()}]

    assert run_fused_maps(factories, [{}], "flat_map") == [{"text": b"content"}] * 2
