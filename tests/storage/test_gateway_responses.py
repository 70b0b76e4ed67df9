"""Responses of gateways and proxies, and rare ones that HTTP and the S3 API allow."""

import asyncio
import os
import re
import time
from collections import Counter
from contextlib import asynccontextmanager, closing
from urllib.parse import parse_qs, urlsplit

import pytest

from headrace.errors import ManifestError, StorageError
from headrace.protocol.messages.source import DeltaSource
from headrace.sources.delta import pin_snapshot
from headrace.sources.listing import list_files
from headrace.storage.backends import bucket, http
from headrace.storage.failures import (
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
    retry_while_unavailable,
)
from headrace.storage.fetch import download
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.reader import read_without_readahead
from headrace.storage.store import open_object, open_store
from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.delta.table_store import TableStore
from headrace.units import MIB
from tests.support.fetching import fetch_all

ETAG = {"ETag": '"1"'}
EMPTY_LISTING = b"<ListBucketResult></ListBucketResult>"

for_each_mode = pytest.mark.parametrize("mode", ["bytes", "file"])
for_each_scheme = pytest.mark.parametrize("scheme", ["http", "s3"])


@pytest.fixture
def serve_objects(start_http_server, monkeypatch):
    """A function that serves `handler(request, name)` as a host or bucket, and returns its URI."""

    def start_server(handler, scheme="s3"):
        def handle_request(request):
            request.body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
            handler(request, request.path.partition("?")[0].rpartition("/")[2])

        endpoint = start_http_server(handle_request)
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
        return endpoint if scheme == "http" else f"s3://bucket-{os.urandom(4).hex()}"

    return start_server


def read_content(uri, mode):
    if mode == "file":
        with open_object(uri) as file:
            return file.read()
    with closing(Fetcher(MIB)) as fetcher:
        (result,) = fetch_all(fetcher, [uri])
    if isinstance(result, Exception):
        raise result
    return result


def build_error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


@for_each_scheme
def test_fetch_waits_while_a_gateway_answers_404_for_every_object(serve_objects, scheme):
    statuses = []

    def handle_request(request, name):
        status = statuses.pop() if statuses else 404 if name == "missing" else 200
        request.send_body(name.encode(), status)

    root = serve_objects(handle_request, scheme)
    with closing(Fetcher(MIB)) as fetcher:
        assert fetch_all(fetcher, [f"{root}/first"]) == [b"first"]
        (error,) = fetch_all(fetcher, [f"{root}/missing"])
        statuses += [404] * 7
        assert fetch_all(fetcher, [f"{root}/second"]) == [b"second"]
        # The outage ends between the request and the check.
        statuses.append(404)
        assert fetch_all(fetcher, [f"{root}/third"]) == [b"third"]

    assert type(error) is ObjectNotFoundError and error.is_input_fault


@pytest.mark.parametrize("operation", ["read", "stat", "put", "put_if_absent", "delete"])
def test_404_of_a_gateway_is_an_outage_of_the_bucket(serve_objects, operation):
    store = open_store(serve_objects(lambda request, _: request.send_body(b"no backend", 404)))
    arguments = {"read": ["key"], "stat": ["key"], "delete": [["key"]]}.get(operation, ["key", b""])

    with pytest.raises(StoreUnavailableError):
        getattr(store, operation)(*arguments)


def test_404_without_a_code_is_a_missing_object_if_the_bucket_can_be_listed(serve_objects):
    def handle_request(request, name):
        request.send_body(b"", 404) if name == "key" else request.send_body(EMPTY_LISTING)

    with pytest.raises(ObjectNotFoundError):
        open_store(serve_objects(handle_request)).read("key")


def test_unexpected_response_that_repeats_is_an_access_error(serve_objects, monkeypatch):
    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0.1)
    store = open_store(serve_objects(lambda request, _: request.send_body(b"", 404)))

    with pytest.raises(StoreAccessError, match="HTTP 404"):
        retry_while_unavailable(lambda: store.put("key", b""))


