"""Appends inputs to the manifest of an open run, and finds their outcomes. This loads pyarrow."""

from functools import cached_property
from pathlib import Path

import numpy as np
from pyroaring import BitMap

from headrace.coordinator.events import ManifestExtension
from headrace.key_runs import KeyRuns
from headrace.protocol.messages.scan import ScanResult
from headrace.sources.growth import ManifestAppender
from headrace.sources.manifest import Manifest
from headrace.table.commit.committer import Progress, TableCommitter
from headrace.table.index.rows import hash_ids


class ManifestExtender:
    """Create it before the run's first outcome, and call it on the thread that commits.

    Attributes:
        duplicates: The appended positions that repeat an earlier row.
    """

    def __init__(
        self, manifest: Manifest, committer: TableCommitter, scratch_directory: Path
    ) -> None:
        self.duplicates = BitMap()
        self._manifest = manifest
        self._committer = committer
        self._scratch_directory = scratch_directory
        self._appender = ManifestAppender(manifest, scratch_directory)
        self._had_outcomes = committer.has_outcomes

    def extend_manifest(self, results: list[ScanResult]) -> ManifestExtension:
        """Append the inputs of `results` in order, and return which of them have an outcome."""
        manifest, start = self._manifest, self._manifest.input_count
        assert manifest.growing_source is not None
        duplicates = self._appender.append_batches(manifest.growing_source.add_results(results))
        self.duplicates |= duplicates
        progress = Progress()
        if positions := self._select_known_positions(start) - duplicates:
            progress = self._committer.extend_progress(
                lambda: manifest.iterate_versions(start), positions
            )
        return self._build_extension(start, progress, duplicates)

    def add_polled_inputs(self, start: int, duplicates: BitMap) -> ManifestExtension:
        """Take the positions from `start`, whose ids may have an outcome even of this run."""
        manifest, progress = self._manifest, Progress()
        if self._committer.has_outcomes:
            positions = duplicates.flip(start, manifest.input_count)
            progress = self._committer.extend_progress(
                lambda: manifest.iterate_versions(start), positions
            )
        return self._build_extension(start, progress, duplicates)

    def _build_extension(
        self, start: int, progress: Progress, duplicates: BitMap
    ) -> ManifestExtension:
        return ManifestExtension(
            start=start,
            stop=self._manifest.input_count,
            outputs=progress.outputs - progress.stale,
            errors=progress.errors - progress.stale,
            stale_outputs=progress.outputs & progress.stale,
            stale_errors=progress.errors & progress.stale,
            duplicates=duplicates,
        )

    def _select_known_positions(self, start: int) -> BitMap:
        """Return the positions from `start` that may have an outcome.

        A search reads most of the table's index, however few ids it looks for.
        """
        positions = BitMap()
        if self._had_outcomes:
            for block_start, block in self._manifest.iterate_blocks(keys_only=True, start=start):
                indexes, _ = self._stored_keys.find_entries(hash_ids(block.read_ids())[0])
                positions.update((indexes + block_start).tolist())
        return positions

    @cached_property
    def _stored_keys(self) -> KeyRuns:
        """The keys of all ids with an outcome of an earlier run. Later ones have a position."""
        runs = KeyRuns(self._scratch_directory)
        self._committer.visit_keys(lambda keys: runs.add_entries(keys, np.zeros_like(keys, "u4")))
        return runs
