"""Jobs with `columns`, `filter` and `unique_by`."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.cli.tables import audit_table
from headrace.cli.terminal import ExitCode
from headrace.errors import JobFailedError

pytestmark = pytest.mark.slow


@pytest.fixture
def build_pipeline(tmp_path):
    def check_row(row):
        if row["input_id"].endswith("bad"):
            raise ValueError("damaged")
        return {"value": 1}

    def build(columns_by_name, **options):
        pq.write_table(pa.table(columns_by_name), tmp_path / "inputs.parquet")
        inputs = hr.read_manifest(tmp_path / "inputs.parquet", id_column="id", **options)
        return inputs.map(check_row).write_delta(tmp_path / "table")

    return build


def run_job(cluster, pipeline, **options):
    """Return the numbers of committed, failed, skipped and duplicate inputs."""
    status = cluster.client.submit(pipeline, **options).wait()
    counts = status.committed_count, status.error_count, status.skipped_count
    assert sum(counts) + status.duplicate_count + status.remaining_count == status.input_count
    return *counts, status.duplicate_count


def read_output_ids(pipeline):
    table = DeltaTable(pipeline.table_uri).to_pyarrow_dataset().to_table()
    return sorted(table["input_id"].to_pylist())


def test_changed_selection_processes_only_the_new_inputs(cluster, build_pipeline):
    columns = {"id": list("abcd"), "score": [1, 2, 3, 4]}
    pipeline = build_pipeline(columns, columns=[], filter=pc.field("score") > 2)
    assert run_job(cluster, pipeline) == (2, 0, 0, 0)

    columns = {"id": list("abcd"), "score": [1, 2, 9, 9], "views": [0] * 4}
    pipeline = build_pipeline(columns, columns=[], filter=pc.field("score") > 1)

    assert run_job(cluster, pipeline) == (1, 0, 2, 0)
    assert read_output_ids(pipeline) == ["b", "c", "d"]
    assert audit_table(pipeline.table_uri, pipeline.source) == ExitCode.SUCCESS
    with pytest.raises(JobFailedError, match="no column matches filter='size'"):
        run_job(cluster, build_pipeline(columns, filter=pc.field("size") > 1))


def test_winner_stays_until_it_is_deleted(cluster, build_pipeline):
    pipeline = build_pipeline({"id": list("cbde"), "key": [1, 1, None, None]}, unique_by="key")
    assert run_job(cluster, pipeline) == (3, 0, 0, 1)

    pipeline = build_pipeline({"id": list("abc"), "key": [1] * 3, "x": [0] * 3}, unique_by="key")
    assert run_job(cluster, pipeline) == (1, 0, 0, 2)
    assert read_output_ids(pipeline) == ["b", "d", "e"]
    assert audit_table(pipeline.table_uri, pipeline.source) == ExitCode.SUCCESS

    hr.delete_inputs(pipeline.table_uri, ["b"])
    pipeline = build_pipeline({"id": list("ac"), "key": [1, 1]}, unique_by="key")
    assert audit_table(pipeline.table_uri, pipeline.source) == ExitCode.FAILURE
    assert run_job(cluster, pipeline) == (1, 0, 0, 1)
    assert read_output_ids(pipeline) == ["a", "d", "e"]


def test_next_job_promotes_another_input_after_a_failure(cluster, build_pipeline):
    columns = {"id": ["a-bad", "b", "c", "d-bad", "e-bad", "f"], "key": [1, 1, 1, 2, 2, 3]}
    pipeline = build_pipeline(columns, unique_by="key")

    assert run_job(cluster, pipeline) == (1, 2, 0, 3)
    assert audit_table(pipeline.table_uri, pipeline.source) not in (0, ExitCode.FAILURE)
    assert run_job(cluster, pipeline) == (1, 1, 1, 3)
    assert run_job(cluster, pipeline, retry_errors=True) == (0, 1, 2, 3)
    assert read_output_ids(pipeline) == ["b", "f"]


def test_error_entry_of_a_replaced_winner_counts_only_as_a_duplicate(cluster, build_pipeline):
    pipeline = build_pipeline({"id": ["a-bad", "b", "c"], "key": [1, 1, 2]}, unique_by="key")
    assert run_job(cluster, pipeline) == (1, 1, 0, 1)

    status = cluster.client.submit(pipeline).wait()

    assert (status.committed_count, status.duplicate_count, status.skipped_error_count) == (1, 1, 0)


def test_repeated_rows_count_once_if_the_audit_runs_beside_the_job(cluster, build_pipeline):
    input_ids = [f"{index // 2:06}" for index in range(100_002)]
    pipeline = build_pipeline({"id": input_ids, "key": [0] * len(input_ids)}, unique_by="key")

    assert run_job(cluster, pipeline) == (1, 0, 0, 100_001)
    assert read_output_ids(pipeline) == ["000000"]
