"""A stage that overwrites a file which a queued row names."""

import json
import subprocess
import uuid
from contextlib import suppress
from pathlib import Path

import pytest
from deltalake import DeltaTable

import headrace as hr

pytestmark = pytest.mark.slow

ROW_COUNT = 20


def build_writer(directory):
    def write_frames(row):
        for index in range(ROW_COUNT):
            (path := directory / f"frame-{row['item']}").write_text(str(index))
            yield {"path": str(path), "index": index}

    return write_frames


def read_frame(row):
    return {"text": Path(row["path"]).read_text()}


@pytest.mark.parametrize("variant", ["generator", "async", "filtered", "inputs", "caught", "batch"])
def test_reading_a_reused_file_in_another_executor_fails_the_job(tmp_path, variant):
    write_frames = build_writer(tmp_path)

    async def write_frames_async(row):
        for output_row in write_frames(row):
            yield output_row

    def write_frame(row):
        (path := tmp_path / "frame").write_text(str(row["item"]))
        return {"path": path}

    def read_without_errors(row):
        with suppress(Exception):
            return read_frame(row)
        return {"text": ""}

    def read_frames(batch):
        return {"text": [Path(path).read_text() for path in batch["path"]]}

    rows = hr.from_items([0]).flat_map(write_frames_async if variant == "async" else write_frames)
    if variant == "inputs":
        rows = hr.from_items(range(200)).map(write_frame, max_concurrency=1)
    elif variant == "filtered":
        rows = rows.filter(lambda _: True)
    # `max_concurrency` keeps the stages from being fused.
    read = read_without_errors if variant == "caught" else read_frame
    rows = (
        rows.map_batches(read_frames) if variant == "batch" else rows.map(read, max_concurrency=1)
    )

    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        with pytest.raises(hr.JobFailedError, match="Write one file per row"):
            job.wait(120)


@pytest.mark.parametrize("variant", ["unread", "one per row", "appended", "updated in place"])
def test_harmless_writes_are_accepted(tmp_path, variant):
    def write_rows(_row):
        for index in range(ROW_COUNT):
            path = tmp_path / f"file-{index * (variant == 'one per row')}"
            mode = {"appended": "a", "updated in place": "r+"}.get(variant, "w")
            with path.open(mode if path.exists() else "w") as file:
                file.write(f"{index}\n")
            yield {"path": str(path), "index": index}

    def read_row(row):
        if variant != "unread":
            Path(row["path"]).read_bytes()
        return {"index": row["index"]}

    rows = hr.from_items([0]).flat_map(write_rows).map(read_row, max_concurrency=1)

    status = rows.write_delta(tmp_path / "table").run(memory="768MiB", cpus=1)

    assert (status.row_count, status.error_count) == (ROW_COUNT, 0)


def run_shell(command, *arguments):
    return subprocess.check_output(["sh", "-c", command, *map(str, arguments)], text=True)


def build_shell_pipeline(directory, write_command, read_command='cat "$0"'):
    def write_frames(_row):
        for index in range(ROW_COUNT):
            run_shell(write_command, directory / "frame", index)
            yield {"path": str(directory / "frame")}

    def read_row(row):
        return {"text": run_shell(read_command, row["path"])} if read_command else read_frame(row)

    rows = hr.from_items([0]).flat_map(write_frames)
    return rows.map(read_row, max_concurrency=1).write_delta(directory / "table")


@pytest.mark.parametrize("read_command", ['cat "$0"', ""], ids=["subprocess", "python"])
def test_reading_a_file_that_a_subprocess_reuses_fails_the_job(tmp_path, read_command):
    pipeline = build_shell_pipeline(tmp_path, 'cd "${0%/*}"; echo $1 > frame', read_command)

    with pytest.raises(hr.JobFailedError, match="Write one file per row"):
        pipeline.run(memory="768MiB", cpus=1, memory_enforcement="gate")


@pytest.mark.parametrize(
    ("write_command", "read_command"),
    [('echo $1 >> "$0"', 'cat "$0"'), ('echo $1 > "$0"', "true")],
    ids=["appended", "unread"],
)
def test_harmless_writes_of_a_subprocess_are_accepted(tmp_path, write_command, read_command):
    status = build_shell_pipeline(tmp_path, write_command, read_command).run(
        memory="768MiB", cpus=1
    )

    assert (status.row_count, status.error_count) == (ROW_COUNT, 0)


