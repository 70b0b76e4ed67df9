"""A job starts or resumes while a gateway answers 404 for every request."""

import pytest

import headrace as hr
from headrace.errors import ManifestError
from headrace.storage.failures import UnexpectedResponseError
from headrace.table.commit.job_result import check_no_result
from headrace.table.delta.table_store import TableStore
from tests.support.manifests import read_unique_rows


def test_job_that_starts_during_a_gateway_outage_waits(start_http_server, tmp_path):
    statuses = [404] * 3
    endpoint = start_http_server(
        lambda request: request.send_body(b"a.mp4", statuses.pop() if statuses else 200)
    )

    assert len(read_unique_rows(hr.read_manifest(f"{endpoint}/m.txt").source, tmp_path)) == 1


def test_coordinator_that_restarts_during_a_gateway_outage_waits(start_http_server, monkeypatch):
    gateway_bodies, bucket_body = [b""] * 8, b"<Error><Code>NoSuchKey</Code></Error>"

    def handle_request(request):
        request.send_body(gateway_bodies.pop() if gateway_bodies else bucket_body, 404)

    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0.01)
    monkeypatch.setenv("AWS_ENDPOINT_URL", start_http_server(handle_request))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")

    check_no_result(TableStore("s3://resumed-job/table"), "job")

    assert not gateway_bodies


def test_missing_manifest_fails_after_the_timeout(start_http_server, tmp_path, monkeypatch):
    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0.1)
    endpoint = start_http_server(lambda request: request.send_body(b"", 404))

    with pytest.raises(ManifestError, match="HTTP 404"):
        read_unique_rows(hr.read_manifest(f"{endpoint}/m.txt").source, tmp_path)
