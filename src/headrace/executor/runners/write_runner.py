"""The executor of the write stage."""

import select
import time
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from headrace.batch.strided import StridedLayout
from headrace.errors import ProtocolError
from headrace.executor.process.context import ExecutorContext
from headrace.protocol.messages.executor import (
    AdoptSchema,
    BundleReplaced,
    BundleWritten,
    CloseBundle,
    Configure,
    DiscardAttempts,
    PartsRejected,
    PartStored,
    RewriteBundle,
    RunRewrite,
    RunScan,
    RunTask,
    ScanDone,
    SetPartScope,
)
from headrace.protocol.messages.rewrite import count_rewrite_slots
from headrace.protocol.messages.scan import count_scan_slots
from headrace.protocol.messages.segment import Segment
from headrace.protocol.stage_tree import ALL_TABLES
from headrace.protocol.status_cell import StatusCell
from headrace.sources.cached_shards import open_range_cache
from headrace.sources.shard_scanner import ShardScanner
from headrace.storage.threads import SmallStackPool
from headrace.table.writing.bundler import Attempt
from headrace.table.writing.events import AttemptRejected, WriterEvent
from headrace.table.writing.reassembly import ScratchSpace
from headrace.table.writing.writer import BundleWriter
from headrace.units import MIB

_MIN_STRIDED_ROWS = 4


def _group_single_rows(segments: list[Segment]) -> Iterator[list[Segment]]:
    """Group whole inputs of one row that are adjacent and of equal size. Yield others alone."""
    group: list[Segment] = []
    next_span = None
    for segment in segments:
        is_single_row = segment.row_count == 1 and not segment.path
        span = segment.offset, segment.size_bytes, segment.table_mask
        if group and not (is_single_row and span == next_span):
            yield group
            group = []
        group.append(segment)
        end = segment.offset + segment.size_bytes
        next_span = (end, segment.size_bytes, segment.table_mask) if is_single_row else None
    yield group


