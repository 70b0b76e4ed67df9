"""What a call reads is binding unless its input names it, even if it is missing, empty or new."""

import asyncio
import ctypes
import functools
import hashlib
import mmap
import os
import shutil
import sqlite3
import subprocess
import sys
import time
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_INPUT_FILE_COUNT
from tests.end_to_end.test_lazy_models import read_column
from tests.support.http_server import LoopbackServer
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until
from tests.support.watching import read_texts, wait_for_texts

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module", params=["gate", "poll"])
def cluster(request):
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement=request.param) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def gated_cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        yield cluster


def build_runner(cluster, table_path):
    def run_job(stage, keys, **columns):
        items = [
            {"input_id": f"clip-{key}"}
            | {name: get_value(key) for name, get_value in columns.items()}
            for key in keys
        ]
        rows = hr.from_items(items).map(stage, max_concurrency=1)
        return cluster.client.submit(rows.write_delta(table_path)).wait(TIMEOUT_S)

    return run_job


@pytest.fixture
def run_job(cluster, tmp_path):
    return build_runner(cluster, tmp_path / "table")


@pytest.fixture
def weights_path(tmp_path):
    return tmp_path / "weights"


def assert_refusal(run_job, stage, weights_path, keys=range(1000, 1005), **columns):
    old_values = set(read_column(weights_path.parent / "table", "weight"))
    with pytest.raises(hr.JobFailedError, match=f"another pipeline.*{weights_path.name}"):
        run_job(stage, keys, **columns)
    assert set(read_column(weights_path.parent / "table", "weight")) == old_values


def read_after_test(path):
    return path.read_text() if os.path.exists(path) else "default"


def read_after_path_test(path):
    return path.read_text() if path.is_file() else "default"


def read_or_catch(path):
    try:
        return path.read_text()
    except FileNotFoundError:
        return "default"


@pytest.mark.parametrize(
    ("read_weight", "old_text", "new_text"),
    [
        (read_after_test, "1", None),
        (read_after_path_test, None, "1"),
        (read_or_catch, "1", None),
        (read_or_catch, "", "1"),
        (read_or_catch, "1", ""),
    ],
)
def test_missing_and_empty_are_values(run_job, weights_path, read_weight, old_text, new_text):
    def score_row(row):
        return {"weight": read_weight(weights_path)}

    if old_text is not None:
        weights_path.write_text(old_text)
    assert [run_job(score_row, range(count)).committed_count for count in (3, 5)] == [3, 2]
    weights_path.unlink(missing_ok=True)
    if new_text is not None:
        weights_path.write_text(new_text)

    assert_refusal(run_job, score_row, weights_path)


@pytest.mark.parametrize("is_kept", [False, True])
def test_weights_that_a_call_creates_are_compared_in_the_next_job(run_job, weights_path, is_kept):
    def load_weight():
        if not weights_path.exists():
            weights_path.write_text("1")
        return weights_path.read_text()

    get_weight = functools.cache(load_weight) if is_kept else load_weight

    def score_row(row):
        return {"weight": get_weight()}

    run_job(score_row, range(5))
    weights_path.write_text("2")

    assert_refusal(run_job, score_row, weights_path)
    weights_path.unlink()
    assert run_job(score_row, range(10)).committed_count == 5


@pytest.mark.parametrize("is_kept", [False, True])
def test_download_of_a_call_is_compared_if_the_cache_is_always_cold(run_job, weights_path, is_kept):
    def load_weight():
        if not weights_path.exists():
            urllib.request.urlretrieve(url, weights_path)
        return weights_path.read_text()

    get_weight = functools.cache(load_weight) if is_kept else load_weight

    def score_row(row):
        return {"weight": get_weight()}

    body = b"1"
    with closing(LoopbackServer(lambda request: request.send_body(body))) as server:
        url = f"{server.endpoint}/weights"
        for count in (50, 100):
            assert run_job(score_row, range(count)).committed_count == 50
            weights_path.unlink()
        body = b"2"

        assert_refusal(run_job, score_row, weights_path)


def test_download_of_each_call_to_one_path_is_a_scratch_file(run_job, tmp_path):
    def download_row(row):
        urllib.request.urlretrieve(f"{endpoint}/{row['input_id']}", tmp_path / "download")
        return {"text": (tmp_path / "download").read_text()}

    with closing(LoopbackServer(lambda r: r.send_body(r.path.encode()))) as server:
        endpoint = server.endpoint
        statuses = [run_job(download_row, range(count)) for count in (1, 2, 20, 40)]

    assert [status.committed_count for status in statuses] == [1, 1, 18, 20]


