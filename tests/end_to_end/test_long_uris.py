"""URIs that are too long for a lease to repeat beside their row."""

import pytest

import headrace as hr
from tests.support.measured_cluster import open_dataset


@pytest.mark.slow
def test_error_entry_has_the_whole_uri(tmp_path):
    items = [{"input_id": str(index), "uri": f"/{'a' * 20_000}{index}"} for index in range(6)]
    pipeline = hr.from_items(items).map(lambda row: {"value": 1 / int(row["input_id"])})

    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        cluster.client.submit(pipeline.write_delta(tmp_path)).wait()

    assert open_dataset(tmp_path / "_errors").to_table()["uri"].to_pylist() == [items[0]["uri"]]
