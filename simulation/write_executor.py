"""A model of the write executor, which reassembles inputs and uploads bundles."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.batch.sequence import SegmentPath, SegmentTracker
from headrace.protocol.messages import executor as protocol
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.rewrite import RewriteTask
from headrace.protocol.messages.segment import Segment
from headrace.units import MIB
from headrace.worker.commands import StartExecutor
from simulation.executor import Coroutine, Executor, ExecutorHost
from simulation.parts import PartWriter
from simulation.scenario import Row
from simulation.table import Table

_LIBRARY_BYTES = 50 * MIB
_TASK_S = 0.001

# The position and the rows of each whole attempt, by attempt id.
_WholeAttempts = dict[int, tuple[int, list[Row]]]


class WriteExecutor(Executor):
    def __init__(self, host: ExecutorHost, command: StartExecutor) -> None:
        super().__init__(host, command)
        self._writers = [_TableWriter(self, table) for table in host.worker.world.tables]

    def get_construction_bytes(self) -> int:
        return _LIBRARY_BYTES

    def handle_message(self, message: protocol.SupervisorMessage) -> Coroutine[None]:
        match message:
            case protocol.RunTask():
                self.status.begin_step(0)
                yield self.clock.draw_latency(_TASK_S)
                for segment in message.segments:
                    assert segment.table_mask.bit_count() == 1, f"routing: {segment}"
                    is_replay = segment.attempt_id in message.canary_ids
                    self._writers[segment.table_index].add_segment(segment, is_replay=is_replay)
                self.finish_task(message)
            case protocol.DiscardAttempts(attempt_ids):
                for writer in self._writers:
                    writer.discard_attempts(attempt_ids)
            case protocol.SetPartScope():
                self._writers[message.table_index].parts.scope = message
            case protocol.CloseBundle():
                for writer in self._writers:
                    writer.close_bundle()
            case protocol.RewriteBundle(bundle, conflicts):
                self._writers[bundle.table_index].rewrite_bundle(bundle, conflicts)
            case protocol.RunRewrite(task_id, task, table_index):
                self._writers[table_index].start_rewrite(task_id, task)


class _TableWriter:
    def __init__(self, executor: Executor, table: Table) -> None:
        self._executor = executor
        self._table = table
        self._trackers: defaultdict[int, SegmentTracker] = defaultdict(SegmentTracker)
        self._segments: defaultdict[int, list[tuple[SegmentPath, list[Row]]]] = defaultdict(list)
        self._whole_attempts: _WholeAttempts = {}
        self.parts = PartWriter(executor, table, self._start_upload)

    @property
    def _epoch(self) -> int:
        return self._executor.host.start.tables[self._table.index].epoch

    def discard_attempts(self, attempt_ids: list[int]) -> None:
        for attempt_id in attempt_ids:
            self._trackers.pop(attempt_id, None)
            self._segments.pop(attempt_id, None)
            self.parts.discard_attempt(attempt_id)

    def rewrite_bundle(self, bundle: Bundle, conflicts: BitMap) -> None:
        self._start_upload(partial(self._copy_bundle, bundle, conflicts))

    def start_rewrite(self, task_id: str, task: RewriteTask) -> None:
        self._start_upload(lambda: protocol.RewriteDone(task_id, self._table.rewrite_file(task)))

    def add_segment(self, segment: Segment, *, is_replay: bool) -> None:
        attempt_id = segment.attempt_id
        rows: list[Row] | None = self._executor.host.arena.read_rows(segment)
        if segment.marker:
            rows = self.parts.read_marker(segment, segment.marker)
        if rows is None:
            return
        tracker = self._trackers[attempt_id]
        self._segments[attempt_id].append((segment.path, rows))
        is_whole = tracker.add(segment.path)
        self.parts.store_whole_parts(attempt_id, tracker, self._segments[attempt_id])
        if is_whole:
            del self._trackers[attempt_id]
            self.parts.discard_attempt(attempt_id)
            rows = [row for _, rows in sorted(self._segments.pop(attempt_id)) for row in rows]
            attempts = {attempt_id: (segment.position, rows)}
            if is_replay:
                self._start_upload(lambda: replace(self._write_bundle(attempts), is_replay=True))
            else:
                self._whole_attempts |= attempts

    def close_bundle(self) -> None:
        if self._whole_attempts:
            self._start_upload(partial(self._write_bundle, self._whole_attempts))
            self._whole_attempts = {}

    def _start_upload(self, upload: Callable[[], protocol.ExecutorMessage]) -> None:
        executor, worker = self._executor, self._executor.host.worker
        worker.world.store.call_when_reachable(
            executor, worker.address, lambda: executor.send_message(upload()), self._table.index
        )

    def _write_bundle(self, attempts: _WholeAttempts) -> protocol.BundleWritten:
        inputs = dict(attempts.values())  # Two attempts at one input are stored once.
        rows = [row for rows in inputs.values() for row in rows]
        bundle = self._table.write_bundle(self._epoch, BitMap(inputs), rows)
        return protocol.BundleWritten(bundle, list(attempts))

    def _copy_bundle(self, bundle: Bundle, conflicts: BitMap) -> protocol.BundleReplaced:
        replacement = None
        if file := self._table.files.get(bundle.files[0].path):
            rows = [row for row in file.rows if row.position not in conflicts]
            positions = bundle.positions - conflicts
            replacement = self._table.write_bundle(self._epoch, positions, rows)
        return protocol.BundleReplaced(bundle.bundle_id, replacement)