@pytest.mark.parametrize("body", [b"", b"<html>409 Conflict</html>"])
def test_409_without_a_code_is_no_existing_object(serve_objects, body):
    store = open_store(serve_objects(lambda request, _: request.send_body(body, 409)))

    with pytest.raises(StoreUnavailableError):
        store.put_if_absent("key", b"data")


@for_each_mode
@for_each_scheme
@pytest.mark.parametrize("page", [b"", b"restore in progress"])
def test_body_of_status_202_is_not_the_object(serve_objects, scheme, mode, page):
    statuses = [202] * 3

    def handle_request(request, _):
        if statuses:
            request.send_body(page, statuses.pop())
        elif "Range" in request.headers:
            request.send_body(b"data", 206, {"Content-Range": "bytes 0-3/4", **ETAG})
        else:
            request.send_body(b"data", headers=ETAG)

    assert read_content(f"{serve_objects(handle_request, scheme)}/key", mode) == b"data"


@for_each_mode
@pytest.mark.parametrize("status", [201, 203, 204, 206])
def test_other_successful_status_is_not_the_object(start_http_server, mode, status):
    headers = {"Content-Range": "bytes 0-0/0"}
    endpoint = start_http_server(lambda request: request.send_body(b"", status, headers))

    with pytest.raises(StorageError, match=f"HTTP {status}"):
        read_content(f"{endpoint}/key", mode)


def test_file_is_read_from_partial_ranges(start_http_server):
    content, request_counts = os.urandom(300_000), Counter()

    def handle_request(request):
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", ""))):
            return request.send_body(content)
        request_counts[start := int(match[1])] += 1
        stop = min(start + 10_000, int(match[2] or len(content)) + 1, len(content))
        headers = {"Content-Range": f"bytes {start}-{stop - 1}/{len(content)}"}
        request.send_body(content[start:stop], 206 if request_counts[start] == 1 else 400, headers)

    with open_object(f"{start_http_server(handle_request)}/key") as file:
        file.seek(-100, os.SEEK_END)
        assert file.read() == content[-100:]
        file.seek(1000)
        assert file.read() == content[1000:]


@for_each_mode
def test_long_header_is_accepted(start_http_server, mode):
    headers = {"Content-Security-Policy": "x" * 60_000}
    endpoint = start_http_server(lambda request: request.send_body(b"data", headers=headers))

    assert read_content(f"{endpoint}/key", mode) == b"data"


@for_each_mode
def test_socket_timeout_grows_until_a_late_response_arrives(start_http_server, monkeypatch, mode):
    monkeypatch.setattr(http if mode == "file" else download, "SOCKET_TIMEOUT_S", 0.1)

    def handle_request(request):
        time.sleep(0.3)
        request.send_body(b"data")

    assert read_content(f"{start_http_server(handle_request)}/key", mode) == b"data"


@pytest.mark.parametrize("operation", ["put", "put_if_absent", "open_writer"])
def test_timeout_grows_until_a_slow_upload_ends(serve_objects, monkeypatch, tmp_path, operation):
    monkeypatch.setattr(bucket, "_RESPONSE_TIMEOUT_S", 0.1)
    bodies = []

    def handle_request(request, _):
        time.sleep(0.3)
        bodies.append(request.body)
        request.send_body(b"", headers=ETAG)

    store = open_store(serve_objects(handle_request))
    if operation == "open_writer":
        writer = store.open_writer("key", tmp_path)
        writer.local_path.write_bytes(b"data")
        retry_while_unavailable(writer.commit, timeout_s=30)
    else:
        retry_while_unavailable(lambda: getattr(store, operation)("key", b"data"), timeout_s=30)

    assert bodies[-1] == b"data" and len(bodies) > 1


