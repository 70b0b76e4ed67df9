"""Requirements from a package index on loopback."""

import json
import os
from contextlib import closing

import pytest

import headrace as hr
from tests.end_to_end.test_environments import read_values, read_version
from tests.support.http_server import LoopbackServer
from tests.support.wheels import build_wheel

pytestmark = pytest.mark.slow


def run_job(tmp_path, monkeypatch, upload_times, statuses=()):
    """Return the installed versions. The index's first responses have `statuses`."""
    pending_statuses = list(statuses)
    files = []
    for version, upload_time in upload_times.items():
        name = build_wheel(tmp_path, "sample_library", version).name
        files.append({"filename": name, "url": f"/{name}", "hashes": {}})
        files[-1] |= {"upload-time": upload_time} if upload_time else {}

    def handle_request(handler):
        if pending_statuses:
            handler.send_body(b"", pending_statuses.pop(0))
        elif handler.path.endswith(".whl"):
            handler.send_body((tmp_path / handler.path[1:]).read_bytes())
        else:
            body = json.dumps({"meta": {"api-version": "1.1"}, "files": files}).encode()
            handler.send_body(body, headers={"Content-Type": "application/vnd.pypi.simple.v1+json"})

    with closing(LoopbackServer(handle_request)) as server:
        for name in [name for name in os.environ if name.startswith("UV_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("UV_DEFAULT_INDEX", f"{server.endpoint}/simple")
        monkeypatch.setenv("UV_CACHE_DIR", str(tmp_path / "cache"))
        monkeypatch.setenv("UV_NO_CONFIG", "1")
        monkeypatch.setenv("UV_HTTP_RETRIES", "0")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        pipeline = hr.from_items([1]).map(read_version).write_delta(tmp_path / "table")
        with hr.LocalCluster(memory="512MiB", cpus=1) as cluster:
            job = cluster.client.submit(pipeline, requirements=["sample-library"])
            return read_values(job)


@pytest.mark.parametrize("statuses", [[503], [404]])
def test_error_of_the_index_admits_no_later_release(tmp_path, monkeypatch, statuses):
    upload_times = {"1": "2020-01-01T00:00:00Z", "2": "2999-01-01T00:00:00Z"}

    assert run_job(tmp_path, monkeypatch, upload_times, statuses) == {"1"}


def test_index_without_upload_times_gives_its_latest_release(tmp_path, monkeypatch):
    assert run_job(tmp_path, monkeypatch, {"1": None, "2": None}, [503]) == {"2"}
