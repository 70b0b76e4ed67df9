"""Each client names an endpoint that can never work, and does not wait for it as for an outage."""

import socket
from contextlib import ExitStack, closing, suppress

import pytest

from headrace.errors import ManifestError, StorageError
from headrace.storage.backends import bucket, http_failures, scheme_probe
from headrace.storage.backends.obstore_module import load_obstore
from headrace.storage.failures import (
    Backoff,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
    UnexpectedResponseError,
)
from headrace.storage.store import open_store
from tests.storage.test_gateway_responses import build_error, read_content
from tests.storage.test_real_services import access_bucket
from tests.support.certificates import create_tls_context
from tests.support.http_server import LoopbackServer, RequestHandler

BUCKET_CLIENTS = [
    (f"{cloud}://bucket", operation)
    for cloud in ("s3", "az", "gs")
    for operation in ("bytes", "file", "list", "glob", "put", "delta")
]
REASONS = {
    "no TLS": "does not speak TLS",
    "cipher": "TLS handshake failed",
    "proxy": "proxy requires valid credentials",
}


@pytest.fixture(autouse=True)
def forbid_retries(monkeypatch):
    def record_failure(backoff, error):
        raise AssertionError(f"{error!r} counts as an outage")

    monkeypatch.setattr(Backoff, "record_failure", record_failure)
    # An earlier test may have had the same bucket name or port.
    http_failures._get_origin_health.cache_clear()
    bucket._create_bucket.cache_clear()


@pytest.fixture
def set_endpoint(monkeypatch):
    def set_endpoint(endpoint):
        for name in ("AWS_ENDPOINT_URL", "AZURE_STORAGE_ENDPOINT", "STORAGE_EMULATOR_HOST"):
            monkeypatch.setenv(name, endpoint)
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AZURE_STORAGE_ACCOUNT_NAME"):
            monkeypatch.setenv(name, "dummy")
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "ZHVtbXk=")

    return set_endpoint


@pytest.fixture
def start_server(tmp_path, monkeypatch):
    """A function that returns the URL of a server with the fault at `faults[0]`, if it has one."""
    context, authority_path = create_tls_context(tmp_path)
    monkeypatch.setenv("SSL_CERT_FILE", str(authority_path))
    monkeypatch.setattr(RequestHandler, "do_CONNECT", RequestHandler.do_GET, raising=False)

    def respond(request):
        status = 407 if request.command == "CONNECT" else 404
        request.send_body(build_error("NoSuchKey"), status, {"Connection": "close"})

    def start(faults):
        class Server(LoopbackServer):
            def finish_request(self, request, client_address):
                if faults == ["proxy"]:
                    super().finish_request(request, client_address)
                elif faults == ["no TLS"]:
                    request.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")
                elif faults == ["cipher"]:
                    request.sendall(b"\x15\x03\x03\x00\x02\x02\x28")  # handshake_failure
                else:
                    with context.wrap_socket(request, server_side=True) as connection:
                        return super().finish_request(connection, client_address)
                while request.recv(1 << 16):  # Closing with unread bytes would send a reset.
                    pass
                return None

            def handle_error(self, request, client_address):
                """The clients abort their connections."""

        endpoint = stack.enter_context(closing(Server(respond))).endpoint
        if faults == ["proxy"]:
            for name in ("no_proxy", "NO_PROXY"):
                monkeypatch.delenv(name, raising=False)
            for name in ("https_proxy", "HTTPS_PROXY"):
                monkeypatch.setenv(name, endpoint)
        return endpoint.replace("http", "https")

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize("fault", REASONS)
@pytest.mark.parametrize(("uri", "operation"), BUCKET_CLIENTS)
def test_unusable_endpoint_of_a_bucket_is_named(start_server, set_endpoint, uri, operation, fault):
    set_endpoint(start_server([fault]))

    with pytest.raises((StoreAccessError, ManifestError), match=REASONS[fault]):
        access_bucket(uri, operation)


@pytest.mark.parametrize("fault", REASONS)
@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_unusable_host_fails_its_inputs_and_a_proxy_none(start_server, mode, fault):
    with pytest.raises(StorageError, match=REASONS[fault]) as result:
        read_content(f"{start_server([fault])}/clip", mode)

    assert isinstance(result.value, StoreAccessError) == (fault == "proxy")


@pytest.mark.parametrize("fault", ["no TLS", "cipher"])
def test_failed_handshake_after_a_response_is_an_outage(start_server, set_endpoint, fault):
    set_endpoint(start_server(faults := []))
    with pytest.raises(ObjectNotFoundError):
        open_store("s3://bucket").read("key")
    faults.append(fault)

    with pytest.raises(StoreUnavailableError, match=REASONS[fault]):
        open_store("s3://bucket").read("key")


@pytest.mark.parametrize(
    ("cause", "has_endpoint", "expected_type", "reason"),
    [
        ("AlertReceived(\n CertificateRequired", True, StoreAccessError, "client certificate"),
        ("kind: Redirect,\n source: TooManyRedirects", True, StoreAccessError, "redirects"),
        ("Connect,\n TunnelUnsuccessful", True, StoreUnavailableError, "the proxy"),
        ("lookup address information: No address", True, StoreUnavailableError, "host name"),
        ("lookup address information: No address", False, UnexpectedResponseError, "AWS_REGION"),
        ("https://host/ProxyAuthRequired", True, StoreUnavailableError, "error sending request$"),
    ],
)
def test_cause_in_the_debug_text_is_named(cause, has_endpoint, expected_type, reason):
    options = dict.fromkeys(["aws_access_key_id", "aws_secret_access_key", "aws_region"], "dummy")
    options |= {"aws_endpoint": "https://127.0.0.1:1"} if has_endpoint else {}
    text = f"HTTP error: error sending request\n\nDebug source:\n{cause}"

    with (
        pytest.raises(StorageError, match=reason) as result,
        bucket.Bucket("s3://bucket", options, "").translate_errors("read", "key"),
    ):
        raise load_obstore().exceptions.GenericError(text)

    assert type(result.value) is expected_type