def test_fetching_a_reused_file_fails_the_job(tmp_path):
    rows = hr.from_items([0]).flat_map(build_writer(tmp_path))
    pipeline = rows.map(lambda row: {"uri": row["path"]}).fetch().write_delta(tmp_path / "table")

    with pytest.raises(hr.JobFailedError, match="Write one file per row"):
        pipeline.run(memory="768MiB", cpus=1)


def test_fetching_a_reused_file_by_its_uri_fails_the_job(tmp_path):
    rows = hr.from_items([0]).flat_map(build_writer(tmp_path))
    rows = rows.map(lambda row: {"uri": Path(row["path"]).as_uri()}).fetch()

    with pytest.raises(hr.JobFailedError, match="Write one file per row"):
        rows.write_delta(tmp_path / "table").run(memory="768MiB", cpus=1)


def build_batch_pipeline(directory, *, is_reused):
    def write_frames(batch):
        paths = [directory / f"frame-{0 if is_reused else item}" for item in batch["item"]]
        for path, item in zip(paths, batch["item"], strict=True):
            path.write_text(str(item))
        return {"path": list(map(str, paths))}

    rows = hr.from_items(range(200)).map_batches(write_frames, batch_size=4, max_concurrency=1)
    return rows.map(read_frame).write_delta(directory / "table")


def test_reading_a_file_that_a_batch_stage_reuses_fails_the_job(tmp_path):
    with pytest.raises(hr.JobFailedError, match="Write one file per row"):
        build_batch_pipeline(tmp_path, is_reused=True).run(memory="768MiB", cpus=1)


def test_batch_stage_may_write_one_file_per_row(tmp_path):
    status = build_batch_pipeline(tmp_path, is_reused=False).run(memory="768MiB", cpus=1)

    assert (status.row_count, status.error_count) == (200, 0)


@pytest.mark.parametrize("naming", ["smallest_id", "random"])
def test_order_probe_leaves_the_file_of_a_batch_in_its_order(tmp_path, naming):
    def save_batch(batch):
        items = batch["item"].tolist()
        path = tmp_path / (f"batch-{min(items)}" if naming == "smallest_id" else uuid.uuid4().hex)
        path.write_text(json.dumps(items))
        return {"path": [str(path)] * len(items), "offset": list(range(len(items))), "item": items}

    rows = hr.from_items(range(200)).map_batches(save_batch, batch_size=20)
    rows.write_delta(tmp_path / "table").run(memory="1GiB", cpus=2)

    rows = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().to_pylist()
    items = [json.loads(Path(row["path"]).read_text())[row["offset"]] for row in rows]
    assert len(items) == 200
    assert items == [row["item"] for row in rows]


@pytest.mark.xfail(reason="no row names the file by its path", raises=AssertionError)
def test_order_probe_leaves_a_file_that_rows_name_by_a_key(tmp_path):
    def save_batch(batch):
        items = batch["item"].tolist()
        (tmp_path / f"batch-{min(items)}").write_text(json.dumps(items))
        return {"key": [min(items)] * len(items), "offset": list(range(len(items))), "item": items}

    rows = hr.from_items(range(200)).map_batches(save_batch, batch_size=20)
    rows.write_delta(tmp_path / "table").run(memory="1GiB", cpus=2)

    for row in DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().to_pylist():
        items = json.loads((tmp_path / f"batch-{row['key']}").read_text())
        assert items[row["offset"]] == row["item"]


@pytest.mark.xfail(reason="the file is not restored", raises=AssertionError)
@pytest.mark.parametrize("variant", ["rename", "error"])
def test_order_probe_leaves_a_file_that_is_renamed_or_whose_last_call_fails(tmp_path, variant):
    first_orders = {}

    def save_batch(batch):
        items = batch["item"].tolist()
        path = tmp_path / f"batch-{min(items)}"
        is_restoring = first_orders.setdefault(path, items) == items and path.exists()
        if variant == "rename":
            (temporary_path := tmp_path / uuid.uuid4().hex).write_text(json.dumps(items))
            temporary_path.replace(path)
        elif is_restoring:
            raise ConnectionError
        else:
            path.write_text(json.dumps(items))
        return {"path": [str(path)] * len(items), "offset": list(range(len(items))), "item": items}

    rows = hr.from_items(range(200)).map_batches(save_batch, batch_size=20)
    rows.write_delta(tmp_path / "table").run(memory="1GiB", cpus=2)

    for row in DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().to_pylist():
        assert json.loads(Path(row["path"]).read_text())[row["offset"]] == row["item"]
