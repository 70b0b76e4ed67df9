"""Decoding of an HTTP body that the server compressed although the request did not allow it."""

import zlib
from collections.abc import AsyncIterator

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import build_read_error
from headrace.units import KIB

_OUTPUT_CHUNK_BYTES = 64 * KIB
# Accepts the header of both formats.
_GZIP_OR_ZLIB = zlib.MAX_WBITS | 32


async def decode_chunks(
    chunks: AsyncIterator[bytes], encoding: str, url: str
) -> AsyncIterator[bytes]:
    """Yield the content of `chunks` in pieces of bounded size, whatever the compression ratio."""
    if encoding not in ("gzip", "x-gzip", "deflate"):
        raise build_read_error(StorageError, url, f"unsupported Content-Encoding {encoding!r}")
    decoder = zlib.decompressobj(_GZIP_OR_ZLIB)
    try:
        async for data in chunks:
            while data:
                if decoder.eof:  # A gzip stream may have several members.
                    decoder = zlib.decompressobj(_GZIP_OR_ZLIB)
                yield decoder.decompress(data, _OUTPUT_CHUNK_BYTES)
                data = decoder.unused_data if decoder.eof else decoder.unconsumed_tail
        yield decoder.flush()
        if not decoder.eof:
            raise zlib.error("the stream is truncated")
    except zlib.error as error:
        reason = f"the body does not have its Content-Encoding {encoding!r}: {error}"
        raise build_read_error(StorageError, url, reason) from None
