"""S3 keys that `obstore` cannot represent. MinIO refuses to store some of them."""

import email.utils
import os
from contextlib import closing
from urllib.parse import parse_qs, quote_plus, unquote
from xml.sax.saxutils import escape

import pytest

import headrace as hr
from headrace.errors import StorageError
from headrace.storage.backends.bucket import locate_object
from headrace.storage.backends.s3_listing import list_all_keys
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.store import open_object, open_store
from headrace.units import MIB
from tests.support.fetching import fetch_all
from tests.support.manifests import read_unique_rows

PAGE_KEY_COUNT = 2
REGULAR_KEYS = ["clips/1", "clips/2#", "clips/2#a", "clips/z +%41", "clips/zz"]


@pytest.fixture
def serve_keys(start_http_server, monkeypatch):
    """A function that serves a bucket whose objects hold their own keys."""

    def send_page(request, keys, query):
        is_encoded = "encoding-type" in query
        start = query.get("continuation-token", query.get("start-after", ""))
        keys = [key for key in sorted(keys) if key.startswith(query["prefix"]) and key > start]
        body = "<EncodingType>url</EncodingType>" * is_encoded
        for key in keys[:PAGE_KEY_COUNT]:
            body += (
                f"<Contents><Key>{quote_plus(key) if is_encoded else escape(key)}</Key>"
                f"<Size>{len(key)}</Size><LastModified>2024-01-01T00:00:00.000Z</LastModified>"
                "<ETag>1</ETag></Contents>"
            )
        if keys[PAGE_KEY_COUNT:]:
            token = "" if is_encoded else escape(keys[PAGE_KEY_COUNT - 1])
            body += "<IsTruncated>true</IsTruncated>"
            body += f"<NextContinuationToken>{token}</NextContinuationToken>"
        request.send_body(f"<ListBucketResult>{body}</ListBucketResult>".encode())

    def handle_request(request, keys):
        path, _, query = request.path.partition("?")
        key = unquote(path).removeprefix("/media").removeprefix("/")
        if not key:
            send_page(request, keys, {name: value for name, (value,) in parse_qs(query).items()})
        elif key in keys:
            headers = {"ETag": "1", "Last-Modified": email.utils.formatdate(usegmt=True)}
            if "Range" in request.headers:
                headers["Content-Range"] = f"bytes 0-{len(key) - 1}/{len(key)}"
            request.send_body(key.encode(), 206 if "Range" in request.headers else 200, headers)
        else:
            request.send_body(b"<Error><Code>NoSuchKey</Code></Error>", 404)

    def start_server(keys):
        endpoint = start_http_server(lambda request: handle_request(request, keys))
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")

    return start_server


def list_inputs(pattern, directory):
    return [row["uri"] for row in read_unique_rows(hr.read_files(pattern).source, directory)]


@pytest.mark.parametrize("key", ["clips//a", "clips/3//4/a", "clips/a\tb", "clips/a\x01/b"])
def test_irregular_key_is_listed_and_read(serve_keys, tmp_path, key):
    keys = sorted([*REGULAR_KEYS, key])
    serve_keys([*keys, "clips/directory/", "clips0"])

    uris = list_inputs("s3://media/clips", tmp_path)

    assert uris == [f"s3://media/{key}" for key in keys]
    with closing(Fetcher(MIB)) as fetcher:
        assert fetch_all(fetcher, uris) == [key.encode() for key in keys]
    assert open_object(f"s3://media/{key}").read() == key.encode()


def test_prefix_may_have_an_empty_segment(serve_keys, tmp_path):
    serve_keys(["clips//a", "clips//b/c", "clips/d"])

    assert list_inputs("s3://media/clips//*", tmp_path) == ["s3://media/clips//a"]


def test_key_with_a_dot_segment_is_an_input_that_cannot_be_read(serve_keys, tmp_path):
    serve_keys(["clips/../a", "clips/b"])

    uris = list_inputs("s3://media/clips", tmp_path)

    assert uris == ["s3://media/clips/../a", "s3://media/clips/b"]
    with pytest.raises(StorageError, match="rename the object"):
        open_object(uris[0])


def test_server_accepts_the_signatures_of_irregular_requests(s3_uri):
    bucket, _ = locate_object(s3_uri)
    content = os.urandom(8)
    open_store(s3_uri).put("a b/é+1", content)
    client, path = bucket.locate_key("a b/tab\tkey")
    client.put(path, content)

    keys = [info.path for info in list_all_keys(bucket, "a b/", "a b/a")]

    assert keys == ["a b/tab\tkey", "a b/é+1"]
    with closing(Fetcher(MIB)) as fetcher:
        assert fetch_all(fetcher, [f"{s3_uri}/{key}" for key in keys]) == [content] * 2
