import numpy as np
import pytest

from headrace.batch.columns import validate_batch_output
from headrace.executor.state_checks.row_order import RowOrderChecker, RowOrderError, sample_columns


def build_batch(input_ids):
    return {
        "input_id": np.array(list(input_ids), object),
        "index": np.arange(6),
        "label": np.array([0, 1, 1, 0, 0, 1]),
        "score": np.array([0.5, np.nan, 1.5, 2.5, 3.5, 4.5]),
        "third": np.arange(6) / 3,
        "text": np.array(list("uvwxyz"), object),
        "frame": np.arange(6 * 900, dtype=np.int32).reshape(6, 30, 30),
    }


def run_checked(function, input_ids="abcdef"):
    batch = build_batch(input_ids)
    samples = sample_columns(batch)
    result = validate_batch_output(function(batch), "stage", len(input_ids))
    return RowOrderChecker("stage").align_result(result, samples)


def reverse(build_result):
    return lambda batch: build_result({name: column[::-1] for name, column in batch.items()})


def test_rows_follow_their_input_ids():
    result = run_checked(reverse(lambda b: {"input_id": list(b["input_id"]), "x": 10 * b["index"]}))

    assert result["x"].tolist() == [0, 10, 20, 30, 40, 50]


@pytest.mark.parametrize("name", ["index", "score", "frame"])
@pytest.mark.parametrize("convert", [np.array, lambda column: column.astype(np.float32)])
def test_reordered_column_is_refused(name, convert):
    with pytest.raises(RowOrderError, match=f"column '{name}' in another order"):
        run_checked(reverse(lambda batch: {name: convert(batch[name])}))


def test_reordered_column_is_refused_after_a_rounding_cast():
    with pytest.raises(RowOrderError):
        run_checked(reverse(lambda batch: {"third": batch["third"].astype(np.float32)}))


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
        run_checked(reverse(lambda b: {"input_id": b["input_id"], "x": 10 * b["index"]}), "aaabbb")


def test_transformation_that_looks_like_a_reordering_is_accepted():
    result = run_checked(lambda batch: {"label": 1 - batch["label"], "rank": 5 - batch["index"]})

    assert result["label"].tolist() == [1, 0, 0, 1, 1, 0]
    assert result["rank"].tolist() == [5, 4, 3, 2, 1, 0]


def test_reordering_of_small_batches_is_refused_after_several_calls():
    checker = RowOrderChecker("stage")

    def reverse_rows(indexes):
        result = validate_batch_output({"index": indexes[::-1]}, "stage", 2)
        checker.align_result(result, {"index": np.array(indexes)})

    reverse_rows([0, 1])
    reverse_rows([2, 3])
    with pytest.raises(RowOrderError):
        reverse_rows([4, 5])


def test_sorted_column_of_few_values_is_refused():
    labels = np.array([2, 0, 1] * 3)
    result = validate_batch_output({"label": np.sort(labels)}, "stage", 9)

    with pytest.raises(RowOrderError):
        RowOrderChecker("stage").align_result(result, {"label": labels})


@pytest.mark.parametrize("dtype", [int, str])
def test_renamed_column_may_be_a_permutation_of_another_column(dtype):
    widths = np.arange(10, 18).astype(dtype)
    result = validate_batch_output({"source_width": widths}, "stage", 8)

    actual = RowOrderChecker("stage").align_result(
        result, {"width": widths, "height": widths[::-1]}
    )

    assert actual["source_width"].tolist() == widths.tolist()
