"""What happens to the result of a map_batches call between its return and the next stage."""

import os
import time

import numpy as np
import pytest

import headrace as hr
from headrace.errors import JobFailedError
from headrace.storage.failures import StoreAccessError


def read_sequence(row_count):
    source = hr.from_items([{"input_id": "clip"}])
    return source.flat_map(lambda row: ({"n": n} for n in range(row_count)))


def test_backpressure_after_a_call_does_not_count_against_timeout_s(tmp_path):
    def alternate_size(batch):
        time.sleep(0.02)
        # A large result is not copied, so its call stays open while the small one is written.
        return {"n": batch["n"], "x": np.zeros((1, batch["n"][0] % 2 * 9_000_000), np.uint8)}

    def consume_slowly(row):
        time.sleep(1.2 * (row["n"] < 2))
        return {"n": row["n"]}

    status = (
        read_sequence(24)
        .map_batches(alternate_size, resources={"model": 1}, batch_size=1, timeout_s=0.6)
        .map(consume_slowly, resources={"encoder": 1})
        .write_delta(tmp_path / "table")
        .run(memory="768MiB", cpus=2)
    )

    assert (status.row_count, status.error_count) == (24, 0)


def test_store_access_error_in_a_call_fails_the_job(tmp_path):
    def read_weights(batch):
        raise StoreAccessError("access denied")

    pipeline = read_sequence(1).map_batches(read_weights, timeout_s=10)

    with pytest.raises(JobFailedError, match="access denied"):
        pipeline.write_delta(tmp_path / "table").run(memory="512MiB", cpus=1)


def test_each_one_row_input_gets_its_own_result(run_pipeline):
    def embed(batch):
        if (batch["n"] % 1000 == 999).any():
            raise ValueError("invalid input")
        return {"embedding": batch["x"] * batch["n"][:, np.newaxis]}

    rows, errors = run_pipeline(
        hr.from_items([{"input_id": str(n), "n": n} for n in range(3000)])
        .map(lambda row: {"n": row["n"], "x": np.ones(1 + row["n"] // 7 % 2)})
        .map_batches(embed, resources={"model": 1})
    )

    assert errors.keys() == {"999", "1999", "2999"}
    valid_numbers = [n for n in range(3000) if n % 1000 != 999]
    assert rows == {str(n): [{"embedding": [n] * (1 + n // 7 % 2)}] for n in valid_numbers}


@pytest.mark.slow
def test_invalid_input_in_a_large_batch_costs_few_calls(tmp_path):
    def embed(batch):
        time.sleep(0.01)
        with (tmp_path / "calls").open("a") as file:
            print(len(batch["n"]), file=file)
        if (batch["n"] % 1000 == 500).any():
            raise ValueError("invalid row")
        return {"n": batch["n"]}

    pipeline = hr.from_items([{"n": n} for n in range(5000)]).map_batches(
        embed, resources={"model": 1}
    )

    status = pipeline.write_delta(tmp_path / "table").run(memory="512MiB", cpus=1)

    assert (status.committed_count, status.error_count) == (4995, 5)
    assert (tmp_path / "calls").read_text().split().count("1") < 100


@pytest.mark.parametrize(
    ("count_tokens", "accepts_ragged"),
    [
        (lambda tokens: [len(row) for row in tokens], True),
        (lambda tokens: np.ones_like(tokens, int).sum(axis=1), False),
        (lambda tokens: [tokens.shape[-1]] * len(tokens), False),
        (lambda tokens: [len(tokens[0])] * len(tokens), False),
    ],
    ids=["rows", "raises", "shape", "first_row"],
)
def test_lists_of_many_lengths_share_a_batch_only_as_ragged_columns(
    count_tokens, accepts_ragged, run_pipeline, tmp_path
):
    def embed(batch):
        time.sleep(0.003)
        with (tmp_path / "calls").open("a") as file:
            print(len(batch["tokens"]), file=file)
        return {"length": count_tokens(batch["tokens"]), "tokens": batch["tokens"]}

    lists = {str(n): [n] * (1 + n * 37 % 301) for n in range(300)}
    source = hr.from_items([{"input_id": key, "tokens": lists[key]} for key in lists])
    ragged_columns = ["tokens"] if accepts_ragged else []

    rows, errors = run_pipeline(
        source.map_batches(embed, resources={"model": 2}, ragged_columns=ragged_columns)
    )

    expected_rows = {key: [{"length": len(lists[key]), "tokens": lists[key]}] for key in lists}
    assert (rows, errors) == (expected_rows, {})
    assert (len((tmp_path / "calls").read_text().split()) < 200) == accepts_ragged


def test_rows_that_a_stage_sorts_follow_their_input_ids(run_pipeline):
    def sort_by_value(batch):
        order = np.argsort(batch["value"])
        return {"input_id": batch["input_id"][order], "square": batch["value"][order] ** 2}

    values = {str(n): n * 37 % 101 for n in range(300)}
    source = hr.from_items([{"input_id": key, "value": values[key]} for key in values])

    rows, errors = run_pipeline(source.map_batches(sort_by_value))

    assert (rows, errors) == ({key: [{"square": values[key] ** 2}] for key in values}, {})


def test_slow_rows_of_one_segment_spread_over_executors(run_pipeline):
    def process_row(row):
        time.sleep(0.2 * (row["n"] >= 3980))
        return {"n": row["n"], "pid": os.getpid()}

    rows, _ = run_pipeline(
        read_sequence(4000).map(process_row, resources={"model": 1}), volatile_columns=["pid"]
    )

    assert [row["n"] for row in rows["clip"]] == list(range(4000))
    assert len({row["pid"] for row in rows["clip"][3980:]}) > 1


def test_long_inputs_finish_although_a_service_refuses_every_third_batch(cluster, tmp_path):
    class Client:
        call_count = 0

        def __call__(self, batch):
            self.call_count += 1
            # No input has so few rows that it could pass without meeting a refusal.
            if self.call_count % 3 == 0:
                raise ConnectionError("429")
            return batch

    rows = hr.from_items([0, 1]).flat_map(lambda row: ({"x": index} for index in range(24)))
    pipeline = rows.map_batches(Client, batch_size=1, resources={"model": 1})

    status = cluster.client.submit(pipeline.write_delta(tmp_path)).wait(60)

    assert (status.row_count, status.error_count) == (48, 0)