@pytest.mark.parametrize("cloud", ["s3", "az", "gs"])
@pytest.mark.parametrize("endpoint", ["http://127.0.0.1:99999", "http://127.0.0.1:1\n", "ftp://"])
def test_invalid_endpoint_is_named(set_endpoint, cloud, endpoint):
    set_endpoint(endpoint)

    with pytest.raises(StoreAccessError, match="no valid HTTP URL"):
        open_store(f"{cloud}://bucket")


@pytest.mark.parametrize("name", ["AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"])
def test_line_break_in_a_variable_is_named(set_endpoint, monkeypatch, name):
    set_endpoint("http://127.0.0.1:1")
    monkeypatch.setenv(name, "dummy\n")

    with pytest.raises(StoreAccessError, match=f"{name} has a line break"):
        open_store("s3://bucket")


@pytest.mark.parametrize("operation", ["bytes", "list", "glob", "put"])
@pytest.mark.parametrize(
    ("status", "body", "reason"),
    [
        (301, build_error("PermanentRedirect"), "AWS_REGION"),
        (400, b"Client sent an HTTP request to an HTTPS server.", "scheme https"),
    ],
)
def test_wrong_endpoint_is_named(start_http_server, set_endpoint, operation, status, body, reason):
    set_endpoint(start_http_server(lambda request: request.send_body(body, status)))

    with pytest.raises((StoreAccessError, ManifestError), match=reason):
        access_bucket("s3://bucket", operation)


@pytest.mark.parametrize(("uri", "operation"), BUCKET_CLIENTS)
@pytest.mark.parametrize("status", [403, 502])
def test_proxy_that_forbids_the_endpoint_differs_from_an_outage(
    start_http_server, set_endpoint, monkeypatch, uri, operation, status
):
    monkeypatch.setattr(RequestHandler, "do_CONNECT", RequestHandler.do_GET, raising=False)
    proxy_url = start_http_server(lambda request: request.send_body(b"", status))
    for name, value in {"no_proxy": "", "https_proxy": proxy_url}.items():
        monkeypatch.setenv(name, value)
        monkeypatch.setenv(name.upper(), value)
    set_endpoint("https://127.0.0.1:1")
    reason = "proxy forbids this host" if status == 403 else "counts as an outage"

    with pytest.raises((StoreAccessError, ManifestError, AssertionError), match=reason):
        access_bucket(uri, operation)


@pytest.mark.parametrize(("uri", "operation"), BUCKET_CLIENTS)
@pytest.mark.parametrize("has_tls", [True, False])
def test_tls_server_that_closes_a_plain_connection_differs_from_an_outage(
    set_endpoint, monkeypatch, tmp_path, uri, operation, has_tls
):
    context, _ = create_tls_context(tmp_path)

    class Server(LoopbackServer):
        def finish_request(self, request, client_address):
            with suppress(OSError):
                context.wrap_socket(request, server_side=True).close() if has_tls else None

    def check_failure(backoff, error):
        if isinstance(error, UnexpectedResponseError):
            raise StoreAccessError(str(error))
        assert has_tls, "it counts as an outage"
        return 0.01

    monkeypatch.setattr(Backoff, "record_failure", check_failure)
    monkeypatch.setattr(scheme_probe, "_PROBE_INTERVAL_S", 0.0)
    reason = "needs the scheme https" if has_tls else "counts as an outage"

    with closing(Server(None)) as server:
        set_endpoint(server.endpoint)
        with pytest.raises((StoreAccessError, ManifestError, AssertionError), match=reason):
            access_bucket(uri, operation)


@pytest.mark.parametrize(("uri", "operation"), BUCKET_CLIENTS)
@pytest.mark.parametrize("status", [301, 302, 307, 308])
def test_redirect_loop_is_named(start_http_server, set_endpoint, uri, operation, status):
    def redirect_request(request):
        request.send_body(b"", status, {"Location": request.path, "Connection": "close"})

    set_endpoint(start_http_server(redirect_request))

    with pytest.raises((StorageError, ManifestError), match=f"redirects|HTTP {status}"):
        access_bucket(uri, operation)


@pytest.mark.xfail(reason="the name may exist later", raises=AssertionError, strict=True)
def test_custom_endpoint_whose_name_does_not_exist_ends_the_wait(set_endpoint, monkeypatch):
    def fail_lookup(*arguments, **options):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    def check_failure(backoff, error):
        assert isinstance(error, UnexpectedResponseError), "it counts as an outage"
        raise StoreAccessError(str(error))

    monkeypatch.setattr(socket, "getaddrinfo", fail_lookup)
    monkeypatch.setattr(Backoff, "record_failure", check_failure)
    monkeypatch.setenv("no_proxy", "localhost")
    set_endpoint("http://localhost:1")

    with pytest.raises(StoreAccessError):
        access_bucket("s3://bucket", "bytes")


@pytest.mark.xfail(reason="it rarely becomes valid again", raises=StoreAccessError, strict=True)
def test_token_that_is_expired_for_one_request_is_no_fault_of_the_worker(
    start_http_server, set_endpoint, monkeypatch
):
    responses = iter([(build_error("ExpiredToken"), 400), (b"data", 200)])
    monkeypatch.setattr(Backoff, "record_failure", lambda backoff, error: 0.0)
    set_endpoint(start_http_server(lambda request: request.send_body(*next(responses))))

    access_bucket("s3://bucket", "bytes")
