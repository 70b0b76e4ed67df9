"""The proxy that keeps a bucket's token from other origins, with TLS and behind a user's proxy."""

import base64
import os
import select
import socket
import socketserver
import ssl
import threading
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from http.client import BadStatusLine, HTTPConnection

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from headrace.errors import StorageError
from headrace.storage.backends.origins import find_proxy_url, parse_origin
from headrace.storage.backends.redirects import BlockedRedirectError, build_proxy_options
from headrace.storage.failures import StoreAccessError, StoreUnavailableError
from headrace.storage.store import open_store
from tests.storage.test_redirected_tokens import OBJECT_HEADERS, SECRET
from tests.support.http_server import LoopbackServer

PROXY_AUTHORIZATION = "Basic " + base64.b64encode(b"user:p@ss").decode()


@pytest.fixture(autouse=True)
def environment(monkeypatch):
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AZURE_STORAGE_ACCOUNT_NAME"):
        monkeypatch.setenv(name, os.urandom(8).hex())  # Equal options would share their clients.
    monkeypatch.setenv("AWS_SESSION_TOKEN", SECRET)
    monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", f"sv=2019-12-12&sig={SECRET}")


@pytest.fixture
def tls_context(tmp_path, monkeypatch):
    key, now = Ed25519PrivateKey.generate(), datetime.now(UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "localhost")])
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1)
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(days=1))
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), critical=False)
        .sign(key, algorithm=None)
    )
    (tmp_path / "certificate").write_bytes(certificate.public_bytes(Encoding.PEM))
    (tmp_path / "key").write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate", tmp_path / "key")
    return context


@pytest.fixture(params=["http", "https"])
def start_server(request, tls_context):
    class Server(LoopbackServer):
        def server_activate(self):
            if request.param == "https":
                self.socket = tls_context.wrap_socket(self.socket, server_side=True)
            super().server_activate()

    def start_server(handler):
        server = stack.enter_context(closing(Server(handler)))
        return f"{request.param}://localhost:{server.server_port}"

    with ExitStack() as stack:
        yield start_server


def copy_between_sockets(first, second):
    peers = {first: second, second: first}
    while data := (source := select.select(peers, [], [])[0][0]).recv(65536):
        peers[source].sendall(data)


@pytest.fixture
def proxy_requests(monkeypatch):
    """The first request of each connection to the user's proxy, which reaches only loopback."""
    requests = []

    def relay_connection(request):
        requests.append((request.path, request.headers))
        request.close_connection, is_tunnel = True, request.command == "CONNECT"
        port = parse_origin("https://" * is_tunnel + request.path).port
        with socket.create_connection(("127.0.0.1", port)) as upstream:
            if is_tunnel:
                request.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            else:
                lines = [request.requestline, *map(": ".join, request.headers.items()), "", ""]
                upstream.sendall("\r\n".join(lines).encode())
            copy_between_sockets(upstream, request.connection)

    with closing(LoopbackServer(relay_connection)) as server:
        handler_type = server.RequestHandlerClass
        monkeypatch.setattr(handler_type, "do_CONNECT", handler_type.do_GET, raising=False)
        for name in ("HTTP_PROXY", "HTTPS_PROXY"):
            monkeypatch.setenv(name, server.endpoint.replace("//", "//user:p%40ss@"))
        yield requests


@pytest.fixture(params=["s3://bucket", "az://bucket"])
def open_bucket(request, monkeypatch):
    def open_bucket(endpoint):
        for name in ("AWS_ENDPOINT_URL", "AZURE_STORAGE_ENDPOINT"):
            monkeypatch.setenv(name, endpoint)
        return open_store(request.param)

    return open_bucket


@pytest.mark.parametrize("has_proxy", [False, True])
def test_token_does_not_follow_a_redirect_to_another_port(
    request, start_server, open_bucket, has_proxy
):
    target_requests = []

    def serve_object(request):
        target_requests.append(f"{request.path} {request.headers}")
        request.send_body(b"data", headers=OBJECT_HEADERS)

    proxy_requests = request.getfixturevalue("proxy_requests") if has_proxy else []
    headers = {"Location": start_server(serve_object) + "/object"}
    store = open_bucket(start_server(lambda request: request.send_body(b"", 303, headers)))

    assert store.read("clip") == b"data"
    with pytest.raises(BlockedRedirectError):
        store.put("clip", b"")

    assert len(target_requests) == 1 and SECRET not in target_requests[0]
    authorizations = {headers["Proxy-Authorization"] for _, headers in proxy_requests}
    assert list(authorizations) == [PROXY_AUTHORIZATION] * has_proxy


def test_token_does_not_follow_a_redirect_to_a_subdomain(start_server, open_bucket, proxy_requests):
    def redirect_request(request):
        request.send_body(b"", 303, {"Location": endpoint.replace("//", "//other.")})

    with pytest.raises(BlockedRedirectError):
        open_bucket(endpoint := start_server(redirect_request)).put("clip", b"")

    assert ["other." in path for path, _ in proxy_requests] == [False]


def test_endpoint_gets_unchanged_requests(start_server, open_bucket):
    data, bodies, requests = os.urandom(3_000_000), [], []

    def serve_object(request):
        requests.append((request.path.partition("?")[0], request.headers["Proxy-Authorization"]))
        bodies.append(request.rfile.read(int(request.headers.get("Content-Length", 0))))
        request.send_body(bodies[0] if request.command == "GET" else b"", headers=OBJECT_HEADERS)

    store = open_bucket(start_server(serve_object))
    store.put("a b", data)

    assert store.read("a b") == store.read("a b") == data
    assert requests == [("/bucket/a%20b", None)] * 3


