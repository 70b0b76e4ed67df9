"""Workers whose model differs in a way that only a comparison of rows can show."""

import os
import random
import time
import uuid
from collections import Counter

import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import compute_input_key, list_parts
from tests.support import watching
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until
from tests.support.split_stages import count_up, split_range
from tests.support.table_jobs import read_columns

pytestmark = pytest.mark.slow


@pytest.fixture
def nodes(tmp_path):
    with NodeProcesses(tmp_path) as nodes:
        yield nodes


def read_variable(name):
    """The fingerprint does not cover a variable whose name is computed."""
    return os.environ.get(f"TEST_{name}", "0")


def test_excluded_worker_commits_no_row_after_all_inputs_have_changed(nodes, tmp_path):
    (inbox := tmp_path / "inbox").mkdir()
    table, names = str(tmp_path / "table"), [str(index) for index in range(24)]

    def write_inputs(text):
        for name in names:
            (tmp_path / "partial").write_text(text)
            (tmp_path / "partial").replace(inbox / name)

    def label_input(row):
        text = bytes(row["data"]).decode()
        time.sleep(0.5 * (text == "new"))
        return {"word": f"{text} {read_variable('MODEL')}"}

    write_inputs("old")
    nodes.start_coordinator()
    nodes.start_worker(TEST_MODEL="right")
    pipeline = hr.read_files(inbox).fetch().map(label_input).write_delta(table)
    job = nodes.client.submit(pipeline, watch_s=0.2)
    watching.wait_for_texts(job, table, dict.fromkeys(names, "old right"))
    nodes.start_worker(TEST_MODEL="wrong")
    watching.wait_until(job, lambda: "worker_excluded" in job.get_status().event_counts)

    write_inputs("new")
    watching.wait_until(job, lambda: "old right" not in watching.read_texts(table).values())

    assert watching.read_texts(table) == dict.fromkeys(names, "new right")


def test_reprocessed_input_uses_no_stored_part_of_the_replaced_model(nodes, tmp_path):
    table = str(tmp_path / "table")

    def label_row(_):
        time.sleep(float(read_variable("DELAY_S")))
        return {"model": read_variable("MODEL")}

    def submit_job(row_counts):
        items = [{"input_id": str(count), "start": 0, "stop": count} for count in row_counts]
        rows = hr.from_items(items).flat_map(count_up, split=split_range)
        rows = rows.map(label_row, resources={"model": 1})
        return nodes.client.submit(rows.write_delta(table, on_change="reprocess"))

    processes = [
        nodes.start_worker("--resource=model=1", TEST_MODEL="old", TEST_DELAY_S="0.02"),
        nodes.start_coordinator("--state=state"),
    ]
    submit_job([2, 3]).wait(TIMEOUT_S)
    job = submit_job([2, 3, 6000])
    wait_until(lambda: len(list_parts(TableStore(table))) > 1)
    for process in processes:
        process.kill()
        process.wait()

    nodes.start_coordinator("--state=state")
    nodes.start_worker("--resource=model=1", TEST_MODEL="new")
    job.wait(TIMEOUT_S)

    assert Counter(read_columns(table, ["model"])) == {("new",): 6005}


def test_replay_that_a_changed_worker_resumes_refuses_its_later_rows(nodes, tmp_path):
    table = str(tmp_path / "table")

    def label_row(row):
        """The check of a worker compares only the first rows, which no model changes."""
        time.sleep(float(read_variable("DELAY_S")) * (row["index"] >= 100))
        return {"model": read_variable("MODEL") if row["index"] >= 100 else "old"}

    def submit_job(row_counts):
        items = [{"input_id": str(count), "start": 0, "stop": count} for count in row_counts]
        rows = hr.from_items(items).flat_map(count_up, split=split_range)
        return nodes.client.submit(rows.map(label_row, resources={"model": 1}).write_delta(table))

    def list_replayed_parts():
        parts = (item.part for item in list_parts(TableStore(table)))
        return [part for part in parts if part.input_key == compute_input_key("3000")]

    nodes.start_coordinator()
    worker = nodes.start_worker("--resource=model=1", TEST_MODEL="old")
    submit_job([3000]).wait(TIMEOUT_S)
    worker.terminate()
    worker.wait()
    worker = nodes.start_worker("--resource=model=1", TEST_MODEL="old", TEST_DELAY_S="0.02")
    job = submit_job([3000, 2900])
    wait_until(lambda: len(list_replayed_parts()) > 2)

    worker.kill()
    nodes.start_worker("--resource=model=1", TEST_MODEL="new")
    wait_until(lambda: job.get_status().has_ended)

    assert Counter(read_columns(table, ["model"])) == {("old",): 3000}


