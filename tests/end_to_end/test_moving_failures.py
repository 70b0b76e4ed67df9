"""An error that outlasts the retries in place counts against an input only at one row."""

import asyncio
import os
import random

import pytest

import headrace as hr

pytestmark = pytest.mark.slow

STAGE_KINDS = ["map", "async_map", "map_batches"]


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        yield cluster


def build_pipeline(stage_kind, check_frames, *, max_concurrency=None, has_random_column=False):
    """Return a pipeline of ten short inputs, and the input "10" with 300 rows."""

    def decode(row):
        for index in range(300 if row["input_id"] == "10" else 2):
            yield {"frame": index, "nonce": os.urandom(4 * has_random_column).hex()}

    def embed_row(row):
        check_frames([row["frame"]])
        return row

    async def call_service(row):
        await asyncio.sleep(0.001)
        return embed_row(row)

    async def forward_row(row):
        return row

    def embed_batch(batch):
        check_frames(batch["frame"].tolist())
        return batch

    frames = hr.from_items([{"input_id": str(index)} for index in range(11)]).flat_map(decode)
    if stage_kind == "async_map_then_map_batches":
        frames = frames.map(forward_row)
    if stage_kind.endswith("map_batches"):
        return frames.map_batches(embed_batch, batch_size=8, max_concurrency=max_concurrency)
    function = embed_row if stage_kind == "map" else call_service
    return frames.map(function, max_concurrency=max_concurrency)


@pytest.mark.parametrize("stage_kind", STAGE_KINDS)
def test_valid_input_with_one_failing_row_per_attempt_gets_no_entry(
    run_pipeline, tmp_path, stage_kind
):
    path = tmp_path / "attempts"

    def check_frames(indexes):
        """Frame 16 counts the attempts. In each of the first ten, another frame always fails."""
        with path.open("ab") as file:
            file.write(b"." * (16 in indexes))
            attempt_count = file.tell()
        if attempt_count <= 10 and 20 + 25 * attempt_count in indexes:
            raise RuntimeError("the device is busy")

    rows, errors = run_pipeline(build_pipeline(stage_kind, check_frames, max_concurrency=1))

    assert errors == {}
    assert len(rows["10"]) == 300


@pytest.mark.parametrize("has_random_column", [False, True])
@pytest.mark.parametrize("stage_kind", STAGE_KINDS)
def test_input_with_many_invalid_rows_gets_an_entry(run_pipeline, stage_kind, has_random_column):
    def check_frames(indexes):
        if max(indexes) >= 20:
            raise ValueError("invalid frame")

    pipeline = build_pipeline(stage_kind, check_frames, has_random_column=has_random_column)
    rows, errors = run_pipeline(pipeline)

    assert (len(rows), list(errors)) == (10, ["10"])
    assert has_random_column or errors["10"]["attempt_count"] < 100


@pytest.mark.parametrize("stage_kind", ["map_batches", "async_map_then_map_batches"])
def test_invalid_row_with_a_random_value_is_recognized_in_each_attempt(run_pipeline, stage_kind):
    def check_frames(indexes):
        if 150 in indexes:
            raise ValueError("invalid frame")

    _, errors = run_pipeline(build_pipeline(stage_kind, check_frames, has_random_column=True))

    assert list(errors) == ["10"]
    assert errors["10"]["attempt_count"] < 20


@pytest.mark.parametrize("stage_kind", STAGE_KINDS)
def test_invalid_row_with_a_random_value_and_a_transient_error_takes_few_attempts(
    run_pipeline, stage_kind
):
    call_counts = {}

    def check_frames(indexes):
        """Every second call with frame 5 fails, so its retry in place succeeds."""
        call_counts[5] = call_counts.get(5, 0) + (5 in indexes)
        if 150 in indexes or (5 in indexes and call_counts[5] % 2):
            raise ValueError("invalid frame")

    pipeline = build_pipeline(stage_kind, check_frames, max_concurrency=1, has_random_column=True)
    _, errors = run_pipeline(pipeline)

    assert list(errors) == ["10"]
    assert errors["10"]["attempt_count"] < 20


def test_invalid_row_at_a_varying_index_is_recognized_in_each_attempt(run_pipeline):
    def decode(row):
        count = 300 if row["input_id"] == "10" else 2
        yield from ({"frame": index} for index in random.SystemRandom().sample(range(count), count))

    def embed(batch):
        if 150 in batch["frame"]:
            raise ValueError("invalid frame")
        return batch

    frames = hr.from_items([{"input_id": str(index)} for index in range(11)]).flat_map(decode)
    _, errors = run_pipeline(frames.map_batches(embed, batch_size=8))

    assert list(errors) == ["10"]
    assert errors["10"]["attempt_count"] < 20


def test_canaries_of_a_decoder_do_not_reach_the_model(run_pipeline, tmp_path):
    path = tmp_path / "rows"

    def decode(row):
        if row["input_id"] == "10":
            raise ValueError("corrupt clip")
        yield from ({"frame": index} for index in range(5))

    def embed(batch):
        with path.open("ab") as file:
            file.write(b"." * len(batch["frame"]))
        return batch

    frames = hr.from_items([{"input_id": str(index)} for index in range(11)]).flat_map(decode)
    rows, errors = run_pipeline(frames.map_batches(embed, batch_size=1))

    assert (len(rows), list(errors)) == (10, ["10"])
    assert path.stat().st_size == 50
