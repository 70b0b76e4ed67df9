"""The local files that a stage reads are part of its pipeline."""

import functools
import importlib
import os
import runpy
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import deltalake
import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_INPUT_FILE_COUNT
from tests.support.commands import run_headrace
from tests.support.http_server import LoopbackServer

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(2, memory="768MiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def run_job(cluster, tmp_path):
    def run_job(rows, **options):
        return cluster.client.submit(rows.write_delta(tmp_path / "table", **options)).wait(60)

    return run_job


@pytest.fixture
def weights_path(tmp_path):
    (path := tmp_path / "weights").write_text("1")
    return path


def build_model(load_weights):
    """Return a stage whose rows do not show its weights, so that replay finds no difference."""

    class Model:
        def __init__(self):
            load_weights()

        def __call__(self, row):
            return row

    return Model


def build_lazy_model(load_weights):
    def compute_row(row):
        load_weights()
        return row

    return compute_row


def expect_refusal(name):
    return pytest.raises(hr.JobFailedError, match=f"another pipeline.*{name}.*volatile_files")


@pytest.mark.parametrize("build", [build_model, build_lazy_model])
def test_changed_file_follows_on_change(run_job, weights_path, build):
    def run_inputs(count, **options):
        return run_job(hr.from_items(range(count)).map(stage), **options).committed_count

    stage = build(weights_path.read_text)
    run_inputs(2)
    weights_path.write_text("2")
    for on_change in ("error", "replay"):
        with expect_refusal("weights"):
            run_inputs(3, on_change=on_change)

    weights_path.write_text("1")
    assert run_inputs(3) == 1
    weights_path.write_text("2")
    assert run_inputs(3, on_change="reprocess") == 3
    assert run_inputs(3, on_change="reprocess") == 0
    weights_path.write_text("3")
    assert (run_inputs(4, on_change="keep"), run_inputs(5)) == (1, 1)
    weights_path.write_text("4")
    with expect_refusal("weights"):
        run_inputs(6)
    assert run_inputs(6, volatile_files=[weights_path.parent / "w*"]) == 1


def test_reprocess_starts_again_if_a_late_input_opens_a_changed_file(
    run_job, tmp_path, weights_path
):
    def scale_row(row):
        time.sleep(0.02)
        return {"scale": int(weights_path.read_text()) if row["is_rare"] else 0}

    def run_inputs(indexes, **options):
        items = [{"input_id": str(index), "is_rare": index % 400 == 0} for index in indexes]
        return run_job(hr.from_items(items).map(scale_row, max_concurrency=1), **options)

    run_inputs([0, 400])
    weights_path.write_text("2")
    run_inputs([1], on_change="keep")
    status = run_inputs([*range(1, 200), 800], on_change="reprocess")

    assert (status.committed_count, status.skipped_count, status.remaining_count) == (200, 0, 0)
    assert run_inputs([0, 400, 800]).changed_count == 2
    assert hr.read_outputs(tmp_path / "table", ["0", "400", "800"])["scale"].to_pylist() == [2] * 3


def test_replay_of_a_renamed_stage_needs_equal_files(run_job, weights_path):
    stage = build_model(weights_path.read_text)
    run_job(hr.from_items(range(2)).map(stage))
    rows = hr.from_items(range(3)).map(lambda row: row).map(stage, name="renamed")

    weights_path.write_text("2")
    with expect_refusal("weights"):
        run_job(rows, on_change="replay")
    weights_path.write_text("1")

    assert run_job(rows, on_change="replay").committed_count == 1


def test_files_of_native_code_and_subprocesses_are_observed(run_job, tmp_path, weights_path):
    def load_weights():
        subprocess.run(["cat", weights_path], check=True, capture_output=True)
        sqlite3.connect(tmp_path / "labels.db").execute("select * from labels")

    def add_label():
        with closing(sqlite3.connect(tmp_path / "labels.db", isolation_level=None)) as database:
            database.execute("create table if not exists labels(name)")
            database.execute("insert into labels values ('cat')")

    add_label()
    run_job(hr.from_items(range(2)).map(stage := build_model(load_weights)))
    weights_path.write_text("2")
    with expect_refusal("weights"):
        run_job(hr.from_items(range(3)).map(stage))
    weights_path.write_text("1")
    add_label()
    with expect_refusal("labels.db"):
        run_job(hr.from_items(range(3)).map(stage))


@pytest.mark.parametrize("build", [build_model, build_lazy_model])
def test_opens_of_python_code_are_observed_without_the_gate(tmp_path, weights_path, build):
    def run_inputs(count):
        rows = hr.from_items(range(count)).map(build(weights_path.read_text))
        return cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(60)

    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement="poll") as cluster:
        assert [run_inputs(count).committed_count for count in (2, 3)] == [2, 1]
        weights_path.write_text("2")
        with expect_refusal("weights"):
            run_inputs(4)


