"""The ids of WebDataset samples over HTTP in a new table."""

from contextlib import closing

import pytest

from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources import webdataset
from headrace.sources.manifest import open_manifest
from headrace.sources.shard_ids import build_shard_id
from headrace.sources.webdataset import load_sample
from headrace.storage.failures import StoreAccessError
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows
from tests.support.shards import build_shard

SIGNATURE = "9f8e7d6c5b4a39281706f5e4"


@pytest.mark.parametrize(
    ("url", "expected_id"),
    [
        ("host/download?shard=a", "host/download?shard=a"),
        ("host/get.tar?split=train&part=2", "host/get.tar?part=2&split=train"),
        ("user:password@host/a.tar", "host/a.tar"),
        ("host/a.tar?download=true", "host/a.tar"),
        ("host/a.tar?X-Amz-Date=20240101T000000Z&X-Amz-Signature=1&x-id=GetObject", "host/a.tar"),
        ("host/a.tar?Expires=1&Policy=0123456789abcdef&Signature=1&Key-Pair-Id=K", "host/a.tar"),
        ("host/shard?sv=2022-11-02&sp=r&se=2025-01-01&sr=b&sig=1", "host/shard"),
        ("host/a.tar?ex=65d903de&is=65c68ede", "host/a.tar"),
        (f"host/download?shard=a&token={SIGNATURE}&exp=1700000000", "host/download?shard=a"),
        (f"host/shards/0001?token={SIGNATURE}", "host/shards/0001"),
        ("host/download?key=train/a.tar", "host/download?key=train/a.tar"),
        (f"host/a.tar?md5={SIGNATURE}&expires=1800000000", "host/a.tar"),
        (f"host/a.tar?jsessionid={SIGNATURE}", "host/a.tar"),
        ("host/export?recording_session_id=41", "host/export?recording_session_id=41"),
        ("host/export.tar?week1", "host/export.tar?week1"),
        ("host/download?exp=baseline", "host/download?exp=baseline"),
    ],
)
def test_id_keeps_only_what_selects_the_shard(url, expected_id):
    assert build_shard_id(f"https://{url}") == f"https://{expected_id}"


@pytest.mark.parametrize("name", ["token", "key", "file"])
def test_opaque_value_that_may_select_the_shard_is_stored_as_a_digest(name):
    first, second = (build_shard_id(f"https://host/get?{name}={SIGNATURE}{i}") for i in range(2))

    assert first != second and SIGNATURE not in first


@pytest.mark.parametrize("suffix", ["", "&expires=1900000000"])
@pytest.mark.parametrize(
    "prefix",
    [
        *(f"{name}={SIGNATURE}" for name in ("dataset", "hash", "session_id", "sessionid")),
        *(f"{name}=179900000" for name in ("t", "time", "timestamp")),
    ],
)
def test_ambiguous_parameter_of_a_tar_url_is_stored_as_a_digest(prefix, suffix):
    first, second = (build_shard_id(f"https://host/a.tar?{prefix}{i}{suffix}") for i in range(2))

    assert first != second and first.startswith("https://host/a.tar?query-digest=")


@pytest.fixture
def endpoint():
    """Serves a shard whose label and ETag are the last character of the URL."""

    def handle_request(request):
        label = request.path[-1]
        request.send_body(build_shard({"x/0.txt": label.encode()}), headers={"ETag": f'"{label}"'})

    with closing(LoopbackServer(handle_request)) as server:
        yield server.endpoint


def list_ids(urls, directory, table_uri=None):
    with closing(open_manifest(WebDatasetSource(urls), directory, table_uri)) as manifest:
        return [input_id for ids in manifest.iterate_ids() for input_id in ids.to_pylist()]


def test_shards_that_differ_in_their_query_have_different_ids(endpoint, tmp_path):
    urls = [f"{endpoint}/download?shard={label}" for label in "ab"]

    assert list_ids(urls, tmp_path) == [f"{url}/x/0" for url in urls]


@pytest.mark.parametrize("headers", [{}, {"ETag": '"1"'}])
def test_chunked_shard_is_read(tmp_path, headers):
    def handle_request(request):
        shard = build_shard({"0.txt": b"a"})
        chunked_headers = {"Content-Length": None, "Transfer-Encoding": "chunked", **headers}
        request.send_body(b"%x\r\n%b\r\n0\r\n\r\n" % (len(shard), shard), headers=chunked_headers)

    with closing(LoopbackServer(handle_request)) as server:
        (row,) = read_unique_rows(WebDatasetSource([f"{server.endpoint}/a.tar"]), tmp_path)
        assert load_sample(row)["txt"] == b"a"


def test_indexed_shard_is_read_after_a_gateway_outage(tmp_path, monkeypatch):
    statuses = []

    def handle_request(request):
        request.send_body(build_shard({"0.txt": b"a"}), statuses.pop() if statuses else 200)

    with closing(LoopbackServer(handle_request)) as server:
        rows = read_unique_rows(WebDatasetSource([f"{server.endpoint}/{{a,b}}.tar"]), tmp_path)
        statuses += [404] * 3
        assert load_sample(rows[0])["txt"] == b"a"

        statuses += [404] * 1000
        monkeypatch.setattr(webdataset, "NOT_FOUND_TIMEOUT_S", 0.1)
        with pytest.raises(StoreAccessError, match="a shard is deleted"):
            load_sample(rows[1])


@pytest.mark.parametrize("prefix", ["export.tar?", "export.tar?page_token=", "get?file_token="])
def test_bare_parameter_or_unknown_token_is_stored_as_a_digest(prefix):
    first, second = (build_shard_id(f"https://host/{prefix}{name}") for name in ("train", "test"))

    assert first != second and "train" not in first
