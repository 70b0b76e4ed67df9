"""Collects the segments of unfinished attempts, in memory or on scratch disk, until whole."""

import heapq
import pickle
import sys
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import cloudpickle
from pyroaring import BitMap

from headrace.batch.sequence import SegmentPath, SegmentTracker
from headrace.errors import StageOutputError
from headrace.protocol.messages.executor import AttemptDropped
from headrace.table.schema.column_types import ColumnTypeError
from headrace.table.schema.table_schema import Schema, extend_schema
from headrace.table.writing.chunks import Chunk, ParsedChunk, coalesce_chunks, group_chunks
from headrace.table.writing.data_file import translate_disk_errors
from headrace.table.writing.events import EventQueue
from headrace.table.writing.part_files import StoredChunk
from headrace.units import format_size

# It sorts after the path of every segment.
_END_PATH = (sys.maxsize,)


class _Run(NamedTuple):
    start_offset: int
    end_offset: int
    first_path: SegmentPath
    last_path: SegmentPath


class Assembly:
    """The rows of one attempt. Each spill appends a sorted run to a file, and reading merges them.

    The heap holds one entry per run, not per segment, so it stays small for any size of output.
    """

    def __init__(self, scratch_directory: Path, chunk_bytes: int) -> None:
        self.size_bytes = 0
        self.buffered_bytes = 0
        self.spilled_bytes = 0
        # By the length of their paths: how many entries `_whole_children` has received.
        self.whole_counts: Counter[int] = Counter()
        self._scratch_directory = scratch_directory
        self._chunk_bytes = chunk_bytes
        self._tracker = SegmentTracker()
        self._buffered: list[tuple[SegmentPath, Chunk]] = []
        self._spill_path: Path | None = None
        self._spilled_schema: Schema | None = None
        self._runs: list[_Run] = []
        # For the root and each unfinished parent: the indexes of the children that are whole.
        self._whole_children: defaultdict[SegmentPath, BitMap] = defaultdict(BitMap)
        # The rows that earlier attempts have computed.
        self.stored_chunks: list[tuple[SegmentPath, StoredChunk]] = []

    def add_segment(self, path: SegmentPath, chunks: list[Chunk]) -> bool:
        """Buffer a segment's `chunks` and return True if the attempt is whole."""
        for index, chunk in enumerate(chunks):
            self._buffered.append(((*path, index), chunk))
            self.size_bytes += chunk.size_bytes
            self.buffered_bytes += chunk.size_bytes
        is_whole = self._tracker.add(path)
        if whole_path := self._tracker.whole_path:
            self.whole_counts[len(whole_path)] += 1
            self._whole_children[whole_path[:-1]].add(whole_path[-1] // 2)
            for depth in range(len(whole_path), len(path)):
                self._whole_children.pop(path[:depth], None)
        return is_whole

    def has_whole_siblings(self, path: SegmentPath, first_index: int) -> bool:
        """Return whether the siblings of `path` from `first_index` up to it have all segments."""
        for depth, element in enumerate(path[:-1]):
            if element // 2 in self._whole_children.get(path[:depth], ()):
                return True
        indexes, stop_index = self._whole_children.get(path[:-1], BitMap()), path[-1] // 2
        return indexes.range_cardinality(first_index, stop_index) == stop_index - first_index

    def add_stored_chunks(self, path: SegmentPath, chunks: list[StoredChunk]) -> None:
        """Put the rows of a stored part at `path`, whose segment has none."""
        self.stored_chunks += [((*path, index), chunk) for index, chunk in enumerate(chunks)]
        self.size_bytes += sum([chunk.size_bytes for chunk in chunks])

    def infer_schema(self) -> Schema | None:
        """Return the schema of all rows so far, if there are any. Raises ColumnTypeError."""
        schema = self._spilled_schema
        for chunk in coalesce_chunks(map(itemgetter(1), self._buffered), self._chunk_bytes):
            schema = extend_schema(schema, ParsedChunk(chunk).schema)
        for _, stored_chunk in self.stored_chunks:
            schema = extend_schema(schema, stored_chunk.schema)
        return schema

    def spill_rows(self) -> None:
        """Validate the buffered rows and move them to disk. Raises ColumnTypeError."""
        self._spilled_schema = self.infer_schema()
        with translate_disk_errors(self._scratch_directory):
            if self._spill_path is None:
                self._spill_path = self._scratch_directory / f"spill-{uuid.uuid4().hex}"
                self._spill_path.touch(0o600, exist_ok=False)
            self._buffered.sort(key=itemgetter(0))
            first_path, last_path = self._buffered[0][0], self._buffered[-1][0]
            with self._spill_path.open("ab") as file:
                for path, chunk in self._buffered:
                    # Values can be instances of subclasses that pickle cannot import by name.
                    payload = cloudpickle.dumps(chunk)
                    pickle.dump((path, len(payload)), file)
                    file.write(payload)
                self._runs.append(_Run(self.spilled_bytes, file.tell(), first_path, last_path))
                self.spilled_bytes = file.tell()
        self._buffered.clear()
        self.buffered_bytes = 0

    def read_chunks(
        self, start_path: SegmentPath = (), stop_path: SegmentPath = _END_PATH
    ) -> Iterator[Chunk]:
        """Yield the computed rows between the two paths, in chunks of about `chunk_bytes`."""
        chunks = map(itemgetter(1), self._merge_runs(start_path, stop_path))
        return coalesce_chunks(chunks, self._chunk_bytes)

    def read_all_chunks(self) -> Iterator[Chunk | StoredChunk]:
        """Yield the computed and the stored rows in order, in chunks of about `chunk_bytes`."""
        if not self.stored_chunks:
            yield from self.read_chunks()
            return
        self.stored_chunks.sort(key=itemgetter(0))
        computed_chunks = self._merge_runs((), _END_PATH)
        pairs = heapq.merge(computed_chunks, self.stored_chunks, key=itemgetter(0))
        chunks: Iterator[Any]
        for chunk_class, chunks in groupby(map(itemgetter(1), pairs), type):
            if chunk_class is Chunk:
                yield from coalesce_chunks(chunks, self._chunk_bytes)
            else:
                yield from map(StoredChunk.join_chunks, group_chunks(chunks, self._chunk_bytes))

    def delete_spill(self) -> None:
        """Release the scratch space."""
        if self._spill_path is not None:
            with translate_disk_errors(self._scratch_directory):
                self._spill_path.unlink(missing_ok=True)

    def _merge_runs(
        self, start_path: SegmentPath, stop_path: SegmentPath
    ) -> Iterator[tuple[SegmentPath, Chunk]]:
        self._buffered.sort(key=itemgetter(0))
        buffered = (pair for pair in self._buffered if start_path <= pair[0] < stop_path)
        if self._spill_path is None:
            yield from buffered
            return
        with translate_disk_errors(self._scratch_directory), self._spill_path.open("rb") as file:
            runs = [
                _index_run(file, start_offset, end_offset)
                for start_offset, end_offset, first_path, last_path in self._runs
                if first_path < stop_path and start_path <= last_path
            ]
            for path, chunk_or_offset in heapq.merge(buffered, *runs, key=itemgetter(0)):
                if isinstance(chunk_or_offset, Chunk):
                    yield path, chunk_or_offset
                elif start_path <= path < stop_path:
                    file.seek(chunk_or_offset)
                    yield path, pickle.load(file)


def _index_run(file: BinaryIO, offset: int, end: int) -> Iterator[tuple[SegmentPath, Chunk | int]]:
    """Yield the path and payload offset of each chunk in a run."""
    while offset < end:
        file.seek(offset)
        path, payload_bytes = pickle.load(file)
        offset = file.tell() + payload_bytes
        yield path, offset - payload_bytes


@dataclass
class ScratchSpace:
    """The use of one scratch limit by the writers of `table_count` tables."""

    table_count: int = 1
    # For the files that await upload.
    reserved_bytes: int = 0
    spilled_bytes: int = 0
    reassemblers: list["Reassembler"] = field(default_factory=list)


class Reassembler:
    """Keeps all unfinished attempts within one memory limit and one scratch limit."""

    def __init__(
        self,
        events: EventQueue,
        scratch_directory: Path,
        *,
        scratch_limit_bytes: int,
        buffer_limit_bytes: int,
        chunk_bytes: int,
        scratch: ScratchSpace | None = None,
    ) -> None:
        self._scratch = scratch or ScratchSpace()
        self._scratch.reassemblers.append(self)
        self._events = events
        self._scratch_directory = scratch_directory
        self._scratch_limit_bytes = scratch_limit_bytes
        self._buffer_limit_bytes = buffer_limit_bytes
        self._chunk_bytes = chunk_bytes
        self._assemblies: dict[int, Assembly] = {}
        self._buffered_bytes = 0
        # Attempts that were rejected before they were whole, so more segments can arrive.
        self.rejected_ids: set[int] = set()

    @property
    def free_scratch_bytes(self) -> int:
        """This table's share of what the spilled rows leave. Any thread may read it."""
        return (self._spill_limit_bytes - self._scratch.spilled_bytes) // self._scratch.table_count

    @property
    def _spill_limit_bytes(self) -> int:
        return self._scratch_limit_bytes - self._scratch.reserved_bytes

    def add_segment(
        self, attempt_id: int, path: SegmentPath, chunks: list[Chunk]
    ) -> Assembly | None:
        """Return the attempt's rows once it is whole. The caller must then delete their spill."""
        assembly = self._remove_assembly(attempt_id)
        assembly = assembly or Assembly(self._scratch_directory, self._chunk_bytes)
        if assembly.add_segment(path, chunks):
            self._measure_scratch_space(assembly)
            return assembly
        self.retain_assembly(attempt_id, assembly)
        return None

    def retain_assembly(self, attempt_id: int, assembly: Assembly) -> None:
        """Keep the rows of an attempt within the limits, which may drop any attempt."""
        self._assemblies[attempt_id] = assembly
        self._buffered_bytes += assembly.buffered_bytes
        while self._buffered_bytes > self._buffer_limit_bytes:
            self._spill_largest()
            self._enforce_scratch_limit()

    def get_assembly(self, attempt_id: int) -> Assembly | None:
        return self._assemblies.get(attempt_id)

    def take_assembly(self, attempt_id: int) -> Assembly | None:
        """Remove and return the rows of an attempt. The caller must then delete their spill."""
        if assembly := self._remove_assembly(attempt_id):
            self._measure_scratch_space(assembly)
        return assembly

    def discard_attempt(self, attempt_id: int) -> None:
        """Drop the rows of `attempt_id` if it is unfinished."""
        if assembly := self.take_assembly(attempt_id):
            assembly.delete_spill()

    def drop_attempt(self, attempt_id: int) -> None:
        """Drop the rows of an attempt, and any further segments of it."""
        self.discard_attempt(attempt_id)
        self.rejected_ids.add(attempt_id)

    def reject_attempt(self, attempt_id: int, error: Exception) -> None:
        """Drop and report an attempt that may have further segments."""
        self.drop_attempt(attempt_id)
        self._events.put_rejection(attempt_id, error)

    def close(self) -> None:
        """Drop all unfinished attempts."""
        for attempt_id in list(self._assemblies):
            self.discard_attempt(attempt_id)

    def _remove_assembly(self, attempt_id: int) -> Assembly | None:
        if assembly := self._assemblies.pop(attempt_id, None):
            self._buffered_bytes -= assembly.buffered_bytes
        return assembly

    def _measure_scratch_space(self, changed: Assembly) -> None:
        if changed.spilled_bytes:
            self._scratch.spilled_bytes = self._measure_spills().total()

    def _measure_spills(self) -> Counter[int]:
        """Return the bytes that each attempt has spilled, in all tables."""
        sizes: Counter[int] = Counter()
        for reassembler in self._scratch.reassemblers:
            sizes.update({key: item.spilled_bytes for key, item in reassembler._assemblies.items()})
        return sizes

    def _spill_largest(self) -> None:
        attempt_id, largest = max(self._assemblies.items(), key=lambda item: item[1].buffered_bytes)
        buffered_bytes = largest.buffered_bytes
        try:
            largest.spill_rows()
            self._buffered_bytes -= buffered_bytes
            self._measure_scratch_space(largest)
        except ColumnTypeError as error:
            self.reject_attempt(attempt_id, error)

    def _enforce_scratch_limit(self) -> None:
        """Reject an attempt that exceeds the limit alone. Otherwise the largest one goes on."""
        sizes, limit_bytes = +self._measure_spills(), self._spill_limit_bytes
        while sizes.total() > limit_bytes:
            is_too_large = (size_bytes := max(sizes.values())) > limit_bytes
            attempt_id = (max if is_too_large else min)(sizes, key=sizes.__getitem__)
            holders = [item for item in self._scratch.reassemblers if item.get_assembly(attempt_id)]
            for holder in holders:
                holder.drop_attempt(attempt_id)
            if is_too_large:
                error = StageOutputError(
                    "the output of this input exceeds the scratch limit of "
                    f"{format_size(limit_bytes)} at {format_size(size_bytes)}; check "
                    "that its generator ends, or raise the worker's scratch limit"
                )
                holders[0]._events.put_rejection(attempt_id, error, is_shared=len(holders) > 1)
            else:
                self._events.put_event(AttemptDropped(attempt_id))
            del sizes[attempt_id]
