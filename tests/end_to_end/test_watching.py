"""Jobs with `watch_s` keep their tables current until they are cancelled."""

import json
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import headrace as hr
from headrace.errors import ConfigurationError, JobFailedError
from tests.support.commands import HEADRACE_COMMAND, build_environment, write_project
from tests.support.table_jobs import read_columns, read_error_ids
from tests.support.watching import (
    TIMEOUT_S,
    Splitter,
    build_pipeline,
    read_texts,
    wait_for_message,
    wait_for_texts,
    wait_until,
)


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(memory="1GiB", cpus=1) as cluster:
        yield cluster


@pytest.fixture
def watch(cluster):
    jobs = []

    def submit_job(pipeline):
        jobs.append(cluster.client.submit(pipeline, watch_s=0.2))
        return jobs[-1]

    yield submit_job
    for job in jobs:
        job.cancel()


@pytest.fixture
def inbox(tmp_path):
    (tmp_path / "inbox").mkdir()
    return tmp_path / "inbox"


@pytest.fixture
def table(tmp_path):
    return str(tmp_path / "table")


def write_files(directory, **texts):
    for name, text in texts.items():
        (directory / ".partial").write_text(text)
        (directory / ".partial").replace(directory / name)


def test_new_and_changed_files_are_committed_by_the_same_instance(cluster, watch, inbox, table):
    class Model(Splitter):
        def __call__(self, row):
            return row | {"model": self.instance}

    # A flat_map gets a new version in a new process, so only a model that is not fused stays.
    rows = hr.read_files(inbox).fetch().flat_map(Splitter).map(Model, max_concurrency=1)
    job = watch(pipeline := rows.write_delta(table, volatile_columns=["instance", "model"]))
    wait_for_message(job, "no file matches")
    assert cluster.client.get_cluster_status().desired_workers["cpu"] == 0

    write_files(inbox, a="one two", b="three")
    wait_for_texts(job, table, {"a": "one two", "b": "three"})
    write_files(inbox, c="five six")
    wait_for_texts(job, table, {"a": "one two", "b": "three", "c": "five six"})
    assert len(set(read_columns(table, ["instance"]))) == 1
    write_files(inbox, a="four")
    wait_for_texts(job, table, {"a": "four", "b": "three", "c": "five six"})
    write_files(inbox, a="seven eight nine", b="")
    wait_for_texts(job, table, expected_texts := {"a": "seven eight nine", "c": "five six"})

    assert len(set(read_columns(table, ["model"]))) == 1
    assert job.cancel().state == "cancelled"
    assert cluster.client.submit(pipeline).wait().skipped_count == 3
    assert read_texts(table) == expected_texts


def test_output_and_error_entry_replace_each_other(watch, inbox, table):
    write_files(inbox, a="one", b="two")
    job = watch(build_pipeline(hr.read_files(inbox), table, max_error_rate=0.01))
    wait_for_texts(job, table, {"a": "one", "b": "two"})

    write_files(inbox, a="invalid")
    wait_until(job, lambda: read_error_ids(table) == [str(inbox / "a")])
    assert read_texts(table) == {"b": "two"}

    write_files(inbox, a="three")
    wait_for_texts(job, table, {"a": "three", "b": "two"})
    wait_until(job, lambda: not read_error_ids(table))


def test_invalid_first_input_gets_its_entry_once_another_succeeds(watch, inbox, table):
    write_files(inbox, a="invalid")
    job = watch(build_pipeline(hr.read_files(inbox), table))
    wait_until(job, lambda: job.get_status().open_circuits)

    write_files(inbox, b="one")

    wait_for_texts(job, table, {"b": "one"})
    wait_until(job, lambda: read_error_ids(table) == [str(inbox / "a")])


def test_corrected_row_supersedes_its_failing_attempt(watch, inbox, table):
    write_files(inbox, text="one", **{"inputs.csv": "id,uri\na,missing\n"})
    job = watch(build_pipeline(hr.read_manifest(inbox / "inputs.csv", id_column="id"), table))
    wait_until(job, lambda: job.get_status().remaining_count)

    write_files(inbox, **{"inputs.csv": "id,uri\na,text\n"})

    wait_for_texts(job, table, {"a": "one"})
    wait_until(job, lambda: not (job.get_status().remaining_count or read_error_ids(table)))


def test_missing_and_damaged_manifests_are_only_reported(watch, inbox, table):
    write_files(inbox, a="one", b="two")
    pq.write_table(pa.table({"uri": ["a"]}), path := inbox / "inputs.parquet")
    job = watch(build_pipeline(hr.read_manifest(path), table))
    wait_for_texts(job, table, {"a": "one"})

    path.write_bytes(path.read_bytes()[:-20])
    wait_for_message(job, "cannot read")
    path.unlink()
    wait_for_message(job, "no file matches")
    pq.write_table(pa.table({"uri": ["b", "a"]}), path)

    wait_for_texts(job, table, {"a": "one", "b": "two"})
    wait_until(job, lambda: job.get_status().committed_count == 2)


