"""An outcome has the listed version only if the input was not written before its commit."""

import os
import shutil
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

import headrace as hr
from headrace.sources import rewrites
from headrace.sources.versions import wait_for_timestamp_change
from headrace.storage.store import open_store
from tests.coordinator.test_source_poller import WatchedTable


@pytest.fixture
def copy_file(tmp_path):
    """Like `cp -p`, over the previous copy."""
    (tmp_path / "inbox").mkdir()
    (original := tmp_path / "original").write_text("first half, second half")

    def copy_original(name):
        wait_for_timestamp_change(shutil.copy2(original, str(tmp_path / "inbox" / name)))

    copy_original("a")
    copy_original("b")
    return copy_original


def open_table(pattern, directory, watch_s):
    return WatchedTable(hr.read_files(str(pattern)), directory, watch_s=watch_s)


def list_unfinished_names(pattern, directory):
    """Return the files that a later job would process."""
    table = WatchedTable(hr.read_files(str(pattern)), directory, watch_s=None, job_id="later")
    with closing(table.storage):
        return [os.path.basename(key) for key in table.read_ids(table.live)]


@pytest.mark.parametrize("watch_s", [None, 1])
@pytest.mark.parametrize("state", ["partial", "restored", "missing"])
def test_file_that_was_copied_again_before_its_commit_runs_again(
    tmp_path, copy_file, watch_s, state
):
    table = open_table(tmp_path / "inbox", tmp_path, watch_s)
    with closing(table.storage):
        table.table.read_inputs(table.live)
        (tmp_path / "inbox/a").write_text("first half")
        if state == "restored":
            copy_file("a")
        elif state == "missing":
            (tmp_path / "inbox/a").unlink()
        table.commit_inputs()
    copy_file("a")
    copy_file("b")

    assert list_unfinished_names(tmp_path / "inbox", tmp_path) == ["a"]


def test_poll_replaces_the_outcome_of_a_rewritten_file_once(tmp_path, copy_file):
    table = open_table(tmp_path / "inbox", tmp_path, 1)
    with closing(table.storage):
        copy_file("a")
        assert table.settle() == []
        table.commit_inputs(table.live[:1])

        assert table.poll() + table.poll() == [str(tmp_path / "inbox/a")]
        table.commit_inputs()
        assert table.settle() == []


def test_new_permissions_long_before_the_lease_cost_an_ordinary_job_nothing(
    tmp_path, copy_file, monkeypatch
):
    table = open_table(tmp_path / "inbox", tmp_path, None)
    with closing(table.storage):
        (tmp_path / "inbox/a").chmod(0o600)
        lease_time_ns = time.time_ns() + 600 * 10**9
        monkeypatch.setattr(rewrites, "time", SimpleNamespace(time_ns=lambda: lease_time_ns))
        table.table.read_inputs(table.live)
        table.commit_inputs()

    assert list_unfinished_names(tmp_path / "inbox", tmp_path) == []


@pytest.mark.integration
@pytest.mark.parametrize("object_count", [2, 30])
@pytest.mark.parametrize("is_restored", [False, True])
def test_object_that_was_replaced_before_its_commit_runs_again(
    tmp_path, s3_uri, object_count, is_restored
):
    inbox = open_store(pattern := f"{s3_uri}/inbox")
    for index in range(object_count):
        inbox.put(f"{index:02d}", b"right")
    table = open_table(pattern, tmp_path, 1)
    with closing(table.storage):
        time.sleep(1)  # A lookup reports whole seconds.
        inbox.put("00", b"wrong")
        if is_restored:
            inbox.put("00", b"right")
        table.commit_inputs(table.live[:1])
        table.commit_inputs(table.live[:1])
        table.commit_inputs()
    inbox.put("00", b"right")
    inbox.put("01", b"right")

    assert list_unfinished_names(pattern, tmp_path) == ["00"]
