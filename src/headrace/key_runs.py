"""A growing multimap from 64-bit hashes to 32-bit values, in bounded memory."""

import tempfile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.digests import Digests

# A run of this many entries moves to a scratch file, and is no longer merged.
MAX_RUN_LENGTH = 1 << 21


class _Run(NamedTuple):
    """Entries in the order of their keys."""

    keys: Digests
    values: NDArray[np.uint32]


class KeyRuns:
    """Sorted runs that merge like the digits of a binary counter."""

    def __init__(self, scratch_directory: Path) -> None:
        self._scratch_directory = scratch_directory
        self._stored_runs: list[_Run] = []
        # In the order of decreasing length.
        self._recent_runs: list[_Run] = []

    def add_entries(self, keys: Digests, values: NDArray[np.uint32]) -> None:
        runs = self._recent_runs
        while runs and len(runs[-1].keys) <= 2 * len(keys):
            run = runs.pop()
            keys, values = np.concatenate([run.keys, keys]), np.concatenate([run.values, values])
        order = keys.argsort(kind="stable")
        run = _Run(keys[order], values[order])
        if len(keys) < MAX_RUN_LENGTH:
            runs.append(run)
        else:
            self._stored_runs.append(
                _Run(self._store_array(run.keys), self._store_array(run.values))
            )

    def find_entries(self, keys: Digests) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
        """Return the index in `keys` and the value of each entry that has one of `keys`."""
        indexes, values = [np.zeros(0, np.int64)], [np.zeros(0, np.uint32)]
        for run in (*self._stored_runs, *self._recent_runs):
            key_indexes, entry_indexes = match_keys(keys, run.keys)
            indexes.append(key_indexes)
            values.append(run.values[entry_indexes])
        return np.concatenate(indexes), np.concatenate(values)

    def _store_array(self, array: NDArray[Any]) -> NDArray[Any]:
        with tempfile.TemporaryFile(dir=self._scratch_directory) as file:
            file.write(array.data)
            file.flush()
            return np.asarray(np.memmap(file, array.dtype, "r"))


def match_keys(keys: Digests, sorted_keys: Digests) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the indexes in `keys` and in `sorted_keys` of each pair of equal elements."""
    if not len(sorted_keys):
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    starts = sorted_keys.searchsorted(keys)
    indexes = np.flatnonzero(sorted_keys.take(starts, mode="clip") == keys)
    stops = sorted_keys.searchsorted(keys[indexes], "right")
    counts = stops - starts[indexes]
    return indexes.repeat(counts), np.arange(counts.sum()) + (stops - counts.cumsum()).repeat(
        counts
    )
