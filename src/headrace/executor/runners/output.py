"""Writing a stage's output into arena blocks, cut into segments by bytes, rows and time."""

import pickle
import time
from typing import NamedTuple

from headrace.batch.columns import Columns, Record
from headrace.batch.layout import encode_record
from headrace.batch.omitted_value import check_omitted_values
from headrace.batch.sequence import extend_path
from headrace.batch.strided import StridedLayout
from headrace.executor.process.context import ExecutorContext
from headrace.protocol.messages.executor import EmitBlock, RequestBlock
from headrace.protocol.messages.parts import PartMarker
from headrace.protocol.messages.segment import NO_BLOCK, Segment
from headrace.units import MIB

# A block is emitted at the first row after this age, so that a slow producer starves no consumer.
# The limit doubles with each block, so that a pipeline starts quickly.
_FIRST_BLOCK_AGE_S = 0.002
_MAX_BLOCK_AGE_S = 0.25
# While the cores are the limit, the supervisor's time for each block is taken from the stages.
# See journal/archive-efficiency.md.
_STEADY_BLOCK_AGE_S = 1.0
# A block holds the rows of this many full segments. Tiny rows could be minutes of a model's work.
_MAX_BLOCK_SEGMENTS = 8
# Blocks for larger records are requested when their exact size is known, and not ahead of time.
_MAX_PREFETCH_BYTES = 4 * MIB
# Columns are split into records of about this size, so that they fill blocks evenly.
_RECORD_BYTES = MIB


class Destination(NamedTuple):
    """The queue that a block is for, as in `EmitBlock`. The default is the next stage's."""

    stage_count: int = 0
    requeue_offset: int | None = None


NEXT_STAGE = Destination()


