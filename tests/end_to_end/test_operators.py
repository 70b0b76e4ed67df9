"""What stages see and return, on a cluster of two workers."""

import fcntl
import os
import time

import numpy as np
import pytest

import headrace as hr
from headrace.errors import JobFailedError


def read_numbers(count):
    return hr.from_items([{"input_id": str(number), "n": number} for number in range(count)])


def count_up(row):
    for index in range(row["n"]):
        yield {"n": index}


def test_rows_keep_their_order_through_repeated_expansion_and_filtering(run_pipeline):
    def add_one(batch):
        time.sleep(0.002 * (batch["n"][0] % 3))
        return {"n": batch["n"] + 1}

    pipeline = (
        read_numbers(30)
        .flat_map(count_up)
        .map_batches(add_one, resources={"model": 1}, batch_size=4)
        .filter(lambda row: row["n"] % 5 < 2)
        .flat_map(count_up)
        .map_batches(add_one, batch_size=7)
    )

    rows, errors = run_pipeline(pipeline)

    assert not errors
    assert rows == {
        str(n): [{"n": j + 1} for i in range(1, n + 1) if i % 5 < 2 for j in range(i)]
        for n in range(1, 30)
    }


@pytest.mark.slow
@pytest.mark.parametrize("resources", [{}, {"model": 1}], ids=["fused", "unfused"])
def test_consumer_may_modify_a_buffer_that_is_yielded_repeatedly(run_pipeline, resources):
    def repeat_buffer(row):
        shared_row = {"x": np.full(3, row["n"])}
        for _ in range(50):
            yield shared_row
            shared_row["x"][0] += 1

    def double_in_place(row):
        values = row.pop("x")
        values *= 2
        return {"y": values}

    pipeline = read_numbers(4).flat_map(repeat_buffer).map(double_in_place, resources=resources)

    assert run_pipeline(pipeline)[0] == {
        str(n): [{"y": [2 * (n + i), 2 * n, 2 * n]} for i in range(50)] for n in range(4)
    }


def test_rows_of_different_shapes_are_never_stacked(run_pipeline):
    pipeline = (
        read_numbers(40)
        .flat_map(count_up)
        .map(lambda row: {"x": np.ones((1 + row["n"] % 3, 2)), "label": f"row {row['n']}"})
        .map_batches(lambda batch: {"sum": batch["x"].sum(axis=(1, 2)), "label": batch["label"]})
    )

    rows, _ = run_pipeline(pipeline)

    assert rows["39"] == [{"sum": 2.0 * (1 + i % 3), "label": f"row {i}"} for i in range(39)]


def test_batches_span_inputs_up_to_batch_size(run_pipeline):
    def measure_batch(batch):
        time.sleep(0.005)
        return {"size": np.full(len(batch["n"]), len(batch["n"]))}

    pipeline = read_numbers(3000).map_batches(measure_batch, resources={"model": 1}, batch_size=24)

    rows, _ = run_pipeline(pipeline, volatile_columns=["size"])

    assert len(rows) == 3000
    assert max(row["size"] for (row,) in rows.values()) == 24


def test_batch_that_exhausts_a_device_is_halved(run_pipeline):
    class OutOfMemoryError(RuntimeError):
        pass

    def embed(batch):
        if len(batch["n"]) > 5:
            raise OutOfMemoryError
        return batch

    rows, errors = run_pipeline(read_numbers(40).flat_map(count_up).map_batches(embed))

    assert not errors
    assert rows == {str(n): [{"n": i} for i in range(n)] for n in range(1, 40)}


