"""Find the live files that hold the rows of given inputs, without reading any data file."""

import tempfile
from collections.abc import Collection, Iterable
from itertools import compress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from headrace.protocol.outcome import unpack_input_ids
from headrace.table.records import IndexEntry, iterate_file_contents

_FILE_MASK = np.uint64(0xFFFFFFFF)


class FileIndex:
    """Sorted keys in a scratch file: 32 bits of an id's hash, then the number of its file."""

    def __init__(self, entries: Iterable[IndexEntry], scratch_directory: Path) -> None:
        self._file_numbers: dict[str, int] = {}
        self._keys: NDArray[np.uint64] = np.zeros(0, np.uint64)
        with tempfile.TemporaryFile(dir=scratch_directory) as file:
            for number, entry, row_counts in iterate_file_contents(entries, self._file_numbers):
                if not entry.is_copy:
                    input_ids = compress(unpack_input_ids(entry.packed_input_ids), row_counts)
                    file.write((_hash_ids(input_ids) | np.uint64(number)).data)
            file.flush()
            if file.tell():
                self._keys = np.memmap(file, np.uint64, "r+")
                self._keys.sort()
        self._paths = {number: path for path, number in self._file_numbers.items()}

    def find_files(self, input_ids: Collection[str]) -> list[str]:
        """Return every file with rows of `input_ids`, and perhaps some that had such rows."""
        hashes = _hash_ids(input_ids)
        starts = self._keys.searchsorted(hashes)
        stops = self._keys.searchsorted(hashes | _FILE_MASK, side="right")
        file_numbers: set[int] = set()
        for start, stop in zip(starts.tolist(), stops.tolist(), strict=True):
            file_numbers.update((self._keys[start:stop] & _FILE_MASK).tolist())
        return [path for number in sorted(file_numbers) if (path := self._paths.get(number))]

    def replace_file(self, path: str, new_path: str | None) -> None:
        """Record that the remaining rows of `path` are now in `new_path`."""
        if (number := self._file_numbers.pop(path, None)) is not None:
            del self._paths[number]
            if new_path:
                self._paths[number], self._file_numbers[new_path] = new_path, number


def _hash_ids(input_ids: Iterable[str]) -> NDArray[np.uint64]:
    return np.fromiter(map(hash, input_ids), np.int64).view(np.uint64) & ~_FILE_MASK
