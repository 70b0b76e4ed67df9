"""Decoded blocks on local disk, in place of a cursor whose Parquet pages do not fit memory."""

from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import pyarrow as pa

from headrace.sources.blocks import Block
from headrace.sources.fragments import Fragment
from headrace.sources.spool import Extent, Spool
from headrace.units import MIB

MAX_FILE_BYTES = 256 * MIB
MAX_FILE_COUNT = 8


class _StoredBlock(NamedTuple):
    positions: range
    fragment: Fragment
    extent: Extent


class BlockSpill:
    """Keeps the latest `MAX_FILE_COUNT` runs of blocks, each in a scratch file."""

    def __init__(self) -> None:
        self._files: deque[tuple[Spool, list[_StoredBlock]]] = deque()

    def add_blocks(self, blocks: Iterator[tuple[int, Block]], stop: int, directory: Path) -> None:
        """Store `blocks` up to the position `stop`, or as many as the file or the disk holds."""
        if len(self._files) == MAX_FILE_COUNT:
            _close_file(self._files.popleft()[0])
        stored_blocks: list[_StoredBlock] = []
        with suppress(OSError):  # The blocks can be decoded again.
            self._files.append((spool := Spool(directory), stored_blocks))
            for start, block in blocks:
                extent = spool.append(partial(_write_batch, block.batch))
                positions = range(start, start + len(block))
                stored_blocks.append(_StoredBlock(positions, block.fragment, extent))
                if positions.stop >= stop or sum(extent) >= MAX_FILE_BYTES:
                    break

    def read_block(self, position: int) -> tuple[int, Block] | None:
        """Return the block that holds `position` and its start, if it is stored."""
        for spool, stored_blocks in self._files:
            for positions, fragment, extent in stored_blocks:
                if position in positions:
                    batch = pa.ipc.open_stream(spool.read_extent(extent)).read_next_batch()
                    return positions.start, Block(fragment, batch)
        return None

    def close(self) -> None:
        for spool, _ in list(self._files):
            _close_file(spool)


def _close_file(spool: Spool) -> None:
    with suppress(OSError):  # It flushes what a full disk has refused.
        spool.close()


def _write_batch(batch: pa.RecordBatch, file: IO[bytes]) -> None:
    with pa.ipc.new_stream(file, batch.schema) as writer:
        writer.write_batch(batch)
