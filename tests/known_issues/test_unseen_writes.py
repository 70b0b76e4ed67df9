"""Files whose writer a worker cannot identify."""

import os
import subprocess
import time

import pytest

import headrace as hr
from tests.end_to_end.test_scratch_files import replace_file, update_text_cache
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until
from tests.support.watching import read_texts

pytestmark = pytest.mark.slow


@pytest.fixture
def poll_cluster():
    with hr.LocalCluster(memory="768MiB", cpus=1, memory_enforcement="poll") as cluster:
        yield cluster


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a subprocess may have written it")
def test_file_that_is_replaced_while_its_readers_run_is_observed_in_poll_mode(
    poll_cluster, tmp_path
):
    (inbox := tmp_path / "inbox").mkdir()
    table = str(tmp_path / "table")

    def read_label(row):
        name = os.path.basename(row["uri"])
        (tmp_path / f".started-{name}").touch()
        while not (tmp_path / f".replaced-{name}").exists():
            time.sleep(0.05)
        return {"word": (tmp_path / "label").read_text()}

    pipeline = hr.read_files(inbox).map(read_label).write_delta(table)
    job = poll_cluster.client.submit(pipeline, watch_s=0.2)
    for name in ("old", "new"):
        replace_file(inbox / name, "")
        wait_until((tmp_path / f".started-{name}").exists)
        replace_file(tmp_path / "label", name)
        (tmp_path / f".replaced-{name}").touch()
        wait_until(lambda name=name: job.get_status().has_ended or name in read_texts(table))

    assert read_texts(table) == {"old": "old"}


@pytest.mark.xfail(strict=False, raises=hr.JobFailedError, reason="an earlier input has written it")
def test_cache_that_a_subprocess_rewrites_is_a_scratch_file_in_poll_mode(poll_cluster, tmp_path):
    def use_cache(row):
        if (tmp_path / "cache").exists():
            (tmp_path / "cache").read_text()
        subprocess.run("echo x >> cache; sleep 0.1", shell=True, check=True, cwd=tmp_path)
        return row

    rows = hr.from_items(range(60)).map(use_cache, max_concurrency=1)
    job = poll_cluster.client.submit(rows.write_delta(tmp_path / "table"))

    assert job.wait(TIMEOUT_S).committed_count == 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no worker has reported it")
def test_cache_outlasts_a_worker_that_has_written_it_once(tmp_path):
    def compute_row(row):
        update_text_cache(tmp_path / "cache")
        if not (tmp_path / ".is_written").exists():
            (tmp_path / ".is_written").touch()
            time.sleep(TIMEOUT_S)
        return row

    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        worker = nodes.start_worker("--resource=model=1")
        rows = hr.from_items(range(8)).map(compute_row, resources={"model": 1})
        job = nodes.client.submit(rows.write_delta(tmp_path / "table"))
        wait_until((tmp_path / ".is_written").exists)
        worker.kill()
        nodes.start_worker("--resource=model=1")

        wait_until(lambda: (s := job.get_status()).has_ended or "worker_excluded" in s.event_counts)

        assert job.get_status().committed_count == 8
