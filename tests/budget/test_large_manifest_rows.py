"""Large manifest rows reach a worker one at a time, within its budget."""

import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import headrace as hr
from headrace.units import MIB
from tests.support.measured_cluster import open_dataset, read_errors


@pytest.mark.slow
@pytest.mark.parametrize(("row_mib", "heap_mib"), [(30, 200), (60, 80)])
def test_rows_of_other_inputs_take_no_memory_from_the_running_one(
    run_job, start_cluster, table_path, tmp_path, row_mib, heap_mib
):
    def decode(row):
        if row["id"] == "4":
            raise ValueError("invalid clip")
        frames = np.ones(heap_mib * MIB, "uint8")
        time.sleep(0.05)
        return {"size_mib": len(row["data"]) // MIB * int(frames[0])}

    schema = pa.schema({"id": pa.string(), "data": pa.binary()})
    with pq.ParquetWriter(tmp_path / "manifest.parquet", schema) as writer:
        for index in range(8):
            writer.write_table(pa.table({"id": [str(index)], "data": [bytes(row_mib * MIB)]}))
    source = hr.read_manifest(str(tmp_path / "manifest.parquet"), id_column="id")

    run_job(source.map(decode), start_cluster(512 * MIB))

    errors = read_errors(table_path)
    assert {key: entry.error_type for key, entry in errors.items()} == {"4": "ValueError"}
    assert open_dataset(table_path).to_table()["size_mib"].to_pylist() == [row_mib] * 7
