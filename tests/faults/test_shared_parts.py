"""A part that has queued its remaining units is stored whole, and survives a killed worker."""

import os
import time

import pytest

import headrace as hr
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import list_parts
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.fault_stages import read_clock
from tests.support.split_stages import SlowStartDecoder
from tests.support.table_jobs import read_columns

pytestmark = pytest.mark.slow

ROW_COUNT = 1000
# Each unit of `SlowStartDecoder` claims 0.2 s.
PART_ROW_COUNT = 100


def add_decoding_time(row, blocking_path):
    """Block the last row while the directory `blocking_path` exists."""
    while row["index"] == ROW_COUNT - 1 and os.path.isdir(blocking_path):
        time.sleep(0.05)
    return {**row, "decoded_s": read_clock()}


def has_first_part(table_uri):
    parts = [item.part for item in list_parts(TableStore(table_uri)) if item.is_complete]
    units = {unit for part in parts for unit in range(part.start, part.stop)}
    return units.issuperset(range(PART_ROW_COUNT))


def test_retry_reads_a_shared_part_from_each_table(cluster):
    (blocking_path := cluster.directory / "blocked").mkdir()
    # The workers are checked with the short input, so that no check occupies an idle one.
    items = [{"input_id": "short", "start": ROW_COUNT, "stop": ROW_COUNT + 1}]
    items += [{"input_id": "long", "start": 0, "stop": ROW_COUNT}]
    rows = hr.from_items(items).flat_map(SlowStartDecoder())
    rows = rows.map(add_decoding_time, fn_args=[str(blocking_path)])
    uris = [f"{cluster.table_uri}-{name}" for name in "ab"]
    pipeline = hr.combine(
        rows.write_delta(uris[0], volatile_columns=["decoded_s"]),
        rows.map(lambda row: row).write_delta(uris[1], volatile_columns=["decoded_s"]),
    )
    cluster.add_workers(3)
    cluster.start_nodes()
    cluster.wait_for_worker_count(3)
    cluster.client.submit(pipeline, limit=1).wait(TIMEOUT_S)
    job = cluster.client.submit(pipeline)
    cluster.wait_until(lambda: all(map(has_first_part, uris)))

    for node in cluster.nodes:
        node.kill_processes()
    kill_s = read_clock()
    blocking_path.rmdir()
    cluster.start_nodes()
    job.wait(TIMEOUT_S)

    for uri in uris:
        expected_rows = sorted([(0, ROW_COUNT), *((i, i) for i in range(ROW_COUNT))])
        assert read_columns(uri, ["row_index", "index"]) == expected_rows
        parts = read_columns(uri, ["part_start", "part_stop", "decoded_s"])
        first_stops = [stop for start, stop, _ in parts if start == 0]
        assert len(first_stops) < first_stops[0]
        assert all(time_s < kill_s for start, _, time_s in parts if start < first_stops[0])
        assert list_parts(TableStore(uri)) == []
