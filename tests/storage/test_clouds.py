"""Configuration and faults of Google Cloud Storage and Azure, against their emulators."""

import base64
import threading
import traceback
from contextlib import closing

import pyarrow as pa
import pytest
from deltalake import write_deltalake

import headrace as hr
from headrace.storage.backends.cloud_options import read_cloud_options
from headrace.storage.failures import (
    ObjectExistsError,
    ObjectNotFoundError,
    StoreAccessError,
    StoreUnavailableError,
)
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import get_delta_location, open_store
from headrace.storage.uri import redact_text
from headrace.units import MIB
from tests.support.cloud_emulators import AZURE_ACCOUNT, AZURE_KEY
from tests.support.fault_proxy import FaultProxy
from tests.support.fetching import fetch_all
from tests.support.manifests import read_fingerprint, read_unique_rows

OPERATIONS = [
    lambda store: store.read("key"),
    lambda store: store.stat("key"),
    lambda store: store.put("key", b"data"),
    lambda store: store.put_if_absent("key", b"data"),
    lambda store: list(store.list_objects()),
]


@pytest.fixture(params=["gs", "az"])
def scheme(request):
    return request.param


@pytest.fixture
def proxy(scheme, connect_emulator):
    with closing(FaultProxy(connect_emulator(scheme).endpoint)) as proxy:
        yield proxy


@pytest.fixture
def bucket_uri(scheme, connect_emulator, proxy):
    return connect_emulator(scheme, proxy.endpoint).create_bucket()


@pytest.fixture
def fetcher():
    with closing(Fetcher(MIB)) as fetcher:
        yield fetcher


@pytest.mark.parametrize("fault", ["is_down", "is_throttling"])
def test_outage_is_transient_and_delays_a_fetch(bucket_uri, proxy, fetcher, fault):
    store = open_store(bucket_uri)
    store.put("key", b"data")
    setattr(proxy, fault, True)

    for operation in [*OPERATIONS, lambda store: store.delete(["key"])]:
        with pytest.raises(StoreUnavailableError):
            operation(store)
    threading.Timer(0.2, setattr, (proxy, fault, False)).start()
    body, error = fetch_all(fetcher, [f"{bucket_uri}/key", f"{bucket_uri}/missing"])

    assert body == b"data" and type(error) is ObjectNotFoundError


def test_missing_objects_can_be_deleted_after_one_was_read(bucket_uri):
    store = open_store(bucket_uri)
    store.put("key", b"data")
    with pytest.raises(ObjectNotFoundError):
        store.read("missing")

    store.delete(["missing"])
    store.delete(["missing", "key"])

    assert not list(store.list_objects())


def test_missing_bucket_is_an_access_error(bucket_uri, fetcher):
    for operation in OPERATIONS:
        with pytest.raises(StoreAccessError, match=r"NoSuchBucket|ContainerNotFound"):
            operation(open_store(f"{bucket_uri}-missing"))
    assert type(fetch_all(fetcher, [f"{bucket_uri}-missing/key"])[0]) is StoreAccessError


def test_lost_reply_is_reported_as_unknown_outcome(bucket_uri, proxy):
    store = open_store(bucket_uri)
    proxy.lose_write_replies()

    with pytest.raises(StoreUnavailableError):
        store.put_if_absent("key", b"data")
    with pytest.raises(ObjectExistsError):
        store.put_if_absent("key", b"other")
    assert store.read("key") == b"data"


def test_manifests_and_listings_are_read_from_a_bucket(bucket_uri, tmp_path):
    store = open_store(bucket_uri)
    store.put("week 1/clips.csv", b"id,uri\n7,../clips/a#1.mp4\n")
    store.put("clips/a#1.mp4", b"old")
    manifest = hr.read_manifest(f"{bucket_uri}/week 1", id_column="id").source
    files = hr.read_files(f"{bucket_uri}/clips/*.mp4").source
    fingerprint = read_fingerprint(files, tmp_path)

    for source in (manifest, files):
        uris = [row["uri"] for row in read_unique_rows(source, tmp_path)]
        assert uris == [f"{bucket_uri}/clips/a#1.mp4"]
    assert read_fingerprint(files, tmp_path) == fingerprint
    store.put("clips/a#1.mp4", b"new")
    assert read_fingerprint(files, tmp_path) != fingerprint


