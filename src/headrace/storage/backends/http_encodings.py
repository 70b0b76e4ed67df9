"""Decoding of an HTTP body that the server compressed although the request did not allow it."""

import zlib
from collections.abc import AsyncIterator, Iterator

from headrace.errors import StorageError
from headrace.storage.backends.http_failures import build_read_error
from headrace.units import KIB

_OUTPUT_CHUNK_BYTES = 64 * KIB
# Accepts the header of both formats.
_GZIP_OR_ZLIB = zlib.MAX_WBITS | 32
_GZIP_FIRST_BYTE = 0x1F


class ContentDecoder:
    """Decodes one body in pieces of bounded size, whatever the compression ratio."""

    def __init__(self, encoding: str, url: str) -> None:
        if encoding not in ("gzip", "x-gzip", "deflate"):
            raise build_read_error(StorageError, url, f"unsupported Content-Encoding {encoding!r}")
        self._encoding = encoding
        self._url = url
        self._decoder = zlib.decompressobj(_GZIP_OR_ZLIB)
        self._may_be_raw = encoding == "deflate"

    def decode_chunk(self, data: bytes) -> Iterator[bytes]:
        if data and self._may_be_raw:
            self._may_be_raw = False
            # Some servers omit the zlib header. No encoder starts a block like either header.
            if data[0] != _GZIP_FIRST_BYTE and data[0] & 0xF != zlib.DEFLATED:
                self._decoder = zlib.decompressobj(-zlib.MAX_WBITS)
        try:
            while data:
                if self._decoder.eof:  # A gzip stream may have several members.
                    self._decoder = zlib.decompressobj(_GZIP_OR_ZLIB)
                decoder = self._decoder
                yield decoder.decompress(data, _OUTPUT_CHUNK_BYTES)
                data = decoder.unused_data if decoder.eof else decoder.unconsumed_tail
        except zlib.error as error:
            raise self._build_error(str(error)) from None

    def finish_body(self) -> bytes:
        """Return the rest of the content, or raise `StorageError` if the body is truncated."""
        content = self._decoder.flush()
        if not self._decoder.eof:
            raise self._build_error("the stream is truncated")
        return content

    def _build_error(self, cause: str) -> StorageError:
        reason = f"the body does not have its Content-Encoding {self._encoding!r}: {cause}"
        return build_read_error(StorageError, self._url, reason)


async def decode_chunks(
    chunks: AsyncIterator[bytes], encoding: str, url: str
) -> AsyncIterator[bytes]:
    """Yield the decoded content of `chunks`."""
    decoder = ContentDecoder(encoding, url)
    async for chunk in chunks:
        for content in decoder.decode_chunk(chunk):
            yield content
    yield decoder.finish_body()
