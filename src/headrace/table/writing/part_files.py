"""The format of a stored part: one Arrow IPC stream per chunk, a footer and a checksum.

A chunk keeps the types that its own values have. They widen to those of the whole input when it is
read, as the values of a computed chunk do, so the table does not show which rows were stored.
"""

import struct
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache, reduce
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import pyarrow as pa

from headrace.protocol.messages.observation import Observation
from headrace.table.schema.table_schema import Schema, decode_schema, encode_schema, extend_schema
from headrace.table.writing.chunks import Chunk, ParsedChunk
from headrace.table.writing.conversion import build_arrow_type
from headrace.table.writing.data_file import translate_disk_errors
from headrace.table.writing.part_origins import PartOrigin
from headrace.table.writing.part_sidecars import SidecarRange
from headrace.table.writing.retyping import convert_array
from headrace.units import KIB

# The size of the footer, and the CRC-32 of all bytes before the trailer.
_TRAILER = struct.Struct("<QI")
_BLOCK_BYTES = 256 * KIB


class DamagedPartError(Exception):
    """A part's object is not what a writer has stored under its name."""


class _ChunkEntry(msgspec.Struct, array_like=True):
    offset: int
    stream_bytes: int
    row_count: int
    # `Chunk.size_bytes`.
    size_bytes: int
    schema: str


class _Footer(msgspec.Struct):
    name: str
    observations: list[Observation]
    chunks: list[_ChunkEntry]
    sidecars: SidecarRange
    origin: PartOrigin | None = None


class _Stream(NamedTuple):
    file_path: Path
    offset: int
    size_bytes: int
    row_count: int


@dataclass(slots=True)
class StoredChunk:
    """Consecutive rows in local copies of parts. It is used like a `ParsedChunk`."""

    streams: list[_Stream]
    row_count: int
    size_bytes: int
    schema: Schema

    @classmethod
    def join_chunks(cls, chunks: list["StoredChunk"]) -> "StoredChunk":
        return cls(
            [stream for chunk in chunks for stream in chunk.streams],
            sum([chunk.row_count for chunk in chunks]),
            sum([chunk.size_bytes for chunk in chunks]),
            reduce(extend_schema, [chunk.schema for chunk in chunks]),
        )

    def build_arrays(self, schema: Schema) -> dict[str, pa.Array]:
        """Return the stored columns of `schema`, which is an extension of `self.schema`."""
        batches = list(map(_read_columns, self.streams))
        columns = {}
        for name, column_type in schema.list_stored_columns().items():
            arrays = [
                convert_array(
                    batch.pop(name) if name in batch else pa.nulls(stream.row_count),
                    build_arrow_type(column_type),
                )
                for batch, stream in zip(batches, self.streams, strict=True)
            ]
            columns[name] = pa.concat_arrays(arrays) if len(arrays) > 1 else arrays[0]
        return columns


class PartFile(NamedTuple):
    """The verified local copy of a part."""

    chunks: list[StoredChunk]
    # The files and libraries from which its rows may have been computed.
    observations: list[Observation]
    sidecars: SidecarRange
    origin: PartOrigin | None


def write_part_file(
    file_path: Path,
    name: str,
    chunks: Iterable[Chunk],
    observations: list[Observation],
    sidecars: SidecarRange,
    origin: PartOrigin,
) -> int:
    """Write all but the trailer, and return the footer's size. Raises ColumnTypeError, OSError."""
    entries = []
    file_path.touch(0o600, exist_ok=False)
    with pa.OSFile(str(file_path), "wb") as sink:
        for chunk in chunks:
            parsed, offset = ParsedChunk(chunk), sink.tell()
            batch = pa.record_batch(parsed.build_arrays(parsed.schema))
            with pa.ipc.new_stream(sink, batch.schema) as writer:
                writer.write_batch(batch)
            schema, stream_bytes = encode_schema(parsed.schema), sink.tell() - offset
            entries.append(
                _ChunkEntry(offset, stream_bytes, chunk.row_count, chunk.size_bytes, schema)
            )
            del chunk, parsed, batch  # Free these rows before the next ones are read.
        data = msgspec.msgpack.encode(_Footer(name, observations, entries, sidecars, origin))
        footer = zlib.compress(data, 1)
        sink.write(footer)
    return len(footer)


def seal_part_file(file_path: Path, footer_bytes: int) -> None:
    """Append the trailer to the result of `write_part_file`."""
    with file_path.open("r+b") as file:
        checksum = _compute_checksum(file, file_path.stat().st_size)
        file.write(_TRAILER.pack(footer_bytes, checksum))


def read_part_file(file_path: Path, name: str) -> PartFile:
    """Verify the part `name` at `file_path`, or raise DamagedPartError. No row is read."""
    with file_path.open("rb") as file:
        body_bytes = file_path.stat().st_size - _TRAILER.size
        if body_bytes <= 0:
            raise DamagedPartError("it is truncated")
        checksum = _compute_checksum(file, body_bytes)
        footer_bytes, expected_checksum = _TRAILER.unpack(file.read())
        if checksum != expected_checksum or footer_bytes > body_bytes:
            raise DamagedPartError("its checksum is wrong")
        file.seek(body_bytes - footer_bytes)
        try:
            footer = msgspec.msgpack.decode(zlib.decompress(file.read(footer_bytes)), type=_Footer)
        except (zlib.error, msgspec.DecodeError) as error:
            raise DamagedPartError(f"its footer is invalid: {error}") from None
    if footer.name != name:
        raise DamagedPartError(f"it is a copy of {footer.name}")
    chunks = [
        StoredChunk(
            [_Stream(file_path, entry.offset, entry.stream_bytes, entry.row_count)],
            entry.row_count,
            entry.size_bytes,
            _decode_schema(entry.schema),
        )
        for entry in footer.chunks
    ]
    return PartFile(chunks, footer.observations, footer.sidecars, footer.origin)


_decode_schema = lru_cache(maxsize=16)(decode_schema)


def _compute_checksum(file: BinaryIO, size_bytes: int) -> int:
    checksum = 0
    for offset in range(0, size_bytes, _BLOCK_BYTES):
        checksum = zlib.crc32(file.read(min(_BLOCK_BYTES, size_bytes - offset)), checksum)
    return checksum


def _read_columns(stream: _Stream) -> dict[str, pa.Array]:
    with translate_disk_errors(stream.file_path), pa.OSFile(str(stream.file_path)) as file:
        file.seek(stream.offset)
        batch = pa.ipc.open_stream(file.read_buffer(stream.size_bytes)).read_next_batch()
    return dict(zip(batch.schema.names, batch.columns, strict=True))
