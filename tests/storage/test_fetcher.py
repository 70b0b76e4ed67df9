import errno
import os
import pickle
import random
import socket
import subprocess
import sys
import threading
import time
from contextlib import closing
from datetime import timedelta

import pytest

from headrace.errors import StorageError
from headrace.storage.backends import bucket, http_failures
from headrace.storage.failures import ObjectNotFoundError, StoreAccessError
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import open_store
from headrace.units import KIB, MIB
from tests.support.fetching import TIMEOUT_S, collect_batch, collect_results, fetch_all, send_chunks

LIMIT_BYTES = MIB


@pytest.fixture
def fetcher():
    with closing(Fetcher(LIMIT_BYTES, DeferralLimits(8 * MIB))) as fetcher:
        yield fetcher


@pytest.fixture(params=["local", "s3", "gs", "az", "http", "chunked"])
def publish_objects(request, tmp_path, start_http_server):
    """A function that returns one URI for each of the given bodies."""

    def publish_bodies(bodies):
        if request.param == "http":
            root = start_http_server(lambda call: call.send_body(bodies[int(call.path[1:])]))
        elif request.param == "chunked":
            root = start_http_server(lambda call: send_chunks(call, [bodies[int(call.path[1:])]]))
        else:
            root = (
                tmp_path
                if request.param == "local"
                else request.getfixturevalue(f"{request.param}_uri")
            )
            for index, body in enumerate(bodies):
                open_store(root).put(str(index), body)
        return [f"{root}/{index}" for index in range(len(bodies))]

    return publish_bodies


def test_results_fit_the_limit_unless_one_object_exceeds_it(fetcher, publish_objects):
    generator = random.Random(0)
    sizes = [0, 1, 300 * KIB, 700 * KIB, 3 * MIB] * 6
    bodies = [generator.randbytes(size_bytes) for size_bytes in sizes]
    for key, uri in enumerate(publish_objects(bodies)):
        fetcher.submit(key, uri)

    results = {}
    while len(results) < len(bodies):
        time.sleep(0.005)
        batch = collect_batch(fetcher)
        batch_sizes = [len(body) for _, body in batch if body]
        assert sum(batch_sizes) <= LIMIT_BYTES or len(batch_sizes) == 1
        results.update(batch)

    assert results == dict(enumerate(bodies))


def test_cancelled_fetches_return_nothing_and_release_their_bytes(fetcher, publish_objects):
    *uris, oversized_uri = publish_objects([bytes(600 * KIB)] * 6 + [bytes(2 * MIB)])
    for key, uri in enumerate(uris):
        fetcher.submit(key, uri)
    collect_results(fetcher, 1)

    for key in range(len(uris)):
        fetcher.cancel(key)
    fetcher.submit(3, oversized_uri)

    assert collect_results(fetcher, 1) == {3: bytes(2 * MIB)}


@pytest.mark.parametrize("publish_objects", ["local", "s3", "az", "http"], indirect=True)
def test_object_above_the_maximum_is_read_by_its_receiver(fetcher, publish_objects):
    content = os.urandom(9 * MIB)

    deferred, body = fetch_all(fetcher, publish_objects([content, b"data"]))

    assert len(pickled := pickle.dumps(deferred)) < 1000
    assert pickle.loads(pickled) == content
    assert body == b"data"


def test_unreadable_paths_are_errors_of_their_objects(fetcher, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "a b").write_bytes(b"data")
    # The size of a /proc file is 0, like that of a file that grows while it is read.
    invalid_uris = [tmp_path, tmp_path / "pipe", "/proc/self/status", "", "ftp://host/file"]

    body, missing, *errors = fetch_all(
        fetcher, [(tmp_path / "a b").as_uri(), tmp_path / "missing", *invalid_uris]
    )

    assert body == b"data"
    assert type(missing) is ObjectNotFoundError
    assert [type(error) for error in errors] == [StorageError] * len(invalid_uris)


