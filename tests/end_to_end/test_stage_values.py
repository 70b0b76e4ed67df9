"""Values and iterators that a stage uses in an unusual way."""

import time
from multiprocessing.pool import ThreadPool

import numpy as np
import pandas as pd
import pytest

import headrace as hr


def read_frames(input_count, frame_count, invalid_item=None):
    def decode_frames(row):
        for index in range(frame_count):
            time.sleep(0.002)
            if (row["item"], index) == (invalid_item, frame_count // 2):
                raise hr.errors.MediaError("damaged")
            yield {"n": index * 37 % frame_count, "frame": np.zeros(3000, np.int32)}

    return hr.from_items(range(input_count)).flat_map(decode_frames)


@pytest.mark.parametrize("is_fused", [False, True])
def test_group_that_another_thread_reads_keeps_all_rows(run_pipeline, is_fused):
    def map_in_pool(rows):
        with ThreadPool(2) as pool:
            yield from pool.imap(lambda row: time.sleep(0.002) or {"n": row["n"]}, rows)

    frames = read_frames(6, 60, invalid_item=3)
    frames = frames if is_fused else frames.map_batches(lambda batch: batch)

    rows, errors = run_pipeline(frames.flat_map_groups(map_in_pool, timeout_s=20))

    assert rows == {key: [{"n": index * 37 % 60} for index in range(60)] for key in "01245"}
    assert list(errors) == ["3"]


def test_sorted_series_gives_each_row_its_value(run_pipeline):
    def score_batch(batch):
        time.sleep(0.02)
        return {"n": batch["n"], "score": pd.Series(batch["n"]).sort_values() * 2}

    rows, _ = run_pipeline(read_frames(1, 100).map_batches(score_batch))

    assert rows["0"] == [{"n": i * 37 % 100, "score": i * 37 % 100 * 2} for i in range(100)]


def test_sort_that_no_returned_column_shows_stops_the_job(run_pipeline):
    def score_batch(batch):
        time.sleep(0.02)
        return {"score": np.sort(batch["n"]) + 0.5}

    with pytest.raises(hr.JobFailedError, match="'score' in another order"):
        run_pipeline(read_frames(4, 100).map_batches(score_batch, batch_size=4))


@pytest.mark.slow
def test_array_follows_the_ids_of_a_sorted_series(run_pipeline):
    def score_batch(batch):
        time.sleep(0.02)
        frame = pd.DataFrame(batch).sort_values("item", ascending=False)
        return {"input_id": frame["input_id"], "score": frame["item"].to_numpy() + 0.5}

    rows, _ = run_pipeline(hr.from_items(range(200)).map_batches(score_batch, batch_size=16))

    assert rows == {str(index): [{"score": index + 0.5}] for index in range(200)}


def test_value_that_cannot_be_unpickled_fails_only_its_input(run_pipeline):
    class AttributeDict:
        def __init__(self):
            self.values = {}

        def __getattr__(self, name):
            if name == "__setstate__":
                raise KeyError(name)
            raise AttributeError(name)

    def build_row(row):
        return {"value": AttributeDict() if row["item"] == 3 else 1}

    rows, errors = run_pipeline(hr.from_items(range(8)).map(build_row))

    assert (len(rows), list(errors)) == (7, ["3"])
    assert "cannot be unpickled" in errors["3"]["message"]
