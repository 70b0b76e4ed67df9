"""An input far larger than the budget streams through ordered stages."""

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
