import asyncio
import time

import pytest

import headrace as hr


@pytest.mark.slow
def test_functions_that_hang_in_all_default_threads_block_no_other(tmp_path):
    """The job can only succeed if a function runs beside 40 others that have not returned."""
    started_path, release_path = tmp_path / "started", tmp_path / "release"
    started_path.mkdir()

    def wait_for_others(index):
        (started_path / str(index)).touch()
        while not release_path.exists():
            if len(list(started_path.iterdir())) == 41:
                release_path.touch()
            time.sleep(0.1)

    async def call_in_threads(row):
        await asyncio.gather(*(asyncio.to_thread(wait_for_others, index) for index in range(41)))
        return row

    rows = hr.from_items([0]).map(call_in_threads, timeout_s=20)

    with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
        status = cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)

    assert (status.committed_count, status.error_count) == (1, 0)