class SegmentWriter:
    """Turns each input segment into one or more output segments, of which the last is marked.

    The next block is requested before it is needed, so a stage waits only under backpressure.

    Args:
        is_stage_thread: False if the stage runs on another thread, which a wait does not suspend.
    """

    def __init__(self, context: ExecutorContext, *, is_stage_thread: bool = True) -> None:
        self._context = context
        self._is_stage_thread = is_stage_thread
        self._block = NO_BLOCK
        self._block_end = 0
        self._is_block_requested = False
        self._block_age_s = _FIRST_BLOCK_AGE_S
        self._emit_deadline_s = 0.0
        self._segment_rows = 1
        self._free_rows = 0
        self._record_bytes = 0
        self._segments: list[Segment] = []
        self._destination = NEXT_STAGE
        # `GrantBlock.stage_count` of the latest grant.
        self.stage_count = 0
        # The total time spent waiting for credit.
        self.wait_s = 0.0
        # The open output segment: its input segment, its index among that one's outputs, its rows.
        self._source: Segment | None = None
        # The tables of that input segment that get none of its rows.
        self._skipped_mask = 0
        self._ordered_mask = sum(stage.ordered_table_mask for stage in context.config.stages)
        self._index = self._first_row_index = 0
        self._row_count = 0
        self._is_divisible = True
        self._start = self._end = 0

    @property
    def has_partial_output(self) -> bool:
        """Whether the current input segment has a closed output segment."""
        return self._index > 0

    @property
    def next_index(self) -> int:
        """The index of the open output segment among those of the current input segment."""
        return self._index

    def prefetch_block(self) -> None:
        """Request the next block without waiting for it, and send all buffered messages.

        An executor without a task gets the block together with its next task.
        """
        if self._block == NO_BLOCK and self._record_bytes <= _MAX_PREFETCH_BYTES:
            self._request_block(self._record_bytes)
        self._context.flush_messages()

    def begin_input(self, source: Segment) -> None:
        """Start the output of `source`. The open rows of an unfinished input are dropped."""
        self._source, self._index, self._first_row_index = source, 0, 0
        self._row_count, self._end, self._skipped_mask = 0, self._start, 0

    def set_destination(self, destination: Destination) -> None:
        """Send the following segments to `destination`, including those without rows."""
        if destination != self._destination:
            if self._segments or self._row_count:
                self.emit_block()
            self._destination = destination

    def append_record(
        self, record: Record, row_count: int = 1, destination: Destination = NEXT_STAGE
    ) -> None:
        try:
            encoded = encode_record(record)
        except (TypeError, pickle.PicklingError) as error:
            if not self._context.config.stages[-1].ends_fusion:
                raise
            raise TypeError(
                f"{error}. Each branch after a fork gets a copy of the row, so remove this value "
                "before the fork, or create it in each branch"
            ) from error
        if destination is not self._destination:
            self.set_destination(destination)
        size_bytes = self._record_bytes = encoded.size_bytes
        if self._row_count and self._row_count + row_count > self._segment_rows:
            self._cut_segment(is_last=False)
        while self._end + size_bytes > self._block_end:
            self._replace_block(size_bytes)
        encoded.write_to(self._context.memory, self._end)
        self._end += size_bytes
        self._row_count += row_count
        if self._end - self._start != self._row_count * size_bytes or row_count != 1:
            self._is_divisible = False
        self._free_rows -= row_count
        is_full = self._free_rows <= 0 or self._end + size_bytes > self._block_end
        # The first record of an input is often its only one, which then needs no second segment.
        is_first = not self._index and self._row_count == row_count
        if not is_first and (is_full or time.monotonic() > self._emit_deadline_s):
            self.emit_block()
            self.prefetch_block()

    def append_columns(self, columns: Columns, start: int, stop: int) -> None:
        """Append rows `start` to `stop`, in records that the next stage can take in one call."""
        step = 1
        if stop - start > 1:
            row_bytes = columns.slice_rows(start, stop).estimate_row_bytes()
            step = max(1, min(self._segment_rows, _RECORD_BYTES // max(1, row_bytes)))
        for index in range(start, stop, step):
            end = min(index + step, stop)
            self.append_record(columns.slice_rows(index, end), end - index)

    def append_single_rows(
        self, sources: list[Segment], columns: Columns, layout: StridedLayout
    ) -> None:
        """Append each row of `columns` as the whole output of its segment in `sources`."""
        size_bytes = self._record_bytes = layout.record_bytes
        self.begin_input(sources[0])
        start = 0
        while start < len(sources):
            while self._end + size_bytes > self._block_end or self._free_rows <= 0:
                self._replace_block(size_bytes)
            offsets = range(self._end, self._block_end - size_bytes + 1, size_bytes)
            stop = min(len(sources), start + min(len(offsets), self._free_rows))
            layout.write_rows(columns.slice_rows(start, stop), self._context.memory, self._end)
            block = self._block
            self._segments += [
                Segment(
                    s.attempt_id,
                    s.position,
                    s.input_id,
                    s.path,
                    1,
                    offset,
                    size_bytes,
                    block,
                    table_mask=s.table_mask,
                )
                for s, offset in zip(sources[start:stop], offsets, strict=False)
            ]
            self._start = self._end = self._end + (stop - start) * size_bytes
            self._free_rows -= stop - start
            start = stop

    def close_segment(self) -> None:
        """Make the next row of the input start another segment."""
        if self._row_count:
            self._cut_segment(is_last=False)

    def select_tables(self, table_mask: int) -> None:
        """Send the next rows and markers of the input only to these tables."""
        assert self._source is not None
        self.close_segment()
        self._skipped_mask = self._source.table_mask & ~table_mask

    def skip_rows(self, row_count: int) -> None:
        """Count rows of the input that no table needs. No segment may be open."""
        self._first_row_index += row_count

    def append_marker(self, marker: PartMarker) -> None:
        """Append a segment without rows, which goes straight to the tables that store parts."""
        self.close_segment()
        assert self._source is not None
        skipped_mask = self._skipped_mask
        self._skipped_mask |= self._source.table_mask & self._ordered_mask
        if self._skipped_mask != self._source.table_mask:
            self._cut_segment(is_last=False, marker=marker)
        self._skipped_mask = skipped_mask

    def end_input(self) -> None:
        assert self._source is not None
        check_omitted_values(self._source.position)
        self._cut_segment(is_last=True)

    def emit_block(self) -> None:
        """Hand every row appended so far to the supervisor, and give up the block."""
        self.close_segment()
        has_block = self._block != NO_BLOCK
        if self._segments or has_block:
            self._context.send_message(EmitBlock(self._segments, has_block, *self._destination))
        self._segments, self._block = [], NO_BLOCK
        self._start = self._end = self._block_end = 0

    def _cut_segment(self, *, is_last: bool, marker: PartMarker | None = None) -> None:
        source = self._source
        assert source is not None
        first_row_index = None if source.path else self._first_row_index
        if source.path and is_last and not self._index and source.row_count == self._row_count == 1:
            first_row_index = source.first_row_index
        path = extend_path(source.path, self._index, is_last)
        if skipped_mask := self._skipped_mask if self._row_count or marker else 0:
            # Each table needs a segment at every path in order to become whole.
            self._segments.append(placeholder := source.build_child(path, 0))
            placeholder.table_mask = skipped_mask
        self._segments.append(
            Segment(
                source.attempt_id,
                source.position,
                source.input_id,
                path,
                self._row_count,
                self._start,
                self._end - self._start,
                self._block if self._row_count else NO_BLOCK,
                is_divisible=self._is_divisible,
                first_row_index=first_row_index,
                marker=marker,
                table_mask=source.table_mask & ~skipped_mask,
            )
        )
        self._first_row_index += self._row_count
        self._index += 1
        self._is_divisible = True
        self._row_count, self._start = 0, self._end

    def _request_block(self, min_bytes: int) -> None:
        if not self._is_block_requested:
            self._is_block_requested = True
            self._context.send_message(RequestBlock(min_bytes))

    def _replace_block(self, min_bytes: int) -> None:
        self.emit_block()
        self._request_block(min_bytes)
        self._context.status.begin_output_wait(is_stage_waiting=self._is_stage_thread)
        start_s = time.monotonic()
        block = self._context.receive_grant()
        now_s = time.monotonic()
        self.wait_s += now_s - start_s
        self._context.status.end_output_wait()
        self._is_block_requested = False
        self._emit_deadline_s = now_s + (
            _STEADY_BLOCK_AGE_S if block.is_steady else self._block_age_s
        )
        self._block_age_s = min(_MAX_BLOCK_AGE_S, 2 * self._block_age_s)
        self._segment_rows, self.stage_count = block.segment_rows, block.stage_count
        self._free_rows = _MAX_BLOCK_SEGMENTS * block.segment_rows
        self._block = self._start = self._end = block.offset
        self._block_end = block.offset + block.size_bytes
