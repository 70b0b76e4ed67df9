"""A throttled request does not restart the operation that it is a part of."""

from contextlib import closing

import pytest

from headrace.storage.store import open_store
from headrace.table.delta.table_store import TableStore
from headrace.units import MIB
from tests.support.http_server import LoopbackServer

# This serves as the response both to the start and to the completion of an upload.
UPLOAD_RESULT = b"<Result><UploadId>1</UploadId><ETag>1</ETag></Result>"


@pytest.fixture
def accepted_sizes(monkeypatch):
    """The body size of each accepted request, by path. The first attempt of each gets 503."""
    seen_paths, sizes = set(), {}

    def handle_request(request):
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        if request.path not in seen_paths:
            seen_paths.add(request.path)
            request.send_body(b"<Error><Code>SlowDown</Code></Error>", 503)
        else:
            sizes[request.path] = len(body)
            request.send_body(UPLOAD_RESULT, headers={"ETag": '"1"'})

    with closing(LoopbackServer(handle_request)) as server:
        for name in ("AWS_ENDPOINT_URL", "STORAGE_EMULATOR_HOST"):
            monkeypatch.setenv(name, server.endpoint)
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "dummy")
        yield sizes


@pytest.mark.parametrize("is_streamed", [False, True])
def test_throttled_part_does_not_fail_its_upload(accepted_sizes, tmp_path, is_streamed):
    writer = open_store("s3://bucket").open_writer("file", tmp_path)
    writer.local_path.write_bytes(bytes(11 * MIB))
    if is_streamed:
        writer.upload_prefix()
    writer.commit()

    assert sum(size for path, size in accepted_sizes.items() if "partNumber" in path) == 11 * MIB


def test_throttled_key_does_not_fail_a_deletion(accepted_sizes):
    TableStore("gs://bucket", timeout_s=0).delete(list("abcd"))

    assert sorted(accepted_sizes) == [f"/bucket/{name}" for name in "abcd"]