def test_exempt_file_is_observed_if_the_stage_names_it(run_job, tmp_path):
    (path := tmp_path / ".settings").write_text("SCALE = 1")
    run_job(hr.from_items(range(2)).map(stage := build_model(lambda: path.read_text())))
    path.write_text("SCALE = 2")

    with expect_refusal(".settings"):
        run_job(hr.from_items(range(3)).map(stage))


def import_from_directory(path):
    sys.path.insert(0, str(path.parent))
    importlib.import_module(path.stem)


def import_in_subprocess(path):
    subprocess.run([sys.executable, "-c", f"import {path.stem}"], cwd=path.parent, check=True)


@pytest.mark.parametrize(
    "load_code",
    [import_from_directory, import_in_subprocess, runpy.run_path, subprocess.check_call],
)
def test_code_that_is_neither_sent_nor_installed_is_observed(run_job, tmp_path, load_code):
    (path := tmp_path / "network_code.py").write_text(f"#!{sys.executable}\n")
    path.chmod(0o755)
    stage = build_model(lambda: load_code(next(tmp_path.glob("network_*"))))
    for count in (1, 2):  # The second job finds the bytecode.
        assert run_job(hr.from_items(range(count)).map(stage)).committed_count == 1
    path.write_text(f"#!{sys.executable}\nSCALE = 2")

    with expect_refusal("network_code.py"):
        run_job(hr.from_items(range(3)).map(stage))


def test_stage_may_read_the_source_of_its_job_after_an_edit(tmp_path):
    script = """
import headrace as hr
import helpers

def read_sources(row):
    for path in (read_sources.__code__.co_filename, helpers.__file__):
        open(path).close()
    return row

pipeline = hr.from_items(range(COUNT)).map(read_sources).write_delta("table")
"""
    for count in "12":
        (tmp_path / "helpers.py").write_text(f"# Edit {count}")
        (tmp_path / "pipeline.py").write_text(script.replace("COUNT", count))
        run_headrace(tmp_path, "run", "pipeline.py")


def test_file_that_a_constructor_touches_is_observed(run_job, weights_path):
    stage = build_model(lambda: (os.utime(weights_path), weights_path.read_text()))
    for count in (1, 2):
        assert run_job(hr.from_items(range(count)).map(stage)).committed_count == 1
    weights_path.write_text("2")

    with expect_refusal("weights"):
        run_job(hr.from_items(range(3)).map(stage))


@pytest.mark.parametrize("build", [build_model, build_lazy_model])
def test_file_that_is_touched_throughout_a_job_is_observed(run_job, weights_path, build):
    def touch_file():
        while not stop_event.wait(0.001):
            os.utime(weights_path)

    def write_weights(value):
        weights_path.write_bytes(value * 32_000_000)

    stage, stop_event = build(lambda: weights_path.open().close()), threading.Event()
    write_weights(b"1")
    run_job(hr.from_items(range(2)).map(stage))
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        pool.submit(touch_file)
        assert run_job(hr.from_items(range(3)).map(stage)).committed_count == 1
        write_weights(b"2")
        with expect_refusal("weights"):
            run_job(hr.from_items(range(4)).map(stage))


