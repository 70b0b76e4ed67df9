"""A new run of a watching job has the unfinished inputs that have left the source."""

import datetime
import threading
from contextlib import closing

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from pyroaring import BitMap

import headrace as hr
from headrace.coordinator.commands import JobRecord
from headrace.coordinator.runtime import found_inputs
from headrace.coordinator.runtime.fenced_state import FencedState
from headrace.coordinator.runtime.input_store import InputStore
from headrace.coordinator.runtime.job_store import JobStore
from headrace.coordinator.runtime.run_storage import RunStorage
from headrace.protocol.messages.status import JobStatus
from headrace.storage.failures import StoreFullError
from tests.coordinator.test_source_poller import WatchedTable


class RestartedJob:
    """Each run has a new coordinator if there is a `state_uri`."""

    def __init__(self, directory, state_uri):
        self.directory, self.state_uri = directory, state_uri
        self.source = hr.read_manifest(directory / "inputs.csv", id_column="id")
        self.table, self.store = None, InputStore()

    def write_rows(self, *lines):
        (self.directory / "inputs.csv").write_text("\n".join(["id,uri", *lines]))

    def open_run(self):
        """Return the unfinished ids."""
        if self.table:
            self.table.storage.close()
        if self.state_uri:
            self.jobs = JobStore(FencedState(self.state_uri))
            self.jobs.state.take_over()
            self.store = self.jobs.open_input_store(0)
        options = {"is_recovered": self.table is not None, "input_store": self.store}
        self.table = WatchedTable(self.source, self.directory, **options)
        return sorted(self.table.read_ids(self.table.live))

    def read_rows(self):
        records = self.table.table.manifest.read_inputs(self.table.live)
        versions = self.table.table.read_versions(self.table.live)
        return {r.input_id: (r.uri, r.row, v) for r, v in zip(records, versions, strict=True)}


@pytest.fixture(params=[True, False], ids=["state", "memory"])
def job(tmp_path, request):
    job = RestartedJob(tmp_path, request.param and str(tmp_path / "state"))
    yield job
    job.table.storage.close()


def test_unfinished_inputs_outlast_several_runs(job, monkeypatch):
    monkeypatch.setattr(found_inputs, "MAX_SEGMENT_ROW_COUNT", 2)
    job.write_rows("a,clip", "b,clip", "c,clip")
    job.open_run()
    for name in "defg":
        job.write_rows(f"{name},clip")
        assert job.table.settle() == [name]
    job.table.commit_inputs(BitMap([1, 4]))
    rows = job.read_rows()

    for _ in range(2):
        assert job.open_run() == list("acdfg")
        assert job.read_rows() == rows


def test_initial_inputs_are_saved_before_the_first_poll(job):
    job.write_rows("a,clip")
    job.open_run()
    (job.directory / "inputs.csv").unlink()

    assert job.open_run() == ["a"]


def test_listed_version_replaces_the_saved_one(job):
    job.write_rows("a,old")
    job.open_run()
    job.write_rows("a,new")

    assert job.open_run() == ["a"]
    assert job.read_rows()["a"][0].endswith("new")


def test_superseded_version_is_not_restored(job):
    job.write_rows("a,old")
    job.open_run()
    job.table.commit_inputs()
    job.write_rows("a,new")
    assert job.table.settle() == ["a"]
    job.write_rows("a,old")
    job.table.poll()
    job.write_rows()

    assert job.open_run() == []


def test_no_later_version_runs_while_an_earlier_one_cannot_be_removed(job, monkeypatch):
    def refuse_write(*_):
        raise StoreFullError("no space left")

    job.write_rows("a,old")
    job.open_run()
    job.table.commit_inputs()
    job.write_rows("a,new")
    with monkeypatch.context() as patch:
        patch.setattr(job.store, "replace_values", refuse_write)
        assert job.table.settle() == [] and "no space left" in job.table.result.notice

    assert job.table.settle() == ["a"]


def test_file_that_was_deleted_just_before_its_commit_keeps_its_output(job):
    (inbox := job.directory / "inbox").mkdir()
    job.source = hr.read_files(str(inbox))
    for name in "ab":
        (inbox / name).write_text(name)
    job.open_run()
    for name in "ab":
        (inbox / name).unlink()
    job.table.commit_inputs(BitMap([0]))

    assert job.open_run() == [str(inbox / "b")]


def test_partition_values_keep_their_types(job):
    days = [datetime.date(2020, 1, day) for day in (1, 2)]
    uri = str(job.directory / "source")
    write_deltalake(uri, pa.table({"uri": ["/a", "/b"], "day": days}), partition_by=["day"])
    job.source = hr.read_delta(uri)
    job.open_run()
    rows = job.read_rows()
    DeltaTable(uri).delete("uri = '/a'")

    assert job.open_run() == ["/a", "/b"]
    assert job.read_rows() == rows


def test_each_table_keeps_its_versions_of_local_files(tmp_path):
    def read_versions(names, store, *, is_recovered=False):
        source = hr.read_files(str(path.parent))
        spec = hr.combine(*(source.write_delta(tmp_path / name) for name in names))
        options = {"is_recovered": is_recovered, "input_store": store}
        storage = RunStorage("job", spec.build_job_spec(watch_s=1), threading.Event(), **options)
        with closing(storage):
            tables = list(map(storage.open_table, range(len(names))))
            storage.poller.save_inputs([table.load_snapshot() for table in tables])
            return [table.read_versions(BitMap([0])) for table in tables]

    (path := tmp_path / "inbox/a").parent.mkdir()
    path.write_text("old")
    read_versions(["left", "other"], InputStore())
    path.write_text("changed")
    versions = read_versions(["left", "right"], store := InputStore())
    path.unlink()

    assert versions[0] != versions[1]
    assert read_versions(["left", "right"], store, is_recovered=True) == versions


def test_state_has_few_segments_and_none_after_the_job(tmp_path):
    job = RestartedJob(tmp_path, str(tmp_path / "state"))
    job.open_run()
    with closing(job.table.storage):
        for index in range(31):
            job.write_rows(f"{index},clip")
            job.table.settle()
    assert len(list((tmp_path / "state/jobs").iterdir())) == 6

    status = JobStatus(job_id="job", table_uri="/table", state="cancelled")
    job.jobs.save_record(JobRecord(0, "job", None, status))

    assert len(list((tmp_path / "state/jobs").iterdir())) == 1


def test_stopped_run_does_not_overwrite_the_values_of_the_next():
    store, stop = InputStore(), threading.Event()
    store.replace_values({"": b"next"}, set(), stop)
    stop.set()

    store.replace_values({"": b"stopped"}, set(), stop)

    assert store.read_value("") == b"next"
