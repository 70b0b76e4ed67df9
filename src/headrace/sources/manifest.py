"""Random and sequential access to the inputs of a source, in bounded memory."""

import hashlib
import math
import os
import secrets
import threading
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import accumulate, chain
from pathlib import Path
from typing import Protocol

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pyroaring import BitMap

from headrace.digests import Digests
from headrace.errors import ManifestError
from headrace.protocol.messages.job import InputRecord, OnChange, TableSpec
from headrace.protocol.messages.scan import ScanResult, ScanTask
from headrace.protocol.messages.source import FileSource, ItemSource, SourceSpec, WebDatasetSource
from headrace.sources.block_spill import BlockSpill
from headrace.sources.blocks import Block
from headrace.sources.file_stamps import FileStamps, FirstDigests
from headrace.sources.fragments import Fragment, build_spooled_fragment
from headrace.sources.loading import load_fragments, refine_listing
from headrace.sources.shard_loading import load_shards
from headrace.sources.spool import Spool
from headrace.sources.url_ids import UrlIds
from headrace.sources.versions import is_local
from headrace.storage.threads import prefetch_items
from headrace.units import MIB

# Increment this when a change to this package gives the same files other positions, ids or
# versions.
FINGERPRINT_VERSION = 3
# Positions are stored in 32-bit bitmaps.
MAX_INPUT_COUNT = (1 << 32) - 1
# The later positions are left to the inputs that a replay adds.
MAX_GROWN_INPUT_COUNT = MAX_INPUT_COUNT - 1024
CACHE_BYTES = 64 * MIB
MAX_CACHED_BLOCK_COUNT = 256
# Leases advance through several stripes of the manifest at once, and retries go back.
MAX_CURSOR_COUNT = 8
# A cursor holds a decoded page of each column, whose size no footer has. While Arrow holds more
# than this in the whole process, a cursor that advances moves its next blocks to disk and ends.
MAX_ARROW_BYTES = 192 * MIB

# Yields consecutive blocks, each with the position of its first row.
Cursor = Generator[tuple[int, Block], None, None]


class GrowingSource(Protocol):
    """Finds inputs while the job runs, from the results of `scan_tasks` and their successors."""

    scan_tasks: list[ScanTask]
    # The object from which its table's replay takes a sample, until that has a result.
    sample_uri: str | None

    def add_results(self, results: list[ScanResult]) -> list[pa.RecordBatch]:
        """Return the rows of each result, with the columns "input_id" and "uri".

        The results of one object arrive in order.
        """


def open_manifest(
    source: SourceSpec,
    scratch_directory: Path,
    table_uri: str | None = None,
    *,
    on_change: OnChange = "error",
    is_read_only: bool = False,
    needs_versions: bool = False,
    may_grow: bool = False,
) -> "Manifest":
    """Like `open_manifests`, for at most one table."""
    tables = [TableSpec(uri=table_uri, on_change=on_change)] if table_uri else []
    return open_manifests(
        source,
        scratch_directory,
        tables,
        is_read_only=is_read_only,
        needs_versions=needs_versions,
        may_grow=may_grow,
    )[0]


