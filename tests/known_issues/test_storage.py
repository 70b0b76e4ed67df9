"""Open bugs of stores and sources."""

import os
import threading
from contextlib import ExitStack, closing

import pytest

import headrace as hr
from headrace.coordinator.commands import Commit
from headrace.coordinator.runtime.run_storage import RunStorage
from headrace.errors import ManifestError
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources import shard_ids
from headrace.sources.manifest import open_manifest
from headrace.sources.versions import remove_query
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, UnexpectedResponseError
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.bundles import build_bundle
from tests.sources.test_webdataset import build_shard
from tests.support.expected_failures import build_xfail_param
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows
from tests.support.measured_cluster import open_dataset
from tests.support.table_jobs import SCHEMA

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
@expect_failure("neither the URL nor the version tells whether two queries name one shard")
@pytest.mark.parametrize(
    ("targets", "expected_labels"),
    [
        # Earlier releases stored "/download?shard=1" under the id of "/download".
        (["download", "download?shard=2"], [b"1", b"2"]),
        ([f"a.tar?hm={SECRET}1", f"a.tar?hm={SECRET}2"], [b"2"]),
        (["a.tar?token=week1", "a.tar?token=week2"], [b"1", b"2"]),
        (["a.tar?v=1", "a.tar?v=2"], [b"2"]),
    ],
    ids=[
        "old-id-and-equal-etag",
        "new-content-and-credential",
        "token-selects-the-shard",
        "short-parameter-changes",
    ],
)
def test_shard_is_identified(start_server, run_job, targets, expected_labels):
    def handle_request(request):
        shard = build_shard({"0.txt": b"2" if request.path[-1] == "2" else b"1"})
        request.send_body(shard, headers={"ETag": '"1"'})

    endpoint = start_server(handle_request)
    for target in targets:
        rows = run_job(hr.read_webdataset(f"{endpoint}/{target}"))

    assert sorted(row["txt"] for row in rows) == expected_labels


@pytest.mark.slow
@expect_failure("only the fingerprint of the whole list has the earlier queries", ManifestError)
def test_list_of_shards_without_validators_grows_after_an_upgrade(
    start_server, tmp_path, monkeypatch
):
    endpoint = start_server(lambda request: request.send_body(build_shard({"0.txt": b"1"})))
    urls, table_uri = [f"{endpoint}/{name}.tar?raw=false" for name in "ab"], str(tmp_path / "table")
    with monkeypatch.context() as patch:
        patch.setattr(shard_ids, "build_shard_id", remove_query)  # As in earlier releases.
        spec = JobSpec(source=WebDatasetSource(urls[:1]), stages=[], table_uri=table_uri)
        with closing(RunStorage("job", spec, threading.Event())) as storage:
            storage.load_snapshot()
            storage.commit_progress()
            bundle = build_bundle({0: f"{endpoint}/a.tar/0"}, {}, SCHEMA)
            storage.commit_outcomes(Commit("job", [bundle], []))
            storage.finish_run()

    with closing(open_manifest(WebDatasetSource(urls), tmp_path, table_uri)) as manifest:
        input_ids = next(manifest.iterate_ids()).to_pylist()

    assert input_ids == [f"{endpoint}/a.tar/0", f"{urls[1]}/0"]


@pytest.mark.slow
@expect_failure("rows of any table may share an object of store_files")
def test_deletion_removes_the_stored_files_of_an_input(run_job, tmp_path):
    items = [{"input_id": "a", "jpeg": b"data"}]
    (row,) = run_job(hr.from_items(items).store_files("jpeg", tmp_path / "objects"))

    hr.delete_inputs(tmp_path / "table", ["a"])

    assert not os.path.exists(row["jpeg"])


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


@pytest.mark.slow
@pytest.mark.parametrize(
    "new_label",
    ["old", build_xfail_param("new", reason="it may be another shard", raises=hr.HeadraceError)],
)
def test_rewritten_shard_replaces_the_rows_of_an_earlier_release(start_server, run_job, new_label):
    def handle_request(request):
        request.send_body(build_shard({"0.txt": label.encode()}), headers={"ETag": f'"{label}"'})

    url, label = f"{start_server(handle_request)}/a.tar", "old"
    run_job(hr.read_webdataset(url))  # Earlier releases stored this id for any query.
    label = new_label

    rows = run_job(hr.read_webdataset(f"{url}?inline=false"))

    assert [row["txt"] for row in rows] == [new_label.encode()]
