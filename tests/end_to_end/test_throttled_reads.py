import asyncio
import time
from contextlib import closing

import pytest

import headrace as hr
from tests.support.http_server import LoopbackServer

TIMEOUT_S = 8


@pytest.mark.slow
@pytest.mark.parametrize("is_async", [False, True])
def test_throttled_read_of_a_file_does_not_count_against_the_timeout(tmp_path, is_async):
    """Each call gets 429 for twice its `timeout_s`, before it may read the object."""
    first_times_s = {}

    def handle_request(request):
        is_read = request.headers["Range"] != "bytes=0-0"
        call_id = max(path.name for path in (tmp_path / "calls").iterdir()) if is_read else None
        first_s = first_times_s.setdefault(call_id, time.monotonic())
        if is_read and time.monotonic() < first_s + 2 * TIMEOUT_S:
            return request.send_body(b"", 429, {"Retry-After": 1})
        body = b"data" if is_read else b"d"
        request.send_body(body, 206, {"Content-Range": f"bytes 0-{len(body) - 1}/4"})

    def read_data(row):
        (tmp_path / "calls" / f"{time.time_ns()}").touch()
        return {"size_bytes": len(row["data"].read())}

    async def read_in_thread(row):
        return await asyncio.to_thread(read_data, row)

    (tmp_path / "calls").mkdir()
    with closing(LoopbackServer(handle_request)) as server:
        files = hr.from_items([{"uri": f"{server.endpoint}/a"}]).fetch(mode="file")
        rows = files.map(read_in_thread if is_async else read_data, timeout_s=TIMEOUT_S)
        with hr.LocalCluster(memory="768MiB", cpus=1) as cluster:
            status = cluster.client.submit(rows.write_delta(tmp_path / "table")).wait(120)

    assert (status.committed_count, status.error_count) == (1, 0)
