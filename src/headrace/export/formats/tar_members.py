"""Encodes many tar members at once. `tarfile` needs Python code, and so the GIL, for each."""

import tarfile

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

END_OF_ARCHIVE = bytes(2 * tarfile.BLOCKSIZE)

# The fields of a header that differ between members.
_NAME_BYTES = 100
_SIZE_FIELD = slice(124, 135)
_CHECKSUM_FIELD = slice(148, 154)
_TYPE_OFFSET = 156

_TEMPLATE = np.frombuffer(tarfile.TarInfo("").tobuf(tarfile.GNU_FORMAT), np.uint8).copy()
_TEMPLATE[148:156] = ord(" ")
_PADDINGS = pa.array(map(bytes, range(tarfile.BLOCKSIZE)), pa.large_binary())


def join_bytes(*parts: pa.Array | bytes, skips_nulls: bool = False) -> pa.Array:
    """Return the concatenation of `parts` in each row. A null part makes it null by default."""
    values = [pa.scalar(part) if isinstance(part, bytes) else part for part in (*parts, b"")]
    return pc.binary_join_element_wise(
        *(value.cast(pa.large_binary()) for value in values),
        null_handling="replace" if skips_nulls else "emit_null",
    )


def wrap_rows(matrix: np.ndarray) -> pa.Array:
    """Return the bytes of each row of the contiguous `matrix`, without a copy."""
    offsets = np.arange(len(matrix) + 1, dtype=np.int64) * (matrix.nbytes // len(matrix))
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(matrix.reshape(-1).view(np.uint8))]
    return pa.Array.from_buffers(pa.large_binary(), len(matrix), buffers)


def get_concatenation(values: pa.Array) -> pa.Buffer:
    """Return the bytes of all `values`, which are a result of `join_bytes`."""
    _, offsets, data = values.buffers()
    return data[: int(np.frombuffer(offsets, np.int64)[len(values)])]


def encode_members(
    names: pa.Array, contents: pa.Array, member_type: bytes = tarfile.REGTYPE
) -> list[pa.Array]:
    """Return the parts of a member for each row. All are null where `contents` is."""
    name_sizes = pc.binary_length(names).to_numpy()
    parts = []
    if name_sizes.max() > _NAME_BYTES:
        long_names = pc.if_else(contents.is_valid(), join_bytes(names, b"\0"), None)
        links = pa.repeat(b"././@LongLink", len(names))
        parts = encode_members(links, long_names, tarfile.GNUTYPE_LONGNAME)
    sizes = pc.binary_length(contents).fill_null(0).to_numpy().astype(np.int64)
    headers = np.tile(_TEMPLATE, (len(names), 1))
    padded_names = pc.binary_slice(join_bytes(names, bytes(_NAME_BYTES)), 0, _NAME_BYTES)
    name_bytes = np.frombuffer(get_concatenation(padded_names), np.uint8)
    headers[:, :_NAME_BYTES] = name_bytes.reshape(-1, _NAME_BYTES)
    headers[:, _TYPE_OFFSET] = ord(member_type)
    _write_octal(headers[:, _SIZE_FIELD], sizes)
    _write_octal(headers[:, _CHECKSUM_FIELD], headers.sum(axis=1, dtype=np.uint32))
    headers[:, _CHECKSUM_FIELD.stop] = 0
    header_array = wrap_rows(headers)
    if contents.null_count:
        header_array = pc.if_else(contents.is_valid(), header_array, None)
    return [*parts, header_array, contents, _PADDINGS.take(-sizes % tarfile.BLOCKSIZE)]


def _write_octal(field: np.ndarray, numbers: np.ndarray) -> None:
    shifts = 3 * np.arange(field.shape[1])[::-1]
    field[:] = (numbers[:, None] >> shifts & 7) + ord("0")
