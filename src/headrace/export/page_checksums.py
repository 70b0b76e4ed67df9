"""Verifies the pages of a Parquet file. Unlike Arrow's check, this decodes no value."""

import os
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
from thrift.protocol.TBase import TBase
from thrift.protocol.TCompactProtocol import TCompactProtocolAccelerated
from thrift.Thrift import TException, TType
from thrift.transport.TTransport import TMemoryBuffer

# Arrow writes up to four bounds of 4 KiB each.
_MAX_HEADER_BYTES = 17 * 1024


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
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            offset = chunk.dictionary_page_offset or chunk.data_page_offset
            _check_chunk(descriptor, offset, offset + chunk.total_compressed_size)


def _check_chunk(descriptor: int, offset: int, end: int) -> None:
    while offset < end:
        header = _PageHeader()
        buffer = TMemoryBuffer(os.pread(descriptor, min(end - offset, _MAX_HEADER_BYTES), offset))
        try:
            header.read(TCompactProtocolAccelerated(buffer))
        except (TException, EOFError, OverflowError, LookupError, TypeError, ValueError):
            header.size_bytes = -1
        body_offset = offset + buffer.cstringio_buf.tell()
        if not 0 <= header.size_bytes <= end - body_offset:
            raise pa.ArrowInvalid(f"the page at byte {offset} has a corrupt header")
        if header.checksum is None:
            return
        body = os.pread(descriptor, header.size_bytes, body_offset)
        if zlib.crc32(body) != header.checksum & 0xFFFFFFFF:
            raise pa.ArrowInvalid(f"the page at byte {offset} has a wrong checksum")
        offset = body_offset + header.size_bytes
