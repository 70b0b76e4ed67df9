"""Which rows a poll appends, on real manifests and a real table."""

import threading
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from pyroaring import BitMap

import headrace as hr
from headrace.coordinator.commands import Commit, PollSource
from headrace.coordinator.runtime import error_retries, source_poller
from headrace.coordinator.runtime.run_storage import RunStorage
from headrace.errors import FencedError, ManifestError
from headrace.protocol.messages.outcome import Bundle, ErrorEntry, pack_input_ids
from headrace.sources import appended_files
from headrace.sources.manifest import open_manifest
from headrace.storage.backends import local


class WatchedTable:
    def __init__(self, source, directory, *, watch_s=1, job_id="job", **options):
        self.spec = source.write_delta(directory / "table").build_job_spec(watch_s=watch_s)
        self.storage = RunStorage(job_id, self.spec, threading.Event(), **options)
        self.table = self.storage.open_table(0)
        snapshot = self.table.load_snapshot()
        self.table.commit_progress()
        if self.storage.poller:
            self.storage.poller.save_inputs([snapshot])
        self.live = BitMap(range(self.table.manifest.input_count)) - snapshot.outputs

    def poll(self):
        """Return the appended ids."""
        poller = self.storage.poller
        with closing((poll := poller.list_source(PollSource("job", self.live.copy(), 0))).listing):
            poller.compare_table(poll, self.storage.tables, 0)
            poller.append_inputs(poll)
        self.result = poll.result
        if not poll.appended_duplicates:
            return []
        extension = self.table.add_polled_inputs(poll.start, poll.appended_duplicates[0])
        self.live |= (positions := extension.list_positions())
        self.extension = extension
        return self.read_ids(positions)

    def settle(self):
        assert self.poll() == []
        return self.poll()

    def read_ids(self, positions):
        return [record.input_id for record in self.table.manifest.read_inputs(positions)]

    def commit_inputs(self, positions=None):
        positions = self.live if positions is None else positions
        self.live = self.live - positions
        packed_ids = pack_input_ids(self.read_ids(positions))
        bundle = Bundle(
            bundle_id="b", positions=positions, packed_input_ids=packed_ids, files=[], schema=None
        )
        self.table.commit_outcomes(Commit("job", [bundle], []))

    def commit_errors(self):
        fields = {"uri": "clip", "stage": "", "error_type": "E", "message": "", "traceback": ""}
        entries = [
            ErrorEntry(position=position, input_id=input_id, attempt_count=1, **fields)
            for position, input_id in zip(self.live, self.read_ids(self.live), strict=True)
        ]
        self.live = BitMap()
        self.table.commit_outcomes(Commit("job", [], entries))


@pytest.fixture
def write_rows(tmp_path):
    return lambda *lines: (tmp_path / "inputs.csv").write_text("\n".join(["id,uri", *lines]))


@pytest.fixture
def watch(tmp_path):
    tables = []

    def open_table(path="inputs.csv", is_recovered=False, **options):
        source = hr.read_manifest(tmp_path / path, id_column="id", **options)
        tables.append(WatchedTable(source, tmp_path, is_recovered=is_recovered))
        return tables[-1]

    yield open_table
    for table in tables:
        table.storage.close()


def test_row_of_a_half_written_manifest_is_not_appended(watch, write_rows):
    table = watch()
    write_rows("a,clip", "b,cl")
    assert table.poll() == []

    write_rows("a,clip", "b,clip")

    assert [table.poll() for _ in range(4)] == [["a"], ["b"], [], []]


def test_changed_row_is_appended_only_once_its_id_is_not_live(watch, write_rows):
    write_rows("a,old", "b,old")
    table = watch()
    write_rows("b,old", "a,new")

    assert (table.settle(), table.result.superseded) == ([], BitMap([0]))
    table.commit_inputs()

    assert (table.poll(), table.result.outdated) == (["a"], BitMap([0]))