def test_model_that_a_column_names_is_recorded_after_many_sidecars(run_job, tmp_path, weights_path):
    load_weight = functools.cache(lambda name: name and (tmp_path / name).read_text())

    def score_row(row):
        (tmp_path / f"{row['input_id']}.txt").read_text()
        return {"weight": load_weight(row["model"])}

    sidecar_count = 2 * MAX_INPUT_FILE_COUNT
    for key in [*range(sidecar_count + 2), *range(1000, 1005)]:
        (tmp_path / f"clip-{key}.txt").write_text("caption")
    weights_path.write_text("1")
    columns = {"model": lambda key: "weights" if key >= sidecar_count else ""}
    run_job(score_row, range(sidecar_count + 2), **columns)
    weights_path.write_text("2")

    assert_refusal(run_job, score_row, weights_path, **columns)


def test_unchanged_sidecars_with_computed_names_are_accepted(run_job, tmp_path):
    def get_path(input_id):
        return tmp_path / hashlib.sha256(input_id.encode()).hexdigest()

    def read_sidecar(row):
        return {"text": get_path(row["input_id"]).read_text()}

    for key in range(40):
        get_path(f"clip-{key}").write_text(str(key))

    assert [run_job(read_sidecar, range(count)).committed_count for count in (20, 40)] == [20, 20]


def test_sidecar_that_a_column_names_may_change_on_a_worker_without_the_lease(tmp_path):
    def read_sidecar(row):
        return {"text": (tmp_path / row["name"]).read_text()}

    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        nodes.start_worker("--resource=first=1")
        nodes.start_worker("--resource=second=1")
        for text in ("old", "new"):
            for name in "abc":
                (tmp_path / name).write_text(text)
            items = [{"input_id": str(ord(name)), "name": name, "text": text} for name in "abc"]
            rows = hr.from_items(items).map(lambda row: row, resources={"first": 1})
            rows = rows.map(read_sidecar, resources={"second": 1})
            nodes.client.submit(rows.write_delta(tmp_path / "table")).wait(TIMEOUT_S)

    assert read_column(tmp_path / "table", "text") == ["new"] * 3


@pytest.mark.parametrize("new_text", ["2", "22"])
def test_file_that_is_read_in_append_mode_is_compared(run_job, weights_path, new_text):
    def score_row(row):
        with weights_path.open("a+") as file:
            file.seek(0)
            return {"weight": file.read()}

    weights_path.write_text("1")
    run_job(score_row, range(5))
    weights_path.write_text(new_text)

    assert_refusal(run_job, score_row, weights_path)


def test_log_may_be_opened_in_mode_a_plus(run_job, tmp_path):
    def log_row(row):
        with (tmp_path / "log").open("a+") as file:
            file.write("x" * (row["input_id"][-1] in "37"))
        return row

    (tmp_path / "log").write_text("header")

    assert [run_job(log_row, range(count)).committed_count for count in (10, 20, 30)] == [10] * 3


def map_weights(path):
    with path.open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    return lambda: mapping[:].decode()


def open_weights(path):
    descriptor = os.open(path, os.O_RDONLY)
    return lambda: os.pread(descriptor, 3, 0).decode()


def copy_weights(path):
    text = path.read_text()
    return lambda: text


def connect_database(path):
    database = sqlite3.connect(path)
    return lambda: database.execute("select word from words").fetchone()[0]


def overwrite_file(path):
    with path.open("r+") as file:
        file.write("new")


def rename_file(path):
    (new_path := path.with_name("new")).write_text("new")
    new_path.replace(path)


