"""Open bugs of stores and sources."""

from contextlib import ExitStack, closing

import pytest

import headrace as hr
from headrace.errors import ManifestError
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, UnexpectedResponseError
from headrace.table.delta.table_store import TableStore
from tests.support.expected_failures import build_xfail_param
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows
from tests.support.measured_cluster import open_dataset

SECRET = "dummy-secret-0123456789"


def expect_failure(reason, error_type=AssertionError):
    return pytest.mark.xfail(reason=reason, raises=error_type, strict=True)


@pytest.fixture
def start_server():
    with ExitStack() as stack:
        yield lambda handler: stack.enter_context(closing(LoopbackServer(handler))).endpoint


@pytest.fixture
def run_job(tmp_path):
    """A function that runs a pipeline and returns the table's rows."""

    def run_job(pipeline):
        cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait()
        return open_dataset(tmp_path / "table").to_table().to_pylist()

    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        yield run_job


@pytest.mark.slow
@expect_failure(
    "a long 404 for a path that was never served looks like a wrong path", ManifestError
)
def test_manifest_is_read_after_a_long_gateway_outage(start_server, tmp_path):
    statuses = [404] * 60  # The retries of about 40 s.
    endpoint = start_server(
        lambda request: request.send_body(b"a.mp4", statuses.pop() if statuses else 200)
    )

    assert len(read_unique_rows(hr.read_manifest(f"{endpoint}/m.txt").source, tmp_path)) == 1


@pytest.mark.slow
@pytest.mark.parametrize(
    "timeout_s",
    [
        1000,
        build_xfail_param(
            0, reason="a long 404 looks like a wrong endpoint", raises=StoreAccessError
        ),
    ],
)
def test_new_table_is_opened_after_a_gateway_outage(start_server, monkeypatch, timeout_s):
    gateway_bodies, bucket_body = [b""] * 4, b"<Error><Code>NoSuchKey</Code></Error>"

    def handle_request(request):
        request.send_body(gateway_bodies.pop() if gateway_bodies else bucket_body, 404)

    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", timeout_s)
    monkeypatch.setenv("AWS_ENDPOINT_URL", start_server(handle_request))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")

    with pytest.raises(ObjectNotFoundError):
        TableStore(f"s3://new-table-{timeout_s}/table").read("_delta_log/_last_checkpoint")