def test_filter_and_unique_by_select_appended_rows(watch, inbox, table):
    def append_rows(*rows):
        columns = ("id", "uri", "key", "is_kept")
        batch = pa.Table.from_pylist([dict(zip(columns, row, strict=True)) for row in rows])
        deltalake.write_deltalake(inbox / "inputs", batch, mode="append")

    write_files(inbox, text="one", invalid="invalid")
    text_uri, invalid_uri = str(inbox / "text"), str(inbox / "invalid")
    append_rows(("m", text_uri, 1, True))
    options = {"id_column": "id", "filter": pc.field("is_kept"), "unique_by": ["key"]}
    job = watch(build_pipeline(hr.read_delta(inbox / "inputs", **options), table))
    wait_for_texts(job, table, {"m": "one"})

    append_rows(
        ("a", text_uri, 1, True),
        ("b", text_uri, 2, False),
        *(("c", invalid_uri, 3, True), ("d", text_uri, 3, True), ("e", text_uri, 3, True)),
    )

    wait_for_texts(job, table, {"m": "one", "d": "one"})
    wait_for_message(job, "watching for new inputs")
    assert read_error_ids(table) == ["c"]
    assert job.cancel().committed_count == 2


def test_each_table_of_a_job_gets_what_it_lacks(cluster, watch, inbox, tmp_path):
    write_files(inbox, a="one")
    files = hr.read_files(inbox).fetch()
    tables = [str(tmp_path / name) for name in ("first", "second")]
    pipelines = [
        files.flat_map(Splitter).write_delta(uri, volatile_columns=["instance"]) for uri in tables
    ]
    cluster.client.submit(pipelines[0]).wait()
    job = watch(hr.combine(*pipelines))
    wait_for_texts(job, tables[1], {"a": "one"})

    write_files(inbox, a="two three", b="four")

    for uri in tables:
        wait_for_texts(job, uri, {"a": "two three", "b": "four"})


def test_other_jobs_run_beside_an_idle_job_unless_they_write_its_table(
    cluster, watch, inbox, table, tmp_path
):
    write_files(inbox, a="one")
    job = watch(pipeline := build_pipeline(hr.read_files(inbox), table))
    wait_for_texts(job, table, {"a": "one"})

    cluster.client.submit(build_pipeline(hr.read_files(inbox), tmp_path / "other")).wait(TIMEOUT_S)
    with pytest.raises(JobFailedError, match=f"headrace cancel {job.job_id}"):
        cluster.client.submit(pipeline).wait(TIMEOUT_S)

    write_files(inbox, a="two", b="three")
    wait_for_texts(job, table, {"a": "two", "b": "three"})


class Labeler:
    def __init__(self, path):
        with open(path) as file:
            self.word = file.read()

    def __call__(self, row):
        return {"word": self.word}


def test_changed_model_file_fails_the_job_in_a_new_executor(cluster, watch, inbox, table, tmp_path):
    write_files(tmp_path, model="old")
    write_files(inbox, a="")
    labels = hr.read_files(inbox).map(
        Labeler, fn_constructor_args=[str(tmp_path / "model")], max_concurrency=1
    )
    job = watch(labels.write_delta(table))
    wait_for_texts(job, table, {"a": "old"})

    write_files(tmp_path, model="new")
    write_files(inbox, b="")
    wait_for_texts(job, table, {"a": "old", "b": "old"})
    cluster.client.submit(hr.from_items([1]).write_delta(tmp_path / "other")).wait(TIMEOUT_S)
    write_files(inbox, c="")

    with pytest.raises(JobFailedError, match="has changed during the job"):
        job.wait(TIMEOUT_S)
    assert read_texts(table) == {"a": "old", "b": "old"}
    job = watch(labels.write_delta(table, on_change="reprocess"))
    wait_for_texts(job, table, dict.fromkeys("abc", "new"))


def test_file_that_is_replaced_before_the_first_input_is_observed(watch, inbox, table, tmp_path):
    label_path = tmp_path / "label"
    labels = hr.read_files(inbox).map(lambda _: {"word": label_path.read_text()})
    job = watch(labels.write_delta(table))
    wait_until(job, lambda: all(stage.executor_count for stage in job.get_status().stages))
    time.sleep(5)  # The status does not show the end of a construction.
    write_files(tmp_path, label="old")
    write_files(inbox, a="", b="")
    wait_for_texts(job, table, {"a": "old", "b": "old"})

    write_files(tmp_path, label="new")
    write_files(inbox, c="")

    with pytest.raises(JobFailedError, match="has changed during the job"):
        job.wait(TIMEOUT_S)
    assert read_texts(table) == {"a": "old", "b": "old"}


