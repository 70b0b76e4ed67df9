"""A selection survives a restart of the coordinator from `--state`."""

import time

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from tests.support.fault_cluster import TIMEOUT_S


@pytest.mark.slow
def test_restarted_coordinator_keeps_the_filter_columns_and_winners(cluster, tmp_path):
    input_ids = [f"{index:04}" for index in reversed(range(900))]
    columns = {"key": [int(key) % 300 for key in input_ids], "score": list(map(int, input_ids))}
    pq.write_table(pa.table({"id": input_ids, **columns}), tmp_path / "selected.parquet")
    release_path = tmp_path / "released"

    def count_columns(row):
        while row["input_id"] == "0399" and not release_path.exists():
            time.sleep(0.05)
        return {"column_count": len(row)}

    selection = {"columns": [], "filter": pc.field("score") >= 100, "unique_by": "key"}
    inputs = hr.read_manifest(tmp_path / "selected.parquet", id_column="id", **selection)
    cluster.add_workers(2)
    cluster.start_nodes()
    job = cluster.client.submit(inputs.map(count_columns).write_delta(tmp_path / "selected"))
    cluster.wait_until(lambda: job.get_status().committed_count)

    cluster.coordinator.kill_processes()
    release_path.touch()
    cluster.coordinator.start_process()

    status = job.wait(TIMEOUT_S)
    assert (status.committed_count, status.skipped_count, status.duplicate_count) == (300, 0, 500)
    table = DeltaTable(tmp_path / "selected").to_pyarrow_dataset().to_table()
    assert sorted(table["input_id"].to_pylist()) == [f"{index:04}" for index in range(100, 400)]
    assert set(table["column_count"].to_pylist()) == {2}
