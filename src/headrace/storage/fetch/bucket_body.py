"""Bodies from the clouds that cannot sign URLs with their usual credentials.

The blocking client runs on a fixed pool. The asynchronous one starts a thread per response, and
the allocation gate must approve the memory of each. See journal/fetching.md.
"""

import asyncio
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Executor
from contextlib import asynccontextmanager
from typing import NamedTuple

from headrace.storage.reader import ObjectVersion
from headrace.units import KIB

# At 50 ms of latency, this many threads keep one core busy with small objects.
THREAD_COUNT = 64

_CHUNK_BYTES = 256 * KIB


class Body(NamedTuple):
    """An unread response. `size_bytes` is None if only the end of `chunks` shows it."""

    size_bytes: int | None
    chunks: AsyncIterator[bytes]
    is_seekable: bool = True
    version: ObjectVersion | None = None


@asynccontextmanager
async def open_bucket_body(uri: str, pool: Executor, *, needs_content: bool) -> AsyncIterator[Body]:
    """Request `uri`. Failures to read the body are raised as `StorageError` too."""
    from headrace.storage.backends.bucket import locate_object
    from headrace.storage.backends.object_store import ObjectStore, build_version

    if not needs_content:
        info = await asyncio.wrap_future(pool.submit(ObjectStore(uri).stat, ""))
        version = build_version(uri, info.size_bytes, info.etag)
        yield Body(info.size_bytes, _read_chunks(iter(()), 0, pool), version=version)
        return
    bucket, key = locate_object(uri)
    with bucket.translate_errors("read", key):
        response = await asyncio.wrap_future(pool.submit(bucket.request_object, key))
        size_bytes = response.meta["size"]
        chunks = _read_chunks(response.stream(_CHUNK_BYTES), size_bytes, pool)
        yield Body(
            size_bytes, chunks, version=build_version(uri, size_bytes, response.meta["e_tag"])
        )


async def _read_chunks(
    chunks: Iterator[bytes], size_bytes: int, pool: Executor
) -> AsyncIterator[bytes]:
    while size_bytes > 0 and (chunk := await asyncio.wrap_future(pool.submit(next, chunks, b""))):
        size_bytes -= len(chunk)
        yield chunk
