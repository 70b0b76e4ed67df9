"""A file that changes during a job is a scratch file only if the job's stages have written it."""

import os
import sqlite3
import subprocess
import time
import uuid
from contextlib import closing, suppress

import pytest

import headrace as hr
from tests.support.node_processes import NodeProcesses, wait_until
from tests.support.watching import read_texts, wait_for_texts

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(2, memory="768MiB", cpus=1) as cluster:
        yield cluster


def replace_file(path, text):
    (temporary_path := path.with_name(f".{uuid.uuid4().hex}")).write_text(text)
    temporary_path.replace(path)


@pytest.mark.parametrize(
    "command",
    [
        "echo $ID > $ID && mv $ID result",
        "echo $ID > $ID && cp $ID result",
        "echo $ID > $ID && rm result && ln $ID result",
        "echo $ID > $ID && ln -sf $ID result",
        "echo $ID > .part && ln -sf .part result",
        "echo $ID > $ID && tar cf result $ID",
        "echo $ID >> result",
        "mkdir $ID && echo $ID > $ID/part && ln -sfn $ID current && ln -sf current/part result",
        "mkdir $ID && echo $ID > $ID/part && rm -rf all && mv $ID all && ln -sf all/part result",
    ],
)
@pytest.mark.parametrize("mode", ["gate", "poll"])
def test_file_that_a_subprocess_rewrites_is_a_scratch_file(tmp_path, command, mode):
    (tmp_path / "result").write_text("from an earlier job")

    def run_command(row):
        subprocess.run(f"ID={uuid.uuid4().hex}; {command}", shell=True, check=True, cwd=tmp_path)
        return {"has_result": bool((tmp_path / "result").read_bytes())}

    pipeline = hr.from_items(range(8)).map(run_command, max_concurrency=1)
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement=mode) as cluster:
        status = cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait(60)

    assert (status.committed_count, status.event_counts.get("worker_excluded")) == (8, None)


def test_file_that_another_worker_rewrites_is_a_scratch_file(cluster, tmp_path):
    cache_path, owner_path = tmp_path / "cache", tmp_path / ".owner"

    def use_cache(row):
        """Only the first executor writes, until another one has read five versions."""
        with suppress(FileExistsError):
            owner_path.symlink_to(str(os.getpid()))
        texts = set()
        if os.readlink(owner_path) == str(os.getpid()):
            while not (tmp_path / ".done").exists():
                replace_file(cache_path, uuid.uuid4().hex)
                time.sleep(0.02)
        else:
            while len(texts) < 5 and not (tmp_path / ".done").exists():
                texts |= {cache_path.read_text()} if cache_path.exists() else set()
            (tmp_path / ".done").touch()
        return row

    pipeline = hr.from_items(range(200)).map(use_cache).write_delta(tmp_path / "table")
    status = cluster.client.submit(pipeline).wait(90)

    assert (status.committed_count, status.event_counts.get("worker_excluded")) == (200, None)


def test_cache_that_another_worker_has_created_by_appending_is_a_scratch_file(cluster, tmp_path):
    cache_path = tmp_path / "cache"

    def use_cache(row):
        cache_path.open("a").close()
        cache_path.read_text()
        with cache_path.open("a") as file:
            file.write("x")
        time.sleep(0.2)
        return row

    pipeline = hr.from_items(range(200)).map(use_cache).write_delta(tmp_path / "table")
    status = cluster.client.submit(pipeline).wait(90)

    assert (status.committed_count, status.event_counts.get("worker_excluded")) == (200, None)


def check_replaced_file(cluster, tmp_path, read_word, prepare_file=lambda _: None):
    """Assert that a table does not mix two versions of `label`, which appears during the job."""
    (inbox := tmp_path / "inbox").mkdir()
    table = str(tmp_path / "table")

    def read_label(row):
        prepare_file(tmp_path / "label")
        return {"word": "none" if row["uri"].endswith("/a") else read_word(tmp_path / "label")}

    replace_file(inbox / "a", "")
    pipeline = hr.read_files(inbox).map(read_label).write_delta(table)
    job = cluster.client.submit(pipeline, watch_s=0.2)
    try:
        wait_for_texts(job, table, {"a": "none"})
        replace_file(tmp_path / "label", "old")
        for name in "bc":
            replace_file(inbox / name, "")
        wait_for_texts(job, table, {"a": "none", "b": "old", "c": "old"})
        replace_file(tmp_path / "label", "new")
        replace_file(inbox / "d", "")
        while not (job.get_status().has_ended or "d" in read_texts(table)):
            time.sleep(0.1)
        assert "d" not in read_texts(table)
    finally:
        job.cancel()


def test_replaced_file_is_observed_on_two_workers(cluster, tmp_path):
    def read_word(path):
        path.with_name("stage.log").write_text("reading")
        return subprocess.check_output(["cat", path], text=True)

    check_replaced_file(cluster, tmp_path, read_word)


def test_replaced_file_is_observed_without_the_gate(tmp_path):
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement="poll") as cluster:
        check_replaced_file(cluster, tmp_path, lambda path: path.read_text())


def test_replaced_file_is_observed_if_a_stage_opens_it_for_writing(cluster, tmp_path):
    def read_word(path):
        with path.open("r+") as file:
            return file.read()

    check_replaced_file(cluster, tmp_path, read_word)


def test_replaced_file_is_observed_if_a_stage_writes_its_name_elsewhere(cluster, tmp_path):
    def read_word(path):
        (tmp_path / "copies" / path.name).write_text("copy")
        return path.read_text()

    (tmp_path / "copies").mkdir()
    check_replaced_file(cluster, tmp_path, read_word)


@pytest.mark.parametrize("mode", ["x", "a"])
def test_replaced_file_is_observed_if_a_stage_would_create_it(cluster, tmp_path, mode):
    def read_word(path):
        with suppress(FileExistsError):
            path.open(mode).close()
        return path.read_text()

    check_replaced_file(cluster, tmp_path, read_word)


def test_replaced_file_is_observed_if_a_stage_reads_it_in_append_mode(cluster, tmp_path):
    def read_word(path):
        with path.open("a+") as file:
            file.seek(0)
            return file.read()

    check_replaced_file(cluster, tmp_path, read_word)


def test_replaced_file_is_observed_if_a_stage_has_created_it_empty(cluster, tmp_path):
    def open_for_update(path):
        os.close(os.open(path, os.O_RDWR | os.O_CREAT))

    check_replaced_file(cluster, tmp_path, lambda path: path.read_text(), open_for_update)


def update_text_cache(path):
    text = path.read_text() if path.exists() else ""
    replace_file(path, f"{text}x")


def update_database_cache(path):
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute("create table if not exists entries(key)")
        database.execute("insert into entries values (1)")


@pytest.mark.parametrize("update_cache", [update_text_cache, update_database_cache])
def test_job_with_a_rewritten_cache_outlasts_its_workers(tmp_path, update_cache):
    def compute_row(row):
        update_cache(tmp_path / "cache")
        (tmp_path / f"call-{row['item']}").touch()
        time.sleep(0.1)
        return row

    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        worker = nodes.start_worker()
        rows = hr.from_items(range(60)).map(compute_row, max_concurrency=1)
        job = nodes.client.submit(rows.write_delta(tmp_path / "table"))
        for call_count in (10, 20):
            wait_until(lambda count=call_count: len(list(tmp_path.glob("call-*"))) > count)
            worker.terminate()
            worker.wait()
            worker = nodes.start_worker()

        status = job.wait(90)

    assert (status.committed_count, status.event_counts.get("worker_excluded")) == (60, None)
