"""Finds the inputs of a watched source that its tables lack. Importing this loads pyarrow.

The tables are the only record of what is done, so a poll that fails or sees a part of the source
loses nothing. See journal/watching.md.
"""

import time
from collections.abc import Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.coordinator.commands import PollSource
from headrace.coordinator.commit.progress import TableProgress
from headrace.coordinator.events import PollResult, RunSnapshot
from headrace.coordinator.runtime.error_retries import ErrorRetries
from headrace.coordinator.runtime.found_inputs import FoundInputs
from headrace.coordinator.runtime.input_store import InputStore
from headrace.coordinator.scheduling.pending_tables import unite_positions
from headrace.digests import Digests, hash_strings
from headrace.errors import HeadraceError, ManifestError
from headrace.key_runs import KeyRuns
from headrace.sources.audit import run_audit
from headrace.sources.manifest import Manifest
from headrace.sources.unique_keys import find_key_duplicates
from headrace.sources.watching import Listing, WatchedManifests
from headrace.table.commit.records import Progress

if TYPE_CHECKING:
    from headrace.coordinator.runtime.table_storage import TableContext, TableStorage

# Each appended fragment stays in memory. A run with this many is replaced by a new one.
MAX_APPENDED_FRAGMENT_COUNT = 50_000
# Error entries become due a retry with time, so even an unchanged source is compared this often.
COMPARISON_INTERVAL_S = 600


@dataclass
class Poll:
    """One listing on its way through the steps of `SourcePoller`."""

    command: PollSource
    listing: Listing = field(default_factory=Listing)
    result: PollResult = field(default_factory=PollResult)
    # What the result of a comparison depends on. None if this poll needs or allows none.
    state: tuple[object, ...] | None = None
    # The remaining fields have positions of `listing`.
    duplicates: BitMap = field(default_factory=BitMap)
    # By table index.
    progresses: dict[int, Progress] = field(default_factory=dict)
    due_errors: dict[int, BitMap] = field(default_factory=dict)
    # By table index: the run's positions of stored inputs that are listed again, and have changed.
    returned_positions: dict[int, BitMap] = field(default_factory=dict)
    # The first appended position of the run.
    start: int = 0
    # By table index: the appended positions of the run that `unique_by` leaves out.
    appended_duplicates: dict[int, BitMap] = field(default_factory=dict)