@pytest.mark.parametrize("body", [b"  ", build_error("ServiceUnavailable")])
def test_multipart_completion_that_fails_with_status_200_is_transient(
    serve_objects, tmp_path, body
):
    def handle_request(request, _):
        if request.command == "POST" and "uploadId" in request.path:
            return request.send_body(body)
        request.send_body(b"<Result><UploadId>1</UploadId></Result>", headers=ETAG)

    writer = open_store(serve_objects(handle_request)).open_writer("key", tmp_path)
    writer.local_path.write_bytes(bytes(6 * MIB))

    with pytest.raises(StoreUnavailableError):
        writer.commit()


def test_listing_continues_after_an_empty_page(serve_objects):
    keys_by_token = {"": "a//1", "1": None, "2": "z//2"}
    tokens = []

    def handle_request(request, _):
        token = parse_qs(urlsplit(request.path).query).get("continuation-token", [""])[0]
        tokens.append(token)
        key = keys_by_token[token] if "start-after=a" not in request.path else None
        body = f"<IsTruncated>{str(token != '2').lower()}</IsTruncated>"
        if token != "2":
            body += f"<NextContinuationToken>{int(token or 0) + 1}</NextContinuationToken>"
        if key:
            body += f"<Contents><Key>{key}</Key><Size>1</Size>"
            body += "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
        body = f"<ListBucketResult>{body}</ListBucketResult>"
        request.send_body(body.encode(), 200 if len(tokens) < 20 else 400)

    store = open_store(serve_objects(handle_request))

    assert [info.path for info in store.list_objects()] == ["a//1", "z//2"]


@pytest.mark.parametrize(
    ("scheme", "body", "has_served", "object_count"),
    [
        ("s3", build_error("SlowDown"), False, 1),
        ("s3", build_error("SlowDown"), True, 1),
        ("s3", b"", False, 1),
        ("http", b"", False, 1),
        ("http", b"", True, 2),
    ],
    ids=["first-request", "one-prefix", "gateway", "first-http-request", "several-urls"],
)
@pytest.mark.slow
def test_throttling_is_not_counted_by_the_timeout(
    serve_objects, scheme, body, has_served, object_count
):
    recovery_s = float("inf")

    def handle_request(request, name):
        is_served = name == "first" or time.monotonic() > recovery_s
        request.send_body(b"data") if is_served else request.send_body(body, 503)

    root = serve_objects(handle_request, scheme)
    with closing(Fetcher(MIB, timeout_s=2.5)) as fetcher:
        assert fetch_all(fetcher, [f"{root}/first"] * has_served) == [b"data"] * has_served
        recovery_s = time.monotonic() + (6 if has_served else 3)
        results = fetch_all(fetcher, [f"{root}/{index}" for index in range(object_count)])

    assert results == [b"data"] * object_count


@for_each_mode
@pytest.mark.parametrize(
    ("location", "expected_path"),
    [("/my clip?a=b c", "/my%20clip?a=b%20c"), ("/é".encode().decode("latin-1"), "/%C3%A9")],
)
def test_redirect_is_encoded(start_http_server, mode, location, expected_path):
    def handle_request(request):
        status = 302 if request.path == "/latest" else 200
        request.send_body(request.path.encode(), status, {"Location": location})

    url = f"{start_http_server(handle_request)}/latest"

    assert read_content(url, mode) == expected_path.encode()


@for_each_mode
def test_password_follows_a_redirect_only_within_its_origin(start_http_server, mode):
    headers_by_path = {}

    def handle_request(request):
        headers_by_path[request.path] = request.headers.get("Authorization")
        location = {"/a": "/b", "/b": f"{endpoint}/c", "/c": f"{other_endpoint}/d"}.get(
            request.path
        )
        request.send_body(b"data", 302 if location else 200, {"Location": location})

    endpoint, other_endpoint = start_http_server(handle_request), start_http_server(handle_request)

    assert read_content(endpoint.replace("//", "//user:dummy@") + "/a", mode) == b"data"
    header = "Basic dXNlcjpkdW1teQ=="
    assert headers_by_path == {"/a": header, "/b": header, "/c": header, "/d": None}