def open_manifests(
    source: SourceSpec,
    scratch_directory: Path,
    tables: Sequence[TableSpec],
    *,
    is_read_only: bool = False,
    needs_versions: bool = False,
    may_grow: bool = False,
    incomplete_uris: list[str] | None = None,
) -> "list[Manifest]":
    """List, validate and count the inputs of `source` once, or raise `ManifestError`.

    Returns:
        A manifest for each of `tables`, or one without any. They have the same inputs at the same
        positions, and are one object unless the versions depend on the table. Close them together.

    Args:
        tables: Each stores the stamps of local files, and may have inputs under the ids of other
            URLs. Its `on_change` decides whether many files with only a new stamp are changed.
        is_read_only: Write nothing to a table.
        needs_versions: With `is_read_only`, still compare local files with the tables' stamps.
            Otherwise their versions lack suffixes.
        may_grow: The caller runs the tasks of `Manifest.growing_source`, if there is one.
        incomplete_uris: As for `load_manifest_files`.
    """
    uris = [table.uri for table in tables]
    has_stamps = needs_versions or not is_read_only
    build_stamps = partial(FileStamps, is_read_only=is_read_only, first_digests=FirstDigests())
    stamps = [build_stamps(item.uri if has_stamps else None, item.on_change) for item in tables]
    stamps = stamps or [FileStamps(None)]
    with ExitStack() as cleanup:
        spool = Spool(scratch_directory)
        cleanup.callback(spool.close)
        build_manifest = partial(_build_manifest, source, spool, UrlIds(uris))
        if isinstance(source, WebDatasetSource):
            loaded = load_shards(
                source, spool, uris, stamps, is_read_only=is_read_only, may_grow=may_grow
            )
            manifests = [
                Manifest([fragment], spool, shards if shards.scan_tasks else None)
                for fragment, shards in loaded
            ]
        elif isinstance(source, FileSource) and is_local(source.pattern) and len(stamps) > 1:
            [listing] = load_fragments(source, spool, FileStamps(None))
            manifests = [build_manifest([refine_listing(listing, spool, item)]) for item in stamps]
        else:
            fragments = load_fragments(source, spool, stamps[0], incomplete_uris)
            manifests = [build_manifest(fragments)] * len(stamps)
        cleanup.pop_all()
    return manifests


def _build_manifest(
    source: SourceSpec, spool: Spool, url_ids: UrlIds, fragments: list[Fragment]
) -> "Manifest":
    has_uri_ids = isinstance(source, ItemSource) and source.has_uri_ids
    fragments = [
        replace(p, url_ids=url_ids) if has_uri_ids or not p.keys.id else p for p in fragments
    ]
    return Manifest(fragments, spool)


