"""Parquet's page headers and footer, for column chunks that Arrow did not write.

Field ids and constants are those of `parquet.thrift`. A struct is a dict from field id to type and
value, so fields that this module does not know survive unchanged.
"""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import pyarrow as pa
from thrift.protocol.TCompactProtocol import TCompactProtocol
from thrift.Thrift import TType
from thrift.transport.TTransport import TMemoryBuffer

_Struct = dict[int, tuple[int, Any]]

_MAGIC = b"PAR1"
_DATA_PAGE, _DATA_PAGE_V2, _PLAIN, _RLE = 0, 3, 0, 3
# Nested columns have no statistics, so their page headers are far smaller.
_MAX_HEADER_BYTES = 1024
_CODECS = {"none": 0, "zstd": 6}
_METHOD_SUFFIXES = {
    TType.BOOL: "Bool",
    TType.BYTE: "Byte",
    TType.I16: "I16",
    TType.I32: "I32",
    TType.I64: "I64",
    TType.DOUBLE: "Double",
    TType.STRING: "Binary",
}


@dataclass(slots=True)
class ColumnChunk:
    """Where the pages of one column of one row group are. Sizes include page headers."""

    offset: int
    compression: str
    value_count: int
    size_bytes: int = 0
    uncompressed_bytes: int = 0


def encode_page_header(value_count: int, uncompressed_bytes: int, size_bytes: int) -> bytes:
    """Return the header of a version 1 data page with plain values."""

    def build_struct(*values: int) -> _Struct:
        return {field_id: (TType.I32, value) for field_id, value in enumerate(values, 1)}

    data_page = build_struct(value_count, _PLAIN, _RLE, _RLE)
    header = build_struct(_DATA_PAGE, uncompressed_bytes, size_bytes)
    return _encode_struct(header | {5: (TType.STRUCT, data_page)})


def read_page(source: IO[bytes], compression: str) -> tuple[int, bytes, bytes]:
    """Read a data page of a list column with plain values, and advance `source` past it.

    Returns:
        Its value count, its levels as a version 1 page stores them, and its values.
    """
    offset, buffer = source.tell(), TMemoryBuffer(source.read(_MAX_HEADER_BYTES))
    header = _read_value(TCompactProtocol(buffer), TType.STRUCT)
    source.seek(offset + buffer.cstringio_buf.tell())
    page = source.read(header[3][1])
    if header[1][1] == _DATA_PAGE and header[5][1][2][1] == _PLAIN:
        if compression != "none":
            page = pa.decompress(page, header[2][1], compression, asbytes=True)
        start = 0
        for _ in ("repetition levels", "definition levels"):
            start += 4 + int.from_bytes(page[start : start + 4], "little")
        return header[5][1][1][1], page[:start], page[start:]
    if header[1][1] == _DATA_PAGE_V2 and header[8][1][4][1] == _PLAIN and compression == "none":
        fields, levels, start = header[8][1], b"", 0
        for _, size_bytes in (fields[6], fields[5]):  # The repetition and definition levels.
            levels += size_bytes.to_bytes(4, "little") + page[start : start + size_bytes]
            start += size_bytes
        return fields[1][1], levels, page[start:]
    raise ValueError(f"expected a data page with plain values at offset {offset}")


def replace_column_chunks(path: Path, chunks: dict[tuple[int, int], ColumnChunk]) -> int:
    """Point a file's footer at `chunks`, by row group and column index. Return the file's size."""
    with path.open("r+b") as file:
        file.seek(-8, os.SEEK_END)
        footer_offset = file.seek(-4 - int.from_bytes(file.read(4), "little") - 4, os.SEEK_END)
        footer = _read_value(TCompactProtocol(TMemoryBuffer(file.read())), TType.STRUCT)
        for (group_index, column_index), chunk in chunks.items():
            _replace_chunk(_get_list(footer, 4)[group_index], column_index, chunk)
        encoded = _encode_struct(footer)
        file.seek(footer_offset)
        file.write(encoded + len(encoded).to_bytes(4, "little") + _MAGIC)
        return file.truncate()


def _replace_chunk(row_group: _Struct, column_index: int, chunk: ColumnChunk) -> None:
    columns = _get_list(row_group, 1)
    previous = columns[column_index][3][1]
    metadata = {
        1: previous[1],  # type
        2: (TType.LIST, (TType.I32, [_PLAIN, _RLE])),  # encodings
        3: previous[3],  # path_in_schema
        4: (TType.I32, _CODECS[chunk.compression]),
        5: (TType.I64, chunk.value_count),
        6: (TType.I64, chunk.uncompressed_bytes),
        7: (TType.I64, chunk.size_bytes),
        9: (TType.I64, chunk.offset),  # data_page_offset
    }
    columns[column_index] = {2: (TType.I64, 0), 3: (TType.STRUCT, metadata)}
    # total_byte_size and total_compressed_size. The replaced pages stay within the row group.
    for field_id, size_bytes in ((2, chunk.uncompressed_bytes), (6, chunk.size_bytes)):
        row_group[field_id] = (TType.I64, row_group[field_id][1] + size_bytes)


def _get_list(struct: _Struct, field_id: int) -> list[_Struct]:
    elements: list[_Struct] = struct[field_id][1][1]
    return elements


def _encode_struct(struct: _Struct) -> bytes:
    buffer = TMemoryBuffer()
    _write_value(TCompactProtocol(buffer), TType.STRUCT, struct)
    return bytes(buffer.getvalue())


def _read_value(protocol: TCompactProtocol, value_type: int) -> Any:
    if value_type == TType.STRUCT:
        struct: _Struct = {}
        protocol.readStructBegin()
        while (field := protocol.readFieldBegin())[1] != TType.STOP:
            _, field_type, field_id = field
            struct[field_id] = (field_type, _read_value(protocol, field_type))
            protocol.readFieldEnd()
        protocol.readStructEnd()
        return struct
    if value_type == TType.LIST:
        element_type, length = protocol.readListBegin()
        elements = [_read_value(protocol, element_type) for _ in range(length)]
        protocol.readListEnd()
        return element_type, elements
    return getattr(protocol, f"read{_METHOD_SUFFIXES[value_type]}")()


def _write_value(protocol: TCompactProtocol, value_type: int, value: Any) -> None:
    if value_type == TType.STRUCT:
        protocol.writeStructBegin("")
        for field_id, (field_type, field_value) in value.items():
            protocol.writeFieldBegin("", field_type, field_id)
            _write_value(protocol, field_type, field_value)
            protocol.writeFieldEnd()
        protocol.writeFieldStop()
        protocol.writeStructEnd()
    elif value_type == TType.LIST:
        element_type, elements = value
        protocol.writeListBegin(element_type, len(elements))
        for element in elements:
            _write_value(protocol, element_type, element)
        protocol.writeListEnd()
    else:
        getattr(protocol, f"write{_METHOD_SUFFIXES[value_type]}")(value)