def test_sidecar_changes_with_its_input(watch, inbox, table):
    write_files(inbox, **{"a.clip.txt": "old", "a.clip": "", "b.clip.txt": "old", "b.clip": ""})
    source = hr.read_files(inbox / "*.clip")
    labels = source.map(lambda row: {"word": Path(row["uri"] + ".txt").read_text()})
    job = watch(labels.write_delta(table))
    wait_for_texts(job, table, {"a.clip": "old", "b.clip": "old"})

    for word in ("new", "newer", "old"):
        write_files(inbox, **{"a.clip.txt": word, "a.clip": word})
        wait_for_texts(job, table, {"a.clip": word, "b.clip": "old"})


def test_file_that_is_replaced_between_two_inputs_is_observed(watch, inbox, table, tmp_path):
    def read_label(row):
        return {"word": "none" if row["uri"].endswith("/a") else (tmp_path / "label").read_text()}

    write_files(inbox, a="")
    job = watch(hr.read_files(inbox).map(read_label).write_delta(table))
    wait_for_texts(job, table, {"a": "none"})
    write_files(tmp_path, label="old")
    write_files(inbox, b="", c="")
    wait_for_texts(job, table, {"a": "none", "b": "old", "c": "old"})

    write_files(tmp_path, label="new")
    write_files(inbox, d="")
    while not (job.get_status().has_ended or "d" in read_texts(table)):
        time.sleep(0.1)

    assert "d" not in read_texts(table)


@pytest.mark.slow
def test_sidecar_changes_with_its_input_before_a_worker_joins(cluster, inbox, table, tmp_path):
    write_files(inbox, **{"a.clip.txt": "old", "a.clip": "", "b.clip.txt": "old", "b.clip": ""})
    source = hr.read_files(inbox / "*.clip")
    labels = source.map(lambda row: {"word": Path(row["uri"] + ".txt").read_text()})
    job = cluster.client.submit(labels.write_delta(table), watch_s=15)
    try:
        wait_for_texts(job, table, {"a.clip": "old", "b.clip": "old"})

        write_files(inbox, **{"a.clip.txt": "new", "a.clip": "new"})
        cluster.client.submit(hr.from_items([1]).write_delta(tmp_path / "other")).wait(TIMEOUT_S)

        wait_for_texts(job, table, {"a.clip": "new", "b.clip": "old"})
    finally:
        job.cancel()


@pytest.mark.slow
def test_sidecar_that_changes_without_its_input_excludes_a_worker(cluster, watch, inbox, table):
    write_files(inbox, **{"a.clip.txt": "old", "a.clip": ""})
    source = hr.read_files(inbox / "*.clip")
    labels = source.map(lambda row: {"word": Path(row["uri"] + ".txt").read_text()})
    job = watch(labels.write_delta(table))
    wait_for_texts(job, table, {"a.clip": "old"})

    write_files(inbox, **{"a.clip.txt": "new"})
    cluster.client.submit(hr.from_items([1]).write_delta(f"{table}-other")).wait(TIMEOUT_S)

    wait_until(job, lambda: "worker_excluded" in job.get_status().event_counts)
    assert "a.clip.txt" in cluster.client.get_cluster_status().workers[0].fault


def build_json_pipeline(inbox, table):
    values = hr.read_files(inbox).fetch().map(lambda row: {"word": json.loads(bytes(row["data"]))})
    return values.write_delta(table)


@pytest.mark.parametrize("is_listed", [False, True])
def test_column_takes_another_type_only_if_its_inputs_can_run_again(watch, inbox, table, is_listed):
    write_files(inbox, a="[1]")
    job = watch(build_json_pipeline(inbox, table))
    wait_until(job, lambda: job.get_status().committed_count)
    # One rename, so that one listing has both inputs.
    (directory := inbox.with_name("new")).mkdir()
    write_files(directory, b='"two"', c='"three"')
    if not is_listed:
        (inbox / "a").unlink()

    directory.rename(inbox / "new")

    if is_listed:
        wait_until(job, lambda: job.get_status().committed_count == 2)
        assert read_texts(table) == {"b": "two", "c": "three"}
    else:
        with pytest.raises(JobFailedError, match="does not match the table's schema"):
            job.wait(TIMEOUT_S)
        assert read_columns(table, ["word"]) == [([1],)]


