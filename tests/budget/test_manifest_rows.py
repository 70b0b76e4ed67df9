"""A worker is never sent a manifest row that would pass its budget on arrival."""

import pyarrow as pa
import pyarrow.parquet as pq

import headrace as hr
from headrace.units import MIB


def test_row_above_an_eighth_of_the_budget_gets_an_error_entry(tmp_path):
    columns = {"id": ["small", "large"], "uri": ["a", "b"], "blob": [b"x", bytes(65 * MIB)]}
    pq.write_table(pa.table(columns), tmp_path / "manifest.parquet")
    source = hr.read_manifest(tmp_path / "manifest.parquet", id_column="id")
    pipeline = source.map(lambda row: {"size": len(row["blob"])}).write_delta(tmp_path / "table")

    with hr.LocalCluster(1, memory=512 * MIB, cpus=1) as cluster:
        status = cluster.client.submit(pipeline).wait()

    [entry] = status.recent_errors
    assert (status.committed_count, entry.input_id) == (1, "large")
    assert "a row of 65.0 MiB" in entry.message