def _open_writers(config: Configure, status: StatusCell) -> list[BundleWriter]:
    table_count = len(config.tables)
    scratch = ScratchSpace(table_count)
    return [
        BundleWriter(
            table.uri,
            job_id=config.job_id,
            epoch=table.epoch,
            schema=table.schema,
            scratch_directory=Path(config.scratch_directory),
            scratch_limit_bytes=config.scratch_limit_bytes,
            scratch=scratch,
            buffer_limit_bytes=max(
                8 * MIB, min(config.budget_bytes // 128 // table_count, 64 * MIB)
            ),
            rewrite_slot_count=count_rewrite_slots(config.budget_bytes),
            report_wait=status.set_awaits_store,
        )
        for table in config.tables
    ]


def _set_table_index(event: WriterEvent, table_index: int) -> None:
    """A `BundleWriter` does not know which of the job's tables it writes."""
    match event:
        case BundleWritten() | BundleReplaced() if event.bundle:
            event.bundle = replace(event.bundle, table_index=table_index)
        case PartStored():
            event.part = replace(event.part, table_index=table_index)
        case PartsRejected():
            parts = tuple(replace(part, table_index=table_index) for part in event.result.parts)
            event.result = replace(event.result, parts=parts)


class WriteRunner:
    """Connects a `BundleWriter` for each table to the supervisor."""

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._writers: list[BundleWriter] = []
        # It is readable while any writer has events.
        self._poller = select.epoll()
        self._replace_writers(context.config)
        self._scan_pool = SmallStackPool(count_scan_slots(context.config.budget_bytes), "scan")

    def serve_forever(self) -> NoReturn:
        while True:
            writers, start_s = self._writers, time.monotonic()
            timeout_s = min(filter(None, (w.parts.get_timeout_s() for w in writers)), default=None)
            message = self._context.receive_message(self._poller.fileno(), timeout_s)
            for writer in writers:
                writer.parts.add_idle_time((time.monotonic() - start_s) / len(writers))
            match message:
                case RunTask() as task:
                    self._write_task(task)
                case DiscardAttempts(attempt_ids, stores_parts):
                    for writer in writers:
                        writer.discard_attempts(attempt_ids, stores_parts=stores_parts)
                case AdoptSchema(schema, table_index):
                    writers[table_index].adopt_schema(schema)
                case SetPartScope() as scope:
                    writers[scope.table_index].parts.scope = scope
                case CloseBundle():
                    self._context.status.begin_step(0)
                    for writer in writers:
                        writer.close_bundle()
                    self._context.status.set_idle()
                case RewriteBundle(bundle, conflicts):
                    writers[bundle.table_index].rewrite_bundle(bundle, conflicts)
                case RunRewrite(task_id, rewrite, table_index):
                    writers[table_index].start_rewrite(task_id, rewrite)
                case RunScan() as scan:
                    self._start_scan(scan)
                case Configure() as config:
                    self._replace_writers(config)
            self._forward_events()

    def _replace_writers(self, config: Configure) -> None:
        for writer in self._writers:
            self._poller.unregister(writer.fileno())
            writer.close()
        self._writers = _open_writers(config, self._context.status)
        for writer in self._writers:
            self._poller.register(writer.fileno(), select.EPOLLIN)

    def _start_scan(self, scan: RunScan) -> None:
        scanner = self._scanner

        def run_scan() -> WriterEvent:
            return ScanDone(scan.task_id, scanner.run_task(scan.task, keeps_data=scan.keeps_data))

        self._writers[0].report_task(self._scan_pool.submit(run_scan))

    @cached_property
    def _scanner(self) -> ShardScanner:
        config = self._context.config
        return ShardScanner(open_range_cache(config), config.budget_bytes)

    def _write_task(self, task: RunTask) -> None:
        context = self._context
        context.status.begin_step(0)
        own_segments = task.segments
        if task.canary_ids:  # No other canary than a replay reaches the writer.
            own_segments = [s for s in task.segments if s.attempt_id not in task.canary_ids]
            for segment in task.segments:
                if segment.attempt_id in task.canary_ids:
                    self._write_segment(segment, task, is_replay=True)
        if len(self._writers) > 1:  # A group of single rows must be for one table.
            own_segments = sorted(own_segments, key=attrgetter("table_mask"))
        for segments in _group_single_rows(own_segments):
            if len(segments) < _MIN_STRIDED_ROWS or not self._write_single_rows(segments):
                for segment in segments:
                    self._write_segment(segment, task)
        context.status.set_idle()
        context.retain_abandoned()
        context.finish_task(task)

    def _write_segment(self, segment: Segment, task: RunTask, *, is_replay: bool = False) -> None:
        try:
            records = list(self._context.read_records(segment))
        except ProtocolError as error:
            self._context.fail_attempt(segment.attempt_id, error, table_mask=segment.table_mask)
        else:
            self._writers[segment.table_index].add_segment(
                segment.attempt_id,
                segment.position,
                segment.input_id,
                segment.path,
                records,
                is_replay=is_replay,
                marker=segment.marker,
                sidecars=task.sidecars.get(segment.attempt_id) if task.sidecars else None,
            )

    def _write_single_rows(self, segments: list[Segment]) -> bool:
        """Write `segments` at once, or return False if they differ in layout or one is invalid."""
        context, first = self._context, segments[0]
        try:
            layout = StridedLayout.from_record(next(context.read_records(first, copy=False), {}))
        except ProtocolError:
            return False
        if layout is None or layout.record_bytes != first.size_bytes:
            return False
        if (columns := layout.read_rows(context.memory, first.offset, len(segments))) is None:
            return False
        attempts = [Attempt(s.attempt_id, s.position, s.input_id) for s in segments]
        self._writers[first.table_index].add_single_rows(attempts, columns)
        return True

    def _forward_events(self) -> None:
        for table_index, writer in enumerate(self._writers):
            for event in writer.collect():
                if isinstance(event, AttemptRejected):
                    table_mask = ALL_TABLES if event.is_shared else 1 << table_index
                    self._context.fail_attempt(event.attempt_id, event.error, table_mask=table_mask)
                else:
                    _set_table_index(event, table_index)
                    self._context.send_message(event)
        self._context.flush_messages()
