"""The executor of the fetch stage."""

import itertools
import os
from dataclasses import dataclass, field
from typing import NoReturn

from headrace.batch.columns import Row, iterate_rows
from headrace.errors import StageOutputError
from headrace.executor.process.context import ExecutorContext
from headrace.executor.runners.output import SegmentWriter
from headrace.executor.runners.row_slices import create_child
from headrace.executor.state_checks.reused_files import convert_file_uri
from headrace.protocol.messages.executor import DiscardAttempts, OpenCalls, QueryOpenCalls, RunTask
from headrace.protocol.messages.segment import Segment
from headrace.protocol.status_cell import IDLE
from headrace.storage.fetch.deferred import DeferralLimits
from headrace.storage.fetch.fetcher import Fetcher
from headrace.units import MIB

# The share of the budget that objects may occupy between their download and the arena.
_BUFFER_SHARE = 1 / 16
# A larger object is read by the next stage, which needs one copy of it instead of two.
_MAX_OBJECT_SHARE = 1 / 8
# From this size a decoder gets a file, from which it reads only the ranges that it needs.
_MIN_FILE_BYTES = 32 * MIB


@dataclass(slots=True, eq=False)
class _OpenTask:
    task: RunTask
    keys: set[int] = field(default_factory=set)
    # How many `keys` the latest `OpenCalls` has covered.
    reported_count: int = 0


class FetchRunner:
    """Fetches the rows of all its tasks concurrently, and emits each as soon as it arrives."""

    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._output = SegmentWriter(context)
        budget_bytes, stage = context.config.budget_bytes, context.config.stages[0]
        self._max_object_bytes = int(budget_bytes * _MAX_OBJECT_SHARE)
        min_file_bytes = 0 if stage.opens_files else _MIN_FILE_BYTES if stage.reads_files else None
        self._limits = limits = DeferralLimits(self._max_object_bytes, min_file_bytes)
        limit_bytes = int(budget_bytes * _BUFFER_SHARE)
        self._fetcher = Fetcher(limit_bytes, limits, context.mounts, stage.timeout_s)
        self._keys = itertools.count()
        self._requests: dict[int, tuple[_OpenTask, Segment, Row]] = {}
        self._finished_tasks: list[RunTask] = []

    def serve_forever(self) -> NoReturn:
        context = self._context
        while True:
            message = context.receive_message(self._fetcher.fileno())
            context.status.begin_step(0)
            match message:
                case RunTask():
                    self._submit_task(message)
                case DiscardAttempts(attempt_ids):
                    self._cancel_attempts(set(attempt_ids))
                case QueryOpenCalls(max_task_id):
                    self._report_open_calls(max_task_id)
            self._emit_results()
            for task in self._finished_tasks:
                context.finish_task(task)
            self._finished_tasks.clear()
            context.retain_abandoned()
            self._output.prefetch_block()
            context.status.begin_step(0 if self._requests else IDLE)

    def _submit_task(self, task: RunTask) -> None:
        max_bytes = self._max_object_bytes
        self._limits.max_object_bytes = min(task.max_object_bytes or max_bytes, max_bytes)
        open_task = _OpenTask(task)
        for segment in task.segments:
            try:
                self._submit_segment(open_task, segment)
            except Exception as error:
                self._context.fail_attempt(segment.attempt_id, error)
        if not open_task.keys:
            self._finished_tasks.append(task)

    def _submit_segment(self, open_task: _OpenTask, segment: Segment) -> None:
        records = self._context.read_records(segment)
        for index, row in enumerate(row for record in records for row in iterate_rows(record)):
            if not isinstance(uri := row.get("uri"), str):
                raise StageOutputError(
                    f"fetch expects text in the column 'uri', but the row has {uri!r} there; "
                    f"its columns are {list(row)}"
                )
            if "://" not in (path := convert_file_uri(uri)):
                self._context.reused_files.observe_open(path, os.O_RDONLY)
            # Rows arrive in any order, so each becomes a segment of its own.
            source = create_child(segment, index, segment.row_count, 1)
            key = next(self._keys)
            self._fetcher.submit(key, uri)
            self._requests[key] = (open_task, source, row)
            open_task.keys.add(key)

    def _cancel_attempts(self, attempt_ids: set[int]) -> None:
        for key, (_, segment, _) in list(self._requests.items()):
            if segment.attempt_id in attempt_ids:
                self._fetcher.cancel(key)
                self._close_request(key)

    def _report_open_calls(self, max_task_id: int) -> None:
        for open_task in {open_task for open_task, _, _ in self._requests.values()}:
            task_id, keys = open_task.task.task_id, open_task.keys
            if task_id <= max_task_id and len(keys) != open_task.reported_count:
                open_task.reported_count = len(keys)
                attempt_ids = {self._requests[key][1].attempt_id for key in keys}
                self._context.send_message(OpenCalls(task_id, attempt_ids, len(keys), set()))

    def _emit_results(self) -> None:
        for key, result in self._fetcher.collect():
            segment, row = self._close_request(key)
            if isinstance(result, Exception):
                self._context.fail_attempt(segment.attempt_id, result)
            else:
                self._context.history.record_success()
                self._context.status.record_return()
                row["data"] = result
                self._output.begin_input(segment)
                self._output.append_record(row)
                self._output.end_input()
        self._output.emit_block()

    def _close_request(self, key: int) -> tuple[Segment, Row]:
        open_task, segment, row = self._requests.pop(key)
        open_task.keys.remove(key)
        if not open_task.keys:
            self._finished_tasks.append(open_task.task)
        return segment, row
