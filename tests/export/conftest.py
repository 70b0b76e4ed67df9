import pytest

import headrace as hr


@pytest.fixture(scope="module")
def cluster():
    with hr.LocalCluster(2, memory="768MiB", cpus=2) as cluster:
        yield cluster


@pytest.fixture
def write_rows(cluster, tmp_path):
    """A function that adds inputs to one table, given the rows of each id, and returns its URI."""

    def write(rows_by_id, table_uri=tmp_path / "table"):
        items = [{"input_id": input_id, "rows": rows} for input_id, rows in rows_by_id.items()]
        pipeline = hr.from_items(items).flat_map(lambda item: item["rows"])
        status = cluster.client.submit(pipeline.write_delta(table_uri, on_change="keep")).wait()
        assert status.error_count == 0
        return table_uri

    return write