def test_slow_mount_is_read_concurrently(fetcher, tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(b"data")
    thread_ids, open_file = set(), os.open

    def open_slowly(*arguments):
        thread_ids.add(threading.get_ident())
        time.sleep(0.05)
        return open_file(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", open_slowly)
        assert fetch_all(fetcher, [tmp_path / "file"] * 100) == [b"data"] * 100
    assert len(thread_ids) > 4


def test_stale_mount_is_retried(fetcher, tmp_path, monkeypatch):
    (tmp_path / "file").write_bytes(b"data")
    errors, read_file = [OSError(errno.ESTALE, "Stale file handle")] * 2, os.readv

    def read_after_errors(*arguments):
        if errors:
            raise errors.pop()
        return read_file(*arguments)

    monkeypatch.setattr(os, "readv", read_after_errors)

    assert fetch_all(fetcher, [tmp_path / "file"]) == [b"data"]


def test_local_fetch_imports_no_network_library():
    script = f"""
import sys
from headrace.storage.fetch.fetcher import Fetcher
fetcher = Fetcher(1 << 20)
fetcher.submit(0, {__file__!r})
assert fetcher.collect()
print(sorted(sys.modules.keys() & {{"aiohttp", "asyncio", "obstore", "ssl"}}))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_small_objects_are_requested_hundreds_at_a_time(start_http_server):
    barrier = threading.Barrier(256, timeout=TIMEOUT_S)

    def handle_request(request):
        if request.path == "/concurrent":
            barrier.wait()
        request.send_body(b"data")

    endpoint = start_http_server(handle_request)
    uris = [f"{endpoint}/warmup"] * 100 + [f"{endpoint}/concurrent"] * barrier.parties

    with closing(Fetcher(16 * MIB)) as fetcher:
        assert fetch_all(fetcher, uris) == [b"data"] * len(uris)


def test_signed_url_is_sent_unchanged_also_after_a_redirect(fetcher, start_http_server):
    target = "/a%2Fb//../%7e+c?signature=x%3D%2b+y&empty="

    def handle_request(request):
        if request.path == "/redirect":
            request.send_body(b"", 302, {"Location": endpoint + target})
        else:
            request.send_body(request.path.encode())

    endpoint = start_http_server(handle_request)

    results = fetch_all(fetcher, [endpoint + path for path in (target, "/redirect", "/é x")])

    assert results == [target.encode(), target.encode(), b"/%C3%A9%20x"]


@pytest.mark.parametrize(
    ("status", "error_type"),
    [(206, StorageError), (302, StorageError), (403, StorageError), (404, ObjectNotFoundError)],
)
def test_refusal_is_an_error_without_secrets(fetcher, start_http_server, status, error_type):
    endpoint = start_http_server(
        lambda request: request.send_body(b"", status, {"Location": request.path})
    )

    [error] = fetch_all(fetcher, [endpoint.replace("//", "//user:secret@") + "/clip?key=secret"])

    assert type(error) is error_type
    assert f"{endpoint}/clip" in str(error)
    assert "secret" not in str(error)


def test_non_ascii_password_is_sent_as_utf8(fetcher, start_http_server):
    headers = []

    def handle_request(request):
        headers.append(request.headers["Authorization"])
        request.send_body(b"data")

    fetch_all(fetcher, [start_http_server(handle_request).replace("//", "//a:%C3%A9@") + "/clip"])

    assert headers == ["Basic YTrDqQ=="]


def send_short_body(request):
    request.send_body(b"da", headers={"Content-Length": 4})
    request.close_connection = True


TRANSIENT_FAULTS = {
    "429": lambda request: request.send_body(b"", 429),
    "500": lambda request: request.send_body(b"", 500),
    "disconnect": lambda request: setattr(request, "close_connection", True),
    "short": send_short_body,
    "short-chunked": lambda request: send_chunks(request, [b"da"], is_complete=False),
}


@pytest.mark.parametrize("send_fault", TRANSIENT_FAULTS.values(), ids=TRANSIENT_FAULTS)
def test_transient_http_fault_is_retried(fetcher, start_http_server, send_fault):
    handlers = iter([send_fault] * 3 + [lambda request: request.send_body(b"data")])
    endpoint = start_http_server(lambda request: next(handlers)(request))

    assert fetch_all(fetcher, [endpoint]) == [b"data"]


@pytest.mark.parametrize(
    "send_fault",
    [
        TRANSIENT_FAULTS["500"],
        send_short_body,
        lambda request: send_chunks(request, iter(lambda: bytes(MIB), None)),
        lambda request: request.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\ndata"),
        lambda request: request.send_body(
            b"da", 200, {"Content-Length": None, "Connection": "close"}
        ),
    ],
    ids=["500", "short", "endless", "long", "unframed"],
)
def test_broken_url_on_a_healthy_host_is_an_error(
    fetcher, start_http_server, monkeypatch, send_fault
):
    monkeypatch.setattr(http_failures, "URL_FAILURE_TIMEOUT_S", 0)
    monkeypatch.setattr(http_failures, "URL_FAILURE_LIMIT", 2)
    endpoint = start_http_server(
        lambda request: request.send_body(b"data") if request.path == "/" else send_fault(request)
    )
    assert fetch_all(fetcher, [endpoint]) == [b"data"]

    [error] = fetch_all(fetcher, [f"{endpoint}/broken?key=secret"])

    assert type(error) is StorageError
    assert "secret" not in str(error)
    assert fetch_all(fetcher, [endpoint]) == [b"data"]


@pytest.mark.parametrize("fault", ["is_down", "is_throttling"])
def test_s3_outage_outlasts_the_http_timeout(fetcher, s3_uri, fault_proxy, monkeypatch, fault):
    monkeypatch.setattr(http_failures, "HOST_OUTAGE_TIMEOUT_S", 0)
    key = "a b/é+[1]#?%20&.mp4"
    open_store(s3_uri).put(key, b"data")
    setattr(fault_proxy, fault, True)
    fetcher.submit(0, f"{s3_uri}/{key}")
    while fault_proxy.fault_counts.total() < 4:
        assert fetcher.collect() == []
        time.sleep(0.01)

    setattr(fault_proxy, fault, False)

    assert collect_results(fetcher, 1) == {0: b"data"}


@pytest.mark.parametrize(
    ("environment", "suffix", "error_type", "reason"),
    [
        ({}, "/missing", ObjectNotFoundError, "NoSuchKey"),
        ({}, "/key/", ObjectNotFoundError, "not the URI"),
        ({}, "/a/../b", StorageError, "segment"),
        ({"AWS_SKIP_SIGNATURE": "true"}, "/key", StorageError, "AccessDenied"),
        ({}, "-missing/key", StoreAccessError, "NoSuchBucket"),
        ({"AWS_ACCESS_KEY_ID": "incorrect"}, "/key", StoreAccessError, "InvalidAccessKeyId"),
        ({"AWS_SECRET_ACCESS_KEY": "incorrect"}, "/key", StoreAccessError, "SignatureDoesNotMatch"),
        ({"AWS_SESSION_TOKEN": "incorrect"}, "/key", StoreAccessError, "InvalidToken"),
    ],
)
def test_s3_refusal_is_attributed_to_the_object_or_the_store(
    fetcher, s3_uri, monkeypatch, environment, suffix, error_type, reason
):
    open_store(s3_uri).put("key", b"data")
    for name, value in environment.items():
        monkeypatch.setenv(name, value)

    [error] = fetch_all(fetcher, [s3_uri + suffix])

    assert type(error) is error_type
    assert reason in str(error)
    assert "incorrect" not in str(error)


def test_response_dropped_under_backpressure_is_not_a_failure(
    fetcher, start_http_server, monkeypatch
):
    monkeypatch.setattr(http_failures, "HOST_OUTAGE_TIMEOUT_S", 0)
    dropped = threading.Event()

    def stall_then_drop(request):
        send_short_body(request)
        time.sleep(0.5)
        dropped.set()

    def send_large_body(request):
        request.send_body(bytes(LIMIT_BYTES))

    handlers = iter([send_large_body, stall_then_drop, send_large_body])
    endpoint = start_http_server(lambda request: next(handlers)(request))
    fetch_all(fetcher, [endpoint])
    fetcher.submit(1, endpoint)
    assert dropped.wait(TIMEOUT_S)

    assert collect_results(fetcher, 1) == {1: bytes(LIMIT_BYTES)}


def test_unknown_host_is_an_error_of_the_object(fetcher, monkeypatch):
    def refuse_lookup(*arguments, **options):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", refuse_lookup)
    monkeypatch.setattr(http_failures, "UNRESOLVED_HOST_TIMEOUT_S", 0)

    [error] = fetch_all(fetcher, ["http://host.invalid/clip"])

    assert type(error) is StorageError
    assert "Name or service not known" in str(error)


def test_clock_skew_is_not_the_fault_of_the_object(fetcher, s3_uri, fault_proxy, monkeypatch):
    open_store(s3_uri).put("key", b"data")
    monkeypatch.setattr(bucket, "SIGNATURE_LIFETIME", timedelta(seconds=1))
    fault_proxy.latency_s = 1.1

    [error] = fetch_all(fetcher, [f"{s3_uri}/key"])

    assert type(error) is StoreAccessError
    assert "clock" in str(error)


def test_faults_cancellations_and_backpressure_never_stall(fetcher, start_http_server, tmp_path):
    generator = random.Random(0)
    bodies = [generator.randbytes(size_bytes) for size_bytes in (0, 10, 400 * KIB, LIMIT_BYTES + 1)]
    for index, body in enumerate(bodies):
        (tmp_path / str(index)).write_bytes(body)

    def handle_request(request):
        body = bodies[int(request.path[1:])]
        if generator.random() < 0.2:
            generator.choice(list(TRANSIENT_FAULTS.values()))(request)
        elif generator.random() < 0.4:
            send_chunks(request, [body])
        else:
            request.send_body(body)

    roots = [tmp_path, start_http_server(handle_request)]
    indexes = dict(enumerate(generator.choices(range(len(bodies)), k=600)))
    for key, index in indexes.items():
        fetcher.submit(key, f"{roots[key % 2]}/{index}")

    while indexes:
        for key, body in collect_batch(fetcher):
            assert body == bodies[indexes.pop(key)]
        if indexes and generator.random() < 0.1:
            key = generator.choice(list(indexes)[:32])
            fetcher.cancel(key)
            del indexes[key]
