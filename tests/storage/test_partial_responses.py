"""Responses that have the status 200 and a `Content-Range`."""

import re

import pytest

from headrace.errors import StorageError
from headrace.storage.store import open_object
from tests.storage.test_gateway_responses import read_content

CONTENT = bytes(range(251)) * 1000
SIZE_BYTES = len(CONTENT)


def serve_range(request, total=SIZE_BYTES):
    if not (match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", ""))):
        return request.send_body(CONTENT)
    start = int(match[1])
    body = CONTENT[start : int(match[2] or len(CONTENT)) + 1]
    content_range = f"bytes {start}-{start + len(body) - 1}/{total}"
    return request.send_body(body, 200, {"Content-Range": content_range})


@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_ranges_with_the_status_200_give_the_whole_object(start_http_server, mode):
    assert read_content(f"{start_http_server(serve_range)}/clip", mode) == CONTENT


def test_range_of_an_unknown_size_is_not_the_whole_object(start_http_server):
    endpoint = start_http_server(lambda request: serve_range(request, "*"))

    with open_object(f"{endpoint}/clip") as file:
        assert file.read() == CONTENT


@pytest.mark.parametrize("last", [0, len(CONTENT) - 1, len(CONTENT)])
def test_whole_body_with_a_content_range_is_read_from_any_offset(start_http_server, last):
    headers = {"Content-Range": f"bytes 0-{last}/{len(CONTENT)}"}
    endpoint = start_http_server(lambda request: request.send_body(CONTENT, 200, headers))

    with open_object(f"{endpoint}/clip") as file:
        for offset in (200_000, 100_000):
            file.seek(offset)
            assert file.read(10) == CONTENT[offset : offset + 10]


@pytest.mark.parametrize("mode", ["bytes", "file"])
def test_cached_range_in_response_to_every_request_is_an_error(start_http_server, mode):
    headers = {"Content-Range": f"bytes 0-99/{len(CONTENT)}"}
    endpoint = start_http_server(lambda request: request.send_body(CONTENT[:100], 200, headers))

    with pytest.raises(StorageError, match=r"HTTP 206|expected a range"):
        read_content(f"{endpoint}/clip", mode)