def test_directory_marker_with_content_is_no_file(serve_objects):
    def handle_request(request, _):
        if "list-type" not in request.path:
            return request.send_body(build_error("NoSuchKey"), 404)
        contents = "".join(
            f"<Contents><Key>{key}</Key><Size>1</Size>"
            "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            for key in ["week1/", "week1/0.mp4"]
        )
        request.send_body(f"<ListBucketResult>{contents}</ListBucketResult>".encode())

    root = serve_objects(handle_request)

    assert list_files(f"{root}/") == [f"{root}/week1/0.mp4"]


@pytest.mark.slow
@pytest.mark.parametrize("status", [503, 403])
def test_read_delta_waits_for_throttling_and_quotes_no_response(serve_objects, status):
    request_count = 0

    def handle_request(request, _):
        nonlocal request_count
        if "list-type" in request.path:
            return request.send_body(EMPTY_LISTING)
        request_count += 1
        if request_count < 30:  # `deltalake` itself repeats a request 10 times.
            return request.send_body(b"secret", status)
        request.send_body(build_error("NoSuchKey"), 404)

    source = DeltaSource(f"{serve_objects(handle_request)}/table")

    with pytest.raises(ManifestError, match="HTTP 403$" if status == 403 else "no Delta table"):
        pin_snapshot(source)


@pytest.mark.parametrize("head", [b"Server: x", b"Content-Length: ", b"Content-Length: 1"])
def test_response_that_ends_within_its_headers_is_requested_again(start_http_server, head):
    heads = [head]

    def handle_request(request):
        if not heads:
            return request.send_body(b"twelve bytes")
        request.wfile.write(b"HTTP/1.1 200 OK\r\n" + heads.pop())
        request.close_connection = True

    assert read_content(f"{start_http_server(handle_request)}/key", "file") == b"twelve bytes"


@pytest.mark.parametrize("supports_ranges", [True, False])
def test_small_read_after_a_seek_requests_only_its_range(start_http_server, supports_ranges):
    content, range_headers = os.urandom(300_000), []

    def handle_request(request):
        range_headers.append(header := request.headers.get("Range"))
        if not (header and supports_ranges):
            return request.send_body(content)
        first, last = map(int, header.removeprefix("bytes=").split("-"))
        headers = {"Content-Range": f"bytes {first}-{last}/{len(content)}"}
        request.send_body(content[first : last + 1], 206, headers)

    with open_object(f"{start_http_server(handle_request)}/key") as file:
        for offset in [100_000, 200_000]:
            assert read_without_readahead(file, offset, 100) == content[offset : offset + 100]

    expected_headers = ["bytes=0-65535", "bytes=100000-100099", "bytes=200000-200099"]
    assert range_headers == expected_headers[: 3 if supports_ranges else 1]


def test_start_of_the_client_does_not_time_out_the_first_object(serve_objects, monkeypatch):
    open_body, call_count = download.Downloader._open_body, 0

    @asynccontextmanager
    async def open_body_late(*arguments):
        nonlocal call_count
        call_count += 1
        await asyncio.sleep(3600 if call_count == 1 else 0)
        async with open_body(*arguments) as body:
            yield body

    monkeypatch.setattr(download.Downloader, "_open_body", open_body_late)
    root = serve_objects(lambda request, _: request.send_body(b"data"), "http")

    with closing(Fetcher(MIB, timeout_s=2.5)) as fetcher:
        assert fetch_all(fetcher, [f"{root}/key"]) == [b"data"]


def test_new_writer_waits_for_the_gateway_of_its_table(serve_objects, monkeypatch):
    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0.01)
    statuses = [404] * 8

    def handle_request(request, _):
        request.send_body(b"", statuses.pop() if statuses else 200, {"ETag": '"1"'})

    MarkerCheck(TableStore(serve_objects(handle_request)), "job").verify_table()

    assert not statuses
