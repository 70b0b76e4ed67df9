"""Copying records into and out of the arena. Each large value is copied once in each direction."""

import functools
import pickle
import re
import struct
from collections.abc import Iterator
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from headrace.batch.columns import Columns, Record
from headrace.batch.framing import RECORD_HEADER, align_size, frame_values
from headrace.errors import ProtocolError

# Smaller byte strings cost less inside the pickle than as buffers.
_MIN_BUFFER_BYTES = 4096
# The dtype in the descriptor of a byte string.
_BYTES = ""
_RAW_KINDS = "biufcmMSU"
_DTYPE_PATTERN = re.compile(rf"[<>|][{_RAW_KINDS}]\d+(\[\w+\])?")

# Column name, dtype and shape.
_Descriptor = tuple[str, str, tuple[Annotated[int, msgspec.Meta(ge=1)], ...]]
_encode_descriptors = msgspec.msgpack.Encoder().encode
_decode_descriptors = msgspec.msgpack.Decoder(list[_Descriptor]).decode


class EncodedRecord(NamedTuple):
    """A record whose size is known and whose buffers have not been copied yet."""

    head: bytes
    buffers: list[np.ndarray]
    size_bytes: int

    def write_to(self, memory: memoryview, offset: int) -> None:
        end = offset + len(self.head)
        memory[offset:end] = self.head
        for buffer in self.buffers:
            np.ndarray(buffer.shape, buffer.dtype, memory, end)[...] = buffer
            end += align_size(buffer.nbytes)


def encode_record(record: Record) -> EncodedRecord:
    values = dict(record)
    descriptors: list[_Descriptor] = []
    buffers = []
    buffer_bytes = 0
    for name, value in record.items():
        value_type = type(value)
        if type(name) is not str:
            continue
        if value_type is np.ndarray and value.dtype.kind in _RAW_KINDS and value.size:
            descriptors.append((name, value.dtype.str, value.shape))
        elif value_type in (bytes, bytearray, memoryview):
            value = value.tobytes() if value_type is memoryview else value
            if len(value) < _MIN_BUFFER_BYTES:
                values[name] = bytes(value)
                continue
            value = np.frombuffer(value, np.uint8)
            descriptors.append((name, _BYTES, value.shape))
        else:
            continue
        values[name] = None
        buffers.append(value)
        buffer_bytes += align_size(value.nbytes)
    head = frame_values(
        _pickle_values(values),
        _encode_descriptors(descriptors) if descriptors else b"",
        is_columns=type(record) is Columns,
    )
    return EncodedRecord(head, buffers, len(head) + buffer_bytes)


def decode_records(segment: memoryview, *, copy: bool) -> Iterator[Record]:
    """Yield the records in `segment`. Without `copy`, their arrays are views of it."""
    offset = 0
    while offset < len(segment):
        try:
            record, offset = _decode_record(segment, offset, copy)
        except (struct.error, pickle.UnpicklingError, EOFError, TypeError, ValueError) as error:
            raise ProtocolError(f"invalid record at offset {offset}: {error}") from error
        yield record


def _decode_record(segment: memoryview, offset: int, copy: bool) -> tuple[Record, int]:
    is_columns, values_size, descriptors_size = RECORD_HEADER.unpack_from(segment, offset)
    values_start = offset + RECORD_HEADER.size
    values_end = values_start + values_size
    head_end = values_end + descriptors_size
    if head_end > len(segment):
        raise ValueError(f"its head ends at {head_end}, after the segment's {len(segment)} bytes")
    record = pickle.loads(segment[values_start:values_end])
    offset = align_size(head_end)
    if descriptors_size:
        for name, dtype_name, shape in _decode_descriptors(segment[values_end:head_end]):
            view: np.ndarray = np.ndarray(shape, _parse_dtype(dtype_name), segment, offset)
            offset += align_size(view.nbytes)
            if dtype_name == _BYTES:
                record[name] = view.tobytes()
            else:
                record[name] = view.copy() if copy else view
    return Columns(record) if is_columns else record, offset


@functools.lru_cache(maxsize=256)
def _parse_dtype(name: str) -> np.dtype:
    is_plain = name == _BYTES or _DTYPE_PATTERN.fullmatch(name)
    if not is_plain or not (dtype := np.dtype(name or "u1")).itemsize:
        raise ValueError(f"dtype {name!r} cannot be read from a buffer")
    return dtype


def _pickle_values(values: Record) -> bytes:
    try:
        return pickle.dumps(values, pickle.HIGHEST_PROTOCOL)
    except (pickle.PicklingError, AttributeError, TypeError):
        # A nested memoryview, or an instance of a class that no executor can import.
        import cloudpickle

        return bytes(cloudpickle.dumps(values))