def test_truncated_response_is_an_outage(start_server, open_bucket):
    def serve_object(request):
        request.send_body(b"data", headers=OBJECT_HEADERS | {"Content-Length": 5})
        request.close_connection = True

    with pytest.raises(StorageError) as failure:
        open_bucket(start_server(serve_object)).read("clip")

    assert failure.type is StoreUnavailableError


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_refused_connection_is_an_outage(open_bucket, scheme):
    with socket.socket() as unused, pytest.raises(StorageError) as failure:
        unused.bind(("127.0.0.1", 0))
        open_bucket(f"{scheme}://127.0.0.1:{unused.getsockname()[1]}").read("clip")

    assert failure.type is StoreUnavailableError


def test_request_without_the_password_is_refused(start_http_server):
    endpoint = start_http_server(lambda request: request.send_body(b"data"))
    options = build_proxy_options({"aws_endpoint": endpoint, "aws_region": "us-east-1"})
    address = options["proxy_url"].partition("@")[2]

    with closing(HTTPConnection(address)) as connection, pytest.raises(BadStatusLine, match="000"):
        connection.request("GET", f"{endpoint}/clip")
        connection.getresponse()


@pytest.mark.parametrize(
    ("host", "has_proxy"),
    [
        ("s3.eu-west-1.amazonaws.com", False),
        ("bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com", False),
        ("account.blob.core.windows.net/", False),
        ("s3.us-east-1.elb.amazonaws.com", True),
        ("s3.amazonaws.com.example", True),
    ],
)
def test_cloud_services_get_no_proxy(host, has_proxy):
    options = {"aws_endpoint": f"https://{host}", "aws_region": "us-east-1"}

    assert bool(build_proxy_options(options)) == has_proxy


@pytest.mark.parametrize(
    ("host", "is_excluded"),
    [
        ("10.1.2.3", True),
        ("[0::1]:9000", True),
        ("A.store.example", True),
        ("restore.example", False),
    ],
)
def test_no_proxy_has_networks_and_domains(monkeypatch, host, is_excluded):
    monkeypatch.setenv("all_proxy", "proxy.example:3128")
    monkeypatch.setenv("no_proxy", "10.0.0.0/8, ::1, .store.example")

    url = find_proxy_url(parse_origin(f"https://{host}"), "AWS")

    assert url == ("" if is_excluded else "http://proxy.example:3128")


@pytest.fixture
def socks_proxy():
    """A SOCKS5 proxy that reaches only loopback, and records the target of each request."""

    class Handler(socketserver.StreamRequestHandler):
        rbufsize = 0

        def read_field(self, size_bytes=None):
            size_bytes = self.read_field(1)[0] if size_bytes is None else size_bytes
            return self.connection.recv(size_bytes, socket.MSG_WAITALL)

        def handle(self):
            _, methods = self.read_field(1), self.read_field()
            self.wfile.write(bytes([5, max(methods)]))
            if 2 in methods:
                _, user_name, password = self.read_field(1), self.read_field(), self.read_field()
                is_refused = (user_name, password) != (b"user", b"p@ss")
                self.wfile.write(bytes([1, is_refused]))
                if is_refused:
                    return
            host = self.read_field({1: 4, 3: None, 4: 16}[self.read_field(4)[3]])
            port = int.from_bytes(self.read_field(2))
            server.targets.append((host, port))
            with socket.create_connection(("127.0.0.1", port)) as upstream:
                self.wfile.write(b"\5\0\0\3\5proxy\0\0")
                copy_between_sockets(upstream, self.connection)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads, server.block_on_close, server.targets = True, False, []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("prefix", ["socks5://", "socks5h://user:p%40ss@"])
def test_redirects_are_restricted_behind_a_socks_proxy(
    monkeypatch, socks_proxy, start_server, open_bucket, prefix
):
    def handle_request(request):
        if request.command == "GET":
            request.send_body(b"data", headers=OBJECT_HEADERS)
        else:
            request.send_body(b"", 303, {"Location": f"{target_endpoint}/object"})

    monkeypatch.setenv("ALL_PROXY", f"{prefix}127.0.0.1:{socks_proxy.server_address[1]}")
    target_requests = []
    target_endpoint = start_server(target_requests.append)
    store = open_bucket(endpoint := start_server(handle_request))

    assert store.read("clip") == b"data"
    with pytest.raises(BlockedRedirectError):
        store.put("clip", b"")

    assert not target_requests
    targets = {(host == b"localhost", port) for host, port in socks_proxy.targets}
    assert targets == {("socks5h" in prefix, parse_origin(endpoint).port)}


def test_refused_socks_password_never_gives_a_direct_connection(
    monkeypatch, socks_proxy, start_http_server, open_bucket
):
    monkeypatch.setenv(
        "ALL_PROXY", f"socks5://user:other@127.0.0.1:{socks_proxy.server_address[1]}"
    )
    requests = []

    with pytest.raises(StoreUnavailableError):
        open_bucket(start_http_server(requests.append)).read("clip")

    assert not requests


@pytest.mark.parametrize("url", ["socks4://127.0.0.1:1", "socks5://127.0.0.1:x", "ftp://127.0.0.1"])
def test_unsupported_proxy_is_refused(monkeypatch, url):
    monkeypatch.setenv("ALL_PROXY", url)

    with pytest.raises(StoreAccessError, match="socks5h"):
        build_proxy_options({"aws_endpoint": "http://127.0.0.1:2", "aws_region": "us-east-1"})
