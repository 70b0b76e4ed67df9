"""What both HTTP clients send, and which responses the range reader takes for one version."""

import gzip
import itertools
import os
import pickle
import threading
from contextlib import closing

import pytest

from headrace.errors import StorageError
from headrace.storage.backends.request_chain import RequestChain
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.reader import iterate_ranges, read_without_readahead
from headrace.storage.store import open_object, open_store
from headrace.units import MIB
from tests.storage.test_gateway_responses import for_each_mode, read_content
from tests.storage.test_real_services import run_forked
from tests.support.fetching import fetch_all, send_chunks
from tests.support.http_server import LoopbackServer

DATA = os.urandom(3 * MIB)
MONDAY, TUESDAY = "Mon, 01 Jan 2024 00:00:00 GMT", "Tue, 02 Jan 2024 00:00:00 GMT"


def send_content(request, content=DATA, etag='"1"', modified=None):
    headers = {"ETag": etag, "Last-Modified": modified}
    if "Range" not in request.headers:
        return request.send_body(content, headers=headers)
    first, last = request.headers["Range"].removeprefix("bytes=").split("-")
    body = content[int(first) : int(last or len(content)) + 1]
    headers["Content-Range"] = f"bytes {first}-{int(first) + len(body) - 1}/{len(content)}"
    return request.send_body(body, 206 if body else 416, headers)


@for_each_mode
@pytest.mark.parametrize(
    ("host", "expected_host"),
    [
        ("BÜCHER.example:81", "xn--bcher-kva.example:81"),
        ("b%C3%BCcher.example", "xn--bcher-kva.example"),
        ("a_b.faß.example", "a_b.xn--fa-hia.example"),
    ],
)
def test_proxy_gets_punycode_and_no_fragment(
    start_http_server, monkeypatch, mode, host, expected_host
):
    def echo_request(request):
        names = ("Host", "Accept", "Proxy-Authorization")
        request.send_body(" ".join([request.path, *map(request.headers.get, names)]).encode())

    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("http_proxy", start_http_server(echo_request).replace("//", "//a:b@"))

    body = read_content(f"http://{host}/a/../é?b=%2b[]#fragment", mode).decode()

    expected_url = f"http://{expected_host}/a/../%C3%A9?b=%2b[]"
    assert body.split() == [expected_url, expected_host, "*/*", "Basic", "YTpi"]


@for_each_mode
def test_ten_redirects_are_followed(start_http_server, mode):
    def count_down(request):
        count = int(request.path[1:])
        request.send_body(b"data", 302 if count else 200, {"Location": f"/{count - 1}"})

    endpoint = start_http_server(count_down)

    assert read_content(f"{endpoint}/10", mode) == b"data"
    with pytest.raises(StorageError, match="more than 10 redirects"):
        read_content(f"{endpoint}/11", mode)


@for_each_mode
def test_cookie_of_a_redirect_reaches_only_its_target(start_http_server, mode):
    def handle_request(request):
        if request.path == "/login":
            return request.send_body(b"", 302, {"Location": "/clip", "Set-Cookie": "a=1; Path=/"})
        return request.send_body(request.headers.get("Cookie", "none").encode())

    endpoint = start_http_server(handle_request)

    assert read_content(f"{endpoint}/login", mode) == b"a=1"
    assert read_content(f"{endpoint}/clip", mode) == b"none"


def test_credentials_do_not_follow_a_redirect_to_another_host():
    chain = RequestChain("https://a.example/", headers={"Authorization": "Bearer dummy"})
    assert "Authorization" in chain.headers

    assert chain.follow_redirect(302, b"https://b.example/", ["a=1", "b=2; Domain=b.example"])

    assert chain.headers.keys().isdisjoint({"Authorization", "Cookie"})


@pytest.mark.parametrize(
    ("first", "later", "is_same"),
    [
        (('W/"1"', MONDAY), ('"1"', MONDAY), True),
        (('"1"', MONDAY), ('"1"', TUESDAY), True),
        (('"1"', MONDAY), ('"1"', None), True),
        ((None, MONDAY), ('"1"', MONDAY), True),
        (('"1"', MONDAY), ('"2"', MONDAY), False),
        (('"1"', MONDAY), (None, MONDAY), False),
        (('W/"1"', MONDAY), ('W/"1"', TUESDAY), False),
        ((None, MONDAY), (None, TUESDAY), False),
        ((None, MONDAY), (None, None), False),
    ],
)
def test_only_equal_validators_continue_a_read(start_http_server, first, later, is_same):
    validators = itertools.chain([first], itertools.repeat(later))
    url = start_http_server(lambda request: send_content(request, DATA, *next(validators)))

    with open_object(url) as file:
        if is_same:
            assert file.read() == DATA
        else:
            with pytest.raises(StorageError, match="the object changed"):
                file.read()


