"""Hash partitioning of rows through a scratch file, for joins in bounded memory."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import IO

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.sources.parts import group_batches
from headrace.sources.spool import Extent, Spool
from headrace.units import MIB

BUFFER_BYTES = 32 * MIB

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MASKS_BY_LENGTH = np.array([(1 << 8 * length) - 1 for length in range(9)], np.uint64)


def hash_strings(strings: pa.Array) -> NDArray[np.uint64]:
    """Return a 64-bit hash of each value of a `pa.string()` array, 8 bytes per numpy pass."""
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(strings) + 1, 4 * strings.offset)
    data = b"".join([memoryview(data_buffer)[offsets[0] : offsets[-1]], bytes(8)])
    words_by_offset = np.ndarray(len(data) - 7, "<u8", data, strides=[1])
    starts = (offsets[:-1] - offsets[0]).astype(np.int64)
    lengths = np.diff(offsets)
    hashes = np.empty(len(strings), np.uint64)
    row_indices = np.arange(len(strings))
    states = lengths.astype(np.uint64) * _MULTIPLIER
    while len(row_indices):
        words = words_by_offset[starts]
        is_unfinished = lengths > 8
        is_any_finished = not is_unfinished.all()
        if is_any_finished:
            words &= _MASKS_BY_LENGTH.take(lengths, mode="clip")
        states ^= words
        states *= _MULTIPLIER
        states ^= states >> np.uint64(32)
        states *= _MULTIPLIER
        if is_any_finished:
            hashes[row_indices] = states
            row_indices, states = row_indices[is_unfinished], states[is_unfinished]
            starts, lengths = starts[is_unfinished], lengths[is_unfinished]
        starts += 8
        lengths -= 8
    return hashes


class Partitioner:
    """Groups rows so that those with equal hashes share a partition, in the order of addition."""

    def __init__(self, schema: pa.Schema, partition_count: int, scratch_directory: Path) -> None:
        self._schema = schema
        self._partition_count = min(partition_count, 1 << 16)
        self._spool = Spool(scratch_directory)
        self._batches: list[pa.RecordBatch] = []
        self._partition_indices: list[NDArray[np.uint16]] = []
        self._buffered_bytes = 0
        # For each spill, the spool offsets of the boundaries between its partitions.
        self._spill_offsets: list[NDArray[np.int64]] = []

    def add_rows(self, hashes: NDArray[np.uint64], columns: list[pa.Array]) -> None:
        if self._buffered_bytes >= BUFFER_BYTES:
            self._spill_rows()
        self._batches.append(pa.record_batch(columns, schema=self._schema))
        partition_indices = ((hashes >> 32) * self._partition_count) >> 32
        self._partition_indices.append(partition_indices.astype(np.uint16))
        self._buffered_bytes += self._batches[-1].nbytes + hashes.nbytes

    def finish_partitions(self) -> range:
        """Return the partition indices. Rows that never left the buffer form one partition."""
        if not self._spill_offsets:
            return range(1)
        self._spill_rows()
        return range(self._partition_count)

    def read_partition(self, index: int) -> Iterator[pa.Table]:
        """Yield a partition as tables of bounded size, because one key may repeat without limit."""
        batches = self._read_spilled_rows(index) if self._spill_offsets else self._batches
        return group_batches(batches, BUFFER_BYTES)

    def close(self) -> None:
        self._spool.close()

    def _spill_rows(self) -> None:
        rows = pa.concat_batches(self._batches)
        partition_indices = np.concatenate(self._partition_indices)
        self._batches, self._partition_indices, self._buffered_bytes = [], [], 0
        rows = rows.take(partition_indices.argsort(kind="stable"))
        row_counts = np.bincount(partition_indices, minlength=self._partition_count)
        sizes = [0]

        def write_partitions(file: IO[bytes]) -> None:
            for start, stop in pairwise([0, *row_counts.cumsum().tolist()]):
                sizes.append(file.write(rows[start:stop].serialize()) if stop > start else 0)

        extent = self._spool.append(write_partitions)
        self._spill_offsets.append(extent.offset + np.cumsum(sizes))

    def _read_spilled_rows(self, index: int) -> Iterator[pa.RecordBatch]:
        for offsets in self._spill_offsets:
            start, stop = offsets[index : index + 2].tolist()
            if stop > start:
                data = self._spool.read_extent(Extent(start, stop - start))
                yield pa.ipc.read_record_batch(pa.py_buffer(data), self._schema)
