"""The versions of inputs between their lease and their commit."""

import threading
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.coordinator.commit.input_spool import InputSpool

_PAGE_SIZE = 4096


class VersionCache:
    """Saves a commit from decoding the manifest again, at 8 bytes per input. It is thread-safe."""

    def __init__(self, inputs: InputSpool) -> None:
        self._inputs = inputs
        self._lock = threading.Lock()
        self._positions = BitMap()
        self._taken_positions = BitMap()
        self._pages: dict[int, NDArray[np.uint64]] = {}

    def load_versions(self, positions: BitMap) -> None:
        """Keep the versions of a lease, except those of canaries, which no commit will take."""
        with self._lock:
            positions = positions - self._taken_positions
        self._read_versions(positions)

    def take_versions(self, positions: BitMap) -> list[int]:
        """Return the versions at `positions` in order, and forget them. One thread may call it."""
        with self._lock:
            missing_positions = positions - self._positions
        # The coordinator before a restart has leased these.
        self._read_versions(missing_positions)
        versions = np.empty(len(positions), np.uint64)
        with self._lock:
            self._positions -= positions
            self._taken_positions |= positions
            for index, offsets, part in _split_by_page(positions):
                versions[part] = self._pages[index][offsets]
                start = index * _PAGE_SIZE
                if not self._positions.range_cardinality(start, start + _PAGE_SIZE):
                    del self._pages[index]
        return list(versions.tolist())

    def _read_versions(self, positions: BitMap) -> None:
        versions = self._inputs.read_versions(positions)
        with self._lock:
            self._positions |= positions
            for index, offsets, part in _split_by_page(positions):
                if index not in self._pages:
                    self._pages[index] = np.zeros(_PAGE_SIZE, np.uint64)
                self._pages[index][offsets] = versions[part]


def _split_by_page(positions: BitMap) -> list[tuple[int, NDArray[np.int64], slice]]:
    """Return each page's index, and the offsets and the slice of the `positions` in it."""
    indices, offsets = np.divmod(np.array(positions.to_array(), np.int64), _PAGE_SIZE)
    bounds = np.flatnonzero(np.diff(indices, prepend=-1, append=-1)).tolist()
    return [
        (int(indices[start]), offsets[start:stop], slice(start, stop))
        for start, stop in pairwise(bounds)
    ]
