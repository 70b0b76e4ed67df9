"""Listings that fail partway, in each order that a service may have, and of literal prefixes."""

import base64
from urllib.parse import parse_qsl

import pytest

from headrace.sources.listing import list_files
from headrace.storage.failures import StoreUnavailableError
from headrace.storage.interface import ObjectInfo
from headrace.storage.listing_order import retry_listing

PAGE_SIZE = 2
# The order of Azure's hierarchical namespace. By bytes, "day1-extra/" precedes "day1/".
PATHS = ["day1/a", "day1/b", "day1/c", "day1-extra/a", "day1.mp4", "day2/a"]


def list_with_one_failure(first_paths, later_paths):
    attempts = iter([first_paths])

    def list_objects():
        paths = next(attempts, later_paths)
        yield from (ObjectInfo(path, 1, 0, "") for path in paths)
        if paths is first_paths:
            raise StoreUnavailableError("HTTP 503")

    return [info.path for info in retry_listing(list_objects)]


@pytest.mark.parametrize("paths", [PATHS, sorted(PATHS), PATHS[::-1]])
def test_restarted_listing_yields_each_object_once_in_any_order(paths):
    for count in range(len(paths) + 1):
        assert list_with_one_failure(paths[:count], paths) == paths


def test_restarted_listing_loses_nothing_if_its_last_object_was_deleted():
    assert set(list_with_one_failure(PATHS[:2], [PATHS[0], *PATHS[2:]])) == set(PATHS)


def test_restarted_listing_in_another_order_loses_no_object():
    assert set(list_with_one_failure(["a", "b"], ["c", "b", "a"])) == {"a", "b", "c"}


def test_restarted_sorted_listing_repeats_nothing_after_a_deletion():
    paths = [f"{index:03}" for index in range(100)]

    assert list_with_one_failure(paths[:50], paths[1:]) == paths


@pytest.mark.parametrize(("failure_count", "expected_start_count"), [(1, 1), (8, 2)])
def test_hierarchical_namespace_is_listed_through_failures(
    start_http_server, monkeypatch, failure_count, expected_start_count
):
    starts = []

    def send_page(request):
        starts.append(start := int(dict(parse_qsl(request.path)).get("marker", 0)))
        if start == PAGE_SIZE and starts.count(start) <= failure_count:
            return request.send_body(b"<Error><Code>ServerBusy</Code></Error>", 503)
        blobs = "".join(
            f"<Blob><Name>{path}</Name><Properties><Content-Length>1</Content-Length>"
            "<Last-Modified>Mon, 01 Jan 2024 00:00:00 GMT</Last-Modified>"
            "<Content-Type>video/mp4</Content-Type></Properties></Blob>"
            for path in PATHS[start : start + PAGE_SIZE]
        )
        marker = start + PAGE_SIZE if PATHS[start + PAGE_SIZE :] else ""
        body = f"<Blobs>{blobs}</Blobs><NextMarker>{marker}</NextMarker>"
        request.send_body(f"<EnumerationResults>{body}</EnumerationResults>".encode())

    monkeypatch.setenv(
        "AZURE_STORAGE_CONNECTION_STRING",
        f"AccountName=dummy;AccountKey={base64.b64encode(b'dummy').decode()};"
        f"BlobEndpoint={start_http_server(send_page)}",
    )

    assert list_files("az://clips/**") == [f"az://clips/{path}" for path in PATHS]
    assert starts.count(0) == expected_start_count


@pytest.mark.parametrize(("match_count", "max_listed_count"), [(3, 3), (1500, 2000)])
def test_s3_glob_lists_only_its_literal_prefix(
    start_http_server, monkeypatch, match_count, max_listed_count
):
    counts = {"2025": 5000, "2026": match_count, "2027": 5000}
    keys = [f"a/{year}-{index:04}" for year, count in counts.items() for index in range(count)]
    listed_keys = []

    def send_page(request):
        query = dict(parse_qsl(request.path.partition("?")[2]))
        offset = query.get("continuation-token") or query.get("start-after", "")
        matches = [key for key in keys if key.startswith(query["prefix"]) and key > offset]
        listed_keys.extend(page := matches[:1000])
        body = "".join(
            f"<Contents><Key>{key}</Key><Size>1</Size>"
            "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            for key in page
        )
        if page != matches:
            body += "<IsTruncated>true</IsTruncated>"
            body += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        request.send_body(f"<ListBucketResult>{body}</ListBucketResult>".encode())

    monkeypatch.setenv("AWS_ENDPOINT_URL", start_http_server(send_page))
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "dummy")

    uris = list_files("s3://clips/a/2026-*")

    assert uris == [f"s3://clips/a/2026-{index:04}" for index in range(match_count)]
    assert len(listed_keys) <= max_listed_count