def test_row_that_changes_back_replaces_the_middle_version(watch, write_rows):
    write_rows("a,old")
    (table := watch()).commit_inputs()
    write_rows("a,new")
    assert table.settle() == ["a"]

    write_rows("a,old")
    assert (table.settle(), table.result.superseded) == ([], BitMap([1]))
    table.commit_inputs()

    assert table.settle() == ["a"]


def test_live_input_keeps_its_key_against_a_lower_id(watch, write_rows):
    write_rows("m,clip")
    table = watch(unique_by=["uri"])
    write_rows("m,clip", "a,clip", "z,other")

    assert table.settle() == ["z"]
    table.commit_inputs()
    assert table.settle() == []


def test_rows_of_a_damaged_manifest_return_without_running_again(watch, write_rows):
    write_rows("a,clip")
    (table := watch()).commit_inputs()
    write_rows("a,clip", "a,other")
    assert table.settle() == [] and "inputs.csv" in table.result.notice

    write_rows("a,clip", "b,clip", "b,clip")

    assert (table.settle(), table.result.notice) == (["b"], "")


def test_retryable_entry_of_the_job_itself_is_retried_once_it_is_due(
    watch, write_rows, monkeypatch
):
    def commit_entries():
        fields = {"uri": "clip", "stage": "", "error_type": "E", "message": "", "traceback": ""}
        entries = [
            ErrorEntry(position=i, input_id=key, attempt_count=1, is_retryable=key == "a", **fields)
            for i, key in zip(table.live, table.read_ids(table.live), strict=True)
        ]
        table.live = BitMap()
        return table.table.commit_outcomes(Commit("job", [], entries))

    write_rows("a,clip", "b,clip")
    table = watch()
    commit_entries()
    assert table.settle() == []
    monkeypatch.setattr(error_retries, "RETRY_DELAY_S", 0)
    monkeypatch.setattr(source_poller, "COMPARISON_INTERVAL_S", 1e-9)

    for retry_count in range(1, error_retries.MAX_RETRY_COUNT + 1):
        assert (table.settle(), table.extension.due_errors) == (["a"], table.live)
        assert [entry.retry_count for entry in commit_entries()] == [retry_count]
    assert table.settle() == []


def test_invalid_manifest_fails_only_a_job_that_has_not_run(watch, write_rows):
    write_rows("a,clip", "a,other")

    with pytest.raises(ManifestError):
        watch()
    assert not watch(is_recovered=True).live


def test_idle_job_notices_a_later_writer(watch, tmp_path):
    table = watch()
    with closing(RunStorage("later", table.spec, threading.Event())) as storage:
        storage.open_table(0)

    with pytest.raises(FencedError):
        table.poll()


@pytest.mark.parametrize("limit", ["positions", "fragments"])
def test_full_run_asks_for_a_new_one(watch, write_rows, monkeypatch, limit):
    monkeypatch.setattr(
        source_poller, "MAX_APPENDED_FRAGMENT_COUNT", 0 if limit == "fragments" else 9
    )
    table = watch()
    table.table.manifest.position_limit = 1 if limit == "positions" else 9
    write_rows("a,clip", "b,clip")

    assert table.settle() == [] and table.result.must_reopen


@pytest.mark.parametrize("columns", [None, ["label", "day"]])
@pytest.mark.parametrize("suffix", ["parquet", "jsonl", "csv"])
def test_appended_rows_equal_those_of_an_ordinary_job(watch, tmp_path, suffix, columns):
    table = watch("manifests", columns=columns)
    for day in ("1", "2"):
        (path := tmp_path / f"manifests/day={day}/part.{suffix}").parent.mkdir(parents=True)
        if suffix == "parquet":
            values = {"id": [day], "uri": ["clip"], "label": pa.array(["x"]).dictionary_encode()}
            values |= {"time": pa.array([1], pa.timestamp("s")), "sizes": [[{"width": 1.5}]]}
            pq.write_table(pa.table(values), path)
        elif suffix == "jsonl":
            path.write_text(f'{{"id": {day}, "uri": "clip", "label": [1], "size": 2}}')
        else:
            path.write_text(f"ID,URI,label,size\n\n{day},clip,,2")

    assert table.settle() == ["1", "2"]

    with closing(open_manifest(table.spec.source, tmp_path / "scratch")) as expected:
        assert table.table.manifest.read_inputs(table.live) == expected.read_inputs(table.live)


