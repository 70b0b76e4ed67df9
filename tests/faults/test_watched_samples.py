"""The rows with which a watching job checks its workers, while its table and its source change."""

import os

import pytest

import headrace as hr
from headrace.table.maintenance.compaction import compact_table
from headrace.table.maintenance.vacuum import vacuum_table
from tests.support import watching
from tests.support.node_processes import NodeProcesses, wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def nodes(tmp_path):
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        yield nodes


class Inbox:
    def __init__(self, directory):
        self.path, self.table = directory / "inbox", str(directory / "table")
        self.path.mkdir()

    def submit_job(self, nodes):
        def read_word(row):
            name = "SUFFIX"  # The fingerprint does not cover a variable whose name is computed.
            return {"word": bytes(row["data"]).decode() + os.environ.get(f"TEST_{name}", "")}

        pipeline = hr.read_files(self.path).fetch().map(read_word).write_delta(self.table)
        return nodes.client.submit(pipeline, watch_s=0.2)

    def write_files(self, **texts):
        for name, text in texts.items():
            (self.path.parent / "partial").write_text(text)
            (self.path.parent / "partial").replace(self.path / name)


def test_workers_are_checked_after_the_recent_files_were_compacted_and_deleted(nodes, tmp_path):
    inbox, worker = Inbox(tmp_path), nodes.start_worker()
    job, texts = inbox.submit_job(nodes), {}
    for name in "ab":
        texts[name] = "old"
        inbox.write_files(**{name: "old"})
        watching.wait_for_texts(job, inbox.table, texts)
    worker.terminate()
    worker.wait()
    compact_table(inbox.table)
    assert vacuum_table(inbox.table, retention_hours=0)
    inbox.write_files(c="new")

    nodes.start_worker(TEST_SUFFIX="!")
    watching.wait_for_message(job, "computes other rows")
    nodes.start_worker()

    watching.wait_for_texts(job, inbox.table, texts | {"c": "new"})


def test_stored_input_that_returns_with_new_content_is_not_replayed(nodes, tmp_path):
    inbox, worker = Inbox(tmp_path), nodes.start_worker()
    inbox.write_files(a="old")
    job = inbox.submit_job(nodes)
    watching.wait_for_texts(job, inbox.table, {"a": "old"})
    job.cancel()
    wait_until(lambda: job.get_status().has_ended)
    worker.terminate()
    worker.wait()
    (inbox.path / "a").unlink()
    job = inbox.submit_job(nodes)
    watching.wait_until(job, lambda: job.get_status().state == "running")

    inbox.write_files(a="newer")
    nodes.start_worker()

    watching.wait_for_texts(job, inbox.table, {"a": "newer"})
