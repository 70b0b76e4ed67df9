"""Follow the files that the index names through their copies and merges to the live files."""

from collections import defaultdict
from itertools import chain, compress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from headrace.digests import Digests, hash_strings
from headrace.key_runs import match_keys
from headrace.table.delta.live_files import LiveFiles
from headrace.table.index.rows import hash_paths
from headrace.table.index.search import InputStates
from headrace.table.index.sorted_file import Indexes


class FileLineage:
    """Compares the `file_rows` of the index with the live `files`.

    Attributes:
        merges: The sources of each file that `headrace compact` has made of files of the index.
        unknown_paths: The other live files that are not live according to the index.
    """

    def __init__(self, file_rows: pa.Table, files: LiveFiles) -> None:
        self.files = files
        live_keys = hash_strings(files.paths)
        self._live_order = live_keys.argsort()
        self._live_keys = live_keys[self._live_order]

        order = file_rows["key"].to_numpy().argsort(kind="stable")
        keys, is_added, successor_keys = (column.to_numpy()[order] for column in file_rows.columns)
        is_added[:-1] &= keys[:-1] != keys[1:]  # The last row of a file counts.
        indexed_keys = keys[is_added]
        is_new = ~_contains(indexed_keys, self._live_keys)
        # A merged file that the index has seen before is one that RESTORE has brought back.
        sources = files.read_sources(self._live_order[is_new & ~_contains(keys, self._live_keys)])
        source_keys = hash_paths(list(chain.from_iterable(sources.values())))
        merge_indexes = np.arange(len(sources)).repeat([len(paths) for paths in sources.values()])
        is_merged = _contains(indexed_keys, source_keys) & ~_contains(self._live_keys, source_keys)
        is_valid = np.ones(len(sources), bool)
        is_valid[merge_indexes[~is_merged]] = False
        self.merges = dict(compress(sources.items(), is_valid.tolist()))
        new_paths = files.paths.take(self._live_order[is_new]).to_pylist()
        self.unknown_paths: list[str] = [path for path in new_paths if path not in self.merges]

        copied_keys = np.concatenate([keys[successor_keys != 0], source_keys])
        copy_keys = [successor_keys[successor_keys != 0], hash_paths(list(sources))[merge_indexes]]
        order = copied_keys.argsort()
        self._copied_keys, self._copy_keys = copied_keys[order], np.concatenate(copy_keys)[order]

    def find_live_files(self, keys: Digests) -> tuple[Indexes, Indexes]:
        """Return pairs of an index in `keys` and the index in `files` of that file or its copy."""
        indexes = np.arange(len(keys))
        pairs = [np.zeros((2, 0), np.int64)]
        while len(keys):
            found, live_indexes = match_keys(keys, self._live_keys)
            pairs.append(np.stack([indexes[found], self._live_order[live_indexes]]))
            found, copy_indexes = match_keys(keys, self._copied_keys)
            indexes, keys = indexes[found], self._copy_keys[copy_indexes]
        indexes, file_indexes = np.concatenate(pairs, axis=1)
        return indexes, file_indexes

    def group_ids(self, input_ids: list[str], states: InputStates) -> dict[str, dict[str, int]]:
        """Return the `input_ids` that each live path may hold, with lower bounds on their rows."""
        indexes, file_indexes = self.find_live_files(states.file_keys)
        input_indexes = states.input_indexes[indexes]
        row_counts = states.row_counts[indexes] * states.has_rows[input_indexes]
        groups: defaultdict[int, dict[str, int]] = defaultdict(dict)
        columns = (column.tolist() for column in (file_indexes, input_indexes, row_counts))
        for file_index, input_index, row_count in zip(*columns, strict=True):
            groups[file_index][input_ids[input_index]] = row_count
        return {
            self.files.paths[index].as_py(): dict(sorted(groups[index].items()))
            for index in sorted(groups)
        }


def _contains(sorted_keys: Digests, keys: Digests) -> NDArray[np.bool_]:
    is_member = np.zeros(len(keys), bool)
    is_member[match_keys(keys, sorted_keys)[0]] = True
    return is_member