def test_invalid_value_is_a_notice_until_it_is_corrected(watch, tmp_path):
    def write_manifest(title):
        values = {"id": ["a"], "uri": ["clip"], "title": pa.array([title]).view(pa.string())}
        pq.write_table(pa.table(values), tmp_path / "inputs.parquet")

    table = watch("inputs.parquet")
    write_manifest(b"\xff")
    table.poll()
    for _ in range(2):
        assert table.poll() == [] and "inputs.parquet" in table.result.notice
    table = watch("inputs.parquet", is_recovered=True)
    assert not table.live

    write_manifest(b"valid")

    assert table.settle() == ["a"]


@pytest.mark.parametrize(
    ("name", "header", "line"),
    [
        ("inputs.csv", "id,uri\n", "{},clip\n"),
        ("inputs.jsonl", "", '{{"id": {}, "uri": "clip"}}\n'),
        ("inputs.txt", "id\turi\n", "{}\tclip\n"),
    ],
)
def test_manifest_that_grows_during_every_read_is_read(
    watch, tmp_path, monkeypatch, name, header, line
):
    lines = (line.format(index) for index in range(100))
    (path := tmp_path / name).write_text(header + next(lines))
    read_range = local.LocalVersion.read_range

    def append_and_read(*arguments):
        if arguments[0].uri == str(path):
            with path.open("a") as file:
                file.write(next(lines))
        return read_range(*arguments)

    monkeypatch.setattr(local.LocalVersion, "read_range", append_and_read)
    table = watch(name)

    assert table.read_ids(table.live) == ["0", "1"]
    assert [table.poll() for _ in range(3)] == [[], ["2"], ["3"]]


@pytest.mark.parametrize("last_line", [b"c", b'c,"cl', "c,é".encode()[:-1]])
def test_incomplete_last_line_delays_no_other_row(watch, write_rows, tmp_path, last_line):
    write_rows("a,clip")
    table = watch("*.csv")
    (tmp_path / "more.csv").write_bytes(b"id,uri\nb,clip\n" + last_line)

    assert table.read_ids(table.live) == ["a"] and table.settle() == ["b"]
    assert table.result.notice == f"the last line of {tmp_path}/more.csv is incomplete"


def test_manifest_that_is_rewritten_during_its_copy_is_not_read(watch, write_rows, monkeypatch):
    table, iterate_chunks = watch(), appended_files._iterate_chunks
    uris = (f"clip-{index}" for index in range(10))

    def rewrite_and_iterate(file, stop):
        write_rows(f"a,{next(uris)}", "b")
        return iterate_chunks(file, stop)

    monkeypatch.setattr(appended_files, "_iterate_chunks", rewrite_and_iterate)
    write_rows("a,clip-x", "b")

    assert table.poll() == [] and "changed while it was being read" in table.result.notice


@pytest.mark.parametrize("commits_first", [False, True])
def test_only_a_foreign_change_of_the_error_entries_reopens_the_run(
    watch, write_rows, tmp_path, commits_first
):
    write_rows("a,clip", "b,clip", "c,clip")
    (table := watch()).commit_errors()
    for uri, commit in [("new", table.commit_errors), ("newer", table.commit_inputs)]:
        write_rows("a,clip", "b,clip", f"c,{uri}")
        assert table.settle() == ["c"]
        commit()
        assert table.poll() == [] and not table.result.must_reopen
    write_rows("a,clip", "b,clip", "d,clip")
    assert table.settle() == ["d"]

    DeltaTable(tmp_path / "table" / "_errors").delete("input_id = 'a'")
    if commits_first:
        table.commit_errors()

    assert table.poll() == [] and table.result.must_reopen
    table = watch(is_recovered=True)
    assert table.poll() == [] and not table.result.must_reopen