def submit_range_job(nodes, table, stage, row_counts):
    items = [{"input_id": str(count), "start": 0, "stop": count} for count in row_counts]
    rows = hr.from_items(items).flat_map(count_up, split=split_range)
    return nodes.client.submit(rows.flat_map(stage, resources={"model": 1}).write_delta(table))


def start_slow_replay(nodes, table, stage, model):
    """Return a second job, and its worker. The table has an input of 1000 rows of "old"."""
    nodes.start_coordinator()
    worker = nodes.start_worker("--resource=model=1", TEST_MODEL="old")
    submit_range_job(nodes, table, stage, [1000]).wait(TIMEOUT_S)
    worker.terminate()
    worker.wait()
    worker = nodes.start_worker("--resource=model=1", TEST_MODEL=model, TEST_DELAY_S="0.02")
    return submit_range_job(nodes, table, stage, [1000, 300]), worker


def count_replayed_units(table):
    """Return the stored units by digest. Each repetition of the replay has its own digest."""
    counts = Counter()
    for part in (item.part for item in list_parts(TableStore(table))):
        if part.input_key == compute_input_key("1000"):
            counts[part.digest] += part.stop - part.start
    return counts


def run_alternating_workers(nodes, table, label_row):
    """A second job runs on a worker with the model "new", then on "old", and on "new" again."""
    job, worker = start_slow_replay(nodes, table, label_row, model="new")
    wait_until(lambda: len(count_replayed_units(table)) > 1 or job.get_status().has_ended)
    worker.kill()
    worker.wait()
    unit_count = count_replayed_units(table).total()
    worker = nodes.start_worker("--resource=model=1", TEST_MODEL="old", TEST_DELAY_S="0.02")
    wait_until(
        lambda: count_replayed_units(table).total() > unit_count or job.get_status().has_ended
    )
    worker.kill()
    nodes.start_worker("--resource=model=1", TEST_MODEL="new")
    wait_until(lambda: job.get_status().has_ended)


def test_difference_between_alternating_workers_is_no_random_column(nodes, tmp_path):
    table = str(tmp_path / "table")

    def label_row(row):
        time.sleep(float(read_variable("DELAY_S")) * (row["index"] >= 100))
        yield {"model": read_variable("MODEL") if row["index"] >= 100 else "old"}

    run_alternating_workers(nodes, table, label_row)

    assert set(read_columns(table, ["model"])) == {("old",)}


def test_row_count_of_alternating_workers_is_not_random(nodes, tmp_path):
    table = str(tmp_path / "table")

    def label_row(row):
        time.sleep(float(read_variable("DELAY_S")))
        if row["index"] < 200 or read_variable("MODEL") == "old":
            yield {"request": uuid.uuid4().hex}

    run_alternating_workers(nodes, table, label_row)

    assert set(read_columns(table, ["input_id"])) == {("1000",)}


@pytest.mark.parametrize("has_random_row_count", [False, True])
def test_resumed_replay_ignores_random_fields(nodes, tmp_path, has_random_row_count):
    table = str(tmp_path / "table")

    def label_row(_):
        time.sleep(float(read_variable("DELAY_S")))
        # Rare large counts make two equal totals improbable.
        is_repeated = has_random_row_count and random.SystemRandom().random() < 0.02
        for _ in range(1 + is_repeated * random.SystemRandom().randrange(10_000)):
            yield {"request": uuid.uuid4().hex, "executor": os.getpid()}

    job, worker = start_slow_replay(nodes, table, label_row, model="old")
    wait_until(lambda: count_replayed_units(table) or job.get_status().has_ended)
    worker.kill()
    nodes.start_worker("--resource=model=1")

    status = job.wait(TIMEOUT_S)
    assert (status.committed_count, status.message) == (1, "")
