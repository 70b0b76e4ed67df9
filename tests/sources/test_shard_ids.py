"""The ids of WebDataset samples over HTTP, in new tables and in those of earlier releases."""

from contextlib import closing

import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.cli.tables import audit_table
from headrace.errors import ManifestError
from headrace.protocol.messages.source import WebDatasetSource
from headrace.sources import webdataset
from headrace.sources.columns import VERSION_COLUMN
from headrace.sources.manifest import open_manifest
from headrace.sources.shard_ids import build_shard_id
from headrace.sources.shards import index_shard
from headrace.sources.webdataset import load_sample
from headrace.storage.failures import StoreAccessError
from tests.sources.test_webdataset import build_shard
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows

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


@pytest.mark.slow
def test_job_keeps_the_ids_of_an_earlier_release(endpoint, tmp_path):
    def add_password(url, password):
        return url.replace("//", f"//user:{password}@")

    def run_job(urls):
        pipeline = hr.read_webdataset(urls).map(lambda sample: {"txt": sample["txt"]})
        return cluster.client.submit(pipeline.write_delta(tmp_path / "table")).wait()

    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        # The server answers "/downloada" and "/downloada?shard=a" alike.
        run_job([f"{endpoint}/downloada"])
        status = run_job(
            [
                f"{endpoint}/downloada?shard=b",
                f"{endpoint}/downloada?shard=a",
                add_password(f"{endpoint}/c", "first"),
            ]
        )
        run_job([add_password(f"{endpoint}/c", "second")])

    rows = DeltaTable(tmp_path / "table").to_pyarrow_dataset().to_table().to_pylist()
    assert status.committed_count == 2
    assert sorted((row["input_id"].removeprefix(endpoint), row["txt"]) for row in rows) == [
        ("/c/x/0", b"c"),
        ("/downloada/x/0", b"a"),
        ("/downloada?shard=b/x/0", b"b"),
    ]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("target", "selects_shard"),
    [
        ("export.tar?dataset=clips-2027-week-", True),
        ("download?format=tar&token=week", True),
        (f"a.tar?ex=65d903de&is=65c68ede&hm={SIGNATURE}", False),
        (f"download?name=x/a.tar&requestid={SIGNATURE}", False),
        (f"a.tar?PHPSESSID={SIGNATURE}", False),
    ],
)
def test_content_tells_a_new_shard_from_a_new_credential(tmp_path, target, selects_shard):
    def handle_request(request):
        label = request.path[-1] if selects_shard else "1"
        request.send_body(build_shard({"x/0.txt": label.encode()}))

    table_uri = str(tmp_path / "table")
    with (
        closing(LoopbackServer(handle_request)) as server,
        hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster,
    ):
        for suffix in "121":
            samples = hr.read_webdataset(f"{server.endpoint}/{target}{suffix}")
            pipeline = samples.map(lambda sample: {"txt": sample["txt"]})
            cluster.client.submit(pipeline.write_delta(table_uri)).wait()
            assert audit_table(table_uri, samples.source) == 0

    rows = DeltaTable(table_uri).to_pyarrow_dataset().to_table().to_pylist()
    assert sorted(row["txt"] for row in rows) == [b"1", b"2"][: 1 + selects_shard]
    assert not any(SIGNATURE in row["input_id"] for row in rows)


@pytest.mark.parametrize("prefix", ["export.tar?", "export.tar?page_token=", "get?file_token="])
def test_bare_parameter_or_unknown_token_is_stored_as_a_digest(prefix):
    first, second = (build_shard_id(f"https://host/{prefix}{name}") for name in ("train", "test"))

    assert first != second and "train" not in first


def test_version_without_a_validator_covers_the_whole_shard():
    def handle_request(request):
        request.send_body(build_shard({"0.bin": bytes(2_000_000) + request.path.encode()}))

    with closing(LoopbackServer(handle_request)) as server:
        first, second = (index_shard(f"{server.endpoint}/get?key={name}") for name in "ab")

    assert first[VERSION_COLUMN] != second[VERSION_COLUMN]


@pytest.mark.slow
@pytest.mark.parametrize("headers", [{}, {"ETag": '"1"'}], ids=["no-validator", "equal-etags"])
def test_id_without_a_query_is_kept_only_by_its_own_shards(tmp_path, headers):
    # The table gets the ids that earlier releases gave to the shards "1" and "2".
    keys_by_shard = {"": "ab", "1": "a", "2": "b", "3": "c", "4": "a"}

    def handle_request(request):
        keys = keys_by_shard[request.path.partition("=")[2]]
        request.send_body(build_shard({f"{key}.txt": b"" for key in keys}), headers=headers)

    def list_shard_ids(names):
        input_ids = list_ids([f"{url}?shard={name}" for name in names], tmp_path, table_uri)
        return [text.removeprefix(url) for text in input_ids]

    with closing(LoopbackServer(handle_request)) as server:
        url, table_uri = f"{server.endpoint}/download", str(tmp_path / "table")
        with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
            cluster.client.submit(hr.read_webdataset(url).write_delta(table_uri)).wait()

        assert list_shard_ids("3") == ["?shard=3/c"]
        with pytest.raises(ManifestError, match="two listed shards"):
            list_shard_ids("41")
        assert list_shard_ids("321") == ["?shard=3/c", "/b", "/a"]
        if not headers:
            with pytest.raises(ManifestError, match="neither ETag nor Last-Modified"):
                list_shard_ids("4")


@pytest.mark.slow
@pytest.mark.parametrize("query", ["inline", "inline=false", f"download_token={SIGNATURE}"])
def test_rewritten_shard_never_leaves_stale_rows_under_an_id_without_a_query(tmp_path, query):
    def handle_request(request):
        shard = build_shard({"0.txt": label.encode()})
        request.send_body(shard, headers={"ETag": f'"{label}"'})

    def run_job(url):
        cluster.client.submit(hr.read_webdataset(url).write_delta(table_uri)).wait()
        return DeltaTable(table_uri).to_pyarrow_dataset().to_table()["txt"].to_pylist()

    with (
        closing(LoopbackServer(handle_request)) as server,
        hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster,
    ):
        url, table_uri, label = f"{server.endpoint}/a.tar", str(tmp_path / "table"), "a"
        # Earlier releases stored the id of `url` for any query.
        assert run_job(url) == run_job(f"{url}?{query}") == [b"a"]

        label = "b"
        with pytest.raises(hr.HeadraceError, match="their key '0' but another size, ETag or time"):
            run_job(f"{url}?{query}")

        hr.delete_inputs(table_uri, [f"{url}/0"])
        for label in "bc":
            assert run_job(f"{url}?{query}") == [label.encode()]
