"""The write stage: segments in, durable bundles of Parquet files out."""

import sys
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyroaring import BitMap

from headrace.batch.columns import Columns, Record
from headrace.batch.sequence import SegmentPath
from headrace.pandas_blocker import PandasBlocker
from headrace.protocol.messages.executor import BundleReplaced, RewriteDone
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.parts import PartMarker, Sidecars
from headrace.protocol.messages.rewrite import RewriteTask
from headrace.storage.threads import SmallStackPool
from headrace.storage.uri import is_object_store
from headrace.table.commit.job_marker import MarkerCheck
from headrace.table.delta.layout import build_data_path
from headrace.table.delta.table_store import TableStore
from headrace.table.schema.column_types import ColumnTypeError
from headrace.table.schema.table_schema import decode_schema
from headrace.table.writing.bundler import Attempt, Bundler, build_row_group
from headrace.table.writing.bundles import remove_conflicts
from headrace.table.writing.chunks import Chunk, ParsedChunk, join_chunks, split_records
from headrace.table.writing.data_file import (
    DataFileWriter,
    open_parquet_writer,
    translate_disk_errors,
    write_data_file,
)
from headrace.table.writing.declaration import conform_records, decode_declared_fields
from headrace.table.writing.events import EventQueue, WriterEvent
from headrace.table.writing.part_cache import PartCache
from headrace.table.writing.reassembly import Assembly, Reassembler, ScratchSpace
from headrace.table.writing.uploader import Uploader

# The open file and those that await upload take less than this many times the size of a file.
_LOCAL_FILE_COUNT = 4


