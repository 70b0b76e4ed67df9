"""A table's schema widens as its values require, and refuses what no type holds."""

import duckdb
import numpy as np
import polars
import pytest
from deltalake import DeltaTable

import headrace as hr


def write_rows(cluster, table_uri, rows, limit=None):
    items = [{"id": f"{index:03}", "output": row} for index, row in enumerate(rows)]
    pipeline = hr.from_items(items, id_column="id").map(lambda item: item["output"])
    return cluster.client.submit(pipeline.write_delta(table_uri), limit=limit).wait()


def test_input_that_conflicts_with_an_earlier_job_fails_the_job(cluster, tmp_path):
    write_rows(cluster, tmp_path, [{"score": 0}])

    with pytest.raises(hr.JobFailedError, match="write to a new table"):
        write_rows(cluster, tmp_path, [{"score": 0}, {"score": "a"}])

    assert polars.read_delta(tmp_path / "_errors").is_empty()
    assert write_rows(cluster, tmp_path, [{"score": 0}, {"score": 1}]).committed_count == 1


def test_interrupted_job_gives_the_same_table_as_one_job(cluster, tmp_path):
    rows = [
        {"score": 0, "boxes": [], "count": np.int32(1), "face": None},
        {"score": 0.5, "boxes": [{"x": 1}], "face": {"age": None}},
        {"boxes": [{"x": 0.5, "y": 1}], "count": np.int64(2**40), "face": {"age": 3}, "tag": "a"},
        {"score": 2, "boxes": [], "count": np.int8(1), "face": {"mood": "calm"}},
    ]
    write_rows(cluster, tmp_path / "whole", rows)
    for _ in rows:
        write_rows(cluster, tmp_path / "resumed", rows, limit=1)

    expected = polars.read_delta(tmp_path / "whole").sort("input_id")
    dataset = DeltaTable(tmp_path / "resumed").to_pyarrow_dataset()
    assert expected["score"].to_list() == [0, 0.5, None, 2]
    assert polars.read_delta(tmp_path / "resumed").sort("input_id").equals(expected)
    assert duckdb.from_arrow(dataset).order("input_id").pl().to_dicts() == expected.to_dicts()