def change_file_during_job(cluster, tmp_path, load_model, change_file, is_lazy=False):
    """Return the table's words after input "b", which follows the change."""
    (inbox := tmp_path / "inbox").mkdir()
    table, path = str(tmp_path / "table"), tmp_path / "weights"

    class Model:
        def __init__(self):
            self.get_word = None if is_lazy else load_model(path)

        def __call__(self, row):
            self.get_word = self.get_word or load_model(path)
            return {"word": self.get_word()}

    (inbox / "a").touch()
    pipeline = hr.read_files(inbox).map(Model, max_concurrency=1).write_delta(table)
    job = cluster.client.submit(pipeline, watch_s=0.2)
    try:
        wait_for_texts(job, table, {"a": "old"})
        change_file(path)
        (inbox / "b").touch()
        wait_until(lambda: job.get_status().has_ended or "b" in read_texts(table))
        return read_texts(table)
    finally:
        job.cancel()


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize("load_model", [map_weights, open_weights])
def test_open_file_that_is_overwritten_gives_no_row(cluster, weights_path, load_model, is_lazy):
    weights_path.write_text("old")

    words = change_file_during_job(
        cluster, weights_path.parent, load_model, overwrite_file, is_lazy
    )

    assert words == {"a": "old"}


@pytest.mark.parametrize(
    ("load_model", "change_file"),
    [(copy_weights, overwrite_file), (map_weights, rename_file), (map_weights, Path.touch)],
)
def test_job_continues_if_a_change_does_not_reach_the_model(
    gated_cluster, tmp_path, weights_path, load_model, change_file
):
    weights_path.write_text("old")

    words = change_file_during_job(gated_cluster, tmp_path, load_model, change_file)

    assert words == {"a": "old", "b": "old"}


def create_database(path, journal_mode):
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute(f"pragma journal_mode={journal_mode}")
        database.execute("create table words as select 'old' as word")


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_open_database_that_is_updated_gives_no_row(gated_cluster, weights_path, journal_mode):
    create_database(weights_path, journal_mode)

    with closing(sqlite3.connect(weights_path, isolation_level=None)) as writer:
        words = change_file_during_job(
            gated_cluster,
            weights_path.parent,
            connect_database,
            lambda _: writer.execute("update words set word = 'new'"),
        )

    assert words == {"a": "old"}


def test_update_in_the_log_of_a_database_is_refused(gated_cluster, tmp_path, weights_path):
    def score_row(row):
        return {"weight": connect_database(weights_path)()}

    run_job = build_runner(gated_cluster, tmp_path / "table")
    create_database(weights_path, "wal")
    assert [run_job(score_row, range(count)).committed_count for count in (3, 5)] == [3, 2]

    with closing(sqlite3.connect(weights_path, isolation_level=None)) as writer:
        writer.execute("update words set word = 'new'")
        assert_refusal(run_job, score_row, weights_path)


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_model_in_a_shared_library_is_compared(run_job, tmp_path):
    class Model:
        def __init__(self):
            self.library = ctypes.CDLL(os.path.join(tmp_path, "model.so"))

        def __call__(self, row):
            return {"weight": self.library.predict()}

    def compile_model(weight):
        command = ["cc", "-shared", "-x", "c", "-o", tmp_path / "model.so", "-"]
        subprocess.run(command, input=b"int predict(void) { return %d; }" % weight, check=True)

    compile_model(1)
    assert [run_job(Model, range(count)).committed_count for count in (3, 5)] == [3, 2]
    compile_model(2)

    assert_refusal(run_job, Model, tmp_path / "model.so")


def test_flag_that_appears_just_after_a_test_for_it_is_no_change(run_job, tmp_path):
    flag_path = tmp_path / "flag"

    def check_flag(row):
        access = os.access

        def create_flag(*_):
            os.mknod(flag_path)  # As another program would, without an open of this process.
            return False

        if row["input_id"] == "clip-100" and not access(flag_path, os.F_OK):
            os.access = create_flag
        try:
            os.path.exists(flag_path)
        finally:
            os.access = access
        return {"weight": 1}

    assert run_job(check_flag, range(3)).committed_count == 3
    assert run_job(check_flag, [100]).committed_count == 1
    assert flag_path.exists()


def get_cache_path(directory, row):
    return directory / hashlib.sha256(row["input_id"].encode()).hexdigest()


def test_later_stage_may_fill_the_cache_of_an_earlier_one(tmp_path):
    def read_cache(row):
        path = get_cache_path(tmp_path, row)
        return {"path": str(path), "weight": read_after_test(path)}

    def write_cache(row):
        if not os.path.exists(row["path"]):
            Path(row["path"]).write_text(row["weight"])
        return row

    with hr.LocalCluster(memory="768MiB", cpus=1, resources={"writer": 1}) as cluster:
        for count in (4, 8, 12):
            rows = hr.from_items([{"input_id": f"clip-{key}"} for key in range(count)])
            rows = rows.map(read_cache).map(write_cache, resources={"writer": 1})
            job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
            assert job.wait(TIMEOUT_S).committed_count == 4


