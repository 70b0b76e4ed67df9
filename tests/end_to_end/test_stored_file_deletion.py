"""`vacuum` erases the stored objects of deleted inputs, and never one that a row names."""

import os
import shutil
import time
from pathlib import Path

import polars
import pyarrow as pa
import pytest

import headrace as hr
from headrace.errors import FencedError
from headrace.storage.failures import StoreAccessError
from headrace.storage.store import open_store
from headrace.table.commit.deleted_files import DeletedIds, record_deleted_files
from headrace.table.commit.job_result import write_result
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance import stored_objects
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.replay.comparison import Output, compare_outputs
from tests.support.expected_failures import build_xfail_param
from tests.support.table_jobs import start_job

pytestmark = pytest.mark.slow


def generate_images(row):
    """The rows have no id, and all inputs share their first image."""
    yield {"image": b"shared"}
    yield {"image": row["input_id"].encode()}


@pytest.fixture
def run_job(cluster, tmp_path):
    def run(input_ids, table=tmp_path / "table", root=tmp_path / "files"):
        items = hr.from_items([{"input_id": input_id} for input_id in input_ids])
        pipeline = items.flat_map(generate_images).store_files("image", root, ".jpg")
        return cluster.client.submit(pipeline.write_delta(table)).wait()

    return run


def read_uris(table):
    return set(polars.read_delta(str(table))["image"])


def list_objects(root):
    paths = (info.path for info in open_store(str(root)).list_objects())
    return {f"{root}/{path}" for path in paths if path.endswith(".jpg")}


@pytest.mark.parametrize("scheme", ["local", "s3"])
def test_vacuum_erases_only_the_objects_of_deleted_inputs(request, tmp_path, scheme):
    table = tmp_path / "table"
    root = f"{tmp_path if scheme == 'local' else request.getfixturevalue('s3_uri')}/new/files"
    items = hr.from_items([{"input_id": input_id} for input_id in "abc"])
    items.flat_map(generate_images).store_files("image", root, ".jpg").write_delta(table).run(
        cpus=2
    )
    all_uris = read_uris(table)
    hr.delete_inputs(table, ["a"])
    deleted_uris = all_uris - read_uris(table)
    assert len(deleted_uris) == 2

    assert vacuum_table(table) == []
    assert deleted_uris <= set(vacuum_table(table, retention_hours=0, dry_run=True))
    assert list_objects(root) == all_uris
    assert deleted_uris <= set(vacuum_table(table, retention_hours=0))

    assert list_objects(root) == read_uris(table)
    assert vacuum_table(table, retention_hours=0) == []


def test_input_that_is_processed_again_keeps_its_objects(run_job, tmp_path):
    run_job("ab")
    hr.delete_inputs(tmp_path / "table", ["a"])
    run_job("ab")

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert list_objects(tmp_path / "files") == read_uris(tmp_path / "table")


@pytest.fixture
def run_version(cluster, tmp_path):
    """A function that runs the inputs "a" and "b", of which "a" has `images`, or fails for None."""

    def split_images(row):
        yield from ({"image": image} for image in row["images"])

    def run(images, convert=str):
        items = [{"input_id": "a", "images": images}, {"input_id": "b", "images": [b"other"]}]
        rows = hr.from_items(items).flat_map(split_images)
        rows = rows.store_files("image", tmp_path / "files", ".jpg")
        rows = rows.map(lambda row: {"image": convert(row["image"])})
        cluster.client.submit(rows.write_delta(tmp_path / "table", max_error_rate=1)).wait()

    return run


def read_contents(root):
    return {Path(uri).read_bytes() for uri in list_objects(root)}


@pytest.mark.parametrize("images", [[b"kept", b"redacted"], [b"kept"], [], None])
def test_vacuum_erases_the_old_objects_of_an_input_that_has_an_outcome_again(
    run_version, tmp_path, images
):
    run_version([b"kept", b"secret"])
    hr.delete_inputs(tmp_path / "table", ["a"])
    run_version(images)

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert read_contents(tmp_path / "files") == {b"other", *(images or ())}


