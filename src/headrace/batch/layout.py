"""Copying records into and out of the arena. Each large value is copied once in each direction."""

import functools
import math
import pickle
import re
from collections.abc import Iterator
from typing import Annotated

import msgspec
import numpy as np

from headrace.batch.class_state import load_values
from headrace.batch.columns import Columns, Record
from headrace.batch.foreign import dump_values
from headrace.batch.framing import RECORD_HEADER, align_size, frame_values
from headrace.errors import HeadraceError, ProtocolError
from headrace.protocol.messages.job import SCRIPT_MODULE_NAMES

# Smaller byte strings cost less inside the pickle than as buffers.
_MIN_BUFFER_BYTES = 4096
# The dtype in the descriptor of a byte string.
_BYTES = ""
_BYTES_TYPES = frozenset([bytes, bytearray, memoryview])
_RAW_KINDS = "biufcmMSU"
_DTYPE_PATTERN = re.compile(rf"[<>|][{_RAW_KINDS}]\d+(\[\w+\])?")
_SCRIPT_PATTERN = re.compile("|".join(SCRIPT_MODULE_NAMES).encode())

# Column name, dtype and shape.
_Descriptor = tuple[str, str, tuple[Annotated[int, msgspec.Meta(ge=1)], ...]]
_encode_descriptors = msgspec.msgpack.Encoder().encode
_decode_descriptors = msgspec.msgpack.Decoder(list[_Descriptor]).decode


class EncodedRecord(msgspec.Struct, gc=False):
    """A record whose size is known and whose buffers have not been copied yet."""

    head: bytes
    # By offset in the record.
    buffers: dict[int, np.ndarray]
    size_bytes: int

    def write_to(self, memory: memoryview, offset: int) -> None:
        memory[offset : offset + len(self.head)] = self.head
        for buffer_offset, buffer in self.buffers.items():
            np.ndarray(buffer.shape, buffer.dtype, memory, offset + buffer_offset)[...] = buffer


class _Buffer(msgspec.Struct, gc=False):
    name: str
    dtype: np.dtype
    shape: tuple[int, ...]
    padded_bytes: int
    is_bytes: bool


def encode_record(record: Record) -> EncodedRecord:
    values = dict(record)
    descriptors: list[_Descriptor] = []
    arrays = []
    for name, value in record.items():
        value_type = type(value)
        if type(name) is not str:
            continue
        if value_type is np.ndarray and value.dtype.kind in _RAW_KINDS and value.size:
            descriptors.append((name, value.dtype.str, value.shape))
        elif value_type in _BYTES_TYPES:
            value = value.tobytes() if value_type is memoryview else value
            if len(value) < _MIN_BUFFER_BYTES:
                values[name] = bytes(value)
                continue
            value = np.frombuffer(value, np.uint8)
            descriptors.append((name, _BYTES, value.shape))
        else:
            continue
        values[name] = None
        arrays.append(value)
    head = frame_values(
        _pickle_values(values),
        _encode_descriptors(descriptors) if descriptors else b"",
        is_columns=type(record) is Columns,
    )
    buffers = {}
    size_bytes = len(head)
    for array in arrays:
        buffers[size_bytes] = array
        size_bytes += align_size(array.nbytes)
    return EncodedRecord(head, buffers, size_bytes)


def decode_records(segment: memoryview, *, copy: bool) -> Iterator[Record]:
    """Yield the records in `segment`. Without `copy`, their arrays are views of it."""
    offset = 0
    while offset < len(segment):
        try:
            record, offset = _decode_record(segment, offset, copy)
        except (HeadraceError, ImportError, MemoryError):
            raise  # The cause is the worker or the program, and not the value.
        except Exception as error:  # Unpickling runs the methods of the user's classes.
            raise ProtocolError(
                f"a value of a row cannot be unpickled, or the record at offset {offset} is "
                f"invalid: {type(error).__name__}: {error}"
            ) from error
        yield record


def _decode_record(segment: memoryview, offset: int, copy: bool) -> tuple[Record, int]:
    is_columns, values_size, descriptors_size = RECORD_HEADER.unpack_from(segment, offset)
    values_start = offset + RECORD_HEADER.size
    values_end = values_start + values_size
    head_end = values_end + descriptors_size
    if head_end > len(segment):
        raise ValueError(f"its head ends at {head_end}, after the segment's {len(segment)} bytes")
    record = load_values(segment[values_start:values_end])
    offset = align_size(head_end)
    if descriptors_size:
        for buffer in _parse_descriptors(segment[values_end:head_end].tobytes()):
            view: np.ndarray = np.ndarray(buffer.shape, buffer.dtype, segment, offset)
            offset += buffer.padded_bytes
            if buffer.is_bytes:
                record[buffer.name] = view.tobytes()
            else:
                record[buffer.name] = view.copy() if copy else view
    return Columns(record) if is_columns else record, offset


@functools.lru_cache(maxsize=64)
def _parse_descriptors(descriptors: bytes) -> list[_Buffer]:
    buffers = []
    for name, dtype_name, shape in _decode_descriptors(descriptors):
        is_bytes = dtype_name == _BYTES
        is_plain = is_bytes or _DTYPE_PATTERN.fullmatch(dtype_name)
        if not is_plain or not (dtype := np.dtype(dtype_name or "u1")).itemsize:
            raise ValueError(f"dtype {dtype_name!r} cannot be read from a buffer")
        padded_bytes = align_size(dtype.itemsize * math.prod(shape))
        buffers.append(_Buffer(name, dtype, shape, padded_bytes, is_bytes))
    return buffers


def _pickle_values(values: Record) -> bytes:
    try:
        data = dump_values(values)
        if not _SCRIPT_PATTERN.search(data):
            return data
    except (pickle.PicklingError, AttributeError, TypeError):
        pass
    # A nested memoryview, or an instance of a class that other executors cannot import.
    from headrace.batch.pickler import pickle_value

    return pickle_value(values)