def test_file_that_is_still_empty_at_its_open_is_observed(run_job, tmp_path, weights_path):
    def load_weights():
        directory = Path(tempfile.mkdtemp(dir=tmp_path))
        os.mknod(directory / "weights")
        (link := directory / "current").symlink_to(directory)
        with (link / "weights").open():  # It gets its content as if from another process.
            link.unlink()
            link.symlink_to(tmp_path)

    run_job(hr.from_items(range(2)).map(stage := build_model(load_weights)))
    assert run_job(hr.from_items(range(3)).map(stage)).committed_count == 1
    weights_path.write_text("2")

    with expect_refusal("weights"):
        run_job(hr.from_items(range(4)).map(stage))


def test_code_that_a_constructor_touches_is_observed(run_job, tmp_path):
    (path := tmp_path / "settings.py").write_text("SCALE = 1")
    stage = build_model(lambda: (os.utime(path), runpy.run_path(path)))
    run_job(hr.from_items(range(2)).map(stage))
    path.write_text("SCALE = 2")

    with expect_refusal("settings.py"):
        run_job(hr.from_items(range(3)).map(stage))


def test_moved_file_passes_and_an_additional_one_does_not(run_job, tmp_path):
    def load_weights():
        return [path.read_text() for path in tmp_path.glob("models*/*")]

    (tmp_path / "models").mkdir()
    (tmp_path / "models" / "base").write_text("1")
    run_job(hr.from_items(range(2)).map(stage := build_model(load_weights)))
    shutil.move(tmp_path / "models", tmp_path / "models_moved")
    assert run_job(hr.from_items(range(3)).map(stage)).committed_count == 1

    (tmp_path / "models_moved" / "adapter").write_text("2")
    with expect_refusal("adapter"):
        run_job(hr.from_items(range(4)).map(stage))


@pytest.mark.parametrize("build", [build_model, build_lazy_model])
def test_scratch_files_are_no_part_of_the_pipeline(run_job, tmp_path, build):
    def use_scratch_files():
        with tempfile.TemporaryDirectory() as directory:
            for path in (Path(directory, "frame"), tmp_path / "reused"):
                path.write_text(uuid.uuid4().hex)
                path.read_text()

    for count in (20, 40):
        status = run_job(hr.from_items(range(count)).map(build(use_scratch_files)))
        assert (status.committed_count, status.event_counts.get("worker_excluded")) == (20, None)


def test_cache_that_a_constructor_fills_may_be_cold_or_warm(run_job, tmp_path):
    def load_cache():
        if (path := tmp_path / "cache").exists():
            path.read_text()
        else:
            (temporary_path := tmp_path / uuid.uuid4().hex).write_text("1")
            temporary_path.replace(path)

    stage = build_model(load_cache)
    for count, is_cold in enumerate([True, False, True], start=1):
        if is_cold:
            (tmp_path / "cache").unlink(missing_ok=True)
        assert run_job(hr.from_items(range(count)).map(stage)).committed_count == 1


def download_in_subprocess(url, path):
    code = "import sys, urllib.request; urllib.request.urlretrieve(*sys.argv[1:])"
    subprocess.run([sys.executable, "-c", code, url, path], check=True)


@pytest.mark.parametrize("download", [urllib.request.urlretrieve, download_in_subprocess])
def test_download_into_a_temporary_directory_is_observed(run_job, weights_path, download):
    def download_weights():
        with tempfile.TemporaryDirectory() as directory:
            download(url, path := Path(directory, "model.pt"))
            path.read_bytes()

    with closing(
        LoopbackServer(lambda request: request.send_body(weights_path.read_bytes()))
    ) as server:
        url, stage = f"{server.endpoint}/model.pt", build_model(download_weights)
        for count in (1, 2):
            assert run_job(hr.from_items(range(count)).map(stage)).committed_count == 1
        weights_path.write_text("2")
        with pytest.raises(hr.JobFailedError, match=r"volatile_files=\['/\*\*/model.pt'\]"):
            run_job(hr.from_items(range(3)).map(stage))


