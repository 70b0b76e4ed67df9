"""A model of `headrace.executor.runners.output`: cutting rows into segments and arena blocks."""

from msgspec.structs import replace

from headrace.batch.sequence import extend_path
from headrace.protocol.messages.executor import EmitBlock, GrantBlock, RequestBlock
from headrace.protocol.messages.parts import PartMarker
from headrace.protocol.messages.segment import NO_BLOCK, Segment
from simulation.executor import Coroutine, Executor
from simulation.scenario import Row


class SegmentWriter:
    _source: Segment
    # The tables of the input segment, and those of them that get the next output segment.
    source_mask: int
    table_mask: int

    def __init__(self, executor: Executor) -> None:
        self._executor = executor
        # A grant that has arrived and is not in use yet.
        self.next_block: GrantBlock | None = None
        self._block: GrantBlock | None = None
        self._is_block_requested = False
        self._segments: list[Segment] = []
        self._rows: list[Row] = []
        self._index = self._start = self._end = 0
        self._requeue_offset: int | None = None

    def request_block(self, min_bytes: int) -> None:
        if not self._is_block_requested:
            self._is_block_requested = True
            self._executor.send_message(RequestBlock(min_bytes))

    def begin_input(self, source: Segment) -> None:
        self._source, self._index, self._rows, self._end = source, 0, [], self._start
        self.table_mask = self.source_mask = source.table_mask

    @property
    def is_full(self) -> bool:
        """Whether the block holds as many segments as the real writer allows."""
        return len(self._segments) >= 8

    @property
    def next_index(self) -> int:
        return self._index

    def set_requeue_offset(self, offset: int | None) -> None:
        """Emit the segments so far, and send later ones to the fused stage at `offset`."""
        if self._segments:
            self.emit_block()
        self._requeue_offset = offset

    def append_marker(self, marker: PartMarker) -> None:
        self.cut_segment(is_last=False)
        self._segments[-1].marker = marker

    def append_row(self, row: Row, size_bytes: int = 0) -> Coroutine[None]:
        size_bytes = size_bytes or self._executor.scenario.inputs[row.position].row_bytes
        if self._block and len(self._rows) >= self._block.segment_rows:
            self.cut_segment(is_last=False)
        while (
            not (block := self._block) or self._end + size_bytes > block.offset + block.size_bytes
        ):
            yield from self._replace_block(size_bytes)
        self._rows.append(row)
        self._end += size_bytes

    def cut_segment(self, *, is_last: bool) -> None:
        self._executor.host.arena.write_rows(self._start, self._end - self._start, self._rows)
        segment = replace(
            self._source,
            path=extend_path(self._source.path, self._index, is_last),
            row_count=len(self._rows),
            offset=self._start,
            size_bytes=self._end - self._start,
            block=self._block.offset if self._block and self._rows else NO_BLOCK,
            is_forwarded=False,
            is_divisible=True,
            table_mask=self.table_mask,
        )
        if skipped_mask := self.source_mask & ~self.table_mask:
            self._segments.append(
                replace(segment.build_child(segment.path, 0), table_mask=skipped_mask)
            )
        self._segments.append(segment)
        self._index, self._rows, self._start = self._index + 1, [], self._end

    def emit_block(self) -> None:
        if self._segments or self._block:
            message = EmitBlock(self._segments, self._block is not None, 0, self._requeue_offset)
            self._executor.send_message(message)
        self._segments, self._rows, self._block = [], [], None
        self._start = self._end = 0

    def flush_rows(self, min_bytes: int = 0) -> None:
        """Emit all rows so far, and request the next block."""
        if self._rows:
            self.cut_segment(is_last=False)
        self.emit_block()
        self.request_block(min_bytes)

    def _replace_block(self, min_bytes: int) -> Coroutine[None]:
        self.flush_rows(min_bytes)
        status = self._executor.status
        status.begin_output_wait(is_stage_waiting=True)
        while self.next_block is None:
            yield None
        status.end_output_wait()
        self._block, self.next_block, self._is_block_requested = self.next_block, None, False
        self._start = self._end = self._block.offset