@pytest.mark.parametrize(
    "convert",
    [
        pytest.param(lambda uri: [{"key": "abc" + Path(uri).stem}], id="nested"),
        pytest.param(str.encode, id="bytes"),
        build_xfail_param(
            str.upper, reason="the rows name no object", raises=pytest.fail.Exception
        ),
    ],
)
def test_vacuum_recognizes_the_objects_that_rows_name_in_another_form(
    run_version, tmp_path, convert
):
    run_version([b"kept", b"secret"], convert)
    hr.delete_inputs(tmp_path / "table", ["a"])
    run_version([b"kept"], convert)

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert read_contents(tmp_path / "files") >= {b"kept", b"other"}
    if b"secret" in read_contents(tmp_path / "files"):
        pytest.fail("a deleted object remains")


@pytest.mark.xfail(reason="no row seems to name it", strict=True, raises=AssertionError)
def test_vacuum_keeps_an_unchanged_object_whose_name_is_encoded_beside_another(
    run_version, tmp_path
):
    def encode_one_name(uri):
        return uri.upper() if Path(uri).read_bytes() == b"encoded" else uri

    run_version([b"encoded", b"secret"], encode_one_name)
    hr.delete_inputs(tmp_path / "table", ["a"])
    run_version([b"encoded", b"redacted"], encode_one_name)

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert b"encoded" in read_contents(tmp_path / "files")


def test_vacuum_keeps_the_objects_of_a_deletion_that_has_not_committed(run_job, tmp_path):
    run_job("ab")
    record_deleted_files(TableStore(str(tmp_path / "table")), DeletedIds({"a"}, {"a"}))
    run_job("abc")

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert read_uris(tmp_path / "table") <= list_objects(tmp_path / "files")


def test_vacuum_keeps_the_objects_of_an_output_that_was_replaced_after_the_deletion(
    run_version, tmp_path
):
    run_version([b"secret"])
    hr.delete_inputs(tmp_path / "table", ["a"])
    run_version([b"second"])
    run_version([b"third"])

    vacuum_table(tmp_path / "table", retention_hours=0)

    assert read_contents(tmp_path / "files") == {b"other", b"second", b"third"}


@pytest.mark.parametrize("is_processed_again", [False, True])
def test_only_the_removal_of_an_outcome_restarts_the_retention(
    run_job, tmp_path, is_processed_again
):
    table = tmp_path / "table"
    run_job("ab")
    hr.delete_inputs(table, ["a"])
    for path in table.glob("_headrace/files/deletions/*"):
        os.utime(path, (time.time() - 8 * 86_400,) * 2)
    if is_processed_again:
        run_job("ab")
    hr.delete_inputs(table, ["a"])

    vacuum_table(table)

    assert len(list_objects(tmp_path / "files")) == (4 if is_processed_again else 2)


def test_job_during_a_paused_vacuum_names_no_object_that_it_deletes(run_job, tmp_path, monkeypatch):
    def run_job_and_list(*arguments):
        monkeypatch.setattr(stored_objects, "_list_objects", list_paths)
        assert run_job("ab").committed_count == 1
        return list_paths(*arguments)

    run_job("ab")
    hr.delete_inputs(tmp_path / "table", ["a"])
    list_paths = stored_objects._list_objects
    monkeypatch.setattr(stored_objects, "_list_objects", run_job_and_list)

    uris = vacuum_table(tmp_path / "table", retention_hours=0)

    assert sum(uri.endswith(".jpg") for uri in uris) == 2
    assert len(read_uris(tmp_path / "table")) == 4
    assert read_uris(tmp_path / "table") <= list_objects(tmp_path / "files")


def test_vacuum_erases_objects_of_a_generation_that_a_restore_has_undone(run_job, tmp_path):
    table, backup = tmp_path / "table", tmp_path / "backup"
    run_job("ab")
    shutil.copytree(table, backup)
    hr.delete_inputs(table, ["a"])
    vacuum_table(table, retention_hours=0)
    run_job("bc")
    shutil.rmtree(table)
    shutil.copytree(backup, table)
    run_job("bc")
    hr.delete_inputs(table, ["a", "b", "c"])

    vacuum_table(table, retention_hours=0)

    assert list_objects(tmp_path / "files") == set()


def test_objects_remain_until_an_unfinished_job_has_ended(run_job, tmp_path, caplog):
    table = tmp_path / "table"
    run_job("ab")
    hr.delete_inputs(table, ["a"])
    start_job(table, on_change="keep")

    vacuum_table(table, retention_hours=0)
    assert len(list_objects(tmp_path / "files")) == 4
    assert "is unfinished" in caplog.text

    hr.delete_inputs(table, ["unknown"])
    vacuum_table(table, retention_hours=0)
    assert list_objects(tmp_path / "files") == read_uris(table)


