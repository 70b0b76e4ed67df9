import threading
from concurrent.futures import ThreadPoolExecutor

import deltalake
import pytest

import headrace as hr


@pytest.mark.slow
@pytest.mark.xfail(reason="the thread that reads a group runs the earlier fused stages")
def test_stage_before_a_group_runs_on_the_main_thread(tmp_path):
    def decode_frames(row):
        for _ in range(3):
            yield {"is_main": threading.current_thread() is threading.main_thread()}

    def read_on_thread(rows):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(list, rows).result()

    rows = hr.from_items([1]).flat_map(decode_frames).flat_map_groups(read_on_thread)
    rows.write_delta(tmp_path / "table").run(memory="768MiB", cpus=1)

    table = deltalake.DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table()
    assert table["is_main"].to_pylist() == [True] * 3
