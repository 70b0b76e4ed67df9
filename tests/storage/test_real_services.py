"""Behavior of the clouds that MinIO and Azurite lack, imitated by a gateway in front of them."""

import multiprocessing
import threading
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import parse_qs, unquote, urlsplit

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from headrace.errors import ManifestError, TableError
from headrace.protocol.messages.source import DeltaSource
from headrace.sources.delta import pin_snapshot
from headrace.sources.listing import list_files
from headrace.storage.failures import (
    StoreAccessError,
    UnexpectedResponseError,
    retry_while_unavailable,
)
from headrace.storage.store import get_delta_location, open_object, open_store
from headrace.table.delta.probe import probe_put_if_absent
from headrace.table.delta.table_store import TableStore
from tests.storage.test_gateway_responses import build_error, read_content
from tests.support.certificates import create_tls_context
from tests.support.http_server import LoopbackServer


def forward_request(request, address):
    with closing(HTTPConnection(address)) as connection:
        connection.request(request.command, request.path, request.body, dict(request.headers))
        response = connection.getresponse()
        body, headers = response.read(), dict(response.getheaders())
    for name in ("Transfer-Encoding", "Connection"):
        headers.pop(name, None)
    request.send_body(body, response.status, headers)


@pytest.fixture
def start_gateway():
    """A function that relays each request to `address`, unless `refuse_request` returns a reply."""

    def start_gateway(address, refuse_request=lambda request: None, tls_context=None):
        def handle_request(request):
            request.body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
            reply = refuse_request(request)
            request.send_body(*reply) if reply else forward_request(request, address)

        class Server(LoopbackServer):
            def server_activate(self):
                if tls_context:
                    self.socket = tls_context.wrap_socket(self.socket, server_side=True)
                super().server_activate()

        server = stack.enter_context(closing(Server(handle_request)))
        return server.endpoint.replace("http", "https" if tls_context else "http")

    with ExitStack() as stack:
        yield start_gateway


@pytest.fixture
def route_bucket(minio, s3_uri, start_gateway, monkeypatch):
    """A function that puts a gateway in front of a bucket with an object and a Delta table."""
    open_store(s3_uri).put("clips/a", b"data")
    url, options = get_delta_location(f"{s3_uri}/table")
    write_deltalake(url, pa.table({"uri": ["a"]}), storage_options=options)
    return lambda *arguments, **options: monkeypatch.setenv(
        "AWS_ENDPOINT_URL", start_gateway(minio.address, *arguments, **options)
    )


def access_bucket(uri, operation):
    """Use one of the clients, and check its result."""
    match operation:
        case "bytes" | "file":
            assert read_content(f"{uri}/clips/a", operation) == b"data"
        case "list" | "glob":
            pattern = f"{uri}/clips/{'a*' * (operation == 'glob')}"
            assert list_files(pattern) == [f"{uri}/clips/a"]
        case "put":
            assert TableStore(uri).put_if_absent("new", b"")
        case "delta":
            assert pin_snapshot(DeltaSource(f"{uri}/table")).snapshot.version == 0


for_each_client = pytest.mark.parametrize(
    "operation", ["bytes", "file", "list", "glob", "put", "delta"]
)


@for_each_client
@pytest.mark.parametrize(
    ("status", "code"), [(301, "PermanentRedirect"), (400, "AuthorizationHeaderMalformed")]
)
def test_bucket_of_another_region_is_reached(s3_uri, route_bucket, operation, status, code):
    def check_region(request):
        if "/eu-west-1/" not in unquote(request.path) + request.headers.get("Authorization", ""):
            return build_error(code), status, {"x-amz-bucket-region": "eu-west-1"}
        return None

    route_bucket(check_region)

    access_bucket(s3_uri, operation)


def test_endpoint_that_lacks_the_region_is_named(s3_uri, route_bucket, monkeypatch):
    monkeypatch.setattr(UnexpectedResponseError, "timeout_s", 0.1)
    route_bucket(lambda request: (b"", 301, {"x-amz-bucket-region": "eu-west-1"}))

    with pytest.raises(StoreAccessError, match="region eu-west-1, which AWS_ENDPOINT_URL"):
        access_bucket(s3_uri, "put")


@for_each_client
@pytest.mark.parametrize("session_token", ["", "dummy-token"])
def test_ca_bundle_is_trusted(
    s3_uri, route_bucket, monkeypatch, tmp_path, operation, session_token
):
    context, authority_path = create_tls_context(tmp_path)
    (tmp_path / "other").mkdir()
    _, bundle_path = create_tls_context(tmp_path / "other")
    bundle_path.write_text(f"{bundle_path.read_text()}# comment\n{authority_path.read_text()}")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(bundle_path))
    route_bucket(tls_context=context)
    if not session_token:
        return access_bucket(s3_uri, operation)
    monkeypatch.setenv("AWS_SESSION_TOKEN", session_token)

    # MinIO refuses the token, which shows that the handshake has passed the origin proxy.
    with pytest.raises((StoreAccessError, ManifestError), match="InvalidTokenId"):
        access_bucket(s3_uri, operation)


