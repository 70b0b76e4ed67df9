import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import deltalake
import pytest

import headrace as hr

pytestmark = pytest.mark.slow


def read_on_thread(rows):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(list, rows).result()


def run_job(rows, tmp_path, **options):
    rows.write_delta(tmp_path / "table").run(memory="768MiB", cpus=1, **options)
    return deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().to_pydict()


def test_stage_before_a_group_runs_on_the_main_thread(tmp_path):
    def decode_frames(row):
        for _ in range(3):
            yield {"is_main": threading.current_thread() is threading.main_thread()}

    rows = hr.from_items([1]).flat_map(decode_frames).flat_map_groups(read_on_thread)

    assert run_job(rows, tmp_path)["is_main"] == [True] * 3


def test_stages_before_two_groups_keep_their_sqlite_connections(tmp_path):
    class Incrementer:
        def __init__(self):
            self.connection = sqlite3.connect(":memory:")

        def __call__(self, row):
            return {"x": self.connection.execute("SELECT ? + 1", [row["x"]]).fetchone()[0]}

    rows = hr.from_items(range(40)).flat_map(lambda r: ({"x": x} for x in range(r["item"] * 10)))
    for _ in range(2):
        rows = rows.map(Incrementer).flat_map_groups(read_on_thread)

    columns = run_job(rows, tmp_path, workers=2)

    assert [x - i for x, i in zip(columns["x"], columns["row_index"], strict=True)] == [2] * 7800


def test_rows_that_cannot_be_pickled_still_reach_the_group(tmp_path):
    rows = hr.from_items([1, 2]).flat_map(lambda _: [{"lock": threading.Lock()}] * 3)
    rows = rows.flat_map_groups(lambda group: [{"count": len(read_on_thread(group))}])

    assert run_job(rows, tmp_path)["count"] == [3, 3]


def test_names_that_only_resemble_those_of_threads_keep_a_group_fused():
    rows = hr.from_items([1]).flat_map(lambda row: [{"signal": row["local"]}])
    rows = rows.flat_map_groups(lambda group: [{"method": "MeanPool"}])

    assert rows.write_delta("table").build_job_spec().stages[1].is_fusible
