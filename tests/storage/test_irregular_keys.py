"""Google Cloud and Azure keys that cannot be read do not stop the listing of the others."""

import json
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

import headrace as hr
from headrace.errors import StorageError
from headrace.storage.store import open_object, open_store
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


def test_azure_lists_irregular_keys_with_an_oauth_token(start_http_server, monkeypatch):
    page = (
        b"<EnumerationResults><Blobs><Blob><Name>clips//a</Name><Properties>"
        b"<Last-Modified>Mon, 01 Jan 2024 00:00:00 GMT</Last-Modified>"
        b"<Content-Length>1</Content-Length><Content-Type>video/mp4</Content-Type>"
        b"</Properties></Blob></Blobs></EnumerationResults>"
    )

    def handle_request(request):
        request.send_body(page, 200 if request.headers["Authorization"] == "Bearer dummy" else 401)

    endpoint = start_http_server(handle_request)
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", endpoint)
    monkeypatch.setenv("AZURE_MSI_ENDPOINT", endpoint)
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "dummy")
    monkeypatch.setenv("AZURE_STORAGE_TOKEN", "dummy")

    assert [info.path for info in open_store("az://media").list_objects()] == ["clips//a"]


@pytest.mark.parametrize("has_credentials", [False, True])
def test_google_cloud_lists_irregular_keys(
    start_http_server, monkeypatch, tmp_path, has_credentials
):
    def handle_request(request):
        if has_credentials and not request.headers.get("Authorization", "").startswith("Bearer e"):
            return request.send_body(b"", 401)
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

    variable = "GOOGLE_BASE_URL" if has_credentials else "STORAGE_EMULATOR_HOST"
    monkeypatch.setenv(variable, start_http_server(handle_request))
    if has_credentials:  # The client signs its own token with this key.
        key = rsa.generate_private_key(65537, 2048)
        pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()).decode()
        account = {"private_key": pem, "private_key_id": "1", "client_email": "dummy@example.com"}
        monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", json.dumps(account))

    assert list_keys("gs://media", tmp_path) == KEYS