class Manifest:
    """The inputs of a job, by position. All methods block and are thread-safe.

    If a file is overwritten, they return the original inputs or raise `ManifestError`.

    Attributes:
        fingerprint: Equal for two manifests only if each position means the same input, in the
            same version, in both. That of a manifest which grows is random, because the order of
            its rows is.
        position_limit: No input ever has this position or a later one.
        withdrawn_ids: As for `Fragment`.
    """

    def __init__(
        self,
        fragments: list[Fragment],
        spool: Spool,
        growing_source: GrowingSource | None = None,
        *,
        is_growing: bool = False,
    ) -> None:
        is_growing |= growing_source is not None
        self.growing_source = growing_source
        self._fragments = fragments
        self._spool = spool
        row_counts = (
            sum(group.row_count for group in fragment.row_groups) for fragment in fragments
        )
        self._fragment_starts = list(accumulate(row_counts, initial=0))
        self.input_count = self._fragment_starts[-1]
        _check_input_count(self.input_count, MAX_INPUT_COUNT)
        self.position_limit = MAX_GROWN_INPUT_COUNT if is_growing else self.input_count
        identity = [
            (
                fragment.name,
                fragment.file.version,
                fragment.keys,
                fragment.version_column,
                *fragment.partition.items(),
                *fragment.describe_selection(),
            )
            for fragment in fragments
        ]
        # ".." in a row follows a symbolic link to the manifest's directory, which may be changed.
        base_uris = sorted({fragment.base_uri for fragment in fragments if fragment.base_uri})
        directories = [os.fsencode(os.path.realpath(uri)) for uri in filter(is_local, base_uris)]
        fields = [FINGERPRINT_VERSION, self._fragment_starts, identity, directories]
        self.fingerprint = hashlib.sha256(msgspec.json.encode(fields)).hexdigest()
        if is_growing:
            self.fingerprint = secrets.token_hex(32)
        self.withdrawn_ids = [
            input_id for fragment in fragments for input_id in fragment.withdrawn_ids
        ]
        self.has_unique_columns = any(fragment.unique_columns for fragment in fragments)
        self._is_closed = False
        self._lock = threading.Lock()
        # Both are in order of last use. A key is the position of the first or the next row.
        self._cached_blocks: dict[int, Block] = {}
        self._cursors: dict[int, Cursor] = {}
        self._spill = BlockSpill()

    def __reduce__(self) -> tuple[type["Manifest"], tuple[list[Fragment], Spool]]:
        """A copy in another process of this machine reads the same inputs while this is open."""
        return Manifest, (self._fragments, self._spool)

    @property
    def fragment_count(self) -> int:
        return len(self._fragments)

    def append_batches(self, batches: list[pa.RecordBatch]) -> None:
        """Give the rows of `batches` the next positions. Only one thread may call this."""
        if any(map(len, batches)):
            name = self._fragments[0].name
            self.append_fragments([build_spooled_fragment(name, batches, "input_id", self._spool)])

    def append_fragments(self, fragments: list[Fragment]) -> None:
        """Like `append_batches`, for fragments in this manifest's spool."""
        for fragment in fragments:
            input_count = self.input_count + sum(group.row_count for group in fragment.row_groups)
            _check_input_count(input_count, self.position_limit)
            self.has_unique_columns |= bool(fragment.unique_columns)
            self._fragments.append(fragment)
            self._fragment_starts.append(input_count)
            self.input_count = input_count

    def read_inputs(self, positions: BitMap, max_bytes: float = math.inf) -> list[InputRecord]:
        """Return the inputs at `positions` in order, up to the block that exceeds `max_bytes`."""
        records, size_bytes = [], 0
        for selected, rows in self.iterate_rows(positions):
            records += (block_records := rows.build_records(selected.tolist()))
            size_bytes += sum([len(record.row) for record in block_records])
            if size_bytes > max_bytes:
                break
        return records

    def iterate_rows(self, positions: BitMap) -> Iterator[tuple[NDArray[np.int64], Block]]:
        """Yield the rows at `positions` in blocks, each with its positions."""
        for start, block, selected in self._select_blocks(positions):
            yield selected, block.take_rows(selected - start)

    def read_versions(self, positions: BitMap) -> Digests:
        """Return the versions of the inputs at `positions`, in position order."""
        versions = [
            block.read_versions()[selected - start]
            for start, block, selected in self._select_blocks(positions)
        ]
        return np.concatenate([np.empty(0, np.uint64), *versions])

    def iterate_blocks(self, *, keys_only: bool, start: int = 0) -> Cursor:
        """Yield every block with its start position, without disturbing `read_inputs`.

        `start` is 0, or a value that `input_count` has had.
        """
        # Decoding releases the GIL, so it overlaps with the caller's work on the previous block.
        return prefetch_items(self._open_cursor(start, _list_key_columns if keys_only else None))

    def list_unique_types(self) -> list[set[pa.DataType]]:
        """Return, for each column of `unique_by`, its types in all fragments."""
        types = filter(None, (fragment.unique_types for fragment in self._fragments))
        return list(map(set, zip(*types, strict=True)))

    def iterate_unique_blocks(self) -> Cursor:
        """Like `iterate_blocks`, for blocks with only the ids and the columns of `unique_by`."""

        def list_columns(fragment: Fragment) -> list[str]:
            return [
                *filter(None, [fragment.keys.id or fragment.keys.uri]),
                *fragment.unique_columns,
            ]

        return prefetch_items(self._open_cursor(0, list_columns))

    def iterate_ids(self) -> Iterator[pa.Array]:
        """Yield every id in position order, as string arrays."""
        for _, block in self.iterate_blocks(keys_only=True):
            yield block.read_ids()

    def iterate_versions(self, start: int = 0) -> Iterator[tuple[int, pa.Array, Digests]]:
        """Yield the start position, the ids and the versions of every block from `start`."""
        for block_start, block in self.iterate_blocks(keys_only=False, start=start):
            yield block_start, block.read_ids(), block.read_versions()

    def find_input(self, input_id: str) -> InputRecord | None:
        """Return the first input whose id, with or without its credentials, is `input_id`."""
        for start, block in self.iterate_blocks(keys_only=True):
            for input_ids in (block.read_ids(), block.read_literal_ids()):
                if (row_index := input_ids.index(input_id).as_py()) >= 0:
                    return self.read_inputs(BitMap([start + row_index]))[0]
        return None

    def describe_position(self, position: int) -> str:
        """Return the row number and file of `position`, as the user's editor shows them."""
        fragment_index = bisect_right(self._fragment_starts, position) - 1
        return self._fragments[fragment_index].describe_row(
            position - self._fragment_starts[fragment_index]
        )

    def close(self) -> None:
        """Release the scratch space. An audit in another thread ends with `ManifestError`."""
        self._is_closed = True
        self._cursors = {}
        self._cached_blocks = {}
        self._spill.close()
        self._spool.close()

    def _select_blocks(self, positions: BitMap) -> Iterator[tuple[int, Block, NDArray[np.int64]]]:
        """Yield each block that holds some of `positions`, with its start and those positions."""
        if positions and positions.max() >= self.input_count:
            raise IndexError(f"position {positions.max()} >= input_count={self.input_count}")
        remaining_positions = np.array(positions.to_array(), np.int64)
        while len(remaining_positions):
            with self._lock:
                start, block = self._get_block(int(remaining_positions[0]))
            count = remaining_positions.searchsorted(start + len(block))
            selected, remaining_positions = np.split(remaining_positions, [count])
            yield start, block, selected

    def _get_block(self, position: int) -> tuple[int, Block]:
        cache = self._cached_blocks
        if self._is_closed:
            raise ManifestError("the manifest is closed")
        for start, block in reversed(cache.items()):
            if start <= position < start + len(block):
                cache[start] = cache.pop(start)
                return start, block
        start, block = self._spill.read_block(position) or self._decode_block(position)
        cached_bytes = sum(cached.size_bytes for cached in cache.values())
        while cached_bytes > CACHE_BYTES or len(cache) >= MAX_CACHED_BLOCK_COUNT:
            cached_bytes -= cache.pop(next(iter(cache))).size_bytes
        cache[start] = block
        return start, block

    def _decode_block(self, position: int) -> tuple[int, Block]:
        """Advance the nearest cursor, so that a retry does not rewind the sequential reader."""
        fragment_index, group_index, group_start = self._locate_row_group(position)
        usable_keys = [key for key in self._cursors if group_start <= key <= position]
        if usable_keys:
            cursor = self._cursors.pop(max(usable_keys))
        else:
            cursor = self._open_cursor(position, None)
        start, block = next(cursor)
        while start + len(block) <= position:
            start, block = next(cursor)
        if pa.total_allocated_bytes() > MAX_ARROW_BYTES:
            group = self._fragments[fragment_index].row_groups[group_index]
            blocks, stop = chain([(start, block)], cursor), group_start + group.row_count
            self._spill.add_blocks(blocks, stop, self._spool.directory)
            cursor.close()
            pa.default_memory_pool().release_unused()
            return start, block
        self._cursors[start + len(block)] = cursor
        if len(self._cursors) > MAX_CURSOR_COUNT:
            self._cursors.pop(next(iter(self._cursors))).close()
        return start, block

    def _locate_row_group(self, position: int) -> tuple[int, int, int]:
        """Return the fragment index, row group index and row group start that hold `position`."""
        fragment_index = bisect_right(self._fragment_starts, position) - 1
        row_counts = (group.row_count for group in self._fragments[fragment_index].row_groups)
        group_starts = list(accumulate(row_counts, initial=self._fragment_starts[fragment_index]))
        group_index = bisect_right(group_starts, position) - 1
        return fragment_index, group_index, group_starts[group_index]

    def _open_cursor(
        self, position: int, list_columns: Callable[[Fragment], list[str]] | None
    ) -> Cursor:
        """Yield the blocks from the row group that holds `position` to the end of the manifest."""
        if position >= self.input_count:
            return
        fragment_index, group_index, start = self._locate_row_group(position)
        while fragment_index < len(self._fragments):  # It includes those appended meanwhile.
            fragment = self._fragments[fragment_index]
            column_names = list_columns(fragment) if list_columns else None
            for batch in fragment.iterate_batches(fragment.row_groups[group_index:], column_names):
                if self._is_closed:
                    raise ManifestError("the manifest is closed")
                yield start, Block(fragment, batch)
                start += len(batch)
            fragment_index, group_index = fragment_index + 1, 0


def _check_input_count(input_count: int, max_count: int) -> None:
    if input_count > max_count:
        raise ManifestError(f"the manifest has {input_count} rows; the limit is {max_count}")


def _list_key_columns(fragment: Fragment) -> list[str]:
    return list(filter(None, fragment.keys))
