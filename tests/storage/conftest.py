from contextlib import ExitStack, closing

import pytest

from tests.support.http_server import LoopbackServer


@pytest.fixture
def start_http_server():
    """A function that serves a request handler and returns the server's endpoint."""
    with ExitStack() as stack:
        yield lambda handler: stack.enter_context(closing(LoopbackServer(handler))).endpoint


@pytest.fixture(params=["local", "s3"])
def root_uri(request, tmp_path):
    parent_uri = tmp_path if request.param == "local" else request.getfixturevalue("s3_uri")
    return f"{parent_uri}/new/root"