def test_two_stages_take_turns_on_the_devices_that_they_share(run_pipeline, tmp_path):
    def occupy_device(batch):
        device = os.environ["CUDA_VISIBLE_DEVICES"]
        with open(tmp_path / f"{os.getppid()}-{device}", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                (tmp_path / "overlap").touch()
            time.sleep(0.02)
        return {"n": batch["n"] + 1, "device": [device] * len(batch["n"])}

    options = {"resources": {"gpu": 1}, "batch_size": 2}
    pipeline = read_numbers(100).map_batches(occupy_device, **options)

    rows, _ = run_pipeline(
        pipeline.map_batches(occupy_device, **options), volatile_columns=["device"]
    )

    assert {key: row["n"] for key, (row,) in rows.items()} == {str(n): n + 2 for n in range(100)}
    assert {row["device"] for (row,) in rows.values()} == {"0", "1"}
    assert not (tmp_path / "overlap").exists()


@pytest.mark.slow
def test_fetch_after_flat_map_keeps_row_order(run_pipeline, tmp_path):
    for index in range(12):
        (tmp_path / f"{index}.bin").write_bytes(bytes(index * 1000))
    pipeline = (
        read_numbers(14)
        .flat_map(count_up)
        .map(lambda row: {"uri": f"{tmp_path}/{row['n']}.bin"})
        .fetch()
        .map(lambda row: {"size": len(row["data"])})
    )

    rows, errors = run_pipeline(pipeline)

    assert rows == {str(n): [{"size": i * 1000} for i in range(n)] for n in range(1, 13)}
    assert {key: entry["stage"] for key, entry in errors.items()} == {"13": "fetch"}


@pytest.mark.slow
def test_objects_of_a_local_class_pass_between_executors(run_pipeline):
    class Box:
        def __init__(self, value):
            self.value = value

    pipeline = (
        read_numbers(3)
        .map(lambda row: {"box": Box(row["n"])})
        .map_batches(lambda batch: {"n": [box.value for box in batch["box"]]})
    )

    assert run_pipeline(pipeline)[0] == {str(n): [{"n": n}] for n in range(3)}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("method", "function", "expected_text"),
    [
        ("map", lambda row: None, "returned NoneType; map expects a dict"),
        ("flat_map", lambda row: row, "returned dict; flat_map expects an iterator"),
        ("flat_map", lambda row: [1], "yielded int"),
        ("filter", lambda row: row, "filter expects a bool"),
        ("map_batches", lambda batch: {"n": batch["n"][1:]}, "the same rows in the same order"),
    ],
)
def test_stage_that_breaks_its_contract_fails_the_job_without_error_entries(
    run_pipeline, method, function, expected_text
):
    with pytest.raises(JobFailedError, match=expected_text):
        run_pipeline(getattr(read_numbers(3), method)(function, name="step"))

    rows, errors = run_pipeline(read_numbers(3).map(lambda row: {"n": row["n"]}, name="step"))
    assert (len(rows), errors) == (3, {})


async def return_list_for_odd_numbers(row):
    return [] if row["n"] % 2 else row


@pytest.mark.slow
@pytest.mark.parametrize(
    ("method", "function", "expected_text"),
    [
        ("map", lambda row: [] if row["n"] == 70 else row, "map expects a dict"),
        ("map", return_list_for_odd_numbers, "map expects a dict"),
        ("flat_map", lambda row: [row] if row["n"] % 2 else row, "expects an iterator"),
        ("flat_map_groups", lambda rows: [r["n"] % 2 or r for r in rows], "yielded int"),
        ("filter", lambda row: row["n"] % 2 and row, "filter expects a bool"),
        ("map_batches", lambda batch: {"n": batch["n"][batch["n"] % 2 == 0]}, "the same rows"),
    ],
)
def test_stage_that_breaks_its_contract_for_some_inputs_fails_the_job(
    run_pipeline, method, function, expected_text
):
    with pytest.raises(JobFailedError, match=expected_text):
        run_pipeline(getattr(read_numbers(80), method)(function))


async def return_none_for_one_number(row):
    return None if row["n"] == 70 else row


@pytest.mark.slow
@pytest.mark.parametrize(
    ("method", "function"),
    [
        ("map", lambda row: None if row["n"] == 70 else row),
        ("map", return_none_for_one_number),
        ("flat_map", lambda row: None if row["n"] == 70 else [row]),
        ("flat_map_groups", lambda rows: [None if r["n"] == 70 else r for r in rows]),
        ("map_batches", lambda batch: None if 70 in batch["n"] else {"n": batch["n"]}),
    ],
)
def test_input_whose_result_is_none_gets_an_entry(run_pipeline, method, function):
    rows, errors = run_pipeline(getattr(read_numbers(80), method)(function))

    assert (len(rows), list(errors)) == (79, ["70"])
    assert "NoneType" in errors["70"]["message"]


def test_no_row_is_lost_when_calls_finish_faster_than_their_results_are_written(run_pipeline):
    def vary_shape(row):
        # Each segment then needs several calls, so its output is open between two of them.
        return {"n": row["n"], "x": np.zeros(1 + row["n"] // 3 % 2)}

    def hold_gil(batch):
        sum(range(int(batch["n"][0]) % 4 * 20_000))
        return {"n": batch["n"]}

    pipeline = read_numbers(150).flat_map(count_up).map(vary_shape)

    rows, _ = run_pipeline(pipeline.map_batches(hold_gil, resources={"model": 1}, batch_size=5))

    assert rows == {str(n): [{"n": i} for i in range(n)] for n in range(1, 150)}


def test_input_is_not_blamed_for_a_batch_that_was_too_large_for_the_timeout(run_pipeline):
    def slow_down(batch):
        time.sleep(0.1 * np.count_nonzero(batch["n"] >= 2960))
        return batch

    pipeline = hr.from_items([{"input_id": "clip", "n": 3000}]).flat_map(count_up)

    rows, errors = run_pipeline(pipeline.map_batches(slow_down, timeout_s=1))

    assert (len(rows.get("clip", [])), errors) == (3000, {})
