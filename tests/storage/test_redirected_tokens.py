"""A bucket's endpoint redirects to another host, which must not get the token."""

from contextlib import closing

import pytest
from deltalake import DeltaTable

from headrace.errors import StorageError
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.store import get_delta_location, open_store
from tests.support.http_server import LoopbackServer

SECRET = "dummy-secret-0123456789"
OBJECT_HEADERS = {"ETag": '"1"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}

pytestmark = pytest.mark.parametrize("uri", ["s3://bucket", "az://bucket"])


@pytest.fixture
def target_requests(monkeypatch):
    """The paths and headers that the target of the redirects has received."""
    requests = []

    def serve_object(request):
        requests.append(f"{request.path} {request.headers}")
        if request.path != "/bucket/a%20b?ticket=1":
            request.send_body(b"<Error><Code>NoSuchKey</Code></Error>", 404)
        elif "Range" in request.headers:
            request.send_body(b"data", 206, OBJECT_HEADERS | {"Content-Range": "bytes 0-3/4"})
        else:
            request.send_body(b"data", headers=OBJECT_HEADERS)

    def redirect_request(request):
        path = request.path.partition("?")[0]
        location = f"http://localhost:{target.server_port}{path}?ticket=1"
        request.send_body(b"", 307, {"Location": location})

    with (
        closing(LoopbackServer(serve_object)) as target,
        closing(LoopbackServer(redirect_request)) as gateway,
    ):
        for name in ("AWS_ENDPOINT_URL", "AZURE_STORAGE_ENDPOINT"):
            monkeypatch.setenv(name, gateway.endpoint)
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AZURE_STORAGE_ACCOUNT_NAME"):
            monkeypatch.setenv(name, "dummy")
        monkeypatch.setenv("no_proxy", "127.0.0.1,localhost")
        monkeypatch.setenv("AWS_SESSION_TOKEN", SECRET)
        monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", f"sv=2019-12-12&sig={SECRET}")
        yield requests


def test_read_follows_a_redirect_without_the_token(target_requests, uri):
    store = open_store(uri)

    assert store.read("a b") == b"data"
    with store.open_reader("a b") as file:
        assert file.read() == b"data"
    with pytest.raises(ObjectNotFoundError):
        store.read("missing")

    assert SECRET not in "".join(target_requests)


def test_other_requests_do_not_follow_a_redirect(target_requests, uri):
    url, options = get_delta_location(f"{uri}/table")

    with pytest.raises(StorageError):
        open_store(uri).put("a", b"")
    with pytest.raises(OSError, match="error sending request"):
        DeltaTable(url, storage_options=options | {"max_retries": "0"})

    assert not target_requests


def test_listing_that_is_redirected_to_an_error_names_the_redirect(target_requests, uri):
    with pytest.raises(StorageError, match="configure the final endpoint"):
        list(open_store(uri).list_objects())

    assert SECRET not in "".join(target_requests)
