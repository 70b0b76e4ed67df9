"""Listings and `read_delta` behind an endpoint that redirects to another origin, with a token."""

from urllib.parse import quote, urlsplit

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from headrace.errors import ManifestError, StorageError
from headrace.protocol.messages.source import DeltaSource
from headrace.sources import delta
from headrace.storage.failures import Backoff, UnexpectedResponseError
from headrace.storage.store import open_store

SECRET = "dummy-secret-0123456789"
DATE = "Mon, 01 Jan 2024 00:00:00 GMT"
LOG_KEY = f"table/_delta_log/{0:020d}.json"

for_each_cloud = pytest.mark.parametrize("uri", ["s3://bucket", "az://bucket"])


def build_listing(request, key, size_bytes):
    if "comp=list" in request.path:
        fields = (
            f"<Content-Length>{size_bytes}</Content-Length><Last-Modified>{DATE}</Last-Modified>"
        )
        blob = f"<Blob><Name>{key}</Name><Properties>{fields}</Properties></Blob>"
        return f"<EnumerationResults><Blobs>{blob}</Blobs></EnumerationResults>".encode()
    fields = f"<Size>{size_bytes}</Size><LastModified>2024-01-01T00:00:00Z</LastModified>"
    contents = f"<Contents><Key>{key}</Key>{fields}</Contents>"
    return f"<ListBucketResult>{contents}</ListBucketResult>".encode()


@pytest.fixture
def start_gateway(start_http_server, monkeypatch, tmp_path):
    """A function that returns the target's requests. `build_query` gives a redirect's query."""
    write_deltalake(tmp_path / "table", pa.table({"uri": ["a"]}))
    entry, requests = (tmp_path / LOG_KEY).read_bytes(), []

    def serve_table(request):
        requests.append(f"{request.path} {request.headers}")
        if "list" in urlsplit(request.path).query:
            request.send_body(build_listing(request, LOG_KEY, len(entry)))
        elif urlsplit(request.path).path.endswith(".json"):
            request.send_body(entry, headers={"ETag": '"1"', "Last-Modified": DATE})
        else:
            request.send_body(b"<Error><Code>NoSuchKey</Code></Error>", 404)

    def start(build_query):
        def redirect_request(request):
            path, _, query = request.path.partition("?")
            if (new_query := build_query(query)) is None:
                return serve_table(request)
            return request.send_body(b"", 307, {"Location": f"{target}{path}?{new_query}"})

        target, endpoint = start_http_server(serve_table), start_http_server(redirect_request)
        for name in ("AWS_ENDPOINT_URL", "AZURE_STORAGE_ENDPOINT"):
            monkeypatch.setenv(name, endpoint)
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AZURE_STORAGE_ACCOUNT_NAME"):
            monkeypatch.setenv(name, "dummy")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        monkeypatch.setenv("AWS_SESSION_TOKEN", SECRET)
        monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", f"sv=2019-12-12&sig={SECRET}")
        return requests

    return start


def remove_token(query):
    return "&".join(item for item in query.split("&") if SECRET not in item)


@for_each_cloud
def test_listing_follows_a_redirect_without_the_token(start_gateway, uri):
    requests = start_gateway(remove_token)
    store = open_store(uri)

    assert [info.path for info in store.list_objects("table")] == [LOG_KEY]
    assert store.list_names("table/_delta_log") == [LOG_KEY.rpartition("/")[2]]
    assert store.list_names("table") == []
    assert SECRET not in "".join(requests)


@for_each_cloud
@pytest.mark.parametrize("build_query", [str, lambda query: f"next={quote(query)}"])
def test_listing_does_not_follow_a_redirect_that_repeats_the_token(start_gateway, uri, build_query):
    requests = start_gateway(build_query)

    for list_objects in (open_store(uri).list_objects, open_store(uri).list_by_prefix):
        with pytest.raises(StorageError, match="configure the final endpoint"):
            list(list_objects("table"))

    assert not requests


@pytest.fixture
def read_delta(start_gateway, monkeypatch):
    """A function that opens a table whose objects, and not its listings, are redirected."""
    start_gateway(lambda query: None if "list" in query else "")
    get_location, record_failure = delta.get_delta_location, Backoff.record_failure

    def disable_retries(uri):
        url, options = get_location(uri)
        return url, options | {"max_retries": "0"}

    def forbid_unlimited_retries(backoff, error):
        assert isinstance(error, UnexpectedResponseError)
        return record_failure(backoff, error)

    monkeypatch.setattr(delta, "get_delta_location", disable_retries)
    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0)
    monkeypatch.setattr(Backoff, "record_failure", forbid_unlimited_retries)
    return lambda: delta.pin_snapshot(DeltaSource("s3://bucket/table"))


def test_read_delta_names_the_redirect(read_delta):
    with pytest.raises((ManifestError, StorageError), match="configure the final endpoint"):
        read_delta()


@pytest.mark.xfail(reason="deltalake would send the token to the other origin", strict=True)
def test_read_delta_follows_a_redirect(read_delta):
    assert read_delta().snapshot.version == 0