class SourcePoller:
    """A poll is `list_source`, `compare_table` for each table, and `append_inputs`.

    Only one poll may be in progress, and only `compare_table` needs a table's thread.

    Args:
        store: It has the inputs that the previous run has left unfinished, and gets this run's.
        is_recovered: The job has run before, so a source that cannot be read does not fail it.

    Attributes:
        duplicates: The initial positions that repeat an earlier row.
    """

    def __init__(self, context: "TableContext", store: InputStore, *, is_recovered: bool) -> None:
        spec, scratch_directory, stop = context.spec, context.scratch_directory, context.stop
        self.duplicates = BitMap()
        self._spec = spec
        self._scratch_directory = scratch_directory
        self._stop = stop
        self._has_rewritten_inputs = context.has_rewritten_inputs
        self._watched = WatchedManifests(scratch_directory, spec.tables)
        self.manifests = self._watched.manifests
        self._found = FoundInputs(context.job_id, self._watched, store, stop)
        # The run's positions by the hash of their id, up to `_indexed_count`.
        self._positions = KeyRuns(scratch_directory)
        self._indexed_count = 0
        # The hashes of the ids and versions that the previous poll has needed but not appended.
        self._candidates: Digests = np.zeros(0, np.uint64)
        # The `Poll.state` of the latest comparison, unless it has left something to a later one.
        self._settled_state: tuple[object, ...] | None = None
        try:
            with closing(self._open_listing()) as listing:
                duplicates = self._audit_listing(listing)
                positions = BitMap(range(listing.input_count))
                if is_recovered:
                    listing.check_values(positions)
                self._watched.append_rows(listing, positions)
                self.duplicates = duplicates
        except ManifestError:
            if not is_recovered:
                self.manifests[0].close()
                raise
        listed_count = self.manifests[0].input_count
        if is_recovered:
            self._restore_inputs()
        context.restored_positions.add_range(listed_count, self.manifests[0].input_count)
        self._max_fragment_count = self.manifests[0].fragment_count + MAX_APPENDED_FRAGMENT_COUNT

    def save_inputs(self, snapshots: list[RunSnapshot]) -> None:
        """Save the initial inputs that a table lacks. After a failure, the first poll does."""
        tables = (TableProgress(self._spec, snapshot) for snapshot in snapshots)
        with suppress(HeadraceError):
            self._found.save_rows(unite_positions(table.remaining for table in tables))

    def list_source(self, command: PollSource) -> Poll:
        """The caller closes the listing."""
        poll = Poll(command)
        if self._has_rewritten_inputs.is_set():
            self._has_rewritten_inputs.clear()
            self._settled_state = None
        try:
            poll.listing = listing = self._open_listing()
            poll.result.notice = listing.notice
            fingerprints = [manifest.fingerprint for manifest in listing.manifests]
            # With `unique_by`, an error entry or the end of an input can promote another row.
            run_state = (command.error_count, bool(command.live_positions))
            state = (*fingerprints, *run_state, time.monotonic() // COMPARISON_INTERVAL_S)
            if listing.input_count and state != self._settled_state:
                poll.duplicates, poll.state = self._audit_listing(listing), state
        except HeadraceError as error:
            poll.result.notice = str(error)
        return poll

    def compare_table(self, poll: Poll, tables: "Mapping[int, TableStorage]", index: int) -> None:
        committer = tables[index].committer
        committer.check_not_fenced()  # A job without inputs makes no commit that would notice.
        if committer.poll_error_changes():  # Only the audit of a new run counts the entries again.
            poll.result.must_reopen = True
        elif poll.state is not None:
            manifest = poll.listing.manifests[index]
            positions = poll.duplicates.flip(0, manifest.input_count)
            try:
                progress = committer.find_progress(manifest.iterate_versions, positions)
                poll.due_errors[index] = ErrorRetries(committer.read_error_rows).select_due_inputs(
                    manifest.iterate_versions, progress.errors - progress.stale
                )
                needed = (progress.outputs - progress.stale).flip(0, manifest.input_count)
                inputs = tables[index].replay_inputs
                poll.returned_positions[index] = inputs.find_returned_inputs(manifest, needed)
                poll.progresses[index] = progress
            except ManifestError as error:
                poll.result.notice = str(error)

    def append_inputs(self, poll: Poll) -> None:
        """Append the inputs that a table lacks, unless they are still changing or still live."""
        start = self.manifests[0].input_count
        if len(poll.progresses) == len(self.manifests):
            try:
                self._append_inputs(poll)
            except ManifestError as error:
                poll.result.notice = str(error)
        self._save_live_inputs(poll, BitMap(range(start, self.manifests[0].input_count)))

    def _save_live_inputs(self, poll: Poll, appended: BitMap) -> bool:
        """Return whether that has succeeded."""
        try:
            self._found.save_rows((poll.command.live_positions - poll.result.superseded) | appended)
        except HeadraceError as error:
            poll.result.notice = f"cannot save the found inputs in --state: {error}"
            return False
        return True

    def _restore_inputs(self) -> None:
        """Append the unfinished inputs of the previous run that have left the source."""
        for listing, positions in self._found.iterate_saved_rows():
            self._index_positions()
            indexes, _ = self._positions.find_entries(self._hash_rows(listing, positions)[0])
            listed = BitMap(np.asarray(positions.to_array())[indexes].tolist())
            self._watched.append_rows(listing, positions - listed)

    def _append_inputs(self, poll: Poll) -> None:
        result, manifest, self._settled_state = poll.result, self.manifests[0], None
        self._index_positions()
        live, result.superseded = self._match_live_inputs(poll)
        losers = [self._find_losers(poll, index, live) for index in range(len(self.manifests))]
        finished = (
            (item.outputs | item.errors) - item.stale - poll.due_errors[index]
            for index, item in sorted(poll.progresses.items())
        )
        count = poll.listing.input_count
        needed = unite_positions(
            (a | b).flip(0, count) for a, b in zip(finished, losers, strict=True)
        )

        positions = np.array(needed.to_array(), np.uint32)
        keys, digests = self._hash_rows(poll.listing, needed)
        result.outdated = BitMap(self._positions.find_entries(keys)[1].tolist())
        result.outdated -= poll.command.live_positions - result.superseded
        result.outdated |= unite_positions(poll.returned_positions.values())
        is_stable = np.isin(digests, self._candidates)
        ready = BitMap(positions[is_stable].tolist()) - live
        poll.listing.check_values(ready)
        self._candidates = digests[~np.isin(positions, ready.to_array())]
        result.has_unstable_inputs = bool(needed - live - ready)
        if not (result.has_unstable_inputs or result.superseded):
            self._settled_state = poll.state
        if not ready:
            return
        start = manifest.input_count
        is_full = start + len(ready) > manifest.position_limit
        if is_full or manifest.fragment_count >= self._max_fragment_count:
            result.must_reopen = True
            return
        self._settled_state = None
        # Otherwise a later run could replace the outcome of a row with that of its saved version.
        if not self._save_live_inputs(poll, BitMap()):
            return
        self._watched.append_rows(poll.listing, ready)
        poll.start = start
        for index, duplicates in enumerate(losers):
            ranks = map(ready.rank, ready & duplicates)
            poll.appended_duplicates[index] = BitMap(start + rank - 1 for rank in ranks)

    def _match_live_inputs(self, poll: Poll) -> tuple[BitMap, BitMap]:
        """Return the listed rows with a live id, and the live positions with another version."""
        live, superseded, listed = BitMap(), BitMap(), poll.listing.manifests
        if not poll.command.live_positions:
            return live, superseded
        live_positions = np.array(poll.command.live_positions.to_array(), np.uint32)
        for start, block in listed[0].iterate_blocks(keys_only=True):
            indexes, positions = self._positions.find_entries(hash_strings(block.read_ids()))
            ranks = live_positions.searchsorted(positions)
            is_live = live_positions.take(ranks, mode="clip") == positions
            rows, positions = indexes[is_live] + start, positions[is_live]
            live.update(rows.tolist())
            for old, new in zip(self.manifests, listed, strict=True):
                is_changed = _read_versions(old, positions) != _read_versions(new, rows)
                superseded.update(positions[is_changed].tolist())
        return live, superseded

    def _find_losers(self, poll: Poll, index: int, live: BitMap) -> BitMap:
        """A live input keeps its key of `unique_by`, as it will once it has an output."""
        progress = poll.progresses[index]
        progress = Progress(
            progress.outputs | live, progress.errors, poll.duplicates, progress.stale
        )
        manifest = poll.listing.manifests[index]
        return poll.duplicates | find_key_duplicates(
            manifest, progress, self._scratch_directory, self._stop
        )

    def _hash_rows(self, listing: Listing, positions: BitMap) -> tuple[Digests, Digests]:
        """Return the hash of each id, and a hash of it with its versions."""
        blocks = listing.manifests[0].iterate_rows(positions)
        keys = np.concatenate(
            [np.zeros(0, np.uint64), *(hash_strings(block.read_ids()) for _, block in blocks)]
        )
        versions = (manifest.read_versions(positions) for manifest in listing.manifests)
        return keys, sum(versions, keys)

    def _index_positions(self) -> None:
        manifest = self.manifests[0]
        for start, block in manifest.iterate_blocks(keys_only=True, start=self._indexed_count):
            positions = np.arange(start, start + len(block), dtype=np.uint32)
            self._positions.add_entries(hash_strings(block.read_ids()), positions)
        self._indexed_count = manifest.input_count

    def _open_listing(self) -> Listing:
        return Listing.open(self._spec.source, self._scratch_directory, self._spec.tables)

    def _audit_listing(self, listing: Listing) -> BitMap:
        if not listing.manifests:
            return BitMap()
        return run_audit(listing.manifests[0], self._scratch_directory, self._stop)


def _read_versions(manifest: Manifest, positions: NDArray[np.integer]) -> Digests:
    """`positions` may be in any order."""
    distinct, indexes = np.unique(positions, return_inverse=True)
    return manifest.read_versions(BitMap(distinct.tolist()))[indexes]