class BundleWriter:
    """Turns the segments of interleaved attempts into bundles. It is driven from one thread.

    Every whole attempt is reported in exactly one BundleWritten or AttemptRejected. One that is
    unfinished or has stored parts may instead be reported in an AttemptDropped or PartsRejected.
    Any method can raise StoreAccessError, after which only `close` is valid.

    Args:
        epoch: The table's epoch, which the names of data files contain.
        schema: The table's Delta schema, or None if it has no rows yet.
        scratch_limit_bytes: The limit on spilled rows and on files that await upload.
        buffer_limit_bytes: The approximate limit on the heap that rows occupy.
        scratch: What the writers of a job share, so that `scratch_limit_bytes` covers all.
        job_id: The table must have this job's marker.
        file_limit_bytes: The size at which a file closes.
        rewrite_slot_count: How many rewrite tasks run at once.
        report_wait: Called with whether the driving thread is now waiting for the store.
    """

    def __init__(
        self,
        table_uri: str,
        *,
        epoch: int,
        schema: str | None,
        scratch_directory: Path,
        scratch_limit_bytes: int,
        buffer_limit_bytes: int,
        scratch: ScratchSpace | None = None,
        job_id: str | None = None,
        file_limit_bytes: int = 256_000_000,
        rewrite_slot_count: int = 1,
        report_wait: Callable[[bool], None] = lambda _: None,
    ) -> None:
        _warm_up_arrow()
        with translate_disk_errors(scratch_directory):
            scratch_directory.mkdir(0o700, parents=True, exist_ok=True)
        table_schema = None if schema is None else decode_schema(schema)
        self._declared_fields = decode_declared_fields(schema)
        store = self._store = TableStore(table_uri)
        self._scratch_directory = scratch_directory
        self._rewrite_scratch_bytes = scratch_limit_bytes / (4 * rewrite_slot_count)
        scratch = scratch or ScratchSpace()
        if is_object_store(table_uri):
            file_count = _LOCAL_FILE_COUNT * scratch.table_count
            file_limit_bytes = min(file_limit_bytes, scratch_limit_bytes // (4 * file_count))
            scratch.reserved_bytes += _LOCAL_FILE_COUNT * file_limit_bytes

        def open_file(file_schema: pa.Schema) -> DataFileWriter:
            return DataFileWriter(
                store.backend, build_data_path(epoch), scratch_directory, file_schema
            )

        # Unfinished attempts get half of the buffer. The other half holds one row group four
        # times: as records, as Arrow arrays, as Parquet levels and as encoded pages.
        self._row_group_bytes = buffer_limit_bytes // 8
        self._events = EventQueue()
        self._marker = MarkerCheck(store, job_id)
        self._rewrite_pool = SmallStackPool(rewrite_slot_count, "rewrite")
        self._uploader = Uploader(
            self._events, self._marker, store.stop, file_limit_bytes * 3 // 2, report_wait
        )
        write_file = partial(write_data_file, open_file, stop=store.stop)
        self._remove_conflicts = partial(remove_conflicts, store.backend, write_file)
        self._reassembler = Reassembler(
            self._events,
            scratch_directory,
            scratch_limit_bytes=scratch_limit_bytes,
            scratch=scratch,
            buffer_limit_bytes=buffer_limit_bytes // 2,
            chunk_bytes=self._row_group_bytes,
        )
        self._bundler = Bundler(
            self._events,
            self._uploader,
            open_file,
            schema=table_schema,
            row_group_bytes=self._row_group_bytes,
            file_limit_bytes=file_limit_bytes,
        )
        self.parts = PartCache(
            store,
            job_id or "",
            self._marker,
            self._events,
            self._reassembler,
            self._uploader,
            scratch_directory,
        )

    def add_segment(
        self,
        attempt_id: int,
        position: int,
        input_id: str,
        path: SegmentPath,
        records: list[Record],
        *,
        is_replay: bool = False,
        marker: PartMarker | None = None,
        sidecars: Sidecars | None = None,
    ) -> None:
        """Take ownership of a segment's `records`. Blocks while too many files await the store.

        A replay gets a bundle of its own, which is uploaded as soon as the attempt is whole.
        """
        if attempt_id in self._reassembler.rejected_ids:
            return
        self._uploader.wait_for_capacity()
        attempt = Attempt(attempt_id, position, input_id, is_replay)
        try:
            chunks = split_records(self._conform_records(records), input_id, self._row_group_bytes)
        except ColumnTypeError as error:
            self._reassembler.reject_attempt(attempt_id, error)
            return
        if marker is not None:
            self.parts.add_marker(attempt, path, marker)
        if sidecars:
            self.parts.add_sidecars(attempt_id, sidecars)
        with self._open_bundler(attempt) as bundler:
            if not path and len(chunks) == 1:
                bundler.add_small_attempts([attempt], chunks[0])
                return
            assembly = self._reassembler.add_segment(attempt_id, path, chunks)
            if assembly and not self.parts.defer_attempt(attempt, assembly):
                self._write_assembly(bundler, attempt, assembly)

    def add_single_rows(self, attempts: list[Attempt], columns: Columns) -> None:
        """Take ownership of `columns`, in which each row is the whole output of one attempt."""
        try:
            records = self._conform_records([columns])
        except ColumnTypeError:
            for index, item in enumerate(attempts):
                rows: list[Record] = [columns.slice_rows(index, index + 1)]
                self.add_segment(item.attempt_id, item.position, item.input_id, (), rows)
            return
        longest_id = max([attempt.input_id for attempt in attempts], key=len)
        try:
            chunks = split_records(records, longest_id, self._row_group_bytes // 4)
        except ColumnTypeError as error:  # All rows have the same size and nesting.
            for attempt in attempts:
                self._reassembler.reject_attempt(attempt.attempt_id, error)
            return
        start = 0
        for chunk in chunks:
            self._uploader.wait_for_capacity()
            self._bundler.add_small_attempts(attempts[start : start + chunk.row_count], chunk)
            start += chunk.row_count

    def discard_attempts(self, attempt_ids: Iterable[int], *, stores_parts: bool = False) -> None:
        """Forget the unfinished attempts among `attempt_ids`. Whole ones are still reported."""
        for attempt_id in attempt_ids:
            if stores_parts:
                self.parts.store_remaining_parts(attempt_id)
            self._reassembler.discard_attempt(attempt_id)

    def adopt_schema(self, schema: str) -> None:
        """Widen the types of later files to those of the table's new `schema`."""
        self._bundler.adopt_schema(decode_schema(schema))

    def close_bundle(self) -> None:
        """Start the upload of all whole attempts, if there are any. Never waits for the store."""
        self._events.raise_failure()
        self._bundler.close_bundle()

    def rewrite_bundle(self, bundle: Bundle, conflicts: BitMap) -> None:
        """Start to copy `bundle` without the positions in `conflicts`. BundleReplaced follows."""
        self._events.raise_failure()
        remove_inputs = partial(self._remove_conflicts, bundle, conflicts.copy())
        self._uploader.submit_task(lambda: BundleReplaced(bundle.bundle_id, remove_inputs()))

    def start_rewrite(self, task_id: str, task: RewriteTask) -> None:
        """Start a task of the coordinator. RewriteDone follows."""
        self._rewrite_pool.submit(self._run_rewrite, task_id, task)

    def report_task(self, future: Future[WriterEvent]) -> None:
        """Let `collect` return the result of a task of the caller's own, or raise its error."""

        def put_result(_: object) -> None:
            try:
                self._events.put_event(future.result())
            except Exception as error:
                self._events.put_failure(error)

        future.add_done_callback(put_result)

    def fileno(self) -> int:
        """Return a descriptor that is readable when `collect` has events or an error."""
        return self._events.fileno()

    def collect(self) -> list[WriterEvent]:
        """Continue the work on stored parts, and return the events since the last call."""
        events = self._events.take_events()
        for attempt, assembly in self.parts.advance():
            with self._open_bundler(attempt) as bundler:
                self._write_assembly(bundler, attempt, assembly)
                bundler.close_bundle()  # A `close_bundle` that was meant for it may have passed.
        self._events.raise_failure()
        return events

    def close(self) -> None:
        """Stop the background threads and delete all local files that were not uploaded."""
        self._store.stop.set()
        self.parts.close()
        self._uploader.close()
        self._rewrite_pool.shutdown(cancel_futures=True)
        self._bundler.abort_file()
        self._reassembler.close()
        self._events.close()

    def _run_rewrite(self, task_id: str, task: RewriteTask) -> None:
        try:
            # It imports `pyarrow.compute`, which a job that only adds rows does not need.
            from headrace.table.maintenance.rewriting import execute_rewrite

            self._marker.verify_table()
            outcome = execute_rewrite(
                self._store, self._scratch_directory, task, self._rewrite_scratch_bytes
            )
            self._marker.verify_table()
            self._events.put_event(RewriteDone(task_id, outcome))
        except Exception as error:
            self._events.put_failure(error)

    def _conform_records(self, records: list[Record]) -> list[Record]:
        if (fields := self._declared_fields) is None:
            return records
        return conform_records(records, fields)

    def _open_bundler(self, attempt: Attempt) -> AbstractContextManager[Bundler]:
        bundler = self._bundler
        return bundler.open_replay_bundle() if attempt.is_replay else nullcontext(bundler)

    def _write_assembly(self, bundler: Bundler, attempt: Attempt, assembly: Assembly) -> None:
        try:
            if assembly.size_bytes <= self._row_group_bytes and not assembly.stored_chunks:
                bundler.add_small_attempts([attempt], join_chunks(assembly.read_chunks()))
            else:
                bundler.add_large_attempt(attempt, assembly)
        finally:
            assembly.delete_spill()


def _warm_up_arrow() -> None:
    """Encode one row in memory, so that Arrow's lazy imports do not delay the first file."""
    blocker = PandasBlocker()
    sys.meta_path.insert(0, blocker)
    try:
        pa.array([0])
    finally:
        sys.meta_path.remove(blocker)
    parsed = ParsedChunk(Chunk([{"number": 0, "vector": np.zeros(1, np.float32)}], 1, 0))
    rows = build_row_group(parsed, parsed.schema, [""], [1])
    with open_parquet_writer(pa.BufferOutputStream(), rows.schema) as writer:
        writer.write_table(rows)
