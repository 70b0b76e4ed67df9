"""Parquet's page headers and footer, for column chunks that Arrow did not write.

Field ids and constants are those of `parquet.thrift`. A struct is a dict from field id to type and
value, so fields that this module does not know survive unchanged.
"""

import os
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from typing import IO, Any

import pyarrow as pa
from thrift.protocol.TCompactProtocol import TCompactProtocol
from thrift.Thrift import TType
from thrift.transport.TTransport import TMemoryBuffer

_Struct = dict[int, tuple[int, Any]]
# The id and the children of each field: by name in a struct, and by index in a list or map.
FieldIds = dict[str | int, tuple[int, "FieldIds"]]

_REPEATED = 2
_MAGIC = b"PAR1"
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_PLAIN, _RLE, _RLE_DICTIONARY = 0, 3, 8
# Nested columns have no statistics, so their page headers are far smaller.
_MAX_HEADER_BYTES = 1024
# By page type: the field of its own header, and those of the encoding and the statistics in that.
_PAGE_FIELD_IDS = {_DATA_PAGE: (5, 2, 5), _DICTIONARY_PAGE: (7, 2, None), _DATA_PAGE_V2: (8, 4, 8)}
_CODECS = {"none": 0, "snappy": 1, "zstd": 6}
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
    # The size of the dictionary page with which the chunk starts, if it has one.
    dictionary_bytes: int = 0


class PageKind(Enum):
    """Version 1 data pages with plain values or with indexes, and the dictionary of the latter."""

    VALUES = (_DATA_PAGE, _PLAIN, _RLE, _RLE)
    INDEXES = (_DATA_PAGE, _RLE_DICTIONARY, _RLE, _RLE)
    DICTIONARY = (_DICTIONARY_PAGE, _PLAIN)


def encode_page_header(
    kind: PageKind, value_count: int, uncompressed_bytes: int, parts: list[memoryview]
) -> bytes:
    """Return the header of a page whose body is `parts`."""

    def build_struct(*values: int) -> _Struct:
        return {field_id: (TType.I32, value) for field_id, value in enumerate(values, 1)}

    page_type, *encodings = kind.value
    header = build_struct(
        page_type, uncompressed_bytes, sum(map(len, parts)), _compute_checksum(parts)
    )
    header[_PAGE_FIELD_IDS[page_type][0]] = (TType.STRUCT, build_struct(value_count, *encodings))
    return _encode_struct(header)


def _compute_checksum(parts: list[memoryview]) -> int:
    """Return the CRC-32 of a page's body as a signed integer."""
    checksum = 0
    for part in parts:
        checksum = zlib.crc32(part, checksum)
    return int.from_bytes(checksum.to_bytes(4), signed=True)


def has_page_checksum(source: IO[bytes], offset: int) -> bool:
    """Return whether the page at `offset` has a checksum. It precedes the header's statistics."""
    source.seek(offset)
    protocol = TCompactProtocol(TMemoryBuffer(source.read(_MAX_HEADER_BYTES)))
    protocol.readStructBegin()
    while (field := protocol.readFieldBegin())[1] == TType.I32 and field[2] != 4:
        protocol.readI32()
        protocol.readFieldEnd()
    return bool(field[2] == 4)


def _read_page(source: IO[bytes]) -> tuple[_Struct, memoryview]:
    """Return the header and the body of the next page."""
    offset, buffer = source.tell(), TMemoryBuffer(source.read(_MAX_HEADER_BYTES))
    header = _read_value(TCompactProtocol(buffer), TType.STRUCT)
    source.seek(offset + buffer.cstringio_buf.tell())
    body = memoryview(source.read(header[3][1]))
    if 4 in header and header[4][1] != _compute_checksum([body]):
        raise pa.ArrowInvalid(f"the page at byte {offset} has a wrong checksum")
    return header, body


def read_page_levels(
    source: IO[bytes], compression: str, is_repeated: bool
) -> tuple[int, bytes, bytes]:
    """Return the next data page's value count, and its encoded repetition and definition levels."""
    header, body = _read_page(source)
    fields = header[_PAGE_FIELD_IDS[header[1][1]][0]][1]
    if header[1][1] == _DATA_PAGE_V2:
        start = fields[6][1]
        return fields[1][1], bytes(body[:start]), bytes(body[start : start + fields[5][1]])
    if compression != "none":
        body = memoryview(pa.decompress(body, header[2][1], compression, asbytes=True))
    start = 4 + int.from_bytes(body[:4], "little") if is_repeated else 0
    stop = start + 4 + int.from_bytes(body[start : start + 4], "little")
    return fields[1][1], bytes(body[4:start]), bytes(body[start + 4 : stop])


