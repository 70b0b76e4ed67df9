"""Random access to the inputs that a job leases out of manifest order."""

import math
import os
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from pyroaring import BitMap

from headrace.digests import Digests
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.rewrite import ReplacementGroup
from headrace.sources.manifest import Manifest

# A manifest with fewer inputs stays in the reader's cache.
MIN_SPOOLED_INPUT_COUNT = 100_000
# Copying an input costs about as much as decoding it this many times.
_MAX_PASS_COUNT = 4
_BATCH_INPUT_COUNT = 1024

_DECODER = msgspec.msgpack.Decoder(tuple[InputRecord, int])


class InputSpool:
    """Reads like `manifest`, which would decode a whole block for each scattered position."""

    def __init__(self, manifest: Manifest, scratch_directory: Path) -> None:
        self._manifest = manifest
        self._file = tempfile.TemporaryFile(dir=scratch_directory)  # noqa: SIM115
        self._positions = BitMap()
        self._offsets = np.zeros(1, np.int64)

    def copy_scattered_inputs(self, groups: list[ReplacementGroup]) -> None:
        """Copy the inputs of `groups` to the scratch file, unless they are nearly in order."""
        input_count = self._manifest.input_count
        decoded_count = sum(group.positions.max() - group.positions.min() for group in groups)
        if input_count < MIN_SPOOLED_INPUT_COUNT or decoded_count <= _MAX_PASS_COUNT * input_count:
            return
        positions = BitMap.union(*(group.positions for group in groups))
        sizes = np.zeros(len(positions) + 1, np.int64)
        for start in range(0, len(positions), _BATCH_INPUT_COUNT):
            batch = positions[start : start + _BATCH_INPUT_COUNT]
            records, versions = (
                self._manifest.read_inputs(batch),
                self._manifest.read_versions(batch),
            )
            items = list(map(msgspec.msgpack.encode, zip(records, versions.tolist(), strict=True)))
            sizes[start + 1 : start + 1 + len(items)] = list(map(len, items))
            self._file.writelines(items)
        self._file.flush()
        self._positions, self._offsets = positions, np.cumsum(sizes, out=sizes)

    def read_inputs(self, positions: BitMap, max_bytes: float = math.inf) -> list[InputRecord]:
        """Like `Manifest.read_inputs`. The copied inputs do not count toward `max_bytes`."""
        records = self._manifest.read_inputs(positions - self._positions, max_bytes)
        if items := self._read_items(positions):
            records += [record for record, _ in items]
            records.sort(key=lambda record: record.position)
        return records

    def read_versions(self, positions: BitMap) -> Digests:
        """Return the versions of the inputs at `positions`, in position order."""
        other_positions = positions - self._positions
        versions = self._manifest.read_versions(other_positions)
        if not (items := self._read_items(positions)):
            return versions
        order = np.argsort([*other_positions, *(record.position for record, _ in items)])
        return np.append(versions, np.array([version for _, version in items], np.uint64))[order]

    def close(self) -> None:
        self._file.close()

    def _read_items(self, positions: BitMap) -> list[tuple[InputRecord, int]]:
        items = []
        for rank in map(self._positions.rank, positions & self._positions):
            start, stop = self._offsets[rank - 1 : rank + 1].tolist()
            items.append(_DECODER.decode(os.pread(self._file.fileno(), stop - start, start)))
        return items
