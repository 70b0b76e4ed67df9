"""The stored inputs, which a job replays if its manifest lists only new ones."""

from contextlib import closing

import pytest

import headrace as hr
from headrace.table.commit.ownership import Draft, OwnedTable
from headrace.table.commit.preparation import PreparedTable
from headrace.table.commit.records import Change
from headrace.table.maintenance.vacuum import vacuum_table
from headrace.table.replay.stored_inputs import read_stored_inputs, stage_stored_inputs
from tests.support.service_value import ServiceValue
from tests.support.shards import build_shard


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="768MiB", cpus=2) as cluster:
        yield cluster


@pytest.fixture
def table_path(tmp_path):
    return tmp_path / "table"


@pytest.fixture
def model(tmp_path):
    model = ServiceValue(tmp_path / "model")
    model.write_text("old")
    return model


@pytest.fixture
def run_week(cluster, table_path, model):
    def run_week(rows):
        rows = rows.map(lambda _: {"label": model.read_text()})
        return cluster.client.submit(rows.write_delta(table_path)).wait(60)

    return run_week


def read_stored_text(table_path):
    return "".join(path.read_text() for path in (table_path / "_headrace").glob("*replay*"))


def test_sample_of_an_earlier_shard_is_replayed(run_week, tmp_path, model):
    for name in "abc":
        (tmp_path / f"{name}.tar").write_bytes(build_shard({"0.txt": b"text"}))
    run_week(hr.read_webdataset(tmp_path / "a.tar"))
    assert run_week(hr.read_webdataset(tmp_path / "b.tar")).message == ""
    model.write_text("new")

    with pytest.raises(hr.JobFailedError, match="column 'label'"):
        run_week(hr.read_webdataset(tmp_path / "c.tar"))


def test_sample_of_a_rewritten_shard_is_not_replayed(run_week, tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.tar").write_bytes(build_shard({"0.txt": b"text"}))
    run_week(hr.read_webdataset(tmp_path / "a.tar"))
    (tmp_path / "a.tar").write_bytes((tmp_path / "a.tar").read_bytes())

    assert "only the fingerprint" in run_week(hr.read_webdataset(tmp_path / "b.tar")).message


def test_segment_of_a_csv_manifest_is_replayed(run_week, tmp_path, model):
    def read_week(name):
        (tmp_path / f"{name}.csv").write_text(f"uri,start,end\n/{name}.mp4,12.5,\n")
        rows = hr.read_manifest(tmp_path / f"{name}.csv")
        return rows.filter(lambda row: float(row["start"]) < float(row["end"] or "inf"))

    run_week(read_week("a"))
    model.write_text("new")

    with pytest.raises(hr.JobFailedError, match="column 'label'"):
        run_week(read_week("b"))


@pytest.fixture
def mutable_path(run_week, table_path):
    """The `replay.json` of a table as an earlier release has left it."""
    run_week(hr.from_items(["private", "public"]))
    with closing(OwnedTable(PreparedTable(str(table_path)), "START JOB", "earlier")) as table:
        (table_path / table.chain.stored_inputs_path).rename(table_path / "_headrace/replay.json")
        table.chain.update_summary(stored_inputs_id=0)
        table.commit_draft("WRITE", lambda: Draft(Change(job_id="earlier")))
    return table_path / "_headrace/replay.json"


def test_inputs_that_an_earlier_release_has_stored_are_replayed(run_week, mutable_path, model):
    model.write_text("new")
    with pytest.raises(hr.JobFailedError, match="column 'label'"):
        run_week(hr.from_items(["later"]))
    model.write_text("old")

    assert run_week(hr.from_items(["later"])).message == ""
    assert not mutable_path.exists()


@pytest.mark.usefixtures("mutable_path")
def test_deletion_removes_a_row_that_an_earlier_release_has_stored(table_path):
    hr.delete_inputs(table_path, ["private"])

    text = read_stored_text(table_path)
    assert ("private" in text, "public" in text) == (False, True)


def test_deletion_leaves_no_object_with_the_stored_row(run_week, table_path):
    run_week(hr.from_items(["private", "public"]))
    run_week(hr.from_items(["later"]))

    hr.delete_inputs(table_path, ["private"])

    text = read_stored_text(table_path)
    assert ("private" in text, "public" in text) == (False, True)


def test_late_write_of_a_fenced_job_is_never_read_and_vacuum_removes_it(run_week, table_path):
    run_week(hr.from_items(["private", "public"]))
    with closing(OwnedTable(PreparedTable(str(table_path)), "START JOB", "fenced")) as table:
        stored = read_stored_inputs(table.store, table.chain)
        hr.delete_inputs(table_path, ["private"])
        stage_stored_inputs(table.chain, stored)
    assert "private" in read_stored_text(table_path)

    vacuum_table(str(table_path))

    text = read_stored_text(table_path)
    assert ("private" in text, "public" in text) == (False, True)


def test_vacuum_keeps_the_object_that_a_running_job_is_about_to_commit(run_week, table_path):
    run_week(hr.from_items(["first"]))
    with closing(OwnedTable(PreparedTable(str(table_path)), "START JOB", "running")) as table:
        stage_stored_inputs(table.chain, read_stored_inputs(table.store, table.chain))

        assert vacuum_table(str(table_path), retention_hours=0) == []
