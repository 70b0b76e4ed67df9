"""Verifies the pages of a Parquet file. Unlike Arrow's check, this decodes no value."""

import os
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from thrift.protocol.TBase import TBase
from thrift.protocol.TCompactProtocol import TCompactProtocolAccelerated
from thrift.Thrift import TException, TType
from thrift.transport.TTransport import TMemoryBuffer

from headrace.units import MIB

# Arrow writes up to four bounds of 4 KiB each.
_MAX_HEADER_BYTES = 17 * 1024
_BLOCK_BYTES = 4 * MIB


class _PageHeader(TBase):  # type: ignore[misc]
    """Two fields of `PageHeader` in `parquet.thrift`. Thrift's C decoder skips the others."""

    thrift_spec = (
        *[None] * 3,
        (3, TType.I32, "size_bytes", None, None),
        (4, TType.I32, "checksum", None, None),
    )
    size_bytes = -1
    checksum: int | None = None


def check_page_checksums(descriptor: int, metadata: pq.FileMetaData) -> None:
    """Raise `ArrowInvalid` if a page is corrupt. Another program's chunks may have no checksums."""
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = (chunk for group in groups for chunk in map(group.column, range(group.num_columns)))
    block = _Block(descriptor, 0, 0)
    for chunk in chunks:
        offset = chunk.dictionary_page_offset or chunk.data_page_offset
        end = offset + chunk.total_compressed_size
        while offset < end:
            block = block.extend_to(offset, min(end, offset + _MAX_HEADER_BYTES))
            body_offset, header = block.parse_header(offset, end)
            if header.checksum is None:
                break
            offset = body_offset + header.size_bytes
            block = block.extend_to(body_offset, offset)
            block.add_page(body_offset, offset, header.checksum & 0xFFFFFFFF)
    block.check_pages()


class _Block:
    """Consecutive pages, which take one read and one CRC: each releases and awaits the GIL.

    A CRC that starts at `value` equals one that starts at 0 over data whose first four bytes are
    XORed with `value`. So `add_page` cancels the expected CRC of all that precedes a page. The CRC
    of the block is then that of its last page, unless some page is corrupt.
    """

    def __init__(self, descriptor: int, offset: int, size_bytes: int) -> None:
        self._descriptor, self._offset = descriptor, offset
        buffer = np.empty(size_bytes, np.uint8).data
        self._data = buffer[: os.preadv(descriptor, [buffer], offset)]
        self._checked_bytes = self._checksum = 0

    def extend_to(self, start: int, end: int) -> "_Block":
        """Return this block if it has that range after its pages, or else check it and read one."""
        if self._offset + self._checked_bytes <= start and end <= self._offset + len(self._data):
            return self
        self.check_pages()
        block = _Block(self._descriptor, start, max(end - start, _BLOCK_BYTES))
        if len(block._data) < end - start:
            raise pa.ArrowInvalid(f"the file ends within the page at byte {start}")
        return block

    def parse_header(self, offset: int, chunk_end: int) -> tuple[int, _PageHeader]:
        """Return the offset of the page's body, and its header."""
        header, size_bytes = _PageHeader(), min(chunk_end - offset, _MAX_HEADER_BYTES)
        buffer = TMemoryBuffer(self._data[offset - self._offset :][:size_bytes])
        try:
            header.read(TCompactProtocolAccelerated(buffer))
        except (TException, EOFError, OverflowError, LookupError, TypeError, ValueError):
            header.size_bytes = -1
        body_offset = offset + buffer.cstringio_buf.tell()
        if not 0 <= header.size_bytes <= chunk_end - body_offset:
            raise pa.ArrowInvalid(f"the page at byte {offset} has a corrupt header")
        return body_offset, header

    def add_page(self, body_start: int, body_end: int, checksum: int) -> None:
        start, end = body_start - self._offset, body_end - self._offset
        if end - start < 4:
            if zlib.crc32(self._data[start:end]) != checksum:
                raise pa.ArrowInvalid(f"the page at byte {body_start} has a wrong checksum")
            return
        expected = zlib.crc32(self._data[self._checked_bytes : start], self._checksum)
        word = int.from_bytes(self._data[start : start + 4], "little") ^ expected
        self._data[start : start + 4] = word.to_bytes(4, "little")
        self._checked_bytes, self._checksum = end, checksum

    def check_pages(self) -> None:
        if zlib.crc32(self._data[: self._checked_bytes]) != self._checksum:
            raise pa.ArrowInvalid(
                f"a page in the {self._checked_bytes} bytes from byte {self._offset} has a wrong "
                "checksum"
            )