@for_each_client
@pytest.mark.parametrize("is_expired", [False, True])
def test_invalid_certificate_is_an_access_error(
    s3_uri, route_bucket, monkeypatch, tmp_path, operation, is_expired
):
    context, authority_path = create_tls_context(tmp_path, -1 if is_expired else 1)
    if is_expired:
        monkeypatch.setenv("AWS_CA_BUNDLE", str(authority_path))
    route_bucket(tls_context=context)

    with pytest.raises((StoreAccessError, ManifestError), match=r"certificate.*AWS_CA_BUNDLE"):
        access_bucket(s3_uri, operation)


@pytest.mark.parametrize("content", [None, "text"])
def test_unusable_ca_bundle_is_named(s3_uri, monkeypatch, tmp_path, content):
    if content:
        (tmp_path / "bundle").write_text(content)
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "bundle"))

    with pytest.raises(StoreAccessError, match=r"AWS_CA_BUNDLE=.*bundle"):
        open_store(s3_uri)


def test_prefix_is_listed_under_a_policy_for_its_contents(s3_uri, route_bucket):
    def apply_policy(request):
        url = urlsplit(request.path)
        name = "".join(url.path.split("/", 2)[2:]) or parse_qs(url.query).get("prefix", [""])[0]
        is_allowed = name.startswith(("clips/", "empty/"))
        return None if is_allowed else (build_error("AccessDenied"), 403)

    route_bucket(apply_policy)

    assert list_files(f"{s3_uri}/clips") == list_files(f"{s3_uri}/{{clips,clips}}")[:1]
    assert list_files(f"{s3_uri}/clips") == [f"{s3_uri}/clips/a"]
    for name in ("empty", "table"):
        with pytest.raises(ManifestError) as failure:
            list_files(f"{s3_uri}/{name}")
        assert str(failure.value) == f"cannot read {s3_uri}/{name}: HTTP 403 AccessDenied"


@pytest.mark.parametrize("honors_condition", [True, False])
def test_probe_does_not_wait_for_each_throttled_key(s3_uri, route_bucket, honors_condition):
    """After its first write, a key is throttled until another key has been written."""
    paths, lock = [], threading.Lock()

    def limit_writes(request):
        if request.command != "PUT":
            return None
        with lock:
            if request.path not in paths:
                return paths.append(request.path)
        if request.path == paths[-1]:
            return build_error("SlowDown"), 429
        return None if honors_condition else (b"", 200, {"ETag": '"1"'})

    route_bucket(limit_writes)

    if honors_condition:
        probe_put_if_absent(TableStore(s3_uri))
    else:
        with pytest.raises(TableError, match="no atomic put-if-absent"):
            probe_put_if_absent(TableStore(s3_uri))
    assert len(paths) >= 20


def test_blobs_are_deleted_without_blob_batch(az_emulator, connect_emulator, start_gateway):
    def refuse_batch(request):
        return (build_error("UnsupportedOperation"), 400) if "comp=batch" in request.path else None

    endpoint = start_gateway(urlsplit(az_emulator.endpoint).netloc, refuse_batch)
    store = open_store(connect_emulator("az", endpoint).create_bucket())
    for name in ("a b", "c/é", "kept"):
        store.put(name, b"")

    store.delete(["a b", "missing", "c/é"])

    assert [info.path for info in store.list_objects()] == ["kept"]


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
@pytest.mark.parametrize("cloud", ["s3", "gs", "az"])
def test_forked_processes_use_the_stores_and_files_of_their_parent(request, cloud):
    uri, content = request.getfixturevalue(f"{cloud}_uri"), bytes(range(256)) * 100_000
    store = open_store(uri)
    store.put("clip", content)
    file = open_object(f"{uri}/clip")
    offset = len(b"".join(file.read(100_000) for _ in range(200)))  # A prefetch is under way.

    def use_store(depth):
        assert file.read(100_000) == content[offset + (1 - depth) * 100_000 :][:100_000]
        retry_while_unavailable(lambda: store.put(f"child-{depth}", b"data"))
        assert read_content(f"{uri}/child-{depth}", "bytes") == b"data"
        if depth:
            run_forked(use_store, depth - 1)
        assert content.endswith(file.read())

    run_forked(use_store, 1)

    assert file.read() == content[offset:]
    assert sorted(store.list_names("")) == ["child-0", "child-1", "clip"]


def run_forked(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    process.start()
    process.join(100)
    process.kill()
    assert process.exitcode == 0


@for_each_client
def test_region_in_the_body_of_an_error_is_used(s3_uri, route_bucket, operation):
    def check_region(request):
        if "/eu-west-1/" not in unquote(request.path) + request.headers.get("Authorization", ""):
            return build_error("AuthorizationHeaderMalformed") + b"<Region>eu-west-1</Region>", 400
        return None

    route_bucket(check_region)

    access_bucket(s3_uri, operation)