def test_reader_uses_only_the_servers_that_have_its_version(start_http_server):
    versions = itertools.cycle([(DATA, '"1"'), (DATA[::-1], '"2"'), (bytes(len(DATA)), '"3"')])

    with open_object(
        start_http_server(lambda request: send_content(request, *next(versions)))
    ) as file:
        for offset in (2 * MIB, 5, MIB):
            file.seek(offset)
            assert pickle.loads(pickle.dumps(file)).read() == file.read() == DATA[offset:]


def test_reader_needs_no_ranges_if_those_have_another_etag(start_http_server):
    request_indexes = itertools.count()

    def handle_request(request):
        if next(request_indexes) and "Range" in request.headers:
            return send_content(request, bytes(len(DATA)), '"edge"')
        return request.send_body(DATA, headers={"ETag": '"origin"'})

    with open_object(start_http_server(handle_request)) as file:
        file.seek(2 * MIB)
        assert pickle.loads(pickle.dumps(file)).read() == DATA[2 * MIB :]


@pytest.mark.parametrize("content", [b"", DATA], ids=["empty", "compressed"])
def test_object_without_a_usable_range_is_read_whole(start_http_server, content):
    def handle_request(request):
        if content:
            request.send_response_only = lambda status, send=request.send_response_only: (
                send(status),
                request.send_header("Content-Encoding", "gzip"),
            )
            request.close_connection = True
        send_content(request, content and gzip.compress(content))

    assert read_content(start_http_server(handle_request), "file") == content


def test_ranges_share_a_connection_and_transfer_only_their_bytes():
    requests = []

    def handle_request(request):
        requests.append((request.client_address, request.headers["Range"]))
        send_content(request)

    with closing(LoopbackServer(handle_request)) as server, open_object(server.endpoint) as file:
        assert file.read(100) == DATA[:100]
        assert read_without_readahead(file, len(DATA) - MIB, MIB) == DATA[-MIB:]
        assert list(iterate_ranges(file, [(MIB, 5), (MIB + 9, 1)]))[1] == DATA[MIB + 9 :][:1]

    addresses, ranges = zip(*requests, strict=True)
    assert ranges == ("bytes=0-65535", "bytes=2097152-3145727", "bytes=1048576-1048585")
    assert len(set(addresses)) == 1


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_process_does_not_consume_the_response_of_its_parent(start_http_server):
    def check_rest():
        assert b"".join(iter(lambda: file.read(1000), b"")) == DATA[500_000:]

    with open_object(start_http_server(send_content)) as file:
        for _ in range(500):
            file.read(1000)
        run_forked(check_rest)
        check_rest()


def open_all(uris, timeout_s=None):
    """Return what the stage after `fetch(mode="file")` receives."""
    with closing(Fetcher(MIB, DeferralLimits(min_file_bytes=0), timeout_s=timeout_s)) as fetcher:
        return pickle.loads(pickle.dumps(fetch_all(fetcher, uris)))


def test_fetch_of_a_file_requests_one_byte_and_pins_its_version(start_http_server):
    ranges, etags = [], ['"1"']

    def handle_request(request):
        ranges.append(request.headers["Range"])
        send_content(request, etag=etags[-1])

    (file,) = open_all([start_http_server(handle_request)])

    assert (file.seek(0, os.SEEK_END), ranges) == (len(DATA), ["bytes=0-0"])
    etags.append('"2"')
    with pytest.raises(StorageError, match="the object changed"):
        read_without_readahead(file, 0, 1)


@pytest.mark.parametrize("content", [b"", b"data"])
def test_fetch_gives_a_file_from_every_store(root_uri, start_http_server, content):
    open_store(root_uri).put("clip", content)
    handlers = [
        lambda request: send_content(request, content),
        lambda request: request.send_body(content),
        lambda request: send_chunks(request, [content]),
    ]

    *files, error = open_all(
        [f"{root_uri}/clip", *map(start_http_server, handlers), f"{root_uri}/missing"]
    )

    assert [file.read() for file in files] == [content] * 4
    assert isinstance(error, ObjectNotFoundError)


def test_silent_servers_time_out_together_in_the_fetch(start_http_server):
    is_finished = threading.Event()
    endpoint = start_http_server(
        lambda request: send_content(request) if request.path == "/good" else is_finished.wait()
    )

    file, *errors = open_all([f"{endpoint}/good", *[f"{endpoint}/silent"] * 10], timeout_s=1)
    is_finished.set()

    assert file.read() == DATA
    assert {type(error) for error in errors} == {TimeoutError}
