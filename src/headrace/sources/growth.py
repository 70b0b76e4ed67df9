"""Appending inputs to an open manifest, so that no id has two live positions."""

from pathlib import Path

import numpy as np
import pyarrow as pa
from pyroaring import BitMap

from headrace.digests import hash_strings
from headrace.key_runs import KeyRuns
from headrace.sources.audit import compare_candidates
from headrace.sources.manifest import Manifest


class ManifestAppender:
    """The only writer of `manifest`, whose initial rows the caller audits."""

    def __init__(self, manifest: Manifest, scratch_directory: Path) -> None:
        self._manifest = manifest
        # The positions by the hash of their id, up to `_indexed_count`.
        self._positions = KeyRuns(scratch_directory)
        self._indexed_count = 0

    def append_batches(self, batches: list[pa.RecordBatch]) -> BitMap:
        """Append the rows of `batches`, and return the positions that repeat an earlier row.

        Raises:
            ManifestError: Two different rows have the same id.
        """
        manifest, first_position = self._manifest, self._manifest.input_count
        manifest.append_batches(batches)
        candidates = BitMap()
        for start, block in manifest.iterate_blocks(keys_only=True, start=self._indexed_count):
            keys = hash_strings(block.read_ids())
            positions = np.arange(start, start + len(block), dtype=np.uint32)
            self._positions.add_entries(keys, positions)
            if start >= first_position:
                indexes, other_positions = self._positions.find_entries(keys)
                is_earlier = other_positions < positions[indexes]
                candidates.update(other_positions[is_earlier].tolist())
                candidates.update(positions[indexes[is_earlier]].tolist())
        self._indexed_count = manifest.input_count
        duplicates = compare_candidates(manifest, candidates)
        duplicates.remove_range(0, first_position)
        return duplicates
