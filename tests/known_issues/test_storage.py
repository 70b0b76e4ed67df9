"""Open bugs of stores and sources."""

import os
from contextlib import ExitStack, closing

import pytest

import headrace as hr
from headrace.errors import ManifestError
from headrace.sources import file_digests
from tests.sources.test_replaced_files import read_versions, write_file
from tests.sources.test_webdataset import build_shard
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


@expect_failure("if no job had time to read them, replacing most files looks like copying them")
def test_file_beyond_the_digest_budget_is_noticed_when_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(file_digests, "WHOLE_SECOND_BUDGET_S", 0)
    write_file(tmp_path / "in" / "a.tar", b"cat")
    old_versions = read_versions(tmp_path)
    write_file(tmp_path / "in" / "a.tar", b"dog")

    assert read_versions(tmp_path) != old_versions


@pytest.mark.slow
@expect_failure("neither the URL nor the version tells whether two queries name one shard")
@pytest.mark.parametrize(
    ("targets", "expected_labels"),
    [
        # Earlier releases stored "/download?shard=1" under the id of "/download".
        (["download", "download?shard=2"], [b"1", b"2"]),
        ([f"a.tar?hm={SECRET}1", f"a.tar?hm={SECRET}2"], [b"2"]),
        (["a.tar?token=week1", "a.tar?token=week2"], [b"1", b"2"]),
    ],
    ids=["old-id-and-equal-etag", "new-content-and-credential", "token-selects-the-shard"],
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
