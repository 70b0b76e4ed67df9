"""Keeps a stage that remembers rows from getting a row twice. See journal/stage-state.md.

A filter or flat_map may remember rows anywhere in its process, and would drop them the second time.
So a process that has had another attempt of an input computes no stored row of it: it can only
confirm a failure, or run a canary. A failed call is repeated in a `RetryProcess`.
"""

import functools
from collections.abc import Callable, Hashable

from pyroaring import BitMap, BitMap64

from headrace.executor.failures.classification import identify_error, may_be_transient
from headrace.executor.failures.retry_process import RetryProcess, StaleExecutorError
from headrace.executor.instances import StageInstance, construct_instance, may_remember_rows
from headrace.executor.process.context import ExecutorContext
from headrace.executor.stages import Rows, StageChain
from headrace.protocol.messages.executor import RunTask
from headrace.protocol.messages.segment import Segment


class StateGuard:
    def __init__(self, context: ExecutorContext) -> None:
        self._context = context
        self._stages = context.config.stages
        # By offset, for each stage that may remember rows.
        self._processes: dict[int, RetryProcess] = {}
        self._has_ordered_stage = any(stage.is_ordered for stage in self._stages)
        self._has_ordered_class = False
        self._attempt_ids = BitMap64()
        # A Bloom filter of input ids, since each version of a watched input has its own position.
        # It errs about once in two million inputs, which only replaces the process.
        self._id_hashes = BitMap()
        # The inputs of which this process has had more than one attempt.
        self._repeated_positions = BitMap()
        # The failures of first attempts, which no remembered row can have caused.
        self._failed_positions = BitMap()
        self._error_keys: set[Hashable] = set()
        self._is_repeated = False

    def construct_stages(self) -> list[StageInstance]:
        context, instances = self._context, []
        processes = [RetryProcess(context, offset) for offset in range(len(self._stages))]
        for offset, stage in enumerate(self._stages):
            context.status.begin_step(offset)
            start_bytes = context.measure_heap()
            instances.append(construct_instance(stage))
            for process in processes[:offset] + processes[offset + 1 :]:
                process.other_stage_bytes += context.measure_heap() - start_bytes
            if may_remember_rows(stage, instances[-1]):
                self._processes[offset] = processes[offset]
                self._has_ordered_class |= stage.is_ordered
        return instances

    def enable_retries(self, chain: StageChain) -> None:
        for offset, stage in enumerate(self._stages):
            process = self._processes.get(offset)
            if stage.is_retried or stage.kind != "flat_map":
                chain.enable_retries(offset, self._context.retry_budget, process)
            if process:
                run_stage = chain.runners[offset]
                chain.runners[offset] = functools.partial(self._run_stage, process, run_stage)

    def begin_segment(self, segment: Segment, task: RunTask | None, chain: StageChain) -> bool:
        """Return whether `segment` gets a dry run, after whose success it needs a new process.

        Raises:
            StaleExecutorError: It needs one at once.
        """
        if not self._processes:
            return False
        attempt_id, position = segment.attempt_id, segment.position
        if attempt_id not in self._attempt_ids:
            self._attempt_ids.add(attempt_id)
            high_hash, low_hash = divmod(hash(segment.input_id) % 2**64, 2**32)
            if high_hash in self._id_hashes and low_hash in self._id_hashes:
                self._repeated_positions.add(position)
            self._id_hashes.add(high_hash)
            self._id_hashes.add(low_hash)
        self._is_repeated = position in self._repeated_positions
        # An ordered class expects the first row of an input only after the last one of another.
        if self._has_ordered_class and (self._is_repeated or chain.has_open_input):
            raise StaleExecutorError
        is_discarded = task and attempt_id in task.canary_ids and attempt_id not in task.replay_ids
        if not self._is_repeated or is_discarded:
            return False
        spans_tasks = self._has_ordered_stage and bool(segment.path)
        if spans_tasks or position not in self._failed_positions:
            raise StaleExecutorError
        return True

    def record_failure(self, segment: Segment, error: BaseException, *, is_dry_run: bool) -> None:
        """Raise `StaleExecutorError` if a remembered row may have caused `error` in a dry run."""
        if is_dry_run and identify_error(error) not in self._error_keys:
            raise StaleExecutorError
        if self._processes and not self._is_repeated:
            self._failed_positions.add(segment.position)
            self._error_keys.add(identify_error(error))
            process = self._processes.get(offset := self._context.get_stage_offset())
            is_first_call = self._context.history.get_success_age(offset) is None
            if process and is_first_call and may_be_transient(error):
                process.needs_check = True

    def _run_stage(
        self, process: RetryProcess, run_stage: Callable[[Rows], Rows], rows: Rows
    ) -> Rows:
        if process.needs_check and not self._is_repeated:
            return process.run_with_check(run_stage, rows)
        return run_stage(rows)
