"""A gateway in front of S3 that answers with an HTML page and the status 200."""

from urllib.parse import parse_qs, urlsplit

import pytest

from headrace.sources.listing import list_files
from headrace.storage.failures import retry_while_unavailable
from headrace.storage.store import open_store
from tests.storage.test_gateway_responses import ETAG, read_content

PAGE = b"<html><body><h1>Maintenance</h1></body></html>"
HTML = {"Content-Type": "text/html"}
KEYS = [f"clips/{index:03}" for index in range(100)]


@pytest.fixture
def start_bucket(start_http_server, monkeypatch, tmp_path):
    def start(handler):
        monkeypatch.setenv("AWS_ENDPOINT_URL", start_http_server(handler))
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "dummy")
        return f"s3://bucket-{hash(tmp_path) % 10**12}"

    return start


def build_listing(query):
    [offset] = query.get("continuation-token") or query.get("start-after") or [""]
    keys = [key for key in KEYS if key > offset][:40]
    fields = "<Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified>"
    body = "".join(f"<Contents><Key>{key}</Key>{fields}</Contents>" for key in keys)
    if KEYS[-1] not in keys:
        body += f"<NextContinuationToken>{keys[-1]}</NextContinuationToken>"
    return f"<ListBucketResult>{body}</ListBucketResult>".encode()


@pytest.mark.parametrize(
    "page_indexes", [[], [1], [2], [3], [1, 2, 3], [1, 3, 4], range(1, 7)], ids=str
)
def test_page_does_not_end_a_listing(start_bucket, page_indexes):
    queries = []

    def serve_listing(request):
        queries.append(parse_qs(urlsplit(request.path).query))
        if len(queries) - 1 in page_indexes:
            return request.send_body(PAGE, 200, HTML)
        return request.send_body(build_listing(queries[-1]))

    uri = start_bucket(serve_listing)

    assert list_files(f"{uri}/clips/") == [f"{uri}/{key}" for key in KEYS]


@pytest.mark.parametrize(
    ("mode", "headers"), [("bytes", {}), ("bytes", ETAG), ("file", {}), ("read", {})]
)
def test_page_is_not_the_object(start_bucket, mode, headers):
    responses = iter([(PAGE, 200, HTML | headers)] * 4)

    def serve_object(request):
        range_response = (b"data", 206, ETAG | {"Content-Range": "bytes 0-3/4"})
        response = range_response if "Range" in request.headers else (b"data", 200, ETAG)
        request.send_body(*next(responses, response))

    uri = start_bucket(serve_object)

    if mode == "read":
        assert retry_while_unavailable(lambda: open_store(uri).read("clip")) == b"data"
    else:
        assert read_content(f"{uri}/clip", mode) == b"data"


@pytest.mark.parametrize(
    ("name", "headers"),
    [("page", {"x-amz-request-id": "1"}), ("page", {"ETag": f'"{"a" * 32}"'}), ("a.html", ETAG)],
)
def test_html_object_is_read(start_bucket, name, headers):
    uri = start_bucket(lambda request: request.send_body(PAGE, 200, HTML | headers))

    assert read_content(f"{uri}/{name}", "bytes") == PAGE


@pytest.mark.xfail(reason="obstore hides the headers", raises=AssertionError, strict=True)
@pytest.mark.parametrize("operation", ["read", "list"])
def test_page_is_no_object_or_listing_of_a_table(start_bucket, operation):
    responses = iter([(PAGE, 200, HTML | ETAG)])

    def serve_bucket(request):
        body = b"data" if operation == "read" else build_listing({"start-after": [KEYS[-2]]})
        request.send_body(*next(responses, (body, 200, ETAG)))

    store = open_store(start_bucket(serve_bucket))

    if operation == "read":
        assert retry_while_unavailable(lambda: store.read("clip")) == b"data"
    else:
        assert retry_while_unavailable(lambda: list(store.list_objects("clips")))


@pytest.mark.parametrize("cloud", ["s3", "az", "gs"])
def test_listing_ends_after_unusual_last_keys(request, cloud):
    store = open_store(uri := request.getfixturevalue(f"{cloud}_uri"))
    keys = list(KEYS[:32])
    for key in keys:
        store.put(key, b"data")

    for key in [
        "clips/a b+c",
        "clips/b%2F&=#?",
        "clips/c/d",
        "clips/c/é",
        "clips/日本",
        "clips/語",
    ]:
        store.put(key, b"data")
        keys.append(key)

        assert list_files(f"{uri}/clips/") == [f"{uri}/{key}" for key in keys]


def test_object_of_a_service_without_etags_is_read_in_ranges(start_bucket):
    def serve_object(request):
        if "Range" in request.headers:
            return request.send_body(b"data", 206, {"Content-Range": "bytes 0-3/4"})
        return request.send_body(b"data")

    assert read_content(f"{start_bucket(serve_object)}/clip", "file") == b"data"
