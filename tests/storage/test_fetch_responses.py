"""Fetching from servers that are slow, ask for delays, compress, or refuse credentials."""

import email.utils
import gzip
import itertools
import logging
import os
import time
import zlib
from collections import Counter
from contextlib import closing

import pytest

from headrace.errors import StorageError
from headrace.storage import failures
from headrace.storage.backends.bucket_failures import classify_response
from headrace.storage.backends.http_failures import apply_retry_after
from headrace.storage.failures import (
    CredentialsUnavailableError,
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import open_object
from headrace.units import MIB
from tests.support.fetching import collect_results, fetch_all, send_chunks

FETCH_TIMEOUT_S = 0.5
CONTENT = os.urandom(1000) * 1000


@pytest.fixture
def fetcher():
    with closing(Fetcher(MIB, timeout_s=FETCH_TIMEOUT_S)) as fetcher:
        yield fetcher


@pytest.fixture(params=["http", "s3"])
def serve_objects(request, start_http_server, monkeypatch):
    """A function that serves `handler(request, name)` as a host or bucket, and returns its URI."""

    def start_server(handler):
        endpoint = start_http_server(
            lambda call: handler(call, call.path.partition("?")[0].rpartition("/")[2])
        )
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
        return endpoint if request.param == "http" else f"s3://bucket-{os.urandom(4).hex()}"

    return start_server


def build_error(code, message=""):
    return f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"


def send_slowly(request, head):
    request.wfile.write(head)
    while True:
        request.wfile.write(b"x")
        time.sleep(0.05)


@pytest.mark.parametrize(
    "send_fault",
    [
        lambda request: send_slowly(request, b"HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n"),
        lambda request: send_slowly(request, b"HTTP/1.1 200 OK\r\nServer: "),
        lambda request: request.send_body(b"", 503),
        lambda request: request.send_body(b"", 429, {"Retry-After": 3600}),
    ],
    ids=["slow-body", "slow-headers", "unavailable", "long-retry-after"],
)
def test_timeout_ends_one_object_while_its_store_serves_others(fetcher, serve_objects, send_fault):
    root = serve_objects(
        lambda request, name: send_fault(request) if name == "bad" else request.send_body(b"data")
    )

    body, error = fetch_all(fetcher, [f"{root}/good", f"{root}/bad"])

    assert body == b"data"
    assert type(error) is TimeoutError and f"timeout_s={FETCH_TIMEOUT_S}" in str(error)


@pytest.mark.parametrize("fault", ["outage", "key service"])
def test_timeout_does_not_count_a_fault_of_the_store(fetcher, serve_objects, fault):
    recovery_s = 0.0

    def handle_request(request, name):
        if time.monotonic() > recovery_s or (fault == "key service" and name == "first"):
            request.send_body(b"data")
        elif fault == "outage":
            request.send_body(b"", 503)
        else:
            body = build_error("KMS.ThrottlingException").encode()
            request.send_body(body, 400, {"Content-Type": "application/xml"})

    root = serve_objects(handle_request)
    assert fetch_all(fetcher, [f"{root}/first"]) == [b"data"]
    recovery_s = time.monotonic() + 2.5 * FETCH_TIMEOUT_S

    assert fetch_all(fetcher, [f"{root}/second"]) == [b"data"]


def test_timeout_does_not_count_backpressure(fetcher, start_http_server):
    endpoint = start_http_server(lambda request: request.send_body(CONTENT))
    for key in range(20):
        fetcher.submit(key, f"{endpoint}/{key}")

    time.sleep(2 * FETCH_TIMEOUT_S)

    assert list(collect_results(fetcher, 20).values()) == [CONTENT] * 20


@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_no_request_precedes_retry_after(start_http_server, mode):
    times_s = []

    def handle_request(request):
        times_s.append(time.monotonic())
        request.send_body(b"data", 200 if times_s[1:] else 503, {"Retry-After": 1})

    url = f"{start_http_server(handle_request)}/file"
    with closing(Fetcher(MIB)) as fetcher:
        content = fetch_all(fetcher, [url])[0] if mode == "bytes" else open_object(url).read()

    assert content == b"data"
    assert times_s[1] - times_s[0] >= 1


@pytest.mark.parametrize(
    ("value", "expected_s"),
    [("7", 7), (email.utils.formatdate(1030), 30), ("-1", 0), ("soon", 0), ("9" * 400, 900)],
    ids=["seconds", "date", "negative", "text", "huge"],
)
def test_retry_after_is_seconds_or_a_date_on_the_server_clock(value, expected_s):
    headers = {"Retry-After": value, "Date": email.utils.formatdate(1000)}

    assert apply_retry_after(StoreUnavailableError(), headers).retry_after_s == expected_s


@pytest.mark.parametrize(
    ("encoding", "body"),
    [
        ("gzip", gzip.compress(CONTENT)),
        ("X-GZIP", gzip.compress(CONTENT[:9]) + gzip.compress(CONTENT[9:])),
        ("deflate", zlib.compress(CONTENT)),
        ("deflate", zlib.compress(CONTENT, wbits=-15)),
        ("deflate", zlib.compress(CONTENT, level=0, wbits=-15)),
        ("utf-8", CONTENT),
    ],
    ids=["gzip", "members", "deflate", "raw", "raw-stored", "no-compression"],
)
def test_content_encoding_is_decoded(start_http_server, encoding, body):
    headers = {"Content-Encoding": encoding}
    endpoint = start_http_server(lambda request: request.send_body(body, headers=headers))

    with closing(Fetcher(MIB)) as fetcher:
        assert fetch_all(fetcher, [f"{endpoint}/file"] * 3) == [CONTENT] * 3


@pytest.mark.parametrize(
    ("encoding", "body"),
    [("br", b"data"), ("gzip", b"data"), ("gzip", gzip.compress(b"data")[:-4])],
    ids=["unsupported", "corrupt", "truncated"],
)
def test_undecodable_body_is_an_error_that_names_the_encoding(start_http_server, encoding, body):
    headers = {"Content-Encoding": encoding}
    url = start_http_server(lambda request: request.send_body(body, headers=headers)) + "/file"

    with closing(Fetcher(MIB)) as fetcher:
        (error,) = fetch_all(fetcher, [url])

    assert type(error) is StorageError and f"Content-Encoding '{encoding}'" in str(error)
    with pytest.raises(StorageError, match=f"Content-Encoding '{encoding}'"):
        open_object(url)


def test_missing_object_is_at_fault_only_beside_another(fetcher, start_http_server, tmp_path):
    def handle_request(request):
        send_chunks(request, [b"data"]) if request.path == "/good" else request.send_body(b"", 404)

    uris = [f"{start_http_server(handle_request)}/missing", tmp_path / "missing"]
    first_errors = fetch_all(fetcher, uris)
    (tmp_path / "good").touch()
    fetch_all(fetcher, [uris[0].replace("missing", "good")])

    assert [error.is_input_fault for error in first_errors] == [False, False]
    assert [error.is_input_fault for error in fetch_all(fetcher, uris)] == [True, True]


@pytest.mark.parametrize(
    ("status", "body", "expected_type"),
    [
        (400, build_error("TokenRefreshRequired"), StoreAccessError),
        (400, build_error("KMS.DisabledException"), StoreAccessError),
        (404, build_error("KMS.NotFoundException"), StoreAccessError),
        (403, build_error("AccessDenied", "not authorized for kms:Decrypt"), StoreAccessError),
        (400, build_error("CloudKmsDisabledKey"), StoreAccessError),
        (403, build_error("AuthorizationPermissionMismatch"), StoreAccessError),
        (404, build_error("ContainerNotFound"), StoreAccessError),
        (403, build_error("CodeOfTheFuture"), StoreAccessError),
        (400, build_error("KMS.ThrottlingException"), CredentialsUnavailableError),
        (503, build_error("ServerBusy"), StoreUnavailableError),
        (429, build_error("TooManyRequests"), StoreUnavailableError),
        (499, build_error("ClientDisconnected"), StoreUnavailableError),
        (404, build_error("BlobNotFound"), ObjectNotFoundError),
        (403, build_error("InvalidObjectState"), StorageError),
        (409, build_error("BlobArchived"), StorageError),
    ],
)
def test_only_known_codes_count_against_an_object(status, body, expected_type):
    assert classify_response(status, body, "read")[0] is expected_type


@pytest.mark.parametrize(
    ("status", "code", "expected_type"),
    [
        (412, "PreconditionFailed", ObjectExistsError),
        (409, "BlobAlreadyExists", ObjectExistsError),
        (409, "ConditionalRequestConflict", StoreUnavailableError),
        (409, "ContainerBeingDeleted", StoreAccessError),
        (412, "LeaseIdMissing", StoreAccessError),
    ],
)
def test_only_an_existing_object_is_a_conflict(status, code, expected_type):
    assert classify_response(status, build_error(code), "write")[0] is expected_type


def test_lasting_outage_is_logged(monkeypatch, caplog):
    monkeypatch.setattr(failures, "_NOTICE_INTERVAL_S", 0.02)
    attempt_counts = Counter()

    def read_object(name, failure_count):
        attempt_counts[name] += 1
        if attempt_counts[name] <= failure_count:
            raise StoreUnavailableError(f"cannot read https://host/{name}?signature=secret")

    with caplog.at_level(logging.WARNING):
        for arguments in zip(["brief", "lasting"], itertools.count(1)):
            retry_while_unavailable(lambda arguments=arguments: read_object(*arguments))

    expected_message = f"{failures.OUTAGE_NOTICE}: cannot read https://host/lasting?[redacted]"
    assert [message for message in caplog.messages if "//host/" in message] == [expected_message]
