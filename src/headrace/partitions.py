"""Hash partitioning of rows through a scratch file, for joins in bounded memory."""

import os
import tempfile
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.units import MIB

BUFFER_BYTES = 32 * MIB
PARTITION_ROW_COUNT = 1 << 17
MIN_PARTITION_COUNT = 64


def group_batches(batches: Iterable[pa.RecordBatch], group_bytes: int) -> Iterator[pa.Table]:
    """Yield consecutive `batches` as tables of about `group_bytes`."""
    group = []
    size_bytes = 0
    for batch in batches:
        group.append(batch)
        size_bytes += batch.nbytes
        if size_bytes >= group_bytes:
            yield pa.Table.from_batches(group)
            group, size_bytes = [], 0
    if group:
        yield pa.Table.from_batches(group)


class Partitioner:
    """Groups rows so that those with equal hashes share a partition, in the order of addition.

    `row_count` is an estimate. The scratch file has no name, so a crash leaves nothing.
    """

    def __init__(self, schema: pa.Schema, row_count: int, scratch_directory: Path | None) -> None:
        self._schema = schema
        partition_count = max(MIN_PARTITION_COUNT, row_count // PARTITION_ROW_COUNT)
        self._partition_count = min(partition_count, 1 << 16)
        self._file = tempfile.TemporaryFile(dir=scratch_directory)  # noqa: SIM115
        self._batches: list[pa.RecordBatch] = []
        self._partition_indices: list[NDArray[np.uint16]] = []
        self._buffered_bytes = 0
        # For each spill, the file offsets of the boundaries between its partitions.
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
        self._file.close()
        self._batches = []
        pa.default_memory_pool().release_unused()

    def _spill_rows(self) -> None:
        rows = pa.concat_batches(self._batches)
        partition_indices = np.concatenate(self._partition_indices)
        self._batches, self._partition_indices, self._buffered_bytes = [], [], 0
        rows = rows.take(partition_indices.argsort(kind="stable"))
        row_counts = np.bincount(partition_indices, minlength=self._partition_count)
        offsets = [self._file.tell()]
        for start, stop in pairwise([0, *row_counts.cumsum().tolist()]):
            size_bytes = self._file.write(rows[start:stop].serialize()) if stop > start else 0
            offsets.append(offsets[-1] + size_bytes)
        self._file.flush()
        self._spill_offsets.append(np.array(offsets))

    def _read_spilled_rows(self, index: int) -> Iterator[pa.RecordBatch]:
        for offsets in self._spill_offsets:
            start, stop = offsets[index : index + 2].tolist()
            if stop > start:
                data = os.pread(self._file.fileno(), stop - start, start)
                yield pa.ipc.read_record_batch(pa.py_buffer(data), self._schema)
