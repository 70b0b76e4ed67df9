import os
import threading
import traceback

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from headrace.errors import StorageError
from headrace.storage.failures import (
    ObjectExistsError,
    StoreAccessError,
    StoreUnavailableError,
    retry_while_unavailable,
)
from headrace.storage.store import get_delta_location, open_store
from headrace.units import MIB

OPERATIONS = {
    "read": lambda store: store.read("key"),
    "stat": lambda store: store.stat("key"),
    "put": lambda store: store.put("key", b"data"),
    "put_if_absent": lambda store: store.put_if_absent("key", b"data"),
    "list": lambda store: list(store.list_objects()),
    "delete": lambda store: store.delete(["key"]),
}
for_each_operation = pytest.mark.parametrize("operation", OPERATIONS.values(), ids=OPERATIONS)


@for_each_operation
@pytest.mark.parametrize("fault", ["is_down", "is_throttling"])
def test_outage_is_transient(s3_uri, fault_proxy, operation, fault):
    setattr(fault_proxy, fault, True)

    with pytest.raises(StoreUnavailableError):
        operation(open_store(s3_uri))


@for_each_operation
@pytest.mark.parametrize("variable", ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
def test_invalid_credentials_are_an_access_error(s3_uri, monkeypatch, operation, variable):
    monkeypatch.setenv(variable, "incorrect-value")

    with pytest.raises(StoreAccessError) as failure:
        operation(open_store(s3_uri))
    assert "incorrect-value" not in "".join(traceback.format_exception(failure.value))


@for_each_operation
def test_missing_bucket_is_an_access_error(s3_uri, operation):
    with pytest.raises(StoreAccessError, match="NoSuchBucket"):
        operation(open_store(f"{s3_uri}-missing"))


def test_forbidden_object_is_the_fault_of_that_object(s3_uri, monkeypatch):
    open_store(s3_uri).put("key", b"private")
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")

    with pytest.raises(StorageError, match="AccessDenied") as failure:
        open_store(s3_uri).read("key")
    assert failure.type is StorageError


def test_key_that_resembles_an_error_does_not_change_the_classification(s3_uri):
    with pytest.raises(StorageError, match="HTTP 404 NoSuchKey"):
        open_store(s3_uri).read("status code: 503 <Code>SlowDown/latest/api/token")


@pytest.mark.parametrize("is_metadata_disabled", [True, False])
def test_missing_credentials_are_an_access_error(
    s3_uri, monkeypatch, start_http_server, is_metadata_disabled
):
    metadata_paths = []

    def refuse_request(request):
        metadata_paths.append(request.path)
        request.close_connection = True

    monkeypatch.setenv("AWS_METADATA_ENDPOINT", start_http_server(refuse_request))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", str(is_metadata_disabled))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")

    with pytest.raises(StoreAccessError, match="AWS_ACCESS_KEY_ID"):
        retry_while_unavailable(lambda: open_store(s3_uri).read("key"))
    assert bool(metadata_paths) != is_metadata_disabled


def test_lost_reply_is_reported_as_unknown_outcome(s3_uri, fault_proxy):
    store = open_store(s3_uri)
    fault_proxy.lose_write_replies()

    with pytest.raises(StoreUnavailableError):
        store.put_if_absent("key", b"data")

    assert store.read("key") == b"data"
    with pytest.raises(ObjectExistsError):
        store.put_if_absent("key", b"data")


@pytest.mark.parametrize("step", ["?uploads", "partNumber=2", "?uploadId"])
def test_multipart_commit_survives_a_lost_reply(s3_uri, fault_proxy, tmp_path, step):
    data = os.urandom(6 * MIB)
    store = open_store(s3_uri)
    writer = store.open_writer("key", tmp_path)
    writer.local_path.write_bytes(data)
    assert writer.local_path.stat().st_mode & 0o777 == 0o600
    fault_proxy.lose_write_replies(path_contains=step)

    retry_while_unavailable(writer.commit)

    assert fault_proxy.fault_counts["lost_reply"] == 1
    assert store.read("key") == data


def test_reader_waits_through_an_outage(s3_uri, fault_proxy):
    store = open_store(s3_uri)
    store.put("key", b"data")
    reader = store.open_reader("key")
    fault_proxy.is_down = True
    threading.Timer(0.3, setattr, (fault_proxy, "is_down", False)).start()

    assert reader.read() == b"data"
    assert fault_proxy.fault_counts["dropped"] > 0


def test_retry_ends_on_timeout_or_stop(s3_uri, fault_proxy):
    store = open_store(s3_uri)
    fault_proxy.is_down = True
    stop = threading.Event()
    stop.set()

    for options in ({"timeout_s": 0.05}, {"stop": stop}):
        with pytest.raises(StoreUnavailableError):
            retry_while_unavailable(lambda: store.read("key"), **options)


def test_delta_options_reach_the_same_store(s3_uri, monkeypatch):
    monkeypatch.delenv("AWS_ALLOW_HTTP")
    table_uri = f"{s3_uri}/table"
    _, options = get_delta_location(table_uri)

    write_deltalake(table_uri, pa.table({"value": [1]}), storage_options=options)

    assert DeltaTable(table_uri, storage_options=options).version() == 0
    assert len(list(open_store(table_uri).list_objects("_delta_log"))) == 1


@pytest.mark.parametrize("name", ["read", "list", "delete"])
def test_truncated_response_is_transient(s3_uri, monkeypatch, start_http_server, name):
    def send_short_body(request):
        request.rfile.read(int(request.headers.get("Content-Length", 0)))
        headers = {"ETag": '"1"', "Last-Modified": request.date_time_string(), "Content-Length": 9}
        request.send_body(b"<", headers=headers)
        request.close_connection = True

    monkeypatch.setenv("AWS_ENDPOINT_URL", start_http_server(send_short_body))

    with pytest.raises(StoreUnavailableError):
        OPERATIONS[name](open_store(s3_uri))
