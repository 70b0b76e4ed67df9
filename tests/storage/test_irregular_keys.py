"""Google Cloud and Azure keys that cannot be read do not stop the listing of the others."""

from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

import pytest

import headrace as hr
from headrace.errors import StorageError
from headrace.storage.store import open_object
from tests.support.manifests import read_unique_rows

KEYS = sorted(
    [f"clips/{index:03}" for index in range(120)]
    + ["clips//first", "clips/050//a b+&é", "clips/050//c", "clips/099\tx", "clips/z//last"]
)
MARKER_KEYS = ["clips/", "clips/050/", "clips/z/"]


def list_keys(bucket_uri, directory):
    rows = read_unique_rows(hr.read_files(f"{bucket_uri}/clips/**").source, directory)
    return [row["uri"].removeprefix(f"{bucket_uri}/") for row in rows]


def test_azure_lists_irregular_keys(az_emulator, az_uri, tmp_path):
    for key in [*KEYS, *MARKER_KEYS, "other"]:
        az_emulator.put_object(az_uri, key, b"" if key.endswith(("/", "last")) else b"data")

    assert list_keys(az_uri, tmp_path) == KEYS
    with pytest.raises(StorageError, match="rename the object"):
        open_object(f"{az_uri}/clips//first")


def test_google_cloud_lists_irregular_keys(start_http_server, monkeypatch, tmp_path):
    def handle_request(request):
        query = {name: value for name, (value,) in parse_qs(urlsplit(request.path).query).items()}
        if unquote(request.path).removeprefix("/media/") in KEYS:
            headers = {"ETag": "1", "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
            return request.send_body(b"1", headers=headers)
        if "list-type" not in query:
            return request.send_body(b"<Error><Code>NoSuchKey</Code></Error>", 404)
        start_after = query.get("continuation-token", query.get("start-after", ""))
        keys = sorted(key for key in [*KEYS, *MARKER_KEYS, "other"] if key > start_after)
        keys = [key for key in keys if key.startswith(query["prefix"])]
        page = keys[: min(int(query.get("max-keys", 40)), 40)]
        body = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{int(key in KEYS)}</Size><ETag>1</ETag>"
            "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            for key in page
        )
        if page != keys:
            body += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
        request.send_body(f"<ListBucketResult>{body}</ListBucketResult>".encode())

    monkeypatch.setenv("STORAGE_EMULATOR_HOST", start_http_server(handle_request))

    assert list_keys("gs://media", tmp_path) == KEYS
