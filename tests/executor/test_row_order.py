import numpy as np
import pytest

from headrace.batch.columns import validate_batch_output
from headrace.executor.row_order import RowOrderChecker, RowOrderError, sample_columns


def build_batch(input_ids="abcd"):
    return {
        "input_id": np.array(list(input_ids), object),
        "index": np.arange(4),
        "label": np.array([0, 1, 1, 0]),
        "score": np.array([0.5, np.nan, 1.5, 2.5]),
        "third": np.arange(4) / 3,
        "frame": np.arange(4 * 900, dtype=np.int32).reshape(4, 30, 30),
    }


def run_checked(function, input_ids="abcd"):
    def call(rows):
        batch = {name: column[rows].copy() for name, column in build_batch(input_ids).items()}
        return validate_batch_output(function(batch), "stage", len(rows))

    samples = sample_columns(build_batch(input_ids))
    return RowOrderChecker("stage").restore_order(call(range(4)), samples, lambda i: call([i]))


def reverse(build_result):
    return lambda batch: build_result({name: column[::-1] for name, column in batch.items()})


@pytest.mark.parametrize("id_name", ["input_id", "clip"])
def test_rows_follow_their_input_ids(id_name):
    result = run_checked(reverse(lambda b: {id_name: list(b["input_id"]), "x": 10 * b["index"]}))

    assert result["x"].tolist() == [0, 10, 20, 30]


@pytest.mark.parametrize("name", ["index", "score", "frame"])
@pytest.mark.parametrize("convert", [np.array, lambda column: column.astype(np.float32)])
def test_reordered_column_is_refused(name, convert):
    with pytest.raises(RowOrderError, match=f"column '{name}' in another order"):
        run_checked(reverse(lambda batch: {name: convert(batch[name])}))


@pytest.mark.parametrize(
    "build_result",
    [
        lambda batch: {"clip": batch["index"]},
        lambda batch: {"third": batch["third"].astype(np.float32)},
    ],
    ids=["renamed", "rounded"],
)
def test_reordered_column_is_refused_after_a_rename_or_a_rounding_cast(build_result):
    with pytest.raises(RowOrderError):
        run_checked(reverse(build_result))


def test_repeated_input_id_is_refused():
    with pytest.raises(RowOrderError, match="'input_id'"):
        run_checked(lambda batch: {"input_id": batch["input_id"][:1].repeat(len(batch["index"]))})


def test_sort_in_place_is_refused():
    def sort_descending(batch):
        batch["index"][::-1].sort()
        return {"index": batch["index"]}

    with pytest.raises(RowOrderError):
        run_checked(sort_descending)


def test_column_that_moves_without_the_input_id_is_refused():
    with pytest.raises(RowOrderError, match="'index'"):
        run_checked(lambda batch: {"input_id": batch["input_id"], "index": batch["index"][::-1]})


def test_moved_input_with_several_rows_is_refused_if_their_order_is_unknown():
    with pytest.raises(RowOrderError, match="'input_id'"):
        run_checked(reverse(lambda b: {"input_id": b["input_id"], "x": 10 * b["index"]}), "aabb")


def test_transformation_that_looks_like_a_reordering_is_accepted():
    result = run_checked(lambda batch: {"label": 1 - batch["label"], "index": 3 - batch["index"]})

    assert (result["label"].tolist(), result["index"].tolist()) == ([1, 0, 0, 1], [3, 2, 1, 0])
