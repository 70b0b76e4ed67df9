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


def test_other_vector_length_is_refused_even_by_reprocessing(cluster, tmp_path):
    def write_vectors(length, input_count, **options):
        schema = pa.schema({"vector": pa.list_(pa.float64(), length)})
        rows = [{"vector": np.ones(length)}] * input_count
        return write_rows(cluster, tmp_path, rows, schema=schema, **options)

    write_rows(cluster, tmp_path, [{"vector": np.ones(8)}])
    with pytest.raises(hr.JobFailedError, match=r"stored rows .*'vector' is an array of length 8"):
        write_vectors(4, 2)
    assert write_vectors(8, 2).committed_count == 1

    with pytest.raises(hr.JobFailedError, match=r"\['vector'\], or changes their type, length"):
        write_vectors(4, 1, on_change="reprocess")

    assert polars.read_delta(tmp_path)["vector"].to_list() == [[1] * 8] * 2


@pytest.mark.slow
def test_declaration_is_refused_while_any_stored_vector_has_another_length(cluster, tmp_path):
    def write_vectors(input_ids, **options):
        def build_rows(item):
            last_length = 2 if item["id"] == "rare" else 512
            return [{"vector": np.ones(length)} for length in [512] * 1100 + [last_length]]

        rows = hr.from_items([{"id": key} for key in input_ids], id_column="id")
        return cluster.client.submit(rows.flat_map(build_rows).write_delta(tmp_path, **options))

    schema = pa.schema({"vector": pa.list_(pa.float64(), 512)})
    write_vectors(["a", "rare"]).wait()

    for on_change in ("error", "keep", "reprocess"):
        with pytest.raises(hr.JobFailedError, match=r"input 'rare' .* array of length 2,"):
            write_vectors(["b"], schema=schema, on_change=on_change).wait()

    hr.delete_inputs(tmp_path, ["rare"])
    assert write_vectors(["a", "b"], schema=schema).wait().committed_count == 1
    assert polars.read_delta(tmp_path)["vector"].list.len().to_list() == [512] * 2202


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
