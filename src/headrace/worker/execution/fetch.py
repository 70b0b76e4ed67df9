"""The pool of the fetch stage."""

import math
from collections import Counter

from headrace.protocol.segment import Segment
from headrace.worker.context import RunContext
from headrace.worker.execution.dataflow import Dataflow
from headrace.worker.execution.executor_state import ExecutorState
from headrace.worker.execution.pool import Pool
from headrace.worker.execution.queue import MAX_SEGMENT_COUNT

_MIN_FETCH_CONCURRENCY = 2
_MAX_FETCH_CONCURRENCY = 2048


class FetchPool(Pool):
    """One executor, with as many requests in flight as hide the store's latency."""

    runs_user_code = False

    def __init__(self, context: RunContext, flow: Dataflow, stage_indexes: range) -> None:
        super().__init__(context, flow, stage_indexes)
        self._concurrency = 4.0 * _MIN_FETCH_CONCURRENCY
        # The requests in flight, by attempt id. After a flat_map, an attempt has several.
        self._request_counts: Counter[int] = Counter()

    @property
    def batch_rows(self) -> int:
        return max(1, math.ceil(min(self._concurrency, self.call_limit) / 4))

    def find_free_executor(self) -> ExecutorState | None:
        if self.is_throttled or not self.executors or not self.executors[0].is_ready:
            return None
        executor = self.executors[0]
        if not executor.tasks:
            self._request_counts.clear()
        elif self._meets_isolated_input(executor):
            return None
        held_bytes = sum([s.size_bytes for task in executor.tasks.values() for s in task.segments])
        has_capacity = self._request_counts.total() + self.batch_rows <= min(
            self._concurrency, self.call_limit
        ) and held_bytes < self.flow.get_queue_limit(self.stage_index)
        return executor if has_capacity and (self.has_output_room() or self._is_retry()) else None

    def _is_retry(self) -> bool:
        """Return whether the next input would overtake all fetched ones, and there is memory."""
        fetched = self.flow.queues[self.output_index]
        return (
            0 < len(fetched) < MAX_SEGMENT_COUNT
            and self.queue.first_position < fetched.first_position
            and fetched.size_bytes < self.flow.get_queue_limit(self.output_index)
        )

    def needs_executor(self) -> bool:
        is_needed = bool(self.queue) or not self.start_count
        return is_needed and not self.executors and not self.is_throttled

    def get_demand_rows(self) -> int:
        return self.batch_rows if self.has_output_room() else 0

    def record_dispatch(self, segments: list[Segment]) -> None:
        super().record_dispatch(segments)
        for segment in segments:
            self._request_counts[segment.attempt_id] += segment.row_count

    def record_output(self, segments: list[Segment]) -> None:
        """Double the concurrency per round trip while it starves the next stage, else reduce it."""
        super().record_output(segments)
        if self._is_limiting():
            self._set_concurrency(self._concurrency + len(segments))
        else:
            self._set_concurrency(self._concurrency - len(segments) / 4)
        self._request_counts -= Counter([segment.attempt_id for segment in segments])

    def handle_tick(self, elapsed_s: float) -> None:
        super().handle_tick(elapsed_s)
        for attempt_id in [key for key in self._request_counts if key not in self.flow.attempts]:
            del self._request_counts[attempt_id]
        if self._is_limiting():  # Requests that hang must not hold up the others.
            self._set_concurrency(self._concurrency * (1 + elapsed_s))

    def reduce_working_set(self, executor: ExecutorState) -> bool:
        return self.halve_concurrency()

    def halve_concurrency(self) -> bool:
        """Lower the ceiling on requests in flight. Return False if there is only one."""
        if self._concurrency < 2:
            return False
        self.sizer.halve_batch(int(self._concurrency), self.context.now_s)
        self._set_concurrency(self._concurrency)
        return True

    def _is_limiting(self) -> bool:
        """More requests do not help while memory is what starves the next stage."""
        is_starving = self.flow.get_fill_level(self.output_index) < 0.3
        return bool(self.queue) and is_starving and not self.is_throttled

    def _set_concurrency(self, concurrency: float) -> None:
        minimum = max(_MIN_FETCH_CONCURRENCY, self.flow.queues[self.output_index].window_rows / 2)
        maximum = min(_MAX_FETCH_CONCURRENCY, self.sizer.ceiling_rows)
        self._concurrency = min(maximum, max(minimum, concurrency))