def test_generator_may_fill_its_cache_after_its_rows(cluster, tmp_path):
    def generate_rows(row):
        path = get_cache_path(tmp_path / "cache", row)
        weight = read_after_test(path)
        for _ in range(3):
            yield {"weight": weight}
            time.sleep(0.1)
        if not path.exists():
            path.write_text(weight)

    for count in (2, 4, 6):
        if count == 6:
            shutil.rmtree(tmp_path / "cache")
        (tmp_path / "cache").mkdir(exist_ok=True)
        rows = hr.from_items([{"input_id": f"clip-{key}"} for key in range(count)])
        job = cluster.client.submit(rows.flat_map(generate_rows).write_delta(tmp_path / "table"))
        assert job.wait(TIMEOUT_S).committed_count == 2


def test_async_call_may_poll_for_the_file_of_a_server(cluster, tmp_path):
    async def read_result(row):
        path = get_cache_path(tmp_path, row)
        while row["input_id"] == "slow" and not os.path.exists(path):
            (tmp_path / "polling").touch()
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
        return {"text": path.read_text() if row["input_id"] == "slow" else "fast"}

    rows = hr.from_items([{"input_id": "slow"}, {"input_id": "fast"}])
    job = cluster.client.submit(rows.map(read_result).write_delta(tmp_path / "table"))
    wait_until((tmp_path / "polling").exists)
    time.sleep(2)  # The other input has then usually emitted its row.
    (tmp_path / "result").write_text("done")
    (tmp_path / "result").rename(get_cache_path(tmp_path, {"input_id": "slow"}))

    assert job.wait(TIMEOUT_S).committed_count == 2


def test_call_may_compile_a_library_that_an_earlier_job_has_found(run_job, tmp_path):
    def write_library():
        subprocess.run(["true"], check=True)
        path.write_text(f"1 {time.time_ns()}")

    def score_row(row):
        if not path.exists():
            write_library()
        return {"weight": path.read_text()[0]}

    path = tmp_path / "kernel.so"
    write_library()
    run_job(score_row, range(3))
    path.unlink()

    assert run_job(score_row, range(6)).committed_count == 3


def test_long_text_may_be_tested_as_a_path(run_job):
    def measure_text(row):
        words = (f"{chr(97 + i % 26)}{chr(97 + i * i // 26 % 26)}" for i in range(1300))
        return {"is_file": os.path.isfile(" ".join(words) + row["input_id"])}

    assert run_job(measure_text, range(8)).committed_count == 8


def test_file_that_a_call_builds_may_be_built_again_after_a_job_has_found_it(run_job, weights_path):
    def score_row(row):
        if not weights_path.exists():
            weights_path.write_text(f"1 {time.time_ns()}")
        return {"weight": weights_path.read_text()[0]}

    assert [run_job(score_row, range(count)).committed_count for count in (3, 6)] == [3, 3]
    weights_path.unlink()

    assert run_job(score_row, range(9)).committed_count == 3


def test_file_that_a_subprocess_builds_without_a_connection_may_differ(gated_cluster, tmp_path):
    def score_row(row):
        if not path.exists():
            subprocess.run(["cp", "/proc/sys/kernel/random/uuid", path], check=True)
        return {"weight": len(path.read_text())}

    path, run_job = tmp_path / "engine", build_runner(gated_cluster, tmp_path / "table")
    for count in (5, 10):
        assert run_job(score_row, range(count)).committed_count == 5
        path.unlink()


def test_download_of_a_subprocess_is_compared(run_job, weights_path):
    def score_row(row):
        if not weights_path.exists():
            subprocess.run([sys.executable, "-I", "-c", code, url, weights_path], check=True)
        return {"weight": weights_path.read_text()}

    code = "import sys, urllib.request; urllib.request.urlretrieve(*sys.argv[1:])"
    versions = [b"1"]
    with closing(LoopbackServer(lambda request: request.send_body(versions[-1]))) as server:
        url = f"{server.endpoint}/weights"
        run_job(score_row, range(5))
        weights_path.unlink()
        versions.append(b"1.01")

        assert_refusal(run_job, score_row, weights_path)
