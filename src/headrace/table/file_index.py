"""Find the live files that hold the rows of given inputs, without reading any data file."""

import tempfile
from collections import defaultdict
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
        self._file_numbers: dict[str, list[int]] = {}
        self._keys: NDArray[np.uint64] = np.zeros(0, np.uint64)
        with tempfile.TemporaryFile(dir=scratch_directory) as file:
            for number, entry, row_counts in iterate_file_contents(entries, self._file_numbers):
                if not entry.is_copy:
                    input_ids = compress(unpack_input_ids(entry.packed_input_ids), row_counts)
                    file.write((_hash_ids(input_ids) | np.uint64(number)).data)
            file.flush()
            if file.tell():
                self._keys = np.asarray(np.memmap(file, np.uint64, "r+"))
                self._keys.sort()
        self._paths: dict[int, str | None] = {
            number: path for path, numbers in self._file_numbers.items() for number in numbers
        }

    def find_files(self, input_ids: Collection[str]) -> dict[str, list[str]]:
        """Return those of `input_ids` that each file may have rows of, by path."""
        hashes = _hash_ids(input_ids)
        starts = self._keys.searchsorted(hashes).tolist()
        stops = self._keys.searchsorted(hashes | _FILE_MASK, side="right").tolist()
        ids_by_path = defaultdict(list)
        for input_id, start, stop in zip(input_ids, starts, stops, strict=True):
            for number in (self._keys[start:stop] & _FILE_MASK).tolist():
                if path := self._paths.get(number):
                    ids_by_path[path].append(input_id)
        return dict(ids_by_path)

    def replace_file(self, path: str, new_path: str | None) -> None:
        """Record that the remaining rows of `path` are now in `new_path`."""
        numbers = self._file_numbers.pop(path, [])
        self._paths.update(dict.fromkeys(numbers, new_path))
        if new_path:
            self._file_numbers[new_path] = numbers


def _hash_ids(input_ids: Iterable[str]) -> NDArray[np.uint64]:
    return np.fromiter(map(hash, input_ids), np.int64).view(np.uint64) & ~_FILE_MASK
