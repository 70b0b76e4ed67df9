"""A model that a call loads and keeps is no sidecar of that call's input."""

import functools
import os

import deltalake
import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_INPUT_FILE_COUNT

pytestmark = pytest.mark.slow

NEW_CAPTIONS = dict.fromkeys(range(1000, 1020), "text")


@pytest.fixture(scope="module", params=["gate", "poll"])
def cluster(request):
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement=request.param) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    """The table stores no caption, so no input can be replayed."""

    def run_job(add_stage, captions):
        items = [{"input_id": str(key), "caption": text} for key, text in captions.items()]
        pipeline = add_stage(hr.from_items(items)).write_delta(tmp_path / "table", max_error_rate=1)
        return cluster.client.submit(pipeline).wait(60)

    return run_job


@pytest.fixture
def weights_path(tmp_path):
    (path := tmp_path / "weights").write_text("1")
    return path


def read_column(table_path, name):
    return deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_table()[name].to_pylist()


def assert_new_weights_are_refused(run_job, add_stage, captions, weights_path):
    weights_path.write_text("2")
    with pytest.raises(hr.JobFailedError, match=r"another pipeline.*weights"):
        run_job(add_stage, captions)
    assert set(read_column(weights_path.parent / "table", "weight")) == {1}


def build_stage(weights_path, kind="map"):
    load_weight = functools.cache(lambda: int(weights_path.read_text()))

    def score_row(row):
        if kind == "sidecars":
            (weights_path.parent / row["input_id"]).read_text()
        weight = 1 if row["caption"] == "empty" else load_weight()
        if row["caption"] == "invalid":
            raise ValueError("invalid caption")
        return {"weight": weight}

    async def score_row_async(row):
        return score_row(row)

    def score_batch(batch):
        return {"weight": [load_weight() for _ in batch["caption"]]}

    if kind == "map_batches":
        return lambda rows: rows.map_batches(score_batch, batch_size=8)
    if kind == "async":
        return lambda rows: rows.map(score_row_async, max_concurrency=4)
    return lambda rows: rows.map(score_row)


@pytest.mark.parametrize("new_captions", [{}, NEW_CAPTIONS], ids=["alone", "with_new_inputs"])
@pytest.mark.parametrize("kind", ["map", "map_batches", "async", "sidecars"])
def test_new_weights_are_refused_if_the_first_input_changes_too(
    run_job, tmp_path, weights_path, kind, new_captions
):
    captions = dict.fromkeys(range(100), "text")
    for key in captions | new_captions:
        (tmp_path / str(key)).write_text("sidecar")
    add_stage = build_stage(weights_path, kind)
    assert run_job(add_stage, captions).committed_count == len(captions)

    assert_new_weights_are_refused(run_job, add_stage, {0: "edited"} | new_captions, weights_path)


@pytest.mark.parametrize(
    "captions",
    [["text", "text"], ["invalid", "text"], ["empty", "text", "empty", "empty", "text"]],
    ids=["two_inputs", "error_entry", "late_load"],
)
def test_new_weights_are_refused_for_the_input_that_loaded_them(run_job, weights_path, captions):
    add_stage = build_stage(weights_path)
    run_job(add_stage, dict(enumerate(captions)))

    key = int(captions[0] == "empty")
    assert_new_weights_are_refused(run_job, add_stage, {key: "edited"} | NEW_CAPTIONS, weights_path)


@pytest.mark.parametrize(
    ("kind", "captions"),
    [("sidecars", ["empty"] * 20 + ["text"] * 2), ("async", ["text"] * 2)],
    ids=["load_after_sidecars", "concurrent_calls"],
)
def test_new_weights_are_refused_if_only_one_executor_has_loaded_them(
    run_job, tmp_path, weights_path, kind, captions
):
    for key in range(len(captions)):
        (tmp_path / str(key)).write_text("sidecar")
    add_stage = build_stage(weights_path, kind)
    run_job(add_stage, dict(enumerate(captions)))

    changed_captions = {captions.index("text"): "edited"}
    assert_new_weights_are_refused(run_job, add_stage, changed_captions, weights_path)


def test_new_weights_are_refused_if_one_executor_has_loaded_them_after_many_sidecars(
    run_job, tmp_path, weights_path
):
    captions = dict(enumerate(["empty"] * 2 * MAX_INPUT_FILE_COUNT + ["text"] * 2))
    for key in captions | {1000: "text"}:
        (tmp_path / str(key)).write_text("sidecar")
    add_stage = build_stage(weights_path, "sidecars")
    run_job(add_stage, captions)

    assert_new_weights_are_refused(run_job, add_stage, {1000: "text"}, weights_path)


def test_sidecars_replace_an_executor_only_in_the_first_job(run_job, tmp_path):
    def read_sidecar(row):
        return {"text": (tmp_path / row["input_id"]).read_text(), "pid": os.getpid()}

    keys = range(2 * MAX_INPUT_FILE_COUNT)
    for text, expected_process_count in (("old", 2), ("new", 1)):
        for key in keys:
            (tmp_path / str(key)).write_text(text)
        run_job(lambda rows: rows.map(read_sidecar, max_concurrency=1), dict.fromkeys(keys, text))

        assert read_column(tmp_path / "table", "text") == [text] * len(keys)
        assert len(set(read_column(tmp_path / "table", "pid"))) == expected_process_count