def test_first_input_of_another_type_gets_an_entry_if_the_table_has_more(watch, inbox, table):
    write_files(inbox, a='"one"', b='"two"')
    job = watch(pipeline := build_json_pipeline(inbox, table))
    wait_for_texts(job, table, {"a": "one", "b": "two"})
    job.cancel()
    for name in "ab":
        (inbox / name).unlink()
    job = watch(pipeline)

    write_files(inbox, c="[3]")

    wait_until(job, lambda: read_error_ids(table) == [str(inbox / "c")])


@pytest.mark.parametrize(
    ("source", "options", "message"),
    [
        (hr.read_files("/inbox"), {"watch_s": 0}, "positive number"),
        (hr.read_files("/inbox"), {"watch_s": float("nan")}, "positive number"),
        (hr.read_files("/inbox"), {"watch_s": "60"}, "number of seconds"),
        (hr.read_files("/inbox"), {"watch_s": 1, "limit": 5}, "limit=5"),
        (hr.from_items([1]), {"watch_s": 1}, "read_manifest, read_files or read_delta"),
        (hr.read_webdataset("/shards"), {"watch_s": 1}, "read_manifest, read_files or read_delta"),
    ],
)
def test_invalid_options_are_refused(table, source, options, message):
    with pytest.raises(ConfigurationError, match=message):
        source.write_delta(table).run(**options)


def test_interrupted_command_keeps_its_commits(tmp_path, table):
    def wait_for_values(expected_values):
        deadline_s = time.monotonic() + TIMEOUT_S
        while process.poll() is None and time.monotonic() < deadline_s:
            with suppress(Exception):  # The table or its column does not exist yet.
                if sorted(read_columns(table, ["value"])) == expected_values:
                    return
            time.sleep(0.1)
        pytest.fail(f"the table does not have {expected_values}")

    write_files(write_project(tmp_path), **{"inputs.csv": "id,uri\na,a.txt\n"})
    command = [*HEADRACE_COMMAND, "run", "pipeline.py", "--watch=0.2", "--memory=1GiB", "--cpus=1"]
    with subprocess.Popen(command, cwd=tmp_path, env=build_environment()) as process:
        try:
            wait_for_values([(1,)])
            write_files(tmp_path, **{"inputs.csv": "id,uri\na,a.txt\nc,c.txt\n"})
            wait_for_values([(1,), (3,)])
        finally:
            process.send_signal(signal.SIGINT)

    assert process.returncode == 130
    assert sorted(read_columns(table, ["value"])) == [(1,), (3,)]


def test_filter_does_not_remember_the_rows_of_an_earlier_version(watch, inbox, table):
    class Deduplicator:
        def __init__(self):
            self.uri, self.words = None, set()

        def __call__(self, row):
            if row["uri"] != self.uri:
                self.uri, self.words = row["uri"], set()
            return row["word"] not in self.words and not self.words.add(row["word"])

    def split_words(row):
        return [{"uri": row["uri"], "word": word} for word in bytes(row["data"]).decode().split()]

    (inbox / "a").write_text("one one two")
    words = hr.read_files(f"{inbox}/*").fetch().flat_map(split_words)
    job = watch(words.filter(Deduplicator, max_concurrency=1).write_delta(table))
    wait_for_texts(job, table, {"a": "one two"})

    (inbox / "a").write_text("two two three")
    wait_until(job, lambda: "three" in read_texts(table).get("a", ""))

    assert read_texts(table) == {"a": "two three"}


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the filter needs a new process")
def test_model_that_is_fused_with_a_filter_stays_loaded_for_a_changed_file(watch, inbox, table):
    class Model(Splitter):
        def __call__(self, row):
            return next(super().__call__(row))

    rows = hr.read_files(inbox).fetch().filter(lambda row: len(row["data"]) > 0).map(Model)
    job = watch(rows.write_delta(table, volatile_columns=["instance"]))
    instances = set()
    for word in ("one", "three"):
        write_files(inbox, a=word)
        wait_for_texts(job, table, {"a": word})
        instances.update(read_columns(table, ["instance"]))

    assert len(instances) == 1


def test_entry_that_another_program_deletes_is_restored(watch, inbox, table):
    def measure_text(row):
        if row["data"] == b"invalid":
            raise hr.errors.MediaError("the text is invalid")
        return {"size_bytes": len(row["data"])}

    def has_entry():
        with suppress(deltalake.exceptions.TableNotFoundError):
            return bool(read_error_ids(table))

    write_files(inbox, a="valid", b="invalid")
    job = watch(hr.read_files(inbox).fetch().map(measure_text).write_delta(table))
    wait_until(job, has_entry)

    deltalake.DeltaTable(f"{table}/_errors").delete()

    wait_until(job, has_entry)
    assert list(read_error_ids(table)) == [str(inbox / "b")]
