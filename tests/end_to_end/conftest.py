import deltalake
import pytest

import headrace as hr


@pytest.fixture(scope="module")
def cluster():
    resources = {"model": 2, "gpu": 2}
    with hr.LocalCluster(2, memory="768MiB", cpus=2, resources=resources) as cluster:
        yield cluster


@pytest.fixture
def run_pipeline(cluster, tmp_path):
    """Run a pipeline; return its rows in order by input id, and its error entries by input id."""

    def run(pipeline):
        table_path = tmp_path / "table"
        cluster.client.submit(pipeline.write_delta(table_path)).wait()
        rows = {}
        table = (
            deltalake.DeltaTable(table_path).to_pyarrow_dataset().to_table().sort_by("row_index")
        )
        for row in table.to_pylist():
            input_rows = rows.setdefault(row.pop("input_id"), [])
            assert row.pop("row_index") == len(input_rows)
            input_rows.append(row)
        errors = (
            deltalake.DeltaTable(table_path / "_errors").to_pyarrow_dataset().to_table().to_pylist()
        )
        return rows, {entry["input_id"]: entry for entry in errors}

    return run
