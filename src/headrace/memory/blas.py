"""Unmapping the 32 MiB per thread that OpenBLAS maps when numpy is imported.

Every executor would inherit that buffer from the fork server and be charged for it. OpenBLAS maps
it again, through the gate, in an executor that multiplies matrices.
"""

import contextlib
import ctypes
import os
import struct

from headrace.memory.procfs import read_mappings

# elf(5), 64 bits: the table of sections in the file header, a section, and a symbol.
_FILE_HEADER = struct.Struct("40xQ12xH")
_SECTION = struct.Struct("4xI16xQQI20x")
_SYMBOL = struct.Struct("I4xQ8x")
_SYMBOL_TABLE_TYPES = (2, 11)


# By the path of each library: its count of mapped buffers, and the value at their release.
_buffer_counts: dict[str, tuple[ctypes.c_int, int]] = {}


def release_blas_buffers() -> None:
    """Call this once: OpenBLAS would unmap the same addresses again."""
    mappings = [m for m in read_mappings(os.getpid()) if b"openblas" in os.path.basename(m.path)]
    for path in {mapping.path for mapping in mappings}:
        with contextlib.suppress(OSError):
            load_address = min(mapping.start for mapping in mappings if mapping.path == path)
            if offset := _find_symbol(path, b"blas_shutdown"):
                ctypes.CFUNCTYPE(None)(load_address + offset)()
            if offset := _find_symbol(path, b"release_pos"):
                count = ctypes.c_int.from_address(load_address + offset)
                _buffer_counts[os.fsdecode(path)] = count, count.value


def list_unused_blas() -> list[str]:
    """Return the paths of the libraries that have mapped no buffer since `release_blas_buffers`."""
    return [path for path, (count, value) in _buffer_counts.items() if count.value == value]


def _find_symbol(path: bytes, name: bytes) -> int:
    """Return the offset of `name`, or 0. Newer wheels of numpy hide it from `dlsym`."""
    with open(path, "rb") as file:
        fd = file.fileno()
        offset, count = _FILE_HEADER.unpack(os.pread(fd, _FILE_HEADER.size, 0))
        sections = list(_SECTION.iter_unpack(os.pread(fd, count * _SECTION.size, offset)))
        for kind, offset, size_bytes, names_index in sections:
            if kind in _SYMBOL_TABLE_TYPES:
                _, names_offset, names_bytes, _ = sections[names_index]
                names = os.pread(fd, names_bytes, names_offset)
                for name_offset, value in _SYMBOL.iter_unpack(os.pread(fd, size_bytes, offset)):
                    if value and names.startswith(name + b"\0", name_offset):
                        return int(value)
    return 0
