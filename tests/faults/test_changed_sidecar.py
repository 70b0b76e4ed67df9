"""A sidecar that changes between the attempts of an input with stored parts."""

import functools
import time

import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_INPUT_FILE_COUNT
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import list_parts
from tests.support.exports import read_table
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until

ROW_COUNT = 4000


@pytest.mark.slow
@pytest.mark.parametrize("has_remote_reader", [False, True])
@pytest.mark.parametrize("other_file_count", [0, 200])
def test_stored_parts_have_one_version_of_a_sidecar_that_is_not_recorded(
    tmp_path, has_remote_reader, other_file_count
):
    def split_rows(row):
        for index in range(row["count"]):
            yield {**row, "index": index}

    def pass_row(row):
        yield row

    @functools.cache
    def read_other_files():
        for index in range(other_file_count):
            (tmp_path / f"recording-{index}.txt").read_text()

    def read_label(row):
        if row["input_id"] == "recording":
            read_other_files()
        return {"text": (tmp_path / f"{row['input_id']}.txt").read_text(), "index": row["index"]}

    def delay_row(row):
        # The first attempt never ends, and its parts form at least two objects.
        time.sleep(0.02 if row["text"] == "old" else 0)
        while row["text"] == "old" and row["index"] in (ROW_COUNT // 2, ROW_COUNT - 1):
            time.sleep(0.1)
        return row

    def submit_job(items):
        rows = hr.from_items(items).flat_map(pass_row, split=split_rows).map(read_label)
        return nodes.client.submit(rows.map(delay_row).write_delta(tmp_path / "table"))

    def start_workers():
        if not has_remote_reader:
            return [nodes.start_worker()]
        stage_lists = ("pass_row,write", "read_label,delay_row")
        return [nodes.start_worker(f"--stages={names}") for names in stage_lists]

    def is_worker_excluded():
        return "worker_excluded" in job.get_status().event_counts

    def count_parts():
        return sum(item.is_complete for item in list_parts(TableStore(str(tmp_path / "table"))))

    items = [{"input_id": f"clip{i:03}", "count": 1} for i in range(MAX_INPUT_FILE_COUNT + 8)]
    items.append({"input_id": "recording", "count": ROW_COUNT})
    for item in items:
        (tmp_path / f"{item['input_id']}.txt").write_text("old")
    for index in range(other_file_count):
        (tmp_path / f"recording-{index}.txt").write_text("other")
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        workers = start_workers()
        submit_job(items[:-1]).wait(TIMEOUT_S)
        job = submit_job(items)
        wait_until(lambda: count_parts() >= 2)

        for worker in reversed(workers):
            worker.kill()
            worker.wait()
        (tmp_path / "recording.txt").write_text("new")
        start_workers()
        wait_until(lambda: job.get_status().has_ended or is_worker_excluded())
        assert not is_worker_excluded()

    rows = read_table(str(tmp_path / "table"))
    assert [row["text"] for row in rows if row["input_id"] == "recording"] == ["new"] * ROW_COUNT
