"""Collects the segments of unfinished attempts, in memory or on scratch disk, until whole."""

import heapq
import pickle
import sys
import uuid
from collections.abc import Iterator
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


class _Run(NamedTuple):
    start_offset: int
    end_offset: int
    # The root's children in which its chunks are.
    child_indexes: range


class Assembly:
    """The rows of one attempt. Each spill appends a sorted run to a file, and reading merges them.

    The heap holds one entry per run, not per segment, so it stays small for any size of output.
    """

    def __init__(self, scratch_directory: Path, chunk_bytes: int) -> None:
        self.size_bytes = 0
        self.buffered_bytes = 0
        self.spilled_bytes = 0
        self._scratch_directory = scratch_directory
        self._chunk_bytes = chunk_bytes
        self._tracker = SegmentTracker()
        self._buffered: list[tuple[SegmentPath, Chunk]] = []
        self._spill_path: Path | None = None
        self._spilled_schema: Schema | None = None
        self._runs: list[_Run] = []
        # The root's children that have all their segments, by index.
        self.whole_children = BitMap()
        # The rows that earlier attempts have computed.
        self.stored_chunks: list[tuple[SegmentPath, StoredChunk]] = []

    def add_segment(self, path: SegmentPath, chunks: list[Chunk]) -> bool:
        """Buffer a segment's `chunks` and return True if the attempt is whole."""
        for index, chunk in enumerate(chunks):
            self._buffered.append(((*path, index), chunk))
            self.size_bytes += chunk.size_bytes
            self.buffered_bytes += chunk.size_bytes
        is_whole = self._tracker.add(path)
        if (child_index := self._tracker.whole_child_index) is not None:
            self.whole_children.add(child_index)
        return is_whole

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
            indexes = range(self._buffered[0][0][0] // 2, self._buffered[-1][0][0] // 2 + 1)
            with self._spill_path.open("ab") as file:
                for path, chunk in self._buffered:
                    # Values can be instances of subclasses that pickle cannot import by name.
                    payload = cloudpickle.dumps(chunk)
                    pickle.dump((path, len(payload)), file)
                    file.write(payload)
                self._runs.append(_Run(self.spilled_bytes, file.tell(), indexes))
                self.spilled_bytes = file.tell()
        self._buffered.clear()
        self.buffered_bytes = 0

    def read_chunks(self, child_indexes: range = range(sys.maxsize)) -> Iterator[Chunk]:
        """Yield the computed rows of the root's children, in chunks of about `chunk_bytes`."""
        chunks = map(itemgetter(1), self._merge_runs(child_indexes))
        return coalesce_chunks(chunks, self._chunk_bytes)

    def read_all_chunks(self) -> Iterator[Chunk | StoredChunk]:
        """Yield the computed and the stored rows in order, in chunks of about `chunk_bytes`."""
        if not self.stored_chunks:
            yield from self.read_chunks()
            return
        self.stored_chunks.sort(key=itemgetter(0))
        computed_chunks = self._merge_runs(range(sys.maxsize))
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

    def _merge_runs(self, child_indexes: range) -> Iterator[tuple[SegmentPath, Chunk]]:
        self._buffered.sort(key=itemgetter(0))
        buffered = (pair for pair in self._buffered if pair[0][0] // 2 in child_indexes)
        if self._spill_path is None:
            yield from buffered
            return
        with translate_disk_errors(self._scratch_directory), self._spill_path.open("rb") as file:
            runs = [
                _index_run(file, start_offset, end_offset)
                for start_offset, end_offset, indexes in self._runs
                if indexes.start < child_indexes.stop and child_indexes.start < indexes.stop
            ]
            for path, chunk_or_offset in heapq.merge(buffered, *runs, key=itemgetter(0)):
                if isinstance(chunk_or_offset, Chunk):
                    yield path, chunk_or_offset
                elif path[0] // 2 in child_indexes:
                    file.seek(chunk_or_offset)
                    yield path, pickle.load(file)


def _index_run(file: BinaryIO, offset: int, end: int) -> Iterator[tuple[SegmentPath, Chunk | int]]:
    """Yield the path and payload offset of each chunk in a run."""
    while offset < end:
        file.seek(offset)
        path, payload_bytes = pickle.load(file)
        offset = file.tell() + payload_bytes
        yield path, offset - payload_bytes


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
    ) -> None:
        self._events = events
        self._scratch_directory = scratch_directory
        self._scratch_limit_bytes = scratch_limit_bytes
        self._buffer_limit_bytes = buffer_limit_bytes
        self._chunk_bytes = chunk_bytes
        self._assemblies: dict[int, Assembly] = {}
        self._buffered_bytes = 0
        # Attempts that were rejected before they were whole, so more segments can arrive.
        self.rejected_ids: set[int] = set()
        # What the spilled rows leave of the limit. Any thread may read it.
        self.free_scratch_bytes = scratch_limit_bytes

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
            spilled_bytes = sum([item.spilled_bytes for item in self._assemblies.values()])
            self.free_scratch_bytes = self._scratch_limit_bytes - spilled_bytes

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
        sizes = {key: item.spilled_bytes for key, item in self._assemblies.items()}
        while sum(sizes.values()) > self._scratch_limit_bytes:
            if (size_bytes := max(sizes.values())) > self._scratch_limit_bytes:
                attempt_id = max(sizes, key=sizes.__getitem__)
                message = (
                    "the output of this input exceeds the scratch limit of "
                    f"{format_size(self._scratch_limit_bytes)} at {format_size(size_bytes)}; check "
                    "that its generator ends, or raise the worker's scratch limit"
                )
                self.reject_attempt(attempt_id, StageOutputError(message))
            else:
                attempt_id = min(filter(sizes.get, sizes), key=sizes.__getitem__)
                self.drop_attempt(attempt_id)
                self._events.put_event(AttemptDropped(attempt_id))
            del sizes[attempt_id]
