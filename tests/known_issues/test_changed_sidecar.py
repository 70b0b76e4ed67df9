"""A sidecar that changes between the attempts of an input with stored parts."""

import time
from contextlib import suppress

import pytest

import headrace as hr
from headrace.protocol.messages.observation import MAX_INPUT_FILE_COUNT
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import list_parts
from tests.support.exports import read_table
from tests.support.node_processes import TIMEOUT_S, NodeProcesses, wait_until


@pytest.mark.slow
@pytest.mark.xfail(
    strict=False, raises=(AssertionError, TimeoutError), reason="a table records 64 sidecars"
)
def test_stored_parts_have_one_version_of_a_sidecar_that_is_not_recorded(tmp_path):
    def split_rows(row):
        for index in range(row["count"]):
            yield {**row, "index": index}

    def read_label(row):
        yield {"text": (tmp_path / f"{row['input_id']}.txt").read_text()}

    def delay_row(row):
        time.sleep(0.02 if row["text"] == "old" else 0)
        return row

    def submit_job(items):
        rows = hr.from_items(items).flat_map(read_label, split=split_rows)
        rows = rows.map(delay_row, max_concurrency=1)
        return nodes.client.submit(rows.write_delta(tmp_path / "table"))

    items = [{"input_id": f"clip{i:03}", "count": 1} for i in range(MAX_INPUT_FILE_COUNT + 8)]
    items.append({"input_id": "recording", "count": 4000})
    for item in items:
        (tmp_path / f"{item['input_id']}.txt").write_text("old")
    with NodeProcesses(tmp_path) as nodes:
        nodes.start_coordinator()
        worker = nodes.start_worker()
        submit_job(items[:-1]).wait(TIMEOUT_S)
        job, store = submit_job(items), TableStore(str(tmp_path / "table"))
        wait_until(lambda: any(item.is_complete for item in list_parts(store)))

        time.sleep(2)  # For the part's report.
        worker.kill()
        worker.wait()
        (tmp_path / "recording.txt").write_text("new")
        nodes.start_worker()
        with suppress(hr.JobFailedError):
            job.wait(TIMEOUT_S)

    rows = read_table(str(tmp_path / "table"))
    assert len({row["text"] for row in rows if row["input_id"] == "recording"}) <= 1
