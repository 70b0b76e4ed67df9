"""`window`, `flat_map_groups` and a class in `flat_map`, with the model's slots on two workers."""

import time

import numpy as np
import pytest

import headrace as hr

FRAME_COUNTS = {f"clip{count}": count for count in (0, 1, 7, 8, 9, 150, 400)}


def decode_frames(row):
    for index in range(row["frame_count"]):
        yield {"input_id": row["input_id"], "index": index, "frame": np.full((2, 3), index)}


def embed_frames(batch):
    time.sleep(0.0005 * len(batch["index"]))
    return batch


def read_frames(has_model):
    items = [{"input_id": key, "frame_count": count} for key, count in FRAME_COUNTS.items()]
    frames = hr.from_items(items).flat_map(decode_frames)
    if has_model:
        frames = frames.map_batches(embed_frames, resources={"model": 1}, batch_size=8)
    # Whole segments become empty, the last of an input among them.
    return frames.filter(lambda row: not 100 <= row["index"] < 160)


def list_indexes(frame_count):
    return [index for index in range(frame_count) if not 100 <= index < 160]


def get_column(rows, name):
    return {key: [row[name] for row in input_rows] for key, input_rows in rows.items()}


@pytest.mark.parametrize(
    ("size", "stride", "drop_remainder", "has_model"),
    [(8, None, False, True), (8, 3, True, True), (4, 3, False, False), (2, 5, False, False)],
)
def test_windows_equal_slices_of_the_rows(size, stride, drop_remainder, has_model, run_pipeline):
    rows, errors = run_pipeline(read_frames(has_model).window(size, stride, drop_remainder))

    expected_windows = {}
    for key, frame_count in FRAME_COUNTS.items():
        indexes = list_indexes(frame_count)
        for start in range(0, len(indexes), stride or size):
            if len(window := indexes[start : start + size]) == size or not drop_remainder:
                expected_windows.setdefault(key, []).append(window)
    assert (get_column(rows, "index"), errors) == (expected_windows, {})
    assert np.array(rows["clip9"][0]["frame"]).shape == (size, 2, 3)


@pytest.mark.parametrize("has_model", [False, True])
def test_group_has_all_rows_of_an_input_in_order(has_model, run_pipeline):
    def collect_indexes(rows):
        yield {"indexes": [int(row["index"]) for row in rows]}

    rows, errors = run_pipeline(read_frames(has_model).flat_map_groups(collect_indexes))

    expected_groups = {key: [list_indexes(count)] for key, count in FRAME_COUNTS.items() if count}
    assert (get_column(rows, "indexes"), errors) == (expected_groups, {})


def test_group_may_stop_early_and_feed_another_group(run_pipeline):
    rows, errors = run_pipeline(
        read_frames(has_model=True)
        .flat_map_groups(lambda rows: [row for _, row in zip(range(8), rows, strict=False)])
        .flat_map_groups(lambda rows: [{"count": sum(1 for _ in rows)}])
    )

    expected_counts = {key: [min(8, count)] for key, count in FRAME_COUNTS.items() if count}
    assert (get_column(rows, "count"), errors) == (expected_counts, {})


def test_group_cannot_hide_the_failure_of_an_earlier_stage(run_pipeline):
    def check_frame(row):
        if row["index"] == 300:
            raise ValueError("invalid frame")
        return row

    def count_leniently(rows):
        try:
            count = sum(1 for _ in rows)
        except BaseException:
            count = -1
        yield {"count": count}

    pipeline = read_frames(has_model=False).map(check_frame).flat_map_groups(count_leniently)

    rows, errors = run_pipeline(pipeline)

    assert {key: error["stage"] for key, error in errors.items()} == {"clip400": "check_frame"}
    assert rows["clip150"] == [{"count": 100}]


@pytest.mark.slow
def test_class_keeps_no_state_from_a_failed_or_repeated_input(run_pipeline, tmp_path):
    class NumberRows:
        def __init__(self):
            self.counts = {}

        def __call__(self, row):
            marker_path = tmp_path / row["input_id"]
            if row["index"] == 5 and not marker_path.exists():
                marker_path.touch()
                raise ConnectionError("the first attempt fails")
            self.counts[row["input_id"]] = self.counts.get(row["input_id"], 0) + 1
            yield {"number": self.counts[row["input_id"]]}

    rows, errors = run_pipeline(read_frames(has_model=True).flat_map(NumberRows))

    expected_numbers = {
        key: list(range(1, len(list_indexes(count)) + 1))
        for key, count in FRAME_COUNTS.items()
        if count
    }
    assert (get_column(rows, "number"), errors) == (expected_numbers, {})


def test_window_over_different_shapes_fails_only_that_input(run_pipeline):
    def resize_frame(row):
        return row | {"frame": np.zeros((4, 3))} if row["index"] == 200 else row

    rows, errors = run_pipeline(read_frames(has_model=False).map(resize_frame).window(8))

    assert errors.keys() == {"clip400"}
    assert "row 136 has shape (2, 3), and row 140 has shape (4, 3)" in errors["clip400"]["message"]
    assert len(rows["clip150"]) == 13