def convert_page(
    source: IO[bytes],
    sink: pa.NativeFile,
    compression: str,
    level_kind_count: int,
    convert_values: Callable[[memoryview], memoryview],
) -> int:
    """Copy the next page of a nullable column, and return its new size without compression.

    `convert_values` gets plain values, which are those of a dictionary or of a page without one.
    `level_kind_count` is 2 for a column within a list, which has repetition levels, and else 1.
    """
    header, *parts = _read_page(source)
    page_type = header[1][1]
    header_id, encoding_id, statistics_id = _PAGE_FIELD_IDS[page_type]
    fields = header[header_id][1]
    fields.pop(statistics_id, None)
    # A version 2 page compresses neither its levels nor, unless `is_compressed`, its values.
    start = fields[5][1] + fields[6][1] if page_type == _DATA_PAGE_V2 else 0
    is_compressed = compression != "none" and fields.get(7, (TType.BOOL, True))[1]
    if fields[encoding_id][1] == _PLAIN and header[2][1] > start:
        prefix, data = parts[0][:start], parts[0][start:]
        if is_compressed:
            data = memoryview(pa.decompress(data, header[2][1] - start, compression, asbytes=True))
        level_bytes = 0
        for _ in range(level_kind_count if page_type == _DATA_PAGE else 0):
            level_bytes += 4 + int.from_bytes(data[level_bytes : level_bytes + 4], "little")
        parts = [prefix, data[:level_bytes], convert_values(data[level_bytes:])]
        header[2] = (TType.I32, sum(map(len, parts)))
        if is_compressed:
            data = memoryview(b"".join(parts[1:])) if level_bytes else parts[2]
            parts = [prefix, pa.compress(data, compression)]
        header[3] = (TType.I32, sum(map(len, parts)))
    header[4] = (TType.I32, _compute_checksum(parts))
    encoded_header = _encode_struct(header)
    sink.writelines([encoded_header, *parts])
    return len(encoded_header) + int(header[2][1])


def replace_column_chunks(path: Path, chunks: dict[tuple[int, int], ColumnChunk]) -> int:
    """Point a file's footer at `chunks`, by row group and column index. Return the file's size."""
    with _edit_footer(path) as footer:
        for (group_index, column_index), chunk in chunks.items():
            _replace_chunk(_get_list(footer, 4)[group_index], column_index, chunk)
    return path.stat().st_size


def set_field_ids(path: Path, field_ids: FieldIds) -> None:
    """Store the id of each field of a file in its footer."""

    def visit_children(parent: _Struct, ids: FieldIds, *, is_repeated: bool) -> None:
        for index in range(parent[5][1] if 5 in parent else 0):  # num_children
            element = next(elements)
            if element[3][1] == _REPEATED:  # The middle level of a list or map has no id.
                visit_children(element, ids, is_repeated=True)
            else:
                field_id, child_ids = ids[index if is_repeated else element[4][1].decode()]
                element[9] = (TType.I32, field_id)
                visit_children(element, child_ids, is_repeated=False)

    with _edit_footer(path) as footer:
        elements = iter(_get_list(footer, 2))  # The schema, depth first.
        visit_children(next(elements), field_ids, is_repeated=False)


@contextmanager
def _edit_footer(path: Path) -> Iterator[_Struct]:
    with path.open("r+b") as file:
        file.seek(-8, os.SEEK_END)
        footer_offset = file.seek(-4 - int.from_bytes(file.read(4), "little") - 4, os.SEEK_END)
        footer = _read_value(TCompactProtocol(TMemoryBuffer(file.read())), TType.STRUCT)
        yield footer
        encoded = _encode_struct(footer)
        file.seek(footer_offset)
        file.write(encoded + len(encoded).to_bytes(4, "little") + _MAGIC)
        file.truncate()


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
        9: (TType.I64, chunk.offset + chunk.dictionary_bytes),  # data_page_offset
    }
    if chunk.dictionary_bytes:
        metadata[2] = (TType.LIST, (TType.I32, [_PLAIN, _RLE, _RLE_DICTIONARY]))
        metadata[11] = (TType.I64, chunk.offset)  # dictionary_page_offset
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
