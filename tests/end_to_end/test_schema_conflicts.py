"""A table's schema widens as its values require, and refuses what no type holds."""

import duckdb
import numpy as np
import polars
import pyarrow as pa
import pytest
from deltalake import DeltaTable

import headrace as hr


def write_rows(cluster, table_uri, rows, limit=None, **options):
    items = [{"id": f"{index:03}", "output": row} for index, row in enumerate(rows)]
    pipeline = hr.from_items(items, id_column="id").map(lambda item: item["output"])
    return cluster.client.submit(pipeline.write_delta(table_uri, **options), limit=limit).wait()


def test_input_that_conflicts_with_an_earlier_job_fails_the_job(cluster, tmp_path):
    write_rows(cluster, tmp_path, [{"score": 0}])

    with pytest.raises(hr.JobFailedError, match="write to a new table"):
        write_rows(cluster, tmp_path, [{"score": 0}, {"score": "a"}])

    assert polars.read_delta(tmp_path / "_errors").is_empty()
    assert write_rows(cluster, tmp_path, [{"score": 0}, {"score": 1}]).committed_count == 1


def test_declared_schema_fails_the_inputs_that_do_not_fit_also_in_later_jobs(cluster, tmp_path):
    rows = [{"vector": "a"}, {"vector": np.ones(2)}, {"vector": [1, 2]}, {"vector": np.ones(3)}]

    write_rows(cluster, tmp_path, rows[:2], schema=pa.schema({"vector": pa.list_(pa.float32(), 2)}))
    write_rows(cluster, tmp_path, rows)

    vectors = polars.read_delta(tmp_path).sort("input_id")["vector"]
    assert (vectors.dtype, vectors.to_list()) == (polars.List(polars.Float32), [[1, 1], [1, 2]])
    assert sorted(polars.read_delta(tmp_path / "_errors")["input_id"]) == ["000", "003"]


def test_job_stops_if_no_row_fits_and_accepts_a_corrected_schema(cluster, tmp_path):
    rows = [{"score": "a"}] * 20
    with pytest.raises(hr.JobFailedError, match="'score' has type string, but is declared as int8"):
        write_rows(cluster, tmp_path, rows, schema=pa.schema({"score": pa.int8()}))

    status = write_rows(cluster, tmp_path, rows, schema=pa.schema({"score": pa.string()}))

    assert status.committed_count == 20


def test_other_vector_length_is_refused_unless_the_rows_are_replaced(cluster, tmp_path):
    def write_vectors(length, input_count, **options):
        schema = pa.schema({"vector": pa.list_(pa.float64(), length)})
        rows = [{"vector": np.ones(length)}] * input_count
        return write_rows(cluster, tmp_path, rows, schema=schema, **options)

    write_rows(cluster, tmp_path, [{"vector": np.ones(8)}])
    with pytest.raises(hr.JobFailedError, match=r"stored rows .*'vector' is an array of length 8"):
        write_vectors(4, 2)
    assert write_vectors(8, 2).committed_count == 1

    write_vectors(4, 2, on_change="reprocess")

    assert polars.read_delta(tmp_path)["vector"].to_list() == [[1] * 4] * 2


def test_reprocess_with_a_declaration_removes_a_rare_vector_length(cluster, tmp_path):
    rows = [{"vector": np.ones(2 if index == 101 else 3)} for index in range(300)]
    schema = pa.schema({"vector": pa.list_(pa.float64(), 3)})
    write_rows(cluster, tmp_path, rows)
    with pytest.raises(hr.JobFailedError, match="array of length 2"):
        write_rows(cluster, tmp_path, rows, schema=schema)

    status = write_rows(cluster, tmp_path, rows, schema=schema, on_change="reprocess")

    assert (status.committed_count, status.error_count) == (299, 1)


def test_new_table_with_a_declared_schema_needs_no_replay(cluster, tmp_path):
    assert not write_rows(cluster, tmp_path, [{"x": 1}], schema=pa.schema({"x": pa.int8()})).message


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
