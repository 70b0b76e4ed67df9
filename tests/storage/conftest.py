from contextlib import ExitStack, closing

import pytest

from tests.support.http_server import LoopbackServer


@pytest.fixture
def start_http_server():
    """A function that serves a request handler and returns the server's endpoint."""
    with ExitStack() as stack:
        yield lambda handler: stack.enter_context(closing(LoopbackServer(handler))).endpoint


@pytest.fixture(params=["local", "s3", "gs", "az"])
def root_uri(request, tmp_path):
    is_local = request.param == "local"
    parent_uri = tmp_path if is_local else request.getfixturevalue(f"{request.param}_uri")
    return f"{parent_uri}/new/root"
