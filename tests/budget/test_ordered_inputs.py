"""An input far larger than the budget streams through ordered stages."""

import time

import numpy as np
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.units import MIB


def decode_frames(row):
    frame = np.zeros(MIB, np.uint8)
    for index in range(row["frame_count"]):
        yield {"index": index, "frame": frame}


def summarize_windows(windows):
    frame_count = 0
    for window in windows:
        assert window["index"].tolist() == list(range(frame_count, frame_count + 4))
        frame_count += len(window["frame"])
    yield {"frame_count": frame_count}


@pytest.mark.slow
@pytest.mark.parametrize("budget_count", [2, pytest.param(100, marks=pytest.mark.slow)])
def test_input_of_many_budgets_passes_a_model_a_window_and_a_group(budget_count, tmp_path):
    frame_counts = [512 * budget_count, 400, 400]
    items = [{"input_id": str(i), "frame_count": count} for i, count in enumerate(frame_counts)]
    pipeline = (
        hr.from_items(items)
        .flat_map(decode_frames)
        .map_batches(lambda batch: batch, resources={"model": 1})
        .window(4)
        .flat_map_groups(summarize_windows)
        .write_delta(tmp_path / "table")
    )

    status = pipeline.run(workers=2, memory="512MiB", cpus=2, scratch_limit="256MiB")

    table = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().sort_by("input_id")
    assert (table["frame_count"].to_pylist(), status.error_count) == (frame_counts, 0)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("budget_mib", "weight_mib", "frame_kib", "frame_count"),
    [(1024, 700, 600, 32_000), (512, 0, 4096, 2400)],
)
def test_long_input_finishes_if_its_rows_can_fill_the_arena(
    budget_mib, weight_mib, frame_kib, frame_count, tmp_path
):
    def decode(row):
        # Once the input has finished, only the comparison of the two workers runs it again.
        if not (is_check := (tmp_path / "finished").is_dir()):
            with open(tmp_path / "starts", "a") as file:
                file.write("x")
        for index in range(16 if is_check else frame_count):
            yield {"index": index, "frame": np.ones(frame_kib << 10, np.uint8)}

    class Model:
        def __init__(self):
            self.weights = np.ones(weight_mib * MIB, np.uint8)

        def __call__(self, batch):
            time.sleep(0.002 * batch["index"].size)
            return batch

    def list_indexes(windows):
        indexes = np.concatenate([window["index"].ravel() for window in windows])
        (tmp_path / "finished").mkdir(exist_ok=True)
        yield {"indexes": indexes}

    rows = hr.from_items([0]).flat_map(decode).window(4).map_batches(Model, resources={"model": 1})
    rows = rows if weight_mib else rows.window(4)
    pipeline = rows.flat_map_groups(list_indexes).write_delta(tmp_path / "table")

    pipeline.run(workers=2, memory=budget_mib * MIB, cpus=2)

    table = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    assert table["indexes"].to_pylist() == [list(range(frame_count))]
    assert len((tmp_path / "starts").read_text()) <= 4
