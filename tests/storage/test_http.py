import gzip
import itertools
import os
import pickle

import pytest

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import (
    HostHealth,
    HostUnavailableError,
    RetryPolicy,
    UnresolvedHostError,
)
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError, StoreUnavailableError
from headrace.storage.store import open_object, open_store
from headrace.units import MIB
from tests.support.fetching import send_chunks

GZIP_HEADERS = {"Content-Encoding": "gzip"}
DATA = os.urandom(3 * MIB)


def send_range(request):
    if "Range" not in request.headers:
        request.send_body(DATA)
        return
    first, last = request.headers["Range"].removeprefix("bytes=").split("-")
    body = DATA[int(first) : int(last or len(DATA)) + 1]
    content_range = f"bytes {first}-{int(first) + len(body) - 1}/{len(DATA)}"
    request.send_body(body, 206, {"Content-Range": content_range})


@pytest.mark.parametrize("handler", [send_range, lambda request: request.send_body(DATA)])
def test_reader_seeks_with_and_without_range_support(start_http_server, handler):
    with open_object(start_http_server(handler)) as reader:
        for offset in (2 * MIB, 5, 200_000, len(DATA) - 15):
            reader.seek(offset)
            assert reader.read(10) == DATA[offset : offset + 10]
        assert pickle.loads(pickle.dumps(reader)).read() == DATA[-5:]


def test_pickle_of_a_reader_does_not_depend_on_earlier_reads(start_http_server):
    with open_object(start_http_server(lambda request: request.send_body(DATA))) as reader:
        expected = pickle.dumps(reader)
        reader.seek(2 * MIB)
        reader.read(10)
        reader.seek(0)

        assert pickle.dumps(reader) == expected


@pytest.mark.parametrize("headers", [{}, {"ETag": '"1"'}])
def test_two_readers_have_equal_pickles_only_with_a_validator(start_http_server, headers):
    url = start_http_server(lambda request: request.send_body(b"data", headers=headers))

    with open_object(url) as first, open_object(url) as second:
        assert (pickle.dumps(first) == pickle.dumps(second)) == bool(headers)


def test_reader_resumes_after_a_truncated_response(start_http_server):
    def send_truncated_body(request):
        request.send_body(DATA[:MIB], headers={"Content-Length": len(DATA)})
        request.close_connection = True

    handlers = itertools.chain([send_truncated_body], itertools.repeat(send_range))

    with open_object(start_http_server(lambda request: next(handlers)(request))) as reader:
        assert b"".join(iter(lambda: reader.read(10_000), b"")) == DATA


def test_reader_detects_a_replaced_object(start_http_server):
    etags = itertools.count()
    endpoint = start_http_server(
        lambda request: request.send_body(DATA, 200, {"ETag": next(etags)})
    )

    with open_object(endpoint) as reader, pytest.raises(StorageError, match="changed"):
        pickle.loads(pickle.dumps(reader)).read()


def test_userinfo_and_query_are_sent_but_not_reported(start_http_server):
    received = []

    def handle_request(request):
        received.append((request.path, request.headers["Authorization"]))
        request.send_body(b"", 404)

    endpoint = start_http_server(handle_request)

    with pytest.raises(ObjectNotFoundError) as failure:
        open_object(endpoint.replace("//", "//a:b@") + "/x%2Fy?signature=%2b")
    assert received == [("/x%2Fy?signature=%2b", "Basic YTpi")]
    assert str(failure.value) == f"cannot read {endpoint}/x%2Fy: HTTP 404"


def test_store_is_read_only(start_http_server):
    store = open_store(start_http_server(send_range))

    assert store.read("clip") == DATA
    assert store.stat("clip")[:2] == ("clip", len(DATA))
    with pytest.raises(StoreAccessError, match="only reading"):
        store.put("clip", b"")


def measure_retry_duration(host, error_type, *, is_host_serving=False, start_s=0, interval_s=1):
    """Return after how many simulated seconds the policy gives up, or None within two hours."""
    policy = RetryPolicy(host)
    for elapsed_s in range(0, 7200, interval_s):
        if is_host_serving:
            host.record_success("other")
        try:
            policy.record_failure(error_type(), start_s + elapsed_s)
        except StorageError:
            return elapsed_s
    return None


@pytest.mark.parametrize(
    ("error_type", "is_host_serving", "expected_s"),
    [
        (HostUnavailableError, False, 900),
        (StoreUnavailableError, False, 900),
        (StoreUnavailableError, True, 30),
        (HostUnavailableError, True, None),
        (UnresolvedHostError, False, 5),
    ],
)
def test_retry_duration_depends_on_the_cause(error_type, is_host_serving, expected_s):
    duration_s = measure_retry_duration(HostHealth(), error_type, is_host_serving=is_host_serving)

    assert duration_s == expected_s


def test_urls_of_a_dead_host_share_one_timeout_until_it_recovers():
    host = HostHealth()

    assert measure_retry_duration(host, HostUnavailableError) == 900
    assert measure_retry_duration(host, HostUnavailableError, start_s=900) == 0
    host.record_success("other")
    assert measure_retry_duration(host, UnresolvedHostError, start_s=900) == 900


def test_pause_of_the_process_does_not_count_as_failing():
    assert measure_retry_duration(HostHealth(), HostUnavailableError, interval_s=3000) is None


@pytest.mark.parametrize(
    "handler",
    [
        lambda request: request.send_body(gzip.compress(DATA), headers=GZIP_HEADERS),
        lambda request: send_chunks(request, [DATA[:100], DATA[100:]]),
    ],
    ids=["gzip", "chunked"],
)
def test_reader_seeks_in_a_body_without_a_size(start_http_server, handler):
    with open_object(start_http_server(handler)) as reader:
        assert reader.read() == DATA
        reader.seek(5)
        pickled_reader = pickle.dumps(reader)

    assert len(pickled_reader) < 1000
    assert pickle.loads(pickled_reader).read() == DATA[5:]


def test_compressed_body_is_retried_if_truncated_and_refused_if_changed(start_http_server):
    body = gzip.compress(b"first")
    bodies = iter([body[:-4], body, gzip.compress(b"other")])

    def send_next_body(request):
        request.send_body(next(bodies), headers={**GZIP_HEADERS, "Content-Length": len(body)})
        request.close_connection = True

    with open_object(start_http_server(send_next_body)) as reader:
        copy = pickle.loads(pickle.dumps(reader))
        assert reader.read() == b"first"
    with pytest.raises(StorageError, match="the object changed"):
        copy.read()