def test_incorrect_azure_key_is_an_access_error(az_uri, az_emulator, monkeypatch, fetcher):
    key = base64.b64encode(b"incorrect-key").decode()
    ((name, value),) = az_emulator.build_environment(az_emulator.endpoint).items()
    monkeypatch.setenv(name, value.replace(AZURE_KEY, key))

    for operation in OPERATIONS:
        with pytest.raises(StoreAccessError) as failure:
            operation(open_store(az_uri))
        assert key not in "".join(traceback.format_exception(failure.value))
    assert type(fetch_all(fetcher, [f"{az_uri}/key"])[0]) is StoreAccessError


@pytest.mark.slow
@pytest.mark.parametrize("status", [403, 404, 503])
def test_failure_of_the_token_service_is_not_the_fault_of_an_object(
    start_http_server, monkeypatch, fetcher, status
):
    def refuse_request(request):
        request.rfile.read(int(request.headers.get("Content-Length", 0)))
        request.send_body(b"", status)

    endpoint = start_http_server(refuse_request)
    for name in ("AZURE_STORAGE_ENDPOINT", "AZURE_AUTHORITY_HOST"):
        monkeypatch.setenv(name, endpoint)
    for name in ("STORAGE_ACCOUNT", "CLIENT_ID", "CLIENT_SECRET", "TENANT_ID"):
        monkeypatch.setenv(f"AZURE_{name}", AZURE_ACCOUNT)

    (error,) = fetch_all(fetcher, ["az://clips/key"])

    assert type(error) is StoreAccessError and "no valid credentials" in str(error)


def test_azure_account_comes_from_a_connection_string_or_variables(monkeypatch):
    with pytest.raises(StoreAccessError, match="AZURE_STORAGE_ACCOUNT_NAME"):
        read_cloud_options("az")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT", "studio")
    monkeypatch.setenv("AZURE_STORAGE_KEY", "a2V5==")
    options = read_cloud_options("az")
    monkeypatch.delenv("AZURE_STORAGE_ACCOUNT")
    monkeypatch.delenv("AZURE_STORAGE_KEY")
    fields = "DefaultEndpointsProtocol=https;AccountName=studio;AccountKey=a2V5==;"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", f"{fields}EndpointSuffix=example")

    assert list(options.values()) == ["studio", "a2V5=="]
    endpoint = {"azure_storage_endpoint": "https://studio.blob.example"}
    assert read_cloud_options("az") == options | endpoint


@pytest.mark.parametrize("template", ["abfss://{}@{}.dfs", "wasbs://{}@{}.blob"])
def test_azure_uri_may_name_its_account(az_uri, template, fetcher, tmp_path):
    uri = template.format(az_uri.removeprefix("az://"), AZURE_ACCOUNT) + ".core.windows.net"
    open_store(az_uri).put("clips/a.mp4", b"data")
    table_url, options = get_delta_location(f"{uri}/catalog")
    write_deltalake(table_url, pa.table({"uri": ["../clips/a.mp4"]}), storage_options=options)

    for pipeline in (hr.read_files(f"{uri}/clips/*.mp4"), hr.read_delta(f"{uri}/catalog")):
        (row,) = read_unique_rows(pipeline.source, tmp_path)
        assert row["uri"] == f"{uri}/clips/a.mp4"
    assert fetch_all(fetcher, [row["uri"]]) == [b"data"]
    assert redact_text(uri) == uri


@pytest.mark.parametrize(
    ("host", "expected_message"),
    [("other.dfs.core.windows.net", "configures 'studio'"), ("studio.dfs.example", "ENDPOINT")],
)
def test_azure_credentials_are_not_used_for_another_host(monkeypatch, host, expected_message):
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT", "studio")

    with pytest.raises(StoreAccessError, match=expected_message):
        read_cloud_options(f"abfss://clips@{host}/a.mp4")