@pytest.mark.parametrize("is_batched", [False, True])
def test_sidecar_file_may_change_with_its_input(run_job, tmp_path, is_batched):
    def read_caption(name):
        return (tmp_path / f"{name}.txt").read_text()

    def run_inputs(versions):
        for name, version in versions.items():
            (tmp_path / f"{name}.txt").write_text(f"{name} {version}")
        rows = hr.from_items(
            [
                {"input_id": name, "name": name, "version": version}
                for name, version in versions.items()
            ]
        )
        if is_batched:
            return run_job(
                rows.map_batches(lambda b: {"caption": list(map(read_caption, b["name"]))})
            )
        return run_job(rows.map(lambda row: {"caption": read_caption(row["name"])}))

    versions = {f"private-{index}": 1 for index in range(2 * MAX_INPUT_FILE_COUNT)}
    run_inputs(versions)
    versions |= dict.fromkeys(list(versions)[::2], 2)

    assert run_inputs(versions).changed_count == MAX_INPUT_FILE_COUNT
    table = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    assert set(table["caption"].to_pylist()) == {f"{name} {v}" for name, v in versions.items()}


def test_cached_model_whose_path_is_in_the_rows_is_observed(run_job, weights_path):
    load_model = functools.cache(lambda path: len(Path(path).read_text()))

    def run_inputs(count):
        items = [{"input_id": str(index), "path": str(weights_path)} for index in range(count)]
        run_job(
            hr.from_items(items).map(
                lambda row: {"size": load_model(row["path"])}, max_concurrency=1
            )
        )

    run_inputs(9)
    weights_path.write_text("2")

    with expect_refusal("weights"):
        run_inputs(10)


def test_shared_file_is_recorded_after_many_sidecar_files(run_job, tmp_path, weights_path):
    def read_files(row):
        (tmp_path / str(row["item"])).read_text()
        if row["item"] >= first_count:
            weights_path.read_text()
        return row

    first_count = 2 * MAX_INPUT_FILE_COUNT
    for index in range(first_count + 10):
        (tmp_path / str(index)).write_text("caption")
    for count in (first_count, first_count + 9):
        run_job(hr.from_items(range(count)).map(read_files))
    weights_path.write_text("2")

    with expect_refusal("weights"):
        run_job(hr.from_items(range(first_count + 10)).map(read_files))


def test_file_that_changes_during_a_job_gives_no_row(run_job, tmp_path, weights_path):
    def replace_weights(row):
        scale = int(weights_path.read_text())
        weights_path.write_text("2")
        return {"scale": scale}

    with pytest.raises(hr.JobFailedError, match=r"weights.*volatile_files"):
        run_job(hr.from_items(range(50)).map(replace_weights, max_concurrency=1))

    table = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    assert all(row["scale"] == 1 for row in table.to_pylist())


def test_file_that_is_replaced_while_a_constructor_runs_is_read_again(tmp_path, weights_path):
    class Model:
        def __init__(self):
            weights_path.read_text()
            if (tmp_path / "replace").exists():
                (tmp_path / "replace").unlink()
                time.sleep(0.1)
                weights_path.write_text("2")

        def __call__(self, row):
            return row

    def run_inputs(count):
        rows = hr.from_items(range(count)).map(Model, max_concurrency=1)
        rows.write_delta(tmp_path / "table").run(workers=1, memory="768MiB", cpus=1)

    run_inputs(1)
    (tmp_path / "replace").touch()

    with expect_refusal("weights"):
        run_inputs(2)


@pytest.mark.parametrize("patterns", ["/data/labels", ["labels.json"], [1]])
def test_volatile_files_must_be_absolute_patterns(tmp_path, patterns):
    with pytest.raises(hr.ConfigurationError, match="volatile_files must be a list of absolute"):
        hr.from_items([1]).write_delta(tmp_path, volatile_files=patterns)
