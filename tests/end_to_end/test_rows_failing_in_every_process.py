"""A flat_map may get a row again only in a new process, where these rows fail again."""

import pytest

import headrace as hr


@pytest.mark.slow
def test_job_ends_if_rows_of_its_only_input_fail_once_in_every_process(tmp_path):
    failed_keys = set()

    def score_row(row):
        if row["key"] % 10 == 9 and row["key"] not in failed_keys:
            failed_keys.add(row["key"])
            raise ConnectionError("transient")
        yield row

    rows = hr.from_items([0]).flat_map(lambda _: [{"key": key} for key in range(50)])
    pipeline = rows.flat_map(score_row).write_delta(tmp_path / "table")
    with hr.LocalCluster(memory="1GiB", cpus=1) as cluster:
        status = cluster.client.submit(pipeline).wait(45)

    assert (status.committed_count, status.error_count) == (0, 1)
