"""No result depends on the order in which an S3 service lists its keys."""

import hashlib
import os
from urllib.parse import parse_qsl, quote

import pytest

from headrace.sources.listing import list_files
from headrace.storage.store import open_store
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore

PAGE_SIZE = 1000


def compute_hash(key):
    return hashlib.sha256(key.encode()).hexdigest()


def select_sorted(keys, start_after):
    return sorted(key for key in keys if key > start_after)


def select_reversed(keys, start_after):
    return select_sorted(keys, start_after)[::-1]


def select_by_hash(keys, start_after):
    """The offset is a position in the order of the hashes."""
    first_hash = start_after and compute_hash(start_after)
    return sorted((key for key in keys if compute_hash(key) > first_hash), key=compute_hash)


def select_by_directory(keys, start_after):
    """Each directory is sorted, and the directories are in reverse order."""
    keys = sorted(sorted(keys), key=os.path.dirname, reverse=True)
    return keys[keys.index(start_after) + 1 :] if start_after else keys


@pytest.fixture
def serve_keys(start_http_server, monkeypatch):
    """Return a function that serves a listing of keys, and returns the list of sent keys."""

    def serve(keys, select_keys, order_page=list):
        sent_keys = []

        def send_page(request):
            query = dict(parse_qsl(request.path.partition("?")[2]))
            token = query.get("continuation-token", f"0:{query.get('start-after', '')}")
            start, _, start_after = token.partition(":")
            matches = [key for key in keys if key.startswith(query.get("prefix", ""))]
            matches = select_keys(matches, start_after)[int(start) :]
            sent_keys.extend(page := order_page(matches[:PAGE_SIZE]))
            encode = quote if "encoding-type" in query else str
            body = "".join(
                f"<Contents><Key>{encode(key)}</Key><Size>1</Size>"
                "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
                for key in page
            )
            if matches[PAGE_SIZE:]:
                token = f"{int(start) + PAGE_SIZE}:{start_after}"
                body += "<IsTruncated>true</IsTruncated>"
                body += f"<NextContinuationToken>{token}</NextContinuationToken>"
            body += "<EncodingType>url</EncodingType>" * (encode is quote)
            request.send_body(f"<ListBucketResult>{body}</ListBucketResult>".encode())

        monkeypatch.setenv("AWS_ENDPOINT_URL", start_http_server(send_page))
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "dummy")
        return sent_keys

    return serve


all_orders = pytest.mark.parametrize(
    "select_keys", [select_sorted, select_reversed, select_by_hash]
)


@all_orders
@pytest.mark.parametrize("order_page", [list, sorted])
def test_glob_with_a_name_prefix_finds_every_key(serve_keys, select_keys, order_page):
    keys = [f"a/{year}-{index:04}" for year in (2025, 2026, 2027) for index in range(2500)]
    serve_keys(keys, select_keys, order_page)

    uris = list_files("s3://clips/a/2026-*")

    assert sorted(uris) == [f"s3://clips/a/2026-{index:04}" for index in range(2500)]


def test_glob_finds_every_key_if_only_each_directory_is_sorted(serve_keys):
    keys = [f"{name}/{index:04}" for name in ("w1", "w2", "w3x") for index in range(2500)]
    serve_keys([*keys, "w20-other", "x/other"], select_by_directory)

    assert sorted(list_files("s3://clips/w*/*")) == [f"s3://clips/{key}" for key in keys]


@all_orders
def test_irregular_key_in_a_later_page_loses_no_key(serve_keys, select_keys):
    paths = [f"{index:04}" for index in range(2500)] + ["1200//x"]
    serve_keys([f"a/{path}" for path in paths], select_keys)

    assert {info.path for info in open_store("s3://clips/a").list_objects()} == set(paths)


@all_orders
@pytest.mark.parametrize("order_page", [list, sorted])
@pytest.mark.parametrize("version_count", [10, 100, 2500])
def test_log_listing_has_the_newest_checkpoint_and_all_later_entries(
    serve_keys, select_keys, version_count, order_page
):
    versions = range(version_count)
    keys = [f"table/_delta_log/{version:020}.json" for version in versions]
    keys += [f"table/_delta_log/{version:020}.checkpoint.parquet" for version in (3, 5, 7)]
    serve_keys(keys, select_keys, order_page)
    log = DeltaLog(TableStore("s3://clips/table"))

    for first_version in (0, 4, 2):
        listing = log.list_files(first_version)

        assert listing.entry_versions == list(versions[first_version:])
        assert listing.checkpoint_version == 7


def test_service_that_has_sorted_once_gets_the_offset(serve_keys):
    sent_keys = serve_keys([f"a/{index:04}" for index in range(5000)], select_sorted)

    for expected_count in (2 * PAGE_SIZE + 1, 1):
        sent_keys.clear()
        objects = open_store("s3://clips/a").list_objects(start_after="4998")

        assert [info.path for info in objects] == ["4999"]
        assert len(sent_keys) == expected_count