def test_vacuum_fences_a_cancelled_job_and_erases_objects(run_job, tmp_path):
    table = tmp_path / "table"
    run_job("ab")
    hr.delete_inputs(table, ["a"])
    committer = start_job(table, job_id="cancelled", on_change="keep")
    status = hr.JobStatus(job_id="cancelled", state="cancelled", table_uri=str(table))
    write_result(TableStore(str(table)), status, committer.epoch)

    expected_uris = vacuum_table(table, retention_hours=0, dry_run=True)

    assert vacuum_table(table, retention_hours=0) == expected_uris
    assert list_objects(tmp_path / "files") == read_uris(table)
    with pytest.raises(FencedError):
        committer.finish()


def test_copy_of_a_table_erases_only_its_own_objects(run_job, tmp_path, caplog):
    table, copy = tmp_path / "table", tmp_path / "copy"
    run_job("ab")
    shutil.copytree(table, copy)
    assert run_job("abc", copy).committed_count == 1
    own_uris = read_uris(copy) - read_uris(table)

    hr.delete_inputs(copy, ["a", "c"])
    uris = vacuum_table(copy, retention_hours=0)

    assert own_uris <= set(uris)
    assert read_uris(table) <= list_objects(tmp_path / "files")
    assert f"belong to the table at {table}" in caplog.text


def test_table_that_is_moved_back_erases_the_objects_of_its_deletions(run_job, tmp_path):
    table, moved_table = tmp_path / "table", tmp_path / "moved"
    run_job("ab")
    hr.delete_inputs(table.rename(moved_table), ["a"])
    vacuum_table(moved_table, retention_hours=0)

    vacuum_table(moved_table.rename(table), retention_hours=0)

    assert list_objects(tmp_path / "files") == read_uris(table)


@pytest.mark.xfail(reason="a moved table looks like a copy", strict=True, raises=AssertionError)
def test_moved_table_erases_the_objects_of_its_deletions(run_job, tmp_path):
    run_job("ab")
    hr.delete_inputs(table := (tmp_path / "table").rename(tmp_path / "moved"), ["a"])

    vacuum_table(table, retention_hours=0)

    assert list_objects(tmp_path / "files") == read_uris(table)


def test_vacuum_without_the_mount_forgets_no_deletion(run_job, tmp_path):
    table, root = tmp_path / "table", tmp_path / "files"
    run_job("ab")
    hr.delete_inputs(table, ["a"])
    Path(root).rename(tmp_path / "volume")

    with pytest.raises(StoreAccessError, match="same shared mount"):
        vacuum_table(table, retention_hours=0)

    (tmp_path / "volume").rename(root)
    vacuum_table(table, retention_hours=0)
    assert list_objects(root) == read_uris(table)


def test_derived_table_erases_the_objects_of_an_input_that_its_source_has_lost(cluster, tmp_path):
    source, table, root = tmp_path / "source", tmp_path / "table", tmp_path / "files"
    items = hr.from_items([{"input_id": input_id} for input_id in "ab"])
    cluster.client.submit(items.flat_map(generate_images).write_delta(source)).wait()
    rows = hr.read_results(source, columns=["image"])
    pipeline = rows.store_files("image", root, ".jpg").write_delta(table)
    cluster.client.submit(pipeline).wait()
    hr.delete_inputs(source, ["a"])
    cluster.client.submit(pipeline).wait()

    vacuum_table(table, retention_hours=0)

    assert len(read_uris(table)) == 2
    assert list_objects(root) == read_uris(table)


@pytest.mark.parametrize("old_directory", ["", f"/{'1' * 32}/{'2' * 32}/3"])
@pytest.mark.parametrize("convert", [str, str.encode, lambda uri: uri.removeprefix("s3://files/")])
def test_replay_compares_stored_files_by_content_alone(old_directory, convert):
    def build_outputs(directory, digit):
        value = convert(f"s3://files{directory}/{digit * 64}.jpg")
        rows = pa.table({"row_index": [0], "image": [value]})
        return {"input": Output(1, rows)}

    old, new_directory = build_outputs(old_directory, "a"), f"/{'4' * 32}/{'2' * 32}"

    assert not compare_outputs(old, build_outputs(new_directory, "a"))
    assert compare_outputs(old, build_outputs(new_directory, "b"))
