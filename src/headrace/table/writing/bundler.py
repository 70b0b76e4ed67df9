"""Packs whole attempts into row groups, row groups into files, and files into bundles."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from headrace.protocol.messages.executor import BundleWritten
from headrace.table.schema.column_types import ColumnTypeError
from headrace.table.schema.table_schema import (
    ENGINE_COLUMNS,
    Schema,
    encode_schema,
    extend_schema,
    has_retyped_columns,
)
from headrace.table.writing.bundles import CountedFiles, build_bundle
from headrace.table.writing.chunks import Chunk, ParsedChunk, join_chunks, split_rows
from headrace.table.writing.data_file import DataFileWriter
from headrace.table.writing.events import EventQueue
from headrace.table.writing.part_files import StoredChunk
from headrace.table.writing.reassembly import Assembly
from headrace.table.writing.uploader import Uploader
from headrace.units import KIB, MIB

MAX_BUNDLE_INPUT_COUNT = 50_000
# Bundles start at this size and double, so that uploading starts soon after the first rows.
FIRST_BUNDLE_BYTES = 4 * MIB

# The heap that a pending attempt occupies apart from its rows.
_ATTEMPT_BYTES = 400
# A column chunk costs 60 us whatever its size, so row groups with thousands of columns are larger.
# Their bytes are mostly object overhead, which encoding does not copy.
_MIN_COLUMN_CHUNK_BYTES = 16 * KIB


class Attempt(Struct, eq=False, gc=False):
    attempt_id: int
    position: int
    input_id: str
    is_replay: bool = False


# One attempt and its rows, or several attempts that have one row each.
_AttemptGroup = tuple[list[Attempt], Chunk]


def _split_groups(groups: list[_AttemptGroup]) -> dict[Attempt, Chunk]:
    chunks: dict[Attempt, Chunk] = {}
    for attempts, chunk in groups:
        parts = split_rows(chunk) if len(attempts) > 1 else [chunk]
        chunks.update(zip(attempts, parts, strict=True))
    return chunks


def _try_extend_schema(old: Schema | None, new: Schema) -> Schema | None:
    """Return `old` extended by `new`, or None if no schema holds both."""
    try:
        return extend_schema(old, new)
    except ColumnTypeError:
        return None


def build_row_group(
    parsed: ParsedChunk | StoredChunk,
    schema: Schema,
    input_ids: list[str],
    row_counts: list[int],
    first_row_index: int = 0,
) -> pa.Table:
    """Return `parsed`, which has `row_counts[i]` rows of `input_ids[i]`, with ENGINE_COLUMNS."""
    counts = np.array(row_counts)
    ends = counts.cumsum()
    row_indexes = np.arange(ends[-1]) - (ends - counts - first_row_index).repeat(counts)
    row_ids = np.array(input_ids, object).repeat(counts)
    keys = zip(ENGINE_COLUMNS, (pa.array(row_ids, pa.string()), pa.array(row_indexes)), strict=True)
    return pa.table(dict(keys) | parsed.build_arrays(schema))


class Bundler:
    """Owns the open bundle and the schema, which only the rows of accepted attempts extend.

    All files of a bundle have the types of its schema. An attempt whose types conflict with those
    of other inputs gets a separate bundle, so that the coordinator can count the inputs of each
    type. An error entry would instead blame whichever input happened to arrive later.
    """

    def __init__(
        self,
        events: EventQueue,
        uploader: Uploader,
        open_file: Callable[[pa.Schema], DataFileWriter],
        *,
        schema: Schema | None,
        row_group_bytes: int,
        file_limit_bytes: int,
        is_replay: bool = False,
    ) -> None:
        self._is_replay = is_replay
        self._events = events
        self._uploader = uploader
        self._open_file = open_file
        self._schema = schema
        self._row_group_bytes = row_group_bytes
        self._file_limit_bytes = file_limit_bytes
        self._closed_bytes = 0
        self._is_isolating = False
        # Attempts that are converted together, as the next row group.
        self._pending: list[_AttemptGroup] = []
        self._pending_count = self._pending_bytes = 0
        # The open bundle.
        self._attempt_ids: list[int] = []
        self._input_ids: dict[int, str] = {}
        self._closed_files: CountedFiles = {}
        self._file: DataFileWriter | None = None
        self._file_row_counts: Counter[int] = Counter()
        self._file_digests: tuple[bytes, ...] = ()

    @contextmanager
    def open_replay_bundle(self) -> Iterator["Bundler"]:
        """Yield a bundler for one replay, whose rows share no file and change no schema."""
        bundler = Bundler(
            self._events,
            self._uploader,
            self._open_file,
            schema=self._schema,
            row_group_bytes=self._row_group_bytes,
            file_limit_bytes=self._file_limit_bytes,
            is_replay=True,
        )
        try:
            yield bundler
            bundler.close_bundle()
        finally:
            bundler.abort_file()

    def add_small_attempts(self, attempts: list[Attempt], chunk: Chunk) -> None:
        """Add one whole attempt, or several with one row each, that fit in one row group."""
        column_count = len(chunk.records[0]) if chunk.records else 0
        limit_bytes = max(self._row_group_bytes, column_count * _MIN_COLUMN_CHUNK_BYTES)
        if self._pending_bytes + chunk.size_bytes > min(limit_bytes, 4 * self._row_group_bytes):
            self._flush_pending()
        self._pending.append((attempts, chunk))
        self._pending_count += len(attempts)
        self._pending_bytes += chunk.size_bytes + len(attempts) * _ATTEMPT_BYTES
        if self._pending_count + len(self._attempt_ids) >= MAX_BUNDLE_INPUT_COUNT:
            self._flush_pending()

    def add_large_attempt(self, attempt: Attempt, assembly: Assembly) -> None:
        """Stream a whole attempt into row groups of its own. Blocks on the upload backlog."""
        self._flush_pending()
        if attempt.position in self._input_ids:
            self._record_attempt(attempt)
            return
        try:
            attempt_schema = assembly.infer_schema()
        except ColumnTypeError as error:
            self._events.put_rejection(attempt.attempt_id, error)
            return
        assert attempt_schema is not None
        if schema := _try_extend_schema(self._schema, attempt_schema):
            self._stream_attempt(attempt, assembly, schema)
            return
        with self._isolate_bundle():
            self._stream_attempt(attempt, assembly, attempt_schema)

    def adopt_schema(self, table_schema: Schema) -> None:
        """Write later rows with the types of `table_schema`, so that they need no conversion."""
        if schema := _try_extend_schema(self._schema, table_schema):
            self._replace_schema(schema)
        else:  # The coordinator has the inputs of the open bundle processed again.
            self._submit_bundle()
            self._schema = table_schema

    def close_bundle(self) -> None:
        """Submit all whole attempts for upload."""
        self._flush_pending()
        self._submit_bundle()

    def abort_file(self) -> None:
        """Delete the open file."""
        if self._file is not None:
            self._file.abort()

    def _stream_attempt(self, attempt: Attempt, assembly: Assembly, schema: Schema) -> None:
        self._replace_schema(schema)
        if self._is_file_full(assembly.size_bytes):
            self._submit_bundle()
        # An input that spans files shares none, so a rewrite never copies more than one file.
        can_span_files = self._file is None
        spans_files = False
        row_index = 0
        for chunk in assembly.read_all_chunks():
            if can_span_files and self._is_file_full():
                spans_files = True
                self._close_file()
                self._uploader.wait_for_capacity()
            parsed = ParsedChunk(chunk) if isinstance(chunk, Chunk) else chunk
            self._write_row_group(parsed, [attempt], [chunk.row_count], row_index)
            row_index += chunk.row_count
            del chunk, parsed  # Free this row group before the next one is read.
        self._record_attempt(attempt)
        if spans_files or self._is_bundle_full():
            self._submit_bundle()

    def _flush_pending(self) -> None:
        pending, pending_count = self._pending, self._pending_count
        self._pending, self._pending_count, self._pending_bytes = [], 0, 0
        positions = {attempt.position for attempts, _ in pending for attempt in attempts}
        if len(positions) < pending_count or not self._input_ids.keys().isdisjoint(positions):
            self._write_valid_attempts(_split_groups(pending))
        else:
            try:
                self._write_attempts(pending)
            except ColumnTypeError:
                self._write_valid_attempts(_split_groups(pending))
        if self._is_bundle_full():
            self._submit_bundle()

    def _write_valid_attempts(self, attempts: dict[Attempt, Chunk]) -> None:
        """Examine `attempts` one by one, and write those that are neither invalid nor repeated."""
        accepted: dict[Attempt, Chunk] = {}
        conflicts_by_schema: dict[str, dict[Attempt, Chunk]] = {}
        positions, repeated_ids = set(), []
        schema = self._schema
        for attempt, chunk in attempts.items():
            if attempt.position in positions or attempt.position in self._input_ids:
                repeated_ids.append(attempt.attempt_id)
                continue
            if chunk.row_count:
                try:
                    attempt_schema = ParsedChunk(chunk).schema
                except ColumnTypeError as error:
                    self._events.put_rejection(attempt.attempt_id, error)
                    continue
                if (extended_schema := _try_extend_schema(schema, attempt_schema)) is None:
                    schema_json = encode_schema(attempt_schema)
                    conflicts_by_schema.setdefault(schema_json, {})[attempt] = chunk
                    continue
                schema = extended_schema
            accepted[attempt] = chunk
            positions.add(attempt.position)
        self._write_attempts([([attempt], chunk) for attempt, chunk in accepted.items()])
        self._attempt_ids += repeated_ids
        for conflicts in conflicts_by_schema.values():
            with self._isolate_bundle():
                self._write_valid_attempts(conflicts)

    @contextmanager
    def _isolate_bundle(self) -> Iterator[None]:
        """Give the rows that the block writes a bundle and a schema of their own."""
        self._submit_bundle()
        schema, self._schema, self._is_isolating = self._schema, None, True
        yield
        self._submit_bundle()
        self._schema, self._is_isolating = schema, False

    def _write_attempts(self, groups: list[_AttemptGroup]) -> None:
        """Write `groups` as one row group, or raise ColumnTypeError and change nothing."""
        attempts: list[Attempt] = []
        row_counts: list[int] = []
        for members, chunk in groups:
            attempts += members
            row_counts += [chunk.row_count // len(members)] * len(members)
        joined = join_chunks(chunk for _, chunk in groups)
        if joined.row_count:
            parsed = ParsedChunk(joined)
            self._replace_schema(extend_schema(self._schema, parsed.schema))
            self._write_row_group(parsed, attempts, row_counts)
        for attempt in attempts:
            self._record_attempt(attempt)

    def _replace_schema(self, schema: Schema) -> None:
        old, is_changed = self._schema, schema != self._schema
        if old and is_changed and has_retyped_columns(encode_schema(old), encode_schema(schema)):
            self._submit_bundle()
        self._schema = schema

    def _record_attempt(self, attempt: Attempt) -> None:
        self._attempt_ids.append(attempt.attempt_id)
        self._input_ids[attempt.position] = attempt.input_id

    def _write_row_group(
        self,
        parsed: ParsedChunk | StoredChunk,
        attempts: list[Attempt],
        row_counts: list[int],
        row_index: int = 0,
    ) -> None:
        assert self._schema is not None
        input_ids = [attempt.input_id for attempt in attempts]
        rows = build_row_group(parsed, self._schema, input_ids, row_counts, row_index)
        if self._file is not None and self._file.schema != rows.schema:
            self._close_file()
        if self._file is None:
            self._file = self._open_file(rows.schema)
        self._file.write_row_group(rows)
        for attempt, row_count in zip(attempts, row_counts, strict=True):
            self._file_row_counts[attempt.position] += row_count

    def _is_file_full(self, additional_bytes: int = 0) -> bool:
        return self._file is not None and (
            self._file.size_bytes + additional_bytes >= self._file_limit_bytes
            or self._file.is_footer_full
        )

    def _is_bundle_full(self) -> bool:
        open_bytes = self._file.size_bytes if self._file else 0
        return (
            self._is_file_full()
            or open_bytes >= FIRST_BUNDLE_BYTES + self._closed_bytes
            or len(self._attempt_ids) >= MAX_BUNDLE_INPUT_COUNT
        )

    def _close_file(self) -> None:
        if self._file is not None:
            self._closed_files[self._file.close()] = self._file_row_counts
            self._closed_bytes += self._file.size_bytes
            if self._is_replay:
                self._file_digests += (self._file.compute_digest(),)
            self._uploader.submit_task(self._file)
            self._file, self._file_row_counts = None, Counter()

    def _submit_bundle(self) -> None:
        if not self._attempt_ids:
            return
        self._close_file()
        schema_json = None if self._schema is None else encode_schema(self._schema)
        bundle = build_bundle(self._input_ids, self._closed_files, schema_json)
        bundle = replace(bundle, has_exact_schema=self._is_isolating)
        event = BundleWritten(bundle, self._attempt_ids, self._is_replay, self._file_digests)
        self._attempt_ids, self._input_ids, self._closed_files, self._file_digests = [], {}, {}, ()
        self._uploader.submit_task(lambda: event)
