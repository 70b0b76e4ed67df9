"""An S3 server on loopback for this process and its children. It needs `minio` on PATH."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from benchmarks.harness.network import Link, TrafficCounter, start_proxy
from tests.support.minio_server import MinioServer


@contextlib.contextmanager
def start_object_store(directory: Path) -> Iterator[str]:
    """Yield the URI of an empty bucket. The server's settings replace all AWS_* variables."""
    executable = shutil.which("minio")
    if executable is None:
        raise FileNotFoundError("this benchmark needs the `minio` server on PATH")
    with contextlib.closing(MinioServer(executable, directory)) as server:
        environment = {name: os.environ[name] for name in os.environ if not name.startswith("AWS_")}
        environment |= server.environment | {"AWS_EC2_METADATA_DISABLED": "true"}
        with mock.patch.dict(os.environ, environment, clear=True):
            yield server.create_bucket()


@contextlib.contextmanager
def route_store_through(link: Link, counter: TrafficCounter | None = None) -> Iterator[None]:
    """Make processes that start in this context reach the running server over `link`."""
    server_address = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")
    with (
        start_proxy(server_address, link, counter) as address,
        mock.patch.dict(os.environ, AWS_ENDPOINT_URL=f"http://{address}"),
    ):
        yield
