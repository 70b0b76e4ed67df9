import time

import pytest

import headrace as hr

pytestmark = pytest.mark.slow


class Detector:
    def __init__(self, log_path):
        with open(log_path, "a") as log:
            log.write("x")

    def __call__(self, row):
        time.sleep(0.2)
        return []


@pytest.mark.xfail(reason="the votes on empty outputs load it again", raises=AssertionError)
def test_job_without_rows_loads_its_model_at_most_twice_on_each_worker(tmp_path):
    log_path = tmp_path / "loads"
    rows = hr.from_items(range(16)).map(lambda row: row)
    rows = rows.flat_map(Detector, fn_constructor_args=(str(log_path),), max_concurrency=1)

    with hr.LocalCluster(4, memory="768MiB", cpus=1) as cluster:
        job = cluster.client.submit(rows.write_delta(tmp_path / "table"))
        deadline_s = time.monotonic() + 90
        while not job.get_status().has_ended and time.monotonic() < deadline_s:
            assert not log_path.exists() or log_path.stat().st_size <= 8
            time.sleep(0.2)
        assert job.get_status().state == "succeeded"
